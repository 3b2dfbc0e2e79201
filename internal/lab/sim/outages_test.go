package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/lab/knownbug"
	"github.com/stetsync/stet/internal/store/raftstore"
)

const leaderless = "groups have no leader"

func (s *site) expectLeaders(among ...*host) {
	s.w.pass(10 * time.Second)
	missing := raftstore.Lanes * len(s.layout.Homes)
	for _, h := range among {
		leads := h.data.node.Status().Leads
		missing -= leads[raftstore.Urgent] + leads[raftstore.Bulk]
	}
	if missing > 0 {
		s.w.fail("%d %s", missing, leaderless)
	}
}

func TestANodeMayRestartWhileAnotherOfThreeIsDown(t *testing.T) {
	knownbug.Open(t, "X6", leaderless)
	runSites(t, 3, "---", func(s *site) {
		s.exit(s.nodes[:2]...)
		s.nodes[1].start()
		s.expectLeaders(s.nodes[1:]...)
	})
}

func TestAZoneMayFailAsAReplicaMovesWithinIt(t *testing.T) {
	knownbug.Open(t, "KN144", "has had the voters map[a:2 b:1 c:1]")
	runSites(t, 3, "aabc", func(s *site) {
		s.change(nil, s.addrs()[:1])
		isMoving := func(g raftstore.GroupStatus) bool { return len(g.Voters) > 3 }
		seesAMove := func(h *host) bool { return slices.ContainsFunc(h.data.node.Status().Groups, isMoving) }
		for end := s.w.now + time.Minute; s.w.now < end && !slices.ContainsFunc(s.nodes, seesAMove); {
			s.w.pass(10 * time.Microsecond)
		}
		s.cutOff(15*time.Second, s.nodes[:2]...)
		s.expectLeaders(s.nodes[2:]...)
	})
}

func TestALostDiskDoesNotWaitForNodesThatWereNeverStarted(t *testing.T) {
	knownbug.Open(t, "XH2", leaderless)
	runSites(t, 3, "---", func(s *site) {
		s.operate(func(e *env, client *raftstore.Client) (err error) {
			ctx, _ := e.Timeout(settleWithin)
			s.layout, err = client.ChangeNodes(ctx, []string{s.addHost().name, s.addHost().name, s.addHost().name}, nil)
			return err
		})
		s.w.pass(time.Second)
		founders := s.nodes[:3]
		s.exit(founders...)
		founders[0].data.disks = [raftstore.Lanes]contents{}
		startAll(founders...)
		s.expectLeaders(founders...)
	})
}
