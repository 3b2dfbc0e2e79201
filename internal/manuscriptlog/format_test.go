package manuscriptlog

import (
	"errors"
	"reflect"
	"slices"
	"testing"

	"github.com/stetsync/stet/internal/wire"
	"github.com/stetsync/stet/internal/wire/golden"
	"github.com/stetsync/stet/text"
)

// The samples are spelled out here, so that only a change of format can change their bytes.

func stamp(cut, tick uint32, replica uint64) text.Stamp {
	return text.Stamp{Cut: cut, Era: 1 + tick/12, Tick: tick, Replica: replica}
}

func rowsOf(after uint64, entries ...Entry) Segment {
	rows := Segment{After: after, Last: after}
	for _, e := range entries {
		rows.Add(&e)
	}
	return rows
}

func sampleEntries() []Entry {
	own, other := text.Name{Stamp: stamp(3, 10, 7)}, text.Name{Stamp: stamp(2, 4, 8)}
	edits := []text.Edit{
		{Stamp: stamp(3, 10, 7), Kind: text.Insert, At: text.Name{Number: 5}, Text: "é😀"},
		{Stamp: stamp(3, 12, 7), Kind: text.Mark, End: own, Through: true, Key: text.Key{Type: "comment", Name: "c", Since: 2}, Value: "true"},
		{Stamp: stamp(3, 20, 7), Kind: text.Delete, Spans: []text.Span{{From: other, Len: 6}, {From: own, Len: 1}}},
	}
	entries := []Entry{
		{Kind: Edits, Member: 1, Replica: 7, Edits: edits},
		{Kind: Confirm, Member: 1, Replica: 7, Cut: 3},
		{Kind: Leave, Member: 1, Replica: 7, Number: 9},
		{Kind: Fallback, Member: 1, Replica: 7},
		{Kind: Grant, ID: 11, Number: 12, Name: "Ann", Time: 13, Cut: 3, Expiry: 60},
		{Kind: Cut, Policy: text.Off, Time: 14, Granted: []int{0, 1}},
		{Kind: Seal, Number: 15, Digest: text.Digest{1, 15: 2}, Size: 16, Dropped: 17, Weight: 18},
		{Kind: Retire, Member: 1},
		{Kind: Term, Number: 19},
		{Kind: Erase},
		{Kind: Revive},
		{Kind: BackupBegin, Cut: 20, Time: 21},
		{Kind: BackupEnd, Cut: 20},
		{Kind: Restore, ID: 22, Number: 23},
		{Kind: Adopt, Snapshot: []byte("snapshot")},
		{Kind: EndRecovery},
	}
	return append(entries, slices.Repeat(entries[4:7], 3)...) // enough to be worth packing
}

func TestFormatOfEntries(t *testing.T) {
	entries := sampleEntries()
	rows := rowsOf(40, entries...)
	golden.Same(t, "rows", rows.Append(nil))

	// A compressor may change what it writes, so this one is only read.
	packed, _ := rows.Pack()
	for _, b := range append(golden.All(t, "rows", rows.Append(nil)), golden.All(t, "packed", packed.Append(nil))...) {
		var read []Entry
		err := ReadSegment(&wire.Reader{Rest: b}).Each(0, func(_ uint64, e *Entry) error {
			read = append(read, *e)
			read[len(read)-1].Edits = append([]text.Edit(nil), e.Edits...)
			return nil
		})
		if err != nil || !packed.Packed || !reflect.DeepEqual(read, entries) {
			t.Errorf("%x reads as %+v: %v", b, read, err)
		}
	}
}

func sampleLedger() *Ledger {
	return &Ledger{
		Index: 1, Checkpoint: 5, Sealed: 2, Origin: 3, Edited: 4, Weight: 11, Erased: true, Erasures: 38,
		Window: Window{Edits: 6, Typed: 7, Deleted: 8, Marks: 9, Weight: 10},
		Branch: 39, Adopted: 40, ended: []branch{{id: 41, shared: 42, last: 43, cut: 51, terms: timeline{{52, 53}}}},
		Recovery: Recovery{Open: true, Reached: Place{Position{44, 45}, 46, 47}, Start: 48, Adoptions: 49},
		terms:    []Position{{Index: 12, Term: 13}},
		Pins:     []Pin{{Cut: 14, Era: 15, Index: 16, End: 17, Time: 18, ID: 36}},
		Samples:  []Sample{{Time: 19, Stored: 20, Uncompacted: 21}, {Time: 50, Stored: 22, Uncompacted: 60}},
		Members: []Member{{
			ID: 23, Name: "Ann", Held: 24, Granted: NoCut, Seen: 26, Expiry: 25, Count: 27, Last: stamp(28, 29, 0), Ask: 30,
			releasedUnder: 37,
			writers:       []writer{{replica: 31, first: 32, sum: addToSum(33, text.Edit{Stamp: stamp(1, 2, 3), Text: "x"})}},
			countsAtCuts:  []countAtCut{{cut: 34, count: 35}},
		}},
	}
}

func TestFormatOfALedger(t *testing.T) {
	l := sampleLedger()
	golden.Same(t, "ledger", l.Encode())
	for _, sample := range golden.All(t, "ledger", l.Encode()) {
		if read, err := DecodeLedger(sample); err != nil || !reflect.DeepEqual(read, l) {
			t.Errorf("it reads as %+v: %v", read, err)
		}
	}
}

// largeLedger has a thousand laptops that each looked once, after a cut of their own.
func largeLedger() *Ledger {
	l := NewLedger()
	_ = l.Apply(&Entry{Kind: Term, Number: 7})
	for i := range 1000 {
		id, now := uint64(i+1)*0x9E3779B97F4A7C15, uint64(1_800_000_000+3600*i)
		_ = l.Apply(&Entry{Kind: Grant, ID: id, Number: 1<<24 + 1, Name: "visitor", Cut: uint32(i), Time: now})
		_ = l.Apply(&Entry{Kind: Confirm, Member: i, Replica: id>>11 | 1, Cut: uint32(i)})
		_ = l.Apply(&Entry{Kind: Cut, Time: now + 3600})
	}
	return l
}

func TestALargeLedgerTakesLittleMoreThanItsIDs(t *testing.T) {
	l := largeLedger()
	l.Members = append(l.Members, sampleLedger().Members...)
	for _, b := range append(golden.All(t, "large-ledger", l.Encode()), l.Encode()) {
		if read, err := DecodeLedger(b); err != nil || !reflect.DeepEqual(read, l) || len(b) > 16*len(l.Members) {
			t.Errorf("%d bytes read differently, or: %v", len(b), err)
		}
	}
}

func TestASnapshotOfAnotherVersionIsRefused(t *testing.T) {
	snapshot := NewState().Snapshot()
	snapshot[len(snapshotMagic)] = wire.Version + 1
	if _, _, err := SplitSnapshot(wire.Writer(snapshot[:len(snapshot)-4]).Sum()); !errors.Is(err, wire.ErrVersion) {
		t.Error(err)
	}
}
