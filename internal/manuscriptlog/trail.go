package manuscriptlog

import (
	"errors"
	"slices"

	"github.com/stetsync/stet/internal/wire"
	"github.com/stetsync/stet/text"
)

// A trail is the log from a checkpoint that the archive has, up to where a state stands.
//
// A laptop that lacks the cold pins is no longer a whole backup. But the archive has those, and the trail has all that has happened
// to them since. So the two together are, and StoredLog.Complete puts them together.
//
// A cut must erase deleted text, and which letters were typed makes no difference to where edits land. So a snapshot holds the
// entries before its checkpoint blanked; see blank.go. Usually it has none, as the archive is only seconds behind.
type trail struct {
	earlier []Segment // as they were loaded
	rows    Segment   // what has been logged since
}

func (t *trail) start() uint64 {
	if len(t.earlier) > 0 {
		return t.earlier[0].After
	}
	return t.rows.After
}

func (t *trail) log() StoredLog {
	return StoredLog{Base: t.start(), Segments: append(slices.Clip(t.earlier), t.rows)}
}

func (t *trail) clone() *trail {
	if t == nil {
		return nil
	}
	c := *t
	c.earlier, c.rows.Data = slices.Clone(t.earlier), slices.Clip(t.rows.Data)
	return &c
}

// note is given each entry, once the ledger has it. Segments end at every checkpoint, so they can be dropped whole.
func (t *trail) note(e *Entry, l *Ledger) {
	if t == nil {
		return
	}
	empty := Segment{After: l.Index, Last: l.Index}
	if l.Shelving.Stage < Trailing || e.Kind == Adopt || e.Kind == Cut && l.Shelving.Stage < Thin {
		*t = trail{rows: empty}
		return
	}
	if e.Kind == Graft { // it has letters and labels, and the service has no use for it
		e = &Entry{Kind: Graft, Number: e.Number}
	}
	t.rows.Add(e)
	if e.Kind == Cut {
		t.earlier, t.rows = append(t.earlier, t.rows), empty
	} else if l.Seals(e) && e.Archived {
		t.earlier = slices.DeleteFunc(t.earlier, func(s Segment) bool { return s.Last <= l.Checkpoint })
	}
}

// write is given the ledger at which the trail ends.
func (t *trail) write(w *wire.Writer, l *Ledger) {
	var segments []Segment
	if t != nil {
		segments = t.packed(l)
	}
	w.Int(len(segments))
	for _, s := range segments {
		*w = s.Append(*w)
	}
}

// packed returns the entries up to a ledger's checkpoint, blanked, and then the others. It returns none if they cannot be read: the
// state is then still good for all but an exact adoption.
func (t *trail) packed(l *Ledger) (segments []Segment) {
	log := t.log()
	middle := max(log.Base, l.Checkpoint)
	for i, part := range [][2]uint64{{log.Base, middle}, {middle, log.Last()}} {
		rows := Segment{After: part[0], Last: part[0]}
		err := log.Each(part[0], part[1], func(e *Entry) error {
			if i == 0 {
				e.blank(l.IsCold(e))
			}
			rows.Add(e)
			return nil
		})
		if err == nil {
			rows, err = rows.Pack()
		}
		if err != nil {
			return nil
		} else if rows.After < rows.Last {
			segments = append(segments, rows)
		}
	}
	return segments
}

// readTrail reads what write wrote.
func readTrail(r *wire.Reader, l *Ledger) *trail {
	t := &trail{rows: Segment{After: l.Index, Last: l.Index}}
	t.earlier = wire.List(r, func() Segment { return ReadSegment(r) })
	end := l.Index
	for _, s := range slices.Backward(t.earlier) {
		r.Require(s.Last == end)
		end = s.After
	}
	return t
}

// Archived is given what Compact has returned, if the archive has since been found to have the log up to that checkpoint. It
// takes the trail out of the snapshot, and has the Seal tell the laptops to do likewise.
func (a StoredLog) Archived(seal Entry) (StoredLog, Entry, error) {
	parts, err := readSnapshot(a.Snapshot)
	if err != nil || parts.ledger.Shelving.Stage < Trailing {
		return a, seal, err
	}
	parts.trail = nil
	a.Snapshot = parts.encode()
	seal.Archived, seal.Size = true, uint64(len(a.Snapshot))
	return a, seal, nil
}

// ErrTrailTooShort means that a laptop lacks some pins, and that the service lacks some of what has happened to them.
var ErrTrailTooShort = errors.New("the offered state needs a later archive than the one that was restored")

var errFalseTrail = errors.New("its trail does not lead to it")

