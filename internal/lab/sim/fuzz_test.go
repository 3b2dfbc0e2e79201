package sim

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/internal/replica"
	"github.com/stetsync/stet/internal/server"
	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/transport"
)

// Each fuzz target here feeds its bytes to a running cluster, so they reach all that lies behind the decoder too.

// calm runs f on a cluster in which people work and nothing goes wrong. They must still agree afterwards.
func calm(tb testing.TB, f func(w *world)) {
	w := newWorld(0, Options{})
	err := w.run(func() {
		w.build(func(token string, now time.Time) (auth.Claims, error) {
			if token == "guest" {
				return auth.Claims{Expires: now.Add(time.Hour), Grants: map[string]auth.Level{"book*": auth.Read, "own": auth.Write}}, nil
			}
			return verify(token, now)
		})
		w.keepWorking(200 * time.Millisecond)
		w.pass(2 * time.Second)
		f(w)
		w.pass(2 * time.Second)
		w.healed = true
		w.within(settleWithin, w.disagreement)
	})
	if err != nil {
		tb.Fatal(err)
	}
}

// stranger opens a connection from outside, and sends messages a moment apart.
func (w *world) stranger(accept func(*server.Server, transport.Conn) transport.Handler, msgs ...[]byte) {
	h := w.servers[0]
	out := w.connect(&process{machine: new(machine)}, deaf{}, h.machine, func(back *pipe) transport.Handler { return accept(h.server, back) })
	for _, msg := range msgs {
		out.Send(msg)
		w.pass(200 * time.Millisecond)
	}
}

// honestFrames returns what a laptop sends when it makes a manuscript.
func honestFrames(name string) (hello, edits []byte) {
	r := replica.NewLaptop(1, "guest", rand.New(rand.NewPCG(1, 1)).Uint64)
	l, _ := r.Open(name, nil, replica.Options{})
	_, _ = l.Insert(0, "one two")
	_, _ = l.Delete(1, 3)
	r.Durable(name, r.Poll(1).Writes[0].Number)
	r.Connected(2)
	hello = bytes.Join(r.Poll(3).Send, nil)
	for _, msg := range l.Push(10) {
		edits = protocol.Frame{Channel: 1, Data: msg}.Append(edits)
	}
	return hello, edits
}

func FuzzFramesFromALaptop(f *testing.F) {
	for _, name := range []string{"own", "book0"} {
		hello, edits := honestFrames(name)
		f.Add(hello, edits)
	}
	f.Fuzz(func(t *testing.T, first, second []byte) {
		calm(t, func(w *world) { w.stranger((*server.Server).AcceptLaptop, first, second) })
	})
}

// Servers trust each other with the manuscripts, so this only shows that they survive.
func FuzzFramesFromARelay(f *testing.F) {
	f.Add([]byte("\x09\x06\x01\x00\x03own\x0c\x01\x01\x12\x06\x02\x00\x03own\x03\x00\x0d\x00"), []byte("some id!\x09"))
	f.Fuzz(func(t *testing.T, frames, announcement []byte) {
		if bytes.Contains(frames, []byte("book")) {
			t.Skip()
		}
		calm(t, func(w *world) {
			for partition := range w.config.Partitions {
				w.stranger((*server.Server).AcceptLink, append([]byte{byte(partition << 3), 12}, "stet.link.v2"...), frames)
			}
			h := w.servers[0]
			storeClient{&env{w, h, h.process}, w.store.restores}.Announce("relays", announcement)
		})
	})
}

// addRecords seeds a target with the neighbouring records of the store's logs of one kind.
func addRecords(f *testing.F, kind store.Kind) {
	calm(f, func(w *world) {
		for range 10 {
			w.pass(500 * time.Millisecond)
			for log, records := range w.store.logs {
				if log.Kind == kind {
					f.Add(records[0].Data, records[min(1, len(records)-1)].Data)
				}
			}
		}
	})
}

// readAsCatalog reads every manuscript of a store that has one log of two records.
func readAsCatalog(t *testing.T, log store.Log, first, second []byte) {
	s := new(store.Memory)
	end, _ := s.Append(t.Context(), log, store.Pos{}, first)
	_, _ = s.Append(t.Context(), log, end, second)
	c, err := catalog.Open(t.Context(), s)
	for i := 0; err == nil && i < len(c.Names); i++ {
		if found, err := c.Read(t.Context(), c.Names[i]); err == nil {
			_, _ = found.StoredLog.At(found.StoredLog.Last())
		}
	}
}

func FuzzPartitionRecords(f *testing.F) {
	addRecords(f, store.Partition)
	f.Fuzz(func(t *testing.T, first, second []byte) {
		readAsCatalog(t, store.Log{Kind: store.Partition, Name: "0"}, first, second)
	})
}

func FuzzFileRecords(f *testing.F) {
	addRecords(f, store.Manuscript)
	f.Fuzz(func(t *testing.T, first, second []byte) {
		readAsCatalog(t, store.Log{Kind: store.Manuscript, Name: "book"}, first, second)
	})
}
