package datanode

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/store/raftstore"
	"github.com/stetsync/stet/internal/transport"
)

// stragglersFor is how long Dial waits for more answers, unless most of the addresses are of a cluster that knows them all.
const stragglersFor = time.Second

// doubtFor is how long it waits if the only node that answers knows none of the other addresses.
const doubtFor = 30 * time.Second

// Dial returns a client of the cluster that is at the addresses. It asks them all, since one may be a node that was
// started with the wrong flags or the wrong disk, and that would show the client an empty or an old store.
func Dial(ctx context.Context, addrs []string, secret auth.Secret) (*raftstore.Client, error) {
	ctx, refuse := context.WithCancelCause(ctx)
	defer refuse(nil)
	addrs = slices.Compact(slices.Sorted(slices.Values(addrs)))
	var incompatible sync.Map // addresses; one node of the wrong release must not keep a client from the others
	var unknownName atomic.Pointer[net.DNSError]
	network := &env{tls: secret.NodeTLS(), failed: func(addr string, err error) {
		if bad, isName := errors.AsType[*net.DNSError](err); isName {
			unknownName.Store(bad)
		} else if bad := new(tls.CertificateVerificationError); errors.As(err, &bad) {
			refuse(fmt.Errorf("the store node at %s has another secret: %w", addr, err))
		} else if bad := new(net.AddrError); errors.As(err, &bad) {
			refuse(err)
		} else if errors.Is(err, transport.ErrIncompatible) {
			incompatible.Store(addr, true)
			if !slices.ContainsFunc(addrs, func(other string) bool { _, known := incompatible.Load(other); return !known }) {
				refuse(err)
			}
		}
	}}
	answers := make(chan claim, len(addrs))
	for _, addr := range addrs {
		go func() {
			client := raftstore.NewClient(network, []string{addr}, "")
			defer client.Close()
			if layout, err := client.Layout(ctx); err == nil {
				answers <- claim{layout, []string{addr}}
			}
		}()
	}
	layout, err := poll(ctx, addrs, answers)
	if bad := unknownName.Load(); err != nil && bad != nil {
		return nil, fmt.Errorf("%w; %w", err, bad)
	} else if err != nil {
		return nil, err
	}
	client := raftstore.NewClient(network, addrs, "")
	client.Expect(layout)
	return client, nil
}

// DialNew is Dial for a caller that may put an empty store to use, which reinstalled founders are too. If the store is not
// in use, every other address must be known to hold no other cluster: it is one of the store's own, or nothing runs there.
// Until then DialNew waits, and tells for which.
func DialNew(ctx context.Context, addrs []string, secret auth.Secret, checkUsed func(context.Context, store.Store) error, waiting func(silent []string)) (*raftstore.Client, error) {
	for {
		client, err := Dial(ctx, addrs, secret)
		if err != nil {
			return nil, err
		}
		layout, err := client.Layout(ctx)
		if err != nil {
			client.Close()
			return nil, err
		}
		others := slices.DeleteFunc(slices.Clone(addrs), func(addr string) bool { return claim{layout: layout}.knows([]string{addr}) > 0 })
		if len(others) == 0 {
			return client, nil
		}
		soon, cancel := context.WithTimeout(ctx, probeFor)
		isUsed := checkUsed(soon, client) == nil
		if cancel(); isUsed {
			return client, nil
		}
		others = slices.DeleteFunc(others, func(addr string) bool { return holdsNoOther(ctx, addr, layout, secret) })
		if len(others) == 0 {
			return client, nil
		}
		client.Close()
		waiting(others)
	}
}

// probeFor bounds each of DialNew's questions. One that gets no answer is asked again.
const probeFor = 3 * time.Second

