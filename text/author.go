package text

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/stetsync/stet/delta"
)

// An Author is a replica that writes. Its id must be one that no other, and no earlier run of itself, has used.
type Author struct {
	Replica uint64
	Types   Types // nil means DefaultTypes
}

// ErrRange is wrapped by the error for a position or length that does not fit the text.
var ErrRange = errors.New("out of range")

// A pen writes one author's edits, applying each as unsent. What it is asked to write has been checked.
type pen struct {
	*Doc
	Author
	edits []Edit
	err   error
}

func (d *Doc) pen(by Author) pen {
	if by.Types == nil {
		by.Types = DefaultTypes
	}
	return pen{Doc: d, Author: by}
}

// Insert types s before position at, and returns the unsent edits that do so. The text takes the formatting of where
// it lands, except that a mark that does not grow covers it only if both neighbours have that mark.
func (d *Doc) Insert(by Author, at int, s string) ([]Edit, error) {
	if !utf8.ValidString(s) {
		return nil, invalid("text must be UTF-8")
	}
	if err := d.fits(by, at, 0, len(s)); err != nil || s == "" {
		return nil, err
	}
	p := d.pen(by)
	n := p.insert(at, s)
	// The gap may still have a link whose last character was deleted. Removing it there means no edit names a tombstone.
	if on := p.typed().run().on; on != 0 && p.err == nil {
		var keys []Key
		has := func(pos int, id uint32) bool {
			w := d.winner(d.seek(pos).run().on, id)
			return w != nil && w.attr == id
		}
		for _, id := range d.winners(make([]uint32, 0, 8), on) {
			if !p.Types.of(d.attrs[id]).Grows && !(has(at-1, id) && has(at+n, id)) {
				keys = append(keys, d.key(id))
			}
		}
		for _, key := range keys {
			p.mark(at, n, key, "", false)
		}
	}
	return p.edits, p.err
}

// Delete deletes the n characters from position at, and returns the unsent edits that do so.
func (d *Doc) Delete(by Author, at, n int) ([]Edit, error) {
	if err := d.fits(by, at, n, n); err != nil {
		return nil, err
	}
	p := d.pen(by)
	p.delete(at, n)
	return p.edits, p.err
}

// Mark sets an attribute on the n characters from position at, or removes it if its Value is empty, and returns the
// unsent edits that do so. A Name means the marks of that name that the document shows, or else a new one.
func (d *Doc) Mark(by Author, at, n int, a delta.Attribute) ([]Edit, error) {
	p := d.pen(by)
	if err := errors.Join(p.check(a), d.fits(by, at, n, n)); err != nil || n == 0 {
		return nil, err
	}
	p.set(at, n, a)
	return p.edits, p.err
}

// Edit applies a whole patch, or none of it, and returns the unsent edits that do so. Inserted text ends up with
// exactly the attributes of its op, those of a Line or Atom type on their own characters alone. No mark is written
// that would change nothing.
func (d *Doc) Edit(by Author, patch delta.Delta) ([]Edit, error) {
	p := d.pen(by)
	if err := p.checkPatch(patch); err != nil {
		return nil, err
	}
	for at := 0; len(patch) > 0; {
		op, ops := patch[0], 1
		n := op.Retain
		if op.Insert != "" {
			for ops < len(patch) && patch[ops].Insert != "" {
				ops++
			}
			n = p.paste(at, patch[:ops])
		} else {
			p.delete(at, op.Delete)
			for _, a := range op.Attributes {
				p.ensure(at, n, a)
			}
		}
		at, patch = at+n, patch[ops:]
	}
	return p.edits, p.err
}

