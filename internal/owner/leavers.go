package owner

import (
	"github.com/stetsync/stet/internal/manuscriptlog"
)

// After a restore, people write under the newest cut of whichever state the service has so far. A further state can be
// adopted only if it keeps that cut. So the log must keep the newest cut of every state that may be offered first:
//
//	the backup's                      by the backup's point, and likewise the archive's
//	that of a manuscript it lacks     by the same backup point, which keeps a new manuscript's empty cut 0
//	a writer's                        by its pin
//	that of a laptop that is leaving  by a row that takes over its pin until the next backup, since the laptop may never
//	                                  hear that its Leave was logged

// leaversExpiry ends a leavers' pin if no backup does, in seconds.
const leaversExpiry = 30 * 24 * 60 * 60

// takeOverPins keeps the cuts of a member that is about to leave. The API's laptops keep no copy, so they have no state to offer.
func (o *Owner) takeOverPins(m manuscriptlog.Member, now uint64) {
	if m.IsImporter() {
		return
	}
	for _, cut := range []uint32{m.Held, m.Granted} {
		if id := manuscriptlog.LeaversID(cut); o.ledger.IsBeyondABackupPoint(cut, *o.host.BackupPoints) && !o.ledger.Member(id).Pins(cut) {
			o.log(&manuscriptlog.Entry{
				Kind: manuscriptlog.Grant, ID: id, Number: 1, Name: "backup/leavers", Time: now, Cut: cut, Expiry: leaversExpiry,
			})
		}
	}
}

// RepeatLeave releases the pins of a laptop that says again that it has left, unless a copy of it has asked since. A copy's numbers
// are the higher: either a log that had the Leave has pushed them up, or a challenge has.
//
// A grant of no cut comes first. It records the last ask, as the Leave did, and tells an adoption what the Retire is for.
func (o *Owner) RepeatLeave(id, lastAsk uint64) {
	if m := o.ledger.Member(id); m.IsLaptop() && !m.Gone() && m.Ask <= lastAsk {
		o.logRepeatedLeave(id, lastAsk, m.Name, m.Seen)
	}
}

// NoteLeaver follows RepeatLeave, if the laptop is known to have had the right to write. During a recovery it lists one that joined after the backup as
// gone. Otherwise a co-editor who has left too could wait for it, and an adopted state could bring its pin back.
//
// In a long ledger a missing row may be a forgotten one, and adding those would push out rows that show what a log has lost. There
// the laptop must have left at a place that this log lacks.
func (o *Owner) NoteLeaver(id, lastAsk uint64, leftAt manuscriptlog.Place) {
	l, leaver := o.ledger, manuscriptlog.Member{ID: id}
	if !o.Recovering() || !l.Exists() || !leaver.IsLaptop() || l.Find(id) >= 0 {
		return
	}
	if l.NeverHad(id) || !l.Descends(leftAt) && o.hasRoomForLeaver() {
		o.logRepeatedLeave(id, lastAsk, leaverName, 0)
	}
}

const (
	leaverName = "(left)"
	maxLeavers = 128 // rows of that name, since a writer can make notes up
)

func (o *Owner) hasRoomForLeaver() bool {
	leavers := 0
	for i := range o.ledger.Members {
		if o.ledger.Members[i].Name == leaverName {
			leavers++
		}
	}
	return leavers < maxLeavers && len(o.ledger.Members) < manuscriptlog.MaxMembers
}

func (o *Owner) logRepeatedLeave(id, lastAsk uint64, name string, seen uint64) {
	o.log(&manuscriptlog.Entry{Kind: manuscriptlog.Grant, ID: id, Number: lastAsk, Name: name, Time: seen, Cut: manuscriptlog.NoCut})
	o.log(&manuscriptlog.Entry{Kind: manuscriptlog.Retire, Member: o.ledger.Find(id)})
}

// isRepeatedLeave reports whether two entries in a row are those that RepeatLeave logs.
func isRepeatedLeave(first, second savedEntry) bool {
	return first.Kind == manuscriptlog.Grant && first.Cut == manuscriptlog.NoCut && second.Kind == manuscriptlog.Retire && second.laptop == first.ID
}

// relogRepeatedLeave is relog for those. The adopted state may show that a copy of the laptop has joined again since it left.
func (a *adoption) relogRepeatedLeave(grant manuscriptlog.Entry) error {
	if m := a.after.Member(grant.ID); m.ID != 0 {
		if m.Gone() || m.Ask > grant.Number {
			return nil
		}
		grant.Name, grant.Time = m.Name, m.Seen
	}
	if err := a.add(grant); err != nil {
		return err
	}
	return a.add(manuscriptlog.Entry{Kind: manuscriptlog.Retire, Member: a.after.Find(grant.ID)})
}