// holdsNoOther reports whether an address answers for a layout's cluster, or its machine says that nothing listens there.
func holdsNoOther(ctx context.Context, addr string, layout *raftstore.Layout, secret auth.Secret) bool {
	ctx, cancel := context.WithTimeout(ctx, probeFor)
	defer cancel()
	ctx, refuse := context.WithCancelCause(ctx)
	defer refuse(nil)
	network := &env{tls: secret.NodeTLS(), failed: func(_ string, err error) {
		if errors.Is(err, syscall.ECONNREFUSED) {
			refuse(syscall.ECONNREFUSED)
		}
	}}
	client := raftstore.NewClient(network, []string{addr}, "")
	defer client.Close()
	if theirs, err := client.Layout(ctx); err == nil && theirs.SameCluster(layout) {
		return true
	}
	<-ctx.Done()
	return context.Cause(ctx) == syscall.ECONNREFUSED
}

// A claim is a cluster, with the newest layout that was heard of it, and the addresses at which it answers.
type claim struct {
	layout *raftstore.Layout
	at     []string
}

// knows returns how many of some addresses are, or were, the cluster's nodes.
func (c claim) knows(addrs []string) (n int) {
	for _, addr := range addrs {
		if slices.ContainsFunc(c.layout.Nodes, func(m raftstore.Member) bool { return m.Addr == addr }) {
			n++
		}
	}
	return n
}

// disowns reports whether the cluster is older than another, and has removed nodes at which that one answers.
func (c claim) disowns(other claim) bool {
	removed := func(addr string) bool {
		return c.layout.Find(addr) == 0 && c.layout.HasRemoved(addr)
	}
	return c.layout.Cluster < other.layout.Cluster && slices.ContainsFunc(other.at, removed)
}

// poll returns the layout of the cluster that most of the addresses belong to.
func poll(ctx context.Context, addrs []string, answers <-chan claim) (*raftstore.Layout, error) {
	var claims []claim
	var patience, giveUp <-chan time.Time
	for heard, waited := 0, false; ; {
		select {
		case <-ctx.Done():
			return nil, fmt.Errorf("no store node answers at %v: %w", addrs, context.Cause(ctx))
		case <-giveUp:
			return nil, fmt.Errorf("only the store node at %v answers, and the rest of %v are not in its cluster", claims[0].at, addrs)
		case <-patience:
			waited = true
		case answer := <-answers:
			if heard++; heard == 1 {
				patience, giveUp = time.After(stragglersFor), time.After(doubtFor)
			}
			claims = addClaim(claims, answer)
		}
		rank := func(a, b claim) int {
			return cmp.Or(cmp.Compare(len(b.at), len(a.at)), cmp.Compare(b.knows(addrs), a.knows(addrs)))
		}
		slices.SortFunc(claims, rank)
		best := claims[0]
		// A node that names only itself among its peers answers at once, whether or not the real nodes are up.
		credible := best.knows(addrs) > 1 || best.knows(best.at) == 0
		// Removed founders that are started empty know none of the nodes that replaced them, and may outnumber those.
		older := slices.IndexFunc(claims, func(c claim) bool { return c.disowns(best) })
		most := 2*len(best.at) > len(addrs)
		switch {
		case !waited && heard < len(addrs) && !(most && best.knows(addrs) == len(addrs)):
		case older >= 0:
			return nil, fmt.Errorf("the store nodes at %v have founded a new cluster, but the one that removed them still runs at %v", best.at, claims[older].at)
		case most:
			return best.layout, nil
		case len(claims) > 1 && rank(best, claims[1]) == 0:
			return nil, fmt.Errorf("the store nodes at %v and at %v belong to different clusters", best.at, claims[1].at)
		case credible || heard == len(addrs):
			return best.layout, nil
		}
	}
}

func addClaim(claims []claim, answer claim) []claim {
	i := slices.IndexFunc(claims, func(c claim) bool { return c.layout.SameCluster(answer.layout) })
	if i < 0 {
		return append(claims, answer)
	}
	claims[i].at = append(claims[i].at, answer.at...)
	if answer.layout.Version > claims[i].layout.Version {
		claims[i].layout = answer.layout
	}
	return claims
}