// paste inserts formatted text, and returns its length. All of the text goes in before any mark. Op by op, each mark
// would reach to the end of the passage, over all that was still to come, and cost every replica that much to apply.
func (p *pen) paste(at int, passage delta.Delta) int {
	n := p.insert(at, passage.Text())
	throughout := passage[0].Attributes
	for _, op := range passage[1:] {
		throughout = slices.DeleteFunc(slices.Clone(throughout), func(a delta.Attribute) bool { return !holds(op.Attributes, a) })
	}
	p.strip(at, n, throughout)

	starts := map[delta.Attribute]int{} // of the marks that are still open
	for i, op := range passage {
		end := at + op.Len()
		for _, a := range op.Attributes {
			from, open := starts[a]
			if !open {
				from = at
			}
			if starts[a] = from; i+1 == len(passage) || !holds(passage[i+1].Attributes, a) {
				p.ensure(from, end-from, a)
				delete(starts, a)
			}
		}
		at = end
	}
	return n
}

// fits checks a range, and that the clock has room for about the given number of ticks.
func (d *Doc) fits(by Author, at, n, ticks int) error {
	if at < 0 || n < 0 || at > d.Len() || n > d.Len()-at {
		return fmt.Errorf("%w: %d characters from %d, in a text of %d", ErrRange, n, at, d.Len())
	}
	if int64(d.seen.tick(by.Replica))+int64(ticks) >= MaxTick-1<<20 || d.seen.highest.Era >= MaxEra-1 {
		return fmt.Errorf("%w: no stamps are left under cut %d", ErrRange, d.cut)
	}
	return nil
}

func (p *pen) check(a delta.Attribute) error {
	if p.Types.of(a).Overlaps != (a.Name != "") {
		return invalid("a %s mark must have a name if, and only if, its type overlaps", a.Type)
	}
	return checkAttr(attr{Key{Type: a.Type, Name: a.Name}, a.Value})
}

func (p *pen) checkPatch(patch delta.Delta) error {
	at, ticks := 0, 0
	for _, op := range patch {
		if op.Insert != "" && (op.Retain != 0 || op.Delete != 0) || op.Retain != 0 && op.Delete != 0 || !utf8.ValidString(op.Insert) {
			return invalid("an op must insert UTF-8, retain or delete, and only one of those")
		}
		n := op.Retain + op.Delete
		ticks += (len(op.Insert) + min(n, p.Len())) * (1 + len(op.Attributes))
		if err := p.fits(p.Author, at, n, ticks); err != nil {
			return err
		}
		at += n
		for _, a := range op.Attributes {
			if err := p.check(a); err != nil {
				return err
			}
		}
	}
	return nil
}

func (p *pen) write(e Edit) {
	if p.err != nil {
		return
	}
	e.Stamp = p.seen.next(p.cut, p.Replica)
	if int64(e.Stamp.Tick)+int64(len(e.Text)) >= MaxTick {
		p.err = fmt.Errorf("%w: no stamps are left under cut %d", ErrRange, p.cut)
	} else if p.err = p.overlay(&e); p.err == nil {
		p.edits = append(p.edits, e)
	}
}

// insert returns the number of characters typed.
func (p *pen) insert(at int, s string) (n int) {
	for s != "" {
		size := min(len(s), MaxText)
		for size < len(s) && !utf8.RuneStart(s[size]) {
			size--
		}
		p.write(Edit{Kind: Insert, At: p.name(p.seek(at + n - 1)), Text: s[:size]})
		n, s = n+utf8.RuneCountInString(s[:size]), s[size:]
	}
	return n
}

// typed returns the character inserted last.
func (p *pen) typed() spot { return p.find(p.base + uint32(len(p.home)) - 1) }

func (p *pen) delete(at, n int) {
	var spans []Span
	for s, k := range p.shown(at, n) {
		spans = appendSpan(spans, Span{p.name(s), k})
	}
	for part := range slices.Chunk(spans, MaxSpans) {
		p.write(Edit{Kind: Delete, Spans: part})
	}
}

func (p *pen) mark(at, n int, key Key, value string, through bool) {
	end := at + n
	if through {
		end--
	}
	p.write(Edit{Kind: Mark, Key: key, Value: value, Through: through, At: p.name(p.seek(at)), End: p.name(p.seek(end))})
}

