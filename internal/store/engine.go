package store

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nats-io/nats-server/v2/server"
	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"
)

const (
	account       = server.DEFAULT_GLOBAL_ACCOUNT
	systemAccount = server.DEFAULT_SYSTEM_ACCOUNT
	metaGroup     = "_meta_" // the Raft group that knows which streams exist
)

// An engine is one run of the embedded NATS server. A node starts another after a fault.
type engine struct {
	node     *Node
	server   *server.Server
	ctx      context.Context
	fail     context.CancelCauseFunc
	workers  sync.WaitGroup
	replicas [kinds]atomic.Pointer[replica] // nil until the stream is open
	lameDuck bool                           // see setLameDuck; guarded by the guard's mutex
}

// raftAddr returns where a node's engine talks to the others: on the port after the node's own.
func raftAddr(addr string) (host string, port int, err error) {
	host, p, err := net.SplitHostPort(addr)
	if port, _ = strconv.Atoi(p); err != nil || port < 1 || port > 65534 {
		return "", 0, fmt.Errorf("store: %q is not a host:port", addr)
	}
	return host, port + 1, nil
}

func serverName(index int) string { return fmt.Sprint("store", index) }

func newEngine(n *Node) (*engine, error) {
	o := &server.Options{
		ServerName: serverName(n.cfg.Index), DontListen: true, NoSigs: true,
		JetStream: true, StoreDir: string(n.disk), SyncAlways: true, DisableJetStreamBanner: true,
		JetStreamMaxStore: 1 << 60, JetStreamMaxMemory: 1 << 20,
		JetStreamMaxCatchup: 4 << 20, // in flight to a node that is behind, ahead of urgent appends
		MaxPayload:          2 * MaxRecord,
		NoFastProducerStall: true, // or a paused node would slow the others
	}
	if n.replicated() {
		// NATS starts no routes without a port for clients. It is closed at once.
		o.DontListen, o.Host, o.Port = false, "127.0.0.1", server.RANDOM_PORT
		o.TLSConfig = n.cfg.Secret.NodeTLS()
		host, port, _ := raftAddr(n.cfg.Listen)
		o.Cluster = server.ClusterOpts{
			Name: "stet", Host: host, Port: port, PoolSize: 1,
			TLSConfig: n.cfg.Secret.NodeTLS(), TLSTimeout: 5, AuthTimeout: 5,
			PingInterval: time.Second, MaxPingsOut: 3, WriteDeadline: 3 * time.Second,
			Compression: server.CompressionOpts{Mode: server.CompressionOff},
		}
		for i, peer := range n.cfg.Peers {
			host, port, _ := raftAddr(peer)
			addr := net.JoinHostPort(host, strconv.Itoa(port))
			o.Routes = append(o.Routes, &url.URL{Scheme: "nats", Host: addr})
			if i == n.cfg.Index {
				o.Cluster.Advertise = addr
			}
		}
	}
	s, err := server.NewServer(o)
	if err != nil {
		return nil, err
	}
	e := &engine{node: n, server: s, lameDuck: n.replicated()}
	e.ctx, e.fail = context.WithCancelCause(n.ctx)
	s.SetLogger(engineLog{e}, false, false)
	setLameDuck(s, e.lameDuck)
	return e, nil
}

// run returns when the engine has failed or the node is closing.
func (e *engine) run() error {
	e.server.Start()
	closeClientPort(e.server)
	running, stopped := context.WithCancel(context.Background())
	defer stopped()
	go e.exitIfHung(running)
	for k := range Kind(kinds) {
		e.workers.Go(func() { e.fail(e.runStream(k)) })
	}
	e.workers.Go(e.scrub)
	if e.node.replicated() {
		e.workers.Go(e.watch)
	}
	for sleep(e.ctx, 100*time.Millisecond) {
		if !e.server.JetStreamEnabled() {
			e.fail(errors.New("the engine has shut itself down"))
		}
	}
	e.workers.Wait()
	for g := range groups {
		if raft := e.raft(g); raft != nil {
			raft.StepDown() // hands over at once, if it leads
		}
	}
	if e.node.replicated() {
		time.Sleep(20 * time.Millisecond) // for that message to leave
	}
	e.server.Shutdown()
	e.server.WaitForShutdown()
	return context.Cause(e.ctx)
}

