package replica

import (
	"errors"
	"os"
	"slices"
	"testing"

	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/internal/wire/golden"
	"github.com/stetsync/stet/text"
)

// The two writes have every part, and in them are a stored log and a snapshot.
// They are spelled out here, so that only a change of format can change their bytes.
func TestFormatOfALocalLog(t *testing.T) {
	m := &Manuscript{identity: identity{key: protocol.Key{1, 15: 2}, starts: 3, forked: true}, state: manuscriptlog.NewState()}
	m.id = m.key.ID()
	m.useWriter(4)
	m.attestation = protocol.Attestation{Position: manuscriptlog.Position{Index: 5, Term: 6}, MAC: protocol.MAC{7, 5: 8}}
	typed := func(tick uint32, s string) []text.Edit {
		return []text.Edit{{Stamp: text.Stamp{Era: 1, Tick: tick, Replica: m.replica}, Kind: text.Insert, Text: s}}
	}
	logged := func(e manuscriptlog.Entry) {
		m.record(&e)
		if err := m.state.Apply(&e); err != nil {
			t.Fatal(err)
		}
	}
	logged(manuscriptlog.Entry{Kind: manuscriptlog.Grant, ID: m.id, Name: "Ann"})
	logged(manuscriptlog.Entry{Kind: manuscriptlog.Confirm, Replica: m.replica})
	logged(manuscriptlog.Entry{Kind: manuscriptlog.Edits, Replica: m.replica, Edits: typed(1, "c")})
	m.Resnapshot()
	first, _ := m.Flush()
	logged(manuscriptlog.Entry{Kind: manuscriptlog.Edits, Replica: m.replica, Edits: typed(2, "b")})
	m.queue(item{kind: manuscriptlog.Fallback})
	m.queueEdits(typed(3, "a"), 1)
	second, _ := m.Flush()
	golden.Same(t, "write1", first.Data)
	golden.Same(t, "write2", second.Data)

	options := Options{Random: func() uint64 { return 9 }}
	for i, write1 := range golden.All(t, "write1", first.Data) {
		read, err := Open([][]byte{write1, golden.All(t, "write2", second.Data)[i]}, options)
		if err != nil {
			t.Fatal(err)
		}
		if read.Doc().Text() != "abc" || len(read.Unsent()) != 1 || read.attestation != m.attestation || read.ID() != m.id {
			t.Errorf("it reads as %q, with %v unsent", read.Doc().Text(), read.Unsent())
		}
	}

	newer := slices.Clone(unsummed(second.Data))
	newer[0]++
	older, err := os.ReadFile("testdata/v2.write1")
	if err != nil {
		t.Fatal(err)
	}
	for _, writes := range [][][]byte{{first.Data, summed(newer)}, {older}} {
		if _, err := Open(writes, options); !errors.Is(err, ErrVersion) || errors.Is(err, ErrDamagedDisk) {
			t.Errorf("a write of another version: %v", err)
		}
	}
}
