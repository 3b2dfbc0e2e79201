package relay

import (
	"slices"

	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/internal/protocol"
)

// When a link ends, the channels that follow a manuscript stay open. The route opens them at the next owner, with the bookmarks that the
// last one gave; see resume.go in package owner. Each laptop is only told that what it had in flight may be lost.

// sendAgain is a refusal that comes as a message, and so leaves the channel open.
var sendAgain = protocol.Refuse(protocol.Moved, "the owner has changed").Encode()

// moveOn drops the link, and carries over to the next what it can. It releases the lock.
func (r *route) moveOn() {
	var kept, ended []*channel
	for _, c := range r.dropLink() {
		if c.follows.audience == nil || c.vouches > 0 {
			delete(r.channels, c.session)
			ended = append(ended, c)
			continue
		}
		r.put(link.FrameOpen, c.session, slices.Concat(c.opening, c.follows.audience.mac[:], c.follows.who))
		c.follows = following{}
		kept = append(kept, c)
	}
	if r.telling++; len(kept) > 0 {
		r.lookUpOwner()
	}
	r.mu.Unlock()
	for _, c := range ended {
		c.ended(link.RefuseMoved)
	}
	var frame []byte
	for _, c := range kept {
		frame = protocol.Frame{Channel: c.number, Data: sendAgain}.Append(frame[:0])
		c.releasePresence()
		c.laptop.deliver(frame)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.telling--; len(r.out) > 0 {
		r.flush()
	}
}
