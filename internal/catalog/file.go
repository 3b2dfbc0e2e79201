package catalog

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/stetsync/stet/internal/flaw"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/wire"
)

// A File is a manuscript's own log in the store. Each write to it is a manuscriptlog.StoredLog: the entries since the write
// before, or else a snapshot and all since, which makes the earlier writes needless. A write ends with a head, and
// counts only if that is there; if it is large, chunks come first. Only saved entries are ever written, so even
// a stale owner writes nothing wrong, and the conditional append keeps the writes in one line.
//
// A snapshot's write, or the first after a restore, may start with one more chunk, which its head does not claim, and which holds its extras.
type File struct {
	store store.Store
	log   store.Log
}

const (
	kindChunk = 0 // the first byte of a record; that of a head is its format

	inlineBytes  = 16 << 10 // a larger write goes in chunks, so that reading a head stays cheap
	chunkBytes   = 256 << 10
	isDated      = 1 << 20 // is added to a head's number of chunks if its time follows
	keepsHistory = 1 << 19 // likewise, if History.IsKept; only with isDated
	listsDates   = 1 << 18 // likewise, if the dates of its write follow the time

	// A larger ledger does not fit in a head, with its dates. The head then has none, and its write starts with the ledger.
	maxHeadLedger = store.MaxRecord - inlineBytes - 64
)

// A Head describes a file.
type Head struct {
	End     store.Pos // of the file; chunks of an unfinished write may lie between the head and this
	Start   uint64    // the first record that is needed
	Stored  int       // bytes from there on
	Base    uint64    // the index of its snapshot
	Ledger  *manuscriptlog.Ledger
	Changed uint64 // in Unix seconds, when its last change was saved; 0 if an old backup or release has not said
	Extras         // only reading the whole file finds them, but a write takes its Dates from here

	LedgerBytes int // of Stored, that this head's ledger takes

	chunks int // before it, that hold its write
	inline []byte

	listed         []byte // the dates of its write, or nil
	isDatedByWrite bool   // it is of format 6 or earlier, so Changed is the time of a write, up to 40 s after the change
}

// The Extras of a snapshot are what the service knows beyond its ledger. It can do without them.
type Extras struct {
	// NotedFrom is nil, or an older cut than the snapshot's. The cuts since have noted every reference to an image that they dropped.
	NotedFrom *uint32
	Past      manuscriptlog.Past // empty unless the ledger NeedsPast
	History                      // the heads say whether it IsKept, and have the dates; a restore into format 6 stored those here
}

// encode returns their chunk, or nil if there are none.
func (x Extras) encode() []byte {
	hasHistory := len(x.Authors) > 0
	if x.NotedFrom == nil && x.Past.IsEmpty() && !hasHistory {
		return nil
	}
	w := wire.Writer{kindChunk}
	w.Uint32(*cmp.Or(x.NotedFrom, new(uint32(manuscriptlog.NoCut))))
	if !x.Past.IsEmpty() || hasHistory {
		x.Past.Write(&w)
	}
	if hasHistory {
		History{Authors: x.Authors, IsKept: true}.Write(&w)
	}
	return w
}

// FileOf returns the file of a manuscript.
func FileOf(s store.Store, name string) File {
	return File{s, store.Log{Kind: store.Manuscript, Name: name}}
}

// Name returns the name of the file's manuscript.
func (f File) Name() string { return f.log.Name }

// ErrDamagedFile means that a manuscript's file makes no sense, so that trying again will not help.
var ErrDamagedFile = errors.New("the manuscript's file is damaged")

func decodeHead(b []byte) (h Head, err error) {
	r := wire.Reader{Rest: b}
	r.Require(r.Version() == nil)
	h.Start, h.Base, h.Stored, h.chunks = r.Uint(), r.Uint(), int(r.Upto(1<<50))+len(b), r.Int()
	if flags := h.chunks; flags&isDated != 0 {
		h.chunks, h.IsKept, h.Changed = flags&^(isDated|keepsHistory|listsDates), flags&keepsHistory != 0, r.Uint()
		if flags&listsDates != 0 {
			h.listed = r.Bytes()
		}
	}
	h.isDatedByWrite = r.Format <= 6
	if ledger := r.Bytes(); len(ledger) > 0 || h.chunks == 0 || r.Err != nil {
		h.Ledger, err = manuscriptlog.DecodeLedger(ledger)
		h.LedgerBytes = len(ledger)
	}
	h.inline = r.Rest
	if err != nil {
		err = fmt.Errorf("%w: %w", ErrDamagedFile, err)
	}
	return h, err
}

