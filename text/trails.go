package text

// A writer who goes through a text several times leaves a trail of rising ticks each time, and in the text those are
// interleaved. A snapshot with fates stores each stamp relative to the end of the nearest trail. That makes up for most
// of what the fates themselves take; see journal/what-hides-cost.md.

// trails are the stamps that a writer's next may be stored relative to. The first is snapshotContext.expected, and the
// others are the last of each trail, the latest first.
type trails [1 + maxTrails]Stamp

const (
	maxTrails = 7
	trailStep = 64 // a stamp that is further than this many ticks from every trail starts a new one
)

func trailColumn(replicaColumn int) int {
	if replicaColumn == colRunReplica {
		return colRunTrail
	}
	return colMarkTrail
}

func (c *snapshotContext) trailsOf(w writer, expected Stamp) *trails {
	t := c.trails[w]
	if t == nil {
		if c.trails == nil {
			c.trails = map[writer]*trails{}
		}
		t = new(trails)
		c.trails[w] = t
	}
	t[0] = expected
	return t
}

func ticksBetween(a, b Stamp) uint32 { return max(a.Tick, b.Tick) - min(a.Tick, b.Tick) }

// nearest returns the index of the stamp that is closest to s.
func (t *trails) nearest(s Stamp) (best int) {
	for i := range t {
		if ticksBetween(t[i], s) < ticksBetween(t[best], s) {
			best = i
		}
	}
	return best
}

// follow makes s the end of the trail that is nearest to it, or else of a new one.
func (t *trails) follow(s Stamp) {
	t[0] = Stamp{}
	i := t.nearest(s)
	if i == 0 || ticksBetween(t[i], s) > trailStep {
		i = maxTrails
	}
	copy(t[2:i+1], t[1:i])
	t[1] = s
}
