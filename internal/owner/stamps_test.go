package owner_test

import (
	"testing"

	"github.com/stetsync/stet/internal/lab/script"
	"github.com/stetsync/stet/internal/lab/service"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/replay"
	"github.com/stetsync/stet/text"
)

// A laptop writes as replica A, then as B, and then as A again, whose ticks start afresh. So two of its marks have one
// stamp. The owner may refuse that. If it does not, the engine and the replay must agree on what it means.
func TestTwoMarksWithOneStampReadAsInTheReplay(t *testing.T) {
	check := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	s, err := service.New(text.Pinned, manuscriptlog.StoredLog{}, 1)
	check(err)
	history := replay.New()
	s.OnEntry = func(_ uint64, e *manuscriptlog.Entry) {
		for i := range e.Edits {
			line := script.EditLine("doc", "mallory", &e.Edits[i])
			check(history.Add(&line))
		}
	}

	key, link := protocol.Key{7}, s.Connect(true)
	link.Send(protocol.Hello{Key: key}.Encode(), protocol.Ask{Number: 1, Write: true, Holds: manuscriptlog.NoCut}.Encode())
	var count, writer uint64
	push := func(nonce uint64, e manuscriptlog.Entry) {
		e.Replica = protocol.ReplicaID(key.ID(), nonce)
		count++
		p := protocol.Push{At: s.Ledger().Place(), Number: count, Starts: true, After: writer, Nonce: nonce, Detached: true, Entry: e}
		link.Send(p.Encode())
		writer = e.Replica
	}
	stamp := func(nonce uint64, era uint32) text.Stamp {
		return text.Stamp{Era: era, Replica: protocol.ReplicaID(key.ID(), nonce), Tick: 1}
	}
	letters := text.Name{Stamp: stamp(0, 1)}
	mark := func(nonce uint64, from, through uint32, name, value string) {
		push(nonce, manuscriptlog.Entry{Edits: []text.Edit{{
			Stamp: stamp(nonce, 2), Kind: text.Mark, At: letters.Plus(from), End: letters.Plus(through), Through: true,
			Key: text.Key{Type: "comment", Name: name}, Value: value,
		}}})
	}
	push(0, manuscriptlog.Entry{Kind: manuscriptlog.Confirm})
	push(0, manuscriptlog.Entry{Edits: []text.Edit{{Stamp: letters.Stamp, Text: "abcdef"}}})
	mark(1, 2, 3, "c1", "true")
	mark(2, 5, 5, "c2", "true")
	mark(1, 0, 4, "c1", "")

	stored, err := s.StoredLog()
	check(err)
	state, err := stored.At(stored.Last())
	check(err)
	if got, want := state.Doc.Delta(), history.Read(); !got.Equal(want) || len(got) < 2 {
		t.Errorf("the service reads\n%v, and the replay\n%v", got, want)
	}
}
