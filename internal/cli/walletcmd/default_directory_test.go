package walletcmd

import (
	"os"
	"path/filepath"
	"testing"
)

func TestWindowsKeepsARoamingWalletAndCreatesALocalOne(t *testing.T) {
	for _, test := range []struct {
		existing   []string
		expected   string
		hasWarning bool
	}{
		{nil, "local", false},
		{[]string{"local"}, "local", false},
		{[]string{"roaming"}, "roaming", true},
		{[]string{"local", "roaming"}, "local", true},
	} {
		base := t.TempDir()
		for _, name := range test.existing {
			if err := os.Mkdir(filepath.Join(base, name), 0o700); err != nil {
				t.Fatal(err)
			}
		}
		directory, warning, err := selectWindowsDirectory(filepath.Join(base, "local"), filepath.Join(base, "roaming"))
		if err != nil || directory != filepath.Join(base, test.expected) || (warning != nil) != test.hasWarning {
			t.Errorf("the directory is %s with warning %v and error %v, expected %+v", directory, warning, err, test)
		}
	}
}
