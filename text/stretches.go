package text

import (
	"errors"
	"fmt"
	"unicode/utf8"

	"github.com/stetsync/stet/internal/timeslice"
)

// A Stretch is some of the visible text.
type Stretch struct {
	At  int `json:"at"`
	Len int `json:"length"`
}

// A Quote gives a range by its position and its words. A position alone could mean other words by the time that it is used.
type Quote struct {
	At   int    `json:"at"`
	Text string `json:"quote"`
}

// ErrMisquoted means that the text does not have a Quote's words at its position.
var ErrMisquoted = errors.New("the text does not have those words there; it may have changed, so read it again")

// Find returns the range that a quote gives.
func (d *Doc) Find(q Quote) (Stretch, error) {
	s := Stretch{q.At, utf8.RuneCountInString(q.Text)}
	if s.At < 0 || s.Len == 0 {
		return s, fmt.Errorf("%w: a range needs a position from 0, and its words", ErrRange)
	}
	if s.At <= d.Len()-s.Len {
		if found, _ := d.slice(s.At, s.Len); found == q.Text {
			return s, nil
		}
	}
	return s, fmt.Errorf("position %d: %w", s.At, ErrMisquoted)
}

// Stretches returns where the marks of one type show, by their names and in order. It takes one pass however they overlap.
func (d *Doc) Stretches(markType string) map[string][]Stretch {
	all := map[string][]Stretch{}
	if !d.MayHaveMark(markType) {
		return all
	}
	var (
		gone, come []write
		pos        int
		previous   format
	)
	moveTo := func(f format) {
		gone, come = d.differences(gone[:0], come[:0], previous, f)
		gone = append(gone, come...)
		for _, changed := range gone {
			a := &d.attrs[changed.attr]
			if a.Type != markType {
				continue
			}
			list, shows := all[a.Name], d.value(f, a) != ""
			switch last := len(list) - 1; { // one that is still open has no length
			case last >= 0 && list[last].Len == 0 && !shows:
				list[last].Len = pos - list[last].At
			case (last < 0 || list[last].Len > 0) && shows:
				all[a.Name] = append(list, Stretch{At: pos})
			}
		}
		previous = f
	}
	for r := range d.shown() {
		timeslice.Check()
		moveTo(r.format)
		pos += int(r.length)
	}
	moveTo(0)
	return all
}
