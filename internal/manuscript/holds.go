package manuscript

import "time"

// The disks may be old if the server has only just started, or most of the store has just returned. Only a laptop can show
// that. Its state cannot be adopted once the manuscript has been cut, or written under a cut that the lost log has dropped.
// So such work is held, to give laptops time to connect. Whatever they typed is kept without that too, but by the fallback.
const (
	startHold    = 20 * time.Second // if nobody is waiting for it
	operatorHold = 5 * time.Second
	editHold     = 2 * time.Second // if edits are
)

func (m *manuscript) holds(now, hold time.Duration) bool {
	t, node := m.table, m.table.node
	return m.cuts.inherited && now < max(time.Duration(node.firstTakeover.Load()), t.outageEnded)+min(hold, node.cfg.EraseWithin/8)
}

// holdsEdits reports whether it is too soon for a grant or a cut that edits are waiting for. A server may own nothing until
// a failover, long after its start, and that must not stall anybody.
func (m *manuscript) holdsEdits(now time.Duration) bool {
	t := m.table
	return m.holds(now, editHold) && (t.outageEnded > 0 || now < t.node.startedAt+startHold)
}

// holdsCuts reports whether it is too soon to order a cut, or to compact at one that the last owner has ordered.
func (m *manuscript) holdsCuts(now time.Duration) bool {
	switch {
	case m.owner.NeedsCut():
		return m.holdsEdits(now)
	case m.cuts.requested:
		return m.holds(now, operatorHold)
	}
	return m.holds(now, startHold)
}
