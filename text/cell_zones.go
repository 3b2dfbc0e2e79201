package text

import "slices"

// A zone is some places of a track that the coder treats alike, with what it is to expect there.
type zone struct {
	from, to uint32 // places
	class    uint32
	hint     int    // the track whose values it probably has: noHint, fromAbove or fromReplaced
	shift    uint32 // from its places to those of that track

	// Only in a sheet:
	under   uint32 // the place in the plane below that is under its first
	who     uint32 // of its records, unless they are carried
	passage uint32 // from 1, if they also have whole stamps
}

// The classes of zone are the kinds of strip, and these.
const (
	classStart   = 16 + iota // the gap before the first record
	classKept                // in a plane: records that the plane above has too
	classLost                // those that it lacks
	classGuessed             // those that it lacks, where it has similar marks on others
)

// The tracks that a sweep consults.
const (
	fromAbove    = iota // the plane above
	fromReplaced        // the plane below, at the text which a passage was typed in front of
	fromUnder           // the plane below, where it shows through
	noHint
)

// codeFormats codes the plane below a sheet, and then the sheet's writes.
func (c *cellCoder) codeFormats(below plane, s sheet, above plane) (marks, writes track) {
	zones := []zone{{0, 1, classStart, noHint, 0, 0, 0, 0}, {1, 2*below.records + 1, classLost, noHint, 0, 0, 0, 0}}
	if !c.isTop() {
		zones = c.planeZones(below, s.strips, above)
	}
	if c.err != nil {
		return nil, nil
	}
	marks = c.codeTrack(below.marks, c.tally.marks, zones, [noHint]track{above.marks}, nil)
	if c.isTop() || c.err != nil {
		return marks, nil
	}
	zones, passages := c.sheetZones(s.strips)
	return marks, c.codeTrack(s.writes, c.tally.writes, zones, [noHint]track{above.marks, marks, marks}, passages)
}

// planeZones divides the plane below by what became of its records.
func (c *cellCoder) planeZones(below plane, strips []strip, above plane) []zone {
	g := guesser{cellCoder: c, below: below.marks, above: above.marks, spare: c.tally.marks / guessChanges}
	g.zones = append(make([]zone, 0, len(strips)), zone{to: 1, class: classStart})
	var lost, done, living uint32 // places
	for i := range strips {
		s := &strips[i]
		switch n := 2 * s.length; {
		case !s.carried(c.pins[0]):
			living += n * one(s.lives())
		case !s.lives():
			lost += n
		default:
			g.add(done+1, done+lost+1)
			done, lost = done+lost, 0
			if last := &g.zones[len(g.zones)-1]; last.class == classKept && last.shift == living-done {
				last.to += n
			} else {
				g.zones = append(g.zones, zone{from: done + 1, to: done + n + 1, class: classKept, shift: living - done})
			}
			done, living = done+n, living+n
		}
	}
	g.add(done+1, done+lost+1)
	return g.zones
}

// A guesser says where the plane above has marks like those of text that it lacks. That text may have been pasted
// elsewhere, or replaced by words with its marks. The writer looks, and the reader is told.
type guesser struct {
	*cellCoder
	below, above track
	zones        []zone
	spare        uint32 // how many more times a stretch may be divided
	guesses      uint32 // whether each of the last few had a hint
	places       map[[2]uint32]uint32
}

// guessChanges is how many changes one guess is judged on.
const guessChanges = 32

// add adds zones for a stretch of lost records.
func (g *guesser) add(from, to uint32) {
	for from < to && g.err == nil {
		expected := g.zones[len(g.zones)-1].shift
		z := zone{from: from, to: to, class: classLost, hint: noHint, shift: expected}
		hinted := g.guesses&1 != 0
		if !g.Reading {
			z.to, z.shift, hinted = g.choose(from, to, expected, hinted)
		}
		size := min(to-from, 40)
		if g.Bit(askZone, hinted, g.guesses&15, g.guesses&255, size, size|g.guesses&3<<8) {
			z.class, z.hint = classGuessed, fromAbove
			z.shift = expected + 2*g.Signed(askSize, uint32(int32(z.shift-expected)/2), 2<<8, 0)
		} else {
			z.shift = expected
		}
		g.guesses = g.guesses<<1 | one(z.hint != noHint)
		if x := ^size; g.Bit(askZone, z.to < to, x, x, x, x) {
			if z.to = from + 2 + 2*g.upTo((z.to-from)/2-1, (to-from)/2-1, forDistance); g.spare == 0 {
				g.fail("a cell has too many guesses")
			}
			g.spare--
		}
		g.zones, from = append(g.zones, z), z.to
	}
}

