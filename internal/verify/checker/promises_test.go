package checker

import (
	"go/build"
	"io/fs"
	"os"
	"regexp"
	"strings"
	"testing"
)

func TestPromisesPageNamesExistingTests(t *testing.T) {
	repository := os.DirFS("../../..")
	page, err := fs.ReadFile(repository, "docs/promises.md")
	if err != nil {
		t.Fatal(err)
	}
	definition, isDefined := regexp.MustCompile(`(?m)^\s*(?:func|def) (\w+)\(`), map[string]bool{}
	err = fs.WalkDir(repository, ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, "_test.go") && !strings.HasSuffix(path, ".py") && !strings.HasSuffix(path, ".txtar") {
			return err
		}
		source, err := fs.ReadFile(repository, path)
		for _, match := range definition.FindAllSubmatch(source, -1) {
			isDefined[string(match[1])] = true
		}
		isDefined[entry.Name()] = true
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	references := regexp.MustCompile("`((?:Test|Fuzz|test_)\\w+|\\w+\\.txtar)`").FindAllSubmatch(page, -1)
	if len(references) == 0 {
		t.Error("the page names no test")
	}
	for _, match := range references {
		if !isDefined[string(match[1])] {
			t.Errorf("the page names %s, which does not exist", match[1])
		}
	}
}

func TestPackageDocumentationDefinesEveryRule(t *testing.T) {
	page, err := os.ReadFile("doc.go")
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range append(ruleNames[:], statisticNames[:]...) {
		if !regexp.MustCompile(`- (\w+, )*` + name + `[:,]`).Match(page) {
			t.Errorf("doc.go does not define %s", name)
		}
	}
}

func TestOnlyTheStandardLibraryIsImported(t *testing.T) {
	command, err := build.ImportDir(".", 0)
	if err != nil {
		t.Fatal(err)
	}
	for _, path := range command.Imports {
		if strings.Contains(path, ".") {
			t.Errorf("the package imports %s, expected only the standard library", path)
		}
	}
}
