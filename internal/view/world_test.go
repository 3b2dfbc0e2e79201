package view

import (
	"cmp"
	"math"
	"slices"
	"testing"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/text"
)

// A world is a log, and laptops that follow it. Every cut keeps all that some laptop may still write under.
type world struct {
	t       testing.TB
	doc     *text.Doc
	log     []entry
	laptops []*laptop
}

// An entry is an edit, or else a cut that keeps some pins.
type entry struct {
	edit *text.Edit
	pins []uint32
}

type laptop struct {
	world   *world
	doc     *text.Doc
	replica uint64
	edits   []text.Edit // all that it has made
	pushed  int         // of those, how many the log has
	echoed  int         // and how many it has read there
	read    int         // how much of the log it has
	refuses error

	generations Generations
	text        *Text
	changes     []delta.Delta
}

func newWorld(t testing.TB) *world { return &world{t: t, doc: text.New()} }

func (w *world) must(err error) {
	w.t.Helper()
	if err != nil {
		w.t.Fatal(err)
	}
}

func (w *world) join() *laptop {
	l := &laptop{world: w, doc: w.copy(), replica: uint64(len(w.laptops) + 1), read: len(w.log)}
	w.laptops = append(w.laptops, l)
	return l
}

func (w *world) copy() *text.Doc {
	doc, err := text.Load(w.doc.Snapshot())
	w.must(err)
	return doc
}

func (w *world) cut() {
	var pins []uint32
	for _, pin := range w.doc.Pins() {
		if slices.ContainsFunc(w.laptops, func(l *laptop) bool { return l.needs(pin) }) {
			pins = append(pins, pin)
		}
	}
	_, err := w.doc.Compact(pins)
	w.must(err)
	w.log = append(w.log, entry{pins: pins})
}

// cuts takes some cuts, each of which the given laptops follow at once.
func (w *world) cuts(n int, online ...*laptop) {
	for range n {
		w.sync(online...)
		w.cut()
	}
	w.sync(online...)
}

func (w *world) sync(laptops ...*laptop) {
	for _, l := range laptops {
		l.push()
	}
	for _, l := range laptops {
		l.pull(false)
	}
}

func (l *laptop) needs(cut uint32) bool {
	return cut >= l.doc.Cut() || slices.ContainsFunc(l.edits[l.echoed:], func(e text.Edit) bool { return e.Stamp.Cut == cut })
}

func (l *laptop) Doc() *text.Doc { return l.doc }

func (l *laptop) Act(_ bool, edit func(text.Author) ([]text.Edit, error)) ([]text.Edit, error) {
	if l.refuses != nil {
		return nil, l.refuses
	}
	edits, err := edit(text.Author{Replica: l.replica})
	l.edits = append(l.edits, edits...)
	return edits, err
}

func (l *laptop) push() {
	for ; l.pushed < len(l.edits); l.pushed++ {
		e := l.edits[l.pushed]
		l.world.must(l.world.doc.Apply(e))
		l.world.log = append(l.world.log, entry{edit: &e})
	}
}

// pull catches up by the log, or by a snapshot.
func (l *laptop) pull(bySnapshot bool) {
	w := l.world
	for ; l.read < len(w.log); l.read++ {
		e := w.log[l.read]
		if e.edit != nil && e.edit.Stamp.Replica == l.replica {
			l.echoed++
		}
		var err error
		switch {
		case bySnapshot:
		case e.edit != nil:
			err = l.doc.Apply(*e.edit)
		case l.read%2 == 0:
			_, err = l.doc.Compact(e.pins)
		default:
			_, err = l.doc.StartCut(e.pins)
		}
		w.must(err)
	}
	if bySnapshot {
		next := w.copy()
		for _, e := range l.edits[l.echoed:] {
			w.must(next.Overlay(e))
		}
		l.doc.Replace(next)
	}
	l.publish(nil)
}

