package datanode

import (
	"context"
	"errors"
	"strings"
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
		if !told {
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
		layout, err = client.Layout(ctx)
		client.Close()
	}
	if err != nil && context.Cause(ctx) == errCalled {
		return p.layout.Load(), nil
	}
	return layout, err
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
