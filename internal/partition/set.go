// Package partition owns manuscripts. It orders their edits, commits them to the store in groups, and decides when each
// is written to its file or cut.
//
// A Set follows the store's leadership (ownership.go). For each partition that it leads it fences the last owner, reads
// the log, and then commits all that is waiting in one conditional append, again and again (partition.go). Relays' links
// bring it laptops' messages and operators' calls (downlink.go, call.go). It holds a ledger for each open manuscript, but
// never the text (manuscript.go): all that needs the text is a job for package compactor (maintain.go, cuts.go). Once
// every manuscript's file has caught up, the partition's log is trimmed (round.go). That log also has the marks by which backups
// and the archive pin every manuscript at once (marks.go). Manuscripts whose cuts must wait for days do so out of memory (later.go).
//
// Each partition has one lock, for itself and its manuscripts. It is never held with the Set's.
package partition

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/stetsync/stet/internal/compactor"
	"github.com/stetsync/stet/internal/host"
	"github.com/stetsync/stet/internal/limits"
	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/text"
)

// Config is a Set's settings. Those that server.Config has too are explained there.
type Config struct {
	Leads            func(partition int) bool
	StepAside        func(time.Duration)
	MostJustReturned func() bool
	Outbox           func(savedIn store.Log) Outbox
	AfterArchived    func(partition int, done func(error)) (cancel func()) // nil if there is no archive
	ArchiveFails     func(partition int) bool                              // likewise
	Archive          func(partition int, marks *Marker) (stop func())      // is called after each takeover; neither may block
	LogCuts          bool

	Policy      text.Policy
	EraseWithin time.Duration
	PinLimit    time.Duration
	Settle      time.Duration
	CutShare    float64
	CutMin      int
	ShelveFrom  uint64

	GaveUpArchive bool
	Linger        time.Duration
	KeepVersions  time.Duration

	Call link.Caller
}

// Defaults for a Config.
const (
	DefaultEraseWithin = 20 * time.Minute
	DefaultSettle      = 2 * time.Minute
	DefaultCutShare    = 0.2
	DefaultCutMin      = 16 << 10
	DefaultLinger      = 12 * time.Millisecond
)

// Metrics are what a Set counts.
type Metrics struct {
	Edits, LogBytes, FileBytes, Reclaimed, Cuts prometheus.Counter
	Takeovers, Failures, Diverged               prometheus.Counter
	CommitSeconds, CutSeconds                   prometheus.Histogram
}

// A Set is the partitions that one server owns.
type Set struct {
	*host.Host
	cfg       Config
	metrics   Metrics
	compactor *compactor.Compactor
	accounts  *limits.Accounts
	beat      beat

	startedAt     time.Duration
	firstTakeover atomic.Int64 // when it ended
	linkHeard     atomic.Int64 // when an owner here last heard from any relay
	shortcutting  atomic.Bool  // a snapshot is being made for a crowd of new laptops

	mu       sync.Mutex
	draining bool
	ownership
}

// New returns a set that owns nothing until Start.
func New(h *host.Host, cfg Config, c *compactor.Compactor, accounts *limits.Accounts, metrics Metrics) *Set {
	s := &Set{Host: h, cfg: cfg, metrics: metrics, compactor: c, accounts: accounts, startedAt: h.Env.Now()}
	s.beat.env, s.beat.longest, s.beat.load.Full = s.Env, cfg.Linger, fullLoad
	if machine, isReal := s.Env.(interface{ SpareCores() float64 }); isReal {
		s.beat.load.SpareCores = machine.SpareCores
	}
	s.owned, s.notBefore = make([]*partition, s.Partitions), make([]time.Duration, s.Partitions)
	s.takeoverPatience = make([]atomic.Int64, s.Partitions)
	return s
}

// Drain lets the partitions finish their commits, and gives them up. It blocks.
func (s *Set) Drain() {
	s.mu.Lock()
	s.draining = true
	s.mu.Unlock()
	for deadline := s.Env.Now() + 2*time.Second; s.handOff() && s.Env.Now() < deadline; {
		s.Env.Sleep(10 * time.Millisecond)
	}
}

// Stop gives them up at once. The host must have stopped.
func (s *Set) Stop() {
	for _, p := range s.partitions() {
		p.stop(nil)
	}
}
