package server

import (
	"context"
	"slices"

	"github.com/stetsync/stet/protocol"
	"github.com/stetsync/stet/text"
)

// A job brings a manuscript's file up to a saved point of its log, off the path of edits. It may be abandoned at
// any step and begun again by any owner.
type job struct {
	file    file
	head    *head // the file's, if known; the job leaves the new one here
	ledger  *protocol.Ledger
	tail    protocol.Segment // ends where the ledger does
	cut     uint64           // the index of a cut to compact at; or 0
	compute func(func())

	seal               protocol.Entry
	stats              text.Stats
	written, reclaimed int
}

func (j *job) run(ctx context.Context) (err error) {
	var h head
	var a protocol.Archive
	switch {
	case j.cut > 0:
		h, a, err = j.file.read(ctx)
	case j.head == nil:
		h, err = j.file.head(ctx)
	default:
		h = *j.head
	}
	if err != nil {
		return err
	}
	if h.ledger.Index < j.tail.After || j.ledger.Lacks(h.ledger.Position()) {
		return errDiverged
	}
	fresh, err := j.tail.From(h.ledger.Index)
	if err != nil {
		return err
	}

	before := h.stored
	if j.cut > 0 {
		a.Segments = append(slices.Clip(a.Segments), fresh)
		j.compute(func() { a, j.seal, j.stats, err = a.Compact(j.cut) })
		if err == nil {
			h, err = j.file.replace(ctx, h, a, j.ledger)
		}
		j.written, j.reclaimed = h.stored, max(0, before-h.stored)
	} else if fresh.After < fresh.Last {
		if fresh, err = fresh.Pack(); err == nil {
			h, err = j.file.write(ctx, h, protocol.Archive{Segments: []protocol.Segment{fresh}}, j.ledger)
		}
		j.written = h.stored - before
	}
	j.head = &h
	return err
}
