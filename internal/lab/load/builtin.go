package load

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"time"

	"github.com/stetsync/stet/internal/lab/script"
)

// Builtin is the built-in workload. bench/load.md describes it. The zero value of an option turns it off.
type Builtin struct {
	Prefix   string // of every manuscript's name
	Seed     uint64
	Duration time.Duration
	Rate     float64 // edits a second

	Laptops, Docs int     // connected, and open
	Stored        int     // manuscripts in all
	FullShare     float64 // of the open manuscripts: those that are full-size and aged
	FullSize      int     // characters
	FullMarks     int
	Retype        bool    // those marks all stay visible, and the writers keep replacing the text under them
	Scatter       float64 // of the keystrokes: those made somewhere else than the last, as in revising
	RevisedShare  float64 // of the other open manuscripts: those that are short, and have every keystroke scattered
	AgeCuts       int     // that a full-size manuscript has been through
	LightShare    float64 // of the open manuscripts: those whose laptops are light, as are nearly all in a crowd

	AwayShare   float64       // of the open manuscripts: those with one more laptop, which is away for the whole run
	AbsentShare float64       // of the writers: those that are offline for a few seconds, at any time
	AbsentFor   time.Duration // the longest of those absences; at least 10 s
	OpenRate    float64       // new laptops a second that open a full-size manuscript

	// These happen at EventAt.
	EventAt            time.Duration
	BurstRate          float64
	BurstFor           time.Duration
	Returners, Backlog int     // more laptops that come back, and the edits that each brings
	ReconnectShare     float64 // of the laptops: those that lose and regain their connection
	Openers            int     // new laptops that open the same full-size manuscript

	docs   []docPlan
	opened int // the manuscript that the Openers open
}

// A crowd is on one manuscript for each so many laptops, or on one at least.
const (
	crowdSize    = 300 // a third of them write
	crowdLaptops = 6000
	mostWriters  = 5 // elsewhere, unless there are more laptops than that leaves room for
	fullWatchers = 2 // in a crowd of light laptops
	awayEdits    = 200
	revisedSize  = 300
	draftSize    = 48_000 // the most that has been written and thrown away since a small manuscript's last cut
)

// A docPlan is an open manuscript. The first are the crowded ones, and then come the other full-size ones.
type docPlan struct {
	size                      int
	full, retype, light       bool
	scatter                   float64
	writers                   []float64 // how much each types
	watchers, away, returners int
	opens                     []time.Duration
	busy                      bool
}

func (p *docPlan) weight() (sum float64) {
	for _, w := range p.writers {
		sum += w
	}
	return sum
}

func (p *docPlan) typist(rng *rand.Rand) typist {
	return typist{rng: rng, size: p.size / p.sections(), jumps: p.scatter, retype: p.retype}
}

// sections returns how many parts the text is edited in. Each light writer keeps to its own.
func (p *docPlan) sections() int {
	if p.light {
		return len(p.writers)
	}
	return 1
}

// Plan checks the options and draws the manuscripts. Every shard draws the same ones.
func (b *Builtin) Plan() error {
	if b.Docs < 1 || b.Laptops < b.Docs || b.Rate < 0 || b.Duration < 0 || b.FullSize < 1000 || b.FullSize > 4_000_000 {
		return errors.New("the workload needs a manuscript, a laptop for each, and a full size from 1,000 to 4,000,000")
	}
	rng := rand.New(rand.NewPCG(b.Seed, 0))
	b.docs, b.EventAt = make([]docPlan, b.Docs), cmp.Or(b.EventAt, b.Duration/3)
	crowds, crowd := min(max(1, b.Laptops/crowdLaptops), b.Docs), min(crowdSize, b.Laptops/10)
	if crowd <= mostWriters || crowds == b.Docs || b.Laptops-b.Docs < crowds*crowd {
		crowds = 0
	}
	full := min(int(math.Ceil(b.FullShare*float64(b.Docs))), b.Docs)
	writers, left := make([]int, b.Docs), b.Laptops
	for i := range b.docs {
		p := &b.docs[i]
		p.size, p.full, writers[i] = min(b.FullSize, int(500*math.Pow(100, rng.Float64()))), i < full, 1
		if p.scatter = b.Scatter; p.full {
			p.size, p.retype = b.FullSize, b.Retype
		} else if b.RevisedShare > 0 && rng.Float64() < b.RevisedShare {
			p.size, p.scatter = revisedSize, 1
		}
		if p.full && b.AwayShare > 0 || rng.Float64() < b.AwayShare {
			p.away = 1
		}
		if i < crowds {
			writers[i], p.watchers = crowd/3, crowd-crowd/3
		}
		left -= writers[i] + p.watchers
	}
	for most := max(mostWriters, 2*left/(b.Docs-crowds)); left > 0; {
		if i := crowds + rng.IntN(b.Docs-crowds); writers[i] < most {
			writers[i]++
			left--
		}
	}
	spread := func() float64 { return min(math.Exp(0.6*rng.NormFloat64()), 2.5) }
	for i := range b.docs {
		heat := 1.2
		if i >= crowds {
			heat = spread()
		}
		for range writers[i] {
			pace := heat * spread()
			if b.docs[i].retype {
				pace = 1 / float64(writers[i]) // so that all get as far
			}
			b.docs[i].writers = append(b.docs[i].writers, pace)
		}
	}

	for i := range b.Returners {
		b.docs[crowds+i%(b.Docs-crowds)].returners++
	}
	b.opened = crowds
	sample := rand.New(rand.NewPCG(b.Seed, math.MaxUint64/2)) // of its own, so that the share changes nothing else
	for i := range b.docs {
		p := &b.docs[i]
		p.light = !p.retype && (sample.Float64() < b.LightShare || i < crowds && b.LightShare > 0)
	}
	for t := after(rng, b.OpenRate); t < b.Duration; t += after(rng, b.OpenRate) {
		p := &b.docs[rng.IntN(max(full, 1))]
		p.opens = append(p.opens, t)
	}
	order := make([]*docPlan, b.Docs)
	for i := range order {
		order[i] = &b.docs[i]
	}
	slices.SortStableFunc(order, func(a, b *docPlan) int { return cmp.Compare(b.weight(), a.weight()) })
	for _, p := range order[:min(busiest, b.Docs)] {
		p.busy = true
	}
	return nil
}

