// Package manuscript is the life of a manuscript on the node that owns it: loading, sessions and their rights, operators' calls,
// writing its file, cuts, and leaving memory again. It holds a ledger for each, but never the text. Package owner orders the edits, and all
// that needs the text is a job for package compactor.
//
// Start with [Table], which is all that a partition sees, and [Log], which is all that a manuscript sees of its partition.
//
//	manuscript.go    loading one, and its part in a commit
//	session.go       a laptop's messages, up to the owner
//	admit.go         the turns of laptops that return with a backlog
//	rights.go        what links and commenters may do, which depends on the book
//	charges.go       what each subject owes
//	call.go          operators' calls
//	incarnations.go  making and deleting one
//	trash.go         putting it in the trash, and erasing it from there; watch.go says which dates are believed
//	maintain.go      writing its file, and the steps of a cut
//	cuts.go          when a cut is due; loose.go, holds.go and pools.go say how tight, how soon and in whose turn
//	shelves.go       what a cut waits for, if old pins are on a shelf
//	jobs.go          doing the jobs that its owner lists; catchup.go paces those that read its file
//	recovery.go      following the cluster's recovery
//	round.go         letting the partition trim its log
//	later.go         waiting for days, out of memory
package manuscript

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/stetsync/stet/internal/compactor"
	"github.com/stetsync/stet/internal/host"
	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/text"
)

// Config is a Node's settings. Those that server.Config has too are explained there.
type Config struct {
	LongestRest time.Duration // between the commits of a manuscript with a large audience; see audience.go

	Policy       text.Policy
	EraseWithin  time.Duration
	PinLimit     time.Duration
	Settle       time.Duration
	CutShare     float64
	CutMin       int
	ShelveFrom   uint64
	KeepVersions time.Duration
	LogCuts      bool
	NotesEditors bool // each section of a commit says whose edits it has

	AfterArchived func(partition int, done func(error)) (cancel func()) // nil if there is no archive
	Call          link.Caller
}

// Defaults for a Config.
const (
	DefaultEraseWithin = 20 * time.Minute
	DefaultSettle      = 2 * time.Minute
	DefaultCutShare    = 0.2
	DefaultCutMin      = 16 << 10
)

// Metrics are what a Node counts.
type Metrics struct {
	Edits, FileBytes, Reclaimed, Cuts prometheus.Counter
	Resumed                           prometheus.Counter
	Failures, Diverged                prometheus.Counter
	CutSeconds                        prometheus.Histogram
}

// A Node is what the manuscripts of all one server's partitions share. It needs no lock.
type Node struct {
	*host.Host
	cfg       Config
	metrics   Metrics
	compactor *compactor.Compactor

	startedAt     time.Duration
	firstTakeover atomic.Int64 // when it ended
	watchingSince atomic.Int64 // by its own wall clock, in Unix nanoseconds; see watch.go
	shortcutting  atomic.Bool  // a snapshot is being made for a crowd of new laptops
}

// NewNode is called as the server starts.
func NewNode(h *host.Host, cfg Config, c *compactor.Compactor, metrics Metrics) *Node {
	n := &Node{Host: h, cfg: cfg, metrics: metrics, compactor: c, startedAt: h.Env.Now()}
	n.RestartWatch()
	return n
}

// Uptime returns how long ago the node started.
func (n *Node) Uptime() time.Duration { return n.Env.Now() - n.startedAt }
