//go:build linux

package calls

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"sync"
)

// profiles are the standard runs. audit/calls.md says what each may show.
var profiles = []struct{ name, flags string }{
	{"faults", "run -for 330s -leavers -race"},
	{"members", "run -for 240s -members"},
	{"restore", "run -for 120s -disaster backup"},
	{"restore-leavers", "run -for 30s -disaster backup -leavers"},
	{"retire", "run -for 90s -retire"},
	{"two-empty", "run -for 30s -disaster two-empty"},
	{"trust-disk", "run -for 30s -disaster trust-disk"},
	{"two-old", "run -for 30s -disaster two-old"},
	{"cold", "run -for 150s -cold -leavers"},
	{"fields", "fields -for 180s"},
	{"fields-cold", "fields -for 180s -cold"},
}

// runStandard runs the profiles that are named, or all, and fails if any has a violation or could not finish.
func runStandard(args []string) {
	f := flag.NewFlagSet("standard", flag.ExitOnError)
	dir, seed, jobs := f.String("dir", "", "a new directory (default: a temporary one)"), f.Int("seed", 1, "decides the faults"), f.Int("jobs", 4, "runs at a time; each takes a core or two")
	f.Parse(args)
	if *dir == "" {
		*dir = must(os.MkdirTemp("", "stet-calls-"))
	} else {
		check(os.Mkdir(*dir, 0o700))
	}
	var all sync.WaitGroup
	var mu sync.Mutex
	slots, ran, failed := make(chan struct{}, *jobs), 0, 0
	for i, p := range profiles {
		if f.NArg() > 0 && !slices.Contains(f.Args(), p.name) {
			continue
		}
		ran++
		slots <- struct{}{}
		all.Go(func() {
			args := append(strings.Fields("calls "+p.flags), "-dir", *dir+"/"+p.name, "-seed", fmt.Sprint(*seed*100+i))
			out, err := exec.Command(must(os.Executable()), args...).CombinedOutput()
			check(os.WriteFile(*dir+"/"+p.name+".out", out, 0o600))
			<-slots
			mu.Lock()
			defer mu.Unlock()
			if fmt.Println(p.name+":", map[bool]string{true: "passed", false: "FAILED"}[err == nil]); err != nil {
				failed++
			} else {
				check(os.RemoveAll(*dir + "/" + p.name))
			}
			for _, line := range regexp.MustCompile(`(?m)^(VIOLATION|panic:|planted.*MISSED).*`).FindAll(out, -1) {
				fmt.Printf("    %s\n", line)
			}
		})
	}
	all.Wait()
	fmt.Printf("%d of %d runs failed; their records, and all verdicts, are in %s\n", failed, ran, *dir)
	if failed > 0 || ran == 0 {
		os.Exit(1)
	}
}
