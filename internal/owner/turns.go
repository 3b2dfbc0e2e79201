package owner

// A delivery goes once to each server. But a short answer, the entries that a new follower has missed, and the roster are sent to each laptop
// by itself, and thousands may need them in the same moment. So they are encoded only when their link has room. Until then a session
// holds nothing of its own.

// unpacedBytes are too few to wait for. They are about what a session costs anyway.
const unpacedBytes = 1 << 10

// A Pacer is a Laptops whose links can be backed up.
type Pacer interface {
	// HasRoom reports whether a session may be sent something now.
	HasRoom(s *Session) bool
	// PutOff has TakeTurn called once it may.
	PutOff(s *Session)
}

// A turn is what a session waits to be sent.
type turn struct {
	send    func() // or nil
	isLevel bool   // the laptop has its answer, and so takes itself for a follower
}

// maySend reports whether a session may now be sent so many bytes, and the roster.
func (o *Owner) maySend(s *Session, bytes int) bool {
	pacer, paces := o.host.Laptops.(Pacer)
	return !paces || bytes+o.roster.bytes <= unpacedBytes || pacer.HasRoom(s)
}

// inTurn sends now, or when the link has room. If the laptop asks again before that, it never does.
func (o *Owner) inTurn(s *Session, bytes int, t turn) {
	if o.maySend(s, bytes) {
		t.send()
		return
	}
	s.turn = t
	o.host.Laptops.(Pacer).PutOff(s)
}

// TakeTurn sends what has been put off, if that is still wanted.
func (s *Session) TakeTurn() {
	if send := s.turn.send; send != nil {
		s.turn = turn{}
		send()
	}
}
