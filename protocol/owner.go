package protocol

import (
	"slices"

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
	turn   int      // how many more of them the current Take may handle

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
	// Shortcut, if the host sets it, is a recent snapshot of the saved log, without segments. Laptops that hold nothing
	// get it in place of the archive, until the next cut or until the entries after it are forgotten.
	Shortcut Archive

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

// presence tells the followers what one of them has announced, or with nil that it has gone.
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
		for s.turn = maxTaken; n < len(s.inbox) && s.turn > 0 && (budget > 0 || len(s.inbox[n]) <= small); n++ {
			msg := s.inbox[n]
			budget -= len(msg)
			small -= len(msg)
			s.turn--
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
	o.pending = append(o.pending, o.replies...)
	o.replies = o.replies[:0]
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
	index = min(index, o.saved)
	if index > o.base {
		offset := o.offset(index)
		o.rows = slices.Clone(o.rows[offset:])
		o.starts = slices.Clone(o.starts[index-o.base:])
		o.base = index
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
	slices.Sort(e.Granted)
	e.Granted = slices.Compact(e.Granted) // a laptop's old connection may not have closed yet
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

func (o *Owner) tell(s *Session, msg []byte) {
	if !s.closed {
		o.Send([]*Session{s}, msg, false)
	}
}
