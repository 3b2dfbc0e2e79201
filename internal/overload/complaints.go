package overload

import "time"

// A store node that its peers can reach goes on leading, even if no relay can. So relays complain through the store.
const (
	doubtAfter      = 300 * time.Millisecond // of silence from all relays, a complaint may be right
	complaintsFor   = 400 * time.Millisecond // of complaints in a row, and of listening, it is
	complaintsApart = 4 * time.Second        // at most, in a row
)

// Reach is what complaints show of a node.
type Reach int

const (
	Reached   Reach = iota
	Doubted         // it should be given nothing by a node that is Unreached: if relays miss both, the fault is likely theirs
	Unreached       // others should lead
)

// Complaints are those that one owner has heard in a row, with nothing from any relay meanwhile.
type Complaints struct {
	first, last time.Duration
	listened    time.Duration // the meter's clock, at the first
}

// Hear takes a complaint, and the time at which any relay was last heard.
func (c *Complaints) Hear(m *Meter, now, heard time.Duration) Reach {
	listened := m.Listened(now)
	if now-c.last > complaintsApart || heard >= c.first {
		c.first, c.listened = now, listened
	}
	switch c.last = now; {
	case listened-c.listened >= complaintsFor:
		return Unreached
	case now-heard >= doubtAfter:
		return Doubted
	}
	return Reached
}
