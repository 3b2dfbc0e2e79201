package replica

import (
	"errors"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/internal/wire"
)

// Some edits make sense only together: those of a move, or of an import. Their items are joined in the outbox, stored as one,
// and sent as one whole push. That becomes one entry, so no replica ever has just some of them.

// joinLast has the last n items, which are edits, logged as one entry. Beyond protocol.MaxWhole, they take as few as will hold them.
func (m *Manuscript) joinLast(n int) {
	var encoded wire.Writer
	items, size := m.outbox.items[len(m.outbox.items)-n:], 0
	for i := range items {
		alone := items[i].entry() // which is longer than the same edit among others
		encoded = encoded[:0]
		alone.Write(&encoded)
		bytes := max(len(encoded), protocol.MaxWhole/manuscriptlog.MaxEdits)
		if size += bytes; size > protocol.MaxWhole-pushHeader {
			size = bytes
		} else if i > 0 {
			items[i-1].joined = true
		}
	}
}

// pushHeader is room for all of a push but its edits.
const pushHeader = 1 << 10

// An importReceipt goes with the last item of an import.
type importReceipt struct {
	manuscriptlog.Receipt
	imports, read uint64 // see protocol.Push
}

// ErrImportTooLarge means that an import's edits do not fit in one entry.
var ErrImportTooLarge = errors.New("its edits do not fit in one commit")

// EndImport makes all that is in the outbox one entry, with a receipt. The laptop must have been Settled before its first edit, and
// not have synced since. The owner refuses the entry as Overtaken if it has logged an import that the laptop has not read.
func (m *Manuscript) EndImport(r manuscriptlog.Receipt) error {
	if err := m.refuseEdit(); err != nil {
		return err
	}
	if len(m.outbox.items) == 0 {
		m.queue(item{kind: manuscriptlog.Confirm, cut: m.heldCut}) // which changes nothing
	}
	items := m.outbox.items
	for i := range items {
		items[i].joined = i+1 < len(items)
	}
	r.Laptop = m.id
	m.isImport = true
	items[len(items)-1].receipt = &importReceipt{r, m.state.Ledger.Imports, m.state.Ledger.Index}
	if len(items) > manuscriptlog.MaxImportEdits {
		return ErrImportTooLarge
	}
	push := protocol.Push{Entry: wholeEntry(items)}
	if len(push.Encode()) > protocol.MaxImport-pushHeader {
		return ErrImportTooLarge
	}
	return nil
}

// wholeRun returns the first items, if they must be logged together and apart from the rest. Otherwise it returns nil.
func wholeRun(items []item) []item {
	n := 1
	for n < len(items) && items[n-1].joined && items[n].kind == manuscriptlog.Edits && items[n].replica == items[0].replica {
		n++
	}
	if n == 1 && items[0].receipt == nil {
		return nil
	}
	return items[:n]
}

// wholeEntry returns the entry that logs what wholeRun has returned.
func wholeEntry(run []item) manuscriptlog.Entry {
	e := run[0].entry()
	e.Edits = slices.Grow(e.Edits, len(run)-1)
	for i := 1; i < len(run); i++ {
		e.Edits = append(e.Edits, run[i].edit)
	}
	if r := run[len(run)-1].receipt; r != nil {
		e.Receipts = []manuscriptlog.Receipt{r.Receipt}
	}
	return e
}

// A longPush is one that is being sent in parts. Its items count as sent from the start.
type longPush struct {
	msg            []byte
	id             uint64
	sent, received int // bytes
}

// sendPush sends a message, or begins to.
func (m *Manuscript) sendPush(msg []byte) {
	if len(msg) <= protocol.LongPush {
		m.out = append(m.out, msg)
		return
	}
	m.outbox.long = longPush{msg: msg, id: xxhash.Sum64(msg)}
	m.sendParts()
}

// sendParts sends what fits in the window beyond the acknowledged bytes, and reports whether any are left.
func (m *Manuscript) sendParts() (more bool) {
	p := &m.outbox.long
	for total := len(p.msg); p.sent < min(total, p.received+protocol.PushWindow); {
		data := p.msg[p.sent:min(total, p.sent+protocol.PieceBytes)]
		m.out = append(m.out, protocol.PushPart{Part: protocol.Part{Ask: p.id, Offset: p.sent, Total: total, Data: data}}.Encode())
		p.sent += len(data)
	}
	if p.sent == len(p.msg) {
		*p = longPush{}
	}
	return p.msg != nil
}

func (p *longPush) acknowledge(more protocol.More) {
	if more.Ask == p.id {
		p.received = max(p.received, min(more.Received, p.sent))
	}
}
