package store

import (
	"context"
	"fmt"
	"os"
	"sync/atomic"
	"time"
)

// NATS believes a record's sequence number before it checks the record's hash. With a high bit flipped it notes every
// number up to that one as deleted, holding its locks, until memory runs out. Only ending the process stops that.

// hangPatience is for how many seconds the engine may be stalled before its files are suspected.
const hangPatience = 5

// exitIfHung ends the process if the engine stalls, or does not stop, while its disk is damaged. A stall on a sound
// disk is only slowness. It takes no lock itself, and counts its own naps, so a paused process loses just one.
func (e *engine) exitIfHung(running context.Context) {
	var stalled atomic.Int64
	go func() {
		for sleep(e.ctx, time.Second) {
			e.touchLocks()
			stalled.Store(0)
		}
	}()
	for patience := int64(hangPatience); sleep(running, time.Second); {
		if seconds := stalled.Add(1); seconds < hangPatience {
			patience = hangPatience
		} else if seconds >= patience {
			if err := e.node.knownOrNewDamage(running); err != nil && stalled.Load() >= seconds && running.Err() == nil {
				e.node.log.Error("exiting, as the engine hangs on a damaged disk: start this node again", "error", err)
				os.Exit(1)
			}
			patience *= 2 // spare a slow disk
		}
	}
}

// touchLocks returns once it has had the locks of every stream, Raft group and block.
func (e *engine) touchLocks() {
	for g := range groups {
		if raft := e.raft(g); raft != nil {
			raft.Progress()
		}
	}
	for k := range Kind(kinds) {
		if s, err := lookupStream(e.server.GlobalAccount(), k.String()); err == nil && streamStore(s) != nil {
			if files, err := filesOf(streamStore(s)); err == nil {
				files.blocks()
			}
		}
	}
}

// knownOrNewDamage reads the blocks without NATS's help. A bad record must stay bad, or it was still being written.
func (n *Node) knownOrNewDamage(ctx context.Context) error {
	if err := n.damage.Load(); err != nil {
		return *err
	}
	var dirs []string
	names, _ := n.disk.groups()
	for _, name := range names {
		dirs = append(dirs, n.disk.groupDir(name))
	}
	for k := range Kind(kinds) {
		dirs = append(dirs, n.disk.streamDir(k))
	}
	for _, dir := range dirs {
		files, _ := blockFiles(dir)
		for _, f := range files {
			sound, err := f.scan(func(uint64, []byte) {})
			if err != nil && sleep(ctx, time.Second) {
				if again, err := f.scan(func(uint64, []byte) {}); err != nil && again == sound {
					return fmt.Errorf("%w at byte %d of %s", ErrDamaged, sound, f.path)
				}
			}
			if ctx.Err() != nil {
				return nil
			}
		}
	}
	return nil
}
