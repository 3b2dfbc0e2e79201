// Package protocol defines what a laptop and the service say to each other: the frames on a connection, and the
// messages about one manuscript inside them. Packages replica and owner are the two ends. docs/protocol.md describes
// the conversation.
//
// A laptop that connects, catches up and types goes through this, in message.go:
//
//	laptop            owner
//	Hello, Ask     →                logs a grant of the newest cut
//	               ←  Part...       the Answer: the entries that the laptop lacks, or a snapshot
//	Push           →                logs the confirmation of that cut, and then the laptop's edits
//	               ←  Entries...    all that is saved from now on, the laptop's own edits included
//
// Each message has a type with an Encode method and a Decode function. A decoded message shares the bytes given.
package protocol

import (
	"encoding/binary"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/wire"
	"github.com/stetsync/stet/text"
)

// A message's first byte says what it is.
const (
	MsgHello     = iota + 1 // from a laptop
	MsgAsk                  // from a laptop
	MsgPush                 // from a laptop
	MsgMore                 // from either
	MsgPresence             // from either
	MsgPart                 // from the owner
	MsgEntries              // from the owner
	MsgSaved                // from the owner
	MsgRefusal              // from the owner
	MsgOffer                // from a laptop
	MsgPushPart             // from a laptop
	MsgVouch                // from either
	MsgPushFirst            // from the owner of release 1.4; laptops ignore it
	MsgCursor               // from either
	MsgSpent                // from either
	MsgRoster               // from the owner
)

// Sizes that bound every queue.
const (
	MaxMessage  = 1 << 20   // any message from a laptop
	MaxPresence = 1 << 10   // what a laptop tells its co-editors
	PushBytes   = 32 << 10  // a push stops growing here
	PushWindow  = 256 << 10 // pushed or offered, and not yet answered
	ColdWindow  = 1 << 20   // pushed under a cold pin, likewise
	PartBytes   = 64 << 10  // of an answer or an offer, in one message, at most
	PieceBytes  = 16 << 10  // what this build puts in one, since only a whole message shows that a link is alive
	LongAnswer  = 64 << 10  // a laptop acknowledges each part of an answer that is longer
	PartWindow  = 512 << 10 // of an answer, sent and not yet acknowledged
	MaxParts    = PartWindow / PieceBytes
	MaxChannels = 4096 // on one connection
	MaxAnswer   = 1 << 30
	MaxOffer    = manuscriptlog.MaxWeight

	MaxQueued     = MaxMessage + 2*PushWindow // one laptop's messages that wait for the owner
	QueueOverhead = 32                        // counted for each of those, so that tiny ones are bounded too
)

// KindOf returns a message's first byte, or 0 if it is empty.
func KindOf(msg []byte) byte {
	if len(msg) == 0 {
		return 0
	}
	return msg[0]
}

// IsPush reports whether a laptop's message is part of its stream.
func IsPush(msg []byte) bool { return KindOf(msg) == MsgPush || KindOf(msg) == MsgPushPart }

// open returns a reader of a message's fields, which has failed if the message is of another kind.
func open(msg []byte, kind byte) wire.Reader {
	r := wire.Reader{Rest: msg}
	r.Require(r.Byte() == kind)
	return r
}

// A Hello says which laptop is speaking.
type Hello struct {
	Key  Key
	Name string
}

// Encode returns the message.
func (h Hello) Encode() []byte {
	w := wire.Writer{MsgHello}
	w.Raw(h.Key[:])
	w.Text(h.Name)
	return w
}

// DecodeHello is the inverse of Encode.
func DecodeHello(msg []byte) (h Hello, err error) {
	r := open(msg, MsgHello)
	copy(h.Key[:], r.Raw(len(h.Key)))
	h.Name = r.Text()
	return h, r.Done()
}

