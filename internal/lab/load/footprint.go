package load

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stetsync/stet/internal/cluster"
	"github.com/stetsync/stet/internal/lab/book"
	"github.com/stetsync/stet/internal/lab/script"
)

// Footprint plays the whole histories of several books at once, as fast as they go, and measures the files of the
// stores and the laptops. The writers stay online, the laptop that is away is online only to sync, and the service
// cuts when it sees fit.
//
// Months of writing take minutes, so at any moment the stores also hold much that they have yet to sweep. Everybody
// therefore rests at each of the script's stats steps, and the sample after each rest is marked.
type Footprint struct {
	book.Options // each book has the next seed
	Books        int
	Rest, Quiet  time.Duration // at each stats step, and at the end
	Samples      io.Writer     // gets a Sample each second
}

// A Sample is the size of the files at one time, in bytes for each manuscript.
type Sample struct {
	Seconds float64 `json:"t"`
	Phase   string  `json:"phase"` // empty, writing, rested, or at the very end quiet
	Typed   int64   `json:"typed"` // bytes, so far
	Store   int64   `json:"store"` // in one copy
	Writer  int64   `json:"writer"`
	Away    int64   `json:"away"`
	IsAway  bool    `json:"is_away"`
	Floor   int64   `json:"floor,omitempty"` // unless writing
}

// Size returns how many laptops there are.
func (f *Footprint) Size(Shard) int { return f.Books * (len(book.Writers) + 1) }

// A playedBook is one manuscript's script, and its place in it.
type playedBook struct {
	doc     *doc
	laptops map[string]*laptop
	next    func() (script.Step, bool)
}

func (f *Footprint) stage(ctx context.Context, r *run) (iter.Seq[event], time.Duration, error) {
	if f.Books < 1 || !slices.ContainsFunc(r.Cluster.Nodes, func(n cluster.Node) bool { return n.Data != "" }) {
		return nil, 0, errors.New("it takes a book or more, and the cluster.json of a cluster on this machine")
	}
	var books []*playedBook
	for i := range f.Books {
		o := f.Options
		o.Seed += uint64(i)
		steps, err := book.Steps(o)
		if err != nil {
			return nil, 0, err
		}
		next, stop := iter.Pull(steps)
		defer stop()
		b := &playedBook{r.newDoc(fmt.Sprint("book-", o.Seed), false), map[string]*laptop{}, next}
		for _, name := range append([]string{book.Away}, book.Writers...) {
			b.laptops[name] = r.newLaptop(fmt.Sprint(name, "-", o.Seed), "")
		}
		books = append(books, b)
	}

	var typed atomic.Int64
	var sampling sync.Mutex
	sample := func(phase string) {
		sampling.Lock()
		defer sampling.Unlock()
		s := r.measure(books, phase)
		s.Typed = typed.Load() / int64(len(books))
		if err := json.NewEncoder(f.Samples).Encode(s); err != nil {
			r.fail(err)
		}
		if s.Floor > 0 {
			r.say("%4.0f s  %8d typed  %8d stored: %.2f × floor", s.Seconds, s.Typed, s.Store, float64(s.Store)/float64(s.Floor))
		}
	}
	sample("empty")
	var sampler sync.WaitGroup
	var done atomic.Bool
	defer sampler.Wait()
	defer done.Store(true)
	sampler.Go(func() {
		for r.sleep(time.Second) && !done.Load() {
			sample("writing")
		}
	})
	for {
		var more atomic.Bool
		parallel(ctx, len(books), books, func(b *playedBook) { more.CompareAndSwap(false, b.play(r, &typed)) })
		if !more.Load() || !r.sleep(f.Rest) {
			break
		}
		sample("rested")
	}
	if r.sleep(f.Quiet) {
		done.Store(true)
		sample("quiet")
	}
	return func(func(event) bool) {}, 0, ctx.Err()
}

// play takes the steps up to the next rest, and reports whether there was one.
func (b *playedBook) play(r *run, typed *atomic.Int64) bool {
	settle := func() {
		if !r.settle([]*doc{b.doc}) {
			r.fail(errStuck)
		}
	}
	away := b.laptops[book.Away]
	for r.ctx.Err() == nil {
		step, ok := b.next()
		switch l := b.laptops[step.By]; {
		case !ok || step.Op == script.Stats:
			settle()
			return ok
		case step.IsEdit():
			typed.Add(int64(len(step.Text)))
			l.do(event{at: unmeasured, laptop: l, doc: b.doc, step: &step})
		case step.Op == script.Sync:
			leaves := l == away && l.client == nil // its second sync is its return
			l.do(event{at: unmeasured, laptop: l, doc: b.doc, step: online})
			if settle(); leaves {
				l.do(event{at: unmeasured, laptop: l, doc: b.doc, step: offline})
			}
		}
	}
	return false
}

func (r *run) measure(books []*playedBook, phase string) Sample {
	s, stores := Sample{Seconds: r.now().Round(100 * time.Millisecond).Seconds(), Phase: phase}, 0
	for _, n := range r.Cluster.Nodes {
		if n.Data != "" {
			s.Store += dirSize(n.Data)
			stores++
		}
	}
	for _, b := range books {
		s.Away += dirSize(b.laptops[book.Away].disk.dir)
		s.IsAway = s.IsAway || b.laptops[book.Away].offline.Load()
		for _, name := range book.Writers {
			s.Writer += dirSize(b.laptops[name].disk.dir)
		}
		if phase == "rested" || phase == "quiet" {
			s.Floor += int64(book.Floor(b.laptops[book.Writers[0]].seats[b.doc.name].m.Delta()))
		}
	}
	n := int64(len(books))
	s.Store, s.Writer, s.Away, s.Floor = s.Store/int64(min(stores, 3))/n, s.Writer/int64(len(book.Writers))/n, s.Away/n, s.Floor/n
	return s
}

func dirSize(dir string) (size int64) {
	_ = filepath.WalkDir(dir, func(_ string, entry fs.DirEntry, err error) error { // files come and go meanwhile
		if err == nil && !entry.IsDir() {
			if info, err := entry.Info(); err == nil {
				size += info.Size()
			}
		}
		return nil
	})
	return size
}
