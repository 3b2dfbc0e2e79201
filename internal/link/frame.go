package link

import (
	"time"

	"github.com/stetsync/stet/internal/protocol"
)

// A link joins a relay to one partition's owner. Its messages hold frames: a kind, a number, and bytes.
const (
	// From the relay. The number is a session's, except in the first.
	FrameHello = iota // the number is the partition, and the bytes the link's version
	FrameOpen         // what the laptop may do, its token's subject and name, the manuscript, whether it has no limits, whether it is outside the API, and its auth.Book
	FrameCall         // an operator's request, answered by one FrameData
	FramePing

	// From either.
	FrameData  // a protocol message
	FrameClose // from the owner, with a refusal; from the relay, with nothing

	// From the owner.
	FrameAlso // the next FrameData goes to this session too; but see Echo
	FramePong // the number is 1 if its commits are stuck
)

// Echo is no session's number. A FrameAlso with it says that the session in the next frame is only told what it has said itself.
const Echo = 0

// Version is what a FrameHello carries.
const Version = "stet.link.v2"

// RefuseMoved ends a channel that will work if it is opened again.
var RefuseMoved = protocol.Refuse(protocol.Moved, "open the manuscript again")

// GiveUpAfter is the silence of an owner after which a relay sends its laptops elsewhere.
const GiveUpAfter = 4 * time.Second

// OwningTopic is where each node that owns any partition names one, as a NewOwner, at every OwningEvery.
const (
	OwningTopic = "owning"
	OwningEvery = time.Second
)

// UnreachableTopic, with an owner's address after it, is where relays announce that they cannot reach that owner.
const UnreachableTopic = "unreachable "
