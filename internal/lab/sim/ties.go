package sim

import (
	"reflect"
	"slices"
	"strings"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/text"
)

// With Options.Ties, most laptops guard their pushes and swap passages, as an editor with ParagraphEnds does. Real ties are
// rare among random edits. So whenever they may, they try to move unsent words past whatever words are beside them.

// swapLater is the Crossing hook, and serves for CatchingUp too.
func (c *book) swapLater() (done func()) {
	return func() {
		for range oneOf(c.laptop.w, 0, 3, 20) {
			at, n := c.pickRange()
			if before, after := c.Doc().UnsentBeside(at, at+n); before > 0 {
				c.swap(at-before, at, at+n, true)
			} else if after > 0 {
				c.swap(at, at+n, at+n+after, false)
			}
		}
	}
}

func (c *book) swap(from, middle, to int, mineIsFirst bool) {
	w, was, old := c.laptop.w, c.Doc().Text(), c.Unsent()
	formats := c.Doc().Delta()
	endsWord := func(at int) bool { return at == 0 || was[at-1] == ' ' }
	if !endsWord(from) || !endsWord(middle) || !endsWord(to) || !c.Swap(from, middle, to, mineIsFirst) {
		return
	}
	w.count(c.laptop.machine, "a passage is swapped")
	if want := was[:from] + was[middle:to] + was[from:middle] + was[to:]; c.Doc().Text() != want {
		w.fail("%v swaps, and reads\n%.1000q\nand not\n%.1000q", c, c.Doc().Text(), want)
	}
	edits := c.Unsent()
	for len(old) > 0 && len(edits) > 0 && reflect.DeepEqual(old[0], edits[0]) {
		old, edits = old[1:], edits[1:]
	}
	first, second := formats.Slice(from, middle), formats.Slice(middle, to)
	if mineIsFirst && slices.ContainsFunc(old, func(e text.Edit) bool { return e.Kind == text.Mark }) {
		second = c.Doc().Range(from, to-middle) // a mark that starts in the passage goes with it, and may have spread over these words
	}
	c.checkSwappedFormats(formats.Slice(0, from), second, first, formats.Slice(to, len(was)))
	w.say(c.laptop.machine, "in place of%s\nit has%s", describeEdits(old), describeEdits(edits))
	if c.withdrawn == nil {
		c.withdrawn = map[*edit]bool{}
	}
	for _, e := range old {
		made := c.history.find(e)
		if len(made.logged) > 0 && !c.excused {
			w.fail("%v has changed an edit that was logged:%s", c, describeEdits([]text.Edit{e}))
		}
		made.withdrawn, c.withdrawn[made] = true, true
	}
	var a action
	for _, e := range edits {
		if c.history.find(e) == nil {
			c.history.edits[e.Stamp] = &edit{Edit: e, former: c.history.edits[e.Stamp]}
		}
		a.edits = append(a.edits, c.history.find(e))
	}
	c.actions = append(c.actions, a)
	c.oweUnsent()
}

// oweUnsent notes that no edit in the copy's outbox is withdrawn.
func (c *book) oweUnsent() {
	for _, e := range c.Unsent() {
		if made := c.history.find(e); c.withdrawn[made] {
			c.withdrawn[made] = false
		}
	}
}

// checkSwappedFormats checks that the copy reads as these parts do, one after another.
func (c *book) checkSwappedFormats(parts ...delta.Delta) {
	var joined delta.Builder
	for _, op := range slices.Concat(parts...) {
		joined.Push(op)
	}
	if got, want := c.Doc().Delta(), joined.Delta(); !got.Equal(want) {
		c.laptop.w.fail("%v swaps, and has the formats\n%v\nand not\n%v", c, got, want)
	}
}

// find returns the record of an edit, or nil if nobody has made it.
func (h *history) find(e text.Edit) *edit {
	made := h.edits[e.Stamp]
	for made != nil && !reflect.DeepEqual(made.Edit, e) {
		made = made.former
	}
	return made
}

// checkWordsSaved checks that the words of an action which is called saved are in some log, though a swap has typed them again.
func (c *book) checkWordsSaved(a action) {
	if !slices.ContainsFunc(a.edits, func(e *edit) bool { return c.withdrawn[e] }) {
		return
	}
	for _, e := range c.Unsent() {
		for _, s := range a.words {
			if strings.Contains(e.Text, s) && len(c.history.find(e).logged) == 0 && !c.mayFallBack() {
				c.laptop.w.fail("%v says that a word is saved, but it is not: %s", c, s)
			}
		}
	}
}

// keepPrivate stores what the next run may still swap, if the disk has all else.
func (c *book) keepPrivate() {
	if c.Manuscript != nil && c.MendsTies && len(c.laptop.writes) == 0 && !c.Urgent() && !c.broken {
		c.private = c.Private()
	}
}
