package protocol

import (
	"slices"
	"strings"

	"github.com/stetsync/stet/internal/wire"
	"github.com/stetsync/stet/text"
)

// This file is the part of an Owner that decides what enters the log. It trusts nothing that a laptop sends.

// handle orders one queued message, or says why not.
func (o *Owner) handle(s *Session, msg []byte, now uint64) *Refusal {
	r := &wire.Reader{Rest: msg}
	switch kind := r.Byte(); {
	case kind == msgHello:
		var key Key
		copy(key[:], r.Raw(len(key)))
		name := r.Text()
		if r.Done() != nil {
			break
		}
		if s.Subject != "" && name != s.Subject {
			name = underSubject(s.Subject, name)
		}
		if key.ID() != s.id {
			o.unfollow(s)
		}
		s.id, s.name = key.ID(), strings.ToValidUTF8(name[:min(len(name), maxName)], "")
		return nil
	case s.id == 0:
		return Refuse(AskAgain, "the laptop has not said hello")
	case kind == msgAsk:
		a := readAsk(r)
		if r.Done() != nil {
			break
		}
		refusal := o.handleAsk(s, a, now)
		if refusal != nil {
			refusal.ask = a.number
		}
		return refusal
	case kind == msgPush:
		o.push.read(r)
		if r.Done() == nil {
			return o.handlePush(s, &o.push)
		}
	}
	return Refuse(Malformed, "malformed message")
}

// underSubject puts a token's subject before a laptop's name. A long one is cut, so that a short name stays whole.
func underSubject(subject, name string) string {
	const shortName, cut = 12, "…"
	name = strings.TrimSuffix("/"+name, "/")
	if room := maxName - min(len(name), shortName); len(subject) > room {
		subject = subject[:room-len(cut)] + cut
	}
	return subject + name
}

var (
	refuseDeleted  = Refusal{Code: Deleted, Reason: "the manuscript has been deleted"}
	refuseReadOnly = Refusal{Code: Denied, Reason: "the token may read this manuscript but not write to it"}
)

// handleAsk logs a grant if the laptop writes. The answer waits until that is saved.
func (o *Owner) handleAsk(s *Session, a ask, now uint64) *Refusal {
	l := o.ledger
	m := l.member(s.id)
	switch {
	case a.number <= s.ask.number && s.id != s.asker:
		o.tell(s, Refuse(AskAgain, "the laptop has gone back to an earlier key").Encode())
		return nil
	case a.number <= s.ask.number:
		return nil // a repeat, whose answer the laptop would ignore
	case l.Erased:
		return new(refuseDeleted)
	case a.write && !s.Write:
		return new(refuseReadOnly)
	case a.write && a.number <= m.ask:
		return &Refusal{Code: StaleAsk, Reason: "a later ask has been answered", newest: m.ask}
	case a.write && m.ID == 0 && len(l.Members) >= maxMembers:
		return Refuse(TooLarge, "%d laptops already edit this manuscript; retire some", maxMembers)
	}
	o.unfollow(s)
	o.dropAnswer(s)
	s.ask, s.asker = a, s.id
	if a.write {
		if taken := a.holds == m.Granted && a.holds != NoCut && l.Has(a.at); taken && m.Granted != l.Newest().Cut {
			return Refuse(ConfirmFirst, "cut %d is granted and not confirmed", m.Granted)
		}
		o.log(&Entry{Kind: Grant, ID: s.id, Number: a.number, Name: s.name, Time: now})
	}
	s.owed = true
	o.replies = append(o.replies, reply{to: s})
	return nil
}