// publish tells the views of the text's changes, as the engine does.
func (l *laptop) publish(author *Page) {
	if l.text != nil && len(l.changes) > 0 {
		l.text.Changed(delta.ComposeAll(l.changes), author)
	}
	l.changes = nil
}

// A tab is a page, and the two queues between it and its engine.
type tab struct {
	laptop *laptop
	page   *Page
	shown  delta.Delta
	caret  int

	clipboard delta.Delta

	requests []func()
	sent     []delta.Delta // all of its edits
	handled  int           // how many of those the engine has had
	update   *Update       // on its way
	knows    int           // how many edits that update knows of
	dropped  int           // how many updates it has had to drop
}

func (l *laptop) open() *tab {
	if l.text == nil {
		l.text = NewText(l, &l.generations)
		l.doc.Watch(func(patch delta.Delta) { l.changes = append(l.changes, patch) })
	}
	return &tab{laptop: l, page: l.text.NewPage(), shown: l.doc.Delta()}
}

func (b *tab) edit(c Change, m Manner) {
	shown := reader{rest: b.shown}
	for _, op := range c.Patch {
		if part := shown.read(op.Retain + op.Delete); op.Delete > 0 || len(op.Attributes) > 0 {
			c.Touched += part.Text()
			if op.Retain == 1 && slices.ContainsFunc(op.Attributes, isInlineContent) {
				c.Replaced = append(c.Replaced, part[0].Attributes.Get(blocks.InlineContent, ""))
			}
		}
	}
	b.shown, b.sent = delta.Compose(b.shown, c.Patch), append(b.sent, c.Patch)
	b.requests = append(b.requests, func() {
		if err := b.page.Edit(c, m); err != b.laptop.refuses {
			b.laptop.world.t.Fatal(err)
		}
		b.handled++
		b.laptop.publish(b.page)
	})
}

func (b *tab) selectAt(pos int) {
	b.caret = pos
	b.requests = append(b.requests, func() { b.page.SetCaret(pos) })
}

// key types at the caret.
func (b *tab) key(s string) {
	b.edit(Change{Patch: new(delta.Builder).Retain(b.caret, nil).Insert(s, nil).Delta()}, Manner{})
	b.selectAt(b.caret + len([]rune(s)))
}

func (b *tab) ask(call func(*Page) error) {
	b.requests = append(b.requests, func() {
		_ = call(b.page) // the next update shows what came of it
		b.laptop.publish(nil)
	})
}

// serve has the engine take up to n requests, and make the next update.
func (b *tab) serve(n int) {
	for ; n > 0 && len(b.requests) > 0; n-- {
		b.requests[0]()
		b.requests = b.requests[1:]
	}
	if u := b.page.Offer(); u != nil {
		b.update, b.knows = u, b.handled
	}
}

// receive has the page take or drop the update that is on its way.
func (b *tab) receive() {
	u := b.update
	if u == nil {
		return
	}
	b.update = nil
	c, fits := u.Change, true
	var erasures []Erasure
	for _, edit := range b.sent[b.knows:] {
		if less, more := erased(c, edit); u.Again && more != nil {
			c, erasures = less, append(erasures, more...)
			continue
		}
		if c, fits = stretched(c, edit); !fits {
			b.dropped++
			b.requests = append(b.requests, b.page.Dropped)
			return
		}
	}
	var retains []int
	for i, op := range u.Patch {
		if op.Retain > 0 {
			retains = append(retains, c.Patch[i].Retain)
		}
	}
	b.requests = append(b.requests, func() { b.laptop.world.must(b.page.Taken(retains, erasures...)) })
	c.Patch = slices.DeleteFunc(slices.Clone(c.Patch), func(op delta.Op) bool { return op.Len() == 0 })
	next := delta.Compose(b.shown, c.Patch)
	for _, m := range c.Moves {
		if was, now := b.shown.Slice(m.From, m.From+m.Length).Text(), next.Slice(m.To, m.To+m.Length).Text(); was != now {
			b.laptop.world.t.Fatalf("%+v pairs %q with %q", m, was, now)
		}
	}
	b.shown, b.caret = next, follow(c, b.caret)
	if u.Caret != nil && b.knows == len(b.sent) {
		b.caret = *u.Caret
	}
}

