package store

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stetsync/stet/internal/auth"
)

// clientPatience is how long a node may be silent before a client tries another. Repeating a request is harmless.
const clientPatience = 500 * time.Millisecond

var errClosed = errors.New("store: closed")

// A Client is a Store made of nodes.
type Client struct {
	ctx    context.Context
	cancel func()
	log    *slog.Logger
	// Manuscripts have their own connections, so that a snapshot is never ahead of an urgent append.
	urgent, bulk []*link
	favourite    [kinds]atomic.Int32           // the node to try first
	scout        atomic.Pointer[chan struct{}] // closed when the one Peek that is still trying returns

	id        uint64
	announced uint64 // guarded by announceMu
	outboxes  []chan announcement
	audience  audience

	announceMu sync.Mutex
	hearing    sync.Once
}

var _ Store = (*Client)(nil)

func checkPeers(peers []string, secret auth.Secret) error {
	if secret.IsZero() {
		return errors.New("store: a secret is needed")
	}
	if len(peers) != 1 && len(peers) != 3 {
		return fmt.Errorf("store: a store has one or three nodes, not %d", len(peers))
	}
	for i, addr := range peers {
		host, next, err := raftAddr(addr)
		if err != nil {
			return err
		}
		for j, other := range peers {
			if h, p, _ := raftAddr(other); i != j && h == host && (p == next || p == next+1) {
				return fmt.Errorf("store: %s and %s clash: each node uses its port and the next", addr, other)
			}
		}
	}
	return nil
}

// Dial returns a client of the store whose nodes are peers. They need not be up yet, but none may have another secret.
func Dial(ctx context.Context, peers []string, secret auth.Secret, logger *slog.Logger) (*Client, error) {
	if err := checkPeers(peers, secret); err != nil {
		return nil, err
	}
	c := newClient(peers, secret, logger)
	errs := make(chan error, len(peers))
	for _, l := range c.urgent {
		go func() {
			_, err := l.call(ctx, &request{Op: opStatus}, clientPatience)
			errs <- err
		}()
	}
	for range peers {
		err := <-errs
		if err == nil {
			break
		} else if _, ok := errors.AsType[*tls.CertificateVerificationError](err); ok {
			c.Close()
			return nil, fmt.Errorf("store: the nodes have a different secret: %w", err)
		}
	}
	return c, nil
}

func newClient(peers []string, secret auth.Secret, logger *slog.Logger) *Client {
	c := &Client{log: cmp.Or(logger, slog.Default()), id: rand.Uint64()}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	config := secret.NodeTLS()
	for _, addr := range peers {
		c.urgent = append(c.urgent, &link{ctx: c.ctx, addr: addr, tls: config})
		c.bulk = append(c.bulk, &link{ctx: c.ctx, addr: addr, tls: config})
	}
	return c
}

func newLocalClient(n *Node) *Client {
	c := newClient(nil, n.cfg.Secret, n.log)
	c.urgent = []*link{{local: n}}
	c.bulk = c.urgent
	return c
}

// Close ends the client's connections, and the calls that are waiting.
func (c *Client) Close() error {
	c.cancel()
	return nil
}

// Probe asks each node how it is. It returns, by address, what is wrong with it or "".
func (c *Client) Probe(ctx context.Context) map[string]string {
	problems := map[string]string{}
	for _, l := range c.urgent {
		if l.local != nil {
			continue
		}
		problems[l.addr] = ""
		if rep, err := l.call(ctx, &request{Op: opStatus}, clientPatience); err != nil {
			problems[l.addr] = err.Error()
		} else if !rep.Status.Ready {
			problems[l.addr] = errNotReady.Error()
		}
	}
	return problems
}

// pick returns the first link from at onwards that is not down, or at if all are.
func pick(links []*link, at int) int {
	for i := range links {
		l := links[(at+i)%len(links)]
		if !l.down.Load() {
			return (at + i) % len(links)
		}
		l.ping()
	}
	return at % len(links)
}

