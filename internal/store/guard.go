package store

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/nats-io/nats-server/v2/server"
)

// The guard makes it safe to start a node whose disk has forgotten something: it is old, empty, or cut short by
// damage. No disk can know that of itself, so every start is treated so. Whatever the node forgot that matters is
// known to one of the other two, since committing and winning an election both take two. So before its engine runs:
//
//  1. It asks both where their logs end. The further of the two holds all that was committed.
//  2. It tells both, and each of the three sets that as its floor: it stands for no election until its own log has
//     reached it. So whoever the node may vote for has every committed entry.
//  3. It takes the highest term in their answers, with its vote spent. So it neither votes twice in a term, nor
//     follows a leader whom it once helped to depose.
//
// journal/old-disk-guard.md has the argument in full.
type guard struct {
	mu     sync.Mutex
	floors map[floor]logEnd
}

// A floor is the log of one group on one node, which this node must catch up with.
type floor struct {
	node  int
	group string
}

// A logEnd is the last entry of a Raft log.
type logEnd struct{ Term, Index uint64 }

func (a logEnd) before(b logEnd) bool {
	return a.Term < b.Term || a.Term == b.Term && a.Index < b.Index
}

// A standing is a node's state in one Raft group.
type standing struct {
	Term uint64
	End  logEnd
	Busy bool // it has entries that it cannot apply yet
}

// A survey is a node's standing in each of its groups.
type survey map[string]standing

// running returns the standings in the groups that the engine runs.
func (e *engine) running() survey {
	s := survey{}
	for _, acc := range []string{systemAccount, account} {
		if z := e.server.Raftz(&server.RaftzOptions{AccountFilter: acc}); z != nil {
			for name, g := range (*z)[acc] {
				s[name] = standing{g.Term, logEnd{g.PTerm, g.PIndex}, g.Paused || g.CatchingUp}
			}
		}
	}
	return s
}

// survey takes each group's standing from the engine if it runs there, and otherwise from the disk.
func (n *Node) survey() (survey, error) {
	s := survey{}
	if e := n.engine.Load(); e != nil {
		s = e.running()
	}
	groups, err := n.disk.groups()
	for _, g := range groups {
		if _, ok := s[g]; !ok {
			if s[g], err = n.disk.standing(g); err != nil {
				return s, err
			}
		}
	}
	return s, err
}

// answerSurvey is for a peer. A damaged node will never lead, so it sets no floor for others to wait for.
func (n *Node) answerSurvey() (survey, error) {
	s, err := n.survey()
	if n.damage.Load() == nil {
		return s, err
	}
	for g, st := range s {
		s[g] = standing{Term: st.Term}
	}
	return s, nil
}

// askPeers puts a request to both peers, and returns their answers by node.
func (n *Node) askPeers(ctx context.Context, req *request) (replies map[int]*reply, err error) {
	replies = map[int]*reply{}
	for i, p := range n.peers {
		rep, failed := p.link.call(ctx, req, time.Second)
		if failed == nil {
			if failed = rep.Error.err(); rep.Index != i {
				failed = fmt.Errorf("it is node %d, not %d: every node needs the same list of peers", rep.Index, i)
			}
		}
		if failed != nil {
			err = errors.Join(err, fmt.Errorf("%s: %w", n.cfg.Peers[i], failed))
		} else {
			replies[i] = rep
		}
	}
	return replies, err
}

// admit takes the three steps. With trust it makes do with the peers that answer.
func (n *Node) admit(trust bool) error {
	own, err := n.survey()
	if err != nil {
		return err
	}
	replies, err := n.askPeers(n.ctx, &request{Op: opSurvey})
	if err != nil && !trust {
		return err
	}
	surveys := map[int]survey{}
	for i, rep := range replies {
		surveys[i] = rep.Survey
	}
	if err := n.hold(surveys); err != nil {
		return err
	}
	if replies, err = n.askPeers(n.ctx, &request{Op: opHold, Surveys: surveys}); err != nil && !trust {
		return err
	} else if err != nil {
		n.log.Warn("starting on the operator's word that this disk has lost nothing", "unreachable", err)
	}
	terms := map[string]uint64{}
	for _, rep := range replies {
		for g, st := range rep.Survey {
			terms[g] = max(terms[g], st.Term)
		}
	}
	for g, term := range terms {
		if term > 0 && term >= own[g].Term {
			if err := n.disk.spendVote(g, term); err != nil {
				return err
			}
		}
	}
	return nil
}

