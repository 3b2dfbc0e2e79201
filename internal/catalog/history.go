package catalog

import (
	"cmp"

	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/wire"
)

// A History is who has written a manuscript and when. No laptop has it.
type History struct {
	Authors []byte // a record of package authors, from the snapshot's checkpoint; or nil
	Dates   manuscriptlog.Dates
	IsKept  bool // the cluster's Keeping was on at the file's last write; otherwise no backup has the authors
}

// Write appends the history to w. Nothing may follow it.
func (h History) Write(w *wire.Writer) {
	if !h.IsKept {
		h.Authors = nil
	}
	w.Bytes(h.Authors)
	if h.Dates.Write(w); !h.IsKept {
		w.Bool(false)
	}
}

// ReadHistory is the inverse of Write.
func ReadHistory(r *wire.Reader) History {
	return History{Authors: r.Bytes(), Dates: manuscriptlog.ReadDates(r), IsKept: !r.More() || r.Bool()}
}

// LastChange is Changed if that is known. Otherwise it is the time of the last cut, which follows edits within minutes, or 0.
func (h Head) LastChange() uint64 { return cmp.Or(h.Changed, h.Ledger.Newest().Time) }

// AddDates comes before a write. It takes the dates of the changes that the file lacks.
func (h *Head) AddDates(dates manuscriptlog.Dates) {
	dates = dates.After(h.Ledger.Index)
	h.Dates, h.Changed = h.Dates.Add(dates...), cmp.Or(dates.Last(), h.LastChange())
}

// impliesDates reports whether the head of a snapshot can do without listing its Dates, as that of a book at rest does.
func (h Head) impliesDates(a manuscriptlog.StoredLog) bool {
	return len(a.Snapshot) > 0 && len(h.Dates) == 1 && h.Dates[0] == manuscriptlog.Date{Index: a.Base, Time: h.Changed}
}

// noteWrite adds the dates of the next write in a file. The ledger is that of the write before, or nil.
func (h *History) noteWrite(before *manuscriptlog.Ledger, head Head) {
	r := wire.Reader{Rest: head.listed}
	switch listed := manuscriptlog.ReadDates(&r); {
	case r.Done() == nil: // or there are none; unsound dates must not cost the text
		h.Dates = append(h.Dates, listed...)
	case len(h.Dates) == 0 || head.isDatedByWrite && before != nil && head.Ledger.HasChangedSince(before):
		h.Dates = append(h.Dates, manuscriptlog.Date{Index: head.Ledger.Index, Time: head.Changed})
	}
}
