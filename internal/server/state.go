package server

import "github.com/stetsync/stet/internal/limits"

// A State is what a server is doing.
type State struct {
	Addr      string
	Laptops   int
	Draining  bool
	OwnerOnly bool
	Epochs    map[int]uint64 // of the partitions that it owns; of two claims, the higher is the newer

	Stuck   []Stuck            // the first few
	Waiting []Wait             // likewise
	Limited []limits.Encounter // the latest few
}

// listedInState keeps a State short enough to announce.
const listedInState = 10

// State returns what the server is doing.
func (s *Server) State() State {
	state, stuck := s.basicState(), s.Stuck()
	state.Stuck = stuck[:min(len(stuck), listedInState)]
	state.Waiting = s.waits()
	state.Limited = s.accounts.Encounters(listedInState)
	return state
}

func (s *Server) basicState() State {
	s.mu.Lock()
	defer s.mu.Unlock()
	state := State{Addr: s.cfg.Addr, Laptops: len(s.laptops), Draining: s.draining, OwnerOnly: s.cfg.OwnerOnly, Epochs: map[int]uint64{}}
	for _, p := range s.owned {
		if p != nil && p.epoch.Load() > 0 {
			state.Epochs[p.number] = p.epoch.Load()
		}
	}
	return state
}
