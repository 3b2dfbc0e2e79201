package protocol

import (
	"slices"
	"strings"

	"github.com/stetsync/stet/internal/wire"
	"github.com/stetsync/stet/text"
)

// What one manuscript's laptops may ask of its owner.
const (
	maxMembers = 5000     // laptops in its ledger
	maxHeld    = 64 << 20 // bytes of long answers under way; then more readers wait, and at twice this writers too
	maxTaken   = 256      // messages of one session in one Take
	smallPush  = 2 << 10  // bytes that each session may add to a Take, even when the budget is spent
)

// A Session is one laptop's conversation with an owner. The host fills in the exported fields.
type Session struct {
	Write   bool   // the laptop may edit
	Subject string // who the laptop's token says that it is
	Peer    any    // the host's own

	id   uint64
	name string

	inbox  [][]byte // messages that wait for the next Take
	queued int      // their bytes

	following bool // it is sent each entry as soon as that is saved
	present   bool // its co-editors have been told of it
	closed    bool
	ask       ask    // its latest
	asker     uint64 // the id under which it made that
	answer    []byte // to that ask, while parts of it are still unacknowledged
	sent      int    // bytes of the answer
	through   uint64 // the index at which the answer ends
	owed      bool   // an answer to its ask is among the owner's replies
	stalled   bool   // no part has been sent since the last DropStalled
}

// An Owner orders one manuscript's log. Its host feeds it messages, and repeats one cycle: Take what is waiting,
// store that, and call Saved. Nobody hears of an entry before then. If storing fails, the host discards the owner.
type Owner struct {
	// Send carries a message to laptops, in order. Bulk messages may be overtaken. It must not keep the list.
	Send func(to []*Session, msg []byte, bulk bool)

	ledger  *Ledger // includes what is not yet saved
	term    uint64
	rows    wire.Writer // the log's tail, from after base
	starts  []int       // where each of its entries begins
	base    uint64
	saved   uint64 // base <= saved <= taken <= ledger.Index
	taken   uint64
	archive *Archive // older log, only while the host lends it

	busy      []*Session // those with an inbox
	queued    int        // the bytes in them
	followers []*Session
	replies   []reply    // to be sent once the next Take is saved
	pending   []reply    // to be sent once the last one is
	waiting   []*Session // for the archive
	crowded   []*Session // for others' long answers to end
	answering []*Session // those with a long answer under way
	held      int        // the bytes of those answers
	push      Push       // scratch
}

// A reply is held back until a commit has shown that this owner is still the owner.
type reply struct {
	to  *Session
	msg []byte // nil to answer its ask
}

// NewOwner takes up a manuscript whose saved log has the given ledger. The tail is the end of that log in rows, and
// may be empty. The term must be random, and not 0.
func NewOwner(ledger *Ledger, tail Segment, term uint64) (*Owner, error) {
	o := &Owner{ledger: ledger, term: term, rows: slices.Clone(tail.Data), saved: ledger.Index, taken: ledger.Index}
	var e Entry
	r := wire.Reader{Rest: tail.Data}
	for r.More() {
		o.starts = append(o.starts, len(tail.Data)-len(r.Rest))
		e.read(&r)
	}
	r.Require(!tail.Packed && (len(o.starts) == 0 || tail.Last == ledger.Index && tail.Last-tail.After == uint64(len(o.starts))))
	o.base = ledger.Index - uint64(len(o.starts))
	return o, r.Err
}

// Ledger returns the ledger, with all that has been ordered, saved or not. Do not change it.
func (o *Owner) Ledger() *Ledger { return o.ledger }

// Receive queues a laptop's message, which it keeps.
func (o *Owner) Receive(s *Session, msg []byte) {
	r := &wire.Reader{Rest: msg}
	switch kind := r.Byte(); {
	case s.closed:
	case kind == msgMore:
		number, offset := r.Uint(), r.Int()
		if r.Done() == nil && number == s.ask.number && s.answer != nil && offset <= s.sent {
			o.sendParts(s, offset)
		}
	case kind == msgPresence:
		o.presence(s, r.Rest)
	case s.queued+len(msg) > MaxQueued:
		o.tell(s, Refuse(AskAgain, "too much was sent at once").Encode())
	default:
		if len(s.inbox) == 0 {
			o.busy = append(o.busy, s)
		}
		s.inbox = append(s.inbox, msg)
		o.queue(s, len(msg)+QueueOverhead)
	}
}

func (o *Owner) queue(s *Session, bytes int) {
	s.queued += bytes
	o.queued += bytes
}

