// Package overlay builds variants of the product from textual edits, without changing its files.
package overlay

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
)

// Edit replaces the one occurrence of Original in the file at Path, relative to internal/.
type Edit struct{ Path, Original, Replacement string }

// Write writes the edited files to directory, and returns the flag of the go command
// that selects them. The working directory must be the repository's root.
func Write(directory string, edits []Edit) (string, error) {
	replaced := map[string]string{}
	for index, e := range edits {
		path := filepath.Join("internal", e.Path)
		source := path
		if earlier, ok := replaced[path]; ok {
			source = earlier
		}
		content, err := os.ReadFile(source)
		if err != nil {
			return "", err
		}
		if count := strings.Count(string(content), e.Original); count != 1 {
			return "", fmt.Errorf("%s contains %q %d times, expected once; update the edit in table.go", path, e.Original, count)
		}
		replaced[path] = filepath.Join(directory, fmt.Sprintf("edit%d.go", index))
		if err := os.WriteFile(replaced[path], []byte(strings.Replace(string(content), e.Original, e.Replacement, 1)), 0o600); err != nil {
			return "", err
		}
	}
	encoded, err := json.Marshal(map[string]any{"Replace": replaced})
	if err != nil {
		return "", err
	}
	overlayPath := filepath.Join(directory, "overlay.json")
	return "-overlay=" + overlayPath, os.WriteFile(overlayPath, encoded, 0o600)
}
