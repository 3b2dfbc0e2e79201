package catalog

import (
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/wire"
)

// A History is who has written a manuscript and when, as far as its file says. No laptop has it.
type History struct {
	Authors []byte // a record of package authors, from the snapshot's checkpoint; or nil
	Dates   manuscriptlog.Dates
	IsKept  bool // the cluster's Keeping was on at the file's last write; otherwise no backup has the dates
}

// Write appends a history that IsKept to w.
func (h History) Write(w *wire.Writer) {
	w.Bytes(h.Authors)
	h.Dates.Write(w)
}

// ReadHistory is the inverse of Write.
func ReadHistory(r *wire.Reader) History {
	return History{Authors: r.Bytes(), Dates: manuscriptlog.ReadDates(r), IsKept: true}
}

// noteDate adds the date of the entries between two ledgers, if any of those is a change. The first ledger may be nil.
func (h *History) noteDate(before, after *manuscriptlog.Ledger, time uint64) {
	if len(h.Dates) == 0 || before != nil && after.HasChangedSince(before) {
		h.Dates = append(h.Dates, manuscriptlog.Date{Index: after.Index, Time: time})
	}
}
