package server

import (
	"crypto/tls"
	"maps"
	"slices"

	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/internal/transport"
)

// AnnounceOwning keeps telling the relays that they should be able to reach this node, whenever it owns anything.
func (s *Server) AnnounceOwning() {
	s.Every(link.OwningEvery, func() {
		if epochs := s.Epochs(); len(epochs) > 0 {
			first := slices.Min(slices.Collect(maps.Keys(epochs)))
			s.Store.Announce(link.OwningTopic, link.NewOwner{Partition: first, Addr: s.Addr, Epoch: epochs[first]}.Encode())
		}
	})
}

// CheckReach has the relay ping those nodes. It uses connections of its own, since the delay on the laptops' measures congestion.
func (s *Server) CheckReach(nodeTLS *tls.Config) {
	dialer := transport.NewDialer(s.Addr, nodeTLS)
	dialer.Serve(nil, s.AcceptLink)
	s.WatchOwners(dialer.Dial)
}
