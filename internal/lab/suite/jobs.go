package main

import (
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// A job is one process. Its name is one of these:
//
//	go:PACKAGE:TEST     with the tag that lets tests plant flaws
//	slow:PACKAGE:TEST   the same, for a test that calls slow.Test
//	race:PACKAGE        under the race detector, with -short; one process, so that a race between two tests is seen
//	web:FILE            a file in web/test
//	make:TARGET         any other check
//	build:…             what those need
type job struct {
	name    string
	dir     string
	command []string
	env     []string
	needs   []*job
	pkg     *pkg // whose tests it builds or runs, if any
	width   int  // the most cores that one of its Go programs uses
	online  bool // it needs the machine's network, for a registry
	patient bool // it waits for nothing on a real clock, so it can do with the cycles that others leave

	cost     cost
	measured bool // or else the cost is a guess
}

func (j *job) kind() string {
	kind, _, _ := strings.Cut(j.name, ":")
	return kind
}

// These test other processes, which the race detector does not see into.
// So the Go laptops that they open in their own process go unchecked.
var ofProcesses = []string{"internal/e2e", "internal/lab/chaos"}

var onlyComputes = regexp.MustCompile(
	`^(text|blocks|delta|replay|threads|internal/(compress|convert|fallback|replica|textdiff|lab/player|lab/sim))$`).MatchString

var smallHeaps = regexp.MustCompile(`^(text|blocks|internal/(convert|fallback|lab/player|lab/sim))$`).MatchString

// allJobs returns every check. The builds are among what they need.
func allJobs(packages []*pkg) (jobs []*job, _ error) {
	root, err := os.Getwd()
	if err != nil {
		return nil, err
	}
	programs := build("programs", "make", "browser-tools")
	built := []string{"BUILT=1", "STET_BIN=" + filepath.Join(root, "bin")}

	for _, way := range []struct{ kind, flag string }{{"go", "-tags=flaws"}, {"race", "-race"}} {
		shared := build(way.kind, "go", "build", way.flag, "testing") // shareImports adds the rest
		for _, p := range packages {
			ofProcesses := slices.Contains(ofProcesses, p.dir)
			if p.testUses == nil || way.kind == "race" && ofProcesses {
				continue
			}
			binary := filepath.Join(root, outDir, way.kind, p.dir, "tests")
			compile := buildTests(way.kind, way.flag, p, binary)
			if compile.pkg, compile.needs = p, []*job{shared}; embedsEditor(p) {
				compile.needs = append(compile.needs, programs)
			}
			// The programs of earlier releases may need modules that this one does not, and a test has no network.
			releases := build("releases", binary, "-build-releases")
			releases.dir, releases.env, releases.needs = p.dir, built, []*job{compile}
			for _, j := range goJobs(way.kind, p, binary, releases) {
				j.dir, j.pkg, j.patient, j.needs = p.dir, p, onlyComputes(p.dir), append(j.needs, compile)
				if smallHeaps(p.dir) {
					j.env = append(j.env, "GOGC=400") // their heaps are so small that collecting takes a third of their time
				}
				if ofProcesses {
					j.needs, j.env = append(j.needs, programs), append(j.env, built...)
				}
				jobs = append(jobs, j)
			}
		}
	}

	others, err := webJobs()
	helm := build("helm", "make", "bin/helm")
	others = append(others,
		&job{name: "make:lint-go", command: []string{"make", "lint-go"}, width: 8, online: true, patient: true},
		&job{name: "make:lint-web", command: []string{"make", "lint-web"}, width: 4, patient: true},
		&job{name: "make:lint-python", command: []string{"make", "lint-python"}, width: 4, online: true, patient: true},
		&job{name: "make:test-cases", command: []string{"make", "test-cases"}, width: 4},
		&job{name: "make:test-chart", command: []string{"make", "test-chart"}, width: 4, needs: []*job{helm}},
		// Following the guide packs the package, which builds it again. So that has a copy of its own.
		&job{name: "make:test-guide", width: 4, online: true, command: []string{"bash", "-eo", "pipefail", "-c",
			`mkdir "$TMPDIR/stet"; tar -cf - --exclude=./out --exclude=./data --exclude=./bin/helm --exclude=./bin/releases . | tar -xf - -C "$TMPDIR/stet"; make -C "$TMPDIR/stet" test-guide`}},
	)
	for _, j := range others {
		j.needs, j.env = append(j.needs, programs), built
	}
	return append(jobs, others...), err
}

func build(name string, command ...string) *job {
	return &job{name: "build:" + name, command: command, width: 32, online: true, patient: true}
}

func embedsEditor(p *pkg) bool { return slices.Contains(p.testUses, "./web") }

// shareImports has what several of the chosen packages import built first, or each would compile it while the others do.
func shareImports(chosen []*job) {
	users := map[*job]map[string]int{}
	for _, j := range chosen {
		if j.kind() != "build" || j.pkg == nil || embedsEditor(j.pkg) {
			continue
		}
		shared := j.needs[0]
		if users[shared] == nil {
			users[shared] = map[string]int{}
		}
		for _, dep := range j.pkg.testUses {
			if users[shared][dep]++; users[shared][dep] == 2 && !strings.HasPrefix(dep, "vendor/") {
				shared.command = append(shared.command, dep)
			}
		}
	}
}

// buildTests leaves vetting to the linter, and out what only a debugger reads.
// It fails if the binary has other tests than were found in the source.
func buildTests(kind, flag string, p *pkg, binary string) *job {
	j := build(kind+":"+p.dir, "go", "test", "-c", "-vet=off", "-ldflags=-w", flag, "-o", binary, "./"+p.dir)
	if j.width = 4; kind == "race" {
		return j
	}
	var names string
	for _, t := range p.tests {
		names += t.name + "\n"
	}
	j.env = []string{"BINARY=" + binary, "NAMES=" + names, "STET_BIN=unused"}
	j.command = append([]string{"bash", "-ec", `"$@"; diff <(printf %s "$NAMES" | sort) <("$BINARY" -test.list '^(Test|Fuzz|Example)' | sort)`, "-"}, j.command...)
	return j
}

func goJobs(kind string, p *pkg, binary string, releases *job) (jobs []*job) {
	command := func(flags ...string) []string {
		return append([]string{binary, "-test.paniconexit0", "-test.v"}, flags...)
	}
	if kind == "race" {
		// The detector clears its record of each allocation over 32 kB by mapping it anew, which stalls the process's other threads.
		env := []string{"GORACE=clear_shadow_mmap_threshold=33554432 " + os.Getenv("GORACE")}
		return []*job{{name: "race:" + p.dir, command: command("-test.short", "-test.timeout=30m"), env: env, width: 8}}
	}
	for _, t := range p.tests {
		kind, limit := "go", "20m"
		if t.slow {
			kind, limit = "slow", "30m"
		}
		j := &job{
			name: kind + ":" + p.dir + ":" + t.name, command: command("-test.run=^"+t.name+"$", "-test.timeout="+limit),
			env: []string{"STET_SLOW=1"}, width: 4,
		}
		if jobs = append(jobs, j); t.usesReleases {
			j.needs = []*job{releases}
		}
	}
	return jobs
}

func webJobs() (jobs []*job, _ error) {
	quick, _ := filepath.Glob("web/test/*.test.ts")
	slow, _ := filepath.Glob("web/test/slow/*.test.ts")
	if len(quick) == 0 {
		return nil, errors.New("suite must be run from the root of the repository")
	}
	for _, file := range append(quick, slow...) {
		file = strings.TrimPrefix(filepath.ToSlash(file), "web/")
		name := strings.TrimSuffix(strings.TrimPrefix(file, "test/"), ".test.ts")
		jobs = append(jobs, &job{name: "web:" + name, dir: "web", command: []string{"npm", "run", "--silent", "test-files", "--", file}, width: 4})
	}
	return jobs, nil
}

// choose returns the wanted jobs so many times each, and once all that they need. A job comes after those that it needs.
func choose(all []*job, times int, wanted func(*job) bool) (chosen []*job) {
	added := map[*job]bool{}
	var addNeeds func(*job)
	addNeeds = func(j *job) {
		for _, need := range j.needs {
			if !added[need] {
				added[need] = true
				addNeeds(need)
				chosen = append(chosen, need)
			}
		}
	}
	for _, j := range all {
		if wanted(j) {
			addNeeds(j)
			for range times {
				chosen = append(chosen, new(*j))
			}
		}
	}
	return chosen
}
