package replica

import (
	"errors"
	"fmt"
	"slices"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/internal/wire"
)

// A Write is the next piece of a laptop's one local log. Writes must reach the disk whole and in order.
type Write struct {
	Number  uint64 // to pass to Durable
	Data    []byte
	Replace bool   // it atomically takes the place of all earlier writes
	Sync    bool   // something waits for it; if not, it may be left unsynced and unreported
	Copy    []byte // a Quill Delta to be kept aside with it: what the laptop showed before a fallback
}

// The parts of a write.
const (
	partIdentity = iota
	partArchive
	partRows
	partItem
	partAttestation
)

// disk tracks what a laptop has stored, and what it still has to.
type disk struct {
	archive manuscriptlog.Archive
	rows    manuscriptlog.Segment // the entries after the archive

	flushed      uint64     // the last entry written
	offset       int        // where it ends in the rows
	last         uint64     // the last write's number
	durable      uint64     // the last that is synced
	identityAt   uint64     // the last with the identity in it
	actions      []unsynced // oldest first
	acknowledged uint64
	size, grown  int // bytes at the last replacement, and written since

	identity, replace bool // what the next write needs
	copy              []byte
}

// unsynced is a write that something waits for, and the last action in it.
type unsynced struct{ write, action uint64 }

func (d *disk) next() uint64          { return d.last + 1 }
func (d *disk) identityDurable() bool { return !d.identity && d.identityAt <= d.durable }
func (d *disk) keep(doc delta.Delta)  { d.copy = doc.AppendJSON(nil) }

func (d *disk) rebase(a manuscriptlog.Archive) {
	d.archive, d.rows, d.replace = a, manuscriptlog.Segment{After: a.Last(), Last: a.Last()}, true
}

func (d *disk) all() manuscriptlog.Archive {
	a := d.archive
	a.Segments = append(slices.Clip(a.Segments), d.rows)
	return a
}

// Untidy reports whether Tidy would free disk space, or erase deleted text.
func (m *Manuscript) Untidy() bool {
	if m.condition != sound {
		return false // a snapshot would hide that the text may be wrong
	}
	return m.state.Ledger.Checkpoint > m.disk.archive.Base || m.disk.grown > 64<<10+2*m.disk.size
}

// Tidy makes the next write a fresh snapshot that replaces the local log. The host chooses a quiet moment.
func (m *Manuscript) Tidy() {
	if m.fail(m.finishCut()) == nil && m.condition == sound {
		m.disk.rebase(manuscriptlog.Archive{Base: m.state.Ledger.Index, Snapshot: m.state.Snapshot()})
	}
}

// Rewrite makes the next write replace everything. The host calls it after a write has failed.
func (m *Manuscript) Rewrite() { m.disk.replace = true }

// Urgent reports whether something waits for the next write.
func (m *Manuscript) Urgent() bool {
	d, items := &m.disk, m.outbox.items
	return d.identity || d.replace || len(items) > 0 && items[len(items)-1].write > d.last
}

// Flush returns all that has changed since the last call, if anything has.
func (m *Manuscript) Flush() (Write, bool) {
	d := &m.disk
	out := Write{Number: d.next(), Replace: d.replace, Sync: m.Urgent(), Copy: d.copy}
	if !out.Sync && d.flushed == d.rows.Last {
		return out, false
	}
	w := append(make(wire.Writer, 0, 128), wire.Version)
	if d.identity || d.replace {
		w.Byte(partIdentity)
		m.identity.write(&w)
	}
	m.writeLog(&w)
	m.writeOutbox(&w)
	out.Data = w.Sum()

	d.grown += len(w)
	if d.replace {
		d.size, d.grown = len(w), 0
	}
	if d.identity {
		d.identityAt = out.Number
	}
	if out.Sync {
		d.actions = append(d.actions, unsynced{out.Number, m.made})
	}
	d.flushed, d.offset, d.last = d.rows.Last, len(d.rows.Data), out.Number
	d.identity, d.replace, d.copy = false, false, nil
	return out, true
}

func (id *identity) write(w *wire.Writer) {
	w.Raw(id.key[:])
	w.Uint(id.former)
	w.Uint(id.starts)
	w.Flags(id.forked, id.keepsPin, id.commentOnly)
	w.Byte(byte(id.membership))
}

func (id *identity) read(r *wire.Reader) {
	copy(id.key[:], r.Raw(len(id.key)))
	id.former = r.Uint()
	id.starts = r.Upto(1 << 36)
	r.Flags(&id.forked, &id.keepsPin, &id.commentOnly)
	id.membership = membership(r.Upto(uint64(releasing)))
}

// writeLog writes the entries that are new since the last write, or all, and the attestation that goes with them.
func (m *Manuscript) writeLog(w *wire.Writer) {
	switch d := &m.disk; {
	case d.replace:
		w.Byte(partArchive)
		d.all().Write(w)
	case d.flushed < d.rows.Last:
		w.Byte(partRows)
		*w = manuscriptlog.Segment{After: d.flushed, Last: d.rows.Last, Data: d.rows.Data[d.offset:]}.Append(*w)
	default:
		return
	}
	w.Byte(partAttestation)
	m.attestation.Write(w)
}