// choose returns how far one guess, or the lack of any, serves from a place on.
func (g *guesser) choose(from, to, shift uint32, hinted bool) (uint32, uint32, bool) {
	g.below = g.below[g.below.before(from):]
	rest := g.below[:g.below.before(to)]
	for first := true; len(rest) > 0; first = false {
		n := min(guessChanges, len(rest))
		if len(rest) < 2*guessChanges {
			n = len(rest)
		}
		start := from
		if !first {
			start = (rest[0].place - 1) | 1
		}
		next, good := g.guess(rest[:n], shift)
		if int32(start+next) < 0 {
			next, good = shift, false
		}
		if start > from && (good != hinted || next != shift) {
			return start, shift, hinted
		}
		shift, hinted, rest = next, good, rest[n:]
	}
	return to, shift, hinted
}

// guess returns a shift at which the plane above has many of some changes, and prefers the given one.
func (g *guesser) guess(changes track, shift uint32) (_ uint32, good bool) {
	best := g.matches(changes, shift)
	if 2*best > len(changes) || len(changes) < guessChanges/2 {
		return shift, (2+int(g.guesses&1))*best > len(changes)
	}
	if g.places == nil {
		g.places = map[[2]uint32]uint32{}
		for _, c := range slices.Backward(g.above) {
			if c.value != 0 {
				g.places[[2]uint32{c.key, c.value}] = c.place
			}
		}
	}
	for _, c := range changes {
		if place, found := g.places[[2]uint32{c.key, c.value}]; found && (place-c.place)%2 == 0 && 2*g.matches(changes, place-c.place) > len(changes) {
			return place - c.place, true
		}
	}
	return shift, 3*best > len(changes)
}

// matches counts the changes that the plane above has too, so many places on.
func (g *guesser) matches(changes track, shift uint32) (n int) {
	above := g.above[g.above.before(changes[0].place+shift):]
	above = above[:min(len(above), 4*len(changes))]
	for len(above) > 0 && len(changes) > 0 {
		a, b := &above[0], &changes[0]
		switch place := b.place + shift; {
		case a.place == place && a.key == b.key:
			n, above, changes = n+int(one(a.value == b.value)), above[1:], changes[1:]
		case a.place < place || a.place == place && g.compareKeys(a.key, b.key) < 0:
			above = above[1:]
		default:
			changes = changes[1:]
		}
	}
	return n
}

// A passage is text with consecutive ticks, which later text may divide.
type passage struct {
	next   Stamp  // that follows its last
	length uint32 // as far as a sweep has come
}

// sheetZones makes a zone of each strip, and lists their passages from 1.
func (c *cellCoder) sheetZones(strips []strip) ([]zone, []passage) {
	type parent struct{ passage, replaced uint32 }
	var parents []parent // the passages that the next may have been typed in
	zones, passages := append(make([]zone, 0, len(strips)+1), zone{to: 1, class: classStart}), []passage{{}}
	var done, carried, living uint32 // places
	for i := range strips {
		s, n := &strips[i], 2*strips[i].length
		z := zone{from: done + 1, to: done + n + 1, hint: noHint, under: carried}
		z.class = one(s.carried(c.pins[0]))*kindCarried | one(s.lives())*kindLives | one(s.hidden())*kindFated
		if z.class&kindCarried != 0 {
			z.under, carried, parents = carried+1, carried+n, parents[:0]
		} else if s.stamp.Tick != 0 {
			for len(parents) > 0 && s.stamp.less(passages[parents[len(parents)-1].passage].next) {
				parents = parents[:len(parents)-1]
			}
			p := parent{replaced: carried}
			if len(parents) > 0 {
				p = parents[len(parents)-1]
			}
			if passages[p.passage].next == s.stamp {
				parents = parents[:len(parents)-1]
			} else {
				p.passage, passages = uint32(len(passages)), append(passages, passage{next: s.stamp})
			}
			passages[p.passage].next.Tick += s.length
			z.class |= kindStamped
			z.passage, z.hint, z.shift = p.passage, fromReplaced, p.replaced-done
			parents = append(parents, parent{p.passage, p.replaced + n})
		}
		if z.class&kindCarried == 0 {
			z.who = c.who(s.stamp)
		}
		if s.lives() {
			z.hint, z.shift, living = fromAbove, living-done, living+n
		}
		zones, done = append(zones, z), done+n
	}
	return zones, passages
}
