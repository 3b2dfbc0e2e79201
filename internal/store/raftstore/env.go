// Package raftstore is the replicated store: named logs, spread over groups of etcd's Raft library.
//
// A cluster has a fixed number of partitions, and each partition has two groups. Its urgent group holds the
// partition's own log, and that group's leader owns the partition. Its bulk group holds a share of all other logs.
// The two lanes have separate disks and connections, so that a snapshot never waits in front of a keystroke. Within a
// lane, all of a node's groups share one sync, and one connection to each peer.
//
//	client.go, announce.go    the store.Store that finds a node and retries
//	serve.go                  a node's answers to it
//	node.go, peer.go          the clock, and what nodes say to each other
//	long.go, busy.go          why neither a long message nor a busy node is a silence
//	replica.go                one node's part in one group: the library's Ready loop, and elections
//	logs.go                   the state machine
//	epochs.go                 which history it is in
//	storage.go                what is on the disk
//	directory.go, verify.go   how a start does without reading it all
//	changes.go                which logs have changed since some entry
//	salvage.go                what can be saved from a damaged one
//	restart_check.go          why a node with an old disk does no harm
//	loss.go                   what happens when more than one has forgotten
//	witness.go                when the archive must say that they have not
//	cluster.go                why a node of another cluster does none either
//	misdial.go                connections that have reached the wrong node
//	naming.go                 how a cluster from before there were ids gets one
//	layout.go, balance.go     where replicas should be, and how they get there
//	leaders.go                when a leader hands a group over
//	growth.go                 from one replica to three or five
//	placement_controller.go   zones; dead and flapping nodes
//	health.go                 what each node measures of itself
//	copy.go                   filling a replica that the Raft log cannot
//
// Nothing here does I/O or starts a goroutine, except through an Env and a Disk. So the same code runs in package
// datanode, on Pebble and TCP, and in the simulator.
package raftstore

import (
	"bytes"
	"context"
	"time"

	"github.com/stetsync/stet/internal/transport"
	"github.com/stetsync/stet/internal/wire"
)

// An Env is a clock, a scheduler and a network. None of its methods calls back before it has returned.
type Env interface {
	Now() time.Duration // monotonic, and above 0
	Random() uint64
	Go(f func())
	After(d time.Duration, f func()) (cancel func())
	NewSignal() Signal
	// Yield lets all work that is ready go first. A timer's own would be ahead of the messages that have arrived.
	Yield()
	// Interrupt is After, ahead of the work that is ready. It may do nothing where work takes no time.
	Interrupt(d time.Duration, f func())
	// Cores returns how many the process has lately used, and how many more it could have had.
	Cores() (used, spare float64)
	// DialStore opens a connection to a node, which gives it to Node.Accept.
	DialStore(addr string, h transport.Handler) transport.Conn
}

// A Signal lets one goroutine wait for another.
type Signal interface {
	// Wake ends the current Wait, or else the next one.
	Wake()
	// Wait returns after d, or when woken. It returns an error if ctx has ended.
	Wait(ctx context.Context, d time.Duration) error
}

// A Disk is an ordered map that survives crashes. Its methods do not block, but a View's do.
type Disk interface {
	// Write makes changes atomically and durably, and then calls done. Only one is under way at a time.
	Write(changes []Change, done func())
	// View returns the contents as they are now.
	View() View
}

// A Change sets a key, or deletes it if Value is nil. If End is set, it deletes all from Key up to End.
type Change struct{ Key, Value, End []byte }

// MaxKey is the length of the longest key.
const MaxKey = 15

// A View is a Disk's contents at one moment. The caller may keep the bytes that it gives.
type View interface {
	// Get returns a key's value, or nil if it has none.
	Get(key []byte) ([]byte, error)
	// Scan calls f on the keys from start up to end, in order, while it returns true.
	Scan(start, end []byte, f func(key, value []byte) bool) error
	Close()
}

// The lanes.
const (
	Urgent = iota
	Bulk
	Lanes
)

// A message is a series of frames, each a kind and some bytes.
const (
	// Between nodes.
	frameHello  = iota // the first on a connection: the sender and its layout
	frameStatus        // at every tick
	frameRaft
	frameAsk // see restart_check.go
	frameReport
	framePull // see copy.go
	frameChunk

	// Between clients and nodes.
	frameRequest
	frameReply
	frameListen // all the topics that a client listens to
	frameAnnounce

	frameLayout       // to a node or a client that has an older one
	frameAgreedLayout // to a client, once for each version; see checkLayout
	frameEcho         // at once, for each status (see health.go), and for a client's topics
	frameReceiving    // in place of the answers that a long message holds up; see long.go
	frameIntroduction // to a client; see misdial.go
	frameBusy         // in place of a tick that is late; see busy.go
	frameCopying      // to a group's leader; see retention.go
)

func frame(kind byte, parts ...[]byte) []byte {
	size := 0
	for _, part := range parts {
		size += len(part)
	}
	head := wire.Writer{kind}
	head.Int(size)
	return bytes.Join(append([][]byte{head}, parts...), nil)
}

// eachFrame calls f on each frame of a message, and reports whether they were all sound.
func eachFrame(msg []byte, f func(kind byte, body *wire.Reader)) bool {
	r := wire.Reader{Rest: msg}
	for r.More() {
		kind, body := r.Byte(), wire.Reader{Rest: r.Bytes()}
		if r.Err == nil {
			f(kind, &body)
		}
		r.Require(body.Err == nil)
	}
	return r.Err == nil
}

func writeIDs(w *wire.Writer, ids []uint64) {
	w.Int(len(ids))
	for _, id := range ids {
		w.Uint(id)
	}
}

func readIDs(r *wire.Reader) []uint64 { return wire.List(r, r.Uint) }