// An Ask is for the current state and, if the laptop writes, a grant of the newest cut.
type Ask struct {
	Number   uint64              // rises with every ask, also across restarts
	At       manuscriptlog.Place // how far the laptop has read
	Write    bool
	Reload   bool   // it wants a snapshot, even if the log would do
	CanOffer bool   // it would offer its state, if the service lacked that
	Expiry   uint32 // seconds of silence after which its pin may be released; 0 for never
	Backlog  int    // edits that it will push once it has caught up; only a hint
	Clears   bool   // its edits were refused for want of room, and one of those in its backlog makes room

	// Holds is the cut that the laptop writes under, or NoCut. If the laptop has yet to see its confirmation of that
	// cut in the log, Confirms is the number of that item, and Count that of the last item which it has seen there.
	Holds           uint32
	Count, Confirms uint64
}

// MakesRoom reports whether an edit is a deletion, a Hide, or the removal of a mark.
func MakesRoom(e *text.Edit) bool {
	return e.IsOfDeletion() || e.Kind == text.Mark && e.Value == ""
}

// Encode returns the message.
func (a Ask) Encode() []byte {
	w := wire.Writer{MsgAsk}
	w.Uint(a.Number)
	a.At.Write(&w)
	w.Flags(a.Write, a.Reload, a.CanOffer, a.Clears)
	w.Uint32(a.Expiry)
	w.Int(a.Backlog)
	w.Uint32(a.Holds + 1)
	w.Uint(a.Count)
	w.Uint(a.Confirms)
	return w
}

// DecodeAsk is the inverse of Encode.
func DecodeAsk(msg []byte) (a Ask, err error) {
	r := open(msg, MsgAsk)
	a.Number = r.Upto(manuscriptlog.MaxNumber)
	a.At = manuscriptlog.ReadPlace(&r)
	r.Flags(&a.Write, &a.Reload, &a.CanOffer, &a.Clears)
	a.Expiry = r.Uint32()
	a.Backlog = r.Int()
	a.Holds = r.Uint32() - 1
	a.Count = r.Uint()
	a.Confirms = r.Uint()
	return a, r.Done()
}

// Backlog returns how many edits a laptop says that it brings, if the message is an ask.
func Backlog(msg []byte) (edits int, isAsk bool) {
	if KindOf(msg) != MsgAsk {
		return 0, false
	}
	a, err := DecodeAsk(msg)
	if err != nil {
		return 0, false
	}
	return a.Backlog, true
}

// A Push is the next part of a laptop's stream.
type Push struct {
	// At is how far the laptop has read the log; all that the entry names lies before it. Unless the push is Detached,
	// only the position is sent, since a laptop that follows the log is on the log's own branch.
	At       manuscriptlog.Place
	Number   uint64              // of the entry's first item in the stream
	Detached bool                // the laptop is not following the log, so it will not see the echo
	Starts   bool                // the entry is its writer's first; only then are the next two sent
	Nonce    uint64              // from which the writer's replica id derives
	After    uint64              // the replica id of the writer before, or 0
	Entry    manuscriptlog.Entry // its Member is ignored

	// Whole has the entry's edits logged all or none. Otherwise a manuscript that is nearly full may take only the first.
	Whole bool
	// Imports is sent if the entry has a receipt. The push is refused as Overtaken unless Ledger.Imports is still that.
	Imports uint64
	// Read is sent if that has a Topic. It is likewise refused if a call after that index has the same.
	Read uint64
}

// Encode returns the message.
func (p *Push) Encode() []byte {
	w := append(make(wire.Writer, 0, 64), MsgPush)
	w.Flags(p.Starts, p.Detached, p.Whole)
	if p.Detached {
		p.At.Write(&w)
	} else {
		p.At.Position.Write(&w)
	}
	w.Uint(p.Number)
	if p.Starts {
		w.Uint(p.Nonce)
		w.Uint(p.After)
	}
	p.Entry.Write(&w)
	if len(p.Entry.Receipts) > 0 {
		if w.Uint(p.Imports); p.Entry.Receipts[0].Topic != 0 {
			w.Uint(p.Read)
		}
	}
	return w
}

