package protocol

import (
	"time"

	"github.com/stetsync/stet/internal/wire"
)

// HurryFor is for how long a server sends a laptop's receipts at once, after a ping that has data.
const HurryFor = 2 * time.Second

// A ping from a server may have one of these as its data.
const (
	PleaseMove  = 1 // another server has more room, so the laptop should try one
	CannotServe = 2 // the laptop should look for another until it finds one, or gets a pong from this one
)

// MaxFrames bounds one WebSocket message from a laptop.
const MaxFrames = MaxMessage + 128<<10

// FrameKind says what a frame is.
type FrameKind uint8

const (
	FrameData  FrameKind = iota // a message to or from the channel's owner
	FrameAuth                   // from a laptop, first and to renew: its token
	FrameOpen                   // from a laptop: the manuscript that the channel is for
	FrameClose                  // the channel is over, or with channel 0 the connection; a server gives a Refusal
	FramePing
	FramePong
	FrameLeaveRecord // from either
	frameKinds
)

// A Frame is one unit on a laptop's connection. A WebSocket message holds one or more. The laptop numbers its
// channels from 1, and never reuses a number on one connection.
type Frame struct {
	Kind    FrameKind
	Channel uint32
	Data    []byte
}

// Append adds the frame's bytes to b.
func (f Frame) Append(b []byte) []byte {
	w := wire.Writer(b)
	w.Uint(uint64(f.Channel)<<3 | uint64(f.Kind))
	w.Bytes(f.Data)
	return w
}

// NextFrame takes the first frame off b. The frame shares b.
func NextFrame(b []byte) (f Frame, rest []byte, err error) {
	r := wire.Reader{Rest: b}
	head := r.Upto(1<<35 - 1)
	f = Frame{FrameKind(head & 7), uint32(head >> 3), r.Bytes()}
	r.Require(f.Kind < frameKinds)
	return f, r.Rest, r.Err
}
