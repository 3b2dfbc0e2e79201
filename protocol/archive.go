package protocol

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/stetsync/stet/internal/wire"
	"github.com/stetsync/stet/text"
)

// A Segment is consecutive entries of a log: in rows, which are quick to write and join, or packed in columns.
type Segment struct {
	After, Last uint64 // it holds the entries with After < index <= Last
	Packed      bool
	Data        []byte
}

// Append adds the segment's bytes to b.
func (s Segment) Append(b []byte) []byte {
	w := wire.Writer(b)
	w.Uint(s.After)
	w.Uint(s.Last - s.After)
	w.Bool(s.Packed)
	w.Bytes(s.Data)
	return w
}

// DecodeSegment is the inverse of Append. The segment shares b.
func DecodeSegment(b []byte) (Segment, error) {
	r := &wire.Reader{Rest: b}
	s := ReadSegment(r)
	return s, r.Done()
}

// ReadSegment reads what Append wrote.
func ReadSegment(r *wire.Reader) Segment {
	after := r.Upto(1 << 62)
	return Segment{after, after + uint64(r.Int()), r.Bool(), r.Bytes()}
}

// Each calls f on the entries after the given index, until it fails. The entry is only valid during the call.
func (s Segment) Each(after uint64, f func(index uint64, e *Entry) error) error {
	if after >= s.Last {
		return nil
	}
	r, edits, err := s.open()
	if err != nil {
		return err
	}
	var e Entry
	for index := s.After + 1; index <= s.Last; index++ {
		if !s.Packed {
			e.read(&r)
		} else if n := e.readHead(&r); n <= len(edits) {
			e.Edits, edits = edits[:n:n], edits[n:]
		} else {
			r.Require(false)
		}
		if r.Err != nil {
			return r.Err
		}
		if index > after {
			if err := f(index, &e); err != nil {
				return err
			}
		}
	}
	return r.Done()
}

// From returns the entries after an index within the segment, in rows.
func (s Segment) From(after uint64) (Segment, error) {
	if after == s.After && !s.Packed {
		return s, nil
	}
	var rows wire.Writer
	err := s.Each(after, func(_ uint64, e *Entry) error { e.write(&rows); return nil })
	return Segment{After: after, Last: s.Last, Data: rows}, err
}

// packedHeads bounds the heads of one packed segment.
const packedHeads = 64 << 20

var (
	compressor = sync.OnceValue(func() *zstd.Encoder {
		z, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false),
			zstd.WithWindowSize(64<<10), zstd.WithEncoderConcurrency(4))
		return z
	})
	decompressor = sync.OnceValue(func() *zstd.Decoder {
		z, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(packedHeads))
		return z
	})
)

// open returns the rows, or else the entries' heads and all their edits.
func (s Segment) open() (rows wire.Reader, edits []text.Edit, err error) {
	r := wire.Reader{Rest: s.Data}
	if !s.Packed {
		return r, nil, nil
	}
	if rows.Rest, err = decompressor().DecodeAll(r.Bytes(), nil); err == nil {
		edits, err = text.DecodeBatch(r.Rest)
	}
	return rows, edits, err
}

// Pack returns the segment in whichever form is smaller.
func (s Segment) Pack() (Segment, error) {
	if s.Packed || len(s.Data) < 200 {
		return s, nil
	}
	var heads, w wire.Writer
	var edits []text.Edit
	err := s.Each(s.After, func(_ uint64, e *Entry) error {
		e.writeHead(&heads)
		edits = append(edits, e.Edits...)
		return nil
	})
	if err != nil || len(heads) > packedHeads {
		return s, err
	}
	w.Bytes(compressor().EncodeAll(heads, nil))
	w.Raw(text.EncodeBatch(edits))
	if len(w) < len(s.Data) {
		s.Packed, s.Data = true, w
	}
	return s, err
}

// A State is what a log amounts to.
type State struct {
	Ledger  *Ledger
	Doc     *text.Doc
	aliases *aliases
}

