package overload

import (
	"time"

	"github.com/stetsync/stet/internal/flaw"
)

// A reader is far behind once this much news has joined its queue, over at least so long, and the queue has not been short meanwhile.
const (
	farBytes = 64 << 10
	farFor   = 2 * time.Second
)

// A Lag says when a reader should stop following a manuscript. News that it cannot take only piles up at the server, whereas
// asking again once its link is free costs the server no memory, and the reader fewer bytes. One large entry, or a few
// keys behind a long download, are no reason.
type Lag struct {
	since time.Duration
	bytes int
}

// IsFar is called before news is sent to the reader.
func (l *Lag) IsFar(now time.Duration, bytes int, queueIsShort bool) bool {
	if queueIsShort {
		l.bytes = 0
		return false
	}
	if l.bytes == 0 {
		l.since = now
	}
	l.bytes += bytes
	return l.bytes > farBytes && now-l.since >= farFor && !flaw.Planted(flaw.FollowFromAfar)
}
