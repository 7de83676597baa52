package overlay

import (
	"bytes"
	"errors"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

const markerPrefix = "//safeguard:"

// Markers holds the markers of a source tree by name.
type Markers map[string]*marker

type marker struct {
	name, path string
	// source is the content of the file at path.
	source []byte
	edit
}

// FindMarkers returns the markers in the Go files under root, except test files.
// It fails if a marker does not apply, or if two have the same name.
func FindMarkers(root string) (Markers, error) {
	markers := Markers{}
	var failures []error
	err := filepath.WalkDir(root, func(path string, _ fs.DirEntry, err error) error {
		if err == nil && strings.HasSuffix(path, ".go") && !strings.HasSuffix(path, "_test.go") {
			failures = append(failures, markers.addFile(path))
		}
		return err
	})
	return markers, errors.Join(append(failures, err)...)
}

func (m Markers) addFile(path string) error {
	source, err := os.ReadFile(path)
	if err != nil || !bytes.Contains(source, []byte(markerPrefix)) {
		return err
	}
	files := token.NewFileSet()
	syntax, err := parser.ParseFile(files, path, source, parser.ParseComments|parser.SkipObjectResolution)
	if err != nil {
		return err
	}
	var failures []error
	for _, group := range syntax.Comments {
		for _, comment := range group.List {
			text, isMarker := strings.CutPrefix(comment.Text, markerPrefix)
			if !isMarker {
				continue
			}
			marked := target{node: findNextNode(syntax, group.End()), source: source, base: syntax.FileStart}
			if err := m.addMarker(path, text, marked); err != nil {
				failures = append(failures, fmt.Errorf("%s: %s: %w", files.Position(comment.Pos()), comment.Text, err))
			}
		}
	}
	return errors.Join(failures...)
}

// addMarker adds the marker with text, which follows markerPrefix.
func (m Markers) addMarker(path, text string, marked target) error {
	operator, rest, _ := strings.Cut(text, " ")
	name, argument, _ := strings.Cut(rest, " ")
	switch {
	case name == "" || marked.node == nil:
		return errors.New("expected an operator, a name, and a statement on the next line")
	case m[name] != nil:
		return fmt.Errorf("a marker in %s has the same name", m[name].path)
	}
	change, err := marked.buildEdit(operator, argument)
	if err != nil {
		return err
	}
	added := &marker{name: name, path: path, source: marked.source, edit: change}
	content, err := applyMarkers([]*marker{added})
	if err != nil {
		return err
	}
	m[name] = added
	_, err = parser.ParseFile(token.NewFileSet(), "edited source", content, parser.SkipObjectResolution)
	return err
}

// findNextNode returns the outermost node that starts first after position, or nil.
func findNextNode(syntax *ast.File, position token.Pos) ast.Node {
	var next ast.Node
	for node := range ast.Preorder(syntax) {
		switch node.(type) {
		case *ast.Comment, *ast.CommentGroup:
		default:
			if node.Pos() > position && (next == nil || node.Pos() < next.Pos()) {
				next = node
			}
		}
	}
	return next
}
