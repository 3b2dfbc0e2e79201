package protocol

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/wire"
	"github.com/stetsync/stet/text"
)

// A Write is the next piece of a laptop's one local log. Writes must reach the disk whole and in order.
type Write struct {
	Number  uint64 // to pass to Durable
	Data    []byte
	Replace bool   // it atomically takes the place of all earlier writes
	Sync    bool   // something waits for it; if not, it may be left unsynced and unreported
	Copy    []byte // a Quill Delta to be kept aside with it: what the laptop showed before a salvage
}

// The parts of a write.
const (
	partIdentity = iota
	partArchive
	partRows
	partItem
	partMilestones
	partTerms
)

// disk tracks what a laptop has stored, and what it still has to.
type disk struct {
	archive Archive
	rows    Segment // the entries after the archive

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

func (d *disk) record(e *Entry) {
	e.write((*wire.Writer)(&d.rows.Data))
	d.rows.Last++
}

func (d *disk) rebase(a Archive) {
	d.archive, d.rows, d.replace = a, Segment{After: a.Last(), Last: a.Last()}, true
}

func (d *disk) all() Archive {
	a := d.archive
	a.Segments = append(slices.Clip(a.Segments), d.rows)
	return a
}

// Untidy reports whether Tidy would free disk space, or erase deleted text.
func (l *Laptop) Untidy() bool {
	if l.reload {
		return false // a snapshot would hide that the text may be wrong
	}
	return l.state.Ledger.Newest().Index > l.disk.archive.Base || l.disk.grown > 64<<10+2*l.disk.size
}

// Tidy makes the next write a fresh snapshot that replaces the local log. The host chooses a quiet moment.
func (l *Laptop) Tidy() {
	if l.fail(l.finishCut()) == nil && !l.reload {
		l.disk.rebase(Archive{Base: l.state.Ledger.Index, Snapshot: l.state.Snapshot()})
	}
}

// Rewrite makes the next write replace everything. The host calls it after a write has failed.
func (l *Laptop) Rewrite() { l.disk.replace = true }

// Urgent reports whether something waits for the next write.
func (l *Laptop) Urgent() bool {
	d := &l.disk
	return d.identity || d.replace || len(l.outbox) > 0 && l.outbox[len(l.outbox)-1].write > d.last
}

// Flush returns all that has changed since the last call, if anything has.
func (l *Laptop) Flush() (Write, bool) {
	d := &l.disk
	out := Write{Number: d.next(), Replace: d.replace, Sync: l.Urgent(), Copy: d.copy}
	if !out.Sync && d.flushed == d.rows.Last {
		return out, false
	}
	w := append(make(wire.Writer, 0, 128), wire.Version)
	if d.identity || d.replace {
		w.Byte(partIdentity)
		w.Raw(l.key[:])
		w.Uint(l.former)
		w.Uint(l.starts)
		w.Bool(l.forked)
		w.Bool(l.leaving)
	}
	if d.identity {
		d.identityAt = out.Number
	}
	from := len(l.outbox)
	for from > 0 && (d.replace || l.outbox[from-1].write > d.last) {
		from--
	}
	if d.replace {
		w.Byte(partArchive)
		d.all().write(&w)
		if l.pending != nil {
			w.Byte(partMilestones)
			writeMilestones(&w, l.pending)
		}
		if l.recall.terms != nil {
			w.Byte(partTerms)
			w.Uint(l.recall.index)
			writePositions(&w, l.recall.terms)
		}
	} else if d.flushed < d.rows.Last {
		w.Byte(partRows)
		w = Segment{After: d.flushed, Last: d.rows.Last, Data: d.rows.Data[d.offset:]}.Append(w)
	}
	for i := from; i < len(l.outbox); {
		w.Byte(partItem)
		i += writeItems(&w, l.row(l.state.Ledger).Count+uint64(i)+1, l.outbox[i:])
	}
	out.Data = w.Sum()

	d.grown += len(w)
	if d.replace {
		d.size, d.grown = len(w), 0
	}
	if out.Sync {
		d.actions = append(d.actions, unsynced{out.Number, l.made})
	}
	d.flushed, d.offset, d.last = d.rows.Last, len(d.rows.Data), out.Number
	d.identity, d.replace, d.copy = false, false, nil
	return out, true
}

// writeItems writes the first run of some items as one entry, and returns its length.
func writeItems(w *wire.Writer, number uint64, items []item) int {
	first := &items[0]
	e := Entry{Kind: first.kind, Replica: first.replica, Cut: first.cut, Lost: first.lost, Aliases: first.aliases, Number: first.remade}
	for _, it := range items[:min(1024, len(items))] {
		if first.kind != Edits || it.kind != Edits || it.replica != first.replica {
			break
		}
		e.Edits = append(e.Edits, it.edit)
	}
	w.Uint(number)
	w.Fixed(first.nonce)
	e.write(w)
	return e.items()
}

// Durable reports that the writes up to the given number are synced.
func (l *Laptop) Durable(number uint64) {
	d := &l.disk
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

// OpenLaptop starts a laptop from the writes that it has stored, or a new one if there are none.
// It raises an Alarm if they show that the last run's text was wrong.
func OpenLaptop(writes [][]byte, o Options) (*Laptop, error) {
	l := &Laptop{options: o, state: newState(), holds: NoCut}
	if len(writes) == 0 {
		l.newKey()
	} else if err := l.load(writes); errors.Is(err, ErrVersion) {
		return nil, err
	} else if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrDamagedDisk, err)
	}
	l.newWriter()
	l.starts++
	l.asks, l.disk.identity = l.starts*asksPerStart, true
	if l.reload {
		l.notify(Notice{Kind: Alarm, Reason: ErrDigest.Error()})
	}
	return l, nil
}

