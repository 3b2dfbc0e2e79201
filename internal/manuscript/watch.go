package manuscript

import "time"

// A watch is the time through which the store has run with the logs that it has now, as far as one node has seen: since the node
// started, since most of the store returned, and since the clock last jumped, as it does when a machine is resumed from a snapshot.
// A failover does not break it, since the next owner was running too. Its ends are in Unix seconds.
type watch struct{ from, until uint64 }

// RestartWatch is called after each of those breaks.
func (n *Node) RestartWatch() { n.watchingSince.Store(n.Env.Wall().UnixNano()) }

// watch counts back from the time that has surely come, since the node's own clock may be ahead.
func (n *Node) watch() watch {
	now := n.SurelyNow()
	lasted := max(0, n.Env.Wall().Sub(time.Unix(0, n.watchingSince.Load())))
	return watch{uint64(max(0, now.Add(-lasted).Unix())), uint64(now.Unix())}
}