// DecodePush is the inverse of Encode.
func DecodePush(msg []byte) (*Push, error) {
	p := new(Push)
	return p, p.Decode(msg)
}

// IsLeave reports whether a message is the push of a Leave. It decodes no edit.
func IsLeave(msg []byte) bool {
	r := new(Push).decodeHead(msg)
	return manuscriptlog.Kind(r.Byte()) == manuscriptlog.Leave && r.Err == nil
}

// EditsIn returns how many edits a message has, if it is a push. It decodes none.
func EditsIn(msg []byte) int {
	r := new(Push).decodeHead(msg)
	if n := manuscriptlog.CountEdits(&r); r.Err == nil {
		return n
	}
	return 0
}

// Decode is DecodePush into p, reusing the space of its edits.
func (p *Push) Decode(msg []byte) error {
	r := p.decodeHead(msg)
	p.Entry.Read(&r)
	if p.Imports, p.Read = 0, 0; len(p.Entry.Receipts) > 0 {
		if p.Imports = r.Uint(); p.Entry.Receipts[0].Topic != 0 {
			p.Read = r.Uint()
		}
	}
	r.Require(p.Entry.Items() > 0 && p.Number > 0 && p.Entry.Replica != 0)
	return r.Done()
}

// decodeHead returns a reader that has reached the entry.
func (p *Push) decodeHead(msg []byte) wire.Reader {
	r := open(msg, MsgPush)
	r.Flags(&p.Starts, &p.Detached, &p.Whole)
	if p.Detached {
		p.At = manuscriptlog.ReadPlace(&r)
	} else {
		p.At = manuscriptlog.Place{Position: manuscriptlog.ReadPosition(&r)}
	}
	p.Number = r.Upto(manuscriptlog.MaxNumber)
	p.Nonce, p.After = 0, 0
	if p.Starts {
		p.Nonce = r.Uint()
		p.After = r.Uint()
	}
	return r
}

// A Part is a piece of something long: the answer to an ask, or an offer.
type Part struct {
	Ask           uint64 // the number of the ask that it belongs to
	Offset, Total int
	Data          []byte
}

// Encode returns the message, as part of an answer.
func (p Part) Encode() []byte {
	w := append(make(wire.Writer, 0, len(p.Data)+24), MsgPart)
	p.write(&w)
	return w
}

// DecodePart is the inverse of Encode.
func DecodePart(msg []byte) (Part, error) {
	r := open(msg, MsgPart)
	p := readPart(&r, MaxAnswer)
	return p, r.Err
}

func (p Part) write(w *wire.Writer) {
	w.Uint(p.Ask)
	w.Int(p.Offset)
	w.Int(p.Total)
	w.Raw(p.Data)
}

func readPart(r *wire.Reader, most uint64) Part {
	p := Part{Ask: r.Uint(), Offset: r.Int(), Total: int(r.Upto(most))}
	p.Data = r.Rest
	return p
}

// An Answer is what the parts from the owner make when they are joined.
type Answer struct {
	ByLog       bool      // the stored log has no snapshot, and continues the laptop's own log
	CommentOnly bool      // the laptop's token may only comment
	AddsOnly    bool      // this is a manuscript of comments, from which that token may take nothing away
	Recovering  bool      // the manuscript adopts states
	MAC         MAC       // of the position at which the stored log ends
	Ledger      LedgerSum // likewise, if it is ByLog
	StoredLog   manuscriptlog.StoredLog
}

// A LedgerSum lets a laptop check that some entries continue its own log, and not another that has used its position again.
type LedgerSum uint64

// SumOf shortens a ledger's hash.
func SumOf(hash manuscriptlog.LedgerHash) LedgerSum {
	return LedgerSum(binary.LittleEndian.Uint64(hash[:]))
}

// Encode returns the bytes to be sent in parts.
func (a Answer) Encode() []byte {
	w := a.appendHead(make(wire.Writer, 0, a.StoredLog.Size()+32*(len(a.StoredLog.Segments)+2)))
	a.StoredLog.Write(&w)
	return w
}

