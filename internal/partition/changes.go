package partition

import (
	"context"

	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/wire"
)

// An Outbox passes on which of a partition's manuscripts have changed. It adds only subjects to a commit: the partition's log
// is the record of a change until that is trimmed, and by then the outbox has delivered the change or saved it.
type Outbox interface {
	// Changed is called for saved entries. The revision is the index of the last that has changed the manuscript. It must not block.
	Changed(name string, revision uint64, deleted bool, by manuscriptlog.Editors)
	// Start follows the changes that were in the log at the takeover. It may block.
	Start()
	// Save makes durable whatever is undelivered. It is called before each trim, and never before Start has returned.
	Save(ctx context.Context) error
	Stop()
}

// startOutbox tells the outbox of every change in the log, since the last owner may have died before delivering any.
// Edits do not wait for this, but trims do. It is called under the lock.
func (p *partition) startOutbox(records []store.Record) {
	if p.outbox == nil {
		return
	}
	p.round.ending = true
	p.set.Env.Go(func() {
		catalog.EachSection(records, func(_ uint64, n catalog.Section) error { // the takeover has read these without an error
			p.reportChange(n)
			return nil
		})
		p.outbox.Start()
		p.mu.Lock()
		defer p.mu.Unlock()
		p.round.ending = false
	})
}

// reportCommit tells the outbox of the changes in a commit that has just been saved.
func (p *partition) reportCommit(sections []byte) {
	for r := (wire.Reader{Rest: sections}); p.outbox != nil && r.More(); {
		p.reportChange(catalog.ReadSection(&r))
	}
}

// reportChange tells the outbox of a section if that changes a manuscript. Grants, confirmations and cuts do not.
func (p *partition) reportChange(n catalog.Section) {
	revision, deleted, by := uint64(0), false, n.Editors
	err := n.Entries.Each(0, func(index uint64, e *manuscriptlog.Entry) error {
		switch e.Kind {
		case manuscriptlog.Trash:
			revision, deleted = index, e.Number != 0
		case manuscriptlog.Edits, manuscriptlog.Erase, manuscriptlog.Revive, manuscriptlog.Adopt:
			revision, deleted = index, e.Kind == manuscriptlog.Erase
			by.Others = by.Others || e.Kind == manuscriptlog.Adopt || e.Kind == manuscriptlog.Edits && by.IsEmpty()
		}
		return nil
	})
	if err != nil {
		revision = n.Entries.Last
	}
	if revision > 0 {
		p.outbox.Changed(n.Name, revision, deleted, by)
	}
}

// saveOutbox comes before a trim.
func (p *partition) saveOutbox(ctx context.Context) error {
	if p.outbox == nil {
		return nil
	}
	return p.outbox.Save(ctx)
}
