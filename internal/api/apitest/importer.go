package apitest

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/replica"
)

// An Importer is a laptop like the API's own, which a test drives by hand.
type Importer struct {
	*replica.Manuscript
	Until  func(done func(replica.Status) bool) // syncs
	HangUp func()
}

// A pipe is the server's end of its connection.
type pipe chan []byte

func (p pipe) Send(msg []byte) { p <- slices.Clone(msg) }
func (p pipe) Close()          {}
func (p pipe) Queued() int     { return 0 }

// Importer returns one that has caught up with a manuscript.
func (s *Site) Importer(name string) Importer {
	laptop, inbox, born := replica.NewLaptop(1, s.Admin, rand.Uint64), make(pipe, 1000), time.Now()
	m := Must(laptop.Open(name, nil, replica.Options{Name: manuscriptlog.Importer}))
	relay := s.Servers[0].AcceptOwnLaptop(inbox)
	until := func(done func(replica.Status) bool) {
		for laptop.Touch(name); !done(m.Status()); {
			ready := laptop.Poll(time.Since(born))
			for _, w := range ready.Writes {
				laptop.Durable(w.Name, w.Number)
			}
			if ready.Dial {
				laptop.Connected(time.Since(born))
			}
			for _, msg := range ready.Send {
				relay.Receive(msg)
			}
			select {
			case msg := <-inbox:
				laptop.Receive(msg, time.Since(born))
			case <-time.After(time.Millisecond):
			case <-s.Ctx.Done():
				s.t.Fatalf("the importer is stuck: %+v", m.Status())
			}
		}
	}
	until(func(s replica.Status) bool { return s.Settled })
	return Importer{m, until, relay.Closed}
}
