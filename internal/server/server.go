// Package server has the two halves of serving laptops. A relay passes them on to the owners of their manuscripts. An
// owner orders a partition's edits, commits them to the store in groups, and takes its cuts. An editing server only
// relays, a store node only owns, and stet serve does both.
//
//	laptop ⇄ relay.go ⇄ route.go ⇄ downlink.go, partition.go ⇄ store
//
// The relay:
//
//	relay.go, route.go        laptops' connections, and finding each partition's owner
//	share.go                  sending laptops to other relays
//
// The owner:
//
//	ownership.go              following the store's leadership
//	partition.go, record.go   taking over, and group commit
//	manuscript.go             one ledger and its sessions
//	round.go                  keeping a partition's log short
//	maintain.go, job.go       flushes and cuts; cuts.go says when, lanes.go how many at once, file.go in what form
//	catchup.go, admit.go      laptops that are far behind, or that bring a backlog
//	recovery.go               adopting laptops' states after a restore
//	loss.go                   beginning a recovery when the store has lost edits
//
// All of that reaches the world only through an Env and a store.Store, so it runs unchanged in the simulator.
// net.go and websocket.go are the real Env.
//
// A laptop's lock is taken before a route's or the server's. A partition's is never held with any of those.
package server

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/limits"
	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/transport"
	"github.com/stetsync/stet/text"
)

// An Env is a server's clock, scheduler and network. The server never blocks while it holds a lock, and blocks only
// inside Go, on Sleep or on the store.
type Env interface {
	Now() time.Duration // monotonic, and above 0
	Wall() time.Time    // for tokens and for people; see also Server.wall
	Random() uint64
	Go(f func())
	After(d time.Duration, f func()) (cancel func())
	Sleep(d time.Duration)
	Timeout(d time.Duration) (context.Context, context.CancelFunc)
	// Dial opens a link to a server, perhaps this one. What is sent meanwhile waits.
	Dial(addr string, h Handler) Conn
}

// A Conn is a link to another server, or a laptop's socket.
type Conn = transport.Conn

// A Handler is told what happens on a Conn.
type Handler = transport.Handler

// Config is a server's settings. Zero values mean the defaults.
// AskHook, Outbox, LogCuts and PinLimit are off by default; their flags in cmd/stet say why, and what they gain.
type Config struct {
	Addr             string // where other servers dial this one
	Store            store.Store
	Partitions       int                      // the same on every server, for the cluster's life
	Leads            func(partition int) bool // whether this server should own a partition now; nil if it only relays
	StepAside        func(time.Duration)      // if set, it has other servers lead in its place for so long
	MostJustReturned func() bool              // if set, whether most of the store may have just restarted without this node
	OwnerOnly        bool                     // it takes no laptops
	Alone            bool                     // there are no other servers, so it owns every partition
	Verify           func(token string, now time.Time) (auth.Claims, error)
	AskHook          func(subject, name string) (_ auth.Level, goodFor time.Duration, _ error) // blocks; nil if there is no access hook
	Outbox           func(savedIn store.Log) Outbox                                            // makes one for each takeover; nil if there are no webhooks
	Logger           *slog.Logger
	LogCuts          bool // say what each cut keeps

	WriteInterval time.Duration // between writes to a laptop that gets many edits; see courier

	Policy      text.Policy
	EraseWithin time.Duration // deleted text leaves the store within this time, if it sweeps in a quarter of it
	PinLimit    time.Duration // any laptop's pin expires after this long a silence; 0 for never
	Settle      time.Duration // a manuscript this long unedited is cut if that frees anything worth having
	CutShare    float64       // a busy manuscript is cut when that frees this share of its snapshot,
	CutMin      int           // and at least this many bytes
	Cutters     int           // cuts at a time
	CutCores    int           // how many of those may compute at once; 0 for all
	CutMemory   int64         // bytes that they may take together; 0 for no limit
	Linger      time.Duration // the least time between a partition's commits; see lingering

	// CompareClocks keeps one wrong clock from ending recoveries and pins; the gain was not measured. It is off unless
	// set, since a node that hears no other waits 20 s. Every store node sets it. See
	// journal/bugs/SY27-one-wrong-clock.md.
	CompareClocks bool // with those of the other owners; see clocks.go
	HasPeers      bool // there are sure to be some

	KeepVersions time.Duration // how long automatic versions last; with 0, none is made

	Limits limits.Config
}

// Defaults for a Config.
const (
	DefaultEraseWithin = 20 * time.Minute
	DefaultSettle      = 2 * time.Minute
	DefaultCutShare    = 0.2
	DefaultCutMin      = 16 << 10
	DefaultLinger      = 6 * time.Millisecond

	DefaultWriteInterval = 8 * time.Millisecond
)