// after returns the time to the next of some events that happen at random, so many a second.
func after(rng *rand.Rand, rate float64) time.Duration {
	return time.Duration(min(rng.ExpFloat64()/max(rate, 0), 1e7) * float64(time.Second))
}

// Size returns how many laptops a shard has.
func (b *Builtin) Size(shard Shard) int {
	n := len(b.openings(shard))
	for i, p := range b.docs {
		if shard.has(i) {
			n += len(p.writers) + p.watchers + p.away + p.returners + len(p.opens)
		}
	}
	return n
}

// openings returns when a shard's share of the Openers come. They only read, so they can be spread over all the shards,
// and one machine need not do the work of them all at once.
func (b *Builtin) openings(shard Shard) (times []time.Duration) {
	for i := range b.Openers {
		if shard.has(i) {
			times = append(times, b.EventAt)
		}
	}
	return times
}

// A cast is the laptops at one open manuscript.
type cast struct {
	*docPlan
	doc                                        *doc
	rng                                        *rand.Rand
	writing, watching, absent, coming, opening []*laptop
}

var (
	online  = &script.Step{Op: script.Online}
	offline = &script.Step{Op: script.Offline}
)

func (b *Builtin) stage(ctx context.Context, r *run) (iter.Seq[event], time.Duration, error) {
	var casts []*cast
	var weight float64
	for i := range b.docs {
		p, name := b.docs[i], fmt.Sprint(b.Prefix, i)
		weight += p.weight()
		var openings []time.Duration
		if i == b.opened {
			openings = b.openings(r.Shard)
		}
		if r.Shard.has(i) {
			p.opens = slices.Concat(p.opens, openings)
			casts = append(casts, hire(r, b.Seed, i, &p, r.newDoc(name, p.busy)))
		} else if len(openings) > 0 { // the shard that writes the manuscript checks it
			casts = append(casts, hire(r, b.Seed, i, &docPlan{opens: openings}, &doc{run: r, name: name}))
		}
	}
	if r.diary.resumes() {
		err := b.resume(r, casts)
		return b.events(r.Shard, casts, weight), b.Duration, err
	}
	open := slices.Clone(r.docs)
	if err := b.stockShelves(ctx, r); err != nil {
		return nil, 0, err
	}
	parallel(ctx, r.workers(stageWorkers), casts, func(c *cast) { b.setUp(r, c) })
	if ctx.Err() != nil || !r.settle(open) {
		return nil, 0, errStuck
	}
	return b.events(r.Shard, casts, weight), b.Duration, nil
}

// events merges the keystrokes, which are drawn as they are needed, with all else that happens.
func (b *Builtin) events(shard Shard, casts []*cast, weight float64) iter.Seq[event] {
	rng := rand.New(rand.NewPCG(b.Seed, math.MaxUint64-uint64(shard.Index)))
	var others, writers []event
	var upTo []float64 // the weight of each writer and those before it
	own := 0.0
	for _, c := range casts {
		for i, l := range c.writing {
			own += c.writers[i]
			writers, upTo = append(writers, event{laptop: l, doc: c.doc}), append(upTo, own)
		}
		others = append(others, b.comingsAndGoings(rng, c)...)
	}
	slices.SortStableFunc(others, func(a, b event) int { return cmp.Compare(a.at, b.at) })

	return func(yield func(event) bool) {
		for t := time.Duration(0); ; {
			rate := b.Rate
			if b.BurstRate > 0 && t >= b.EventAt && t < b.EventAt+b.BurstFor {
				rate = b.BurstRate
			}
			t += after(rng, rate*own/weight)
			for ; len(others) > 0 && others[0].at <= t; others = others[1:] {
				if !yield(others[0]) {
					return
				}
			}
			if t >= b.Duration {
				return
			}
			e := writers[sort.SearchFloat64s(upTo, rng.Float64()*own)]
			if e.at = t; !yield(e) {
				return
			}
		}
	}
}

func (b *Builtin) comingsAndGoings(rng *rand.Rand, c *cast) (events []event) {
	shortest, longest := 2*time.Second, max(10*time.Second, b.AbsentFor)
	add := func(at time.Duration, l *laptop, step *script.Step) {
		if at < b.Duration {
			events = append(events, event{at: at, laptop: l, doc: c.doc, step: step})
		}
	}
	rate := b.AbsentShare / ((shortest + longest) / 2).Seconds()
	for _, l := range c.writing {
		for t := after(rng, rate); t < b.Duration; t += after(rng, rate) {
			from := t
			if t += shortest + time.Duration(rng.Int64N(int64(longest-shortest))); t < b.Duration {
				add(from, l, offline)
				add(t, l, online)
			}
		}
	}
	for _, l := range slices.Concat(c.writing, c.watching) {
		if rng.Float64() < b.ReconnectShare {
			add(b.EventAt, l, offline)
			add(b.EventAt, l, online)
		}
	}
	for _, l := range c.coming {
		add(b.EventAt, l, online)
	}
	for i, l := range c.opening {
		add(c.opens[i], l, online)
	}
	return events
}