func isHead(r store.Record) bool { return len(r.Data) > 0 && wire.CheckVersion(int(r.Data[0])) == nil }

// Head reads the file's last head.
func (f File) Head(ctx context.Context) (Head, error) {
	last, err := f.store.Last(ctx, f.log)
	if err != nil || last.Number == 0 {
		return Head{Ledger: manuscriptlog.NewLedger()}, err
	}
	if isHead(last) {
		if h, err := decodeHead(last.Data); err != nil || h.Ledger != nil {
			h.End, h.inline, h.listed = last.Pos, nil, nil
			return h, err
		}
	}
	h, _, err := f.Read(ctx)
	return h, err
}

// Read returns the whole manuscript.
func (f File) Read(ctx context.Context) (Head, manuscriptlog.StoredLog, error) {
	records, err := f.store.Read(ctx, f.log, 0)
	if err != nil {
		return Head{}, manuscriptlog.StoredLog{}, err
	}
	return decodeFile(records)
}

// ReadFile returns the manuscript that the records of its file hold.
func ReadFile(records []store.Record) (manuscriptlog.StoredLog, error) {
	_, a, err := decodeFile(records)
	return a, err
}

func decodeFile(records []store.Record) (h Head, a manuscriptlog.StoredLog, err error) {
	h.Ledger = manuscriptlog.NewLedger()
	if len(records) == 0 {
		return h, a, nil
	}
	for _, r := range records {
		if err := CheckVersion(r.Data); err != nil {
			return h, a, fmt.Errorf("record %d: %w", r.Number, err)
		}
	}
	for i, r := range slices.Backward(records) {
		if isHead(r) {
			if h, err = decodeHead(r.Data); err == nil && h.Ledger == nil {
				h, err = gather(records[:i+1])
			}
			break
		}
	}
	h.End, h.inline, h.listed = records[len(records)-1].Pos, nil, nil
	if err != nil || records[0].Number > max(h.Start, 1) {
		return h, a, cmp.Or(err, fmt.Errorf("%w: its start is missing", ErrDamagedFile))
	}
	var before *manuscriptlog.Ledger
	isKept := h.IsKept
	for i, r := range records {
		if r.Number < h.Start || !isHead(r) {
			continue
		}
		head, write, err := assemble(records[:i+1])
		if err != nil {
			return h, a, fmt.Errorf("%w: record %d: %w", ErrDamagedFile, r.Number, err)
		}
		if len(write.Snapshot) > 0 || before == nil {
			a, h.Extras, before = write, readExtras(records[:i+1], h.Start), nil
		} else {
			a.Segments = append(a.Segments, write.Segments...)
		}
		h.noteWrite(before, head)
		before = head.Ledger
	}
	h.IsKept = isKept
	return h, a, nil
}

// readExtras returns what the file's first record says, if the snapshot whose head is the last record has not claimed it.
func readExtras(records []store.Record, start uint64) (x Extras) {
	h, _ := decodeHead(records[len(records)-1].Data)
	i := len(records) - 2 - h.chunks
	if i < 0 || records[i].Number != start {
		return Extras{}
	}
	r := wire.Reader{Rest: records[i].Data}
	r.Require(r.Byte() == kindChunk)
	if cut := r.Uint32(); cut != manuscriptlog.NoCut {
		x.NotedFrom = &cut
	}
	if r.More() {
		x.Past = manuscriptlog.ReadPast(&r)
	}
	if r.More() {
		x.History = ReadHistory(&r)
	}
	if r.Done() != nil {
		return Extras{}
	}
	return x
}

// assemble returns the head that is the last record, and its write.
func assemble(records []store.Record) (h Head, a manuscriptlog.StoredLog, err error) {
	if h, err = gather(records); err == nil {
		a, err = manuscriptlog.DecodeStoredLog(h.inline)
	}
	return h, a, err
}

// gather returns the head that is the last record, with its ledger, and with all of its write inline.
func gather(records []store.Record) (Head, error) {
	last := len(records) - 1
	h, err := decodeHead(records[last].Data)
	if err != nil || h.chunks > last {
		return h, cmp.Or(err, fmt.Errorf("%w: its chunks are missing", ErrDamagedFile))
	}
	for _, chunk := range records[last-h.chunks : last] {
		h.inline = append(slices.Clip(h.inline), chunk.Data[min(1, len(chunk.Data)):]...)
	}
	if h.Ledger == nil {
		r := wire.Reader{Rest: h.inline}
		ledger := r.Bytes()
		h.LedgerBytes = len(ledger)
		if h.Ledger, err = manuscriptlog.DecodeLedger(ledger); err != nil {
			return h, fmt.Errorf("%w: %w", ErrDamagedFile, err)
		}
		h.inline = r.Rest
	}
	return h, nil
}