// storeTimeout bounds one piece of work on the store. It outlasts a failover.
const storeTimeout = 10 * time.Second

// A Server is one editing server.
type Server struct {
	cfg       Config
	env       Env
	log       *slog.Logger
	metrics   *metrics
	routes    []*route
	lingering lingering
	courier   *courier
	beat      beat
	clocks    clocks
	recovery  recoveryCache
	turn      int          // the route that may look for its owner next
	newOwner  atomic.Int64 // when one last found another
	linkHeard atomic.Int64 // when an owner here last heard from any relay
	stopped   atomic.Bool

	endings *catalog.Endings

	startedAt     time.Duration
	firstTakeover atomic.Int64 // when it ended

	trustedUntil atomic.Int64 // see TrustTokensFor; 0 for ever

	quick, slow *lane               // for cuts
	cutMemory   *semaphore.Weighted // see memory.go
	loadMemory  *semaphore.Weighted
	accounts    *limits.Accounts
	lobby       lobby

	shortcutting atomic.Bool // a snapshot is being made for a crowd of new laptops

	mu        sync.Mutex
	laptops   []*laptop
	draining  bool
	listening []func() // each stops one listener
	ownership
	sharing
}

// New starts a server.
func New(env Env, cfg Config) *Server {
	if cfg.Alone {
		cfg.Leads = func(int) bool { return true }
	}
	cfg.EraseWithin, cfg.Settle = cmp.Or(cfg.EraseWithin, DefaultEraseWithin), cmp.Or(cfg.Settle, DefaultSettle)
	cfg.CutShare, cfg.CutMin = cmp.Or(cfg.CutShare, DefaultCutShare), cmp.Or(cfg.CutMin, DefaultCutMin)
	cfg.Cutters = cmp.Or(cfg.Cutters, 4)
	cfg.Limits = cfg.Limits.WithDefaults()
	s := &Server{cfg: cfg, env: env, log: cmp.Or(cfg.Logger, slog.New(slog.DiscardHandler))}
	s.startedAt = env.Now()
	s.lingering.worth = worthCommitting
	s.courier = newCourier(cmp.Or(cfg.WriteInterval, DefaultWriteInterval))
	s.metrics = newMetrics(s)
	s.accounts = newAccounts(s)
	s.makeLanes()
	s.endings = catalog.NewEndings(cfg.Store)
	s.cutMemory = semaphore.NewWeighted(cfg.CutMemory)
	s.loadMemory = semaphore.NewWeighted(cfg.CutMemory)
	for n := range cfg.Partitions {
		s.routes = append(s.routes, &route{server: s, partition: n, channels: map[uint64]*channel{}})
	}
	if cfg.CompareClocks {
		s.compareClocks()
	}
	s.startOwning()
	if !cfg.Alone && !cfg.OwnerOnly {
		s.startSharing()
	}
	s.every(tick, func() {
		s.tickRoutes()
		s.accounts.Tick()
	})
	s.startSweeping()
	return s
}

// caught makes an error of a panic, or one manuscript could bring down each of its owners in turn.
func caught(f func() error) (err error) {
	defer func() {
		if p := recover(); p != nil {
			err = fmt.Errorf("panic: %v\n%s", p, debug.Stack())
		}
	}()
	return f()
}

// tick is how often timeouts are looked at.
const tick = 100 * time.Millisecond

func (s *Server) every(d time.Duration, f func()) {
	s.env.After(d, func() {
		if !s.stopped.Load() {
			f()
			s.every(d, f)
		}
	})
}

// Drain lets the server's partitions finish their commits, sends its laptops elsewhere, and stops it. It blocks.
func (s *Server) Drain() {
	s.mu.Lock()
	s.draining = true
	s.mu.Unlock()
	for deadline := s.env.Now() + 2*time.Second; s.handOff() && s.env.Now() < deadline; {
		s.env.Sleep(10 * time.Millisecond)
	}
	// A tenth at a time, so that the other servers are not rushed.
	for left := 10; left > 0; left-- {
		laptops := s.connected()
		if len(laptops) == 0 {
			break
		}
		for _, l := range laptops[:(len(laptops)+left-1)/left] {
			l.dismiss(refuseElsewhere)
		}
		s.env.Sleep(tick)
	}
	s.Stop()
}

// Stop ends the server's work at once.
func (s *Server) Stop() {
	s.stopped.Store(true)
	for _, l := range s.connected() {
		l.dismiss(refuseElsewhere)
	}
	for _, p := range s.partitions() {
		p.stop(nil)
	}
	for _, r := range s.routes {
		r.stop()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, stop := range s.listening {
		s.env.Go(stop)
	}
}
