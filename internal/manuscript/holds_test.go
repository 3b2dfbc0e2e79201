package manuscript

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/lab/service"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/owner"
	"github.com/stetsync/stet/internal/replica"
	"github.com/stetsync/stet/text"
)

// ownerOutOfRoom returns an owner whose writer's edit waits for a cut.
func ownerOutOfRoom(t *testing.T) *owner.Owner {
	s, _ := service.New(text.Pinned, manuscriptlog.StoredLog{}, 1)
	laptop, _ := replica.Open(nil, replica.Options{Random: rand.New(rand.NewPCG(1, 0)).Uint64})
	link := s.Connect(true)
	s.Owner().Ledger().Window.Weight = 2 * manuscriptlog.MaxWeight
	_, _ = laptop.Insert(0, "One.")
	for range 8 {
		if w, ok := laptop.Flush(); ok {
			laptop.Durable(w.Number)
		}
		link.Send(laptop.Poll()...)
		for _, msg := range link.Inbox {
			_ = laptop.Receive(msg)
		}
		link.Inbox = nil
	}
	if !s.Owner().NeedsCut() {
		t.Fatal("the edit has room")
	}
	return s.Owner()
}

func TestEditsThatNeedACutAreHeldNoLongerThanOthers(t *testing.T) {
	for _, c := range []struct {
		name         string
		takeover, at time.Duration // since the server's start
		held         bool
	}{
		{"just after a start", time.Second, 2 * time.Second, true},
		{"at the limit of a stall", time.Second, 4 * time.Second, false},
		{"in a failover", time.Hour, time.Hour, false},
	} {
		s := &Node{cfg: Config{EraseWithin: time.Hour}}
		s.firstTakeover.Store(int64(c.takeover))
		m := &manuscript{table: &Table{node: s}, owner: ownerOutOfRoom(t), cuts: cutState{inherited: true}}
		if held := m.holdsCuts(c.at); held != c.held {
			t.Errorf("%s, the cut is held: %v", c.name, held)
		}
	}
}
