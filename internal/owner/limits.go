package owner

import (
	"slices"
	"time"

	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/protocol"
)

// This file is the part of an Owner that keeps one subject from costing the others their time or their places.
//
// Each message is charged to its session's Meter once it has been handled. While the meter is in debt, that session's
// messages stay in its inbox. The laptop's window then fills, and it sends no more. So nothing is refused or lost: the
// edits are saved later.

// What a subject is charged, besides Ledger.Cost for each entry.
const (
	byteCost    = 20 * time.Nanosecond  // of a message or an answer
	offeredCost = 200 * time.Nanosecond // for a byte of an offer, which has to be loaded
	thawedCost  = time.Microsecond      // for a byte of a snapshot that is made from a shelf
	askCost     = time.Millisecond
	joinCost    = 10 * time.Millisecond // a new row in the ledger, which every later cut copies

	// maxThawedCost is within a subject's burst. A laptop that is slowed for long may need another thaw. A graft costs no more.
	maxThawedCost = 8 * time.Second
)

// chargeEntry charges for an entry at once, except for its passes over the text, which wait for chargePasses.
func (s *Session) chargeEntry(l *manuscriptlog.Ledger, e *manuscriptlog.Entry) {
	own, passes := l.CostInParts(e, &s.coats)
	s.Meter.Charge(own)
	s.passCost = max(s.passCost, passes)
}

// chargePasses ends a session's turn in a commit. All its entries there pay for one pass together, so the marks that
// pile up while it is slowed down go through at once. Were each to pay, somebody who formats a very heavy book would
// fall further behind with every mark.
func (s *Session) chargePasses() {
	if s.passCost > 0 {
		s.Meter.Charge(s.passCost)
		s.passCost = 0
		s.coats.Pay()
	}
}

func (o *Owner) mustWait(s *Session) bool {
	return s.Meter.Slowed() || o.ledger.Index == 0 && s.Meter.CreatesTooFast()
}

// slowDown sets a session aside if its subject is in debt, and reports whether it has.
func (o *Owner) slowDown(s *Session) bool {
	if !o.mustWait(s) {
		return false
	}
	s.Meter.Delayed()
	o.slowed = append(o.slowed, s)
	return true
}

// resume takes up the sessions whose subjects are out of debt again.
func (o *Owner) resume() {
	o.slowed = slices.DeleteFunc(o.slowed, func(s *Session) (remove bool) {
		if s.closed {
			return true
		}
		if o.mustWait(s) {
			return false
		}
		o.runnable = append(o.runnable, s)
		return true
	})
}

// NeedsCut reports whether a laptop waits for a cut, since only that weighs the text, and forgets the laptops that have
// gone. The host must then take one.
func (o *Owner) NeedsCut() bool { return o.needsCut }

// maxGone is how many of one subject's laptops may have left since the ledger last forgot some.
const maxGone = manuscriptlog.KeptGoneOfSubject * 3 / 2

// admitLaptop decides whether a laptop that holds no pin for its subject may have one, and charges for it.
func (o *Owner) admitLaptop(s *Session, row *manuscriptlog.Member) *protocol.Refusal {
	subject := manuscriptlog.SubjectOf(s.name)
	pinned, ownPinned := 0, 0
	for i := range o.ledger.Members {
		if m := &o.ledger.Members[i]; !m.Gone() {
			pinned++
			if m.Subject() == subject && m.IsLaptop() {
				ownPinned++
			}
		}
	}
	if err := s.Meter.MayJoin(ownPinned); err != nil {
		return refuseLimit(err)
	}
	if row.Gone() && pinned >= manuscriptlog.MaxMembers {
		return protocol.Refuse(protocol.TooLarge, "%d laptops already edit this manuscript; retire some", manuscriptlog.MaxMembers)
	}
	if o.ledger.Find(s.id) < 0 {
		if refusal := o.admitRow(s); refusal != nil {
			return refusal
		}
	}
	if o.ledger.Index == 0 {
		if err := s.Meter.Create(); err != nil {
			return refuseLimit(err)
		}
	}
	s.Meter.Charge(joinCost)
	return nil
}

// admitRow decides whether the ledger may gain a row for a session's subject.
func (o *Owner) admitRow(s *Session) *protocol.Refusal {
	subject, ownGone := manuscriptlog.SubjectOf(s.name), 0
	for i := range o.ledger.Members {
		if m := &o.ledger.Members[i]; m.Gone() && m.Subject() == subject && m.IsLaptop() {
			ownGone++
		}
	}
	switch {
	case ownGone < maxGone && len(o.ledger.Members) < 2*manuscriptlog.MaxMembers:
		return nil
	case o.Recovering():
		return protocol.Refuse(protocol.TooLarge, "too many laptops have come and gone; more must wait until the recovery ends")
	}
	o.needsCut = true
	return protocol.Refuse(protocol.AskAgain, "too many laptops have come and gone since the last cut")
}

// refuseLimit is for a limit that will not pass soon. The laptop tells its user, keeps its edits, and tries again later.
func refuseLimit(err error) *protocol.Refusal { return protocol.Refuse(protocol.TooLarge, "%v", err) }

// refuseBusy is for one that will.
func refuseBusy(err error) *protocol.Refusal { return protocol.Refuse(protocol.AskAgain, "%v", err) }
