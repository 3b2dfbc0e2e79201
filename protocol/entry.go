package protocol

import (
	"math"

	"github.com/stetsync/stet/internal/wire"
	"github.com/stetsync/stet/text"
)

// Kind says what an entry records.
type Kind uint8

// The first four kinds make up a laptop's numbered stream. The owner writes the rest.
const (
	Edits   Kind = iota // Member's writer Replica made Edits
	Confirm             // Member now writes under Cut, and releases its earlier pin
	Leave               // Member releases its pins, and voids its asks up to Number
	Salvage             // Member's next Number edits, from Edits on, bring back the Lost stretches, whose names are Aliases
	Grant               // the laptop ID, in its ask Number, is granted the newest cut
	Cut                 // everybody compacts under Policy; the Granted members get the new cut
	Seal                // the cut at index Number has Digest, and its snapshot of Size bytes replaces Dropped
	Retire              // an operator releases Member's pins
	Term                // the entries from here on were ordered in term Number
	Erase               // the manuscript is deleted
	Revive              // a deleted manuscript is made again, empty
	Restore             // as Term, and the log so far is from a backup; it keeps its names as aliases
)

// An Entry is one item of a manuscript's log. Its kind says which fields it uses.
type Entry struct {
	Kind    Kind
	Policy  text.Policy
	Cut     uint32
	Member  int // a place in Ledger.Members
	Replica uint64
	Edits   []text.Edit
	Lost    []Stretch
	Aliases []byte
	Granted []int

	ID, Number    uint64
	Name          string
	Time          uint64 // Unix seconds, only ever shown to people
	Digest        text.Digest
	Size, Dropped uint64
	Weight        uint64 // of a Seal: the text's, at its cut
}

// A Position is a point in a log. An owner draws a new term whenever it takes a manuscript up, so the same
// position means the same history, even if the store has gone back in time and reused an index or a cut's number.
type Position struct{ Index, Term uint64 }

// items returns how many numbers of its laptop's stream the entry takes.
func (e *Entry) items() int {
	switch {
	case e.Kind == Edits:
		return len(e.Edits)
	case e.Kind <= Salvage:
		return 1 + len(e.Edits)
	}
	return 0
}

// maxEdits bounds the edits in one entry.
const maxEdits = 1 << 16

func (e *Entry) write(w *wire.Writer) {
	e.writeHead(w)
	var next text.Stamp
	for i := range e.Edits {
		next = writeEdit(w, &e.Edits[i], next)
	}
}

// read overwrites e, reusing the space of its edits.
func (e *Entry) read(r *wire.Reader) {
	edits := e.Edits[:0]
	next := text.Stamp{}
	for n := e.readHead(r); n > 0 && r.Err == nil; n-- {
		next.Replica = e.Replica
		edits = append(edits, text.Edit{})
		next = readEdit(r, &edits[len(edits)-1], next)
	}
	e.Edits = edits
}

// writeHead writes all but the edits themselves.
func (e *Entry) writeHead(w *wire.Writer) {
	w.Byte(byte(e.Kind))
	if e.Kind <= Salvage {
		w.Int(e.Member)
		w.Uint(e.Replica)
	}
	switch e.Kind {
	case Salvage:
		writeStretches(w, e.Lost)
		w.Bytes(e.Aliases)
		w.Uint(e.Number)
		fallthrough
	case Edits:
		w.Int(len(e.Edits))
	case Confirm:
		w.Uint32(e.Cut)
	case Leave:
		w.Uint(e.Number)
	case Grant:
		w.Fixed(e.ID)
		w.Uint(e.Number)
		w.Text(e.Name)
		w.Uint(e.Time)
	case Cut:
		w.Byte(byte(e.Policy))
		w.Uint(e.Time)
		w.Int(len(e.Granted))
		for _, m := range e.Granted {
			w.Int(m)
		}
	case Seal:
		w.Uint(e.Number)
		w.Raw(e.Digest[:])
		w.Uint(e.Size)
		w.Uint(e.Dropped)
		w.Uint(e.Weight)
	case Retire:
		w.Int(e.Member)
	case Term, Restore:
		w.Uint(e.Number)
	}
}

func (e *Entry) readHead(r *wire.Reader) (edits int) {
	*e = Entry{Kind: Kind(r.Upto(uint64(Restore)))}
	if e.Kind <= Salvage {
		e.Member, e.Replica = r.Int(), r.Uint()
	}
	switch e.Kind {
	case Salvage:
		e.Lost, e.Aliases, e.Number = readStretches(r), r.Bytes(), r.Uint()
		fallthrough
	case Edits:
		return int(r.Upto(maxEdits))
	case Confirm:
		e.Cut = r.Uint32()
	case Leave:
		e.Number = r.Upto(1 << 62)
	case Grant:
		e.ID, e.Number, e.Name, e.Time = r.Fixed(), r.Uint(), r.Text(), r.Uint()
	case Cut:
		e.Policy, e.Time, e.Granted = text.Policy(r.Upto(uint64(text.Off))), r.Uint(), wire.List(r, r.Int)
	case Seal:
		e.Number = r.Uint()
		copy(e.Digest[:], r.Raw(len(e.Digest)))
		e.Size, e.Dropped, e.Weight = r.Uint(), r.Uint(), r.Uint()
	case Retire:
		e.Member = r.Int()
	case Term, Restore:
		e.Number = r.Uint()
	}
	return 0
}

