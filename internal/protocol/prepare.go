package protocol

import "github.com/stetsync/stet/internal/wire"

// A Prepare tells a follower that edits under some cold pins are about to be logged. The follower sends it back once it has those.
type Prepare struct{ Pins []uint32 }

// Encode returns the message.
func (p Prepare) Encode() []byte {
	w := wire.Writer{MsgPrepare}
	w.Int(len(p.Pins))
	for _, cut := range p.Pins {
		w.Uint32(cut)
	}
	return w
}

// DecodePrepare is the inverse of Encode.
func DecodePrepare(msg []byte) (Prepare, error) {
	r := open(msg, MsgPrepare)
	p := Prepare{wire.List(&r, r.Uint32)}
	return p, r.Done()
}
