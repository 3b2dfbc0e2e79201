package load

import (
	"context"
	"fmt"
	"io"
	"iter"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/stetsync/stet/internal/lab/book"
	"github.com/stetsync/stet/internal/lab/script"
	"github.com/stetsync/stet/text"
)

// A bookCast is the laptops at one of the manuscripts of Books.
type bookCast struct {
	*cast
	plan *bookPlan
}

func (b *Books) stage(ctx context.Context, r *run) (iter.Seq[event], time.Duration, error) {
	r.books, r.api = b, &http.Client{Transport: &http.Transport{TLSClientConfig: r.TLS, MaxIdleConnsPerHost: stageWorkers}}
	context.AfterFunc(ctx, r.api.CloseIdleConnections)
	r.report(b.describe)
	var casts []bookCast
	for i := range b.docs {
		if p := &b.docs[i]; r.Shard.has(i) {
			r.count("characters", p.size)
			r.count("marks", p.marks)
			casts = append(casts, bookCast{hire(r, b.Seed, i, &p.docPlan, r.newDoc(fmt.Sprint(b.Prefix, i), p.busy)), p})
		}
	}
	longestFirst := slices.Clone(casts)
	slices.SortStableFunc(longestFirst, func(c, d bookCast) int { return d.plan.marks - c.plan.marks })
	var done atomic.Int64
	const shortPerBook = 4 // a short manuscript's time is its round trips, so more are under way
	workers := shortPerBook * (r.workers(2*stageWorkers)/shortPerBook + 1)
	room := semaphore.NewWeighted(int64(workers))
	parallel(ctx, workers, longestFirst, func(c bookCast) {
		share := int64(1)
		if c.full {
			share = shortPerBook
		}
		if room.Acquire(ctx, share) != nil {
			return
		}
		defer room.Release(share)
		c.setUp(r)
		if n := int(done.Add(1)); n*20/len(casts) > (n-1)*20/len(casts) {
			r.say("%4.0f s  %d of %d manuscripts are ready", r.now().Seconds(), n, len(casts))
		}
	})
	if ctx.Err() != nil || !r.settle(r.docs) {
		return nil, 0, errStuck
	}
	return b.events(r.Shard, casts), b.Duration, nil
}

// setUp writes a manuscript, sends each traveller away with a cut of its own, and brings the others in.
func (c bookCast) setUp(r *run) {
	c.compose(r)
	c.cutNow(r)
	for _, l := range c.absent {
		c.sendAway(l, awayEdits)
		c.writing[0].do(event{at: unmeasured, doc: c.doc, act: replaceAll(c.rng.Uint64(), 300, c.plan.marked)})
		c.cutNow(r)
	}
	if c.full {
		c.draft()
	}
	for _, l := range c.watching {
		l.readOnly = true
	}
	for _, l := range slices.Concat(c.writing, c.watching) {
		c.sit(l, c.rng.Uint64())
	}
	c.doc.shelve()
}

// compose has each author paste a section of prose that no other manuscript has, and then format it.
func (c bookCast) compose(r *run) {
	const marksAtOnce = 25_000
	for _, author := range c.authors() {
		author.prepare(c.doc, script.Step{Op: script.Insert, Text: book.Prose(c.rng.Uint64(), c.size/c.sections())})
	}
	r.settle([]*doc{c.doc}) // a cut shares out only what is logged
	marks := c.plan.marks / c.sections()
	for first := 0; first < marks && r.ctx.Err() == nil; first += marksAtOnce {
		for _, author := range c.authors() {
			author.do(event{at: unmeasured, doc: c.doc, act: c.format(first, min(first+marksAtOnce, marks), marks)})
		}
		r.settle([]*doc{c.doc})
	}
}

// format lays some of a section's marks.
func (c bookCast) format(from, to, marks int) act {
	return func(m core) (all []text.Edit, _ error) {
		for i, length := from, lengthOf(m); i < to; i++ {
			var step script.Step
			if c.plan.marked {
				step = separateMark(c.rng, i, marks, length)
			} else {
				step = markStep(c.rng, max(1, length))
			}
			edits, err := step.EditIn(m, length)
			if all = append(all, edits...); err != nil {
				return all, err
			}
		}
		return all, nil
	}
}

// cutNow has the cluster cut all that has been written, and waits until the laptops know.
func (c bookCast) cutNow(r *run) {
	settled, before := r.settle([]*doc{c.doc}), c.doc.newestCut()
	var err error // a request that times out in a queue is still carried out, and another would cost as much again
	if !r.until(c.doc, func() bool { err = r.requestCut(c.doc); return err == nil || c.doc.newestCut() > before }) {
		r.fail(err)
	} else if !settled || !r.until(c.doc, func() bool { return c.doc.newestCut() > before }) || !r.settle([]*doc{c.doc}) {
		r.fail(errStuck)
	}
}

// requestCut asks for a cut, as an operator would, and waits until it is saved.
func (r *run) requestCut(d *doc) error {
	server := syncURL(r.Cluster.Servers[rand.IntN(len(r.Cluster.Servers))], r.TLS != nil)
	address := strings.Replace(strings.TrimSuffix(server, "sync"), "ws", "http", 1) + "manuscripts/" + url.PathEscape(d.name) + "/cut"
	req, err := http.NewRequestWithContext(r.ctx, http.MethodPost, address, nil)
	if err != nil {
		return err
	}
	req.Header.Set("Authorization", "Bearer "+r.Cluster.Token)
	resp, err := r.api.Do(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	if resp.StatusCode != http.StatusOK {
		return fmt.Errorf("cutting %s: %s: %s", d.name, resp.Status, body)
	}
	return err
}
