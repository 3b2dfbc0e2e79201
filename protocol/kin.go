package protocol

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"unicode/utf8"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/text"
)

// A side is one of the two texts that a salvage merges, with every name that its characters have.
type side struct {
	*view
	ledger    *Ledger
	reach     reach  // all that it has, as it was written or as a copy
	forgotten uint64 // before this index it may have copies without aliases
	lost      bool   // its log has ended, so the other may yet get some of its edits
	names     names
	whole     []space // numberings of its own log in which it knows every character

	chars   []delta.Char
	copied  []bool // a salvage has brought the character here, or found it here
	dropped []bool // a salvage has deleted it by a guess, under whatever names it has had since
	standIn []bool // a guess has found it, and the other side knows for what; so its other names no longer count
}

// newSide takes a state, the pins whose names count, and the aliases that are not logged yet.
func newSide(s State, pins map[uint32]space, unlogged []page) *side {
	v := newView(s.Doc, pins)
	x := &side{view: v, ledger: s.Ledger, reach: s.Ledger.reach(), forgotten: s.aliases.forgotten, names: names{}}
	x.chars, x.copied, x.standIn = make([]delta.Char, 0, v.len()), make([]bool, v.len()), make([]bool, v.len())
	x.dropped = make([]bool, v.len())
	plain := new(delta.Attributes)
	for _, r := range v.runs {
		for range r.Len {
			c, size := utf8.DecodeRune(r.Text)
			if r.Text = r.Text[size:]; size == 0 {
				c = delta.Erased
			}
			x.chars = append(x.chars, delta.Char{Rune: c, Dead: !r.Visible, Format: plain})
		}
	}
	x.paint(s.Doc.Delta(), func(c *delta.Char, f *delta.Attributes) { c.Format = f })

	for space, list := range v.own {
		x.names[space] = slices.Clone(list)
	}
	for _, space := range pins {
		x.whole = append(x.whole, space)
	}
	work := 0
	for i, p := range slices.Concat(s.aliases.pages, unlogged) {
		for _, span := range v.resolve(p) {
			if span.at != deleted {
				if work += int(span.n); work > maxJoin {
					x.forgotten = s.Ledger.Index
					break
				}
			}
			span.unlogged = i >= len(s.aliases.pages)
			if x.names.add(span); p.restored && span.space.kind == numbers && !slices.Contains(x.whole, span.space) {
				x.whole = append(x.whole, span.space)
			}
			x.each(span, func(i int) { x.copied[i] = x.copied[i] || span.salvaged })
		}
	}
	x.names.sort()
	for space, own := range v.own { // nobody deleted what a salvage has dropped, so no comparison may go by that
		dropped := slices.DeleteFunc(slices.Clone(x.names[space]), func(s span) bool { return !s.dropped })
		join(own, dropped, maxJoin/len(v.own), func(_ int, a, _ span) {
			x.each(a, func(i int) {
				if x.dropped[i] = x.chars[i].Dead; x.dropped[i] {
					x.chars[i].Kin = delta.Gone
				}
			})
		})
	}
	return x
}

// paint calls f with each visible character, and its format in a reading of the same text.
func (x *side) paint(doc delta.Delta, f func(*delta.Char, *delta.Attributes)) {
	i := 0
	for k := range doc {
		for n := doc[k].Len(); n > 0 && i < len(x.chars); i++ {
			if c := &x.chars[i]; !c.Dead {
				f(c, &doc[k].Attributes)
				n--
			}
		}
	}
}

// redoMarksAfter makes a merge set or remove again whatever was marked under a cut after an index. No earlier salvage
// has brought that, so it is newer than what the other side shows.
func (x *side) redoMarksAfter(index uint64, doc *text.Doc) {
	pins := x.ledger.Pins
	first := pins[slices.IndexFunc(pins, func(p Pin) bool { return p.End == 0 || p.End > index })]
	cut := first.Cut
	if first.Index <= index {
		cut++
	}
	x.paint(doc.MarkedSince(cut), func(c *delta.Char, keys *delta.Attributes) {
		if len(*keys) > 0 {
			other := slices.Clone(*keys)
			for i := range other {
				other[i].Value = "no value that a mark can have"
			}
			c.Was = new(c.Was.Apply(other))
		}
	})
}