// Queued returns the bytes of the messages that wait for a Take.
func (o *Owner) Queued() int { return o.queued }

// Close ends a session.
func (o *Owner) Close(s *Session) {
	o.presence(s, nil)
	o.unfollow(s)
	o.queue(s, -s.queued)
	o.dropAnswer(s)
	s.closed, s.inbox = true, nil
}

func (o *Owner) presence(from *Session, data []byte) {
	if !from.following || len(data) > MaxPresence || len(o.followers) < 2 || data == nil && !from.present {
		return
	}
	from.present = len(data) > 0
	w := wire.Writer{msgPresence}
	w.Fixed(from.id)
	w.Text(from.name)
	w.Raw(data)
	o.Send(o.followers, w, false)
}

// Waiting reports whether there is anything to Take.
func (o *Owner) Waiting() bool {
	return len(o.busy) > 0 || len(o.replies) > 0 || o.taken < o.ledger.Index
}

// Take orders the queued messages, as far as about budget bytes, and returns the entries to be stored. The host must
// commit even if there are none. The time is in Unix seconds.
func (o *Owner) Take(budget int, now uint64) Segment {
	var served, skipped []*Session
	for _, s := range o.busy {
		n, small := 0, smallPush
		for ; n < min(len(s.inbox), maxTaken) && (budget > 0 || len(s.inbox[n]) <= small); n++ {
			msg := s.inbox[n]
			budget, small = budget-len(msg), small-len(msg)
			o.queue(s, -len(msg)-QueueOverhead)
			if refusal := o.handle(s, msg, now); refusal != nil {
				o.replies = append(o.replies, reply{s, refusal.Encode()})
			}
		}
		s.inbox = slices.Delete(s.inbox, 0, n)
		switch {
		case len(s.inbox) == 0:
		case n == 0:
			skipped = append(skipped, s)
		default:
			served = append(served, s)
		}
	}
	o.busy = append(append(o.busy[:0], skipped...), served...)
	o.pending, o.replies = append(o.pending, o.replies...), o.replies[:0]
	after := o.taken
	o.taken = o.ledger.Index
	return o.between(after, o.taken)
}

// Saved reports that all that was taken is stored, and lets the laptops know.
func (o *Owner) Saved() {
	if o.saved < o.taken && len(o.followers) > 0 {
		o.Send(o.followers, o.entriesMessage(o.between(o.saved, o.taken)), false)
	}
	o.saved = o.taken
	for _, r := range o.pending {
		if r.msg == nil {
			r.to.owed = false
			o.answer(r.to)
		} else {
			o.tell(r.to, r.msg)
		}
	}
	clear(o.pending)
	o.pending = o.pending[:0]
}

// entriesMessage starts with part of the term that the entries follow, so that they can continue no other log.
func (o *Owner) entriesMessage(s Segment) []byte {
	term, _ := o.ledger.termAt(s.After)
	w := append(make(wire.Writer, 0, len(s.Data)+24), msgEntries)
	w.Uint32(uint32(term))
	return s.Append(w)
}

// Tail returns the saved entries after an index, or after the oldest that is still in memory. The data is shared.
func (o *Owner) Tail(after uint64) Segment {
	return o.between(min(max(after, o.base), o.saved), o.saved)
}

// Forget drops the entries up to an index from memory. The archive must hold them.
func (o *Owner) Forget(index uint64) {
	if index = min(index, o.saved); index > o.base {
		offset := o.offset(index)
		o.rows, o.starts, o.base = slices.Clone(o.rows[offset:]), slices.Clone(o.starts[index-o.base:]), index
		for i := range o.starts {
			o.starts[i] -= offset
		}
	}
}

func (o *Owner) between(after, last uint64) Segment {
	from, to := o.offset(after), o.offset(last)
	return Segment{After: after, Last: last, Data: o.rows[from:to:to]}
}

// offset returns where the entry after the given one begins.
func (o *Owner) offset(index uint64) int {
	if i := int(index - o.base); i < len(o.starts) {
		return o.starts[i]
	}
	return len(o.rows)
}

// log orders an entry that has been checked.
func (o *Owner) log(e *Entry) {
	if e.Kind != Term && o.ledger.Position().Term != o.term {
		o.log(&Entry{Kind: Term, Number: o.term})
	}
	if err := o.ledger.Apply(e); err != nil {
		panic(err) // it refuses only strangers and unpinned cuts, which no message gets past handlePush
	}
	o.starts = append(o.starts, len(o.rows))
	e.write(&o.rows)
}