func newState() State { return State{NewLedger(), text.New(), new(aliases)} }

// ErrDigest means that a replica's text differed from the service's at a cut.
var ErrDigest = errors.New("the digest of a cut does not match")

// apply folds in the next entry. An edit that the text finds invalid does nothing, on every replica alike.
func (s State) apply(e *Entry) error {
	if e.Kind == Seal && e.Number == s.Ledger.Newest().Index && e.Digest != s.Doc.Digest() {
		return ErrDigest
	}
	if err := s.Ledger.Apply(e); err != nil {
		return err
	}
	s.aliases.follow(e, s.Ledger, s.Doc)
	for i := range e.Edits {
		if err := s.Doc.Apply(e.Edits[i]); err != nil && !errors.Is(err, text.ErrInvalid) {
			return err
		}
	}
	switch e.Kind {
	case Cut:
		kept := s.Ledger.kept()
		_, err := s.Doc.Compact(kept[:len(kept)-1])
		return err
	case Erase:
		s.Doc.Replace(text.New())
	}
	return nil
}

const snapshotMagic = "stet"

// Snapshot returns the logged state as bytes.
func (s State) Snapshot() []byte { return s.wrap(s.Doc.Snapshot()) }

func (s State) wrap(doc []byte) []byte {
	w := append(wire.Writer(snapshotMagic), wire.Version)
	w.Bytes(s.Ledger.Encode())
	w.Bytes(s.aliases.encode())
	w.Raw(doc)
	return w.Sum()
}

// SplitSnapshot returns a snapshot's ledger, and the bytes that text.Load takes.
func SplitSnapshot(snapshot []byte) (*Ledger, []byte, error) {
	s, doc, err := splitSnapshot(snapshot)
	return s.Ledger, doc, err
}

func splitSnapshot(snapshot []byte) (s State, doc []byte, err error) {
	r := wire.Checked(snapshot)
	r.Require(string(r.Raw(len(snapshotMagic))) == snapshotMagic)
	if err := r.Version(); errors.Is(err, ErrVersion) {
		return s, nil, fmt.Errorf("a snapshot cannot be read: %w", err)
	}
	if s.Ledger, err = DecodeLedger(r.Bytes()); err == nil {
		s.aliases, err = readAliases(r.Bytes())
	}
	if err = errors.Join(err, r.Err); err != nil {
		return State{}, nil, fmt.Errorf("not a sound snapshot: %w", err)
	}
	return s, r.Rest, nil
}

// An Archive is a manuscript as it is stored: a snapshot, and the log from there on.
type Archive struct {
	Base     uint64 // the snapshot's index
	Snapshot []byte // empty at the start of the log
	Segments []Segment
}

// Last returns the index at which the archive ends.
func (a Archive) Last() uint64 {
	if n := len(a.Segments); n > 0 {
		return max(a.Base, a.Segments[n-1].Last)
	}
	return a.Base
}

// Size returns the archive's bytes.
func (a Archive) Size() int {
	n := len(a.Snapshot)
	for _, s := range a.Segments {
		n += len(s.Data)
	}
	return n
}

var errStop = errors.New("stop")

