package engine

import "github.com/stetsync/stet/internal/replica"

// setDetails changes the title or metadata. The page hears of the result before its acknowledgement.
func (s *session) setDetails(change replica.DetailsChange) error {
	defer s.offerDetails()
	return s.laptop.SetDetails(change)
}

// offerDetails tells the page of the title and metadata, if they have changed.
func (s *session) offerDetails() {
	if !s.laptop.Details().Equal(s.details) {
		s.tellDetails()
	}
}

func (s *session) tellDetails() {
	s.details = s.laptop.Details()
	s.queue(marshal(map[string]any{"type": "details", "title": s.details.Title(), "metadata": s.details.Metadata()}))
}