// Cut orders a cut, and grants it to each following laptop that has confirmed its last grant. It does nothing while
// an earlier cut is unsealed.
func (o *Owner) Cut(policy text.Policy, now uint64) bool {
	if o.ledger.Sealed != o.ledger.Newest().Index || o.ledger.Erased {
		return false
	}
	e := Entry{Kind: Cut, Policy: policy, Time: now}
	for _, s := range o.followers {
		if i := o.ledger.Find(s.id); s.ask.write && i >= 0 && o.ledger.Members[i].Granted == NoCut && !o.ledger.Members[i].Gone() {
			e.Granted = append(e.Granted, i)
		}
	}
	o.log(&e)
	return true
}

// Unsealed returns the index of a saved cut whose snapshot is still to be made, or 0.
func (o *Owner) Unsealed() uint64 {
	if index := o.ledger.Newest().Index; o.ledger.Sealed < index && index <= o.saved {
		return index
	}
	return 0
}

// Seal orders the entry that Archive.Compact returned, once its archive is saved.
func (o *Owner) Seal(seal Entry) {
	if seal.Number == o.Unsealed() {
		o.log(&seal)
	}
}

// Retire releases a laptop's pins, and reports whether it held any.
func (o *Owner) Retire(id uint64) bool {
	i := o.ledger.Find(id)
	if i < 0 || o.ledger.Members[i].Gone() {
		return false
	}
	o.log(&Entry{Kind: Retire, Member: i})
	return true
}

// Erase deletes the manuscript. Like a cut, it has to be sealed.
func (o *Owner) Erase() { o.log(&Entry{Kind: Erase}) }

// Create makes the manuscript, empty, and reports whether it did not exist.
func (o *Owner) Create() bool {
	if o.ledger.Index > 0 && !o.ledger.Erased {
		return false
	}
	o.log(&Entry{Kind: Revive})
	return true
}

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
			name = strings.TrimSuffix(s.Subject+"/"+name, "/")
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
		if o.push.read(r); r.Done() == nil {
			return o.handlePush(s, &o.push)
		}
	}
	return Refuse(Malformed, "malformed message")
}

var (
	refuseDeleted  = Refusal{Code: Deleted, Reason: "the manuscript has been deleted"}
	refuseReadOnly = Refusal{Code: Denied, Reason: "the token may read this manuscript but not write to it"}
)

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

