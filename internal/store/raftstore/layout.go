package raftstore

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/wire"
)

// A Layout lists a cluster's nodes, and says where each partition should live. It is only a wish: a group's real
// members are in its Raft log, and its leader moves them towards the layout. So an old layout is never unsafe.
type Layout struct {
	Version  uint64
	Founders int        // how many nodes the cluster began with
	Nodes    []Member   // a node's id is its place here, from 1; ids are never used again
	Homes    [][]uint64 // for each partition, the nodes that should hold it, in the order in which they should lead it
	Cluster  uint64     // tells it from others of the same shape; see cluster.go
}

// A Member is a node in a Layout.
type Member struct {
	Addr    string
	Removed bool
}

// MaxPartitions is the most that a cluster can have.
const MaxPartitions = 4096

// layoutLog holds the layouts after the first. Its kind is not one that users of the store can name.
var layoutLog = store.Log{Kind: 255}

// NewLayout returns a cluster's first layout. Every founder must compute the same one.
func NewLayout(founders []string, replicas, partitions int) (*Layout, error) {
	if !slices.Contains([]int{1, 3, 5}, replicas) || replicas > len(founders) {
		return nil, fmt.Errorf("%d nodes cannot keep %d replicas: choose 1, 3 or 5, and at most one for each node", len(founders), replicas)
	}
	if partitions < 1 || partitions > MaxPartitions {
		return nil, fmt.Errorf("there must be from 1 to %d partitions", MaxPartitions)
	}
	l := &Layout{Version: 1, Founders: len(founders), Homes: make([][]uint64, partitions)}
	for _, addr := range founders {
		l.Nodes = append(l.Nodes, Member{Addr: addr})
	}
	l.place(replicas)
	return l, nil
}

// Replicas returns how many copies of everything the cluster keeps.
func (l *Layout) Replicas() int { return len(l.Homes[0]) }

// Shape describes what is fixed when a cluster is founded.
func (l *Layout) Shape() string {
	return fmt.Sprintf("%d founding nodes, %d replicas and %d partitions", l.Founders, l.Replicas(), len(l.Homes))
}

// identity is the shape and the cluster's id, as one number.
func (l *Layout) identity() uint64 {
	return l.Cluster ^ uint64(l.Founders<<20|l.Replicas()<<16|len(l.Homes))
}

// SameCluster reports whether two layouts are of one cluster.
func (l *Layout) SameCluster(other *Layout) bool { return l.identity() == other.identity() }

// Active returns the ids of the nodes that have not been removed.
func (l *Layout) Active() (ids []uint64) {
	for i, m := range l.Nodes {
		if !m.Removed {
			ids = append(ids, uint64(i+1))
		}
	}
	return ids
}

// activeSince returns the ids of the nodes that an earlier layout does not have as removed.
func (l *Layout) activeSince(earlier *Layout) (ids []uint64) {
	for i := range l.Nodes {
		if i >= len(earlier.Nodes) || !earlier.Nodes[i].Removed {
			ids = append(ids, uint64(i+1))
		}
	}
	return ids
}

// Find returns the id of the active node at an address, or 0.
func (l *Layout) Find(addr string) uint64 {
	return uint64(slices.Index(l.Nodes, Member{Addr: addr}) + 1)
}

// Addr returns a node's address, or "" if it is not known.
func (l *Layout) Addr(id uint64) string {
	if id == 0 || id > uint64(len(l.Nodes)) {
		return ""
	}
	return l.Nodes[id-1].Addr
}

func (l *Layout) founderAddrs() (addrs []string) {
	for id := range l.Founders {
		addrs = append(addrs, l.Addr(uint64(id+1)))
	}
	return addrs
}

// groups is the number of Raft groups. The urgent ones come first.
func (l *Layout) groups() int { return Lanes * len(l.Homes) }

func (l *Layout) laneOf(group int) int { return group / len(l.Homes) }

func (l *Layout) homesOf(group int) []uint64 { return l.Homes[group%len(l.Homes)] }

func (l *Layout) groupOf(log store.Log) int { return log.Group(len(l.Homes)) }

