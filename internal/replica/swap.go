package replica

import (
	"slices"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/text"
)

// Swap exchanges two neighbouring passages, from from to middle and from there to to, and reports whether it could. One of
// them, as mineIsFirst says, must be text that this laptop has typed, and knows to be in no push that could be logged.
//
// Those edits leave the outbox, and the passage is typed again in its new place. So the log gets it once, and nobody can
// have worked on it where it was. An edit that was pushed is changed only if that push is void; see guard.go.
func (m *Manuscript) Swap(from, middle, to int, mineIsFirst bool) bool {
	at, n, place := middle, to-middle, from
	if mineIsFirst {
		at, n, place = from, middle-from, from+to-middle
	}
	if m.refuseEdit() != nil || m.commentOnly || m.fail(m.finishCut()) != nil {
		return false
	}
	doc := m.state.Doc
	exact := doc.Exact()
	patch := new(delta.Builder).Retain(place, nil)
	for _, op := range exact.Slice(at, at+n) {
		patch.Push(op)
	}
	items, ok := m.outboxWithout(at, n, to)
	if !ok || exact.GaveUp() {
		return false
	}
	next := doc.Logged()
	if overlay(next, items) != nil {
		return false
	}
	edits, err := next.Edit(text.Author{Replica: m.replica, Types: m.options.Types}, patch.Delta())
	if err != nil {
		return false
	}

	action := min(m.Status().Saved+1, m.made) // none that is unsaved now counts as saved before the passage is
	m.outbox.items, m.outbox.edits = nil, 0
	for _, it := range items {
		it.action = min(it.action, action)
		m.outbox.add(it)
	}
	m.markFork()
	m.outbox.setbacks.isNew, m.outbox.setbacks.hasSwapped = true, true
	m.disk.mustReplace = true
	m.made++
	m.queueEdits(edits, action)
	doc.Replace(next)
	return true
}

// outboxWithout returns the outbox's items as they would be, had the n characters from a position never been typed.
// The next write stores the private ones anew, and they are not sent until then. See text.Doc.Withdraw for reach.
//
// An edit that goes leaves a confirmation of its cut, which changes nothing. So each number in the stream keeps its writer,
// and a backup of the disk does not make its edits again; see countLogged.
func (m *Manuscript) outboxWithout(at, n, reach int) (items []item, ok bool) {
	first := len(m.outbox.items) - m.outbox.private
	var edits []text.Edit
	for _, it := range m.outbox.items[first:] {
		if it.kind == manuscriptlog.Edits {
			edits = append(edits, it.edit)
		}
	}
	if edits, ok = m.state.Doc.Withdraw(edits, at, n, reach); !ok {
		return nil, false
	}
	items = slices.Clone(m.outbox.items[:first])
	for _, it := range m.outbox.items[first:] {
		if it.kind == manuscriptlog.Edits {
			cut := it.edit.Stamp.Cut
			if it.edit, edits = edits[0], edits[1:]; it.edit.Stamp == (text.Stamp{}) {
				it = item{kind: manuscriptlog.Confirm, cut: cut, replica: it.replica, nonce: it.nonce}
			}
		}
		it.write = m.disk.next()
		items = append(items, it)
	}
	return items, true
}

// markFork marks the first item that a swap has left in the outbox: a confirmation of the cut that is held already.
func (m *Manuscript) markFork() {
	held, found := m.member(m.state.Ledger).Held, false
	for i := range m.outbox.items {
		if it := &m.outbox.items[i]; it.kind == manuscriptlog.Confirm {
			it.isFork = !found && it.cut == held
			held, found = it.cut, found || it.isFork
		}
	}
}

// Private says that the items of a laptop's stream, from some number on, are in no push that could be logged. It holds until the count
// of starts on the laptop's disk changes. So a run that knows nothing of it, such as one of release 1.0, ends it too.
type Private struct{ Starts, From uint64 }

// Private returns what the host may store for the next run, behind the next write; or the zero value, if the laptop is
// about to push. The next push then waits for a write that counts one more start.
func (m *Manuscript) Private() Private {
	o := &m.outbox
	if o.private == 0 || m.phase == following || m.phase == confirming {
		return Private{}
	}
	m.disk.saysPrivate = true
	return Private{m.starts, m.loggedCount() + uint64(len(o.items)-o.private) + 1}
}

// RestorePrivate takes what the host has stored, straight after Open, and reports whether that still holds.
func (m *Manuscript) RestorePrivate(p Private) bool {
	before := p.From - m.loggedCount() - 1 // for an item that has left the outbox, this wraps around
	holds := p.Starts == m.starts-1 && before < uint64(len(m.outbox.items))
	if holds {
		m.outbox.private = len(m.outbox.items) - int(before)
	}
	return holds
}

// endPrivate makes void whatever Private has returned, and reports whether that is durable.
func (m *Manuscript) endPrivate() bool {
	d := &m.disk
	if d.saysPrivate {
		m.starts++
		d.saysPrivate, d.identityChanged, d.privateUntil = false, true, d.next()
	}
	return d.privateUntil <= d.durable
}
