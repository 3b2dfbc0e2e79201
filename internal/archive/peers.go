package archive

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/stetsync/stet/internal/host"
)

// Peers is what a store node knows of the archives that the others were given. Each tells the others every Config.Every.
// A node with nil Peers is alone, and trusts its own flags.
type Peers struct {
	host  *host.Host
	given Config
	nodes func(context.Context) (int, error)

	mu      sync.Mutex
	own     peer
	heard   map[string]heardPeer // by address
	started time.Duration
}

// A peer is what a node says of itself.
type peer struct {
	Addr   string
	LockID string
	Names  []string // the locations by which nodes know its place, since each may mount a share elsewhere
	Locks  []string // those that it, or any node that it has heard of, was given
	Probe  uint64   // unless 0, it has just put this object there, so whoever finds it has the same place
	Trusts []string // the locations that this node's witness, or that of any which it has heard of, has compared the store with
}

type heardPeer struct {
	peer
	at time.Duration
}

// In units of Config.Every.
const (
	peerPatience = 3 // a node that has been silent for longer may have any flags
	probeEvery   = 5
)

// MeetPeers runs until the host stops. Nodes counts those that are in service.
func MeetPeers(h *host.Host, given Config, nodes func(context.Context) (int, error)) *Peers {
	given.Every = given.every()
	p := &Peers{host: h, given: given, nodes: nodes, heard: map[string]heardPeer{}, started: h.Env.Now()}
	p.own = peer{Addr: h.Addr, LockID: given.destination().LockID, Names: []string{given.Location}}
	p.own.Locks = []string{p.own.LockID}
	h.Listen(peersTopic, p.hear)
	h.Every(given.Every, p.announce)
	h.Env.Go(p.keepProbing)
	p.announce()
	return p
}

const peersTopic = "archive given"

func (p *Peers) announce() {
	p.mu.Lock()
	own, _ := json.Marshal(p.own)
	p.mu.Unlock()
	p.host.Store.Announce(peersTopic, own)
}

func (p *Peers) hear(data []byte) {
	var other peer
	if json.Unmarshal(data, &other) != nil || other.Addr == p.host.Addr || p.host.Stopped() {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	before, isKnown := p.heard[other.Addr]
	p.heard[other.Addr] = heardPeer{other, p.host.Env.Now()}
	p.own.Trusts, p.own.Locks = union(p.own.Trusts, other.Trusts), union(p.own.Locks, other.Locks)
	if !isKnown || len(other.Trusts) < len(before.Trusts) { // it has just started
		p.host.Env.Go(p.announce)
	}
	if p.own.sharesPlace(other) {
		p.own.Names = union(p.own.Names, other.Names)
	} else if other.Probe != 0 {
		p.host.Env.Go(func() { p.lookForProbe(other) })
	}
}

func union(a, b []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
}

func (p peer) sharesPlace(other peer) bool {
	return slices.ContainsFunc(other.Names, func(name string) bool { return slices.Contains(p.Names, name) })
}

func (p peer) wasGiven(d destination) bool {
	return p.LockID == d.LockID && slices.Contains(p.Names, d.Location)
}

// running returns this node, and the others that it hears, by address.
func (p *Peers) running() (own peer, others []peer) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, addr := range slices.Sorted(maps.Keys(p.heard)) {
		if h := p.heard[addr]; p.host.Env.Now()-h.at < peerPatience*p.given.Every {
			others = append(others, h.peer)
		}
	}
	return p.own, others
}

func probeName(id uint64) string { return fmt.Sprintf("probe-%016x", id) }

func (p *Peers) keepProbing() {
	for env := p.host.Env; !p.host.Stopped(); env.Sleep(p.given.Every / 2) {
		if own, others := p.running(); slices.ContainsFunc(others, func(o peer) bool { return !own.sharesPlace(o) }) {
			p.probe(env.Random() | 1)
		}
	}
}

func (p *Peers) probe(id uint64) {
	tell := func(id uint64) {
		p.mu.Lock()
		p.own.Probe = id
		p.mu.Unlock()
		p.announce()
	}
	if p.given.Objects.Put(context.Background(), probeName(id), magic) == nil {
		tell(id)
	}
	p.host.Env.Sleep(probeEvery * p.given.Every)
	tell(0)
	_ = p.given.Objects.Delete(context.Background(), probeName(id)) // one that is left does no harm
}

func (p *Peers) lookForProbe(other peer) {
	if _, err := p.given.Objects.Get(context.Background(), probeName(other.Probe)); err == nil {
		p.mu.Lock()
		p.own.Names = union(p.own.Names, other.Names)
		p.mu.Unlock()
		p.announce()
	}
}

// Trust lets every node write to a location. Until then, the disks may be copies of those whose archive is there.
func (p *Peers) Trust(location string) {
	if p != nil {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.own.Trusts = union(p.own.Trusts, []string{location})
	}
}

// self is the first result of running.
func (c Config) self() peer {
	if c.Peers == nil {
		return peer{LockID: c.destination().LockID, Names: []string{c.Location}, Trusts: []string{c.Location}}
	}
	own, _ := c.Peers.running()
	return own
}

func (p peer) trusts(location string) bool {
	return slices.Contains(p.Trusts, location) || slices.Contains(p.Names, location) && p.sharesPlace(peer{Names: p.Trusts})
}

const giveTheSame = "give every node the same, shared --archive and the same keys"

// checkAlike fails if any node that is running was given another destination than this one.
func (p *Peers) checkAlike() error {
	if p == nil {
		return nil
	}
	own, others := p.running()
	return own.checkAlike(others)
}

func (p peer) checkAlike(others []peer) error {
	for _, other := range others {
		if !p.sharesPlace(other) || p.LockID != other.LockID {
			return fmt.Errorf("%s has another --archive or --archive-encrypt-to than %s, and nothing changes until you %s", other.Addr, p.Addr, giveTheSame)
		}
	}
	return nil
}

// A share says how many of so many nodes must be heard.
type share func(nodes int) int

func allNodes(nodes int) int  { return nodes }
func mostNodes(nodes int) int { return nodes/2 + 1 }

// CheckAgreed fails unless most nodes are running, and all of those were given this one's destination.
func (p *Peers) CheckAgreed(ctx context.Context) error { return p.checkAgreed(ctx, mostNodes) }

// checkAgreed is checkAlike, and also fails unless enough nodes are running.
func (p *Peers) checkAgreed(ctx context.Context, enough share) error {
	if p == nil {
		return nil
	}
	nodes, err := p.nodes(ctx)
	if err != nil {
		return err
	}
	if p.host.Env.Now()-p.started < peerPatience*p.given.Every { // the rest may be about to speak
		enough = allNodes
	}
	own, others := p.running()
	if err := own.checkAlike(others); err != nil || 1+len(others) >= enough(nodes) {
		return err
	}
	return fmt.Errorf("only %d of %d nodes are known to have a new --archive or --archive-encrypt-to, and nothing changes until you %s",
		1+len(others), nodes, giveTheSame)
}
