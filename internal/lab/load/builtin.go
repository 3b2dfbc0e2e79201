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
	"unicode/utf8"

	"github.com/stetsync/stet/internal/lab/script"
)

// Builtin is the built-in workload. docs/load.md describes it. The zero value of an option turns it off.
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

	docs []docPlan
}

// A crowd is on one manuscript for each so many laptops, or on one at least.
const (
	crowdSize    = 300 // a third of them write
	crowdLaptops = 6000
	mostWriters  = 5 // elsewhere, unless there are more laptops than that leaves room for
	awayEdits    = 200
	revisedSize  = 300
	draftSize    = 48_000 // the most that has been written and thrown away since a small manuscript's last cut
)

// A docPlan is an open manuscript. The first are the crowded ones, and then come the other full-size ones.
type docPlan struct {
	size                      int
	full, retype              bool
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
	return typist{rng: rng, size: p.size, jumps: p.scatter, retype: p.retype}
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
	for range b.Openers {
		b.docs[crowds].opens = append(b.docs[crowds].opens, b.EventAt)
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
func (b *Builtin) Size(shard Shard) (n int) {
	for i, p := range b.docs {
		if shard.has(i) {
			n += len(p.writers) + p.watchers + p.away + p.returners + len(p.opens)
		}
	}
	return n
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
		p := &b.docs[i]
		if weight += p.weight(); !r.Shard.has(i) {
			continue
		}
		c := &cast{docPlan: p, doc: r.newDoc(fmt.Sprint(b.Prefix, i), p.busy), rng: rand.New(rand.NewPCG(b.Seed, uint64(i)+1))}
		hire := func(role string, n int) (laptops []*laptop) {
			for j := range n { // on a shared disk, one laptop's snapshot would hold up keystrokes that no real one does
				laptops = append(laptops, r.newLaptop(fmt.Sprintf("%s-%d-%d", role, i, j), fmt.Sprint(role, p.full)))
			}
			return laptops
		}
		c.writing, c.watching, c.opening = hire("writer", len(p.writers)), hire("watcher", p.watchers), hire("opener", len(p.opens))
		c.absent, c.coming = hire("away", p.away), hire("returner", p.returners)
		casts = append(casts, c)
		r.count("laptops_away", p.away)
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

// stockShelves makes the manuscripts that are stored but not open. A few laptops write them, and leave each.
func (b *Builtin) stockShelves(ctx context.Context, r *run) error {
	var numbers []int
	for i := b.Docs; i < b.Stored; i++ {
		if r.Shard.has(i) {
			numbers = append(numbers, i)
		}
	}
	disk, workers := r.newDisk(), r.workers(stageWorkers)
	parallel(ctx, workers, slices.Collect(slices.Chunk(numbers, 1+len(numbers)/workers)), func(numbers []int) {
		l := &laptop{run: r, name: fmt.Sprint("librarian-", numbers[0]), stripe: &r.stripes[0], disk: disk, seats: map[string]*seat{}}
		for _, i := range numbers {
			d, rng := r.newDoc(fmt.Sprint(b.Prefix, i), false), rand.New(rand.NewPCG(b.Seed, uint64(i)+1))
			if write(l, d, rng, int(200*math.Pow(25, rng.Float64())), 3); ctx.Err() != nil {
				break
			}
			if !r.settle([]*doc{d}) { // one that is leaving does not read the log, so the record would lack what it holds
				r.fail(errStuck)
			} else if err := l.seats[d.name].leave(); err != nil {
				r.fail(err)
			}
			delete(l.seats, d.name)
			d.shelve()
		}
		if l.client != nil {
			l.client.Close()
		}
	})
	return ctx.Err()
}

// write pastes a manuscript's text and formats it.
func write(l *laptop, d *doc, rng *rand.Rand, size, marks int) {
	l.do(event{unmeasured, l, d, &script.Step{Op: script.Insert, Text: excerpt(rng, size)}})
	for i := 0; i < marks && l.run.ctx.Err() == nil; i++ {
		l.do(event{unmeasured, l, d, new(markStep(rng, size))})
	}
}

// setUp writes a manuscript, lets those who will be away take it with them, ages it, and brings the others in.
func (b *Builtin) setUp(r *run, c *cast) {
	author, marks := c.writing[0], c.size/1000
	if c.full {
		marks = b.FullMarks
	}
	if c.retype {
		author.do(event{unmeasured, author, c.doc, &script.Step{Op: script.Insert, Text: string([]rune(prose())[c.rng.IntN(100_000):][:c.size])}})
		for i := 0; i < marks && r.ctx.Err() == nil; i++ {
			author.do(event{unmeasured, author, c.doc, new(separateMark(c.rng, i, marks, c.size))})
		}
	} else {
		write(author, c.doc, c.rng, c.size, marks)
	}
	r.settle([]*doc{c.doc})
	sit := func(l *laptop, seed uint64) {
		if l.do(event{unmeasured, l, c.doc, online}); r.ctx.Err() == nil {
			l.seats[c.doc.name].typist = c.typist(rand.New(rand.NewPCG(seed, 0)))
		}
	}
	for i, l := range slices.Concat(c.absent, c.coming) {
		sit(l, c.rng.Uint64())
		l.do(event{unmeasured, l, c.doc, offline})
		for n := map[bool]int{true: awayEdits, false: b.Backlog}[i < len(c.absent)]; n > 0 && r.ctx.Err() == nil; n-- {
			l.do(event{at: unmeasured, doc: c.doc})
		}
	}
	if c.full && !c.retype {
		b.age(r, c)
	}
	// Each starts at a random point on the way to its next cut, so that even a short run has its share of them.
	draft := excerpt(c.rng, 1+c.rng.IntN(max(draftSize, c.size/6)))
	author.do(event{unmeasured, author, c.doc, &script.Step{Op: script.Insert, Text: draft}})
	author.do(event{unmeasured, author, c.doc, &script.Step{Op: script.Delete, Len: utf8.RuneCountInString(draft)}})
	for _, l := range slices.Concat(c.watching, c.opening) {
		l.readOnly = true
	}
	seed := c.rng.Uint64()
	present := slices.Concat(c.writing, c.watching)
	parallel(r.ctx, 8, present, func(l *laptop) { sit(l, seed+uint64(slices.Index(present, l))) })
	for _, l := range c.opening { // it is the opening of the manuscript that is timed, not that of a database
		if _, err := l.disk.open(); err != nil {
			r.fail(err)
		}
	}
}

// age rewrites passages all over a manuscript, in rounds that are each large enough for a cut to be worth while.
func (b *Builtin) age(r *run, c *cast) {
	const passages, share, wait = 300, 0.35, 2 * time.Second
	author, length := c.writing[0], int(share*float64(c.size)/passages)+1
	for round := 0; round < b.AgeCuts && r.ctx.Err() == nil; round++ {
		cut := c.doc.newestCut()
		for range passages {
			at := c.rng.IntN(c.size - length)
			author.do(event{unmeasured, author, c.doc, &script.Step{Op: script.Delete, At: at, Len: length}})
			author.do(event{unmeasured, author, c.doc, &script.Step{Op: script.Insert, At: at, Text: excerpt(c.rng, length)}})
		}
		for range int(share * float64(b.FullMarks)) {
			author.do(event{unmeasured, author, c.doc, new(markStep(c.rng, c.size))})
		}
		r.settle([]*doc{c.doc})
		for deadline := r.now() + wait; c.doc.newestCut() == cut && r.now() < deadline && r.sleep(20*time.Millisecond); {
		}
	}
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
			events = append(events, event{at, l, c.doc, step})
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
