package replica

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/lab/service"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/owner"
	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/text"
)

// A shelf is a laptop with more manuscripts than channels, each with a service of its own.
type shelf struct {
	*Laptop
	t        *testing.T
	now      time.Duration
	books    map[string]*Manuscript
	services map[string]*service.Service
	links    map[uint32]*service.Link

	putOff func(name string) bool // whose every ask is answered with AskAgain
}

func newShelf(t *testing.T) *shelf {
	s := &shelf{Laptop: NewLaptop(1, "", rand.New(rand.NewPCG(1, 0)).Uint64), t: t, books: map[string]*Manuscript{}}
	for i := range protocol.MaxChannels + 20 {
		name := fmt.Sprint("book", i)
		m, err := s.Open(name, nil, Options{})
		if err == nil {
			_, err = m.Insert(0, "word")
		}
		if err != nil {
			t.Fatal(err)
		}
		s.books[name] = m
	}
	s.startServices(1, owner.Restore{})
	return s
}

// startServices starts each from nothing.
func (s *shelf) startServices(term uint64, restore owner.Restore) {
	s.services = map[string]*service.Service{}
	for name := range s.books {
		one, err := service.New(text.Pinned, manuscriptlog.StoredLog{}, term)
		if err != nil {
			s.t.Fatal(err)
		}
		one.Host.LastRestore = restore
		s.services[name] = one
	}
}

// runUntil fails the test if something is not true of all manuscripts within a minute.
func (s *shelf) runUntil(what string, done func(name string) bool) {
	s.t.Helper()
	left := len(s.books)
	for end := s.now + time.Minute; left > 0; {
		for range 50 {
			s.step()
		}
		left = 0
		for name := range s.books {
			if !done(name) {
				left++
			}
		}
		if left > 0 && s.now > end {
			s.t.Fatalf("%d manuscripts are not %s", left, what)
		}
	}
}

func (s *shelf) step() {
	s.now += 20 * time.Millisecond
	ready := s.Poll(s.now)
	for _, w := range ready.Writes {
		s.Durable(w.Name, w.Number)
	}
	if ready.Dial {
		s.links = map[uint32]*service.Link{}
		s.Connected(s.now)
	}
	for _, msg := range ready.Send {
		for f := (protocol.Frame{}); len(msg) > 0; {
			f, msg, _ = protocol.NextFrame(msg)
			s.serve(f)
		}
	}
}

func (s *shelf) serve(f protocol.Frame) {
	reply := func(kind protocol.FrameKind, data []byte) {
		s.Receive(protocol.Frame{Kind: kind, Channel: f.Channel, Data: data}.Append(nil), s.now)
	}
	switch link := s.links[f.Channel]; {
	case f.Kind == protocol.FramePing:
		reply(protocol.FramePong, nil)
	case f.Kind == protocol.FrameOpen && (s.putOff == nil || !s.putOff(string(f.Data))):
		s.links[f.Channel] = s.services[string(f.Data)].Connect(true)
	case f.Kind == protocol.FrameClose && link != nil:
		link.Close()
	case f.Kind == protocol.FrameData && link != nil:
		link.Send(f.Data)
		for _, msg := range link.Inbox {
			reply(protocol.FrameData, msg)
		}
		link.Inbox = nil
	case f.Kind == protocol.FrameData && protocol.KindOf(f.Data) == protocol.MsgAsk:
		reply(protocol.FrameData, protocol.Refuse(protocol.AskAgain, "not yet").Encode())
	}
}

func (s *shelf) isSaved(name string) bool { return s.books[name].Status().Unsaved == 0 }

// After a restore each keeps its channel while it waits to offer, and then to ask again.
func TestALaptopOffersMoreManuscriptsThanItHasChannels(t *testing.T) {
	s := newShelf(t)
	s.runUntil("saved", s.isSaved)
	s.Disconnected(s.now)
	s.startServices(2, owner.Restore{ID: 1, Recovering: true})
	s.runUntil("adopted", func(name string) bool { return s.services[name].Owner().Ledger().Adopted > 0 })
}

// Writers are put off like this while a service that has lost edits waits for other laptops.
func TestManuscriptsThatArePutOffDoNotKeepEveryChannel(t *testing.T) {
	s := newShelf(t)
	last := fmt.Sprint("book", len(s.books)-1)
	s.putOff = func(name string) bool { return name != last }
	s.runUntil("saved", func(name string) bool { return name != last || s.isSaved(name) })
}
