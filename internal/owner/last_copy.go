package owner

import (
	"slices"

	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/protocol"
)

// With backups and no archive, only laptops have a second copy of the edits since the last backup, so the last of them may not leave.
// A follower may have fallen asleep unnoticed. It counts once it has sent back a Vouch, which came after the entries.

// NotBackedUp is why a laptop for which hasOnlyCopy holds may not finish leaving. Its pins are released all the same.
const NotBackedUp = "all is saved, but the service has no archive and its last backup is too old, so this copy is kept until the next"

// keeperPatience is how many seconds a Leave waits for a follower to show that it has a copy.
const keeperPatience = 15

// A keeperSearch is a leaver's, for a follower that has all that it has.
type keeperSearch struct {
	until uint64
	found []*Session

	isOutdated bool // the laptop has said hello again, perhaps to write on, and must not be refused for this Leave
}

func (s *Session) keepsCopy() bool { return s.Outside && s.Write && !s.CommentOnly }

// mayKeepFor reports whether another session's laptop could offer its copy in place of a leaver's.
func (o *Owner) mayKeepFor(s *Session) func(other *Session) bool {
	return func(other *Session) bool {
		return other.id != s.id && other.keepsCopy() && !o.ledger.Member(other.id).Gone()
	}
}

// isAheadOfBackup reports whether a session's laptop has edits that a restore would lack. A cluster with no backup has no restore.
func (o *Owner) isAheadOfBackup(s *Session) bool {
	l := o.ledger
	if !o.host.LacksArchive || !s.keepsCopy() || l.Edited == manuscriptlog.NoCut {
		return false
	}
	return slices.ContainsFunc(*o.host.BackupPoints, func(point manuscriptlog.BackupPoint) bool {
		return !point.Archive && (point.Lost || o.earlierPoints.Has(point.ID)) && l.CutOf(point.ID) <= l.Edited
	})
}

// hasOnlyCopy reports whether a restore could get some edits from nowhere but a leaver's laptop.
func (o *Owner) hasOnlyCopy(s *Session) bool {
	return o.isAheadOfBackup(s) && (s.search == nil || !slices.ContainsFunc(s.search.found, o.mayKeepFor(s)))
}

// seeksKeeper sets a session aside if its next message is a Leave that must wait for a follower's word, and reports whether it has.
func (o *Owner) seeksKeeper(s *Session, msg []byte, now uint64) bool {
	if !o.host.LacksArchive || !protocol.IsLeave(msg) {
		s.search = nil
		return false
	}
	if s.search != nil || !o.isAheadOfBackup(s) || !slices.ContainsFunc(o.followers, o.mayKeepFor(s)) {
		return false
	}
	s.search, o.leaving = &keeperSearch{until: now + keeperPatience}, append(o.leaving, s)
	for _, other := range o.followers {
		if o.mayKeepFor(s)(other) {
			other.probes = append(other.probes, s.search)
			o.sendTo(other, protocol.Vouch())
		}
	}
	return true
}

// noteKeeper takes a follower's answer to the oldest Vouch that it owes.
func (o *Owner) noteKeeper(s *Session) {
	if len(s.probes) > 0 && s.probes[0] == nil {
		s.reader.vouched, s.probes = s.reader.asked, s.probes[1:]
		o.stopReading(s)
	} else if len(s.probes) > 0 {
		s.probes[0].found, s.probes = append(s.probes[0].found, s), s.probes[1:]
		o.admitLeavers(o.now)
	}
}

// admitLeavers ends the searches that have succeeded, or no longer can.
func (o *Owner) admitLeavers(now uint64) {
	o.leaving = slices.DeleteFunc(o.leaving, func(s *Session) bool {
		mayAnswer := func(other *Session) bool { return slices.Contains(other.probes, s.search) }
		isOver := s.search.isOutdated || !o.hasOnlyCopy(s) || now >= s.search.until || !slices.ContainsFunc(o.followers, mayAnswer)
		if isOver && !s.closed {
			o.runnable = append(o.runnable, s)
		}
		return isOver || s.closed
	})
}

// EarlierPoints returns the Host.EarlierPoints of the manuscript's next owner.
func (o *Owner) EarlierPoints() manuscriptlog.BackupPoints { return o.earlierPoints }
