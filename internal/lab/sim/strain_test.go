package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/store/raftstore"
)

func TestRemovedNodesCarryAnnouncementsUntilNewOnesStart(t *testing.T) {
	runSites(t, 3, "---", func(s *site) {
		s.operate(func(e *env, client *raftstore.Client) (err error) {
			ctx, _ := e.Timeout(settleWithin)
			s.layout, err = client.ChangeNodes(ctx, []string{s.addHost().name, s.addHost().name, s.addHost().name}, s.addrs()[:3])
			return err
		})
		s.expectEcho(true, func(*host) {})
		s.expectEcho(false, func(server *host) { s.cutOff(time.Minute, s.nodes[0], server) })
		s.w.network = nil
	})
}

func TestLongRecordsOnThinLinksUnseatNobody(t *testing.T) {
	runSites(t, 3, "---", func(s *site) {
		const takes = 1200 * time.Millisecond // one record, to one node
		for _, h := range s.nodes {
			h.perByte = takes / store.MaxRecord
		}
		before := s.elections()
		for _, log := range store.OnePerGroup("long ", len(s.layout.Homes))[2:4] { // one in each lane
			began := s.w.now
			s.operate(func(e *env, client *raftstore.Client) (err error) {
				ctx, _ := e.Timeout(20 * time.Second)
				for end := (store.Pos{}); end.Number < 3 && err == nil; {
					end, err = client.Append(ctx, log, end, make([]byte, store.MaxRecord))
				}
				return err
			})
			if took := s.w.now - began; took > 6*takes || s.elections() > before {
				s.w.fail("three records of %v took %v, and %d elections", log, took, s.elections()-before)
			}
		}
	})
}

func TestALonePreferredNodeLeadsIfItIsFarButNotIfItIsStarved(t *testing.T) {
	runSites(t, 3, "abc", func(s *site) {
		s.operate(func(e *env, client *raftstore.Client) error {
			ctx, _ := e.Timeout(settleWithin)
			_, err := client.PreferLeaders(ctx, "a")
			return err
		})
		s.settle()
		starve := func(h *host) {
			for end := s.w.now + 20*time.Second; s.w.now < end; s.w.pass(330 * time.Millisecond) {
				h.resumes = s.w.now + 300*time.Millisecond
			}
		}
		h, before := s.nodes[0], s.elections()
		h.distance = 60 * time.Millisecond
		s.w.pass(8 * time.Second)
		h.distance = 0
		s.w.pass(8 * time.Second)
		if starve(s.nodes[1]); s.elections() > before {
			s.w.fail("its distance, or another's starving, caused %d elections", s.elections()-before)
		}
		s.ridesOut("a starved node", func() {
			starve(h)
			s.expectIdle(h, "starved")
		})
	})
}

// operate waits for a client's work, which must succeed.
func (s *site) operate(work func(*env, *raftstore.Client) error) {
	e, unfinished := s.w.newClientMachine("operator"), errors.New("the operator has not finished")
	e.Go(func() {
		if unfinished = work(e, s.newClient(e, "")); unfinished != nil {
			s.w.fail("%v", unfinished)
		}
	})
	s.w.within(settleWithin, func() error { return unfinished })
}

func TestALongRecordDoesNotWaitForASilentNode(t *testing.T) {
	runSites(t, 3, "---", func(s *site) {
		s.operate(func(e *env, client *raftstore.Client) error {
			ctx, _ := e.Timeout(settleWithin)
			log := store.OnePerGroup("long ", len(s.layout.Homes))[0]
			end, _ := client.Append(ctx, log, store.Pos{}, nil)
			paused := s.w.now
			s.nodes[s.layout.Homes[0][0]-1].resumes = paused + 5*time.Second
			_, err := client.Append(ctx, log, end, make([]byte, store.MaxRecord))
			if took := s.w.now - paused; took > 2*time.Second {
				s.w.fail("it took %v", took)
			}
			return err
		})
		s.settle()
	})
}

func TestRemovedNodesStandInForAHubThatFallsSilent(t *testing.T) {
	runSites(t, 3, "---", func(s *site) {
		s.operate(func(e *env, client *raftstore.Client) (err error) {
			ctx, _ := e.Timeout(settleWithin)
			s.layout, err = client.ChangeNodes(ctx, []string{s.addHost().name, s.addHost().name, s.addHost().name}, s.addrs()[:3])
			return err
		})
		hub := s.nodes[3]
		hub.data.id, hub.data.layout = s.layout.Find(hub.name), s.layout
		hub.start()
		e, heard := s.w.newClientMachine("server"), s.w.now
		client := s.newClient(e, "")
		client.Listen(store.EchoTopic, func([]byte) { heard = s.w.now })
		for i := range 50 {
			if i == 25 {
				hub.resumes = s.w.now + 5*time.Second
			}
			client.Announce(store.EchoTopic, nil)
			if s.w.pass(200 * time.Millisecond); s.w.now-heard > 900*time.Millisecond {
				s.w.fail("a server has not heard itself for %v", s.w.now-heard)
			}
		}
	})
}