// each calls f on the entries with after < index <= last, and fails if any is missing.
func (a Archive) each(after, last uint64, f func(e *Entry) error) error {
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

// At returns the state at an index from Base to Last.
func (a Archive) At(index uint64) (State, error) {
	s := newState()
	if len(a.Snapshot) > 0 {
		var doc []byte
		var err error
		if s, doc, err = splitSnapshot(a.Snapshot); err != nil {
			return s, err
		}
		if s.Doc, err = text.Load(doc); err != nil {
			return s, err
		}
		if !slices.Equal(s.Ledger.kept(), s.Doc.Pins()) {
			return s, errors.New("the snapshot's ledger and text disagree")
		}
	}
	return s, s.Doc.Batch(func() error { return a.each(s.Ledger.Index, index, s.apply) })
}

// ledgerAt is At without the text.
func (a Archive) ledgerAt(index uint64) (ledger *Ledger, err error) {
	ledger = NewLedger()
	if len(a.Snapshot) > 0 {
		if ledger, _, err = SplitSnapshot(a.Snapshot); err != nil {
			return nil, err
		}
	}
	return ledger, a.each(ledger.Index, index, ledger.Apply)
}

// Compact does the work of the cut at the given index. It returns the archive that replaces this one, and the Seal to
// log once that is saved. The new snapshot is loaded again and compared first, since a cut cannot be undone.
func (a Archive) Compact(index uint64) (next Archive, seal Entry, stats text.Stats, err error) {
	s, err := a.At(index)
	if err != nil {
		return a, seal, stats, err
	}
	return a.restartFrom(s)
}

// CompactErased is Compact for the index of an Erase. It never loads the text, so it works even if that cannot be done.
func (a Archive) CompactErased(index uint64) (next Archive, seal Entry, stats text.Stats, err error) {
	ledger, err := a.ledgerAt(index)
	if err == nil && ledger.Origin != index {
		err = fmt.Errorf("entry %d is not an Erase", index)
	}
	if err != nil {
		return a, seal, stats, err
	}
	return a.restartFrom(State{ledger, text.New(), new(aliases)})
}

// restartFrom replaces the archive, up to where a state stands, with that state's snapshot.
func (a Archive) restartFrom(s State) (next Archive, seal Entry, stats text.Stats, err error) {
	index := s.Ledger.Index
	next = Archive{Base: index, Snapshot: s.wrap(s.Doc.SnapshotSmall())}
	again, err := next.At(index)
	if err != nil || again.Doc.Digest() != s.Doc.Digest() || again.Doc.Text() != s.Doc.Text() {
		return a, seal, stats, errors.Join(errors.New("the new snapshot does not load as it was written"), err)
	}
	var rest wire.Writer
	if err := a.each(index, a.Last(), func(e *Entry) error { e.write(&rest); return nil }); err != nil {
		return a, seal, stats, err
	}
	packed, err := Segment{After: index, Last: a.Last(), Data: rest}.Pack()
	next.Segments = []Segment{packed}
	dropped := max(0, a.Size()-len(a.Snapshot)-len(packed.Data))
	seal = Entry{
		Kind: Seal, Number: index, Digest: s.Doc.Digest(),
		Size: uint64(len(next.Snapshot)), Dropped: uint64(dropped), Weight: uint64(s.Doc.Weight()),
	}
	return next, seal, s.Doc.Stats(), err
}

// Restored returns an archive from a backup, and its ledger, as they are to be served. They end with a Restore, which
// depends on nothing else, so that restoring can be repeated.
func (a Archive) Restored(l *Ledger) (Archive, *Ledger) {
	if l.Erased {
		return a, l
	}
	e, next := &Entry{Kind: Restore, Number: restoreTerm(l.Position())}, l.Clone()
	var rows wire.Writer
	e.write(&rows)
	_ = next.Apply(e) // it fits any ledger
	a.Segments = append(slices.Clip(a.Segments), Segment{After: l.Index, Last: next.Index, Data: rows})
	return a, next
}

func restoreTerm(after Position) uint64 { return replicaID(after.Term, after.Index) | 1 }

// Encode returns the archive as bytes.
func (a Archive) Encode() []byte {
	var w wire.Writer
	a.write(&w)
	return w
}

// DecodeArchive is the inverse of Encode. The archive shares b.
func DecodeArchive(b []byte) (Archive, error) {
	r := &wire.Reader{Rest: b}
	a := readArchive(r)
	return a, r.Done()
}

func (a Archive) write(w *wire.Writer) {
	w.Uint(a.Base)
	w.Bytes(a.Snapshot)
	w.Int(len(a.Segments))
	for _, s := range a.Segments {
		*w = s.Append(*w)
	}
}

func readArchive(r *wire.Reader) Archive {
	return Archive{r.Uint(), r.Bytes(), wire.List(r, func() Segment { return ReadSegment(r) })}
}
