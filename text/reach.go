package text

import (
	"iter"
	"slices"
)

// Reach yields the first and the last name of each stretch that an edit touches, in the stored order. An insertion touches the character
// that it follows. A zero name is the edge: the start of the text if it is the first, and the end if only the last is.
func (e *Edit) Reach() iter.Seq2[Name, Name] {
	return func(yield func(Name, Name) bool) {
		switch {
		case e.Kind == Insert || e.Kind == Move:
			if !yield(e.At, e.At) {
				return
			}
		case e.Kind == Mark && (e.At != Name{} || e.End != Name{}): // or else it is on the manuscript, as a title is
			yield(e.At, e.End)
			return
		}
		for _, r := range e.Ranges {
			if !yield(r.At, r.End) {
				return
			}
		}
		for _, s := range e.Spans {
			if s.Len > 0 && !yield(s.From, s.From.Plus(s.Len-1)) {
				return
			}
		}
	}
}

// Paragraphs numbers those that a shelf shows, in the stored order, and says which of them a name is in. Newer text counts as a part of the
// paragraph that it follows, so edits under any two pins can be compared.
type Paragraphs struct {
	outline *outline
	markers []uint32     // the ids that start one, ascending
	newer   []numberPair // from the ids that the edits have inserted, to the id of the shelf's record before them all; ascending
}

// Paragraphs is given the window's edits, and any that would follow.
func (s *Shelf) Paragraphs(edits []Edit, effort Effort) (*Paragraphs, error) {
	o, err := s.outlineAfter(edits, nil, effort)
	if err != nil {
		return nil, err
	}
	p := &Paragraphs{outline: o}
	for i := range o.blocks {
		if err := p.findMarkers(i); err != nil {
			return nil, err
		}
	}
	before := uint32(0)
	for r := range o.all() {
		old := min(r.length, o.base-min(r.id, o.base))
		if old > 0 {
			before = r.id + old - 1
		}
		if old < r.length {
			p.newer = append(p.newer, numberPair{uint64(r.id + old), uint64(before), uint64(r.length - old)})
		}
	}
	sortPairs(p.newer)
	return p, nil
}

func (p *Paragraphs) findMarkers(block int) error {
	content, err := p.outline.shelf.top().wordsOf(wordText, block)
	if err != nil {
		return err
	}
	b := &p.outline.blocks[block]
	id := b.first
	for _, was := range b.origins {
		if s := (strip{died: was.died, fate: was.fate}); s.hasContent() {
			at := id
			for _, letter := range string(takeCharacters(&content, was.length)) {
				if letter == '\n' && !s.hidden() {
					p.markers = append(p.markers, at)
				}
				at++
			}
		}
		id += was.length
	}
	return nil
}

// Of returns the paragraph of a name that is used under some cut, if it names anything. That of the edge is 0.
func (p *Paragraphs) Of(name Name, cut uint32) (paragraph uint32, ok bool) {
	if name == (Name{}) {
		return 0, true
	} else if !p.outline.pins.has(cut) {
		return 0, false
	}
	at, ok := p.outline.named(name, cut, true)
	if !ok {
		return 0, false
	}
	id := at.id()
	if id >= p.outline.base {
		id = uint32(p.newer[numberMap(p.newer).after(uint64(id))].to)
	}
	n, _ := slices.BinarySearch(p.markers, id+1)
	return uint32(n), true
}
