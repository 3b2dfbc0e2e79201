package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"
)

type outcome string

const (
	passed  outcome = "passed"
	failed  outcome = "failed"
	skipped outcome = "skipped"
)

// A verdict is on one test. A subtest has none of its own.
type verdict struct {
	test    string
	outcome outcome
}

var (
	goVerdict   = regexp.MustCompile(`(?m)(?:^|\S)--- (PASS|FAIL|SKIP): (\S+) \(`) // a test may leave a line unfinished
	nodeVerdict = regexp.MustCompile(`(?m)^(✔|✖|﹣|▶) (.+) \([\d.]+ms\)`)
	outcomes    = map[string]outcome{"PASS": passed, "FAIL": failed, "SKIP": skipped, "✔": passed, "▶": passed, "✖": failed, "﹣": skipped}
)

// judge reads a job's verdicts from what it said. A job has failed if it ended badly, or if it was to run tests and shows none.
func judge(j *job, said string, ended error) (verdicts []verdict, _ error) {
	var lines [][]string
	switch j.kind() {
	case "go", "slow", "race":
		lines = goVerdict.FindAllStringSubmatch(said, -1)
		if ended == nil && len(lines) == 0 && len(j.pkg.tests) > 0 {
			ended = errors.New("it ran no test")
		}
	case "web":
		said, _, _ = strings.Cut(said, "\n✖ failing tests:")
		if lines = nodeVerdict.FindAllStringSubmatch(said, -1); ended == nil && len(lines) == 0 {
			ended = errors.New("it ran no test")
		}
	case "make":
		if ended == nil {
			return []verdict{{j.name, passed}}, nil
		}
	}
	for _, line := range lines {
		v := verdict{line[2], outcomes[line[1]]}
		// If the job has passed, a failure is that of a known bug's own process, which its test has quoted.
		if v.outcome != failed || ended != nil {
			verdicts = append(verdicts, v)
		}
	}
	if ended != nil && !slices.ContainsFunc(verdicts, func(v verdict) bool { return v.outcome == failed }) {
		verdicts = append(verdicts, verdict{j.name, failed})
	}
	return verdicts, ended
}

// report shows the start of each failure, then a line for each job that has failed, and last the count of tests.
func report(w io.Writer, results []result, took time.Duration) (allPassed bool) {
	var failures []result
	var cpu float64
	var notRun int
	tests, runs, bad := map[outcome]int{}, map[string]int{}, map[string]int{}
	for _, r := range results {
		if r.err == errNotRun {
			notRun++
			continue
		}
		for _, v := range r.verdicts {
			tests[v.outcome]++
		}
		cpu += r.cost.cpu
		if runs[r.job.name]++; r.err != nil {
			if bad[r.job.name]++; bad[r.job.name] == 1 {
				failures = append(failures, r)
			}
		}
	}
	for _, r := range failures {
		said, _ := os.ReadFile(r.log)
		fmt.Fprintf(w, "\n===== %s: %v\n%s", r.job.name, r.err, excerpt(string(said)))
	}
	fmt.Fprintln(w)
	for _, r := range failures {
		fmt.Fprintf(w, "FAILED %d of %d: %s, see %s\n", bad[r.job.name], runs[r.job.name], r.job.name, r.log)
	}
	if notRun > 0 {
		fmt.Fprintf(w, "%d jobs were not run, since a build failed or the run was interrupted.\n", notRun)
	}
	fmt.Fprintf(w, "It took %v, and %.0f s of processor time. The logs are in %s/logs.\n", took.Round(time.Second), cpu, outDir)
	fmt.Fprintf(w, "%d passed, %d failed, %d skipped\n", tests[passed], tests[failed], tests[skipped])
	return len(failures) == 0 && notRun == 0
}

var (
	failureLine = regexp.MustCompile(`^(\s*--- FAIL: |✖ failing tests:|WARNING: DATA RACE|panic:|fatal error:|runtime:|SIG[A-Z]+:|FAIL:)`)
	goHeading   = regexp.MustCompile(`^=== (RUN|NAME|CONT|PAUSE) +([^/\s]+)`)
	goFailure   = regexp.MustCompile(`(?m)^--- FAIL: (\S+)`)
	goNoise     = regexp.MustCompile(`^\s*--- (PASS|SKIP): `)
)

// excerpt returns the lines around the first sign of a failure, or else the last ones. Of Go's tests it leaves out those that passed.
func excerpt(said string) string {
	const before, after, width = 15, 35, 300
	hasFailed := map[string]bool{}
	for _, found := range goFailure.FindAllStringSubmatch(said, -1) {
		hasFailed[found[1]] = true
	}
	var lines []string
	first, test := -1, ""
	for line := range strings.Lines(said) {
		if heading := goHeading.FindStringSubmatch(line); heading != nil {
			test = heading[2]
			continue
		}
		if goNoise.MatchString(line) || test != "" && len(hasFailed) > 0 && !hasFailed[test] && strings.HasPrefix(line, "    ") {
			continue
		}
		if first < 0 && failureLine.MatchString(line) {
			first = len(lines)
		}
		line = strings.TrimSuffix(line, "\n")
		lines = append(lines, strings.ToValidUTF8(line[:min(len(line), width)], "")+"\n")
	}
	if first < 0 {
		first = len(lines) - after
	}
	return strings.Join(lines[max(0, first-before):min(len(lines), first+after)], "")
}
