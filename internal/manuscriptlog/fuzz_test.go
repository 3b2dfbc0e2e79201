package manuscriptlog

import (
	"bytes"
	"reflect"
	"testing"

	"github.com/stetsync/stet/internal/wire"
	"github.com/stetsync/stet/text"
)

// A segment holds the same entries packed as in rows.
func FuzzSegment(f *testing.F) {
	rows := rowsOf(40, sampleEntries()...)
	packed, _ := rows.Pack()
	f.Add(rows.Append(nil))
	f.Add(packed.Append(nil))
	written := func(s Segment) (w wire.Writer, err error) {
		err = s.Each(0, func(_ uint64, e *Entry) error { e.Write(&w); return nil })
		return w, err
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		s, err := DecodeSegment(b)
		if err != nil {
			return
		}
		if before, err := written(s); err == nil {
			packed, errPack := s.Pack()
			if after, err := written(packed); errPack != nil || err != nil || !bytes.Equal(before, after) {
				t.Errorf("packing changed it: %v, %v", errPack, err)
			}
		}
	})
}

func FuzzLedger(f *testing.F) {
	f.Add(sampleLedger().Encode())
	f.Add(largeLedger().Encode())
	f.Fuzz(func(t *testing.T, b []byte) {
		_, _, _ = SplitSnapshot(append(wire.Writer(snapshotMagic), b...).Sum())
		l, err := DecodeLedger(b)
		if err != nil {
			return
		}
		if again, err := DecodeLedger(l.Encode()); err != nil || !reflect.DeepEqual(l, again) {
			t.Errorf("%+v came back as %+v, %v", l, again, err)
		}
		_ = l.Check()
		l.Descends(l.Recovery.Reached)
		l.KeepsReleasedPin(text.Settled)
		snapshot := State{Ledger: l, Doc: text.New()}.Snapshot()
		for kind := range kinds {
			_ = l.Apply(&Entry{Kind: kind, Snapshot: snapshot})
		}
	})
}

func TestWhateverIsPackedCanBeRead(t *testing.T) {
	e := Entry{Kind: Adopt, Snapshot: make([]byte, 1<<20)}
	var s Segment
	for len(s.Data) <= packedHeads {
		s.Add(&e)
	}
	packed, err := s.Pack()
	if err == nil {
		err = packed.Each(0, func(uint64, *Entry) error { return nil })
	}
	if err != nil {
		t.Error(err)
	}
}
