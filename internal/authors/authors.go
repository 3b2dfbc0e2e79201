// Package authors remembers who entered each character of a manuscript, and in which hour. Its record has no text, and no laptop has it.
//
// A record labels the characters that one cut numbers. Each cut folds its window into that: an old character keeps its label, by
// its number, and a new one gets that of the entry that has its stamp. So a move, or an undo within the grace, changes no label.
// journal/a-books-past.md has the costs, and the designs that lost.
package authors

import (
	"cmp"
	"path"
	"slices"
	"sort"

	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/text"
)

// Via says how some characters came.
type Via uint8

const (
	Unknown Via = iota // before the record began, or in a log that has been lost
	Typing
	Edit   // a small edit through the API
	Import // of a file, a copy or a version
	Merge  // by paragraphs, in the fallback
	Undo   // or a late move, which has brought back text whose label had gone
	vias
)

func (v Via) String() string { return [vias]string{"", "typing", "edit", "import", "merge", "undo"}[v] }

// A Label is what is known of a character.
type Label struct {
	Subject string
	Via     Via
	Hour    uint32 // since 1970, or 0 if that is not known
}

// A Run is some characters with one label.
type Run struct {
	Label
	Len int
}

// A Shown run has a position in the text.
type Shown struct {
	Run
	At int
}

// A Record labels a manuscript's characters up to some entry. The zero one knows nothing.
type Record struct {
	cut, cutID uint32
	runs       []Run               // of the characters that the cut numbers, in the order of their numbers
	since      map[clock][]stamped // of those that have been inserted since, by tick; it is stored only after an adoption
}

// A clock is the source of stamps that differ only in their tick.
type clock struct {
	cut     uint32
	replica uint64
}

// A stamped label is that of the ticks from first to last.
type stamped struct {
	first, last uint32
	Label
}

// Fold returns the record at a later checkpoint, given the one at a stored log's snapshot.
func (r Record) Fold(a manuscriptlog.StoredLog, dates manuscriptlog.Dates, checkpoint uint64) (Record, error) {
	_, err := r.follow(a, dates, checkpoint, false)
	return r, err
}

// Read returns the text at a stored log's end, and labels that cover it once, in order.
func (r Record) Read(a manuscriptlog.StoredLog, dates manuscriptlog.Dates) (*text.Doc, []Shown, error) {
	state, err := r.follow(a, dates, a.Last(), true)
	if err != nil {
		return nil, nil, err
	}
	var shown, joined []Shown
	r.each(state, true, func(run Run, at int) {
		if at >= 0 {
			shown = append(shown, Shown{run, at})
		}
	})
	slices.SortFunc(shown, func(a, b Shown) int { return cmp.Compare(a.At, b.At) })
	for _, s := range shown {
		if n := len(joined); n > 0 && joined[n-1].Label == s.Label {
			joined[n-1].Len += s.Len
		} else {
			joined = append(joined, s)
		}
	}
	return state.Doc, joined, nil
}

// follow brings the record up to an index. Unless the text is needed, it spares that the work of a cut there.
func (r *Record) follow(a manuscriptlog.StoredLog, dates manuscriptlog.Dates, last uint64, needsText bool) (manuscriptlog.State, error) {
	state, err := a.AtKeeping(a.Base, r.cut)
	if err != nil {
		return state, err
	}
	carried := r.since
	r.since = map[clock][]stamped{}
	for c, list := range carried {
		r.since[c] = slices.Clone(list)
	}
	l, merging := state.Ledger, map[uint64]bool{}
	return state, state.Doc.Batch(func() error {
		return a.Each(l.Index, last, func(e *manuscriptlog.Entry) error {
			switch e.Kind {
			case manuscriptlog.Fallback:
				merging[e.Replica] = true
			case manuscriptlog.Edits:
				if len(e.Edits) > 0 && e.Member < len(l.Members) {
					m := &l.Members[e.Member]
					r.note(e.Edits, Label{m.Subject(), viaOf(m, merging[e.Replica]), uint32(dates.Of(l.Index+1) / 3600)})
					delete(merging, e.Replica)
				}
			case manuscriptlog.Erase:
				*r = Record{since: map[clock][]stamped{}}
			case manuscriptlog.Cut:
				var runs []Run
				r.each(state, e.Early, func(run Run, _ int) { runs = join(runs, run) })
				apply := state.Apply
				if l.Index+1 == last && !needsText {
					apply = state.ApplyBesideText
				}
				err := apply(e)
				*r = Record{l.Newest().Cut, l.Newest().ID, runs, map[clock][]stamped{}}
				return err
			}
			return state.Apply(e)
		})
	})
}

