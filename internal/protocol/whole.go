package protocol

import "github.com/stetsync/stet/internal/wire"

// A whole push is one entry, however long. One of over LongPush bytes is sent in parts, which the owner joins:
//
//	laptop                owner
//	PushPart, PushPart →
//	                   ←  More
//	PushPart           →  handles the Push
const (
	LongPush  = 3 * PushBytes
	MaxWhole  = 1 << 20  // bytes of one from a laptop
	MaxImport = 64 << 20 // and of one from the API, which has bounded the text and the edits already
)

// A PushPart is a piece of an encoded Push. Its Ask is a hash of all of that, so parts of two pushes never mix.
type PushPart struct{ Part }

// Encode returns the message.
func (p PushPart) Encode() []byte {
	w := append(make(wire.Writer, 0, len(p.Data)+24), MsgPushPart)
	p.write(&w)
	return w
}

// DecodePushPart is the inverse of Encode.
func DecodePushPart(msg []byte) (PushPart, error) {
	r := open(msg, MsgPushPart)
	p := PushPart{readPart(&r, MaxImport)}
	r.Require(len(p.Data) > 0 && len(p.Data) <= p.Total-p.Offset)
	return p, r.Err
}
