package main

import (
	"go/parser"
	"go/token"
	"io/fs"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stetsync/stet/internal/api/apitest"
)

// readLayers returns the row of each folder in the layers of ARCHITECTURE.md, counted from the top.
func readLayers(t *testing.T) map[string]int {
	_, layers, _ := strings.Cut(string(apitest.Must(fs.ReadFile(sourceTree, "ARCHITECTURE.md"))), "\n## The layers\n")
	layers, _, _ = strings.Cut(layers, "\n## ")
	firstCell, name := regexp.MustCompile(`(?m)^\|[^|]*`), regexp.MustCompile("(\\*\\*)?`([^`]+)`")
	rows := map[string]int{}
	for row, cell := range firstCell.FindAllString(layers, -1) {
		for _, found := range name.FindAllStringSubmatch(cell, -1) {
			folder := found[2]
			if isPublic := found[1] != ""; !isPublic {
				folder = "internal/" + folder
			}
			if _, err := fs.Stat(sourceTree, folder); err != nil {
				t.Errorf("ARCHITECTURE.md lists %s, which is not there", folder)
			}
			rows[folder] = row
		}
	}
	return rows
}

// readImports returns the project's own packages that each of the product's Go files imports, whatever its build tags.
func readImports(t *testing.T, rows map[string]int) map[string][]string {
	isLeftOut := func(folder string) bool {
		base := path.Base(folder)
		_, isListed := rows[folder]
		isOutside := path.Dir(folder) == "." && !isListed && !slices.Contains([]string{".", "cmd", "internal"}, folder)
		isForTests := base == "testdata" || strings.HasSuffix(base, "test") || slices.Contains([]string{"cmd/stetlab", "internal/lab", "internal/e2e"}, folder)
		return isOutside || isForTests || slices.Contains(notOurs, base)
	}
	imports := map[string][]string{}
	err := fs.WalkDir(sourceTree, ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && isLeftOut(name):
			return fs.SkipDir
		case entry.IsDir() || path.Ext(name) != ".go" || strings.HasSuffix(name, "_test.go"):
			return nil
		}
		file, err := parser.ParseFile(token.NewFileSet(), name, apitest.Must(fs.ReadFile(sourceTree, name)), parser.ImportsOnly)
		if err != nil {
			return err
		}
		imports[name] = nil
		for _, spec := range file.Imports {
			if folder, isOurs := strings.CutPrefix(strings.Trim(spec.Path.Value, `"`), "github.com/stetsync/stet/"); isOurs {
				imports[name] = append(imports[name], folder)
			}
		}
		return nil
	})
	if err != nil || len(imports["cmd/stet/restore.go"]) == 0 {
		t.Fatal("cannot read the imports:", err)
	}
	return imports
}

func TestNoImportRunsUpwards(t *testing.T) {
	rows := readLayers(t)
	rowOf := func(folder string) (row int, isListed bool) {
		for ; folder != "." && !isListed; folder = path.Dir(folder) {
			row, isListed = rows[folder]
		}
		return row, isListed
	}
	for file, imports := range readImports(t, rows) {
		own, isListed := rowOf(path.Dir(file))
		if !isListed {
			t.Errorf("%s is in none of the layers of ARCHITECTURE.md", file)
		}
		for _, folder := range imports {
			if row, isListed := rowOf(folder); !isListed || row < own {
				t.Errorf("%s imports %s, which is not in its row of ARCHITECTURE.md or below", file, folder)
			}
		}
	}
}
