// Package relay passes laptops on to the owners of their manuscripts. It checks their tokens and their rates, finds each
// partition's owner, and carries messages both ways without reading them. It stores nothing.
//
//	socket ⇄ Laptop (laptop.go) ⇄ channel ⇄ route (route.go) ⇄ link ⇄ package partition
//
// An operator's calls take the same routes (call.go).
//
// A laptop's lock is taken before a route's, and that before the relay's.
package relay

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/host"
	"github.com/stetsync/stet/internal/limits"
	"github.com/stetsync/stet/internal/link"
)

// Config is a Relay's settings.
type Config struct {
	OwnerOnly bool // it takes no laptops, and only makes calls
	Alone     bool // there are no other servers
	Verify    func(token string, now time.Time) (auth.Claims, error)
	AskHook   func(subject, name string) (_ auth.Level, goodFor time.Duration, _ error) // blocks; nil if there is no access hook
}

// Metrics are what a Relay counts.
type Metrics struct {
	Deliveries, BytesIn, BytesOut, Shed, Invited prometheus.Counter

	OwnerSeconds prometheus.Observer // from passing a push on until its entry is back
}

// A Relay is one server's.
type Relay struct {
	*host.Host
	cfg      Config
	metrics  Metrics
	accounts *limits.Accounts
	routes   []*route
	recovery recoveryCache

	ticks        int          // so far
	turn         int          // the route that may look for its owner next
	newOwner     atomic.Int64 // when one last found another
	trustedUntil atomic.Int64 // see TrustTokensUntil; 0 for ever
	withholds    atomic.Bool  // from some laptop; see distrust.go

	mu       sync.Mutex
	laptops  []*Laptop
	draining bool
	isolation
	sharing
	owners map[string]*watchedOwner // by address; see reach.go
}

// New returns a relay that has yet to Start.
func New(h *host.Host, cfg Config, accounts *limits.Accounts, metrics Metrics) *Relay {
	rl := &Relay{Host: h, cfg: cfg, metrics: metrics, accounts: accounts}
	rl.relays = map[uint64]otherRelay{}
	for n := range h.Partitions {
		rl.routes = append(rl.routes, &route{relay: rl, partition: n, channels: map[uint64]*channel{}})
	}
	return rl
}

// Start begins to watch the owners and the other relays.
func (rl *Relay) Start() {
	if !rl.cfg.Alone && !rl.cfg.OwnerOnly {
		rl.watchOthers()
	}
	rl.Listen(link.OwnersTopic, rl.hearOwner)
	rl.Every(host.Tick, func() {
		rl.tickRoutes()
		rl.readmit()
		rl.lookForSilence()
		rl.accounts.Tick()
	})
}

// Ready reports whether the relay can take laptops.
func (rl *Relay) Ready() bool {
	rl.mu.Lock()
	defer rl.mu.Unlock()
	return !rl.draining && !rl.isolated && rl.TrustsTokens()
}

// Load returns how many laptops are connected, and whether new ones are turned away.
func (rl *Relay) Load() (laptops int, draining bool) {
	rl.mu.Lock()
	defer rl.mu.Unlock()
	return len(rl.laptops), rl.draining
}

// StopAccepting has new laptops go elsewhere.
func (rl *Relay) StopAccepting() {
	rl.mu.Lock()
	defer rl.mu.Unlock()
	rl.draining = true
}

// Drain sends the laptops elsewhere, a tenth at a time so that the other servers are not rushed. It blocks.
func (rl *Relay) Drain() {
	for left := 10; left > 0; left-- {
		laptops := rl.connected()
		if len(laptops) == 0 {
			break
		}
		for _, l := range laptops[:(len(laptops)+left-1)/left] {
			l.Dismiss(refuseElsewhere)
		}
		rl.Env.Sleep(host.Tick)
	}
}

// DismissAll sends them all elsewhere at once.
func (rl *Relay) DismissAll() {
	for _, l := range rl.connected() {
		l.Dismiss(refuseElsewhere)
	}
}

// Stop closes the links to the owners. The host must have stopped.
func (rl *Relay) Stop() {
	for _, r := range rl.routes {
		r.stop(refuseElsewhere)
	}
}

func (rl *Relay) connected() []*Laptop {
	rl.mu.Lock()
	defer rl.mu.Unlock()
	return slices.Clone(rl.laptops)
}

// RecheckIf verifies again the tokens of the laptops that have shown one which is now revoked.
func (rl *Relay) RecheckIf(revoked func(auth.Claims) bool) {
	for _, l := range rl.connected() {
		l.mu.Lock()
		shown := l.shown
		l.mu.Unlock()
		if slices.ContainsFunc(shown, revoked) {
			l.recheck()
		}
	}
}

// TrustTokensUntil says until when the revocations that the server knows are fresh enough. After that it serves
// no laptop and makes no Call, until this is called again. A server that is Alone can miss none.
func (rl *Relay) TrustTokensUntil(end time.Time) {
	if !rl.cfg.Alone {
		rl.trustedUntil.Store(int64(max(rl.Env.Now()+time.Until(end), 1))) // in this order, a pause between the two only shortens it
	}
}

// TrustsTokens reports whether the server knows enough of the revocations to act for a token.
func (rl *Relay) TrustsTokens() bool {
	until := time.Duration(rl.trustedUntil.Load())
	return until == 0 || rl.Env.Now() < until
}
