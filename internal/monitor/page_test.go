package monitor

import (
	"context"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"example.com/lodestone/internal/server"
	"example.com/lodestone/internal/store"
	"example.com/lodestone/internal/testenv"
)

func TestPageInBrowser(t *testing.T) {
	browser := testenv.RequireProgram(t, "chromium")
	description := startStatusListeners(t, NewMetrics(),
		returnReport(Report{Fleet: testFleetID, State: StateServing, Node: server.Status{Coins: store.Counts{WithoutNumber: 12345}}}),
		returnReport(Report{Fleet: testFleetID, Server: 1, State: StateCatchUp, Node: server.Status{ComparedBlocks: 1, TotalBlocks: 4}}),
		returnReport(Report{Fleet: "<i>markup</i>"}),
	)
	arguments := []string{
		"--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking", "--disable-component-update",
		"--disable-sync", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1", "--user-data-dir=" + t.TempDir(),
		"--virtual-time-budget=2000", "--dump-dom", "http://" + description.Servers[0].StatusAddress,
	}
	if os.Geteuid() == 0 {
		arguments = append(arguments, "--no-sandbox")
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	document, err := exec.CommandContext(ctx, browser, arguments...).Output()
	if err != nil {
		t.Fatal(err)
	}
	for _, expected := range []string{"1 of 3", "No quorum", "12,345 fractured", "25% compared", "&lt;i&gt;markup", `<polyline class="line"`} {
		if !strings.Contains(string(document), expected) {
			t.Errorf("the page does not contain %q:\n%s", expected, document)
		}
	}
}
