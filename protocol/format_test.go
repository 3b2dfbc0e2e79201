package protocol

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
	d := disk{rows: Segment{After: after, Last: after}}
	for _, e := range entries {
		d.record(&e)
	}
	return d.rows
}

var sampleLost = []Stretch{{Of: 1, After: 2, Last: 3, Proof: 4}}

var sampleAliases = aliasList{
	{space: space{numbers, 1, 2, 3}, first: 4, n: 5, to: text.Name{Number: 1}, guessed: true},
	{space: space{numbers, 1, 2, 3}, first: 9, n: 6, dropped: true},
	{space: space{ticks, 7, 8, 0}, first: 10, n: 1, to: text.Name{Stamp: text.Stamp{Cut: 3, Tick: 10, Replica: 7}}},
	{space: space{since, 11, 12, 0}, n: 1, to: text.Name{Stamp: text.Stamp{Cut: 3, Tick: 11, Replica: 7}}},
}

func TestFormatOfAliases(t *testing.T) {
	data := sampleAliases.encode(100)[0]
	if read := decodeAliases(data); !slices.Equal(read, sampleAliases) {
		t.Errorf("they read as %v", read)
	}
	kept := &aliases{forgotten: 3}
	kept.keep(page{cut: 1, time: 2, restored: true, data: data}, 4)
	golden.Same(t, "page", data)
	if read, err := readAliases(golden.Sample(t, "aliases", kept.encode())); err != nil || !reflect.DeepEqual(read, kept) {
		t.Errorf("they read as %v: %v", read, err)
	}
}

func TestFormatOfEntries(t *testing.T) {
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
		{Kind: Salvage, Member: 1, Replica: 7, Lost: sampleLost, Aliases: sampleAliases.encode(100)[0], Number: 2, Edits: edits[:1]},
		{Kind: Grant, ID: 11, Number: 12, Name: "Ann", Time: 13},
		{Kind: Cut, Policy: text.Off, Time: 14, Granted: []int{0, 1}},
		{Kind: Seal, Number: 15, Digest: text.Digest{1, 15: 2}, Size: 16, Dropped: 17, Weight: 18},
		{Kind: Retire, Member: 1},
		{Kind: Term, Number: 19},
		{Kind: Erase},
		{Kind: Revive},
		{Kind: Restore, Number: 20},
	}
	entries = append(entries, slices.Repeat(entries[4:7], 3)...) // enough to be worth packing
	rows := rowsOf(40, entries...)
	golden.Same(t, "rows", rows.Append(nil))

	// A compressor may change what it writes, so this one is only read.
	packed, _ := rows.Pack()
	for _, b := range [][]byte{rows.Append(nil), golden.Sample(t, "packed", packed.Append(nil))} {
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

func TestFormatOfALedger(t *testing.T) {
	l := &Ledger{
		Index: 1, Sealed: 2, Origin: 3, Edited: 4, Window: Window{Edits: 6, Typed: 7, Deleted: 8, Marks: 9, Weight: 10}, Weight: 11, Erased: true,
		terms: []Position{{Index: 12, Term: 13}}, restored: sampleLost,
		Pins:    []Pin{{Cut: 14, Era: 15, Index: 16, End: 17, Time: 18, Key: 36}},
		Samples: []Sample{{Time: 19, Stored: 20, Uncompacted: 21}, {Time: 50, Stored: 22, Uncompacted: 60}},
		Members: []Member{{
			ID: 23, Name: "Ann", Held: 24, Granted: NoCut, Seen: 26, Count: 27, Last: stamp(28, 29, 0), wrote: 37, ask: 30,
			writers: []writer{{replica: 31, first: 32, sum: addToSum(33, text.Edit{Stamp: stamp(1, 2, 3), Text: "x"})}},
			tallies: []tally{{cut: 34, count: 35}},
		}},
	}
	golden.Same(t, "ledger", l.Encode())
	if read, err := DecodeLedger(l.Encode()); err != nil || !reflect.DeepEqual(read, l) {
		t.Errorf("it reads as %+v: %v", read, err)
	}
}

// The two writes have every part, and in them are an archive and a snapshot.
func TestFormatOfALaptop(t *testing.T) {
	l := &Laptop{identity: identity{key: Key{1, 15: 2}, starts: 3, forked: true}, state: newState()}
	l.id = l.key.ID()
	replica := replicaID(l.id, 4)
	typed := func(tick uint32, s string) text.Edit {
		return text.Edit{Stamp: stamp(0, tick, replica), Kind: text.Insert, Text: s}
	}
	logged := func(e Entry) {
		if l.disk.record(&e); l.state.apply(&e) != nil {
			t.Fatalf("%+v does not fit", e)
		}
	}
	logged(Entry{Kind: Grant, ID: l.id, Name: "Ann"})
	logged(Entry{Kind: Confirm, Replica: replica})
	logged(Entry{Kind: Edits, Replica: replica, Edits: []text.Edit{typed(1, "c")}})
	l.Tidy()
	l.pending = []milestone{{replica: 5, number: 6, nonce: 7, sum: 8, stamp: text.Stamp{Cut: 9, Tick: 10}}}
	l.recall = recall{[]Position{{Index: 1, Term: 11}}, 2}
	first, _ := l.Flush()
	logged(Entry{Kind: Edits, Replica: replica, Edits: []text.Edit{typed(2, "b")}})
	l.outbox = []item{
		{kind: Salvage, replica: replica, nonce: 4, lost: sampleLost, aliases: sampleAliases.encode(100)[0], remade: 1, write: 2},
		{kind: Edits, replica: replica, nonce: 4, edit: typed(3, "a"), write: 2},
	}
	second, _ := l.Flush()
	golden.Same(t, "write1", first.Data)
	golden.Same(t, "write2", second.Data)
	options := Options{Random: func() uint64 { return 9 }}
	if read, err := OpenLaptop([][]byte{first.Data, second.Data}, options); err != nil {
		t.Error(err)
	} else if read.Doc().Text() != "abc" || len(read.Unsent()) != 1 || !slices.Equal(read.pending, l.pending) || !reflect.DeepEqual(read.recall, l.recall) || read.ID() != l.id {
		t.Errorf("it reads as %q, with %v unsent", read.Doc().Text(), read.Unsent())
	}

	newer := func(b []byte, at int) []byte {
		b = slices.Clone(unsummed(b))
		b[at]++
		return summed(b)
	}
	if _, err := OpenLaptop([][]byte{first.Data, newer(second.Data, 0)}, options); !errors.Is(err, ErrVersion) || errors.Is(err, ErrDamagedDisk) {
		t.Errorf("a write of another version: %v", err)
	}
	if _, _, err := SplitSnapshot(newer(l.state.Snapshot(), len(snapshotMagic))); !errors.Is(err, ErrVersion) {
		t.Errorf("a snapshot of another version: %v", err)
	}
}
