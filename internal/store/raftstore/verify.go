package raftstore

import (
	"fmt"

	"github.com/stetsync/stet/internal/wire"
)

// A start believes the directories. So the node then reads every entry that they list, a little at each tick, while it serves.
// Meanwhile a damaged record does no more harm than one that is damaged later: every read checks the record's sum, every copy
// checks the group's digest, and votes rest only on the entries above the base, which the start has read.

// verifyBytes is about how much is read at a tick.
const verifyBytes = 2 << 20

// A verifier is how far that has got.
type verifier struct {
	group int
	page  uint64
	busy  bool
}

func (n *Node) verifying() bool { return n.verifier.group < len(n.replicas) }

func (n *Node) verifyMore() {
	if !n.verifying() || n.verifier.busy {
		return
	}
	n.verifier.busy = true
	next, lane := n.verifier, n.layout.laneOf(n.verifier.group)
	view, laneEnd := n.lanes[lane].disk.View(), (lane+1)*len(n.layout.Homes)
	n.env.Go(func() {
		var err error
		for left := verifyBytes; left > 0 && next.group < laneEnd && err == nil; {
			var read int
			read, err = next.verifyPage(view)
			left -= read
		}
		view.Close()
		n.do(func() {
			if next.busy = false; err != nil {
				n.readFailed(fmt.Errorf("group %d: %w", next.group, err))
			}
			n.verifier = next
		})
	})
}

// verifyPage checks the entries of the group's next page, or moves on to the next group. It returns about how much it has read.
func (at *verifier) verifyPage(v View) (read int, err error) {
	var p directoryPage
	if err := v.Scan(pageKey(at.group, at.page), key(at.group, tagDirectory+1), func(key, stored []byte) bool {
		p = directoryPage{indexOf(key), stored}
		return false
	}); err != nil {
		return 0, err
	}
	if p.summaries == nil {
		at.group, at.page = at.group+1, 0
		return 0, nil
	}
	storedBase, err := v.Get(key(at.group, tagSnapshotMeta))
	if err != nil {
		return 0, err
	}
	base := readSnapshotMeta(&wire.Reader{Rest: storedBase})
	for s := range p.all {
		if _, err := fetch(v, entryKey(at.group, base.generation, s.index), s.sum); err != nil {
			return 0, err
		}
		read += s.size
	}
	at.page = p.number + 1
	return read + len(p.summaries), nil
}
