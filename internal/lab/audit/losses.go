//go:build linux

package audit

import (
	"fmt"
	"log"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/stetsync/stet/internal/cluster"
)

var (
	countLine     = regexp.MustCompile(`(?m)^ *(\d+) (.*)$`)
	complaintLine = regexp.MustCompile(`(?m)^(BROKEN.*\n.*|planted, and caught: false.*|panic: .*|stetlab: .*)$`)
)

// manyLosses makes the runs of --losses, each in a process of its own, and adds up their verdicts.
func (o options) manyLosses() error {
	var mu sync.Mutex
	var runs errgroup.Group
	runs.SetLimit(o.jobs)
	sum := &verdict{map[string][]string{}, map[string]int{}}
	for i := range uint64(o.losses) {
		runs.Go(func() error {
			seed := fmt.Sprint(o.seed*1000 + i)
			cmd := exec.Command(must(os.Executable()), slices.Concat(os.Args[1:], []string{"--losses", "1", "--seed", seed})...)
			cluster.Adopt(cmd)
			said, err := cmd.CombinedOutput()
			mu.Lock()
			defer mu.Unlock()
			for _, count := range countLine.FindAllStringSubmatch(string(said), -1) {
				sum.tested[count[2]] += must(strconv.Atoi(count[1]))
			}
			if sum.tested["runs"]++; err == nil {
				log.Print("seed ", seed, " passed")
				return nil
			}
			log.Print("seed ", seed, " FAILED")
			for _, line := range complaintLine.FindAll(said, -1) {
				log.Printf("    %s", line)
			}
			sum.fail("runs", "seed %s", seed)
			return nil
		})
	}
	sure(runs.Wait())
	sum.demand("adoptions", "edits 3 or more cuts late")
	for _, kind := range []string{"import", "version", "image", "erasure", "deletion", "revocation"} {
		sum.demand("deeds that had to be archived: " + kind)
	}
	if o.cold {
		sum.demand(append(neededColdCases("", false), "manuscripts lost before a fold was sealed")...)
	}
	if sum.print(); len(sum.broken) > 0 {
		return fmt.Errorf("FAILED, in %d of %d runs", len(sum.broken["runs"]), o.losses)
	}
	return nil
}
