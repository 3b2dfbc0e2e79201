package protocol

import (
	"errors"
	"math"
	"slices"

	"github.com/stetsync/stet/internal/wire"
	"github.com/stetsync/stet/text"
)

// NoCut stands for a pin that is not held.
const NoCut = math.MaxUint32

// How much of the past a ledger remembers.
const (
	keptWriters   = 8   // of each member
	keptTallies   = 16  // of each member
	keptGone      = 128 // members that hold no pin
	keptPositions = 16  // terms that no pin needs
	keptSamples   = 32
)

// A Ledger is all that a manuscript's log amounts to, apart from the text. It is a pure function of the log.
type Ledger struct {
	Index   uint64   // of the last entry; the first is 1
	Pins    []Pin    // the cuts that the text keeps, oldest first; the last is the newest cut
	Members []Member // the laptops that may edit, and some that used to
	Window  Window   // what has happened since the newest cut
	Weight  uint64   // of the text at that cut, or more until it is sealed; see MaxWeight
	Edited  uint32   // the last window with an edit in it, or NoCut
	Sealed  uint64   // the index of the newest cut whose snapshot is saved
	Samples []Sample // storage at some of the cuts, the newest last
	Erased  bool
	Origin  uint64 // the index of the last Erase; nothing from before it means anything now

	terms    []Position // where each term starts; term 0 is a stretch that is forgotten
	restored []Stretch  // the last that have been salvaged
}

// A Pin is a cut under which some laptop may still write.
type Pin struct {
	Cut        uint32
	Era        uint32 // the highest logged under it
	Index, End uint64 // of its entry, and of the next cut's; End is 0 for the newest
	Time       uint64
	Key        uint32 // a sum of all the edits before it
}

// A Member is a laptop that may edit.
type Member struct {
	ID      uint64
	Name    string
	Held    uint32     // the cut that it has confirmed, or NoCut
	Granted uint32     // a newer one that it has not yet confirmed, or NoCut
	Seen    uint64     // when it was last granted a cut, in Unix seconds
	Count   uint64     // how many items of its stream are logged
	Last    text.Stamp // the last that it used

	wrote   uint64   // the index of its last edit
	ask     uint64   // the number of its last ask
	writers []writer // the last few, oldest first
	tallies []tally  // its count at each cut since the one that it holds, where that had changed
}

// A writer is one run of a laptop's program.
type writer struct {
	replica, first uint64 // its id, and the first number in the stream that it wrote
	sum            uint32 // of its edits; see addToSum
}

type tally struct {
	cut   uint32
	count uint64
}

// A Window counts what a cut would have to work on.
type Window struct {
	Edits, Typed, Deleted, Marks uint64
	Weight                       uint64 // about what its edits add to the text's
}

// editWeight is what an edit weighs besides its strings.
const editWeight = 4

// A Sample compares a cut's snapshot with all the log that had been stored by then, in bytes.
type Sample struct{ Time, Stored, Uncompacted uint64 }

// NewLedger returns the ledger of an empty log.
func NewLedger() *Ledger { return &Ledger{Pins: []Pin{{}}, Edited: NoCut} }

// Newest returns the newest cut.
func (l *Ledger) Newest() *Pin { return &l.Pins[len(l.Pins)-1] }

// Position returns where the log ends.
func (l *Ledger) Position() Position {
	term, _ := l.termAt(l.Index)
	return Position{l.Index, term}
}

// Find returns a laptop's place among the members, or -1.
func (l *Ledger) Find(id uint64) int {
	for i := range l.Members {
		if l.Members[i].ID == id {
			return i
		}
	}
	return -1
}

// member returns a laptop's row, or an empty one.
func (l *Ledger) member(id uint64) *Member {
	if i := l.Find(id); i >= 0 {
		return &l.Members[i]
	}
	return &Member{Held: NoCut, Granted: NoCut}
}

// Held returns the cuts that some laptop holds, confirmed or not, in order.
func (l *Ledger) Held() (cuts []uint32) {
	for i := range l.Members {
		cuts = append(cuts, l.Members[i].Held, l.Members[i].Granted)
	}
	slices.Sort(cuts)
	return slices.DeleteFunc(slices.Compact(cuts), func(cut uint32) bool { return cut == NoCut })
}

