package main

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stetsync/stet/internal/api/apitest"
)

var sourceTree = os.DirFS("../..")

// notOurs are the folders that a build, a run or a tool fills.
var notOurs = []string{".git", "node_modules", "bin", "data", "dist", "lib", "out"}

// readPages returns the repository's Markdown files, by path.
func readPages(t *testing.T) map[string]string {
	pages := map[string]string{}
	err := fs.WalkDir(sourceTree, ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && slices.Contains(notOurs, entry.Name()):
			return fs.SkipDir
		case path.Ext(name) == ".md":
			pages[name] = string(apitest.Must(fs.ReadFile(sourceTree, name)))
		}
		return nil
	})
	if err != nil || pages["README.md"] == "" {
		t.Fatal("cannot read the pages:", err)
	}
	return pages
}

// anchors returns the names that GitHub gives a page's headings: "## What a cut keeps" is "what-a-cut-keeps".
func anchors(page string) (names []string) {
	punctuation := regexp.MustCompile(`[^\pL\pN _-]`)
	for _, heading := range regexp.MustCompile(`(?m)^#+ (.*)`).FindAllStringSubmatch(page, -1) {
		words := punctuation.ReplaceAllString(strings.ToLower(heading[1]), "")
		names = append(names, strings.ReplaceAll(words, " ", "-"))
	}
	return names
}

func TestEveryRelativeLinkResolves(t *testing.T) {
	code := regexp.MustCompile("(?s)```.*?```|`[^`\n]*`")
	link := regexp.MustCompile(`(?:\]\(|src=")([^)":\s]+)[)"]`)
	pages := readPages(t)
	for name, page := range pages {
		for _, found := range link.FindAllStringSubmatch(code.ReplaceAllString(page, ""), -1) {
			file, anchor, _ := strings.Cut(found[1], "#")
			target := name
			if file != "" {
				target = path.Join(path.Dir(name), file)
			}
			if _, err := fs.Stat(sourceTree, target); err != nil {
				t.Errorf("%s links to %s, which is not there", name, found[1])
			} else if anchor != "" && !slices.Contains(anchors(pages[target]), anchor) {
				t.Errorf("%s links to %s, which has no such heading", name, found[1])
			}
		}
	}
}

func TestTheGuidesUseOnlyCommandsAndFlagsThatExist(t *testing.T) {
	commandLine := regexp.MustCompile("[ `(/]stet ([a-z][^`\n|#]*)")
	flag := regexp.MustCompile(` --([a-z-]+)`)
	for name, page := range readPages(t) {
		if path.Dir(name) != "docs" {
			continue
		}
		for _, line := range commandLine.FindAllStringSubmatch(strings.ReplaceAll(page, "\\\n", ""), -1) {
			cmd, _, err := root.Find(strings.Fields(line[1]))
			if err != nil {
				t.Errorf("%s: %v", name, err)
				continue
			}
			for _, used := range flag.FindAllStringSubmatch(line[1], -1) {
				if cmd.Flag(used[1]) == nil {
					t.Errorf("%s: %s has no%s", name, cmd.CommandPath(), used[0])
				}
			}
		}
	}
}
