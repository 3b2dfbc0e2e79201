package replica

import (
	"slices"

	"github.com/stetsync/stet/internal/flaw"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/overload"
	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/text"
)

// An item is one numbered element of the laptop's stream.
type item struct {
	kind           manuscriptlog.Kind
	cut            uint32    // of a Confirm
	replica, nonce uint64    // of the writer that made it
	edit           text.Edit // of Edits
	action         uint64    // the action that made it, or 0; see Status
	write          uint64    // the number of the Write that stores it; it is not sent until that is durable

	joined  bool // it is logged together with the next; see whole.go
	receipt *importReceipt
}

// entry returns the entry that logs just this item.
func (it *item) entry() manuscriptlog.Entry {
	e := manuscriptlog.Entry{Kind: it.kind, Replica: it.replica, Cut: it.cut}
	if it.kind == manuscriptlog.Edits {
		e.Edits = []text.Edit{it.edit}
	}
	return e
}

// isIn reports whether an entry's ith item is this one, as far as its writer and its stamp tell.
func (it *item) isIn(e *manuscriptlog.Entry, i int) bool {
	if it.replica != e.Replica || (it.kind == manuscriptlog.Edits) != (e.Kind == manuscriptlog.Edits) {
		return false
	}
	return it.kind != manuscriptlog.Edits || it.edit.Stamp == e.Edits[i].Stamp
}

// An outbox is the laptop's stream beyond what it has seen in the log. The number of items[i] in the stream is
// loggedCount() + 1 + i. An item leaves only when the laptop has it in its own copy of the log.
//
//	items:  | has a receipt | pushed | not pushed |
//	        0             saved     sent     len(items)
type outbox struct {
	items    []item
	saved    int        // falls to 0 when the laptop catches up; see forgetReceipts
	sent     int        // falls back to saved with each new session
	edits    int        // how many of the items are edits
	inFlight []inFlight // the pushes from saved to sent, oldest first
	long     longPush   // the last of those, until all of its parts are sent
}

// An inFlight is a push that is not yet saved.
type inFlight struct {
	items, bytes int
}

func (o *outbox) add(it item) {
	o.items = append(o.items, it)
	if it.kind == manuscriptlog.Edits {
		o.edits++
	}
}

// last returns the index of the last item of the given kind, or -1. The kind must not be Edits.
func (o *outbox) last(kind manuscriptlog.Kind) int {
	if o.edits == len(o.items) {
		return -1
	}
	for i := len(o.items) - 1; i >= 0; i-- {
		if o.items[i].kind == kind {
			return i
		}
	}
	return -1
}

// makesRoom reports whether one of the edits does.
func (o *outbox) makesRoom() bool {
	return slices.ContainsFunc(o.items, func(it item) bool { return it.kind == manuscriptlog.Edits && protocol.MakesRoom(&it.edit) })
}

// markSaved notes that the service has the first n items.
func (o *outbox) markSaved(n int) {
	for more := n - o.saved; more > 0 && len(o.inFlight) > 0; {
		oldest := &o.inFlight[0]
		landed := min(more, oldest.items)
		more -= landed
		oldest.items -= landed
		if oldest.items == 0 {
			o.inFlight = slices.Delete(o.inFlight, 0, 1)
		}
	}
	o.saved = max(o.saved, n)
	o.sent = max(o.sent, n)
}

// remove drops the first n items, which the log holds.
func (o *outbox) remove(n int) {
	o.markSaved(n)
	for i := range o.items[:n] {
		if o.items[i].kind == manuscriptlog.Edits {
			o.edits--
		}
	}
	clear(o.items[:n])
	switch {
	case n < len(o.items):
		o.items = o.items[n:]
	case cap(o.items) > 8:
		o.items = nil
	default:
		o.items = o.items[:0]
	}
	o.saved -= n
	o.sent -= n
}

func (o *outbox) bytesInFlight() (n int) {
	for _, f := range o.inFlight {
		n += f.bytes
	}
	return n
}

// restIsSmall reports whether all that is not pushed are edits, which leave room for more in one push.
func (o *outbox) restIsSmall() bool {
	room := protocol.PushBytes
	for i := o.sent; i < len(o.items) && room > 0; i++ {
		if o.items[i].kind != manuscriptlog.Edits {
			return false
		}
		room -= pushSize(&o.items[i].edit)
	}
	return room > 0
}

// rewind has all that is not known to be saved sent again.
func (o *outbox) rewind() {
	o.sent = o.saved
	o.inFlight = o.inFlight[:0]
	o.long = longPush{}
}

// forgetReceipts has everything sent again. A receipt may be from a log that has since been lost.
func (o *outbox) forgetReceipts() {
	o.saved = 0
	o.rewind()
}

// queue adds an item by the present writer, to be stored by the next write.
func (m *Manuscript) queue(it item) {
	it.replica = m.replica
	it.nonce = m.nonce
	it.write = m.disk.next()
	m.outbox.add(it)
}

func (m *Manuscript) queueEdits(edits []text.Edit, action uint64) {
	m.outbox.items = slices.Grow(m.outbox.items, len(edits))
	for _, e := range edits {
		m.queue(item{kind: manuscriptlog.Edits, edit: e, action: action})
	}
}

// noteIfNeverPushed is called before edits are queued.
func (m *Manuscript) noteIfNeverPushed() {
	if m.outbox.edits == 0 && m.phase != following && m.phase != confirming {
		m.neverPushed, m.disk.identityChanged = true, true
	}
}