// kept returns the cuts that the text keeps.
func (l *Ledger) kept() (cuts []uint32) {
	for _, p := range l.Pins {
		cuts = append(cuts, p.Cut)
	}
	return cuts
}

// Stale reports whether the text still keeps something for a pin that has since been released.
func (l *Ledger) Stale(policy text.Policy) bool {
	keep := policy.Pins(l.kept(), l.Held())
	return slices.ContainsFunc(l.Pins[:len(l.Pins)-1], func(p Pin) bool {
		_, kept := slices.BinarySearch(keep, p.Cut)
		return !kept && l.Edited != NoCut && p.Cut <= l.Edited
	})
}

func (l *Ledger) pin(cut uint32) *Pin {
	for i := len(l.Pins) - 1; i >= 0 && l.Pins[i].Cut >= cut; i-- {
		if l.Pins[i].Cut == cut {
			return &l.Pins[i]
		}
	}
	return nil
}

func (l *Ledger) termAt(index uint64) (term uint64, known bool) {
	for _, t := range slices.Backward(l.terms) {
		if t.Index <= index {
			return t.Term, t.Term != 0
		}
	}
	return 0, true
}

// Has reports whether a position is certainly on this log.
func (l *Ledger) Has(p Position) bool {
	term, known := l.termAt(p.Index)
	return p.Index <= l.Index && known && term == p.Term
}

// Lacks reports whether a position is certainly not on this log.
func (l *Ledger) Lacks(p Position) bool {
	term, known := l.termAt(p.Index)
	return p.Index > l.Index || known && term != p.Term
}

// Gone reports whether the member holds no pin.
func (m *Member) Gone() bool { return m.Held == NoCut && m.Granted == NoCut }

// writer returns the replica that wrote the given item of the stream, or 0 if that is not logged or not remembered.
func (m *Member) writer(number uint64) uint64 {
	for _, w := range slices.Backward(m.writers) {
		if w.first <= number && number <= m.Count {
			return w.replica
		}
	}
	return 0
}

var errBrokenLog = errors.New("the log contradicts itself")

// Apply folds in the log's next entry. It fails, changing nothing, only on one that no owner would have logged.
func (l *Ledger) Apply(e *Entry) error {
	if !l.fits(e) {
		return errBrokenLog
	}
	l.Index++
	switch e.Kind {
	case Edits, Confirm, Leave, Salvage:
		l.stream(e)
	case Grant:
		i := l.Find(e.ID)
		if i < 0 {
			i = len(l.Members)
			l.Members = append(l.Members, Member{ID: e.ID, Held: NoCut, Granted: NoCut})
		}
		l.Members[i].ask, l.Members[i].Name = e.Number, e.Name
		l.grant(i, e.Time)
	case Cut:
		l.cut(e)
	case Seal:
		l.seal(e)
	case Retire:
		l.Members[e.Member].release()
	case Term, Restore:
		l.terms = append(l.terms, Position{l.Index, e.Number})
	case Erase:
		for i := range l.Members {
			l.Members[i].release()
			l.Members[i].Last, l.Members[i].tallies = text.Stamp{}, nil
		}
		l.Pins = []Pin{{Index: l.Index}}
		l.Window, l.Weight, l.Edited, l.Samples = Window{}, 0, NoCut, nil
		l.Erased, l.Origin = true, l.Index
	case Revive:
		l.Erased = false
	}
	return nil
}

func (l *Ledger) fits(e *Entry) bool {
	stranger := func(member int) bool { return member >= len(l.Members) }
	if (e.Kind <= Salvage || e.Kind == Retire) && stranger(e.Member) || slices.ContainsFunc(e.Granted, stranger) {
		return false
	}
	for i := range e.Edits {
		if l.pin(e.Edits[i].Stamp.Cut) == nil {
			return false
		}
	}
	return true
}

func (m *Member) release() { m.Held, m.Granted = NoCut, NoCut }

// grant gives a member the newest cut, in place of any grant that it has not confirmed.
func (l *Ledger) grant(member int, time uint64) {
	m := &l.Members[member]
	m.Seen = time
	if m.Held != l.Newest().Cut {
		m.Granted = l.Newest().Cut
	}
}

