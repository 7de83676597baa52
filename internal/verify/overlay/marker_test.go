package overlay

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestMarkerEditsTheNextStatement(t *testing.T) {
	const statement = "if a &&\n(b || c > 1) { f(a, 1) } else if d { g() }"
	for _, test := range []struct{ marker, expected, expectedError string }{
		{marker: "drop n", expected: "if false {\n" + statement + "\n}"},
		{marker: "true n", expected: "if (true || (a &&\n(b || c > 1))) {"},
		{marker: "false n c", expected: "(b || (false && (c > 1)))"},
		{marker: "true n a", expected: "if (true || (a)) &&"},
		{marker: "false n d", expected: "else if (false && (d)) {"},
		{marker: "replace n a && (b => (b", expected: "if  (b || c > 1) {"},
		{marker: "replace n 1 => 2", expected: "c >  2) { f(a, 1) }"},
		{marker: "true n g", expectedError: "0 times"},
		{marker: "replace n if => for", expectedError: "2 times"},
		{marker: "replace n c => )", expectedError: "edited source"},
		{marker: "invert n", expectedError: "unknown operator"},
		{marker: "drop n\n//safeguard:true n", expectedError: "same name"},
	} {
		root := t.TempDir()
		source := "package p\nfunc _() {\n" + markerPrefix + test.marker + "\n// Comment.\n" + statement + "\n}\n"
		if err := os.WriteFile(filepath.Join(root, "p.go"), []byte(source), 0o600); err != nil {
			t.Fatal(err)
		}
		markers, err := FindMarkers(root)
		if err != nil || test.expectedError != "" {
			if err == nil || test.expectedError == "" || !strings.Contains(err.Error(), test.expectedError) {
				t.Errorf("%s: error %v, expected %q", test.marker, err, test.expectedError)
			}
			continue
		}
		content, err := applyMarkers([]*marker{markers["n"]})
		if err != nil || !strings.Contains(string(content), test.expected) {
			t.Errorf("%s: source %q, error %v, expected %q", test.marker, content, err, test.expected)
		}
	}
}
