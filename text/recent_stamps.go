package text

// A writer who goes through a text several times leaves a series of rising ticks each time, and in the text those are
// interleaved. A snapshot with fates stores each stamp relative to the end of the nearest series. That makes up for most
// of what the fates themselves take; see journal/what-hides-cost.md.

// recentStamps are the stamps that a writer's next may be stored relative to. The first is snapshotContext.expected, and the
// others are the last of each series, the latest first.
type recentStamps [1 + maxSeries]Stamp

const (
	maxSeries  = 7
	recentStep = 64 // a stamp that is further than this many ticks from every series starts a new one
)

func recentColumn(replicaColumn int) int {
	if replicaColumn == colRunReplica {
		return colRunRecent
	}
	return colMarkRecent
}

func (c *snapshotContext) recentOf(w writer, expected Stamp) *recentStamps {
	t := c.recent[w]
	if t == nil {
		if c.recent == nil {
			c.recent = map[writer]*recentStamps{}
		}
		t = new(recentStamps)
		c.recent[w] = t
	}
	t[0] = expected
	return t
}

func ticksBetween(a, b Stamp) uint32 { return max(a.Tick, b.Tick) - min(a.Tick, b.Tick) }

// nearest returns the index of the stamp that is closest to s.
func (t *recentStamps) nearest(s Stamp) (best int) {
	for i := range t {
		if ticksBetween(t[i], s) < ticksBetween(t[best], s) {
			best = i
		}
	}
	return best
}

// follow makes s the end of the series that is nearest to it, or else of a new one.
func (t *recentStamps) follow(s Stamp) {
	t[0] = Stamp{}
	i := t.nearest(s)
	if i == 0 || ticksBetween(t[i], s) > recentStep {
		i = maxSeries
	}
	copy(t[2:i+1], t[1:i])
	t[1] = s
}