func viaOf(m *manuscriptlog.Member, isMerging bool) Via {
	switch {
	case isMerging:
		return Merge
	case path.Base(m.Name) == manuscriptlog.Importer:
		return Import
	case m.IsImporter():
		return Edit
	}
	return Typing
}

// note takes the edits of one entry, which have one clock.
func (r *Record) note(edits []text.Edit, label Label) {
	first, last := edits[0].Stamp, edits[len(edits)-1].LastStamp()
	c := clock{first.Cut, first.Replica}
	list := r.since[c]
	switch n := len(list); {
	case n > 0 && first.Tick <= list[n-1].last: // an adoption has logged them again
	case n > 0 && first.Tick == list[n-1].last+1 && list[n-1].Label == label:
		list[n-1].last = last.Tick
	default:
		r.since[c] = append(list, stamped{first.Tick, last.Tick, label})
	}
}

// each labels the characters that a cut would number now, in their order. It gives the position of those that show, and otherwise -1.
func (r *Record) each(state manuscriptlog.State, early bool, f func(run Run, at int)) {
	old, start, earlier := r.runs, 1, r.cut // old[0] starts at that number
	if pin := state.Ledger.Pin(r.cut); pin == nil || len(old) == 0 || pin.ID != r.cutID || !slices.Contains(state.Doc.Pins(), r.cut) {
		old, earlier = nil, state.Doc.Cut()
		if len(r.runs) == 0 && slices.Contains(state.Doc.Pins(), r.cut) { // it began with an empty text, or knows nothing of the earlier
			earlier = r.cut
		}
	}
	for s := range state.Doc.Lineage(earlier, early) {
		for s.Len > 0 {
			run := Run{Len: s.Len}
			switch number := int(s.Name.Number); {
			case s.Name.Stamp.Tick != 0 && number != 0: // it is named within the Keep that has brought it back
				if run.Label = r.stamped(s.Name.Stamp, 1).Label; run.Via != Unknown {
					run.Via = Undo
				}
			case s.Name.Stamp.Tick != 0:
				run = r.stamped(s.Name.Stamp, s.Len)
			case number != 0:
				for len(old) > 0 && start+old[0].Len <= number {
					start, old = start+old[0].Len, old[1:]
				}
				if len(old) > 0 {
					run = Run{old[0].Label, min(s.Len, start+old[0].Len-number)}
				}
			}
			if f(run, s.At); s.At >= 0 {
				s.At += run.Len
			}
			if s.Len -= run.Len; s.Len > 0 {
				s.Name = s.Name.Plus(uint32(run.Len))
			}
		}
	}
}

// stamped returns the first run of up to n characters whose stamps follow one another.
func (r *Record) stamped(from text.Stamp, n int) Run {
	list := r.since[clock{from.Cut, from.Replica}]
	switch i := sort.Search(len(list), func(i int) bool { return list[i].last >= from.Tick }); {
	case i == len(list):
		return Run{Len: n}
	case list[i].first > from.Tick:
		return Run{Len: min(n, int(list[i].first-from.Tick))}
	default:
		return Run{list[i].Label, min(n, int(list[i].last-from.Tick)+1)}
	}
}

func join(runs []Run, next Run) []Run {
	if n := len(runs); n > 0 && runs[n-1].Label == next.Label {
		runs[n-1].Len += next.Len
		return runs
	}
	return append(runs, next)
}
