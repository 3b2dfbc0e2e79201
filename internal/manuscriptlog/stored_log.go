package manuscriptlog

import (
	"errors"
	"fmt"
	"slices"

	"github.com/stetsync/stet/internal/wire"
	"github.com/stetsync/stet/text"
)

// A StoredLog is a manuscript as it is stored: a snapshot, and the log from there on.
type StoredLog struct {
	Base     uint64 // the snapshot's index
	Snapshot []byte // empty at the start of the log
	Segments []Segment
}

// Last returns the index at which the stored log ends.
func (a StoredLog) Last() uint64 {
	if n := len(a.Segments); n > 0 {
		return max(a.Base, a.Segments[n-1].Last)
	}
	return a.Base
}

// Size returns the stored log's bytes.
func (a StoredLog) Size() int {
	n := len(a.Snapshot)
	for _, s := range a.Segments {
		n += len(s.Data)
	}
	return n
}

// With returns the stored log with a later segment added, unless it has all of that.
func (a StoredLog) With(tail Segment) StoredLog {
	if tail.Last > a.Last() {
		a.Segments = append(slices.Clip(a.Segments), tail)
	}
	return a
}

var errStop = errors.New("stop")

// Each calls f on the entries with after < index <= last, and fails if any is missing.
func (a StoredLog) Each(after, last uint64, f func(e *Entry) error) error {
	for _, s := range a.Segments {
		if after >= last || s.After > after {
			break
		}
		err := s.Each(after, func(index uint64, e *Entry) error {
			if index > last {
				return errStop
			}
			after = index
			return f(e)
		})
		if err != nil && err != errStop {
			return err
		}
	}
	if after != last {
		return fmt.Errorf("%w: entry %d is missing", errBrokenLog, after+1)
	}
	return nil
}

// Follow returns a laptop's state at an index from Base to Last. The service uses At.
func (a StoredLog) Follow(index uint64) (State, error) {
	s, err := a.Load()
	if err != nil {
		return s, err
	}
	return s, s.Follow(a, index)
}

// Load returns a laptop's state at Base.
func (a StoredLog) Load() (State, error) {
	if len(a.Snapshot) == 0 {
		return NewState(), nil
	}
	return LoadSnapshot(a.Snapshot)
}

// LedgerAt is At without the text.
func (a StoredLog) LedgerAt(index uint64) (ledger *Ledger, err error) {
	if ledger, _, err = a.start(); err != nil {
		return nil, err
	}
	return ledger, a.Each(ledger.Index, index, ledger.Apply)
}

// Compact does the work of the checkpoint at the given index. It returns the stored log that replaces this one, and the Seal to
// log once that is saved. The new snapshot is loaded again and compared first, since a cut cannot be undone.
func (a StoredLog) Compact(index uint64) (next StoredLog, seal Entry, stats text.Stats, err error) {
	w, err := a.wholeWith(index, packing{at: index})
	if err != nil {
		return a, seal, stats, err
	}
	return a.restartFrom(w)
}

// CompactErased is Compact for the index of an Erase. It never loads the text, so it works even if that cannot be done.
func (a StoredLog) CompactErased(index uint64) (next StoredLog, seal Entry, stats text.Stats, err error) {
	ledger, err := a.LedgerAt(index)
	if err == nil && ledger.Origin != index {
		err = fmt.Errorf("entry %d is not an Erase", index)
	}
	if err != nil {
		return a, seal, stats, err
	}
	return a.restartFrom(&whole{ledger: ledger, doc: text.New()})
}

// restartFrom replaces the stored log, up to where a state stands, with that state's snapshot.
func (a StoredLog) restartFrom(w *whole) (next StoredLog, seal Entry, stats text.Stats, err error) {
	packed, err := w.pack()
	if err != nil {
		return a, seal, stats, err
	}
	if next, err = a.between(w.ledger.Index, a.Last(), packed.Snapshot); err != nil {
		return a, seal, stats, err
	}
	dropped := max(0, a.Size()-len(a.Snapshot)-len(next.Segments[0].Data))
	seal = Entry{Kind: Seal, Number: next.Base, Digest: w.digest(), Size: uint64(len(packed.Snapshot)), Dropped: uint64(dropped), Loose: packed.Loose}
	seal.Weight, err = w.weight(packed.Weights)
	seal.LeastText = min(w.leastText(packed.Stats), seal.Weight)
	return next, seal, packed.Stats, err
}

// between returns a stored log of a snapshot at some index, and of this one's later entries up to the last.
func (a StoredLog) between(index, last uint64, snapshot []byte) (StoredLog, error) {
	rest := Segment{After: index, Last: index}
	err := a.Each(index, last, func(e *Entry) error {
		rest.Add(e)
		return nil
	})
	if err == nil {
		rest, err = rest.Pack()
	}
	return StoredLog{index, snapshot, []Segment{rest}}, err
}

// Encode returns the stored log as bytes.
func (a StoredLog) Encode() []byte {
	var w wire.Writer
	a.Write(&w)
	return w
}

// DecodeStoredLog is the inverse of Encode. The stored log shares b.
func DecodeStoredLog(b []byte) (StoredLog, error) {
	r := &wire.Reader{Rest: b}
	a := ReadStoredLog(r)
	return a, r.Done()
}

// Write appends the stored log to w.
func (a StoredLog) Write(w *wire.Writer) { a.writeFor(w, len(a.Segments)) }

// EncodeOpen returns an encoding that one more segment's must follow, and the snapshot within it.
func (a StoredLog) EncodeOpen() (encoded, snapshot []byte) {
	w := make(wire.Writer, 0, a.Size()+32*(len(a.Segments)+1))
	end := a.writeFor(&w, len(a.Segments)+1)
	return w, w[end-len(a.Snapshot) : end]
}

// writeFor writes the start of a stored log of so many segments, and returns where its snapshot ends.
func (a StoredLog) writeFor(w *wire.Writer, segments int) (end int) {
	w.Uint(a.Base)
	w.Bytes(a.Snapshot)
	end = len(*w)
	w.Int(segments)
	for _, s := range a.Segments {
		*w = s.Append(*w)
	}
	return end
}

// ReadStoredLog reads what Write wrote.
func ReadStoredLog(r *wire.Reader) StoredLog {
	return StoredLog{r.Uint(), r.Bytes(), wire.List(r, func() Segment { return ReadSegment(r) })}
}