// handlePush logs whatever part of a push continues its laptop's stream.
func (o *Owner) handlePush(s *Session, p *Push) *Refusal {
	l, e := o.ledger, &p.Entry
	e.Member = l.Find(s.id)
	switch {
	case !s.Write:
		return new(refuseReadOnly)
	case l.Erased:
		return new(refuseDeleted)
	case e.Member < 0:
		return Refuse(Adrift, "the laptop holds no pin")
	case !l.Has(p.At) || p.At.Index < l.Origin:
		return Refuse(Adrift, "the laptop has read a log that this one does not continue")
	}
	m := &l.Members[e.Member]
	last := p.Number + uint64(e.items()) - 1
	switch {
	case p.Number > m.Count+1:
		return Refuse(Gap, "expected item %d of the stream, not %d", m.Count+1, p.Number)
	case p.Number <= m.Count && m.writer(min(last, m.Count)) == 0 && len(m.writers) > 0:
		// Its writer is forgotten. If the oldest that is not is the laptop's own too, it knows that all is well.
		o.replies = append(o.replies, reply{s, savedMessage(m.writers[0].first, m.writers[0].replica)})
		return &Refusal{Code: Adrift, Reason: "the laptop's stream has gone on without it", newest: last}
	case p.Number <= m.Count && m.writer(min(last, m.Count)) != e.Replica:
		return Refuse(Adrift, "another copy of the laptop has continued its stream")
	case p.Number <= m.Count && e.Kind == Leave && (e.Number > m.ask || !m.Gone()):
		return Refuse(Adrift, "the laptop may have asked again since it left")
	case last > m.Count:
		if logged := m.Count + 1 - p.Number; logged > 0 {
			e.Kind, e.Edits, e.Lost, e.Aliases = Edits, e.Edits[len(e.Edits)-int(last-m.Count):], nil, nil
		}
		if e.Kind == Salvage {
			s.turn = 0 // its check goes through the whole ledger
		}
		if refusal := o.check(m, p); refusal != nil {
			return refusal
		}
		o.log(e)
		if s.following && !p.Deaf {
			return nil // the echo says as much
		}
	}
	o.replies = append(o.replies, reply{s, savedMessage(last, e.Replica)})
	return nil
}

func savedMessage(last, replica uint64) []byte {
	w := wire.Writer{msgSaved}
	w.Uint(last)
	w.Uint(replica)
	return w
}

// check decides whether a push may continue a member's stream. It looks only at the ledger.
func (o *Owner) check(m *Member, p *Push) *Refusal {
	e := &p.Entry
	if writer := m.writer(m.Count); e.Replica != writer {
		if !p.Starts || p.After != writer {
			return Refuse(Adrift, "another copy of the laptop has continued its stream")
		}
		if e.Replica != replicaID(m.ID, p.Nonce) {
			return Refuse(Invalid, "replica id %d does not belong to this laptop", e.Replica)
		}
	}
	switch {
	case e.Kind == Confirm && (e.Cut == NoCut || e.Cut != m.Held && e.Cut != m.Granted):
		return Refuse(Adrift, "cut %d is not granted to this laptop", e.Cut)
	case e.Kind == Salvage && slices.ContainsFunc(e.Lost, func(s Stretch) bool { return s.Of == o.term }):
		return Refuse(Invalid, "nothing of the present term can be lost") // or the claim would lie in wait for a restore
	case e.Kind == Salvage && o.ledger.reach().touches(e.Lost), len(e.Edits) > 0 && o.ledger.salvaged(e.Replica, m.Count+1):
		return Refuse(Adrift, "another laptop has brought back the same edits")
	}
	full := o.ledger.Weight+o.ledger.Window.Weight >= MaxWeight
	if full && len(e.Aliases) > 0 {
		return refuseFull()
	}
	last, highest := m.Last, uint32(0)
	for i := range e.Edits {
		edit := &e.Edits[i]
		pin := o.ledger.pin(edit.Stamp.Cut)
		if pin == nil || pin.Cut != m.Held {
			return Refuse(Adrift, "cut %d is not pinned by this laptop", edit.Stamp.Cut)
		}
		if err := edit.Check(); err != nil {
			return Refuse(Invalid, "%v", err)
		}
		if full && edit.Kind != text.Delete {
			return refuseFull()
		}
		highest = max(highest, pin.Era)
		if refusal := checkStamp(edit.Stamp, last, highest); refusal != nil {
			return refusal
		}
		last = edit.LastStamp()
		highest = max(highest, last.Era)
	}
	return nil
}

// checkStamp decides whether a laptop may use a stamp, given the last that it used and the highest era that is logged
// under the stamp's cut. A laptop that restarts writes as a new replica, whose ticks start again.
func checkStamp(s, last text.Stamp, highestEra uint32) *Refusal {
	tick := text.NextStamp(s.Cut, s.Replica, last, last).Tick
	switch {
	case s.Tick != tick:
		return Refuse(Invalid, "tick %d must be %d", s.Tick, tick)
	case s.Cut == last.Cut && s.Era < last.Era:
		return Refuse(Invalid, "era %d falls below %d", s.Era, last.Era)
	case s.Era > highestEra+1:
		return Refuse(Invalid, "era %d must be at most %d", s.Era, highestEra+1)
	}
	return nil
}

func refuseFull() *Refusal {
	return Refuse(TooLarge, "the manuscript holds %d MiB and is full; these edits stay on the laptop until another deletes some", MaxWeight>>20)
}
