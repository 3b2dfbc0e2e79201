package load

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/stetsync/stet/internal/lab/script"
)

// A Script is a timed script, in memory.
type Script struct {
	steps []script.Step
	docs  map[string]int // each manuscript's place in the order of their numbers of steps, the most first
}

// ReadScript reads a timed script.
func ReadScript(r io.Reader) (*Script, error) {
	s, names, steps := &Script{docs: map[string]int{}}, map[string]string{}, map[string]int{}
	err := script.Each(r, func(step script.Step) error {
		switch n := len(s.steps); {
		case !step.Timed:
			return errors.New("a timed script needs t on every line; stetlab replay plays stepped ones")
		case n > 0 && step.T < s.steps[n-1].T:
			return errors.New("t goes back")
		case step.T > 1e12:
			return errors.New("t is too large")
		case !step.IsEdit() && step.Op != script.Restart && step.Op != script.Offline && step.Op != script.Online:
			return fmt.Errorf("%s belongs to stepped scripts", step.Op)
		}
		for _, name := range []*string{&step.By, &step.Doc} { // one copy of each
			*name = cmp.Or(names[*name], *name)
			names[*name] = *name
		}
		steps[step.Doc]++
		s.steps = append(s.steps, step)
		return nil
	})
	for i, name := range slices.SortedFunc(maps.Keys(steps), func(a, b string) int { return cmp.Or(steps[b]-steps[a], cmp.Compare(a, b)) }) {
		s.docs[name] = i
	}
	return s, err
}

// Rate returns the script's measured steps a second, over a second at least.
func (s *Script) Rate() float64 {
	first := slices.IndexFunc(s.steps, func(s script.Step) bool { return s.T > 0 })
	if first < 0 {
		return 0
	}
	return float64(len(s.steps)-first) / max(1, s.steps[len(s.steps)-1].T/1000)
}

// laptops returns the names of those that have a manuscript in the shard. One with manuscripts in several shards is
// played as a laptop in each.
func (s *Script) laptops(shard Shard) map[string]bool {
	names := map[string]bool{}
	for i := range s.steps {
		if shard.has(s.docs[s.steps[i].Doc]) {
			names[s.steps[i].By] = true
		}
	}
	return names
}

// Size returns how many laptops a shard has.
func (s *Script) Size(shard Shard) int { return len(s.laptops(shard)) }

func (s *Script) stage(ctx context.Context, r *run) (iter.Seq[event], time.Duration, error) {
	laptops, docs := map[string]*laptop{}, map[string]*doc{}
	for _, name := range slices.Sorted(maps.Keys(s.laptops(r.Shard))) {
		laptops[name] = r.newLaptop(name, "")
	}
	for _, name := range slices.Sorted(maps.Keys(s.docs)) {
		if r.Shard.has(s.docs[name]) {
			docs[name] = r.newDoc(name, s.docs[name] < busiest)
		}
	}
	events := func(steps []script.Step) iter.Seq[event] {
		return func(yield func(event) bool) {
			for i := range steps {
				step := &steps[i]
				e := event{at: unmeasured, laptop: laptops[step.By], doc: docs[step.Doc], step: step}
				if step.T > 0 {
					e.at = scheduled(step)
				}
				if e.laptop != nil && (e.doc != nil || !step.IsEdit()) && !yield(e) {
					return
				}
			}
		}
	}

	rest := s.steps
	for len(rest) > 0 && rest[0].T <= 0 {
		n := 1
		for n < len(rest) && rest[n].T == rest[0].T {
			n++
		}
		byLaptop := map[*laptop][]event{}
		for e := range events(rest[:n]) {
			byLaptop[e.laptop] = append(byLaptop[e.laptop], e)
		}
		parallel(ctx, stageWorkers, slices.Collect(maps.Values(byLaptop)), func(events []event) {
			for i := 0; i < len(events) && ctx.Err() == nil; i++ {
				events[i].laptop.do(events[i])
			}
		})
		touched := map[*doc]bool{}
		for l := range byLaptop {
			for _, seat := range l.seats {
				touched[seat.doc] = true
			}
		}
		if rest = rest[n:]; !r.settle(slices.Collect(maps.Keys(touched))) {
			return nil, 0, errStuck
		}
	}
	if len(rest) == 0 {
		return events(nil), 0, nil
	}
	return events(rest), scheduled(&rest[len(rest)-1]), nil
}

// stageWorkers is how many laptops or manuscripts are set up at once.
const stageWorkers = 128

func scheduled(s *script.Step) time.Duration { return time.Duration(s.T * float64(time.Millisecond)) }
