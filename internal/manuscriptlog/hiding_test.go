package manuscriptlog

import (
	"reflect"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/wire"
	"github.com/stetsync/stet/text"
)

func TestMovesHidesAndKeepsAreReadAsTheyWereWritten(t *testing.T) {
	stamp := func(tick uint32) text.Stamp { return text.Stamp{Cut: 4, Era: 2, Replica: 7, Tick: tick} }
	other := text.Stamp{Cut: 1, Era: 9, Replica: 8, Tick: 3}
	spans := []text.Span{{From: text.Name{Number: 5}, Len: 1}, {From: text.Name{Number: 2, Stamp: other}, Len: 2}}
	for _, want := range []Entry{
		{Kind: Cut, Policy: text.Off, Early: true, Time: 5},
		{Kind: Edits, Replica: 7, Edits: []text.Edit{
			{Kind: text.Keep, Stamp: stamp(1), Spans: spans, Text: "né!", Claim: text.Claim{Size: 3, Verdict: true}, Undoes: 1 << 47},
			{Kind: text.Move, Stamp: stamp(2), At: text.Name{Stamp: other}, Claim: text.Claim{Size: 3}, Ranges: []text.Range{
				{At: spans[0].From}, {At: spans[1].From, End: text.Name{Number: 1, Stamp: stamp(1)}, From: text.Name{Number: 9}},
			}},
			{Kind: text.Hide, Stamp: stamp(3), Spans: spans, Claim: text.Claim{Size: 40}, Generation: 6, Seen: []text.Stamp{other, stamp(1)}},
			{Kind: text.Insert, Stamp: stamp(4), At: text.Name{Stamp: stamp(4)}, Text: "it names itself, which is no alias"},
		}},
	} {
		var w wire.Writer
		want.Write(&w)
		var got Entry
		r := wire.Reader{Rest: w}
		got.Read(&r)
		if len(got.Granted) == 0 {
			got.Granted = nil
		}
		if err := r.Done(); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("wrote %+v, and read %+v: %v", want, got, err)
		}
	}
}

// Thousands of Keeps can be on one character, and each Hide of it then has to meet them all.
func TestAHidePaysForTheKeepsThatItMayMeet(t *testing.T) {
	l := NewLedger()
	l.Members = make([]Member, 1)
	one := []text.Span{{From: text.Name{Number: 1}, Len: 1}}
	hide := &Entry{Kind: Edits, Edits: []text.Edit{{Kind: text.Hide, Spans: one}}}
	apply := func(e *Entry) {
		if err := l.Apply(e); err != nil {
			t.Fatal(err)
		}
	}
	const keeps = 100_000
	if cost := l.Cost(hide); cost > 10*time.Microsecond {
		t.Errorf("a Hide alone costs %v", cost)
	}
	for range keeps {
		apply(&Entry{Kind: Edits, Edits: []text.Edit{{Kind: text.Keep, Spans: one, Text: "x"}}})
	}
	for cuts := range 3 {
		if own, _ := l.CostInParts(hide, nil); own < keeps*meetingCost {
			t.Errorf("after %d cuts, it costs only %v", cuts, own)
		}
		apply(&Entry{Kind: Cut, Policy: text.Off})
	}
	if again, err := DecodeLedger(l.Encode()); err != nil || again.Hiding != l.Hiding {
		t.Errorf("the ledger does not read back: %v", err)
	}
}
