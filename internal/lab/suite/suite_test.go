package main

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

func write(t *testing.T, file, text string) string {
	t.Helper()
	if err := errors.Join(os.MkdirAll(filepath.Dir(file), 0o755), os.WriteFile(file, []byte(text), 0o644)); err != nil {
		t.Fatal(err)
	}
	return file
}

func TestTestsAreFoundAsGoFindsThem(t *testing.T) {
	found, err := testsIn("a_test.go", []byte(`package a
func TestMain(m *testing.M) {}
func Testify() {}
func (s suite) TestMethod() {}
func TestQuick(t *testing.T) { /* not slow.Test(t) */ }
func TestLong(t *testing.T) {
	`+`slow.Test(t)
}
func FuzzIt(f *testing.F) {}
func ExampleUnchecked() {}
func ExampleA_b() {
	// Output: b
}`))
	if want := []goTest{{name: "TestQuick"}, {name: "TestLong", slow: true}, {name: "FuzzIt"}, {name: "ExampleA_b"}}; err != nil || !slices.Equal(found, want) {
		t.Errorf("found %v, %v", found, err)
	}
}

func TestAChangeAffectsWhatImportsRunsOrReadsIt(t *testing.T) {
	t.Chdir("../../..")
	packages, err := listPackages(t.Context())
	all, jobsErr := allJobs(packages)
	if err = errors.Join(err, jobsErr); err != nil {
		t.Fatal(err)
	}
	for file, c := range map[string]struct{ yes, no string }{
		"text/compact.go":        {"race:text go:client: slow:internal/e2e: web:editor make:test-chart", "go:internal/ports:"},
		"text/cut_test.go":       {"race:text go:text: make:lint-go", "go:client: web: go:internal/e2e:"},
		"web/editor/main.tsx":    {"web:editor go:cmd/stet: make:test-guide make:lint-web", "go:text: race:client"},
		"web/test/names.test.ts": {"web:names", "web:editor go: race:"},
		"docs/integrating.md":    {"make:test-guide", "web: go:text:"},
		"journal/README.md":      {"make:lint", "go: web: race: make:test"},
		"go.mod":                 {"go:text: web:editor race:delta make:test-guide", ""},
	} {
		chosen := choose(all, 1, affectedBy([]string{file}, packages))
		for prefixes, want := range map[string]bool{c.yes: true, c.no: false} {
			for prefix := range strings.FieldsSeq(prefixes) {
				if got := slices.ContainsFunc(chosen, func(j *job) bool { return strings.HasPrefix(j.name, prefix) }); got != want {
					t.Errorf("whether %s affects %s: %t", file, prefix, got)
				}
			}
		}
	}
}

func TestTheReportShowsEachFailureAndEndsWithTheCount(t *testing.T) {
	dir, p, status := t.TempDir(), &pkg{tests: []goTest{{name: "TestA"}}}, errors.New("exit status 1")
	var results []result
	add := func(name, said string, ended error) {
		r := result{job: &job{name: name, pkg: p}, log: write(t, filepath.Join(dir, name), said)}
		r.verdicts, r.err = judge(r.job, said, ended)
		results = append(results, r)
	}
	chatter := strings.Repeat("    a_test.go:1: chatter\n", 100)
	add("race:a", "=== RUN   TestB\n    b_test.go:2: the cause\n=== RUN   TestA\n"+chatter+"--- PASS: TestA (1s)\n    --- PASS: TestA/sub (1s)\n"+
		"--- FAIL: TestB (1s)\n--- SKIP: TestC (0s)\n", status)
	add("go:a:TestDies", "=== RUN   TestDies\nfatal error: out of memory\n"+strings.Repeat("goroutine\n", 1000), status)
	add("go:a:TestGone", "testing: warning: no tests to run\nPASS\n", nil)
	add("web:a", "✔ one (1.5ms)\n✖ two (2ms)\n﹣ three (0.1ms) # SKIP\n\n✖ failing tests:\n\n✖ two (2ms)\n  AssertionError\n", status)
	add("make:lint", "", nil)
	add("build:a", "", nil)

	var out strings.Builder
	if report(&out, results, time.Second) {
		t.Error("it has passed")
	}
	said := out.String()
	for _, want := range []string{"the cause", "out of memory", "TestGone: it ran no test", "AssertionError", "FAILED 1 of 1: web:a, see " + dir} {
		if !strings.Contains(said, want) {
			t.Errorf("it lacks %q", want)
		}
	}
	if strings.Contains(said, "chatter") || len(said) > 3000 || !strings.HasSuffix(said, "\n3 passed, 4 failed, 2 skipped\n") {
		t.Error(said)
	}
	if !report(&out, results[4:], 0) || report(&out, append(results[4:], result{err: errNotRun}), 0) {
		t.Error("a run passes if, and only if, every job has run and passed")
	}
}

func TestRecordingKeepsOnlyTheRowsThatMatter(t *testing.T) {
	dir := t.TempDir()
	file := write(t, dir+"/kept", "go:a:TestGone\t9\t9\t100\ngo:a:TestNotRun\t8\t8\t100\ngo:a:TestNowCheap\t9\t9\t100\nrace:a\t10\t30\t100\n")
	run := write(t, dir+"/run", "build:go\t40\t99\t900\t40\ngo:a:TestNowCheap\t1\t1\t100\t41\ngo:a:TestLarge\t1\t1\t900\t41\nweb:a\t1\t2\t100\t42\nrace:a\t90\t60\t100\t99\n")
	known, err := readCosts(file)
	jobs := []*job{{name: "web:a"}, {name: "race:a", patient: true}, {name: "go:a:TestNotRun"}, {name: "go:a:TestNowCheap"}, {name: "go:a:TestLarge"}, {name: "go:a:TestNew"}}
	if err = errors.Join(err, known.update(file, run, jobs)); err != nil {
		t.Fatal(err)
	}
	if got, _ := os.ReadFile(file); string(got) != "go:a:TestLarge\t1.0\t1.0\t900\ngo:a:TestNotRun\t8.0\t8.0\t100\nrace:a\t20.0\t60.0\t100\nweb:a\t1.0\t2.0\t100\n" {
		t.Errorf("it holds:\n%s", got)
	}
}

func TestTheLimitOfAControlGroupOrOfItsParentBoundsTheMemory(t *testing.T) {
	mount := t.TempDir()
	write(t, mount+"/a/memory.max", "2147483648\n")
	write(t, mount+"/a/b/memory.max", "max\n")
	write(t, mount+"/memory/c/memory.limit_in_bytes", "1073741824\n")
	for groups, want := range map[string]int{"0::/a/b\n": 2048, "4:memory:/c\n1:cpu:/a\n": 1024, "0::/\n": 9000, "": 9000} {
		if got := limitOf(mount, groups, 9000); got != want {
			t.Errorf("%q has %d MB, not %d", groups, got, want)
		}
	}
}
