package partition_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/owner"
	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/internal/server"
	"github.com/stetsync/stet/internal/server/servertest"
	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/transport"
	"github.com/stetsync/stet/internal/wire"
	"github.com/stetsync/stet/text"
)

// linkReaders connects as a relay does, and returns once so many readers follow "book".
func linkReaders(t testing.TB, s *server.Server, readers int) (*servertest.Tap, transport.Handler) {
	tap := new(servertest.Tap)
	h := s.AcceptLink(tap)
	var hello, frames wire.Writer
	transport.PutFrame(&hello, link.FrameHello, 0, []byte(link.Version))
	h.Receive(hello)
	for i := range uint64(readers) {
		transport.PutFrame(&frames, link.FrameOpen, i+1, openFrame(false))
		transport.PutFrame(&frames, link.FrameData, i+1, servertest.Hello(1))
		transport.PutFrame(&frames, link.FrameData, i+1, servertest.AskToRead(1))
	}
	h.Receive(frames)
	must(s.Call(t.Context(), "book", link.Stat, 0)) // its commit answers them
	return tap, h
}

func TestADeliveryGoesOnceToEachRelay(t *testing.T) {
	t.Parallel()
	g := servertest.Start(t, new(store.Memory))
	_, m := g.OpenLaptop(false)
	write := func(words string) {
		g.OK(m.Insert(0, words))
		g.OK(m.WaitSynced(t.Context()))
	}
	write("Before.")
	few, _ := linkReaders(t, g.Server, 1)
	crowd, _ := linkReaders(t, g.Server, 5000)
	g.Until("all are answered", func() bool { return few.Count("Before.") == 1 && crowd.Count("Before.") == 5000 })
	before := crowd.Size()
	write("Afterwards.")
	g.Until("it is delivered", func() bool { return few.Count("Afterwards.") == 1 && crowd.Count("Afterwards.") == 1 })
	if sent := crowd.Size() - before; sent > 2000 {
		t.Errorf("one edit took %d bytes on the link of 5,000 readers", sent)
	}
}

func TestACrowdHearsOfPresenceThoughNobodyTypes(t *testing.T) {
	t.Parallel()
	g := servertest.Start(t, new(store.Memory))
	crowd, _ := linkReaders(t, g.Server, owner.Crowd)
	_, visitor := g.Follow(2, "book")
	visitor.Receive(servertest.DataFrame(servertest.Presence("a visitor")))
	g.Until("the crowd hears of it", func() bool { return crowd.Count("a visitor") == 1 })
	visitor.Closed()
	gone := protocol.Presence{Laptop: protocol.Key{2}.ID()}.Encode()[:9]
	g.Until("and of its going", func() bool { return crowd.Count(string(gone)) == 2 })
}

// It asserts an upper bound, so a slow machine cannot fail it.
func TestALargeAudienceGetsManyKeysWithEachDelivery(t *testing.T) {
	t.Parallel()
	const readers, rest, keys = 5000, 50 * time.Millisecond, 300
	s := server.Start(server.Config{Addr: "self", Store: new(store.Memory), Partitions: 1, Alone: true, CutMin: 1 << 30, Linger: rest}, nil, nil)
	defer s.Stop()
	g := &servertest.Target{T: t, Server: s}
	at := must(s.Call(t.Context(), "book", link.Create, 0)).Ledger.Place()
	crowd, _ := linkReaders(t, s, readers)

	writer := new(servertest.Tap)
	h := s.AcceptLink(writer)
	send := func(kind byte, number uint64, data []byte) {
		var w wire.Writer
		transport.PutFrame(&w, kind, number, data)
		h.Receive(w)
	}
	key := protocol.Key{7}
	send(link.FrameHello, 0, []byte(link.Version))
	send(link.FrameOpen, 1, openFrame(true))
	send(link.FrameData, 1, protocol.Hello{Key: key}.Encode())
	send(link.FrameData, 1, protocol.Ask{Number: 1, Write: true, Holds: manuscriptlog.NoCut}.Encode())
	push := protocol.Push{At: at, Number: 1, Starts: true, Entry: manuscriptlog.Entry{Kind: manuscriptlog.Confirm, Replica: protocol.ReplicaID(key.ID(), 0)}}
	send(link.FrameData, 1, push.Encode())
	must(s.Call(t.Context(), "book", link.Stat, 0))

	began, edits := time.Now(), []text.Edit{{Kind: text.Insert, Text: "<key>"}}
	push.Starts, push.Entry.Kind, push.Entry.Edits = false, manuscriptlog.Edits, edits
	before, last := crowd.Sends.Load(), text.Stamp{}
	for range keys {
		push.Number++
		edits[0].Stamp = text.NextStamp(0, push.Entry.Replica, last, last)
		last = edits[0].LastStamp()
		send(link.FrameData, 1, push.Encode())
		time.Sleep(time.Millisecond)
	}
	g.Until("every key is delivered", func() bool { return crowd.Count("<key>") == keys })
	// Each round may add a commit of its own, and so may each tick.
	if got, most := crowd.Sends.Load()-before, 5+2*int64(time.Since(began)/rest); got > most {
		t.Errorf("%d keys took %d deliveries; at most %d should", keys, got, most)
	}
}

