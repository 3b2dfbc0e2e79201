package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/nats-io/nats-server/v2/server"
)

// Nodes ask each other for their status on every beat, and use the answers to replace a lost leader quickly and to
// keep a cut-off node from disturbing the others. Only speed depends on this: Raft and the guard decide who may lead.
const (
	beat = 50 * time.Millisecond
	// peerPatience is how long a peer may be silent. It answers from memory, so a slow disk is not silence.
	peerPatience = 700 * time.Millisecond
	// turn is how long a node has to win an election before the next one tries.
	turn = 8 * beat
	// stuckAfter is how long a replica may be behind without gaining on the others.
	stuckAfter = 20 * time.Second
	// stuckCopyingAfter is the same for one that is copying the leader's stream, which ends by syncing every block.
	stuckCopyingAfter = 30 * time.Minute
)

// A status is what a node says of itself.
type status struct {
	Running    bool // its engine runs, and is connected to another
	Ready      bool // every replica is sound and has caught up
	Leads      [groups]bool
	Leaderless [groups]bool   // it hears from no leader
	Lagging    bool           // a replica is a quarter of a second behind its leader, or more
	Entries    [groups]uint64 // the length of its Raft logs
	Seq        [kinds]uint64  // how far its replicas have got
}

type peer struct {
	link   *link
	status atomic.Pointer[status] // nil while it is silent
}

func (n *Node) pollPeer(i int) {
	p := n.peers[i]
	for {
		var s *status
		rep, err := p.link.call(n.ctx, &request{Op: opStatus}, peerPatience)
		if err == nil {
			s = &rep.Status
		}
		if was := p.status.Swap(s); was != nil && s == nil && n.ctx.Err() == nil {
			n.log.Warn("lost a peer", "peer", n.cfg.Peers[i], "error", err)
		} else if was == nil && s != nil {
			n.log.Info("reached a peer", "peer", n.cfg.Peers[i])
		}
		if !sleep(n.ctx, beat) {
			return
		}
	}
}

// A reign is a time during which one node leads a stream, as far as this node can tell.
type reign struct {
	leader int // or -1
	term   uint64
	since  time.Time
	ctx    context.Context // ends with the reign
	end    func()
}

func (n *Node) crown(k Kind, leader int, term uint64) {
	old := n.reigns[k].Load()
	if old != nil && old.leader == leader && old.term == term {
		return
	}
	r := &reign{leader: leader, term: term, since: time.Now()}
	r.ctx, r.end = context.WithCancel(context.Background())
	n.reigns[k].Store(r)
	if old != nil {
		old.end()
	}
	if leader == n.cfg.Index && n.replicated() {
		n.elections.Add(1)
		n.log.Info("leading", "kind", k, "term", term)
	}
}

// watch acts on the peers' statuses, and publishes this node's. It counts beats, so its own pauses mislead it little.
func (e *engine) watch() {
	n := e.node
	defer func() {
		n.status.Store(&status{})
		for k := range Kind(kinds) {
			n.crown(k, -1, 0)
		}
	}()
	e.workers.Go(func() {
		for sleep(e.ctx, 4*beat) {
			n.lowerFloors(e.ctx)
		}
	})
	var vacancies [groups]vacancy
	var progress [kinds]progress
	for sleep(e.ctx, beat) {
		damaged := n.damage.Load() != nil
		own := &status{Running: e.server.NumRemotes() > 0, Ready: e.ready()}
		others := map[int]*status{}
		for i, p := range n.peers {
			if s := p.status.Load(); s != nil && s.Running && own.Running {
				others[i] = s
			}
		}
		spare := len(others) == len(n.peers) // the others can do without this node
		var rafts [groups]server.RaftNode
		var willing [groups]bool
		for g := range groups {
			raft := e.raft(g)
			if rafts[g] = raft; raft != nil && raft.State() == server.Leader && (damaged || len(others) == 0) {
				raft.StepDown() // the others may hear it, though it cannot hear them
			}
			if raft != nil {
				own.Leads[g] = raft.State() == server.Leader
				own.Entries[g], _, _ = raft.Progress()
			}
			leader, seconded, rank := -1, false, 0
			for i, s := range others {
				if s.Leads[g] {
					leader = i
				}
				seconded = seconded || s.Leaderless[g]
				if cmp.Or(cmp.Compare(own.Entries[g], s.Entries[g]), (i+g)%3-(n.cfg.Index+g)%3) < 0 {
					rank++ // the longest log stands first
				}
			}
			spare = spare && leader >= 0
			if own.Leads[g] && (leader < 0 || raft.Quorum()) {
				leader = n.cfg.Index
			}
			own.Leaderless[g] = leader < 0
			// NATS has no pre-vote, so a node that stands unseats the leader even if it cannot win.
			willing[g] = !damaged && (leader >= 0 || seconded)
			if raft == nil {
				continue
			}
			term := raft.Term()
			if vacancies[g].due(leader < 0 && seconded, term, rank) {
				raft.Campaign()
			}
			if g < kinds {
				n.crown(Kind(g), leader, term)
			}
		}
		n.guard.release(e, rafts, willing)
		for k := range Kind(kinds) {
			own.Seq[k] = progress[k].check(e, k, others)
			own.Lagging = own.Lagging || own.Seq[k] > 0 && own.Seq[k] < slices.Min(progress[k].trail[:4])
		}
		lagging := own.Lagging
		for _, s := range others {
			lagging = lagging || s.Lagging
		}
		n.brake.adjust(lagging)
		if damaged && spare {
			e.fail(errors.New("stopping for a repair"))
		}
		if meta := rafts[kinds]; meta == nil || meta.State() == server.Closed {
			e.fail(errors.New("the engine's meta group has stopped"))
		}
		n.status.Store(own)
	}
}

