//go:build linux

package e2e

import (
	"slices"
	"strings"
	"testing"

	"github.com/stetsync/stet/internal/lab/rig"
)

// startInZones starts a store node in the zone of each letter, and a server in the last.
func startInZones(t *testing.T, zones string, flags ...string) *storeService {
	s := newStoreCluster(t, len(zones), flags...)
	for i, p := range s.Nodes() {
		p.Command = append(p.Command, "--zone", string(zones[min(i, len(zones)-1)]))
	}
	s.up(s.Nodes()...)
	return s
}

// awaitStatus waits until stet status succeeds or fails, and says something.
func (s *storeService) awaitStatus(healthy bool, text string) {
	s.t.Helper()
	eventually(s.t, "stet status says "+text, func() bool {
		said, err := s.try("status")
		return healthy == (err == nil) && strings.Contains(said, text)
	})
}

func TestAClusterInTwoZonesIsUnsafeUntilItHasAThird(t *testing.T) {
	t.Parallel()
	s := startInZones(t, "aab", "--partitions", "2")
	a1, a2, b := s.Stores[0], s.Stores[1], s.Stores[2]
	w := s.writer("novel")
	w.add("One.\n")
	s.awaitStatus(false, "4 of the 4 groups would stop without zone a; add nodes in other zones")

	c := s.AddStoreNode()
	c.Command = append(c.Command, "--zone", "c")
	s.Start(c)
	s.nodes(s.Stores[:3], "add", c.Link, "--wait")
	s.nodes(s.Stores[:3], "prefer", "a", "--wait")
	s.awaitStatus(true, "a (leads)")
	for args, refusal := range map[[2]string]string{{"remove", b.Link}: "too few nodes would be left in some zone", {"prefer", "d"}: `in zone "d"`} {
		if said, err := s.Run(patience, nil, s.Direct(b.Link, "nodes", args[0], args[1])...); err == nil || !strings.Contains(said, refusal) {
			t.Errorf("stet nodes %v gave %v: %s", args, err, said)
		}
	}

	rig.Kill(a1, a2)
	w.add("Two.\n")
	s.expect("novel", "One.\nTwo.\n")
}

func TestANodeWithoutAZoneIsNamed(t *testing.T) {
	t.Parallel()
	s := newStoreCluster(t, 3, "--partitions", "1")
	s.Stores[0].Command = append(s.Stores[0].Command, "--zone", "a")
	s.Stores[1].Command = append(s.Stores[1].Command, "--zone", "b")
	s.up(s.Nodes()...)
	s.awaitStatus(false, "some nodes have a --zone, but not "+s.Stores[2].Link)
}

func TestADeadNodeIsReplacedWithNobodyAtTheControls(t *testing.T) {
	t.Parallel()
	s := startStoreCluster(t, 4, "--partitions", "4", "--heal-after", "3s")
	w, c := s.writer("novel"), s.dial(s.Stores...)
	w.add("One.\n")
	rig.Kill(s.Stores[0])
	s.awaitStatus(false, "others have been given its share")
	eventually(t, "it votes nowhere", func() bool {
		for _, p := range s.Stores[1:] {
			status := must(c.Status(patient(t), p.Link))
			for _, g := range status.Groups {
				if slices.Contains(g.Voters, 1) {
					return false
				}
			}
		}
		return true
	})

	rig.Kill(s.Stores[1])
	w.add("Two.\n")
	s.expect("novel", "One.\nTwo.\n")
	s.Start(s.Stores...)
	eventually(t, "the first has a share again", s.Stores[0].Leads)
	s.awaitStatus(true, "")
}