func (l *Ledger) stream(e *Entry) {
	m := &l.Members[e.Member]
	if m.writer(m.Count) != e.Replica {
		m.writers = lastOf(append(m.writers, writer{replica: e.Replica, first: m.Count + 1}), keptWriters)
	}
	m.Count += uint64(e.items())
	if n := len(m.writers); n > 0 && len(e.Edits) > 0 {
		m.writers[n-1].sum = addToSum(m.writers[n-1].sum, e.Edits...)
	}
	switch e.Kind {
	case Confirm:
		m.Held = e.Cut
		if m.Granted == e.Cut {
			m.Granted = NoCut
		}
		m.tallies = slices.DeleteFunc(m.tallies, func(t tally) bool { return t.cut <= e.Cut })
	case Leave:
		m.ask = max(m.ask, e.Number)
		m.release()
	case Salvage:
		l.restored = lastOf(append(l.restored, e.Lost...), keptStretches)
		l.Window.Weight += uint64(len(e.Aliases))
	}
	for i := range e.Edits {
		edit := &e.Edits[i]
		m.Last, m.wrote = edit.LastStamp(), l.Index
		pin := l.pin(m.Last.Cut)
		pin.Era = max(pin.Era, m.Last.Era)
		l.Edited = l.Newest().Cut
		l.Window.Edits++
		l.Window.Weight += uint64(editWeight + len(edit.Text) + len(edit.Key.Type) + len(edit.Key.Name) + len(edit.Value))
		l.Window.Typed += uint64(len(edit.Text) + len(edit.Value))
		for _, s := range edit.Spans {
			l.Window.Deleted += uint64(s.Len)
		}
		if edit.Kind == text.Mark {
			l.Window.Marks++
		}
	}
}

func (l *Ledger) cut(e *Entry) {
	l.Newest().End = l.Index
	next := Pin{Cut: l.Newest().Cut + 1, Index: l.Index, Time: e.Time, Key: l.key()}
	keep := e.Policy.Pins(l.kept(), l.Held())
	l.Pins = append(slices.DeleteFunc(l.Pins, func(p Pin) bool {
		_, kept := slices.BinarySearch(keep, p.Cut)
		return !kept
	}), next)
	l.Weight += l.Window.Weight
	l.Window = Window{}
	for _, i := range e.Granted {
		l.grant(i, e.Time)
	}

	gone := 0
	for i := len(l.Members) - 1; i >= 0; i-- {
		m := &l.Members[i]
		if n := len(m.tallies); n == 0 || m.tallies[n-1].count != m.Count {
			m.tallies = lastOf(append(m.tallies, tally{next.Cut, m.Count}), keptTallies)
		}
		if m.Gone() {
			gone++
			if gone > keptGone {
				l.Members = slices.Delete(l.Members, i, i+1)
			}
		}
	}
	l.forgetTerms()
}

// forgetTerms keeps the last few terms, and those of the windows in which a laptop with a pin may have stopped.
func (l *Ledger) forgetTerms() {
	for i := range len(l.terms) - keptPositions {
		from, to := l.terms[i].Index, l.terms[i+1].Index
		if !slices.ContainsFunc(l.Pins, func(p Pin) bool { return p.Index < to && from < p.End }) {
			l.terms[i].Term = 0
		}
	}
	l.terms = slices.CompactFunc(l.terms, func(a, b Position) bool { return a.Term == b.Term })
}

func (l *Ledger) seal(e *Entry) {
	l.Sealed, l.Weight = e.Number, e.Weight
	s := Sample{l.Newest().Time, e.Size, e.Dropped}
	if n := len(l.Samples); n > 0 {
		s.Uncompacted += l.Samples[n-1].Uncompacted
	}
	l.Samples = append(l.Samples, s)
	if len(l.Samples) > keptSamples {
		// Drop the sample whose neighbours are closest.
		span := func(i int) uint64 { return l.Samples[i+1].Uncompacted - l.Samples[i-1].Uncompacted }
		least := 1
		for i := 2; i < len(l.Samples)-1; i++ {
			if span(i) < span(least) {
				least = i
			}
		}
		l.Samples = slices.Delete(l.Samples, least, least+1)
	}
}