// settle runs until the page has nothing more to say or hear.
func (b *tab) settle() {
	for b.serve(len(b.requests)); b.update != nil; b.serve(len(b.requests)) {
		b.receive()
	}
}

func follow(c Change, pos int) int {
	for _, m := range c.Moves {
		if m.From < pos && pos <= m.From+m.Length {
			return m.To + pos - m.From
		}
	}
	return delta.TransformPosition(c.Patch, pos, true)
}

// stretched is a simpler form of web/src/crossing.ts. It fits an update to an edit that lies within one of its retains.
func stretched(c Change, edit delta.Delta) (_ Change, fits bool) {
	start, end, growth := 0, 0, 0
	for i, op := range edit {
		if i == 0 && op.Attributes == nil {
			start = op.Retain
		}
		end, growth = end+op.Retain+op.Delete, growth+op.Len()-op.Retain-2*op.Delete
	}
	from, to := 0, 0
	for i, op := range c.Patch {
		if op.Retain > 0 && (op.Attributes == nil || edit.Text() == "") && from <= start && end <= from+op.Retain {
			c = Change{Patch: slices.Clone(c.Patch), Moves: slices.Clone(c.Moves)}
			c.Patch[i].Retain += growth
			for k := range c.Moves {
				m := &c.Moves[k]
				if m.From >= from+op.Retain {
					m.From += growth
				}
				if m.To >= to+op.Retain {
					m.To += growth
				}
			}
			return c, true
		}
		from, to = from+op.Retain+op.Delete, to+op.Len()-op.Delete
	}
	return c, from <= start
}

// erased likewise fits an update to the deletion of one letter that it deletes or moves.
func erased(c Change, edit delta.Delta) (_ Change, erasures []Erasure) {
	if len(edit) != 2 || edit[0].Retain == 0 || edit[0].Attributes != nil || edit[1].Delete != 1 {
		return c, nil
	}
	c = Change{Patch: slices.Clone(c.Patch), Moves: slices.Clone(c.Moves)}
	was, now := edit[0].Retain, math.MaxInt
	for i, m := range c.Moves {
		if m.From <= was && was < m.From+m.Length {
			now, c.Moves[i].Length = m.To+was-m.From, m.Length-1
		}
	}
	for i, m := range c.Moves {
		c.Moves[i].From, c.Moves[i].To = m.From-max(0, cmp.Compare(m.From, was)), m.To-max(0, cmp.Compare(m.To, now))
	}
	for i, op := range c.Patch {
		if 0 <= was && was < op.Delete {
			erasures, c.Patch[i].Delete = append(erasures, Erasure{i, was, 1}), op.Delete-1
		} else if op.Insert != "" && 0 <= now && now < op.Len() {
			erasures, c.Patch[i].Insert = append(erasures, Erasure{i, now, 1}), string(slices.Delete([]rune(op.Insert), now, now+1))
		}
		was, now = was-op.Retain-op.Delete, now-(op.Len()-op.Delete)
	}
	return c, erasures
}

// moving returns the change that moves n characters to a position, which is outside them.
func moving(doc delta.Delta, from, n, to int) Change {
	passage := doc.Slice(from, from+n)
	if to < from {
		return Change{Patch: append(at(to, passage...), delta.Op{Retain: from - to}, delta.Op{Delete: n}), Moves: []Move{{from, to, n}}}
	}
	return Change{Patch: append(at(from, delta.Op{Delete: n}, delta.Op{Retain: to - from - n}), passage...), Moves: []Move{{from, to - n, n}}}
}
