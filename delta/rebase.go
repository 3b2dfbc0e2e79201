package delta

import (
	"maps"
	"slices"
	"sync"
)

// Rebase takes a patch to base and returns it as it applies to theirs, a later document whose history is unknown.
// It guesses only at where things go: it inserts all that the patch does, and of what the patch deletes,
// only what theirs surely still has. It adds a space where words would otherwise run together.
func Rebase(base, patch, theirs Delta) Delta { return RebaseNamed(base, patch, theirs, nil, nil) }

// RebaseNamed is Rebase, but deletes no character in place of one with another name.
func RebaseNamed(base, patch, theirs Delta, inBase, inTheirs Names) Delta {
	return rebase(base, patch, theirs, inBase, inTheirs, true)
}

// rebase lets words join only if the patch may do that, and does it in base too.
func rebase(base, patch, theirs Delta, inBase, inTheirs Names, mayJoin bool) Delta {
	b, t := flatten(base), flatten(theirs)
	words := matchWords(b.text, t.text)
	sure := withOwnSpaces(b.text, t.text, trusted(b.text, t.text, words))
	surely, maybe := survivors(b.text, t.text, byNames(b.text, t.text, sure, inBase, inTheirs, false)), survivors(b.text, t.text, words)
	place := places(b.text, t.text, sure)
	spared := mayBeKept(b.text, t.text, patch, sure, withOwnSpaces(b.text, t.text, words)) // a twin may be beside an unsure match

	moved := sync.OnceValue(func() []int { return rarePlaces(b.text, t.text) })

	changes := map[int]Attributes{}
	out := splicer{text: t.text}
	at, inMine := 0, false // inMine: what the patch has made so far ends within a word
	for k, o := range patch {
		end, was := min(at+o.Len(), len(b.text)), out.at
		switch {
		case o.Insert != "":
			out.skipTo(place[at])
			out.insert(flatten(Delta{o}), inMine)
			inMine, end = out.word, at
		case o.Delete > 0:
			for i, to := range surely[at:end] {
				if to >= out.at && (!spared[at+i] || inBase.at(at+i) != Unnamed) {
					out.skipTo(to)
					out.delete()
					out.joins = false
				}
			}
		case at < end:
			inMine = inWord(b.text[end-1])
			for i := at; i < end && len(o.Attributes) > 0; i++ {
				to := surely[i]
				if to < 0 {
					to = maybe[i] // formatting a stray does little harm
				}
				if to < 0 {
					to = moved()[i] // two salvages may have put neighbours in another order
				}
				if to >= 0 {
					changes[to] = t.format[to].Diff(t.format[to].Apply(o.Attributes))
				}
			}
		}
		idle := o.Delete > 0 && out.at == was && k > 0 && patch[k-1].Retain > 0 // it says nothing of an earlier splice
		if at = end; o.Retain == 0 && !idle {
			out.joins = mayJoin && inMine && at < len(b.text) && inWord(b.text[at])
		}
	}
	out.skipTo(len(t.text))
	var marks Builder
	marked := 0
	for _, to := range slices.Sorted(maps.Keys(changes)) {
		marks.Retain(to-marked, nil).Retain(1, changes[to])
		marked = to + 1
	}
	return Compose(marks.Delta(), out.Delta())
}

// rarePlaces returns where in b each character of a is, if it is in one of their rare words, and otherwise -1.
func rarePlaces(a, b []rune) []int {
	rare := rareWords(a, b)
	starts := func(s []rune) map[string]int {
		found := map[string]int{}
		for i, j := 0, 0; i < len(s); i = j {
			for j++; splitsWord(s, j); {
				j++
			}
			if w := string(s[i:j]); rare[w] {
				found[w] = i
			}
		}
		return found
	}
	at, inB := slices.Repeat([]int{-1}, len(a)), starts(b)
	for w, from := range starts(a) {
		for i := range len([]rune(w)) {
			at[from+i] = inB[w] + i
		}
	}
	return at
}