func lastOf[T any](list []T, n int) []T { return slices.Delete(list, 0, max(0, len(list)-n)) }

// Clone returns a copy that shares nothing.
func (l *Ledger) Clone() *Ledger {
	c := *l
	c.Pins, c.Members, c.Samples = slices.Clone(l.Pins), slices.Clone(l.Members), slices.Clone(l.Samples)
	c.terms, c.restored = slices.Clone(l.terms), slices.Clone(l.restored)
	for i := range c.Members {
		m := &c.Members[i]
		m.writers, m.tallies = slices.Clone(m.writers), slices.Clone(m.tallies)
	}
	return &c
}

// Encode returns the ledger as bytes.
func (l *Ledger) Encode() []byte {
	var w wire.Writer
	put := func(values ...uint64) {
		for _, v := range values {
			w.Uint(v)
		}
	}
	put(l.Index, l.Sealed, l.Origin, uint64(l.Edited+1))
	put(l.Window.Edits, l.Window.Typed, l.Window.Deleted, l.Window.Marks, l.Window.Weight, l.Weight)
	w.Bool(l.Erased)
	writePositions(&w, l.terms)
	writeStretches(&w, l.restored)
	w.Int(len(l.Pins))
	for _, p := range l.Pins {
		put(uint64(p.Cut), uint64(p.Era), p.Index, p.End, p.Time, uint64(p.Key))
	}
	w.Int(len(l.Samples))
	var last Sample
	for _, s := range l.Samples {
		put(uint64(uint32(s.Time-last.Time)), s.Stored, s.Uncompacted-last.Uncompacted)
		last = s
	}
	w.Int(len(l.Members))
	for _, m := range l.Members {
		w.Fixed(m.ID)
		w.Text(m.Name)
		put(uint64(m.Held+1), uint64(m.Granted+1), m.Seen, m.Count, m.wrote, m.ask)
		put(uint64(m.Last.Cut), uint64(m.Last.Era), m.Last.Replica, uint64(m.Last.Tick))
		w.Int(len(m.writers))
		for _, writer := range m.writers {
			put(writer.replica, writer.first, uint64(writer.sum))
		}
		w.Int(len(m.tallies))
		for _, t := range m.tallies {
			put(uint64(t.cut), t.count)
		}
	}
	return w
}

// DecodeLedger is the inverse of Encode.
func DecodeLedger(b []byte) (*Ledger, error) {
	r := &wire.Reader{Rest: b}
	l := &Ledger{Index: r.Uint(), Sealed: r.Uint(), Origin: r.Uint(), Edited: r.Uint32() - 1}
	l.Window = Window{r.Uint(), r.Uint(), r.Uint(), r.Uint(), r.Uint()}
	l.Weight, l.Erased = r.Uint(), r.Bool()
	l.terms, l.restored = readPositions(r), readStretches(r)
	l.Pins = wire.List(r, func() Pin { return Pin{r.Uint32(), r.Uint32(), r.Uint(), r.Uint(), r.Uint(), r.Uint32()} })
	var last Sample
	l.Samples = wire.List(r, func() Sample {
		last = Sample{uint64(uint32(last.Time) + r.Uint32()), r.Uint(), last.Uncompacted + r.Uint()}
		return last
	})
	l.Members = wire.List(r, func() Member {
		return Member{
			ID: r.Fixed(), Name: r.Text(), Held: r.Uint32() - 1, Granted: r.Uint32() - 1, Seen: r.Uint(), Count: r.Uint(),
			wrote: r.Uint(), ask: r.Uint(),
			Last:    text.Stamp{Cut: r.Uint32(), Era: r.Uint32(), Replica: r.Uint(), Tick: r.Uint32()},
			writers: wire.List(r, func() writer { return writer{r.Uint(), r.Uint(), r.Uint32()} }),
			tallies: wire.List(r, func() tally { return tally{r.Uint32(), r.Uint()} }),
		}
	})
	r.Require(len(l.Pins) > 0)
	if err := r.Done(); err != nil {
		return nil, err
	}
	return l, nil
}
