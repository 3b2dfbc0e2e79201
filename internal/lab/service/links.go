package service

import (
	"slices"

	"github.com/stetsync/stet/internal/owner"
	"github.com/stetsync/stet/internal/protocol"
)

// links is an owner.Laptops that puts each message in the inboxes of its links.
type links struct{ followers []*owner.Session }

func (*links) Send(to *owner.Session, msg []byte) {
	link := to.Peer.(*Link)
	link.Inbox = append(link.Inbox, msg)
}

func (l *links) SendPart(to *owner.Session, part protocol.Part) { l.Send(to, part.Encode()) }

func (l *links) SetFollowing(s *owner.Session, follows bool) {
	if follows {
		l.followers = append(l.followers, s)
	} else {
		l.followers = slices.DeleteFunc(l.followers, func(other *owner.Session) bool { return other == s })
	}
}

func (l *links) SendToFollowers(msg []byte, _ *owner.Session) {
	for _, s := range l.followers {
		l.Send(s, msg)
	}
}
