package owner

import (
	"bytes"
	"slices"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/owner/crossing"
	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/text"
)

// This file decides what a batch of pushes under cold pins has; see returns.go. But for gather, it is the work of the batch's job, and
// touches no owner. A backlog takes about 40 times its size once it is decoded, so it waits for a core as it came.
//
// A laptop cannot read edits under another's cold pin while its own are unlogged, so it could not mend where they cross. Such a laptop is
// left out of the batch, and sent back as in send_back.go. The job has the text, so only those are that have worked in the same places.

// maxBatchBytes is of pushes. A batch takes no more laptops beyond that.
const maxBatchBytes = 8 << 20

// A batch is some pushes that can be logged in a row.
type batch struct {
	parts    []batchPart
	ledger   *manuscriptlog.Ledger // as it was when the batch was gathered
	recent   crossing.Recent       // likewise
	lastCold uint64                // likewise

	maySetInline bool // so no co-editor may meanwhile
	isDecoded    bool
	isJudged     bool
}

// A batchPart is the first messages in one session's inbox. They are not logged once the session has ended, as its token may have been revoked.
type batchPart struct {
	from   *Session
	sender Session // the job's copy of what it needs of that
	msgs   [][]byte

	pushes  []*protocol.Push // those of the messages that could be logged, without the edits that are repeats
	edits   []text.Edit      // all of theirs, with keys joined
	isBlind bool             // its laptop cannot read first, so it gets the state before the batch afterwards
	crosses bool             // it is left out
}

// gather makes a batch of the held sessions.
func (o *Owner) gather() *batch {
	r := &o.returns
	b := &batch{ledger: o.ledger.Clone(), recent: o.recent, lastCold: o.cold.last}
	for size := 0; len(r.held) > 0 && size < maxBatchBytes; r.held = r.held[1:] {
		s := r.held[0]
		if s.closed {
			continue
		}
		// One that has two cold pins could not take a graft of its batch, and keep the later.
		if o.ledger.Member(s.id).Granted < o.ledger.Shelving.HotFrom {
			if len(b.parts) > 0 {
				break
			}
			size = maxBatchBytes
		}
		msgs := slices.Clone(s.inbox)
		if s.long != nil && protocol.KindOf(msgs[0]) == protocol.MsgPushPart { // that has completed it
			msgs[0] = s.long.msg
		}
		if s.AddsOnly {
			msgs = nil
		} else if s.CommentOnly { // only the first has been reviewed
			msgs = msgs[:1]
		}
		for _, msg := range msgs {
			size += len(msg)
			b.maySetInline = b.maySetInline || bytes.Contains(msg, []byte(blocks.InlineContent))
		}
		sender := Session{Write: s.Write, CommentOnly: s.CommentOnly, Outside: s.Outside, id: s.id, following: s.following}
		b.parts = append(b.parts, batchPart{from: s, sender: sender, msgs: msgs})
	}
	return b
}

// decode finds each part's pushes, unless it has.
func (b *batch) decode() {
	if b.isDecoded {
		return
	}
	trial := Owner{ledger: b.ledger.Clone()}
	for i := range b.parts {
		part := &b.parts[i]
		part.pushes, part.edits = nil, nil
		for _, msg := range part.msgs {
			p, err := protocol.DecodePush(msg)
			if err != nil || !trial.tryColdPush(&part.sender, p) {
				break
			}
			part.pushes, part.edits = append(part.pushes, p), text.AppendJoined(part.edits, p.Entry.Edits...)
		}
		part.isBlind = len(part.pushes) > 0 && cannotReadFirst(b.ledger, part.pushes[0])
	}
	b.isDecoded = true
}

// tryColdPush gives a push to a copy of the ledger, if it has new cold edits that handlePush would log. It takes off any repeats.
func (o *Owner) tryColdPush(s *Session, p *protocol.Push) bool {
	l, e := o.ledger, &p.Entry
	if e.Member = l.Find(s.id); !s.Write || l.Erased || !o.continues(p) || e.Member < 0 || !l.IsCold(e) {
		return false
	}
	m := &l.Members[e.Member]
	repeats := m.Count + 1 - p.Number // after a gap, this wraps around
	if repeats >= uint64(len(e.Edits)) || repeats > 0 && m.Writer(m.Count) != e.Replica {
		return false
	}
	p.Number, e.Edits = m.Count+1, e.Edits[repeats:]
	return o.check(s, m, p) == nil && l.Apply(e) == nil
}

// edits returns those of the parts that are not left out.
func (b *batch) edits() (all []text.Edit) {
	for _, part := range b.parts {
		for i := 0; i < len(part.pushes) && !part.crosses; i++ {
			all = append(all, part.pushes[i].Entry.Edits...)
		}
	}
	return all
}

// mends reports whether a part has edits, and its laptop would mend what they cross.
func (part *batchPart) mends() bool { return len(part.pushes) > 0 && !part.sender.CommentOnly }

// hasEnded reports whether a part that the graft has cannot be logged.
func (part batchPart) hasEnded() bool {
	return part.from.closed && len(part.pushes) > 0 && !part.crosses
}