// Write adds a stored log that ends where the ledger does. Call AddDates first.
func (f File) Write(ctx context.Context, h Head, a manuscriptlog.StoredLog, ledger *manuscriptlog.Ledger) (_ Head, err error) {
	if len(a.Snapshot) > 0 {
		chunk := h.Extras.encode()
		h.Start, h.Base, h.Stored = h.End.Number+1, a.Base, len(chunk)
		if chunk != nil {
			if h.End, err = f.store.Append(ctx, f.log, h.End, chunk); err != nil {
				return h, err
			}
		}
	}
	flags, dates := h.encodeDates(a)
	h.Extras = Extras{History: History{IsKept: h.IsKept}} // a head stays in memory
	inline, chunks := a.Encode(), 0
	headLedger := ledger.Encode()
	if h.LedgerBytes = len(headLedger); h.LedgerBytes+len(dates) > maxHeadLedger {
		var w wire.Writer
		w.Bytes(headLedger)
		inline, headLedger = append(w, inline...), nil
	}
	if len(inline) > inlineBytes {
		for chunk := range slices.Chunk(inline, chunkBytes) {
			if h.End, err = f.store.Append(ctx, f.log, h.End, append([]byte{kindChunk}, chunk...)); err != nil {
				return h, err
			}
			h.Stored = h.Stored + len(chunk) + 1
			chunks++
		}
		inline = nil
	}
	w := wire.Writer{wire.Version}
	w.Uint(h.Start)
	w.Uint(h.Base)
	w.Int(h.Stored)
	w.Int(chunks | flags)
	w.Raw(dates)
	w.Bytes(headLedger)
	w.Raw(inline)
	h.Stored += len(w)
	h.Ledger = ledger
	h.End, err = f.store.Append(ctx, f.log, h.End, w)
	return h, err
}

// encodeDates returns what is added to the number of chunks in the head of a write, and what follows that.
func (h Head) encodeDates(a manuscriptlog.StoredLog) (flags int, w wire.Writer) {
	if len(a.Snapshot) == 0 && h.Ledger != nil {
		h.Dates = h.Dates.After(h.Ledger.Index) // earlier heads have the rest
	}
	if h.IsKept {
		flags |= keepsHistory
	}
	if len(h.Dates) > 0 && !h.impliesDates(a) {
		flags |= listsDates
	}
	if flags != 0 || h.Changed > 0 {
		flags |= isDated
		w.Uint(h.Changed)
	}
	if flags&listsDates != 0 {
		var listed wire.Writer
		h.Dates.Write(&listed)
		w.Bytes(listed)
	}
	return flags, w
}

// Replace writes a snapshot, reads it back, and only then discards what came before.
func (f File) Replace(ctx context.Context, old Head, a manuscriptlog.StoredLog, ledger *manuscriptlog.Ledger) (Head, error) {
	if flaw.Planted(flaw.EarlyTrim) {
		_ = f.store.Trim(ctx, f.log, old.End.Number, old.End)
	}
	h, err := f.Write(ctx, old, a, ledger)
	if err != nil {
		return h, err
	}
	records, err := f.store.Read(ctx, f.log, h.Start)
	n := int(h.End.Number - h.Start + 1)
	if err != nil || len(records) < n || records[n-1].Pos != h.End {
		return h, errors.Join(errors.New("the new snapshot cannot be read back"), err)
	}
	if _, back, err := assemble(records[:n]); err != nil || !bytes.Equal(back.Encode(), a.Encode()) {
		return h, errors.Join(errors.New("the new snapshot reads back changed"), err)
	}
	return h, f.Trim(ctx, h)
}

// Trim discards the records that a head no longer needs.
func (f File) Trim(ctx context.Context, h Head) error {
	return f.store.Trim(ctx, f.log, h.Start, h.End)
}

// ErrErased means that a manuscript was deleted, or its text discarded, while somebody was working on it.
var ErrErased = errors.New("the manuscript has been deleted, or its text discarded, meanwhile")

// CheckOrigin fails with ErrErased if the file has an Erase after the given one. If it has none, no versions or images
// have been cleared since then.
func (f File) CheckOrigin(ctx context.Context, origin uint64) error {
	h, err := f.Head(ctx)
	if err == nil && h.Ledger.Origin > origin {
		return ErrErased
	}
	return err
}
