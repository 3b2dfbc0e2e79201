package table

import (
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/stetsync/stet/internal/lab/load"
)

// A stage is some nodes' samples of one part of a key's wait, in milliseconds.
type stage struct {
	sum, count float64
	within     map[float64]float64 // how many took at most so long
}

func stageOf(name string, nodes ...load.NodeUse) stage {
	const metric = "stet_stage_seconds"
	s, label := stage{within: map[float64]float64{}}, `{stage="`+name+`"`
	for _, n := range nodes {
		s.sum += 1000 * n.Risen[metric+"_sum"+label+"}"]
		s.count += n.Risen[metric+"_count"+label+"}"]
		for labelled, count := range n.Risen {
			if rest, ok := strings.CutPrefix(labelled, metric+"_bucket"+label+`,le="`); ok {
				bound, _ := strconv.ParseFloat(strings.TrimSuffix(rest, `"}`), 64) // a node wrote it
				s.within[1000*bound] += count
			}
		}
	}
	return s
}

func (s stage) mean() float64 { return s.sum / s.count }

// quantile returns the bound of the bucket in which a share of the samples is reached.
func (s stage) quantile(share float64) float64 {
	for _, bound := range slices.Sorted(maps.Keys(s.within)) {
		if s.within[bound] >= share*s.count {
			return bound
		}
	}
	return math.NaN()
}

// stages needs no two clocks to agree. A trip there and back is what a wait has beyond the waits that lie within it.
func (t *table) stages() {
	of := func(name string) stage { return stageOf(name, t.run.Nodes...) }
	owner, queue, commit, write := of("owner"), of("queue"), of("commit"), of("write")
	seen, lag := t.run.Waits["seen_calm"], t.run.Waits["lag_calm"]
	measured := func(name string, s stage) { t.row(name, s.mean(), s.quantile(0.5), s.quantile(0.99)) }

	t.say("\n## A key's wait, by stage")
	t.head("ms, while calm", ">mean", ">typical", ">the slowest 1%")
	t.row("the load is late in making it", lag.Mean(), lag.Waits().P50, lag.Waits().P99)
	t.row("from the laptop to its server, and later from a server to the co-editor", seen.Mean()-lag.Mean()-owner.mean()-write.mean(), "", "")
	t.row("to the owner, and later back to a server", owner.mean()-queue.mean()-commit.mean(), "", "")
	measured("waiting for the commit", queue)
	measured("the commit", commit)
	measured("waiting for the write", write)
	t.row("**in all**", seen.Mean(), seen.Waits().P50, seen.Waits().P99)
	measured("of which from the server until the owner's answer", owner)
	t.say("\nThe two rows of trips are what the others leave over, so an error in those can make them negative. The nodes' percentiles are up to 41%% too high.")
}