// hold keeps this node from standing for election until its logs have caught up with the other nodes' surveys.
func (n *Node) hold(surveys map[int]survey) error {
	g := &n.guard
	g.mu.Lock()
	defer g.mu.Unlock()
	for node, s := range surveys {
		for group, st := range s {
			if f := (floor{node, group}); node != n.cfg.Index && g.floors[f].before(st.End) {
				g.floors[f] = st.End
			}
		}
	}
	e := n.engine.Load()
	if e == nil {
		return nil
	}
	g.dropReached(e)
	for f := range g.floors {
		if raft := lookupRaftNode(e.server, f.group); raft != nil {
			raft.SetObserver(true)
		} else if !e.lameDuck {
			return fmt.Errorf("the group %s is not running yet", f.group) // and might start free to stand
		}
	}
	return nil
}

func (g *guard) dropReached(e *engine) {
	if len(g.floors) > 0 {
		own := e.running()
		maps.DeleteFunc(g.floors, func(f floor, end logEnd) bool { return !own[f.group].End.before(end) })
	}
}

// lowerFloors follows a peer's log back when it has lost the entries that this node was waiting for. They were not
// committed, unless a second disk has gone bad.
func (n *Node) lowerFloors(ctx context.Context) {
	g := &n.guard
	g.mu.Lock()
	before := maps.Clone(g.floors)
	g.mu.Unlock()
	if len(before) == 0 {
		return
	}
	replies, _ := n.askPeers(ctx, &request{Op: opSurvey})
	g.mu.Lock()
	defer g.mu.Unlock()
	for f, end := range before {
		if rep := replies[f.node]; rep != nil && g.floors[f] == end && rep.Survey[f.group].End.before(end) {
			g.floors[f] = rep.Survey[f.group].End
		}
	}
}

// release lets each running group stand for election, if it has no floor to reach and willing allows it.
func (g *guard) release(e *engine, rafts [groups]server.RaftNode, willing [groups]bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.dropReached(e)
	held, allRunning := map[string]bool{}, true
	for f := range g.floors {
		held[f.group] = true
		allRunning = allRunning && lookupRaftNode(e.server, f.group) != nil
	}
	if e.lameDuck && allRunning {
		e.lameDuck = false
		setLameDuck(e.server, false)
	}
	for i, raft := range rafts {
		if raft != nil {
			raft.SetObserver(held[raft.Group()] || !willing[i])
		}
	}
}

// holding reports whether the engine is still waiting for groups that must start as observers.
func (g *guard) holding(e *engine) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return e.lameDuck
}

// repair empties a damaged disk, to be filled again from the others, once a sound node has all of each of its logs.
func (n *Node) repair() error {
	own, _ := n.survey()
	replies, err := n.askPeers(n.ctx, &request{Op: opSurvey})
	if err != nil {
		return err
	}
	covered := map[string]bool{}
	for _, rep := range replies {
		for g, st := range rep.Survey {
			covered[g] = covered[g] || rep.Status.Ready && !st.Busy && !st.End.before(own[g].End)
		}
	}
	if len(covered) < groups || slices.Contains(slices.Collect(maps.Values(covered)), false) {
		return errors.New("no other node has a sound and complete copy to repair this one from")
	}
	if err := n.disk.wipe(); err != nil {
		return err
	}
	n.damage.Store(nil)
	n.wasStuck.Store(false)
	n.repairs.Add(1)
	n.log.Warn("emptied the damaged disk, to copy the others")
	return nil
}