// each calls f with the index of each character that a span's names still mean.
func (x *side) each(s span, f func(i int)) {
	for i := s.at; s.at != deleted && i < s.at+int(s.n); i++ {
		if s.guessed || !x.standIn[i] {
			f(i)
		}
	}
}

// findStandIns notes the characters that stand for others, if the other side knows the history that those are from. One
// that does not can only go by the names that they had before.
func (x *side) findStandIns(other *side) {
	guessed, known := slices.DeleteFunc(x.names.sorted(), func(s span) bool { return !s.guessed }), false
	for _, s := range guessed {
		known = known || other.names[s.space] != nil || s.space.kind == numbers && other.ledger.Has(s.space.position())
	}
	for _, s := range guessed {
		x.each(s, func(i int) { x.standIn[i] = known })
	}
}

// A pair is two characters that have one name. One that is deleted may have no index.
type pair struct {
	i, j    int
	dropped bool // as in alias
	vouched bool
}

// maxMeanings is far more than the pairs that one name makes, unless a writer has logged it over and over.
const maxMeanings = 256

// sharedSpaces returns those in which two sides have names, the newest first. Both forget the aliases of any space that
// would take too long to join.
func sharedSpaces(mine, theirs *side) (spaces []space) {
	left := maxJoin
	for _, s := range slices.Backward(slices.SortedFunc(maps.Keys(mine.names), space.compare)) {
		a, b := mine.names[s], theirs.names[s]
		limit := min(left, maxMeanings*(mine.len()+theirs.len()+len(a)+len(b)))
		work := join(a, b, limit, func(int, span, span) {})
		if left -= min(work, limit); work > limit {
			mine.forget(s)
			theirs.forget(s)
		}
		if work > 0 && left > 0 {
			spaces = append(spaces, s)
		}
	}
	return spaces
}

// forget drops the aliases of a space.
func (x *side) forget(s space) {
	x.forgotten = x.ledger.Index
	if x.names[s] = slices.DeleteFunc(x.names[s], func(s span) bool { return s.alias }); len(x.names[s]) == 0 {
		delete(x.names, s)
		x.whole = slices.DeleteFunc(x.whole, func(t space) bool { return t == s })
	}
}

// pairs yields those of two sides. Vouched says how far the laptop's own stamps are known to have reached theirs.
func pairs(mine, theirs *side, vouched clock, spaces ...space) iter.Seq[pair] {
	return func(yield func(pair) bool) {
		for _, s := range spaces {
			join(mine.names[s], theirs.names[s], maxJoin, func(_ int, a, b span) {
				for k := uint32(0); k < a.n && max(a.at, b.at) != deleted; k++ {
					i, j := a.part(a.first+k, 1).at, b.part(b.first+k, 1).at
					if (i == deleted || a.guessed || !mine.standIn[i]) && (j == deleted || b.guessed || !theirs.standIn[j]) {
						yield(pair{i, j, a.dropped || b.dropped || i != deleted && mine.dropped[i] || j != deleted && theirs.dropped[j], vouched.backs(b, k)})
					}
				}
			})
		}
	}
}

func (x *side) alive(i int) bool { return i != deleted && !x.chars[i].Dead }