// Head returns those that come before the stored log's.
func (a Answer) Head() []byte { return a.appendHead(nil) }

func (a Answer) appendHead(w wire.Writer) wire.Writer {
	w.Flags(a.ByLog, a.CommentOnly, a.Recovering, a.AddsOnly)
	if w.Raw(a.MAC[:]); a.ByLog {
		w.Fixed(uint64(a.Ledger))
	}
	return w
}

// DecodeAnswer is the inverse of Encode.
func DecodeAnswer(b []byte) (Answer, error) {
	r := &wire.Reader{Rest: b}
	var a Answer
	r.Flags(&a.ByLog, &a.CommentOnly, &a.Recovering, &a.AddsOnly)
	if a.MAC = readMAC(r); a.ByLog {
		a.Ledger = LedgerSum(r.Fixed())
	}
	a.StoredLog = manuscriptlog.ReadStoredLog(r)
	return a, r.Done()
}

// An Offer is a part of a snapshot of the laptop's logged state, for a recovering service to adopt.
type Offer struct {
	Attestation Attestation // it covers the snapshot's position
	Part
}

// Encode returns the message.
func (o Offer) Encode() []byte {
	w := append(make(wire.Writer, 0, len(o.Data)+48), MsgOffer)
	o.Attestation.Write(&w)
	o.Part.write(&w)
	return w
}

// DecodeOffer is the inverse of Encode.
func DecodeOffer(msg []byte) (Offer, error) {
	r := open(msg, MsgOffer)
	o := Offer{ReadAttestation(&r), readPart(&r, MaxAnswer)}
	return o, r.Err
}

// A More acknowledges the first bytes of a long answer, offer or push, and so asks for the next.
type More struct {
	Ask      uint64
	Received int
}

// Encode returns the message.
func (m More) Encode() []byte {
	w := wire.Writer{MsgMore}
	w.Uint(m.Ask)
	w.Int(m.Received)
	return w
}

// DecodeMore is the inverse of Encode.
func DecodeMore(msg []byte) (More, error) {
	r := open(msg, MsgMore)
	m := More{r.Uint(), r.Int()}
	return m, r.Done()
}

// Entries are newly saved. A laptop's own among them are its receipt.
type Entries struct {
	Follows uint32 // the low bits of the term of the entry before them, so that they can continue no other log
	MAC     MAC    // of the position of the last
	Segment manuscriptlog.Segment
}

// Encode returns the message.
func (e Entries) Encode() []byte {
	w := append(make(wire.Writer, 0, len(e.Segment.Data)+32), MsgEntries)
	w.Uint32(e.Follows)
	w.Raw(e.MAC[:])
	return e.Segment.Append(w)
}

// MACOf returns the MAC of a message, if that is Entries.
func MACOf(msg []byte) (_ MAC, ok bool) {
	r := open(msg, MsgEntries)
	r.Uint32()
	mac := readMAC(&r)
	return mac, r.Err == nil
}

// DecodeEntries is the inverse of Encode.
func DecodeEntries(msg []byte) (Entries, error) {
	r := open(msg, MsgEntries)
	e := Entries{r.Uint32(), readMAC(&r), manuscriptlog.ReadSegment(&r)}
	return e, r.Done()
}

// Saved is the receipt for a laptop that is not following the log, or for a repeated push.
type Saved struct {
	Number  uint64 // the stream is saved up to this item,
	Replica uint64 // which this writer wrote
}

// Encode returns the message.
func (s Saved) Encode() []byte {
	w := wire.Writer{MsgSaved}
	w.Uint(s.Number)
	w.Uint(s.Replica)
	return w
}

// DecodeSaved is the inverse of Encode.
func DecodeSaved(msg []byte) (Saved, error) {
	r := open(msg, MsgSaved)
	s := Saved{r.Uint(), r.Uint()}
	return s, r.Done()
}
