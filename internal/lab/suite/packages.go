package main

import (
	"context"
	"encoding/json"
	"fmt"
	"go/ast"
	"go/doc"
	"go/parser"
	"go/token"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

const module = "github.com/stetsync/stet/"

// A pkg is one of the module's Go packages. It is named by its directory, and so are those of the module that it uses.
type pkg struct {
	dir      string
	uses     []string // itself, and all that it imports, directly or not
	testUses []string // the same for its tests
	tests    []goTest
	source   string // of its tests
}

type goTest struct {
	name         string
	slow         bool
	usesReleases bool // it runs the programs of earlier releases
}

// listPackages reads the source, and builds nothing.
func listPackages(ctx context.Context) (all []*pkg, _ error) {
	listed, err := output(ctx, "go", "list", "-test", "-tags=flaws", "-json=ImportPath,Deps,TestGoFiles,XTestGoFiles", "./...")
	if err != nil {
		return nil, err
	}
	byDir := map[string]*pkg{}
	for entries := json.NewDecoder(strings.NewReader(strings.ReplaceAll(listed, module, "./"))); ; {
		var e struct {
			ImportPath                      string
			Deps, TestGoFiles, XTestGoFiles []string
		}
		if err := entries.Decode(&e); err == io.EOF {
			return all, nil
		} else if err != nil {
			return nil, err
		}
		dir, isTest := strings.CutSuffix(strings.TrimPrefix(e.ImportPath, "./"), ".test")
		uses := []string{"./" + dir}
		for _, dep := range e.Deps {
			if dep, _, _ = strings.Cut(dep, " "); dep != "./"+dir && dep != "./"+dir+"_test" { // "p [q.test]" is p, compiled for the tests of q
				uses = append(uses, dep)
			}
		}
		switch {
		case strings.Contains(dir, " "):
		case isTest: // these come after all the packages
			byDir[dir].testUses = uses
		default:
			p := &pkg{dir: dir, uses: uses}
			if err := p.readTests(slices.Concat(e.TestGoFiles, e.XTestGoFiles)); err != nil {
				return nil, err
			}
			byDir[dir], all = p, append(all, p)
		}
	}
}

var testFunction = regexp.MustCompile(`^(Test|Fuzz)($|\P{Ll})`)

// readTests finds what "go test" would run. Should it miss a test, the build of that package fails: see buildTests.
func (p *pkg) readTests(files []string) error {
	for _, name := range files {
		name = filepath.Join(p.dir, name)
		source, err := os.ReadFile(name)
		if err != nil {
			return err
		}
		found, err := testsIn(name, source)
		if err != nil {
			return err
		}
		p.tests, p.source = append(p.tests, found...), p.source+string(source)
	}
	return nil
}

func testsIn(name string, source []byte) (tests []goTest, _ error) {
	files := token.NewFileSet()
	file, err := parser.ParseFile(files, name, source, parser.ParseComments)
	if err != nil {
		return nil, err
	}
	for _, declaration := range file.Decls {
		if f, ok := declaration.(*ast.FuncDecl); ok && f.Recv == nil && testFunction.MatchString(f.Name.Name) && f.Name.Name != "TestMain" {
			body := source[files.Position(f.Pos()).Offset:files.Position(f.End()).Offset]
			tests = append(tests, goTest{f.Name.Name, slowCall.Match(body), releaseCall.Match(body)})
		}
	}
	for _, example := range doc.Examples(file) {
		if example.Output != "" || example.EmptyOutput {
			tests = append(tests, goTest{name: "Example" + example.Name})
		}
	}
	return tests, nil
}

var (
	slowCall    = regexp.MustCompile(`(?m)^\s*slow\.Test\(t\)`)
	releaseCall = regexp.MustCompile(`\bbuildRelease\(`)
)

func output(ctx context.Context, command ...string) (string, error) {
	cmd := exec.CommandContext(ctx, command[0], command[1:]...)
	cmd.Stderr = os.Stderr
	said, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("%s: %w", strings.Join(command, " "), err)
	}
	return string(said), nil
}