// link makes twins of the characters that have a name in common, and says which have lost theirs. It believes an alias
// that is not vouched for only if it leads to a live character, and all such lead to the right ones.
func link(mine, theirs *side, vouched clock) {
	mine.findStandIns(theirs)
	theirs.findStandIns(mine)
	m, t, spaces := mine.chars, theirs.chars, sharedSpaces(mine, theirs)
	differ := func(p pair) bool {
		return min(p.i, p.j) != deleted && min(m[p.i].Rune, t[p.j].Rune) != delta.Erased && m[p.i].Rune != t[p.j].Rune
	}
	twins := func(p pair) bool {
		free := min(p.i, p.j) != deleted && m[p.i].Twin == 0 && t[p.j].Twin == 0
		if free {
			m[p.i].Twin, t[p.j].Twin = int32(p.j+1), int32(p.i+1)
		}
		return free
	}
	honest := true
	for p := range pairs(mine, theirs, vouched, spaces...) {
		honest = honest && (p.vouched || !differ(p))
	}
	for p := range pairs(mine, theirs, vouched, spaces...) {
		if mine.alive(p.i) && theirs.alive(p.j) && (p.vouched || honest) && !differ(p) && !twins(p) && int(m[p.i].Twin) != p.j+1 {
			m[p.i].Kin, t[p.j].Kin = delta.Copied, delta.Copied // one of them is another's twin, so neither is known to be deleted
		}
	}
	// A salvage that drops a character may have copied it. So mine may still be wanted, and theirs is only one that mine has had.
	droppedIn, doubted := make([]int, len(m)+len(t)), make([]bool, len(m)+len(t))
	living := func(p pair) int {
		if mine.alive(p.i) {
			return p.i
		}
		return len(m) + p.j
	}
	for n, s := range spaces {
		for p := range pairs(mine, theirs, vouched, s) {
			if p.dropped && (mine.alive(p.i) || p.j != deleted) {
				droppedIn[living(p)] = n + 1
			}
		}
		for p := range pairs(mine, theirs, vouched, s) {
			here, there := mine.alive(p.i), theirs.alive(p.j)
			switch {
			case here && there || differ(p) || !p.vouched && !(honest && there):
			case !here && !there: // or a comparison could take one for some live character
				if twins(p); p.i != deleted {
					m[p.i].Kin = delta.Gone
				}
				if p.j != deleted {
					t[p.j].Kin = delta.Gone
				}
			case droppedIn[living(p)] == n+1:
				doubted[living(p)] = true
			case here && m[p.i].Twin == 0 && m[p.i].Kin != delta.Copied:
				m[p.i].Kin = delta.Gone
				twins(p)
			case there && t[p.j].Twin == 0 && t[p.j].Kin != delta.Copied:
				t[p.j].Kin = delta.Gone
				twins(p)
			}
		}
	}
	for k := range doubted {
		if doubted[k] && k < len(m) {
			m[k].Kin = cmp.Or(m[k].Kin, delta.Copied)
		} else if doubted[k] {
			t[k-len(m)].Kin = cmp.Or(t[k-len(m)].Kin, delta.Had)
		}
	}
}

// backs reports whether the kth name of a span is vouched for, given a clock that has only the laptop's own writers.
func (c clock) backs(s span, k uint32) bool {
	stamp := text.Stamp{Cut: uint32(s.space.at), Tick: s.first + k, Replica: s.space.of}
	return s.space.kind != ticks || !s.salvaged || s.unlogged || !c.lacks(stamp)
}

