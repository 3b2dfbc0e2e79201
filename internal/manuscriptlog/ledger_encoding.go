package manuscriptlog

import (
	"github.com/stetsync/stet/internal/wire"
	"github.com/stetsync/stet/text"
)

// Encode returns the ledger as bytes. A cut that may be NoCut is written plus one, so that NoCut is 0.
func (l *Ledger) Encode() []byte {
	var w wire.Writer
	put := func(values ...uint64) {
		for _, v := range values {
			w.Uint(v)
		}
	}
	put(l.Index, l.Checkpoint, l.Sealed, l.Origin, uint64(l.Erasures), uint64(l.Edited+1), l.Weight)
	put(l.Window.Edits, l.Window.Typed, l.Window.Deleted, l.Window.Marks, l.Window.Weight)
	w.Flags(l.Erased, l.Recovery.Open)
	w.Int(len(l.ended))
	for _, b := range l.ended {
		put(uint64(b.id), b.shared, b.last, uint64(b.cut))
		b.terms.write(&w)
	}
	if len(l.ended) > 0 {
		put(uint64(l.Branch), l.Adopted, l.Recovery.Start, uint64(l.Recovery.Adoptions))
		l.Recovery.Reached.Write(&w)
	}
	l.terms.write(&w)
	w.Int(len(l.Pins))
	for _, p := range l.Pins {
		put(uint64(p.Cut), uint64(p.ID), uint64(p.Era), p.Index, p.End, p.Time)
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
		put(uint64(m.Held+1), uint64(m.Granted+1), m.Seen, uint64(m.Expiry), m.Count)
		put(uint64(m.Last.Cut), uint64(m.Last.Era), m.Last.Replica, uint64(m.Last.Tick), m.Ask, uint64(m.releasedUnder))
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
	l := &Ledger{
		Index: r.Uint(), Checkpoint: r.Uint(), Sealed: r.Uint(), Origin: r.Uint(), Erasures: r.Uint32(),
		Edited: r.Uint32() - 1, Weight: r.Uint(),
		Window: Window{r.Uint(), r.Uint(), r.Uint(), r.Uint(), r.Uint()},
	}
	r.Flags(&l.Erased, &l.Recovery.Open)
	l.ended = wire.List(r, func() branch {
		return branch{id: r.Uint32(), shared: r.Uint(), last: r.Uint(), cut: r.Uint32(), terms: readTimeline(r)}
	})
	if len(l.ended) > 0 {
		l.Branch, l.Adopted, l.Recovery.Start, l.Recovery.Adoptions = r.Uint32(), r.Uint(), r.Uint(), r.Uint32()
		l.Recovery.Reached = ReadPlace(r)
	}
	l.terms = readTimeline(r)
	l.Pins = wire.List(r, func() Pin { return Pin{r.Uint32(), r.Uint32(), r.Uint32(), r.Uint(), r.Uint(), r.Uint()} })
	var last Sample
	l.Samples = wire.List(r, func() Sample {
		last = Sample{uint64(uint32(last.Time) + r.Uint32()), r.Uint(), last.Uncompacted + r.Uint()}
		return last
	})
	l.Members = wire.List(r, func() Member {
		return Member{
			ID: r.Fixed(), Name: r.Text(), Held: r.Uint32() - 1, Granted: r.Uint32() - 1, Seen: r.Uint(), Expiry: r.Uint32(), Count: r.Uint(),
			Last: text.Stamp{Cut: r.Uint32(), Era: r.Uint32(), Replica: r.Uint(), Tick: r.Uint32()}, Ask: r.Uint(), releasedUnder: r.Uint32(),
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

func (t timeline) write(w *wire.Writer) {
	w.Int(len(t))
	for _, start := range t {
		start.Write(w)
	}
}

func readTimeline(r *wire.Reader) timeline {
	return wire.List(r, func() Position { return ReadPosition(r) })
}
