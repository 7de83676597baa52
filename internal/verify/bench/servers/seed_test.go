package servers

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sync/errgroup"

	"example.com/lodestone/internal/localfleet"
	"example.com/lodestone/internal/verify/bench/control"
	"example.com/lodestone/internal/verify/bench/workload"
	"example.com/lodestone/internal/vfs"
)

func expectEqualDirectories(t *testing.T, actual, expected string) {
	t.Helper()
	names, err := vfs.OS.List(expected)
	if err != nil || len(names) == 0 {
		t.Fatalf("%s has the files %v: %v", expected, names, err)
	}
	for _, name := range names {
		expectedData, _ := os.ReadFile(filepath.Join(expected, name))
		if actualData, err := os.ReadFile(filepath.Join(actual, name)); err != nil || !bytes.Equal(actualData, expectedData) {
			t.Errorf("%s in %s differs from that in %s: %v", name, actual, expected, err)
		}
	}
}

func TestRolesSeedTheSameDataAsOneProcess(t *testing.T) {
	basePort, err := localfleet.ReservePorts()
	if err != nil {
		t.Fatal(err)
	}
	plan := &control.Plan{
		Workload:    workload.Workload{Seed: 1, Wallets: 50, Coins: 1009, PayerZipf: 1, PayerFunding: 0.5},
		ServerHosts: []string{"127.0.0.1"}, BasePort: basePort, PlainServers: []int{0, 11},
	}
	description, err := plan.GetFleet()
	if err != nil {
		t.Fatal(err)
	}
	root := t.TempDir()
	expected := map[int]string{}
	for _, role := range plan.GetRoles() {
		expected[role.Index] = filepath.Join(root, "expected", role.String())
	}
	if err := Seed(&plan.Workload, description.ID, expected); err != nil {
		t.Fatal(err)
	}
	// In the second run the roles with an odd index have a cache hit, and still supply their tags.
	for range 2 {
		var supervisors []*supervisor
		var group errgroup.Group
		for index := range expected {
			s := &supervisor{Options: Options{Index: index, Directory: root}, plan: plan}
			if index%2 == 1 {
				s.SeedCacheDirectory = filepath.Join(root, "cache")
			}
			supervisors = append(supervisors, s)
			group.Go(func() error { return s.seed(t.Context()) })
		}
		if err := group.Wait(); err != nil {
			t.Fatal(err)
		}
		for _, s := range supervisors {
			s.endSeeding()
			expectEqualDirectories(t, s.GetDataDirectory(), expected[s.Index])
		}
	}
}