// A brake spaces partitions' waves further apart while any node lags. Owners can commit as often as the two quicker
// disks allow, so a much slower third would never catch up, and losing either of those would stall everything.
type brake struct {
	delay atomic.Int64 // added to the time between waves
}

const (
	brakeStep = time.Millisecond // on each beat; it eases ten times as slowly
	mostBrake = 20 * time.Millisecond
)

func (b *brake) adjust(lagging bool) {
	step := -brakeStep / 10
	if lagging {
		step = brakeStep
	}
	b.delay.Store(min(max(b.delay.Load()+int64(step), 0), int64(mostBrake)))
}

// A vacancy times a node's campaigns while a group has no leader.
type vacancy struct {
	age       time.Duration
	term      uint64
	elections int // begun so far
}

// due is called on every beat. Each election that begins doubles the turns, since on slow disks it needs longer.
func (v *vacancy) due(vacant bool, term uint64, rank int) bool {
	if !vacant {
		*v = vacancy{term: term}
		return false
	}
	if term != v.term {
		*v = vacancy{-turn << v.elections, term, min(v.elections+1, 3)}
	}
	v.age += beat
	slot := turn << v.elections
	since := v.age%(3*slot) - time.Duration(rank)*slot
	return since == 2*beat || since == 5*beat // twice, as a last word from the old leader cancels a campaign
}

// progress notices a replica that has stopped following a healthy leader, for whatever reason.
type progress struct {
	mark  uint64
	still time.Duration
	// trail is where the leader was on each of the last beats. A replica that is behind all of them is not current.
	trail [10]uint64
}

// check is called on every beat, and returns how far the replica has got. The first cure is to restart the engine,
// and the second to copy the others.
func (p *progress) check(e *engine, k Kind, others map[int]*status) (seq uint64) {
	var mark uint64
	if s, err := lookupStream(e.server.GlobalAccount(), k.String()); err == nil && streamStore(s) != nil {
		mark = lastSeq(streamStore(s))
	}
	if r := e.replicas[k].Load(); r != nil {
		if seq = r.seq.Load(); seq < slices.Min(p.trail[:]) {
			r.current.Store(false)
		}
	}
	copy(p.trail[1:], p.trail[:])
	p.trail[0] = 0
	behind := false
	for _, s := range others {
		if behind = behind || s.Ready && s.Seq[k] > seq; s.Leads[k] {
			p.trail[0] = s.Seq[k]
		}
	}
	if seq > 0 && e.node.reigns[k].Load().leader == e.node.cfg.Index {
		mark = 0 // a leader's stream grows even if it cannot be read
	}
	if p.still += beat; !behind || e.node.reigns[k].Load().leader < 0 || mark+seq != p.mark {
		p.mark, p.still = mark+seq, 0
	}
	if p.still >= stuckCopyingAfter || p.still >= stuckAfter && !e.copying(k) {
		err := fmt.Errorf("the %v stream is stuck at %d", k, seq)
		if e.node.wasStuck.Swap(true) {
			e.node.foundDamage(fmt.Errorf("%w: %w", ErrDamaged, err))
		}
		e.fail(err)
	} else if e.ready() && !behind {
		e.node.wasStuck.Store(false)
	}
	return seq
}

func (e *engine) copying(k Kind) bool {
	raft := e.raft(int(k))
	return raft != nil && e.running()[raft.Group()].Busy
}

// ready reports whether every replica is sound and has caught up.
func (e *engine) ready() bool {
	for k := range e.replicas {
		if r := e.replicas[k].Load(); r == nil || !r.sound.Load() || !r.current.Load() {
			return false
		}
	}
	return e.ctx.Err() == nil && (e.node.damage.Load() == nil || !e.node.replicated())
}