// writeOutbox writes the items that are new since the last write, or all.
func (m *Manuscript) writeOutbox(w *wire.Writer) {
	items := m.outbox.items
	from := len(items)
	for from > 0 && (m.disk.replace || items[from-1].write > m.disk.last) {
		from--
	}
	for from < len(items) {
		w.Byte(partItem)
		from += writeItems(w, m.logged()+uint64(from)+1, items[from:])
	}
}

// writeItems writes the first run of some items as one entry, and returns its length.
func writeItems(w *wire.Writer, number uint64, items []item) int {
	first := &items[0]
	e := first.entry()
	for i := 1; i < min(1024, len(items)) && first.kind == manuscriptlog.Edits; i++ {
		if items[i].kind != manuscriptlog.Edits || items[i].replica != first.replica {
			break
		}
		e.Edits = append(e.Edits, items[i].edit)
	}
	w.Uint(number)
	w.Fixed(first.nonce)
	e.Write(w)
	return e.Items()
}

func readItems(r *wire.Reader) (number uint64, items []item) {
	number = r.Upto(manuscriptlog.MaxNumber)
	nonce := r.Fixed()
	var e manuscriptlog.Entry
	e.Read(r)
	r.Require(e.Items() > 0)
	for i := range e.Items() {
		it := item{kind: e.Kind, cut: e.Cut, replica: e.Replica, nonce: nonce}
		if e.Kind == manuscriptlog.Edits {
			it.edit = e.Edits[i]
		}
		items = append(items, it)
	}
	return number, items
}

// Durable reports that the writes up to the given number are synced.
func (m *Manuscript) Durable(number uint64) {
	d := &m.disk
	d.durable = max(d.durable, number)
	n := 0
	for ; n < len(d.actions) && d.actions[n].write <= number; n++ {
		d.acknowledged = d.actions[n].action
	}
	d.actions = slices.Delete(d.actions, 0, n)
}

// ErrDamagedDisk means that a laptop's stored writes cannot be read back.
var ErrDamagedDisk = errors.New("the laptop's copy of the manuscript is damaged")

// ErrVersion means that stored data is sound, but in the format of another version of Stet. It is left as it is.
var ErrVersion = wire.ErrVersion

// Open starts a manuscript from the writes that the laptop has stored, or a new one if there are none.
// It raises an Alarm if they show that the last run's text was wrong.
func Open(writes [][]byte, o Options) (*Manuscript, error) {
	m := &Manuscript{options: o, state: manuscriptlog.NewState(), holds: manuscriptlog.NoCut}
	if len(writes) == 0 {
		m.newKey()
	} else if err := m.load(writes); errors.Is(err, ErrVersion) {
		return nil, err
	} else if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrDamagedDisk, err)
	}
	m.state.Doc.LimitMarks(o.MarkLimit)
	m.useWriter(o.Random())
	m.starts++
	m.asks = m.starts * asksPerStart
	m.disk.identity = true
	if m.condition != sound {
		m.notify(Notice{Kind: Alarm, Reason: manuscriptlog.ErrDigest.Error()})
	}
	return m, nil
}

// storedItems are the last items without a gap that a local log holds. Some may have been logged since.
type storedItems struct {
	items []item
	next  uint64 // the number after the last one's
}

func (m *Manuscript) load(writes [][]byte) error {
	var stored storedItems
	for _, data := range writes {
		if err := m.readWrite(data, &stored); err != nil {
			return err
		}
	}
	d := &m.disk
	d.flushed, d.offset, d.replace = d.rows.Last, len(d.rows.Data), false
	if err := m.loadState(d.all()); err != nil {
		return err
	}

	m.id = m.key.ID()
	row := m.row(m.state.Ledger)
	unlogged := max(stored.next, row.Count+1) - row.Count - 1
	if len(stored.items) > 0 && unlogged > uint64(len(stored.items)) || m.key == (protocol.Key{}) {
		return errors.New("part of it is missing")
	}
	m.holds = row.Held
	for _, it := range stored.items[len(stored.items)-min(len(stored.items), int(unlogged)):] {
		m.outbox.add(it)
		if it.kind == manuscriptlog.Confirm {
			m.holds = it.cut
		}
	}
	released := m.membership == releasing && len(m.outbox.items) == 0 && row.Gone()
	if released || m.membership != staying && !m.writes() {
		m.enter(left)
	}
	return overlay(m.state.Doc, m.outbox.items)
}

// readWrite is the inverse of Flush.
func (m *Manuscript) readWrite(data []byte, stored *storedItems) error {
	d, r := &m.disk, wire.Checked(data)
	if err := r.Version(); err != nil {
		return err
	}
	d.grown += len(data)
	for r.More() {
		switch r.Upto(partAttestation) {
		case partIdentity:
			m.identity.read(&r)
		case partArchive:
			d.rebase(manuscriptlog.ReadArchive(&r))
			d.size, d.grown = len(data), 0
			stored.items = nil
		case partRows:
			s := manuscriptlog.ReadSegment(&r)
			r.Require(s.After == d.rows.Last && !s.Packed)
			d.rows.Last = s.Last
			d.rows.Data = append(d.rows.Data, s.Data...)
		case partAttestation:
			m.attestation = protocol.ReadAttestation(&r)
		case partItem:
			number, run := readItems(&r)
			if number != stored.next {
				stored.items = nil // those in between were logged before they could be written
			}
			stored.items = append(stored.items, run...)
			stored.next = number + uint64(len(run))
		}
	}
	return r.Err
}