// A splicer builds a patch to a text, and keeps apart the words that this brings together.
type splicer struct {
	Builder
	text    []rune
	at      int
	word    bool // the result so far ends within a word
	spliced bool // and not with the character before at
	joins   bool // the text from at on is meant to continue that word
}

func (s *splicer) skipTo(to int) {
	if to > s.at {
		if s.spliced && s.word && !s.joins && inWord(s.text[s.at]) {
			s.Insert(" ", nil)
		}
		s.Retain(to-s.at, nil)
		s.at, s.word, s.spliced = to, inWord(s.text[to-1]), false
	}
}

func (s *splicer) insert(f flat, joins bool) {
	if s.word && !joins && inWord(f.text[0]) {
		s.Insert(" ", nil)
	}
	f.insert(&s.Builder)
	s.word, s.spliced = inWord(f.text[len(f.text)-1]), true
}

func (s *splicer) delete() {
	s.Delete(1)
	s.at, s.spliced = s.at+1, true
}

// Restore returns a patch to theirs that remakes what turned base into mine, when theirs probably has some of that
// already. So it looks everywhere in theirs for what mine has added. With an empty base it removes only
// what mine is known to have seen.
//
// Text that the two have in different orders is added again unless a salvage is known to have chosen that order, since
// two writers may well use the same words.
func Restore(base, mine, theirs Delta, origins Origins) Delta {
	b, m := flatten(base), flatten(mine)
	var changes Builder
	old := make([]bool, len(m.text))
	older := veil(m.text, b.text, origins.newer)
	kept := withoutSlides(b.text, trusted(b.text, older, matchWords(b.text, older)))
	kept = withOwnSpaces(b.text, older, byNames(b.text, older, kept, origins.InBase, origins.InMine, false))
	around(gap{0, len(b.text), 0, len(m.text)}, kept, func(g gap, same match) {
		changes.Delete(g.a1 - g.a0)
		for i := range same.n {
			changes.Retain(1, b.format[same.a+i].Diff(*m.format[same.b+i]))
			old[same.b+i] = true
		}
	})
	had := withDelivered(b.text, m.text, kept, old, origins.Delivered)
	t := flatten(theirs)
	there, sole := stillThere(m.text, t.text, had), soleWords(m.text, t.text, had)
	first := without(t.text, findDeleted(m.text, t.text, had, origins))
	first = Compose(first, rebase(base, changes.Delta(), Compose(theirs, first), origins.InBase, origins.InTheirs.After(first), false))
	origins.Theirs, origins.Seen, origins.InTheirs = origins.Theirs.After(first), marksAfter(origins.Seen, first), origins.InTheirs.After(first)
	return Compose(first, addMissing(m, flatten(Compose(theirs, first)), old, had, there, sole, origins))
}