// findKin says, of each character that no name has decided, whether the other side has had it. It returns the first index of
// this side's log that the other lacks. For the stamps of unsent edits it goes by the given clocks.
func (x *side) findKin(other *side, logged, claimed clock) uint64 {
	had, never, resent := make([]bool, x.len()), make([]bool, x.len()), make([]bool, x.len())
	parted := x.ledger.shared(other.ledger.written())
	latest, all := other.ledger.latest(), x.ledger.within(other.ledger)
	lacking := x.ledger.beyond(other.ledger, other.reach)
	named := other.pinnedWriters() // the writers whose stamps the other side has
	for space := range other.names {
		named[space.of] = named[space.of] || space.kind == ticks
	}
	for space, list := range x.names {
		at := space.position()
		for _, s := range list {
			x.each(s, func(i int) {
				stamp := text.Stamp{Cut: uint32(space.at), Tick: s.first + uint32(i-s.at), Replica: space.of}
				switch {
				case space.kind == numbers:
					had[i] = had[i] || other.ledger.Has(at) || at.Index <= parted && x.ledger.Has(at)
				case space.kind == since:
					never[i] = never[i] || other.reach[space.of] < space.at
				case space.kind == unsent:
					never[i] = never[i] || other.reach[space.of] < space.at || named[space.of]
				case s.alias:
					had[i] = had[i] || latest.has(stamp)
					resent[i] = resent[i] || other.reach[space.of] >= max(1, x.reach[space.of]) // its writer sent it to both logs
				case s.unlogged:
					had[i], never[i] = had[i] || logged.has(stamp), never[i] || !x.copied[i] && claimed.lacks(stamp)
				default:
					had[i], never[i] = had[i] || latest.has(stamp) || all.has(stamp), never[i] || !x.copied[i] && lacking.lacks(stamp)
				}
			})
		}
	}
	newer := make([]bool, x.len())
	if index := max(x.ledger.lastShared(other.ledger, other.reach), x.forgotten); !x.mayBeResent(other, index) {
		newer = x.newer(other, index)
	}
	for i := range x.chars {
		switch c := &x.chars[i]; {
		case c.Kin != delta.Unknown:
		case had[i]:
			c.Kin = delta.Had
		case never[i] && !resent[i] || newer[i] && !x.copied[i]:
			c.Kin = delta.Never
		case x.copied[i]:
			c.Kin = delta.Copied
		}
	}
	return x.ledger.shared(other.reach) + 1
}

// pinnedWriters returns those that the side has only as they were written, and whose laptops have a pin. That keeps the
// stamps of all that they have not seen logged.
func (x *side) pinnedWriters() map[uint64]bool {
	pinned := map[uint64]bool{}
	for _, m := range x.ledger.Members {
		for _, s := range m.stretches() {
			pinned[s.Of] = m.Held != NoCut && x.reach[s.Of] == s.Last
		}
	}
	return pinned
}

// mayBeResent reports whether an edit that was logged after an index can be in another log too, unknown by its stamp. An
// author that has not heard of it sends it again, and its pin keeps the stamp; but not if it has left or been retired.
func (x *side) mayBeResent(other *side, index uint64) bool {
	return slices.ContainsFunc(x.ledger.Members, func(m Member) bool {
		there := other.ledger.member(m.ID)
		arrives := x.lost || slices.ContainsFunc(m.writers, func(w writer) bool { return other.reach[w.replica] > 0 })
		return m.wrote > index && arrives && (m.Gone() || there.ID != 0 && there.Gone())
	})
}

// newer returns the characters that were logged after an index, unless a name says otherwise.
func (x *side) newer(other *side, index uint64) []bool {
	newer := make([]bool, x.len())
	// mark sets those that a numbering lacks, or only those of them whose stamps are forgotten.
	mark := func(s space, stamped bool) {
		numbered := make([]bool, x.len())
		for _, s := range x.names[s] {
			for i := s.at; s.at != deleted && i < s.at+int(s.n); i++ {
				numbered[i] = true
			}
		}
		for k, r := range x.runs {
			for i := x.starts[k]; i < x.starts[k+1] && !r.Unsent && (stamped || r.Stamp.Tick == 0); i++ {
				newer[i] = newer[i] || !numbered[i]
			}
		}
	}
	later := slices.DeleteFunc(slices.Clone(x.whole), func(s space) bool { return s.at+1 < index || s.at < index && !x.restoredAt(s) })
	if len(later) > 0 {
		mark(slices.MinFunc(later, space.compare), true)
	}
	// A laptop that stopped in a window knew all the stamps so far. One that went on, in whatever log, has forgotten them.
	term, _ := x.ledger.termAt(index)
	stopped := other.reach[term] == index && x.ledger.Has(Position{index + 1, term})
	for cut, s := range x.pins {
		if p := x.ledger.pin(cut); p != nil && p.Index <= index && (p.End == 0 || index < p.End) {
			mark(s, stopped && other.knows(s))
		}
	}
	return newer
}