// do tries one node after another until one gives a reply that passes check, or an answer that is final.
func (c *Client) do(ctx context.Context, req *request, check func(*reply) error) error {
	if err := req.Log.Check(); err != nil {
		return err
	}
	links, favourite := c.urgent, &c.favourite[req.Log.Kind]
	if req.Log.Kind == Manuscript || req.Log.Kind > Setting {
		links = c.bulk
	}
	damaged := make([]bool, len(links))
	at, silences, step := int(favourite.Load()), 0, 5*time.Millisecond
	queues := req.Op == opPeek
	for try := 0; ; try++ {
		// When saving stalls, every relay asks who owns each partition. While that fails, only one call of each goes on.
		if scout := c.scout.Load(); queues && scout != nil {
			select {
			case <-*scout:
				at = int(favourite.Load())
			case <-ctx.Done():
			}
		} else if queues && try >= len(links) {
			if done := make(chan struct{}); c.scout.CompareAndSwap(nil, &done) {
				defer close(done)
				defer c.scout.Store(nil)
				queues, step = false, 5*step
			}
		}
		if err := context.Cause(ctx); err != nil {
			return err
		}
		at = pick(links, at)
		// If every node seems silent, the request may only be large for the network.
		rep, err := links[at].call(ctx, req, clientPatience<<min(silences/len(links), 3))
		leader := -1
		if err == nil {
			if err, leader = rep.Error.err(), rep.Leader; err == nil {
				err = check(rep)
			}
		}
		if leader < 0 || leader >= len(links) {
			leader = at
		}
		if err == nil || err == ErrConflict {
			favourite.Store(int32(leader))
			return err
		}
		if damaged[at] = errors.Is(err, ErrDamaged); !slices.Contains(damaged, false) {
			return err
		}
		if leader == at || links[leader].down.Load() || try%4 == 3 { // hints may go round in a circle
			leader = at + 1
		}
		if at = leader; err == errSilent {
			silences++
		}
		if try == 50 {
			c.log.Warn("the store is not available", "kind", req.Log.Kind, "error", err)
		}
		if c.ctx.Err() != nil {
			return errClosed
		}
		if pause := min(time.Duration(try)*step, 250*time.Millisecond); !sleep(ctx, pause/2+rand.N(pause/2+1)) {
			return fmt.Errorf("store: %w (last: %v)", ctx.Err(), err)
		}
	}
}

// Append implements Store.
func (c *Client) Append(ctx context.Context, log Log, after Pos, data []byte) (pos Pos, err error) {
	message, err := encodeAppend(log, after, data)
	if err != nil {
		return Pos{}, err
	}
	err = c.do(ctx, &request{Op: opAppend, Log: log, Message: message}, func(rep *reply) error {
		pos = Pos{after.Number + 1, sumOf(message), rep.Seq}
		return nil
	})
	return pos, err
}

// Last implements Store.
func (c *Client) Last(ctx context.Context, log Log) (Record, error) {
	records, err := c.read(ctx, &request{Op: opLast, Log: log})
	if len(records) == 0 {
		return Record{}, err
	}
	return records[0], nil
}

// Peek implements Store.
func (c *Client) Peek(ctx context.Context, log Log) (head []byte, err error) {
	err = c.do(ctx, &request{Op: opPeek, Log: log}, func(rep *reply) error {
		head = rep.Head
		return nil
	})
	return head, err
}

// Read implements Store.
func (c *Client) Read(ctx context.Context, log Log, from uint64) ([]Record, error) {
	return c.read(ctx, &request{Op: opRead, Log: log, Pos: Pos{Number: from}})
}

func (c *Client) read(ctx context.Context, req *request) (records []Record, err error) {
	err = c.do(ctx, req, func(rep *reply) error {
		var sound []Record
		for i, s := range rep.Records {
			h, data, err := decode(s.Seq, s.Message)
			if err != nil || h.verb != verbAppend || h.name != req.Log.Name || i > 0 && !h.follows(sound[i-1].Pos) {
				return fmt.Errorf("%w: message %d does not belong in the %v log %q", ErrDamaged, s.Seq, req.Log.Kind, req.Log.Name)
			}
			sound = append(sound, Record{h.pos(), data})
		}
		records = sound
		return nil
	})
	return records, err
}

// Trim implements Store.
func (c *Client) Trim(ctx context.Context, log Log, keep uint64, end Pos) error {
	if keep == 0 {
		return log.Check()
	}
	return c.do(ctx, &request{Op: opTrim, Log: log, Keep: keep, Pos: end}, func(*reply) error { return nil })
}

// List implements Store.
func (c *Client) List(ctx context.Context, kind Kind) (names []string, err error) {
	err = c.do(ctx, &request{Op: opList, Log: Log{Kind: kind}}, func(rep *reply) error {
		names = rep.Names
		return nil
	})
	return names, err
}