// Complete is given the snapshot of a thin laptop that has read a lost log, and its text. It returns that state with all of its pins,
// by going along the trail from where this stored log meets it. The ledger must have been attested; all else is in doubt.
func (a StoredLog) Complete(snapshot []byte, thin *text.Doc) ([]byte, error) {
	offered, err := readSnapshot(snapshot)
	if err != nil {
		return nil, err
	}
	own, lost, err := a.lastSharedWith(offered.ledger)
	if err != nil {
		return nil, err
	}
	log := offered.trail.log()
	if own == 0 || lost < log.Base {
		return nil, ErrTrailTooShort
	}
	w, err := a.wholeAt(own)
	if err != nil {
		return nil, err
	}
	if thin.Pins()[0] > w.ledger.Newest().Cut {
		return nil, ErrTrailTooShort // the text need not have all the marks that the cold pins do
	}
	labels := labelsOf(thin)
	eachLost := func(f func(index uint64, e *Entry) error) error {
		index := lost
		return log.Each(lost, log.Last(), func(e *Entry) error {
			if index++; index <= offered.ledger.Checkpoint {
				labels.restore(e)
			}
			return f(index, e)
		})
	}
	cuts := int(offered.ledger.Newest().Cut) - int(w.ledger.Newest().Cut)
	lastEdit, err := checkTrail(eachLost, cuts, offered.ledger)
	if err != nil {
		return nil, err
	}

	w.ledger, w.trail = offered.ledger, nil
	err = eachLost(func(index uint64, e *Entry) error {
		if e.Kind != Cut {
			return w.edit(e.Edits)
		}
		isNeedless := func(cut uint32) bool { return w.ledger.Pin(cut) == nil && lastEdit[cut] < index }
		return w.cut(e.cutRule(slices.DeleteFunc(w.pins(), isNeedless)))
	})
	if err == nil && cuts > 0 && w.shelf == nil {
		err = errors.New("the text cannot be shelved")
	} else if err == nil && cuts > 0 {
		w.shelf, err = w.shelf.WithTextOf(thin, effort())
	}
	if err != nil {
		return nil, errors.Join(errFalseTrail, err)
	}
	doc, err := w.thaw(nil)
	if err != nil || !slices.Equal(w.pins(), w.ledger.Kept()) || !w.ledger.HasStampsOf(doc) || doc.Text() != thin.Text() {
		return nil, errors.Join(errFalseTrail, err)
	}
	packed, err := w.pack()
	return packed.Snapshot, err
}

// lastSharedWith returns the last index at which the stored log's state is one that another log has had, and its index there; or zeros.
func (a StoredLog) lastSharedWith(other *Ledger) (own, theirs uint64, _ error) {
	l, _, err := a.start()
	if err != nil {
		return 0, 0, err
	}
	look := func() {
		if other.Has(l.Position()) {
			own, theirs = l.Index, l.Index
		} else if reached := l.Recovery.Reached; l.Adopted == l.Index && other.Has(reached.Position) {
			own, theirs = l.Index, reached.Index
		}
	}
	look()
	err = a.Each(l.Index, a.Last(), func(e *Entry) error {
		err := l.Apply(e)
		look()
		return err
	})
	return own, theirs, err
}

// checkTrail checks that some entries have so many cuts, and are no more work than their ledger says.
// It returns the index of the last edit under each cut.
func checkTrail(each func(func(uint64, *Entry) error) error, cuts int, l *Ledger) (map[uint32]uint64, error) {
	lastEdit, weight, most := map[uint32]uint64{}, uint64(0), l.Shelving.Unarchived+l.Window.Weight
	err := each(func(index uint64, e *Entry) error {
		for i := range e.Edits {
			if err := e.Edits[i].Check(); err != nil {
				return err
			}
			lastEdit[e.Edits[i].Stamp.Cut] = index
			if isHash(e.Edits[i].Key.Name) || isHash(e.Edits[i].Value) {
				most += 2 * uint64(hashLength) // what it stands for may be shorter
			}
			most += uint64(hashLength * len(e.Edits[i].Wording()))
		}
		if e.Kind == Cut {
			cuts--
		}
		if weight += uint64(text.Weight(e.Edits)); weight > most || e.Kind == Cut && e.Shelving.Stage == Plain {
			return errFalseTrail
		}
		return nil
	})
	if err == nil && cuts != 0 {
		err = errFalseTrail
	}
	return lastEdit, err
}

// HasStampsOf reports whether a text has used just the stamps that the ledger says. Laptops take their next stamps from the text,
// and the owner checks them against the ledger.
func (l *Ledger) HasStampsOf(doc *text.Doc) bool {
	for i := range l.Members {
		if last := l.Members[i].Last; last.Tick > 0 && last.Cut == doc.Cut() && last.Tick != doc.LastTick(last.Replica) {
			return false
		}
	}
	return l.Newest().Era == doc.HighestEra()
}