// changed returns the next layout. Adding a node that is there, or removing one that has been removed, does nothing.
func (l *Layout) changed(add, remove []string) (*Layout, error) {
	next := readLayout(&wire.Reader{Rest: l.encode()})
	next.Version++
	for _, addr := range remove {
		if id := next.Find(addr); id != 0 {
			next.Nodes[id-1].Removed = true
		} else if !slices.Contains(next.Nodes, Member{addr, true}) {
			return nil, fmt.Errorf("%s is not a node of this cluster", addr)
		}
	}
	for _, addr := range add {
		if next.Find(addr) == 0 {
			next.Nodes = append(next.Nodes, Member{Addr: addr})
		}
	}
	if len(next.Active()) < l.Replicas() {
		return nil, fmt.Errorf("the cluster keeps %d replicas, so it needs as many nodes: add one first", l.Replicas())
	}
	next.place(l.Replicas())
	return next, nil
}

// place gives each partition its homes. It evens out the leaders and then the replicas, and moves no more than that takes.
func (l *Layout) place(replicas int) {
	active := l.Active()
	for p := range l.Homes {
		l.Homes[p] = slices.DeleteFunc(l.Homes[p], func(id uint64) bool { return l.Nodes[id-1].Removed })
		// Ties fall differently for each partition, so that the same nodes are not always together.
		turn := (p + p/len(active)) % len(active)
		for len(l.Homes[p]) < replicas {
			others := slices.DeleteFunc(slices.Concat(active[turn:], active[:turn]), func(id uint64) bool { return slices.Contains(l.Homes[p], id) })
			least, _ := l.extremes(others, len(l.Homes[p])+1)
			l.Homes[p] = append(l.Homes[p], least)
		}
	}
	for l.moveLeader(active) {
	}
	for l.moveFollower(active) {
	}
	// A dead node's partitions should pass to different nodes, which then take them over side by side.
	led := map[uint64]int{}
	for _, homes := range l.Homes {
		if followers := homes[1:]; len(followers) > 0 {
			slices.Sort(followers)
			first := led[homes[0]] % len(followers)
			followers[0], followers[first] = followers[first], followers[0]
			led[homes[0]]++
		}
	}
}

// count returns how many partitions have a node among their first homes.
func (l *Layout) count(id uint64, first int) (n int) {
	for _, homes := range l.Homes {
		if i := slices.Index(homes, id); i >= 0 && i < first {
			n++
		}
	}
	return n
}

// extremes returns the nodes with the least and the greatest count.
func (l *Layout) extremes(ids []uint64, first int) (least, most uint64) {
	byCount := func(a, b uint64) int { return cmp.Compare(l.count(a, first), l.count(b, first)) }
	return slices.MinFunc(ids, byCount), slices.MaxFunc(ids, byCount)
}

func (l *Layout) moveLeader(active []uint64) (moved bool) {
	least, most := l.extremes(active, 1)
	if l.count(most, 1) <= l.count(least, 1)+1 {
		return false
	}
	homes := l.Homes[slices.IndexFunc(l.Homes, func(homes []uint64) bool { return homes[0] == most })]
	if i := slices.Index(homes, least); i >= 0 {
		homes[i] = most
	}
	homes[0] = least
	return true
}

func (l *Layout) moveFollower(active []uint64) (moved bool) {
	all := l.Replicas()
	least, most := l.extremes(active, all)
	if l.count(most, all) <= l.count(least, all)+1 {
		return false
	}
	for _, homes := range l.Homes {
		if i := slices.Index(homes, most); i > 0 && !slices.Contains(homes, least) {
			homes[i] = least
			return true
		}
	}
	return false
}

func (l *Layout) encode() []byte {
	var w wire.Writer
	w.Uint(l.Version)
	w.Int(l.Founders)
	w.Int(len(l.Nodes))
	for _, m := range l.Nodes {
		w.Text(m.Addr)
		w.Bool(m.Removed)
	}
	w.Int(len(l.Homes))
	for _, homes := range l.Homes {
		writeIDs(&w, homes)
	}
	w.Fixed(l.Cluster)
	return w
}

func readLayout(r *wire.Reader) *Layout {
	l := &Layout{Version: r.Uint(), Founders: r.Int()}
	l.Nodes = wire.List(r, func() Member { return Member{r.Text(), r.Bool()} })
	l.Homes = wire.List(r, func() []uint64 { return readIDs(r) })
	r.Require(len(l.Homes) > 0)
	if r.More() { // one that was stored before the cluster had an id ends here
		l.Cluster = r.Fixed()
	}
	return l
}
