package sim

import (
	"testing"
	"time"

	"github.com/stetsync/stet/internal/store/raftstore"
)

func TestNodesThatComeBackOnEachOthersAddressesAreDialedAgain(t *testing.T) {
	runSites(t, 3, "---", func(s *site) {
		e := s.w.newClientMachine("server")
		client := s.newClient(e, "")
		reached := func() (id uint64) {
			s.operate(func(e *env, _ *raftstore.Client) error {
				ctx, _ := e.Timeout(settleWithin)
				status, err := client.Status(ctx, "store0")
				id = status.Node
				return err
			})
			return id
		}
		reached() // so that it has the layout
		s.exit(s.nodes...)
		s.misled = map[string]string{"store0": "store1", "store1": "store2", "store2": "store0"}
		startAll(s.nodes...)
		if s.w.pass(7 * time.Second); reached() != 2 {
			s.w.fail("the name is not stale")
		}
		s.misled = nil
		s.w.within(8*time.Second, s.unsettled)
		if id := reached(); id != 1 {
			s.w.fail("a client still has node %d for the first", id)
		}
	})
}

// The witness gives up on a history after ten seconds.
func TestAHistoryTakesOneRoundOfQuestionsHoweverManyGroupsThereAre(t *testing.T) {
	runSites(t, 3, "------", func(s *site) {
		for _, h := range s.nodes {
			h.distance = 50 * time.Millisecond
		}
		s.operate(func(e *env, client *raftstore.Client) error {
			ctx, _ := e.Timeout(2 * time.Second)
			_, err := client.History(ctx)
			return err
		})
	})
}
