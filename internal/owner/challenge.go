package owner

import (
	"math"

	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/protocol"
)

// A restore or a deletion can leave a log without the Leave of a laptop that has left. Two kinds of ask may then come in its name:
//
//	its own, held up somewhere    must take no pin, since nobody would release it
//	one from a copy of its disk   must keep its pin when the laptop says again that it has left; see RepeatLeave
//
// So a writer that has not read the latest restore or deletion must ask once more, with a number that the owner picks. A held-up
// ask cannot answer that. A copy does, and the number is above all that the leaver has used.

// Challenged is the reason of the StaleAsk that names such a number.
const Challenged = "the laptop has not read the latest restore or deletion, so it must ask once more"

// A stretch is the part of a manuscript's history between two restores or deletions.
type stretch struct{ branch, erasures uint32 }

// challenge returns nil if a writer's ask is known to be from the present stretch.
func (o *Owner) challenge(s *Session, a protocol.Ask, now uint64) *protocol.Refusal {
	present := stretch{o.presentBranch(), o.ledger.Erasures}
	switch {
	case present == stretch{a.At.Branch, a.At.Erasures} || present == s.liveIn:
		return nil
	case a.Number < manuscriptlog.AsksPerStart: // a client that counts no starts has no disk, and so no copy and no leave record
		return nil
	case manuscriptlog.IsAPIName(s.name): // it runs once, and its pin soon expires
		return nil
	case s.challenge != 0 && a.Number == s.challenge+1:
		s.liveIn = present
		return nil
	case a.Number > s.challenge:
		unforeseen := (o.term + o.ledger.Index) % (1 << 16) // by an answer that was meant for another session
		s.challenge = max(a.Number, leastChallenge(now)) + unforeseen
	}
	return &protocol.Refusal{Code: protocol.StaleAsk, Reason: Challenged, Number: s.challenge}
}

// leastChallenge is above any number that a laptop reaches by counting its starts. It rises by a start's numbers about once a
// minute, so it is also above those of a laptop that was challenged after an earlier restore. It stays below 2^52, as it must
// for an adoption to keep it.
func leastChallenge(now uint64) uint64 { return 1<<51 + min(now, math.MaxUint32)<<18 }
