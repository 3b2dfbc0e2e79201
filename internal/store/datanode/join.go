package datanode

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stetsync/stet/internal/store/raftstore"
	"github.com/stetsync/stet/internal/transport"
)

// joinPatience is how long the nodes in Config.Join have to answer, before a node that calls is believed instead.
// They may all have been replaced, or be waiting for this very node.
const joinPatience = 10 * time.Second

var errCalled = errors.New("a node of the cluster has called")

// join finds out from the cluster which node this is.
func (n *Node) join(ctx context.Context) error {
	for told := false; ; told = true {
		layout, err := n.learnLayout(ctx)
		if err != nil {
			return err
		}
		if n.core.ID, n.core.Layout = layout.Find(n.addr), layout; n.core.ID != 0 {
			return nil
		}
		if !told && len(layout.Nodes) == 1 {
			n.cfg.Logger.Info("waiting to be added to a store with one replica; for three, run: stet nodes replicas 3 " + n.addr + " HOST:PORT")
		} else if !told {
			n.cfg.Logger.Info("waiting to be added to the cluster; run: stet nodes add " + n.addr)
		}
		sleep(ctx, 200*time.Millisecond)
	}
}

func (n *Node) learnLayout(ctx context.Context) (*raftstore.Layout, error) {
	ctx, interrupt := context.WithCancelCause(ctx)
	p, posted := &porter{node: n, interrupt: interrupt}, make(chan struct{})
	go func() {
		defer close(posted)
		if sleep(ctx, joinPatience) {
			n.cfg.Logger.Warn("no node in --join answers; waiting for one, or for a call from any node of their cluster", "join", strings.Join(n.cfg.Join, ","))
			n.porter.Store(p)
			n.serve()
		}
	}()
	defer func() { interrupt(nil); <-posted }()

	var layout *raftstore.Layout
	client, err := Dial(ctx, n.cfg.Join, n.cfg.Secret)
	if err == nil {
		if layout, err = client.Layout(ctx); err == nil && layout.Find(n.addr) == 0 {
			client.Announce(waitingTopic, []byte(n.addr))
		}
		client.Close()
	}
	if err != nil && context.Cause(ctx) == errCalled {
		return p.layout.Load(), nil
	}
	return layout, err
}

// waitingTopic is where a node that has yet to be added keeps announcing its address.
const waitingTopic = "waiting to join"

// CheckWaiting fails unless a node at each address waits to be added to the client's cluster, and takes connections there.
func CheckWaiting(ctx context.Context, client *raftstore.Client, addrs []string) error {
	var waiting sync.Map
	defer client.Listen(waitingTopic, func(addr []byte) { waiting.Store(string(addr), true) })()
	ctx, cancel := context.WithTimeout(ctx, joinPatience)
	defer cancel()
	for _, addr := range addrs {
		for _, heard := waiting.Load(addr); !heard; _, heard = waiting.Load(addr) {
			if !sleep(ctx, 50*time.Millisecond) {
				return fmt.Errorf("no node is waiting to join as %s; start it first, with --advertise %[1]s and only present nodes in --join", addr)
			}
		}
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		if err != nil {
			return fmt.Errorf("the node that is waiting to join as %s cannot be reached there: %w", addr, err)
		}
		conn.Close()
	}
	return nil
}

// A porter waits for a call from a cluster that has this node, and has or once had one of those in Config.Join.
type porter struct {
	node      *Node
	layout    atomic.Pointer[raftstore.Layout]
	interrupt context.CancelCauseFunc
}

// A visit is one connection to a porter. It ends after its first message.
type visit struct {
	*porter
	conn transport.Conn
}

func (visit) Closed() {}

func (v visit) Receive(msg []byte) time.Duration {
	v.conn.Close()
	if layout := raftstore.CallersLayout(msg, v.node.addr); layout != nil && (claim{layout: layout}).knows(v.node.cfg.Join) > 0 {
		v.layout.CompareAndSwap(nil, layout)
		v.interrupt(errCalled)
	}
	return 0
}