// The relay's lists must follow the owner's, whoever goes and in whatever order.
func TestOnlyThoseWhoStillFollowGetADelivery(t *testing.T) {
	t.Parallel()
	g := servertest.Start(t, new(store.Memory))
	_, m := g.OpenLaptop(false)
	g.OK(m.WaitSynced(t.Context()))
	stranger, _ := g.Follow(100, "another book")
	taps, handlers := map[byte]*servertest.Tap{}, map[byte]transport.Handler{}
	for key := range byte(6) {
		taps[key], handlers[key] = g.Follow(key+1, "book")
	}
	hasGone := map[byte]bool{}
	for turn, key := range []byte{0, 4, 5, 2} {
		if hasGone[key] = true; turn%2 == 0 {
			handlers[key].Closed()
		} else {
			handlers[key].Receive(servertest.DataFrame(servertest.Hello(50))) // it is another laptop, which has yet to ask
		}
		must(g.Call(t.Context(), "book", link.Stat, 0))
		words := fmt.Sprint("Edit number ", turn)
		g.OK(m.Insert(0, words))
		g.OK(m.WaitSynced(t.Context()))
		must(g.Call(t.Context(), "book", link.Stat, 0)) // its answer comes after the delivery
		for key, tap := range taps {
			if got := tap.Count(words); got > 1 || got == 0 != hasGone[key] {
				t.Errorf("reader %d has got edit %d %d times; it has gone: %v", key, turn, got, hasGone[key])
			}
		}
	}
	if stranger.Count("Edit") > 0 {
		t.Error("the reader of another book has got an edit")
	}
}

// BenchmarkAudience times what the partition's lock is held for, as a relay's readers come and as the relay dies.
func BenchmarkAudience(b *testing.B) {
	for _, readers := range []int{1000, 10_000, 30_000} {
		b.Run(fmt.Sprint(readers), func(b *testing.B) {
			s := server.Start(server.Config{Addr: "self", Store: new(store.Memory), Partitions: 1, Alone: true}, nil, nil)
			defer s.Stop()
			must(s.Call(b.Context(), "book", link.Create, 0))
			var coming, going time.Duration
			for b.Loop() {
				began := time.Now()
				_, h := linkReaders(b, s, readers)
				came := time.Now()
				h.Closed()
				coming, going = coming+came.Sub(began), going+time.Since(came)
			}
			b.ReportMetric(coming.Seconds()*1000/float64(b.N), "ms-to-come")
			b.ReportMetric(going.Seconds()*1000/float64(b.N), "ms-to-go")
		})
	}
}

// A wakingLink tells of each write to it.
type wakingLink struct {
	servertest.Tap
	wrote chan struct{}
}

func (c *wakingLink) Send([]byte) { c.wrote <- struct{}{} }

// BenchmarkKeystroke takes one from a relay's link, through a commit in memory, and back.
func BenchmarkKeystroke(b *testing.B) {
	for _, readers := range []int{1, 10_000} {
		b.Run(fmt.Sprint(readers), func(b *testing.B) {
			s := server.Start(server.Config{Addr: "self", Store: new(store.Memory), Partitions: 1, Alone: true, CutMin: 1 << 30}, nil, nil)
			defer s.Stop()
			at := must(s.Call(b.Context(), "book", link.Create, 0)).Ledger.Place()
			linkReaders(b, s, readers)

			conn := &wakingLink{wrote: make(chan struct{}, 8)}
			h := s.AcceptLink(conn)
			exchange := func(kind byte, number uint64, data ...[]byte) {
				var w wire.Writer
				for _, each := range data {
					transport.PutFrame(&w, kind, number, each)
					kind = link.FrameData
				}
				h.Receive(w)
				<-conn.wrote
			}
			key := protocol.Key{7}
			ask := protocol.Ask{Number: 1, Write: true, Holds: manuscriptlog.NoCut}
			exchange(link.FrameHello, 0, []byte(link.Version))
			exchange(link.FrameOpen, 1, openFrame(true), protocol.Hello{Key: key}.Encode(), ask.Encode())
			push := protocol.Push{At: at, Number: 1, Starts: true, Entry: manuscriptlog.Entry{Kind: manuscriptlog.Confirm, Replica: protocol.ReplicaID(key.ID(), 0)}}
			exchange(link.FrameData, 1, push.Encode())

			edits := []text.Edit{{Kind: text.Insert, Text: "x"}}
			push.Starts, push.Entry.Kind, push.Entry.Edits = false, manuscriptlog.Edits, edits
			b.ReportAllocs()
			for b.Loop() {
				push.Number++
				edits[0].Stamp = text.NextStamp(0, push.Entry.Replica, edits[0].Stamp, edits[0].Stamp)
				exchange(link.FrameData, 1, push.Encode())
			}
			if saved := must(s.Call(b.Context(), "book", link.Stat, 0)).Ledger.Member(key.ID()).Count; saved != push.Number {
				b.Fatalf("%d of %d pushes are saved", saved, push.Number)
			}
		})
	}
}

// openFrame is the data of a FrameOpen of "book".
func openFrame(write bool) (w wire.Writer) {
	w.Flags(write, false)
	w.Text("ann")
	w.Text("Ann")
	w.Text("book")
	w.Bool(true) // it has no limits
	w.Bool(true) // and is not the API's
	auth.Book{}.Write(&w)
	return w
}