func (o *Owner) handlePush(s *Session, p *Push) *Refusal {
	l, e := o.ledger, &p.Entry
	switch e.Member = l.Find(s.id); {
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
	case last > m.Count:
		if logged := m.Count + 1 - p.Number; logged > 0 {
			e.Kind, e.Edits, e.Lost = Edits, e.Edits[len(e.Edits)-int(last-m.Count):], nil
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
	case e.Kind == Salvage && o.ledger.reach().touches(e.Lost), len(e.Edits) > 0 && o.ledger.salvaged(e.Replica, m.Count+1):
		return Refuse(Adrift, "another laptop has brought back the same edits")
	}
	full := o.ledger.Weight+o.ledger.Window.Weight >= MaxWeight
	last, highest := m.Last, uint32(0)
	for i := range e.Edits {
		edit := &e.Edits[i]
		pin, tick := o.ledger.pin(edit.Stamp.Cut), edit.Stamp.Tick
		if pin == nil || pin.Cut != m.Held {
			return Refuse(Adrift, "cut %d is not pinned by this laptop", edit.Stamp.Cut)
		}
		if err := edit.Check(); err != nil {
			return Refuse(Invalid, "%v", err)
		}
		if full && edit.Kind != text.Delete {
			return Refuse(TooLarge, "the manuscript holds %d MiB and is full; these edits stay on the laptop until another deletes some", MaxWeight>>20)
		}
		highest = max(highest, pin.Tick)
		if last.Cut == pin.Cut && tick <= last.Tick || tick > highest+1 {
			return Refuse(Invalid, "tick %d must rise, and be at most %d", tick, highest+1)
		}
		last = text.Stamp{Cut: pin.Cut, Tick: tick + edit.Ticks() - 1}
		highest = max(highest, last.Tick)
	}
	return nil
}

// NeedsArchive reports whether a laptop waits for more of the log than is in memory.
func (o *Owner) NeedsArchive() bool { return len(o.waiting) > 0 }

// Lend answers the laptops that wait. It is of no use unless the archive reaches the entries in memory.
func (o *Owner) Lend(a Archive) {
	if a.Last() < o.base || a.Base > o.saved {
		return
	}
	waiting := o.waiting
	o.archive, o.waiting = &a, nil
	for _, s := range waiting {
		o.answer(s)
	}
	o.archive = nil
}

// answer brings a laptop up to date: by the log if that reaches back far enough, or else by snapshot.
func (o *Owner) answer(s *Session) {
	if s.closed || s.following || s.answer != nil {
		return
	}
	at := s.ask.at.Index
	byLog := !s.ask.reload && o.ledger.Has(s.ask.at) && at <= o.saved && (at > 0 || o.ledger.Newest().Index == 0)
	var a Archive
	switch {
	case byLog && at >= o.base:
		a.Base = at
	case o.archive == nil:
		if !slices.Contains(o.waiting, s) {
			o.waiting = append(o.waiting, s)
		}
		return
	case byLog && at >= o.archive.Base:
		a.Base = at
	default:
		a.Base, a.Snapshot, byLog = o.archive.Base, o.archive.Snapshot, false
	}
	if o.archive != nil {
		for _, segment := range o.archive.Segments {
			if a.Base < segment.Last && segment.Last <= o.saved {
				a.Segments = append(a.Segments, segment)
			}
		}
	}
	a.Segments = append(a.Segments, o.Tail(a.Last()))
	if a.Size() > partBytes && (o.held >= 2*maxHeld || o.held >= maxHeld && !s.Write) {
		o.crowded = append(o.crowded, s)
		return
	}
	w := make(wire.Writer, 0, a.Size()+32*(len(a.Segments)+1))
	w.Bool(byLog)
	a.write(&w)
	s.answer, s.sent, s.through = w, 0, o.saved
	o.answering = append(o.answering, s)
	o.held += len(w)
	o.sendParts(s, 0)
}

// dropAnswer forgets a session's answer, if it has one, and lets those that waited for the room try again.
func (o *Owner) dropAnswer(s *Session) {
	if s.answer == nil {
		return
	}
	if len(s.answer) > partBytes {
		o.waiting = append(o.waiting, o.crowded...)
		o.crowded = nil
	}
	o.answering = slices.DeleteFunc(o.answering, func(other *Session) bool { return other == s })
	o.held -= len(s.answer)
	s.answer = nil
}

// DropStalled gives up the answers that have got no further since its last call. The host calls it now and then.
func (o *Owner) DropStalled() {
	for _, s := range slices.Clone(o.answering) {
		if s.stalled {
			o.dropAnswer(s)
			o.tell(s, Refuse(AskAgain, "the answer was not read").Encode())
		}
		s.stalled = true
	}
}

// sendParts sends what fits in the window beyond the acknowledged bytes. When all is there, the laptop follows.
func (o *Owner) sendParts(s *Session, acknowledged int) {
	total := len(s.answer)
	whole := total <= partBytes
	for s.sent < min(total, acknowledged+partWindow) {
		data := s.answer[s.sent:min(total, s.sent+partBytes)]
		w := append(make(wire.Writer, 0, len(data)+24), msgPart)
		w.Uint(s.ask.number)
		w.Int(s.sent)
		w.Int(total)
		w.Raw(data)
		o.Send([]*Session{s}, w, !whole)
		s.sent += len(data)
		s.stalled = false
	}
	if !whole && acknowledged != total {
		return
	}
	o.dropAnswer(s)
	missed := o.Tail(s.through)
	if missed.After != s.through || len(missed.Data) > partWindow {
		o.tell(s, Refuse(AskAgain, "the log has moved on").Encode())
		return
	}
	if len(missed.Data) > 0 {
		o.tell(s, o.entriesMessage(missed))
	}
	s.following, o.followers = true, append(o.followers, s)
}

func (o *Owner) unfollow(s *Session) {
	same := func(other *Session) bool { return other == s }
	if s.following {
		s.following, o.followers = false, slices.DeleteFunc(o.followers, same)
	}
	// An answer to an earlier ask must not pass for one to the next, whose grant is not saved yet.
	o.waiting = slices.DeleteFunc(o.waiting, same)
	o.crowded = slices.DeleteFunc(o.crowded, same)
	if s.owed {
		answers := func(r reply) bool { return r.to == s && r.msg == nil }
		o.pending, o.replies = slices.DeleteFunc(o.pending, answers), slices.DeleteFunc(o.replies, answers)
		s.owed = false
	}
}

func (o *Owner) tell(s *Session, msg []byte) {
	if !s.closed {
		o.Send([]*Session{s}, msg, false)
	}
}
