package raftstore

import (
	"errors"

	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/wire"
)

// Check reads the disks as Open would, and gives the same errors, but changes nothing. It returns the node's layout.
// If it is thorough, it reads every entry too.
func Check(views [Lanes]View, cfg Config, thorough bool) (*Layout, error) {
	cfg.OnApply = nil
	n := &Node{Config: cfg, checking: true, thorough: thorough}
	err := n.load(views)
	return n.layout, err
}

// salvageBatch is about how many bytes Salvage writes at a time.
const salvageBatch = 4 << 20

// Salvage copies what is sound on a damaged node's disks to empty ones, and returns the groups that it had to leave.
// Any other group's replica may be one of the last, so damage in one must not cost the others.
//
// The identity is what Node.Identity last returned, or nil; it serves if the disk's own cannot be read. A lane that is
// short has lost its last writes, so its replicas count as empty when the members look for a loss.
func Salvage(views [Lanes]View, short [Lanes]bool, identity []byte, write func(lane int, changes []Change)) (left []int, err error) {
	if stored, err := views[Urgent].Get(nodeKey); err == nil && stored != nil {
		identity = stored
	}
	id, layout, _, err := readNode(identity)
	if errors.Is(err, wire.ErrVersion) {
		return nil, err
	} else if err != nil {
		return nil, nil // the others will have to tell it all
	}
	write(Urgent, []Change{{Key: nodeKey, Value: identity}})
	n := newSalvager(id, layout)
	n.thorough = true
	for lane, v := range views {
		some, err := n.salvageLane(lane, v, short[lane], nil, nodeKey, func(changes []Change) { write(lane, changes) })
		if left = append(left, some...); err != nil {
			return nil, err
		}
	}
	return left, nil
}

// SalvageRange is Salvage for a disk that lacks only one lane's keys from start up to end.
func SalvageRange(views [Lanes]View, lane int, start, end []byte, write func([]Change)) (left []int, err error) {
	identity, err := views[Urgent].Get(nodeKey)
	if err != nil {
		return nil, err
	}
	id, layout, _, err := readNode(identity)
	if err != nil {
		return nil, err
	}
	if lane == Urgent {
		write([]Change{{Key: nodeKey, Value: identity}})
	}
	return newSalvager(id, layout).salvageLane(lane, views[lane], false, start, end, write)
}

func newSalvager(id uint64, layout *Layout) *Node {
	n := &Node{Config: Config{ID: id, Layout: layout, Repairing: true}, layout: layout}
	n.replicas, n.tombstones = make([]*replica, layout.groups()), make([]members, layout.groups())
	return n
}

func (n *Node) salvageLane(lane int, v View, short bool, start, end []byte, write func([]Change)) (left []int, err error) {
	for group := range n.replicas {
		from, upto := max(string(start), string(key(group, 0))), min(string(end), string(key(group+1, 0)))
		if n.layout.laneOf(group) != lane || from >= upto {
			continue
		}
		err := n.salvageGroup(group, v, short, []byte(from), []byte(upto), write)
		if errors.Is(err, store.ErrDamaged) {
			left = append(left, group)
			write([]Change{{Key: key(group, 0), End: key(group+1, 0)}})
		} else if err != nil {
			return nil, err
		}
	}
	return left, nil
}

func (n *Node) salvageGroup(group int, v View, short bool, start, end []byte, write func([]Change)) error {
	if err := n.loadGroup(group, v); err != nil {
		return err
	}
	var batch []Change
	size := 0
	err := v.Scan(start, end, func(key, value []byte) bool {
		batch, size = append(batch, Change{Key: key, Value: value}), size+len(value)
		if size >= salvageBatch {
			write(batch)
			batch, size = nil, 0
		}
		return true
	})
	if g := n.replicas[group]; g != nil && short {
		batch = append(batch, debt{refilling: true, owed: g.owed}.change(group))
	}
	if len(batch) > 0 {
		write(batch)
	}
	n.replicas[group] = nil
	return err
}
