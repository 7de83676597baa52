// Package overlay builds variants of the product without some of its safeguards, and changes none of its files.
//
// A marker is a comment on the line before the statement, case or declaration that enforces a rule:
//
//	//safeguard:drop NAME                skips the statement
//	//safeguard:true NAME [FRAGMENT]     forces the condition, or its operand that contains FRAGMENT, to true
//	//safeguard:false NAME [FRAGMENT]    forces it to false
//	//safeguard:replace NAME OLD => NEW  replaces the tokens OLD
//
// FRAGMENT and OLD are Go tokens that occur once in the statement, not counting the blocks that it controls.
// NAME is unique in the repository.
package overlay

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
)

// edit replaces the bytes from start to end of a file with text.
type edit struct {
	start, end int
	text       string
}

// Write writes the files with the markers of the given names applied to directory,
// and returns the flag of the go command that selects them.
func (m Markers) Write(directory string, names []string) (string, error) {
	markersByPath := map[string][]*marker{}
	for _, name := range names {
		if m[name] == nil {
			return "", fmt.Errorf("no marker has the name %q", name)
		}
		markersByPath[m[name].path] = append(markersByPath[m[name].path], m[name])
	}
	replaced := map[string]string{}
	for path, markers := range markersByPath {
		content, err := applyMarkers(markers)
		if err != nil {
			return "", err
		}
		replaced[path] = filepath.Join(directory, fmt.Sprintf("edit%d.go", len(replaced)))
		if err := os.WriteFile(replaced[path], content, 0o600); err != nil {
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

// applyMarkers returns the source of the one file of markers, with their edits.
func applyMarkers(markers []*marker) ([]byte, error) {
	slices.SortFunc(markers, func(a, b *marker) int { return cmp.Compare(a.start, b.start) })
	var content []byte
	source, offset := markers[0].source, 0
	for _, m := range markers {
		if m.start < offset {
			return nil, fmt.Errorf("%s: marker %s overlaps another selected marker", m.path, m.name)
		}
		content = append(append(content, source[offset:m.start]...), m.text...)
		offset = m.end
	}
	return append(content, source[offset:]...), nil
}
