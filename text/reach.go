package text

import (
	"iter"
	"sort"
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

// A Survey says where a name is among the characters that a shelf shows, in the stored order. What does not show, or is newer, is where the
// last before it is. So edits under any two pins can be compared.
type Survey struct {
	outline *outline
	shown   numberMap // from ids to positions
	markers []uint32  // the positions after them, ascending
	newer   numberMap // from the ids that the edits have inserted, to the id of the shelf's record before them all
}

// Survey is given the window's edits, and any that would follow.
func (s *Shelf) Survey(edits []Edit, effort Effort) (*Survey, error) {
	o, err := s.outlineAfter(edits, nil, effort)
	if err != nil {
		return nil, err
	}
	p := &Survey{outline: o}
	for i := range o.blocks {
		if err := p.addBlock(i); err != nil {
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

func (p *Survey) addBlock(block int) error {
	content, err := p.outline.shelf.top().wordsOf(wordText, block)
	if err != nil {
		return err
	}
	b := &p.outline.blocks[block]
	id := b.first
	for _, was := range b.origins {
		s := strip{died: was.died, fate: was.fate}
		if s.hasContent() {
			if letters := takeCharacters(&content, was.length); !s.hidden() {
				p.addShown(id, was.length, letters)
			}
		}
		id += was.length
	}
	return nil
}

func (p *Survey) addShown(id, n uint32, letters []byte) {
	pos := p.positionAfter(id)
	p.shown = appendPair(p.shown, numberPair{uint64(id), uint64(pos), uint64(n)})
	for _, letter := range string(letters) {
		if pos++; letter == '\n' {
			p.markers = append(p.markers, pos)
		}
	}
}

// positionAfter counts the records that show, up to one of the shelf's.
func (p *Survey) positionAfter(id uint32) uint32 {
	i := p.shown.after(uint64(id))
	if i < len(p.shown) && p.shown[i].from <= uint64(id) {
		return uint32(p.shown[i].to-p.shown[i].from) + id + 1
	} else if i > 0 {
		return uint32(p.shown[i-1].to + p.shown[i-1].n)
	}
	return 0
}

// Position returns that after a name which is used under some cut, if it names anything. That of the edge is 0.
func (p *Survey) Position(name Name, cut uint32) (pos uint32, ok bool) {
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
		id = uint32(p.newer[p.newer.after(uint64(id))].to)
	}
	return p.positionAfter(id), true
}

// Block returns how many markers there are before a position.
func (p *Survey) Block(pos uint32) uint32 {
	return uint32(sort.Search(len(p.markers), func(i int) bool { return p.markers[i] > pos }))
}