// The Raft groups are numbered as the kinds are, with the meta group last.
const groups = kinds + 1

// raft returns a Raft group, or nil if it is not running.
func (e *engine) raft(g int) server.RaftNode {
	if g == kinds {
		return lookupRaftNode(e.server, metaGroup)
	}
	if s, err := lookupStream(e.server.GlobalAccount(), Kind(g).String()); err == nil {
		return streamRaftNode(s)
	}
	return nil
}

// runStream opens the stream of one kind, creating it if need be, and looks after it until something fails.
func (e *engine) runStream(k Kind) error {
	for e.node.guard.holding(e) {
		if !sleep(e.ctx, 10*time.Millisecond) {
			return nil
		}
	}
	conn, err := nats.Connect("", nats.InProcessServer(e.server), nats.NoReconnect(), nats.Timeout(time.Minute),
		nats.MaxPingsOutstanding(1<<30), nats.ErrorHandler(func(_ *nats.Conn, _ *nats.Subscription, err error) { e.fail(err) }))
	if err != nil {
		return err
	}
	defer conn.Close()
	for {
		if s, err := lookupStream(e.server.GlobalAccount(), k.String()); err != nil {
			e.createStream(conn, k)
		} else if r, err := openReplica(e, k, s, conn); err != nil {
			return err
		} else if r != nil {
			e.replicas[k].Store(r)
			return r.run()
		}
		if !sleep(e.ctx, 10*time.Millisecond) {
			return nil
		}
	}
}

func (e *engine) createStream(conn *nats.Conn, k Kind) {
	if e.node.replicated() && (!e.server.JetStreamIsLeader() || e.server.JetStreamIsStreamAssigned(account, k.String())) {
		return
	}
	ctx, cancel := context.WithTimeout(e.ctx, 5*time.Second)
	defer cancel()
	js, err := jetstream.New(conn)
	if err == nil {
		_, err = js.CreateStream(ctx, jetstream.StreamConfig{
			Name: k.String(), Subjects: []string{k.subject()}, Storage: jetstream.FileStorage, Replicas: max(1, len(e.node.cfg.Peers)),
		})
	}
	if err != nil {
		e.node.log.Debug("cannot create a stream yet", "kind", k, "error", err)
		sleep(e.ctx, 100*time.Millisecond)
	}
}

// subject is the one subject of a kind's stream. It is stored with every message, so it is short.
func (k Kind) subject() string { return k.String()[:1] }

// engineLog passes on what NATS logs. It is chatty about peers that are down, which we report ourselves.
type engineLog struct{ e *engine }

func (l engineLog) print(level slog.Level, format string, v []any) {
	if log := l.e.node.log; log.Enabled(l.e.ctx, level) {
		log.Log(l.e.ctx, level, fmt.Sprintf(format, v...), "from", "nats")
	}
}

func (l engineLog) Tracef(string, ...any)           {}
func (l engineLog) Debugf(string, ...any)           {}
func (l engineLog) Noticef(format string, v ...any) { l.print(slog.LevelDebug, format, v) }
func (l engineLog) Warnf(format string, v ...any)   { l.print(slog.LevelDebug+2, format, v) }
func (l engineLog) Fatalf(format string, v ...any)  { l.e.fail(fmt.Errorf(format, v...)) }

func (l engineLog) Errorf(format string, v ...any) {
	if strings.HasPrefix(format, "Error trying to connect to route") || strings.Contains(format, " - rid:") {
		l.Warnf(format, v...)
	} else {
		l.print(slog.LevelWarn, format, v)
	}
}

var started = time.Now()

// nap sleeps until the next half beat. All who poll wake at the same moment, since waking costs more than they do.
func nap(ctx context.Context) bool { return sleep(ctx, beat/2-time.Since(started)%(beat/2)) }

// sleep waits, and reports whether ctx is still alive.
func sleep(ctx context.Context, d time.Duration) bool {
	t := time.NewTimer(d)
	defer t.Stop()
	select {
	case <-ctx.Done():
	case <-t.C:
	}
	return ctx.Err() == nil
}
