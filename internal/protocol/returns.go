package protocol

import "github.com/stetsync/stet/internal/wire"

// A PushFirst tells a laptop that the answer to its ask has to be thawed, and that it may push its backlog meanwhile. The answer will
// end before those edits, so that the laptop reads what it has missed while they are still unsent.
type PushFirst struct{ Ask uint64 }

// Encode returns the message.
func (p PushFirst) Encode() []byte {
	w := wire.Writer{MsgPushFirst}
	w.Uint(p.Ask)
	return w
}

// DecodePushFirst is the inverse of Encode.
func DecodePushFirst(msg []byte) (PushFirst, error) {
	r := open(msg, MsgPushFirst)
	p := PushFirst{r.Uint()}
	return p, r.Done()
}

// Vouch returns the message that asks a follower whether it has all that it has been sent. It sends the same back once that is on its disk.
func Vouch() []byte { return []byte{MsgVouch} }

// IsVouch reports whether a message is that.
func IsVouch(msg []byte) bool { return len(msg) == 1 && msg[0] == MsgVouch }
