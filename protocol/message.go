package protocol

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"github.com/stetsync/stet/internal/wire"
)

// A message's first byte says what it is.
const (
	// From a laptop:
	msgHello    = iota + 1 // its key and name
	msgAsk                 // for a grant and the current state
	msgPush                // part of its stream
	msgMore                // it has so much of an answer
	msgPresence            // something for co-editors that is never stored; also from the owner

	// From the owner:
	msgPart    // of an answer
	msgEntries // newly saved
	msgSaved   // so much of the stream is saved; only to a laptop that is not following the log
	msgRefusal
)

// Sizes that bound every queue.
const (
	MaxMessage  = 1 << 20   // any message from a laptop
	MaxPresence = 1 << 10   // what a laptop tells its co-editors
	maxName     = 100       // a laptop's name
	pushBytes   = 32 << 10  // a push stops growing here
	pushWindow  = 256 << 10 // pushed and not yet saved
	partBytes   = 64 << 10
	partWindow  = MaxParts * partBytes
	maxAnswer   = 1 << 30

	MaxParts      = 8                         // of an answer, sent and not yet acknowledged
	MaxQueued     = MaxMessage + 2*pushWindow // one laptop's messages that wait for the owner
	QueueOverhead = 32                        // counted for each of those, so that tiny ones are bounded too
)

// MaxWeight is about how many bytes of text and marks a manuscript may hold, uncompressed. A cut loads all of it, so
// beyond this it takes only deletions; other edits wait on their laptops.
const MaxWeight = 64 << 20

// IsPresence reports whether a laptop's message is only for its co-editors, so that a later one can take its place.
func IsPresence(msg []byte) bool { return len(msg) > 0 && msg[0] == msgPresence }

// IsPush reports whether a laptop's message is part of its stream.
func IsPush(msg []byte) bool { return len(msg) > 0 && msg[0] == msgPush }

// A Key is a laptop's secret for one manuscript. Its id derives from it, so nobody else can act as that laptop.
type Key [16]byte

// ID returns the id by which the ledger knows the key's laptop.
func (k Key) ID() uint64 {
	sum := sha256.Sum256(k[:])
	return binary.LittleEndian.Uint64(sum[:])
}

// replicaID ties a writer's replica id to its laptop. It has 53 bits, so that JSON can carry it, and is never 0.
func replicaID(laptop, nonce uint64) uint64 {
	var w wire.Writer
	w.Fixed(laptop)
	w.Fixed(nonce)
	sum := sha256.Sum256(w)
	return binary.LittleEndian.Uint64(sum[:])>>11 | 1
}

type ask struct {
	number uint64
	at     Position
	holds  uint32 // the cut that the laptop writes under, or NoCut
	write  bool
	reload bool // it wants a snapshot, even if the log would do
	brings int  // edits that it will push once it has caught up; left out if there are none
}

// Backlog returns how many edits a laptop says that it brings, if the message is an ask. It is only a hint.
func Backlog(msg []byte) (edits int, isAsk bool) {
	if len(msg) == 0 || msg[0] != msgAsk {
		return 0, false
	}
	r := &wire.Reader{Rest: msg[1:]}
	if a := readAsk(r); r.Done() == nil {
		return a.brings, true
	}
	return 0, false
}

func (a ask) encode() []byte {
	w := wire.Writer{msgAsk}
	w.Uint(a.number)
	a.at.write(&w)
	w.Uint32(a.holds + 1)
	w.Bool(a.write)
	w.Bool(a.reload)
	if a.brings > 0 {
		w.Int(a.brings)
	}
	return w
}

func readAsk(r *wire.Reader) ask {
	a := ask{r.Upto(1 << 62), readPosition(r), r.Uint32() - 1, r.Bool(), r.Bool(), 0}
	if r.More() {
		a.brings = r.Int()
	}
	return a
}

// A Push is the next part of a laptop's stream.
type Push struct {
	At     Position // how far the laptop has read the log; all that the entry names lies before it
	Number uint64   // of the entry's first item in the stream
	Deaf   bool     // the laptop is not following the log, so it will not see the echo
	Starts bool     // the entry is its writer's first; only then are the next two sent
	Nonce  uint64   // from which the writer's replica id derives
	After  uint64   // the replica id of the writer before, or 0
	Entry  Entry    // its Member is ignored
}

// Encode returns the push as a message.
func (p *Push) Encode() []byte {
	w := append(make(wire.Writer, 0, 64), msgPush)
	p.At.write(&w)
	w.Uint(p.Number)
	w.Flags(p.Starts, p.Deaf)
	if p.Starts {
		w.Uint(p.Nonce)
		w.Uint(p.After)
	}
	p.Entry.write(&w)
	return w
}

// DecodePush is the inverse of Encode.
func DecodePush(msg []byte) (*Push, error) {
	r, p := &wire.Reader{Rest: msg}, new(Push)
	r.Require(r.Byte() == msgPush)
	p.read(r)
	return p, r.Done()
}

func (p *Push) read(r *wire.Reader) {
	p.At, p.Number, p.Nonce, p.After = readPosition(r), r.Upto(1<<62), 0, 0
	r.Flags(&p.Starts, &p.Deaf)
	if p.Starts {
		p.Nonce, p.After = r.Uint(), r.Uint()
	}
	p.Entry.read(r)
	r.Require(p.Entry.items() > 0 && p.Number > 0 && p.Entry.Replica != 0)
}

// A Code says why something was refused.
type Code uint8

const (
	Malformed    Code = iota + 1 // the bytes made no sense
	TooLarge                     // a message, or a number of things, was over its limit
	Unauthorized                 // the token is missing, forged or revoked
	Expired                      // the token has expired
	Denied                       // the token does not allow it
	Deleted                      // the manuscript has been deleted
	Moved                        // the manuscript has a new owner: open it again
	Unavailable                  // this server cannot reach the manuscript: try another
	AskAgain                     // the laptop fell behind, or sent too much at once
	StaleAsk                     // a later ask has been logged
	ConfirmFirst                 // the laptop must confirm the grant that it took before it gets another
	Gap                          // an earlier push is missing
	Adrift                       // the stream cannot continue: its pin is gone, it has forked, or the log went back
	Invalid                      // an edit breaks the rules
)

// A Refusal is the service's error.
type Refusal struct {
	Code   Code
	Reason string
	ask    uint64 // the ask that it answers, if any
	newest uint64 // with StaleAsk, the number to beat; with Adrift, an item that is no cause for alarm if it is saved
}

func (e *Refusal) Error() string { return e.Reason }

// Refuse returns a refusal with a formatted reason.
func Refuse(code Code, format string, args ...any) *Refusal {
	return &Refusal{Code: code, Reason: fmt.Sprintf(format, args...)}
}

// Encode returns the refusal as a message.
func (e *Refusal) Encode() []byte {
	w := wire.Writer{msgRefusal, byte(e.Code)}
	w.Uint(e.ask)
	w.Uint(e.newest)
	w.Text(e.Reason)
	return w
}

// DecodeRefusal returns the refusal that a message holds, or nil if it is anything else.
func DecodeRefusal(msg []byte) *Refusal {
	r := &wire.Reader{Rest: msg}
	if r.Byte() != msgRefusal {
		return nil
	}
	e := &Refusal{Code: Code(r.Byte()), ask: r.Uint(), newest: r.Upto(1 << 62), Reason: r.Text()}
	if r.Done() != nil {
		return nil
	}
	return e
}
