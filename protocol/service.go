package protocol

import (
	"math"
	"slices"

	"github.com/stetsync/stet/text"
)

// A Service is one manuscript's owner and archive in memory. It saves whatever it is sent at once, in the real
// encodings, so that scripts and tests can drive the protocol step by step.
type Service struct {
	// OnEntry, if set, is told each entry as it is saved.
	OnEntry func(index uint64, e *Entry)

	policy  text.Policy
	owner   *Owner
	archive Archive // the snapshot, and the packed log that the owner has forgotten
}

// A Link is one session with a Service.
type Link struct {
	// Inbox collects the owner's messages, for the caller to deliver, drop or repeat.
	Inbox [][]byte

	service *Service
	session Session
}

// NewService starts a service from an archive, which may be empty. Each one needs its own term, other than 0.
func NewService(policy text.Policy, a Archive, term uint64) (*Service, error) {
	state, err := a.At(a.Last())
	if err != nil {
		return nil, err
	}
	s := &Service{policy: policy, archive: a}
	if s.owner, err = NewOwner(state.Ledger, Segment{}, term); err != nil {
		return nil, err
	}
	s.owner.Send = func(to []*Session, msg []byte, _ bool) {
		for _, session := range to {
			link := session.Peer.(*Link)
			link.Inbox = append(link.Inbox, msg)
		}
	}
	return s, nil
}

// Connect opens a session.
func (s *Service) Connect(write bool) *Link {
	link := &Link{service: s}
	link.session = Session{Write: write, Peer: link}
	return link
}

// Send hands the owner a laptop's messages, and saves the result.
func (k *Link) Send(msgs ...[]byte) {
	for _, msg := range msgs {
		k.service.owner.Receive(&k.session, msg)
		k.service.commit()
	}
}

// Close ends the session.
func (k *Link) Close() { k.service.owner.Close(&k.session) }

func (s *Service) commit() {
	for s.owner.Waiting() {
		taken := s.owner.Take(math.MaxInt32, 0)
		if s.OnEntry != nil {
			_ = taken.Each(0, func(index uint64, e *Entry) error { s.OnEntry(index, e); return nil })
		}
		s.owner.Saved()
	}
	if s.owner.NeedsArchive() {
		s.owner.Lend(s.archive)
	}
}

// Cut takes a cut and compacts.
func (s *Service) Cut() error { return s.cutAt(0) }

func (s *Service) cutAt(now uint64) error {
	s.owner.Cut(s.policy, now)
	s.commit()
	a := s.archive
	a.Segments = append(slices.Clip(a.Segments), s.owner.Tail(a.Last()))
	next, seal, _, err := a.Compact(s.owner.Ledger().Newest().Index)
	if err != nil {
		return err
	}
	s.owner.Forget(s.archive.Base) // as on a server, a laptop that has only just missed a cut catches up by the log
	s.archive = next
	s.owner.Seal(seal)
	s.commit()
	return nil
}

// Retire releases a laptop's pins.
func (s *Service) Retire(id uint64) {
	s.owner.Retire(id)
	s.commit()
}

// Ledger returns the ledger. Do not change it.
func (s *Service) Ledger() *Ledger { return s.owner.Ledger() }

// Archive returns all that the service stores, packed as for disk.
func (s *Service) Archive() (Archive, error) {
	a := s.archive
	tail, err := s.owner.Tail(a.Last()).Pack()
	a.Segments = append(slices.Clip(a.Segments), tail)
	return a, err
}

// StoredBytes returns the size of the archive as it is encoded, with the current ledger beside it.
func (s *Service) StoredBytes() (int, error) {
	a, err := s.Archive()
	return len(a.Encode()) + len(s.Ledger().Encode()), err
}