// startConfirming has the laptop push before it reads.
func (m *Manuscript) startConfirming() {
	m.beginPushing()
	m.enter(confirming)
	m.pushedUnread, m.lacksColdPins = true, false // the owner has another answer for it then
}

// beginPushing starts from the first item of the outbox. The disk must first cease to say that the laptop has never pushed.
func (m *Manuscript) beginPushing() {
	m.outbox.forgetReceipts()
	if m.neverPushed {
		m.neverPushed, m.disk.identityChanged = false, true
		m.disk.pushesAfter = m.disk.next()
	}
}

// confirm moves the laptop to the text's newest cut, if it does not hold that yet. The confirmation joins the stream
// behind all edits under the old cut, so the service cannot release that cut before it has them. One that follows a
// Leave is never logged, but until that Leave is, it keeps a later grant from releasing the cut.
func (m *Manuscript) confirm() {
	cut := m.state.Doc.Cut()
	if m.heldCut == cut {
		return
	}
	m.heldCut = cut
	m.queue(item{kind: manuscriptlog.Confirm, cut: cut})
	if flaw.Planted(flaw.EarlyConfirm) {
		items := m.outbox.items
		last := len(items) - 1
		m.outbox.items = slices.Insert(items[:last], m.outbox.sent, items[last])
	}
}

// dropLogged removes the first n items, and tells the host in which window the log has each edit among them.
func (m *Manuscript) dropLogged(n int, window func(i int) uint32) {
	for i := 0; i < n && m.options.OnLogged != nil; i++ {
		if it := &m.outbox.items[i]; it.kind == manuscriptlog.Edits {
			m.options.OnLogged(&it.edit, window(i))
		}
	}
	if len(detailsIn(m.outbox.items[:n])) > 0 {
		m.details = nil
	}
	m.outbox.remove(n)
}

// overlay lays the edits among some items over a text.
func overlay(doc *text.Doc, items []item) error {
	for i := range items {
		if items[i].kind != manuscriptlog.Edits {
			continue
		}
		if err := doc.Overlay(items[i].edit); err != nil {
			return err
		}
	}
	return nil
}

// Push returns the messages that send up to n more items of the outbox: those that are durable, as far as the
// window allows.
func (m *Manuscript) Push(n int) [][]byte { return m.push(n, false) }

// push is Push. If it gathers, it keeps a last, small push of edits back while earlier ones are unanswered.
func (m *Manuscript) push(n int, gathers bool) [][]byte {
	o := &m.outbox
	if m.sendParts() {
		return m.takeMessages()
	}
	// What was read from the disk may not have been synced by the last run. It is once this run's first write is.
	if m.formerID != 0 || m.disk.durable < max(1, m.disk.pushesAfter) || o.sent == len(o.items) {
		return m.takeMessages()
	}
	flying, window := o.bytesInFlight(), m.pushWindow()
	end := o.sent + min(n, len(o.items)-o.sent)
	for o.sent < end && flying < window && o.long.msg == nil && o.items[o.sent].write <= m.disk.durable {
		if gathers && !overload.MayPush(len(o.inFlight)) && o.restIsSmall() {
			break
		}
		if !m.greeted {
			m.hello()
		}
		p := m.nextPush(end)
		msg := p.Encode()
		f := inFlight{items: p.Entry.Items(), bytes: len(msg) + protocol.QueueOverhead}
		m.sendPush(msg)
		m.announcer.Pushed(&p)
		o.inFlight = append(o.inFlight, f)
		o.sent += f.items
		flying += f.bytes
	}
	return m.takeMessages()
}

// nextPush joins the next items, before end, into one entry.
func (m *Manuscript) nextPush(end int) protocol.Push {
	o := &m.outbox
	row := m.member(m.state.Ledger)
	first := &o.items[o.sent]
	p := protocol.Push{
		At: m.state.Ledger.Place(), Number: row.Count + uint64(o.sent) + 1, Detached: m.phase != following,
		Nonce: first.nonce, After: row.LastWriter(), Entry: first.entry(),
	}
	if o.sent > 0 {
		p.After = o.items[o.sent-1].replica
	}
	p.Starts = p.After != first.replica

	switch run := wholeRun(o.items[o.sent:]); {
	case run != nil:
		p.Entry, p.Whole = wholeEntry(run), true
		if r := run[len(run)-1].receipt; r != nil {
			p.Imports, p.Read = r.imports, r.read
		}
	case first.kind == manuscriptlog.Leave:
		p.Entry.Number = m.asks // one that is still on its way would take a pin that nobody releases
	case first.kind == manuscriptlog.Edits:
		room := protocol.PushBytes - pushSize(&first.edit)
		for i := o.sent + 1; i < end && room > 0; i++ {
			it := &o.items[i]
			if it.kind != manuscriptlog.Edits || it.joined || it.replica != first.replica || it.write > m.disk.durable {
				break
			}
			p.Entry.Edits = append(p.Entry.Edits, it.edit)
			room -= pushSize(&it.edit)
		}
	}
	return p
}

// pushSize is at least the bytes that an edit takes in a push.
func pushSize(e *text.Edit) int {
	size := 24 + len(e.Text) + len(e.Value) + 24*(len(e.Spans)+len(e.Seen)+3*len(e.Ranges))
	if e.Kind == text.Mark {
		size += 32 + len(e.Key.Type) + len(e.Key.Name)
	}
	return size
}
