package text

import (
	"errors"
	"slices"
)

// ThawAfter is Thaw for the state after some edits of the present window. They may be under any of the shelf's pins.
func (s *Shelf) ThawAfter(edits []Edit, keep []uint32, effort Effort) (*Doc, error) {
	needed := slices.Clone(keep)
	for i := range edits {
		if cut := edits[i].Stamp.Cut; cut < s.Cut() && !slices.Contains(needed, cut) {
			needed = append(needed, cut)
		}
	}
	slices.Sort(needed)
	d, err := s.Thaw(needed, effort)
	if err != nil {
		return nil, err
	}
	err = d.Batch(func() error {
		for _, e := range edits {
			if err := d.Apply(e); err != nil && !errors.Is(err, ErrInvalid) {
				return err
			}
		}
		return nil
	})
	if err != nil || len(needed) == len(keep) {
		return d, err
	}
	thin := d.logged().restricted(append(slices.Clone(keep), d.cut))
	thin.digest, thin.clock, thin.seen = d.digest, d.clock, d.clock.clone()
	return thin, nil
}

// WithTextOf returns the shelf with the letters of a replica that is in the window after the same cut. Those that it has deleted
// stay as they are.
func (s *Shelf) WithTextOf(from *Doc, effort Effort) (*Shelf, error) {
	d, err := s.Thaw(s.Pins()[:len(s.Pins())-1], effort)
	if err != nil {
		return nil, err
	}
	var letters []rune // by number; -1 where there is none
	source := from.logged()
	for r := range source.all() {
		if source.numberedIn(r, d.cut) && r.bytes > 0 {
			letters = append(letters, []rune(string(source.text[r.text:][:r.bytes]))...)
		} else if source.numberedIn(r, d.cut) {
			letters = append(letters, slices.Repeat([]rune{-1}, int(r.length))...)
		}
	}
	errOther := errors.New("the replica has another cut's text")
	b := newBuilder(d.countRuns(), nil)
	b.fateTable = d.shareFates()
	for old := range d.all() {
		r, content := *old, []rune(string(d.text[old.text:][:old.bytes]))
		if d.numberedIn(old, d.cut) {
			if len(letters) < int(r.length) {
				return nil, errOther
			}
			for i := range content {
				if letters[i] >= 0 {
					content[i] = letters[i]
				}
			}
			letters = letters[r.length:]
		}
		r.text = uint32(len(b.text))
		b.text = append(b.text, string(content)...)
		size, wide := measure(b.text[r.text:], uint32(len(content)))
		r.bytes, r.wide = uint16(size), uint16(wide)
		b.add(&r)
	}
	if len(letters) > 0 {
		return nil, errOther
	}
	return Shelve(&Doc{state: newState(d.history, b, d.share())}, effort)
}
