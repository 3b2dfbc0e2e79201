package server

import (
	"github.com/stetsync/stet/internal/limits"
	"github.com/stetsync/stet/internal/manuscript"
)

// A State is what a server is doing.
type State struct {
	Addr      string
	Laptops   int
	Draining  bool
	OwnerOnly bool
	Problem   string         // see ReachProblem
	Epochs    map[int]uint64 // of the partitions that it owns; of two claims, the higher is the newer

	Stuck   []manuscript.Stuck // the first few
	Waiting []manuscript.Wait  // likewise
	Limited []limits.Encounter // the latest few

	Archive  *ArchiveState // nil if it has none
	Burdened int           // then: how many of its manuscripts one would help
}

// listedInState keeps a State short enough to announce.
const listedInState = 10

// State returns what the server is doing.
func (s *Server) State() State {
	laptops, draining := s.Load()
	stuck := s.Stuck()
	return State{
		Addr: s.Addr, Laptops: laptops, Draining: draining, OwnerOnly: s.ownerOnly, Epochs: s.Epochs(),
		Problem: s.ReachProblem(),
		Stuck:   stuck[:min(len(stuck), listedInState)],
		Waiting: s.Waits(listedInState),
		Limited: s.accounts.Encounters(listedInState),
		Archive: s.archiveState(), Burdened: s.Burdened(),
	}
}
