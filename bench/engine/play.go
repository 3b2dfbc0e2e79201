package main

import (
	"fmt"
	"slices"
	"time"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/lab/book"
	"github.com/stetsync/stet/internal/lab/script"
	"github.com/stetsync/stet/replay"
	"github.com/stetsync/stet/text"
)

// awayLaptop is the one in a manuscript's script that edits offline.
const awayLaptop = "away"

// A player takes a manuscript's steps on one replica, as if it were each laptop in turn. An edit is unsent until the
// next sync brings its echo, so cuts meet edits in flight. The laptop that is away has a replica of its own.
type player struct {
	doc     *text.Doc
	policy  text.Policy
	held    []uint32 // by absent laptops
	authors map[string]text.Author
	unsent  []text.Edit

	away    *text.Doc
	backlog []text.Edit

	record  bool     // keep the whole log, and not just its current window
	windows []window // the last is the current one
	onStats func()
	hides   bool // a deletion of over one character is a Hide
	hidden  int  // how many of those there have been
}

type window struct {
	pins  []uint32 // kept by the cut that opens it
	edits []text.Edit
}

func newPlayer(policy text.Policy) *player {
	return &player{doc: text.New(), policy: policy, authors: map[string]text.Author{}, windows: []window{{}}}
}

func steps(o book.Options) []script.Step { return slices.Collect(get(book.Steps(o))) }

func (p *player) author(name string) text.Author {
	a, ok := p.authors[name]
	if !ok {
		a = text.Author{Replica: uint64(len(p.authors)+1) * 0x9E3779B97F4A7C15} // as long as a random one
		p.authors[name] = a
	}
	return a
}

func (p *player) play(steps []script.Step) {
	for i := range steps {
		switch s := &steps[i]; {
		case s.By == awayLaptop:
			p.playAway(s)
		case p.hides && s.Op == script.Delete && s.Len > 1:
			by := p.author(s.By)
			if p.hidden++; *undoSteps > 0 {
				by.Generation = uint32(1 + p.hidden / *undoSteps)
			}
			p.unsent = append(p.unsent, get(p.doc.Hide(by, s.At, s.Len, text.Claim{}))...)
		case s.IsEdit():
			p.unsent = append(p.unsent, edit(p.doc, p.author(s.By), *s)...)
		case s.Op == script.Sync:
			p.sync()
		case s.Op == script.Cut:
			p.cut()
		case s.Op == script.Stats && p.onStats != nil:
			p.onStats()
		}
	}
}

func (p *player) playAway(s *script.Step) {
	switch {
	case s.IsEdit():
		p.backlog = append(p.backlog, edit(p.away, p.author(s.By), *s)...)
	case p.away == nil:
		p.away, p.held = p.doc.Logged(), []uint32{p.doc.Cut()}
	default:
		p.log(p.backlog)
		p.backlog, p.held = nil, nil
	}
}

func (p *player) sync() {
	p.log(p.unsent)
	p.unsent = p.unsent[:0]
}

func (p *player) log(edits []text.Edit) {
	for _, e := range edits {
		check(p.doc.Apply(e))
	}
	w := &p.windows[len(p.windows)-1]
	w.edits = append(w.edits, edits...)
}

func (p *player) cut() {
	pins := p.policy.Pins(p.doc.Pins(), append(p.held, p.doc.Cut()))
	get(p.doc.Compact(pins))
	if p.record {
		p.windows = append(p.windows, window{pins: pins})
	} else {
		p.windows[0].edits = p.windows[0].edits[:0]
	}
}

func edit(d *text.Doc, by text.Author, s script.Step) []text.Edit {
	switch {
	case !s.Clamp(d.Len()):
		return nil
	case s.Op == script.Insert:
		return get(d.Insert(by, s.At, s.Text))
	case s.Op == script.Delete:
		return get(d.Delete(by, s.At, s.Len))
	}
	name, value := s.MarkValue()
	return get(d.Mark(by, s.At, s.Len, delta.Attribute{Type: s.Type, Name: name, Value: value}))
}

// follow applies a recorded log to a new replica, and calls beforeCut with the pins of each cut.
func follow(d *text.Doc, windows []window, beforeCut func(pins []uint32)) {
	for i, w := range windows {
		if i > 0 {
			beforeCut(w.pins)
			get(d.Compact(w.pins))
		}
		for _, e := range w.edits {
			check(d.Apply(e))
		}
	}
}

// verify compares a reading with the never-compacted replay of a recorded log.
func verify(got delta.Delta, windows []window) {
	r := replay.New()
	for cut, w := range windows {
		if cut > 0 {
			check(r.Add(new(script.CutLine("doc", uint32(cut), false))))
		}
		for i := range w.edits {
			check(r.Add(new(script.EditLine("doc", "anyone", &w.edits[i]))))
		}
	}
	if !got.Equal(r.Read()) {
		check(fmt.Errorf("the reading differs from the replay"))
	}
}

func timed(f func()) time.Duration {
	start := time.Now()
	f()
	return time.Since(start)
}
