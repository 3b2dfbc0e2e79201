package text

import "slices"

// This file keeps what a sweep knows of each key, as it moves through the tracks that it consults.

// A sweptKey is what a sweep knows of a key.
type sweptKey struct {
	ink                     // in the track
	wanted   ink            // when writing: from the current place on
	values   [noHint]uint32 // by cursor
	last     uint32         // the latest value that it has had in any
	write    uint32         // in the writeLog, if it has one
	asked    uint32         // the place at which it was last asked about, plus 1
	since    uint32         // the place of its last change
	isDirty  bool
	isActive bool
}

// A cursor moves to and fro in a plane.
type cursor struct {
	track
	done   int      // changes
	before []uint32 // by change, as far as it has come: the value that it replaced
	budget int      // for going back, so that no cell can make that slow
}

// distance returns how far the next change is from the cursor's place.
func (c *cursor) distance(place uint32) uint32 {
	if c.done == len(c.track) {
		return noPlace
	}
	return c.track[c.done].place - place
}

// upTo returns the changes ahead of the cursor, up to and at a place.
func (c *cursor) upTo(place uint32) track {
	end := c.done
	for end < len(c.track) && c.track[end].place <= place {
		end++
	}
	return c.track[c.done:end]
}

// skip is seek, forwards and without cues.
func (s *sweep) skip(which int, place uint32) {
	c := &s.cursors[which]
	passed := c.upTo(place)
	for i := range passed {
		value := &s.swept[passed[i].key].values[which]
		c.before[c.done+i], *value = *value, passed[i].value
	}
	c.done += len(passed)
	for _, last := range passed[max(0, len(passed)-maxActive):] {
		if k := &s.swept[last.key]; k.values[which] != 0 {
			if k.last = k.values[which]; !k.isActive {
				s.activate(last.key)
			}
		}
	}
}

// seek moves a cursor to a place.
func (s *sweep) seek(which int, place uint32) {
	c := &s.cursors[which]
	for ; c.done > 0 && c.track[c.done-1].place > place && c.budget > 0; c.budget-- {
		c.done--
		key := c.track[c.done].key
		s.swept[key].values[which] = c.before[c.done]
		s.touch(key, c.before[c.done])
	}
	for ; c.done < len(c.track) && c.track[c.done].place <= place; c.done++ {
		next := &c.track[c.done]
		value := &s.swept[next.key].values[which]
		c.before[c.done], *value = *value, next.value
		s.touch(next.key, next.value)
	}
}

// touch notes that a key has changed in some track.
func (s *sweep) touch(key, value uint32) {
	k := &s.swept[key]
	if s.soil(key); value > removed {
		k.last = value
	}
	if value != 0 && !k.isActive {
		s.activate(key)
	}
}

func (s *sweep) soil(key uint32) {
	if k := &s.swept[key]; !k.isDirty {
		k.isDirty, s.dirty = true, append(s.dirty, key)
	}
}

func (s *sweep) activate(key uint32) {
	if len(s.active) == maxActive {
		s.prune()
	}
	if len(s.active) == maxActive {
		for _, old := range s.active[:maxActive/4] {
			s.swept[old].isActive = false
		}
		s.active = slices.Delete(s.active, 0, maxActive/4)
	}
	s.swept[key].isActive, s.active = true, append(s.active, key)
}

// prune takes the keys that are in force nowhere off the active list.
func (s *sweep) prune() {
	n := 0
	for _, key := range s.active {
		k := &s.swept[key]
		if k.isActive = k.value|k.values[0]|k.values[1]|k.values[2] != 0; k.isActive {
			s.active[n] = key
			n++
		}
	}
	s.active = s.active[:n]
}

// shows returns the value that a reader would see for a key, given what is under the track.
func (k *sweptKey) shows() uint32 {
	if k.value == 0 {
		return k.values[fromUnder]
	}
	return k.shown()
}
