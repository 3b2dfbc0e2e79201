package relay

import (
	"sync"
	"sync/atomic"

	"github.com/stetsync/stet/internal/limits"
	"github.com/stetsync/stet/internal/protocol"
)

// What a laptop has yet to read counts against its token's subject, once it is more than a little.
const freeQueue = 32 << 10

// MaxTokenFrame bounds what a connection can make a relay hold before it has shown a token.
const MaxTokenFrame = 32 << 10

// RefuseLongToken is the answer to more than that.
var RefuseLongToken = protocol.Refuse(protocol.Unauthorized, "a frame with tokens must come first, and have at most %d bytes", MaxTokenFrame)

// MayHaveQueued reports whether the laptop may stay connected with so many bytes unread.
func (l *Laptop) MayHaveQueued(bytes int) bool {
	return bytes <= maxLaptopQueue && l.unread.update(l.account.Load(), bytes)
}

// unread counts a laptop's queue against its subject, as of the last delivery.
type unread struct {
	counting atomic.Bool // so that a laptop which keeps up needs no lock

	mu      sync.Mutex
	account *limits.Account
	bytes   int
	ended   bool
}

// update reports whether the subject may have so much queued.
func (u *unread) update(account *limits.Account, queued int) bool {
	if queued <= freeQueue && !u.counting.Load() {
		return true
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	u.release()
	if queued <= freeQueue || u.ended {
		return true
	}
	if account == nil || account.Hold(limits.Sockets, queued) != nil {
		return false
	}
	u.account, u.bytes = account, queued
	u.counting.Store(true)
	return true
}

func (u *unread) end() {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.release()
	u.ended = true
}

func (u *unread) release() {
	if u.counting.Swap(false) {
		u.account.Count(limits.Sockets, -u.bytes)
	}
}