func (l *Laptop) load(writes [][]byte) (err error) {
	d := &l.disk
	var items []item
	var next uint64 // the number after the last item's
	for _, data := range writes {
		r := wire.Checked(data)
		if err := r.Version(); err != nil {
			return err
		}
		d.grown += len(data)
		for r.More() {
			switch r.Upto(partTerms) {
			case partIdentity:
				copy(l.key[:], r.Raw(len(l.key)))
				l.former, l.starts, l.forked, l.leaving = r.Uint(), r.Upto(1<<36), r.Bool(), r.Bool()
			case partArchive:
				d.rebase(readArchive(&r))
				items, l.pending, d.size, d.grown = nil, nil, len(data), 0
			case partMilestones:
				l.pending = readMilestones(&r)
			case partTerms:
				l.recall.index, l.recall.terms = r.Uint(), readPositions(&r)
			case partRows:
				s := ReadSegment(&r)
				r.Require(s.After == d.rows.Last && !s.Packed)
				d.rows.Last = s.Last
				d.rows.Data = append(d.rows.Data, s.Data...)
			case partItem:
				number, run := readItems(&r)
				if number != next {
					items = nil // those in between were logged before they could be written
				}
				items = append(items, run...)
				next = number + uint64(len(run))
			}
		}
		if r.Err != nil {
			return r.Err
		}
	}
	d.flushed, d.offset, d.replace = d.rows.Last, len(d.rows.Data), false
	if err = l.restore(d.all()); err != nil {
		return err
	}

	l.id = l.key.ID()
	row := l.row(l.state.Ledger)
	unlogged := max(next, row.Count+1) - row.Count - 1
	if len(items) > 0 && unlogged > uint64(len(items)) || l.key == (Key{}) {
		return errors.New("part of it is missing")
	}
	l.outbox, l.holds = slices.Clone(items[len(items)-min(len(items), int(unlogged)):]), row.Held
	for _, it := range l.outbox {
		l.tally(it.kind, 1)
		if it.kind == Confirm {
			l.holds = it.cut
		}
	}
	if l.salvages == 0 {
		l.pending = nil
	}
	l.left = l.leaving && len(l.outbox) == 0
	return overlay(l.state, l.outbox)
}

func readItems(r *wire.Reader) (number uint64, items []item) {
	number, nonce := r.Upto(1<<62), r.Fixed()
	var e Entry
	e.read(r)
	r.Require(e.items() > 0 && (e.Kind == Edits || len(e.Edits) == 0))
	it := item{kind: e.Kind, cut: e.Cut, replica: e.Replica, nonce: nonce, lost: e.Lost, aliases: slices.Clone(e.Aliases), remade: e.Number}
	for i := range cmp.Or(len(e.Edits), 1) {
		if e.Kind == Edits && r.Err == nil {
			it.edit = e.Edits[i]
		}
		items = append(items, it)
	}
	return number, items
}

func writeMilestones(w *wire.Writer, list []milestone) {
	w.Int(len(list))
	for _, m := range list {
		for _, v := range []uint64{m.replica, m.number, m.nonce, uint64(m.sum), uint64(m.stamp.Cut), uint64(m.stamp.Tick)} {
			w.Uint(v)
		}
	}
}

func readMilestones(r *wire.Reader) []milestone {
	return wire.List(r, func() milestone {
		return milestone{r.Uint(), r.Uint(), r.Uint(), r.Uint32(), text.Stamp{Cut: r.Uint32(), Tick: r.Uint32()}}
	})
}
