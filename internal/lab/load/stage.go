package load

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"
	"unicode/utf8"

	"github.com/stetsync/stet/internal/lab/light"
	"github.com/stetsync/stet/internal/lab/script"
)

// This file sets the stage for the built-in workload: all that happens before anything is timed.

// hire makes the laptops of the ith manuscript.
func hire(r *run, seed uint64, i int, p *docPlan, d *doc) *cast {
	book := new(light.Book)
	some := func(role string, n, full int) (laptops []*laptop) {
		for j := range n {
			name := fmt.Sprintf("%s-%d-%d", role, i, j)
			if p.light && j >= full {
				laptops = append(laptops, r.newLightLaptop(name, part{book, j % p.sections(), p.sections()}))
			} else { // on a shared disk, one laptop's snapshot would hold up keystrokes that no real one does
				laptops = append(laptops, r.newLaptop(name, fmt.Sprint(role, p.full)))
			}
		}
		return laptops
	}
	r.count("laptops_away", p.away)
	return &cast{
		docPlan: p, doc: d, rng: rand.New(rand.NewPCG(seed, uint64(i)+1)),
		writing:  some("writer", len(p.writers), 0),
		watching: some("watcher", p.watchers, fullWatchers),
		opening:  some("opener", len(p.opens), len(p.opens)),
		absent:   some("away", p.away, 0),
		coming:   some("returner", p.returners, 0),
	}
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

// prepare takes a step that is not timed.
func (l *laptop) prepare(d *doc, step script.Step) { l.do(event{at: unmeasured, doc: d, step: &step}) }

// write pastes a manuscript's text, or a section of it, and formats that.
func write(l *laptop, d *doc, rng *rand.Rand, size, marks int) {
	l.prepare(d, script.Step{Op: script.Insert, Text: excerpt(rng, size)})
	for i := 0; i < marks && l.run.ctx.Err() == nil; i++ {
		l.prepare(d, markStep(rng, size))
	}
}

// setUp writes a manuscript, lets those who will be away take it with them, ages it, and brings the others in.
func (b *Builtin) setUp(r *run, c *cast) {
	for _, l := range slices.Concat(c.watching, c.opening) {
		l.readOnly = true
	}
	for _, l := range c.opening { // it is the opening of the manuscript that is timed, not that of a database
		if _, err := l.disk.open(); err != nil {
			r.fail(err)
		}
	}
	if len(c.writing) == 0 {
		return
	}

	b.compose(r, c)
	r.settle([]*doc{c.doc})
	for _, l := range c.absent {
		c.sendAway(l, awayEdits)
	}
	for _, l := range c.coming {
		c.sendAway(l, b.Backlog)
	}
	if c.full && !c.retype {
		b.age(r, c)
	}
	c.draft()

	seed := c.rng.Uint64()
	present := slices.Concat(c.writing, c.watching)
	parallel(r.ctx, 8, present, func(l *laptop) { c.sit(l, seed+uint64(slices.Index(present, l))) })
}

// draft brings a manuscript to a random point on the way to its next cut, so that even a short run has its share of
// them. It writes and deletes a paragraph at a time, since the service would keep a version for a large deletion.
func (c *cast) draft() {
	author, paragraph := c.writing[0], min(1000, c.size/2)
	for left := c.rng.IntN(max(draftSize, c.size/6)); left > 0; left -= paragraph {
		text := excerpt(c.rng, paragraph)
		author.prepare(c.doc, script.Step{Op: script.Insert, Text: text})
		author.prepare(c.doc, script.Step{Op: script.Delete, Len: utf8.RuneCountInString(text)})
	}
}

// authors returns the writers that prepare the text, each a section of it.
func (c *cast) authors() []*laptop { return c.writing[:c.sections()] }

// compose writes the first text, and formats it.
func (b *Builtin) compose(r *run, c *cast) {
	marks := c.size / 1000
	if c.full {
		marks = b.FullMarks
	}
	if c.retype {
		author := c.writing[0]
		author.prepare(c.doc, script.Step{Op: script.Insert, Text: string([]rune(prose())[c.rng.IntN(100_000):][:c.size])})
		for i := 0; i < marks && r.ctx.Err() == nil; i++ {
			author.prepare(c.doc, separateMark(c.rng, i, marks, c.size))
		}
		return
	}
	parallel(r.ctx, 8, c.authors(), func(l *laptop) { l.prepare(c.doc, *online) })
	for _, author := range c.authors() {
		write(author, c.doc, c.rng, max(1, c.size/c.sections()), marks/c.sections())
	}
}

// sit opens the manuscript on a laptop, and gives that a typist.
func (c *cast) sit(l *laptop, seed uint64) {
	l.prepare(c.doc, *online)
	if l.run.ctx.Err() == nil {
		l.seats[c.doc.name].typist = c.typist(rand.New(rand.NewPCG(seed, 0)))
	}
}

// sendAway has a laptop take the manuscript offline, and make so many edits there.
func (c *cast) sendAway(l *laptop, edits int) {
	c.sit(l, c.rng.Uint64())
	l.prepare(c.doc, *offline)
	for ; edits > 0 && l.run.ctx.Err() == nil; edits-- {
		l.do(event{at: unmeasured, doc: c.doc})
	}
}

// age rewrites passages all over a manuscript, in rounds that are each large enough for a cut to be worth while.
func (b *Builtin) age(r *run, c *cast) {
	const passages, share, wait = 300, 0.35, 2 * time.Second
	authors, length := c.authors(), int(share*float64(c.size)/passages)+1
	section := c.size / len(authors)
	for round := 0; round < b.AgeCuts && r.ctx.Err() == nil; round++ {
		cut := c.doc.newestCut()
		for i := range passages {
			author, at := authors[i%len(authors)], c.rng.IntN(max(1, section-length))
			author.prepare(c.doc, script.Step{Op: script.Delete, At: at, Len: length})
			// A paste alone would make the passages one large deletion, for which the service keeps a version.
			for _, typed := range []string{excerpt(c.rng, max(1, length-2)), " ", "A"} {
				author.prepare(c.doc, script.Step{Op: script.Insert, At: at, Text: typed})
			}
		}
		for i := range int(share * float64(b.FullMarks)) {
			authors[i%len(authors)].prepare(c.doc, markStep(c.rng, max(1, section)))
		}
		r.settle([]*doc{c.doc})
		for deadline := r.now() + wait; c.doc.newestCut() == cut && r.now() < deadline; {
			if !r.sleep(20 * time.Millisecond) {
				return
			}
		}
	}
}