// restoredAt reports whether a numbering is that of the text at a Restore, which is the next entry and changes nothing.
func (x *side) restoredAt(s space) bool {
	term, _ := x.ledger.termAt(s.at + 1)
	return term == restoreTerm(s.position())
}

// knows reports whether the side has all the names of a pin: its numbering, and the stamps of the window after it.
func (x *side) knows(s space) bool { return x.names[s] != nil || slices.Contains(x.whole, s) }

// takeBase gives the side what an earlier state of its own log shows: the content and format of each character then.
func (x *side) takeBase(base *side, formats bool) {
	at := base.ledger.Position()
	whole, number := space{kind: numbers, of: at.Term, at: at.Index}, uint32(0)
	found := make([]bool, x.len())
	for s, list := range base.own {
		join(list, x.own[s], maxJoin, func(_ int, a, b span) {
			for k := range int(a.n) {
				if was, c := &base.chars[a.at+k], &x.chars[b.at+k]; !was.Dead {
					if c.Rune, found[b.at+k] = was.Rune, true; formats {
						c.Was = was.Format
					}
				}
			}
		})
	}
	for i := range found {
		if found[i] {
			number++
			x.names.add(span{space: whole, first: number, n: 1, at: i})
		}
	}
	if _, pinned := x.pins[base.ledger.Newest().Cut]; pinned {
		x.whole = append(x.whole, whole)
	}
}

// A clock holds, for some writers, a stamp up to which a log has had all their edits, or after which it has had none.
type clock map[uint64]text.Stamp

func (c clock) has(s text.Stamp) bool {
	last, ok := c[s.Replica]
	return ok && !later(s, last)
}

func (c clock) lacks(s text.Stamp) bool {
	last, ok := c[s.Replica]
	return ok && later(s, last)
}

func later(a, b text.Stamp) bool { return a.Cut > b.Cut || a.Cut == b.Cut && a.Tick > b.Tick }

// latest returns how far the log has each member's newest writer.
func (l *Ledger) latest() clock {
	c := clock{}
	for _, m := range l.Members {
		c[m.writer(m.Count)] = m.Last
	}
	return c
}

// within returns a clock that has the writers of which the other log holds all that this one does.
func (l *Ledger) within(other *Ledger) clock {
	c, written := clock{}, other.written()
	for _, m := range l.Members {
		for _, s := range m.stretches() {
			if s.Last <= written[s.Of] {
				c[s.Of] = m.Last
			}
		}
	}
	return c
}

// beyond returns, for those of this log's writers where it is known, the stamp after which the other log has nothing.
func (l *Ledger) beyond(other *Ledger, has reach) clock {
	c, written := clock{}, other.written()
	if l.shared(has) > l.shared(written) {
		return c // it has copies of this log, whose writers may have been forgotten before they could be claimed
	}
	for _, m := range l.Members {
		for _, w := range m.writers {
			switch {
			case other.forgot(m.ID, w.first) || has[w.replica] > written[w.replica]:
			case written[w.replica] > 0:
				c[w.replica] = other.member(m.ID).Last
			default:
				c[w.replica] = text.Stamp{}
			}
		}
	}
	return c
}

// forgot reports whether the log may have an item of a laptop's stream without remembering its writer.
func (l *Ledger) forgot(laptop, number uint64) bool {
	m := l.member(laptop)
	return len(m.writers) > 0 && number < m.writers[0].first || m.Count+1 < number && len(l.Members) > keptGone
}

// lastShared returns an index of this log after which the other surely has none of it. Both forget old terms.
func (l *Ledger) lastShared(other *Ledger, has reach) uint64 {
	shared := l.shared(has)
	for _, t := range l.terms {
		index := max(t.Index, shared+1)
		if term, _ := l.termAt(index); term != 0 && term == t.Term && index <= l.Index && other.Lacks(Position{index, term}) {
			return index - 1
		}
	}
	return l.Index
}
