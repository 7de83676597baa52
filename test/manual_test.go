package test

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	repositoryFiles  = os.DirFS("..")
	linkPattern      = regexp.MustCompile(`\]\(([^):#\s]*)(?:#([^)]+))?\)`)
	headingPattern   = regexp.MustCompile(`(?m)^#+ (.+)$`)
	nonAnchorPattern = regexp.MustCompile(`[^\pL\pN _-]`)
)

// readPages returns the content of the files that match globs, by their paths in the repository.
func readPages(t *testing.T, globs ...string) map[string]string {
	t.Helper()
	pages := map[string]string{}
	for _, glob := range globs {
		names, err := fs.Glob(repositoryFiles, glob)
		if len(names) == 0 {
			t.Fatalf("%s matches no file, with error %v", glob, err)
		}
		for _, name := range names {
			content, err := fs.ReadFile(repositoryFiles, name)
			if err != nil {
				t.Fatal(err)
			}
			pages[name] = string(content)
		}
	}
	return pages
}

// hasAnchor reports whether a heading of page has anchor, as GitHub derives it.
func hasAnchor(page, anchor string) bool {
	return slices.ContainsFunc(headingPattern.FindAllStringSubmatch(page, -1), func(heading []string) bool {
		return strings.ReplaceAll(nonAnchorPattern.ReplaceAllString(strings.ToLower(heading[1]), ""), " ", "-") == anchor
	})
}

func TestEveryRelativeLinkHasItsFileAndHeading(t *testing.T) {
	pages, linkCount := readPages(t, "*.md", "docs/*.md", "journal/*.md", "journal/bugs/*.md"), 0
	for name, page := range pages {
		for _, link := range linkPattern.FindAllStringSubmatch(page, -1) {
			linkCount++
			target, anchor := name, link[2]
			if link[1] != "" {
				target = path.Join(path.Dir(name), link[1])
			}
			if _, err := fs.Stat(repositoryFiles, target); err != nil {
				t.Errorf("%s has a dead link: %v", name, err)
			} else if anchor != "" && !hasAnchor(pages[target], anchor) {
				t.Errorf("%s links to #%s, which is no heading of %s", name, anchor, target)
			}
		}
	}
	if linkCount == 0 {
		t.Error("linkPattern matches no link")
	}
}