func (part *batchPart) follows() bool { return part.sender.following && !part.pushes[0].Detached }

// judgeByKinds leaves out all that might cross, for want of the text, unless judge has decided.
func (b *batch) judgeByKinds() {
	if b.decode(); b.isJudged {
		return
	}
	var earlier crossing.Kinds
	for i := range b.parts {
		part := &b.parts[i]
		ours := crossing.KindsOf(part.edits)
		if part.crosses = part.mends() && ours.MayCross(earlier); part.mends() && !part.isBlind {
			at := readUpTo(b.ledger, part.pushes[0])
			unread := b.recent.Unread(part.sender.id, at)
			willRead := part.follows() && max(b.lastCold, b.ledger.Checkpoint) <= at // see crossesLog
			part.crosses = part.crosses || ours&unread&crossing.Inline != 0 || !willRead && ours.MayCross(unread)
		}
		if !part.crosses {
			earlier |= ours
		}
	}
}

// A deed is the edits of an entry or a part, which are placed only if some kinds of edit call for that.
type deed struct {
	index  uint64
	member int
	isCold bool
	edits  []text.Edit
	kinds  crossing.Kinds

	footprint, ofInline *crossing.Footprint
}

func newDeed(edits []text.Edit) *deed { return &deed{edits: edits, kinds: crossing.KindsOf(edits)} }

// A surveyor compares deeds. It reads the shelf only when it first has to.
type surveyor struct {
	read   func() (*text.Survey, error)
	survey *text.Survey
	err    error
}

// cross reports whether two do. With onlyInline, it looks at nothing but the content of inline nodes.
func (v *surveyor) cross(a, b *deed, onlyInline bool) bool {
	if !a.kinds.MayCross(b.kinds) || onlyInline && a.kinds&b.kinds&crossing.Inline == 0 {
		return false
	}
	if v.read != nil {
		v.survey, v.err = v.read()
		v.read = nil
	}
	if v.survey == nil {
		return true
	}
	for _, d := range [...]*deed{a, b} {
		if d.footprint == nil {
			d.footprint = new(crossing.BySurvey(d.edits, v.survey))
			d.ofInline = new(crossing.BySurvey(crossing.OnlyInline(d.edits), v.survey))
		}
	}
	if onlyInline {
		return a.ofInline.Crosses(b.ofInline)
	}
	return a.footprint.Crosses(b.footprint)
}

// judge leaves out each part that crosses an earlier one, or an entry that its laptop has not read. It is given the log up to the batch.
func (b *batch) judge(a manuscriptlog.StoredLog, memory manuscriptlog.Memory) error {
	if b.decode(); b.isJudged {
		return nil
	}
	logged, err := b.unreadEntries(a)
	if err != nil {
		return err
	}
	v := surveyor{read: func() (*text.Survey, error) {
		var all []text.Edit
		for _, part := range b.parts {
			all = append(all, part.edits...)
		}
		return a.Survey(all, memory)
	}}
	var earlier []*deed
	for i := range b.parts {
		part := &b.parts[i]
		ours := newDeed(part.edits)
		part.crosses = part.mends() && (slices.ContainsFunc(earlier, func(theirs *deed) bool { return v.cross(ours, theirs, false) }) ||
			!part.isBlind && b.crossesLog(part, ours, logged, &v))
		if !part.crosses {
			earlier = append(earlier, ours)
		}
	}
	b.isJudged = v.err == nil
	return v.err
}

// unreadEntries returns those with edits, from the first of the window that some part's laptop had not read.
func (b *batch) unreadEntries(a manuscriptlog.StoredLog) (logged []*deed, _ error) {
	l, index := b.ledger, b.ledger.Index
	for _, part := range b.parts {
		if part.mends() && !part.isBlind {
			index = min(index, max(l.Checkpoint, readUpTo(l, part.pushes[0])))
		}
	}
	err := a.Each(index, l.Index, func(e *manuscriptlog.Entry) error {
		if index++; len(e.Edits) > 0 {
			d := newDeed(text.AppendJoined(nil, e.Edits...))
			d.index, d.member, d.isCold = index, e.Member, l.IsCold(e)
			logged = append(logged, d)
		}
		return nil
	})
	return logged, err
}

// crossesLog is judge's question for one part. A follower is being sent the entries, and has seconds in which to read them, up to the
// first under another's cold pin. So before that they count only where words are at stake. Otherwise a busy co-editor could keep it out.
func (b *batch) crossesLog(part *batchPart, ours *deed, logged []*deed, v *surveyor) bool {
	first := part.pushes[0]
	at, willRead := readUpTo(b.ledger, first), part.follows()
	if at < b.ledger.Checkpoint {
		return ours.kinds.MayCross(b.recent.Unread(part.sender.id, at))
	}
	return slices.ContainsFunc(logged, func(theirs *deed) bool {
		if theirs.index <= at || theirs.member == first.Entry.Member {
			return false
		}
		willRead = willRead && !theirs.isCold
		return v.cross(ours, theirs, willRead)
	})
}
