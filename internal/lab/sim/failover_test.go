package sim

import (
	"testing"
	"time"

	"github.com/stetsync/stet/internal/store/raftstore"
)

// isReplaced reports whether the other nodes lead every group.
func (s *site) isReplaced(gone *host) bool {
	led := 0
	for _, h := range s.nodes {
		if h != gone {
			leads := h.data.node.Status().Leads
			led += leads[raftstore.Urgent] + leads[raftstore.Bulk]
		}
	}
	return led == raftstore.Lanes*len(s.layout.Homes)
}

func (s *site) untilReplaced(gone *host) (took time.Duration) {
	for ; took < settleWithin && !s.isReplaced(gone); took += time.Millisecond {
		s.w.pass(time.Millisecond)
	}
	return took
}

func (s *site) elections() (won int) {
	for _, h := range s.nodes {
		won += h.data.node.Status().Elections
	}
	return won
}

func TestANodeThatExitsIsReplacedWithoutWaitingForATick(t *testing.T) {
	runSites(t, 3, "---", func(s *site) {
		for _, h := range s.nodes {
			s.w.pass(s.w.between(0, time.Second))
			s.exit(h)
			if took := s.untilReplaced(h); took > 30*time.Millisecond {
				s.w.fail("%s was replaced after %v", h.name, took)
			}
			h.start()
			s.settle()
		}
	})
}

// A client that was sent away during the election would try the silent node, and wait for it.
func TestRequestsThatMeetAnElectionAreAnsweredWhenItEnds(t *testing.T) {
	runSites(t, 3, "---", func(s *site) {
		e := s.w.newClientMachine("reader")
		client := s.newClient(e, s.nodes[1].name)
		s.w.pass(s.w.between(0, time.Second))
		waiting, paused, answered := 0, s.w.now, s.w.now
		s.nodes[0].resumes = paused + 3*time.Second
		for s.nodes[1].data.node.Status().Problem == "" { // until it misses the leader
			s.w.pass(time.Millisecond)
		}
		for ; !s.isReplaced(s.nodes[0]); s.w.pass(10 * time.Millisecond) {
			for _, log := range s.scribe.logs {
				waiting++
				e.Go(func() {
					ctx, _ := e.Timeout(settleWithin)
					if _, err := client.Last(ctx, log); err == nil {
						waiting, answered = waiting-1, s.w.now
					}
				})
			}
		}
		if s.w.pass(20 * time.Millisecond); waiting > 0 {
			s.w.fail("%d reads are still waiting", waiting)
		}
		if took := answered - paused; took > 680*time.Millisecond {
			s.w.fail("the election and the answers took %v", took)
		}
		s.w.pass(3 * time.Second)
	})
}

func TestDistanceAndShortPausesCauseNoElections(t *testing.T) {
	runSites(t, 3, "---", func(s *site) {
		before := s.elections()
		for range 30 {
			oneOf(s.w, s.nodes...).resumes = s.w.now + 300*time.Millisecond
			s.w.pass(s.w.between(time.Second, 2*time.Second))
		}
		for _, h := range s.nodes {
			h.distance = 63 * time.Millisecond // a round trip takes four of these
		}
		if s.w.pass(time.Second); s.elections() != before {
			s.w.fail("pauses caused %d elections", s.elections()-before)
		}
		s.w.pass(30 * time.Second) // the first node to notice may take itself for slow
		before = s.elections()
		if s.w.pass(time.Minute); s.elections() != before {
			s.w.fail("the distance caused %d elections", s.elections()-before)
		}
		s.exit(s.nodes[0])
		if took := s.untilReplaced(s.nodes[0]); took > 2*time.Second {
			s.w.fail("a distant node was replaced after %v", took)
		}
	})
}

func TestAClientHearsItsFirstAnnouncementAfterAnOutage(t *testing.T) {
	runSites(t, 3, "---", func(s *site) {
		client, heard := s.newClient(s.w.newClientMachine("relay"), ""), false
		client.Listen("itself", func([]byte) { heard = true })
		s.w.pass(50 * time.Millisecond) // until it has connected
		s.exit(s.nodes...)
		s.w.pass(200 * time.Millisecond)
		for _, h := range s.nodes {
			h.start()
		}
		s.w.pass(200 * time.Millisecond)
		client.Announce("itself", nil)
		if s.w.pass(20 * time.Millisecond); !heard {
			s.w.fail("it heard nothing")
		}
	})
}

// An owner holds writers back for two seconds after most of the store has returned, in case their disks are old.
func TestOnlyRestartsMakeANodeDoubtItsPeersDisks(t *testing.T) {
	runSites(t, 3, "---", func(s *site) {
		h, others := s.nodes[0], s.nodes[1:]
		s.w.pass(30 * time.Second)
		s.cutOff(3*time.Second, h)
		if s.w.pass(5 * time.Second); h.data.node.MostJustReturned() {
			s.w.fail("a node that was cut off takes that for its peers' return")
		}
		s.cutOff(3*time.Second, h)
		s.exit(others...)
		for _, other := range others {
			other.start()
		}
		if s.w.pass(5 * time.Second); !h.data.node.MostJustReturned() {
			s.w.fail("it has missed that they restarted meanwhile")
		}
		s.settle()
	})
}