// set writes the marks for an attribute, as its type asks.
func (p *pen) set(at, n int, a delta.Attribute) {
	t := p.Types.of(a)
	for _, key := range p.keys(a) {
		if t.carrier() == "" {
			stops := a.Value != "" && !t.Grows || t.InBlock && p.endsBlock(at+n)
			p.mark(at, n, key, a.Value, stops)
			continue
		}
		for _, pos := range p.positionsOf(t.carrier(), at, n) {
			p.mark(pos, 1, key, a.Value, true)
		}
	}
}

// endsBlock reports whether a position is just before a line break or the end of the text.
func (p *pen) endsBlock(at int) bool {
	return at == p.Len() || p.bytes(p.seek(at), 1)[0] == '\n'
}

// positionsOf returns where a character occurs in a range.
func (p *pen) positionsOf(char string, at, n int) (positions []int) {
	text, _ := p.slice(at, n)
	for part := range strings.SplitAfterSeq(text, char) {
		if at += utf8.RuneCountInString(part); strings.HasSuffix(part, char) {
			positions = append(positions, at-1)
		}
	}
	return positions
}

// ensure is set, except where the text already reads that way.
func (p *pen) ensure(at, n int, a delta.Attribute) {
	carrier := p.Types.of(a).carrier()
	if carrier == "" {
		if !p.reads(at, n, a) {
			p.set(at, n, a)
		}
		return
	}
	for _, pos := range p.positionsOf(carrier, at, n) {
		if !p.reads(pos, 1, a) {
			p.set(pos, 1, a)
		}
	}
}

// reads reports whether every character of a range shows the attribute's value, or none if that is empty.
func (d *Doc) reads(at, n int, a delta.Attribute) bool {
	for s := range d.shown(at, n) {
		if d.value(s.run().on, &a) != a.Value {
			return false
		}
	}
	return true
}

// strip removes from text just typed the marks that it took from its surroundings and should not have.
//
// An author who sees only some of the marks cannot ask for the others. So hidden comments stay if it asks for any comment
// at all, and likewise for hidden marks without a name.
func (p *pen) strip(at, n int, want delta.Attributes) {
	on, reader := p.typed().run().on, p.painter()
	if on == 0 {
		return
	}
	var wantsNamed, wantsUnnamed bool
	for _, a := range want {
		wantsNamed, wantsUnnamed = wantsNamed || a.Name != "", wantsUnnamed || a.Name == ""
	}
	var keys []Key
	shown := reader.shown(on)
	for _, id := range p.winners(nil, on) {
		has, hidden := p.attrs[id], len(shown) == 0 || shown[0] != id
		if !hidden {
			shown = shown[1:]
		}
		stays := want.Get(has.Type, has.Name) != "" || hidden && (has.Name != "" && wantsNamed || has.Name == "" && wantsUnnamed)
		if !stays || p.Types.of(has).carrier() != "" {
			keys = append(keys, p.key(id))
		}
	}
	for _, key := range keys {
		p.mark(at, n, key, "", false)
	}
}

// holds reports whether a format has an attribute. Looking it up, and not scanning, matters under thousands of comments.
func holds(format delta.Attributes, a delta.Attribute) bool {
	return a.Value != "" && format.Get(a.Type, a.Name) == a.Value
}

// keys returns the keys that setting an attribute acts on, in order.
func (s *state) keys(a delta.Attribute) (keys []Key) {
	if a.Name == "" {
		return []Key{{Type: a.Type}}
	}
	for _, id := range s.labelled(label{a.Type, a.Name}) {
		if s.shows(id) {
			keys = append(keys, s.key(id))
		}
	}
	if keys == nil && a.Value != "" {
		return []Key{{a.Type, a.Name, s.cut}}
	}
	slices.SortFunc(keys, func(a, b Key) int { return int(a.Since) - int(b.Since) })
	return slices.Compact(keys)
}
