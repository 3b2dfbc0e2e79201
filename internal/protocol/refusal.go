package protocol

import (
	"fmt"
	"time"

	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/wire"
)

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
	AskAgain                     // the laptop fell behind or sent too much at once, or the log has moved on
	StaleAsk                     // a later ask has been logged
	ConfirmFirst                 // the laptop must confirm the grant that it took before it gets another
	Gap                          // an earlier push is missing
	CannotFollow                 // the push cannot continue the laptop's stream: its pin is gone, or a copy has gone on
	Invalid                      // an edit breaks the rules
	OfferFirst                   // the service is recovering, and the laptop has read further: it must offer its state
	NotAdopted                   // the laptop's offer is turned down
	Incompatible                 // the two speak no version of the protocol in common; no version may change this refusal
	Overtaken                    // another import has been logged since this one read the text
	NotArchived                  // the laptop may not leave yet, since the archive, or else the backup, lacks its edits
	Forbidden                    // a commenter's edit touches somebody else's remark or highlight
)

// A Refusal is the service's error.
type Refusal struct {
	Code   Code
	Reason string
	Ask    uint64 // the number of the ask or offer that it answers, if any

	// Number is, with StaleAsk, the number to beat, and with CannotFollow an item that is no cause for alarm if it is saved.
	// With OfferFirst it is the service's newest cut plus 1, or 0 if the laptop's cut does not matter.
	// With NotAdopted it is 0, unless the service has merged the state; see Merged.
	// With Invalid it is the writer of the push, or 0.
	// With Forbidden it is the item that is refused.
	// With Denied it is 0, or the milliseconds after which the access hook should be asked again.
	Number uint64

	// MergedAt is then a place at which the log has that state's changes.
	MergedAt manuscriptlog.Place

	// Later has, with Forbidden, a byte for each of some items after the one that is refused: 1 if it is forbidden too, or else 0.
	Later string
}

// InTrash is the reason of a Deleted, if the manuscript can come back.
const InTrash = "the manuscript is in the trash"

// Unattested ends the reason of a NotAdopted, if the offer's attestation is not this service's.
const Unattested = "the service has not attested it"

// With NotAdopted, these reasons tell a laptop what became of a place that the ledger forgot in format 3.
const (
	NeverAttested = "the offered state is of another cluster"
	LostLongAgo   = "the offered state is of a log that was lost long ago"
	SavedLongAgo  = "the service had that state long ago"
)

// IsMerge reports whether the refusal says that an offered state has been merged.
func (e *Refusal) IsMerge() bool { return e.Code == NotAdopted && e.Number > 0 }

// RetryWithin returns how long to wait before trying again: the usual time, or less if a denial says so.
func (e *Refusal) RetryWithin(usual time.Duration) time.Duration {
	if e.Code == Denied && e.Number > 0 && e.Number < uint64(usual.Milliseconds()) {
		return time.Duration(e.Number) * time.Millisecond
	}
	return usual
}

func (e *Refusal) Error() string { return e.Reason }

// Refuse returns a refusal with a formatted reason.
func Refuse(code Code, format string, args ...any) *Refusal {
	return &Refusal{Code: code, Reason: fmt.Sprintf(format, args...)}
}

// Encode returns the refusal as a message.
func (e *Refusal) Encode() []byte {
	w := wire.Writer{MsgRefusal, byte(e.Code)}
	w.Uint(e.Ask)
	w.Uint(e.Number)
	w.Text(e.Reason)
	if e.IsMerge() {
		e.MergedAt.Write(&w)
	} else if e.Code == Forbidden {
		w.Text(e.Later)
	}
	return w
}

// DecodeRefusal returns the refusal that a message holds, or nil if it is anything else.
func DecodeRefusal(msg []byte) *Refusal {
	if KindOf(msg) != MsgRefusal {
		return nil
	}
	r := open(msg, MsgRefusal)
	e := &Refusal{Code: Code(r.Byte()), Ask: r.Uint(), Number: r.Upto(manuscriptlog.MaxNumber), Reason: r.Text()}
	if e.IsMerge() {
		e.MergedAt = manuscriptlog.ReadPlace(&r)
	} else if e.Code == Forbidden {
		e.Later = r.Text()
	}
	if r.Done() != nil {
		return nil
	}
	return e
}

// Merged is the Number of a NotAdopted whose state has been merged by paragraphs. What the service has merged may go
// beyond that state, and so hold items that the laptop has not seen in any log.
type Merged struct {
	Items  uint32 // how many of those; under 1<<29
	Writer uint32 // the low bits of the replica that wrote the last one, which may be another copy of the laptop
}

// Number returns the value for a Refusal, which is not 0.
func (m Merged) Number() uint64 { return uint64(min(m.Items, 1<<29-1)+1)<<32 | uint64(m.Writer) }

// MergedOf is the inverse of Number.
func MergedOf(number uint64) Merged { return Merged{uint32(number>>32) - 1, uint32(number)} }