func (p Position) write(w *wire.Writer)    { w.Uint(p.Index); w.Uint(p.Term) }
func readPosition(r *wire.Reader) Position { return Position{r.Uint(), r.Uint()} }

func writePositions(w *wire.Writer, list []Position) {
	w.Int(len(list))
	for _, p := range list {
		p.write(w)
	}
}

func readPositions(r *wire.Reader) []Position {
	return wire.List(r, func() Position { return readPosition(r) })
}

// Flags beside an edit's kind.
const (
	flagThrough = 4
	flagNext    = 8 // its stamp follows the previous edit's
)

// writeEdit writes an edit without its replica, and returns the stamp that would follow it.
func writeEdit(w *wire.Writer, e *text.Edit, next text.Stamp) text.Stamp {
	flags := byte(e.Kind & 3)
	if e.Through {
		flags |= flagThrough
	}
	if e.Stamp == next {
		w.Byte(flags | flagNext)
	} else {
		w.Byte(flags)
		w.Uint32(e.Stamp.Cut)
		w.Uint32(e.Stamp.Era)
		w.Uint32(e.Stamp.Tick)
	}
	switch e.Kind {
	case text.Insert:
		writeName(w, e.At, e.Stamp)
		w.Text(e.Text)
	case text.Delete:
		w.Int(len(e.Spans))
		for _, s := range e.Spans {
			writeName(w, s.From, e.Stamp)
			w.Uint32(s.Len)
		}
	case text.Mark:
		writeName(w, e.At, e.Stamp)
		writeName(w, e.End, e.Stamp)
		w.Text(e.Key.Type)
		w.Text(e.Key.Name)
		w.Uint32(e.Key.Since)
		w.Text(e.Value)
	}
	next = e.Stamp
	next.Tick += e.Ticks()
	return next
}

func readEdit(r *wire.Reader, e *text.Edit, next text.Stamp) text.Stamp {
	flags := r.Upto(15)
	*e = text.Edit{Stamp: next, Kind: text.Kind(flags & 3)}
	if flags&flagNext == 0 {
		e.Stamp.Cut, e.Stamp.Era, e.Stamp.Tick = r.Uint32(), r.Uint32(), r.Uint32()
	}
	switch e.Kind {
	case text.Insert:
		e.At, e.Text = readName(r, e.Stamp), r.Text()
	case text.Delete:
		e.Spans = wire.List(r, func() text.Span { return text.Span{From: readName(r, e.Stamp), Len: r.Uint32()} })
	case text.Mark:
		e.At, e.End, e.Through = readName(r, e.Stamp), readName(r, e.Stamp), flags&flagThrough != 0
		e.Key, e.Value = text.Key{Type: r.Text(), Name: r.Text(), Since: r.Uint32()}, r.Text()
	}
	next = e.Stamp
	next.Tick += e.Ticks()
	return next
}

// A name starts with a number whose low two bits give its form.
const (
	byNumber     = iota // 0 is the edge
	byOwn               // so many ticks before the edit, with the same cut, era and replica
	byStamp             // a tick, followed by a cut, an era and a replica
	byOwnEarlier        // as byOwn, followed by how many eras before
)

func writeName(w *wire.Writer, n text.Name, in text.Stamp) {
	switch s := n.Stamp; {
	case s == (text.Stamp{}):
		w.Uint(uint64(n.Number)<<2 + byNumber)
	case s.Cut == in.Cut && s.Replica == in.Replica && s.Era == in.Era:
		w.Uint(uint64(in.Tick-s.Tick)<<2 | byOwn)
	case s.Cut == in.Cut && s.Replica == in.Replica:
		w.Uint(uint64(in.Tick-s.Tick)<<2 | byOwnEarlier)
		w.Uint32(in.Era - s.Era)
	default:
		w.Uint(uint64(s.Tick)<<2 | byStamp)
		w.Uint32(s.Cut)
		w.Uint32(s.Era)
		w.Uint(s.Replica)
	}
}

func readName(r *wire.Reader, in text.Stamp) text.Name {
	v := r.Upto(math.MaxUint32<<2 | 3)
	switch n := uint32(v >> 2); v & 3 {
	case byNumber:
		return text.Name{Number: n}
	case byOwn:
		in.Tick -= n
		return text.Name{Stamp: in}
	case byOwnEarlier:
		in.Tick -= n
		in.Era -= r.Uint32()
		return text.Name{Stamp: in}
	default:
		return text.Name{Stamp: text.Stamp{Tick: n, Cut: r.Uint32(), Era: r.Uint32(), Replica: r.Uint()}}
	}
}
