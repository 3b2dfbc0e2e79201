// Package socket holds laptops' WebSockets for a relay, tens of thousands at a time. It admits new ones as there is time, bounds what
// a connection can make the server hold, and reads and writes in rounds, since a system call costs more than a keystroke.
//
// It uses the real clock and network. The simulator leaves it out, and connects its laptops straight to the relay.
package socket

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/stetsync/stet/internal/host"
	"github.com/stetsync/stet/internal/overload"
	"github.com/stetsync/stet/internal/relay"
	"github.com/stetsync/stet/internal/transport"
)

// DefaultWriteInterval is the usual Config.WriteInterval.
const DefaultWriteInterval = 8 * time.Millisecond

// Config is an Endpoint's settings. All must be set.
type Config struct {
	Host          *host.Host
	Accept        func(transport.Conn) *relay.Laptop
	WriteInterval time.Duration        // the least between writes to a laptop that gets many edits
	Anonymous     int                  // connections at a time that have shown no token
	QueueDelay    func() time.Duration // at this server's own end of the network
	Servers       func() float64       // in the cluster; it takes no lock
	Metrics       Metrics
}

// Metrics are what an Endpoint counts.
type Metrics struct {
	WriteSeconds prometheus.Observer // that entries wait for their write

	Writes  prometheus.Counter
	Crowded prometheus.Counter // connections closed for Config.Anonymous

	Waited  func(overload.Outcome) // a connection has waited at the door
	Flooded prometheus.Counter     // handshakes refused by the gate
}

// An Endpoint is the side of one server that laptops connect to.
type Endpoint struct {
	cfg             Config
	batcher         *writeBatcher
	unauthenticated unauthenticated
	sideDoor        sideDoor
}

// New returns an endpoint. It serves through an HTTP server: see ServeSync.
func New(cfg Config) *Endpoint {
	e := &Endpoint{cfg: cfg, batcher: newWriteBatcher(cfg.WriteInterval)}
	e.batcher.congestion.QueueDelay = func() time.Duration { return cfg.QueueDelay() - cfg.Host.Meter.Delay(cfg.Host.Env.Now()) }
	e.batcher.waited = e.waited
	e.batcher.load.FullInAll, e.batcher.load.Among = fullFramesInAll, cfg.Servers
	return e
}

// WriteInterval returns the present time between writes to a busy laptop.
func (e *Endpoint) WriteInterval() time.Duration {
	return e.batcher.congestion.Last()
}

// waited tells the server's meter how long a round has kept laptops waiting.
func (e *Endpoint) waited(round time.Duration) { e.cfg.Host.Meter.Waited(e.cfg.Host.Env.Now(), round) }