// addMissing returns a patch to t that adds the text of m which it neither has nor had, and the formats of what is not
// old. Text next to a word that t has in another order goes to that word, so that m's sentences stay whole.
func addMissing(m, t flat, old, had, there []bool, sole map[string]int, origins Origins) Delta {
	type piece struct {
		from, to, at int
		strays       bool // it leaves the order of m, and so is a layer of its own
	}
	var pieces []piece
	words := matchWords(m.text, t.text)
	known := withOverlaps(m.text, t.text, withRareRuns(m.text, t.text, trusted(m.text, t.text, words), words))
	known = withoutCoincidences(m.text, t.text, known, had, origins)
	known = withOwnSpaces(m.text, t.text, withoutTwins(m.text, t.text, withoutFragments(m.text, t.text, known, had), had, origins))
	known = byNames(m.text, t.text, known, origins.InMine, origins.InTheirs, true)
	doubtMispaired(m.text, t.text, known, old, had, there, origins)
	elsewhere, inM := crossed(m.text, t.text, known, origins), origins.Mine
	findSole(m.text, t.text, known, had, sole, elsewhere)
	for i, to := range elsewhere {
		if to >= 0 && !mayStandFor(origins.InTheirs.at(to), origins.InMine.at(i)) {
			elsewhere[i] = -1
		}
	}
	lacks := func(i int) bool { return !had[i] && elsewhere[i] < 0 }
	around(gap{0, len(m.text), 0, len(t.text)}, known, func(g gap, _ match) {
		for i, j := g.a0, g.a0; i < g.a1; i = j {
			for j < g.a1 && lacks(j) == lacks(i) {
				j++
			}
			switch {
			case !lacks(i):
			case i > g.a0 && elsewhere[i-1] >= 0:
				pieces = append(pieces, piece{i, j, elsewhere[i-1] + 1, true})
			case j < g.a1 && elsewhere[j] >= 0:
				pieces = append(pieces, piece{i, j, elsewhere[j], true})
			default:
				pieces = append(pieces, piece{i, j, between(t.text, g.b0, g.b1), false})
			}
		}
	})
	slices.SortStableFunc(pieces, func(a, b piece) int { return a.at - b.at })
	out := splicer{text: t.text}
	for _, p := range pieces {
		out.skipTo(p.at)
		added := m.slice(p.from, p.to)
		if p.strays || len(inM) > 0 {
			var b Builder
			added.insert(&b)
			seams := inM[min(p.from, len(inM)):min(p.to, len(inM))]
			if p.strays {
				seams = slices.Clone(seams)
				seams = append(seams, make(Seams, p.to-p.from-len(seams))...)
				for i := range seams {
					seams[i].Layer += uint64(p.to) << 32
				}
			}
			added = flatten(seams.Layered(b.Delta()))
		}
		out.insert(added, splitsWord(m.text, p.from))
		out.joins = splitsWord(m.text, p.to)
	}
	out.skipTo(len(t.text))

	formats := make([]Attributes, len(t.text))
	for i, to := range survivors(m.text, t.text, known)[:len(m.text)] {
		if to = max(to, elsewhere[i]); to >= 0 && !old[i] {
			formats[to] = m.format[i].without(*t.format[to])
		}
	}
	var marks Builder
	for _, f := range formats {
		marks.Retain(1, f)
	}
	return Compose(marks.Delta(), out.Delta())
}

// withOwnSpaces unmatches the space after words that replace others. A word that borrowed it would lose it to whoever
// deletes the other word.
func withOwnSpaces(a, b []rune, ms []match) (out []match) {
	around(gap{0, len(a), 0, len(b)}, ms, func(g gap, m match) {
		if m.n > 0 && a[m.a] == ' ' && g.a0 < g.a1 && g.b0 < g.b1 && !splitsWord(a, g.a0) && !splitsWord(b, g.b0) {
			m = match{m.a + 1, m.b + 1, m.n - 1}
		}
		out = addMatch(out, m)
	})
	return out
}

// between returns the end of a range at which to put other text: the last, unless only the first follows a space.
func between(s []rune, from, to int) int {
	if to > from && inWord(s[to-1]) && (from == 0 || !inWord(s[from-1])) {
		return from
	}
	return to
}

// places returns where in b to put what is typed at each position of a: beside a neighbour that is still there, or
// else at one end of what has replaced them.
func places(a, b []rune, ms []match) []int {
	place := make([]int, len(a)+1)
	around(gap{0, len(a), 0, len(b)}, ms, func(g gap, m match) {
		x, y := a[g.a0:g.a1], b[g.b0:g.b1]
		head, tail := ends(x, y)
		if head+tail < min(len(x), len(y)) {
			head, tail = 0, 0 // only if one is the other with more letters are they the same word
		}
		for i := range len(x) + 1 {
			switch {
			case i <= head && (i > 0 || g.a0 > 0 || len(x) > 0):
				place[g.a0+i] = g.b0 + i
			case len(x)-i <= tail && (i < len(x) || m.n > 0):
				place[g.a0+i] = g.b1 - (len(x) - i)
			default:
				place[g.a0+i] = between(b, g.b0+head, g.b1-tail)
			}
		}
		for i := 1; i <= m.n; i++ {
			place[m.a+i] = m.b + i
		}
	})
	return place
}
