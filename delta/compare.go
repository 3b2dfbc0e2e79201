package delta

import (
	"slices"
	"sync"
	"unicode"
)

// compare finds more twins by how the texts read, in each gap between those that are known. What the other side has had
// goes first, or a paste could take the place of what it was copied from.
func compare(mine, theirs []Char) {
	had := func(c *Char) bool { return c.Twin == 0 && c.Kin == Had }
	unsure := func(c *Char) bool { return c.Twin == 0 && (c.Kin == Unknown || c.Kin == Copied) }
	either := func(c *Char) bool { return had(c) || unsure(c) }
	for _, may := range [][2]func(*Char) bool{{had, either}, {unsure, had}, {unsure, unsure}} {
		around(gap{0, len(mine), 0, len(theirs)}, inOrder(mine, func(*Char) bool { return true }), func(g gap, _ match) {
			if a, b := candidates(mine, g.a0, g.a1, may[0]), candidates(theirs, g.b0, g.b1, may[1]); len(a.at) > 0 && len(b.at) > 0 {
				a.compare(b, [2]bool{g.a0 == 0, g.a1 == len(mine)})
			}
		})
	}
	compareInAnyOrder(mine, theirs)
}

// compareInAnyOrder finds the copies that two salvages have put in different orders, by a phrase or a long word that
// each whole text has only once.
func compareInAnyOrder(mine, theirs []Char) {
	free := func(c Char) bool { return c.Twin == 0 && !c.Dead && (c.Kin == Unknown || c.Kin == Copied) }
	copied := func(c Char) bool { return free(c) && c.Kin == Copied }
	if !(slices.ContainsFunc(mine, copied) && slices.ContainsFunc(theirs, free) || slices.ContainsFunc(mine, free) && slices.ContainsFunc(theirs, copied)) {
		return
	}
	shown := func(c *Char) bool { return !c.Dead }
	a, b := candidates(mine, 0, len(mine), shown), candidates(theirs, 0, len(theirs), shown)
	for _, each := range []func([]rune, func(i, j int)){eachPhrase, eachLongWord} {
		for _, x := range onceInEach(a.text, b.text, each) {
			fits := true
			for k := range x.n {
				m, t := a.char(x.a+k), b.char(x.b+k)
				fits = fits && (free(*m) && free(*t) && (copied(*m) || copied(*t)) || m.twin() == b.at[x.b+k] || m.Rune == ' ')
			}
			a.pair(b, []match{x}, func(_, _ int, m, t *Char) bool { return fits && free(*m) && free(*t) })
		}
	}
}

// inOrder returns as many of some twins as the two versions have in the same order.
func inOrder(mine []Char, counts func(*Char) bool) (ms []match) {
	var all []match
	for i := range mine {
		if mine[i].Twin != 0 && counts(&mine[i]) {
			all = append(all, match{i, mine[i].twin(), 1})
		}
	}
	for _, m := range longestChain(all) {
		ms = addMatch(ms, m)
	}
	return ms
}

// A passage is some of the characters in one gap.
type passage struct {
	all  []Char
	at   []int // or -1, for a sign that keeps two words apart
	text []rune
}

func candidates(all []Char, from, to int, may func(*Char) bool) passage {
	p := passage{all: all}
	skipped := false
	for i := from; i < to; i++ {
		switch c := &all[i]; {
		case c.Rune == Erased:
		case !may(c):
			skipped = skipped || !c.Dead && !inWord(c.Rune)
		default:
			if n := len(p.text); skipped && n > 0 && inWord(p.text[n-1]) && inWord(c.Rune) {
				p.at, p.text = append(p.at, -1), append(p.text, unicode.MaxRune)
			}
			p.at, p.text, skipped = append(p.at, i), append(p.text, c.Rune), false
		}
	}
	return p
}

func (p passage) char(i int) *Char {
	if p.at[i] < 0 {
		return &Char{Kin: Never, Twin: -1}
	}
	return &p.all[p.at[i]]
}

func (p passage) has(k Kinship) bool {
	return slices.ContainsFunc(p.at, func(i int) bool { return i >= 0 && p.all[i].Kin == k })
}

// pair makes twins of the matched characters that are free, if they may be.
func (p passage) pair(q passage, ms []match, may func(i, j int, m, t *Char) bool) {
	for _, x := range ms {
		for i, j := x.a, x.b; i < x.a+x.n; i, j = i+1, j+1 {
			if m, t := p.char(i), q.char(j); m.Twin == 0 && t.Twin == 0 && may(i, j, m, t) {
				m.Twin, t.Twin, m.Guessed = int32(q.at[j]+1), int32(p.at[i]+1), true
			}
		}
	}
}

// compare pairs a passage of mine with one of theirs. How good a match must be depends on what a wrong one would cost.
// Edges says whether they start and end the texts.
func (p passage) compare(q passage, edges [2]bool) {
	a, b := p.text, q.text
	words := matchWords(a, b)
	sure := withOwnSpaces(a, b, withoutFragments(a, b, trusted(a, b, words)))
	spared := sync.OnceValue(func() []bool {
		deleted := make([]bool, len(a))
		for i := range deleted {
			deleted[i] = p.char(i).Dead
		}
		kept := mayBeKept(a, b, deleted, sure, withOwnSpaces(a, b, words)) // a twin may be beside an unsure match
		mayBeNew(a, b, deleted, sure, kept)
		return kept
	})
	near, beyondDoubt := nearChanges(a, b, sure), survivors(a, b, withoutCoincidences(a, b, sure, edges))
	distinct := sync.OnceValue(func() []int { return survivors(a, b, beyondChanceOnly(a, b, sure)) })
	deletes := q.has(Had) // so what is taken for a twin by mistake may leave the real one to be deleted
	p.pair(q, sure, func(i, j int, m, t *Char) bool {
		switch {
		case m.Dead:
			return t.Dead || !spared()[i]
		case t.Kin == Had && t.Dead:
			return !near[j]
		case t.Kin == Had:
			m.renewed = near[j]
			return true
		}
		if m.Kin != Had && (m.Kin == Copied || t.Kin == Copied) {
			return distinct()[i] == j
		}
		return beyondDoubt[i] == j || m.Kin == Had && !deletes
	})
	p.pair(q, withRareRuns(a, b, sure, words), func(i, j int, m, t *Char) bool {
		return !m.Dead && !t.Dead && t.Kin != Had && m.Kin == Had && !deletes
	})

	// What theirs has had is not added anyway. Its twin only gets its format, and shows where its neighbours go.
	harmless := func(i, _ int, m, t *Char) bool { return m.Kin == Had && t.Kin < Had && !m.Dead && !t.Dead }
	if p.has(Had) && !deletes {
		p.pair(q, withOverlaps(a, b, sure), harmless)
		p.pair(q, onceInEach(a, b, eachLongWord), harmless)
		p.pair(q, words, func(i, j int, m, t *Char) bool { return harmless(i, j, m, t) && !m.Was.Equal(*m.Format) })
	}
}

// keepWhatIsInDoubt adds after all what theirs seems to have deleted, if it may be among what theirs is about to lose,
// or to let stand for another. Only known twins keep the two apart, since a comparison can be wrong at any length.
func keepWhatIsInDoubt(mine, theirs []Char) {
	unclaimed := func(t *Char) bool {
		return !t.Dead && t.Kin == Had && (t.Twin == 0 || mine[t.twin()].Guessed && mine[t.twin()].Kin != Had)
	}
	anywhere := map[string]bool{} // two salvages can put a word far apart
	region := func(g gap) {
		lost, gone := map[string]bool{}, map[string]bool{}
		eachShownWord(theirs[g.b0:g.b1], func(word string, chars []*Char) {
			if slices.ContainsFunc(chars, unclaimed) {
				lost[word] = true
			} else if slices.ContainsFunc(chars, func(t *Char) bool { return !t.Dead && t.Kin == Gone }) {
				gone[word] = true
			}
		})
		doubt := false
		eachShownWord(mine[g.a0:g.a1], func(word string, chars []*Char) {
			doubt = (lost[word] || anywhere[word] || gone[word] && chars[0].Kin == Had) && word != " " || doubt && word == " "
			for _, m := range chars {
				if m.Twin == 0 && (m.Kin == Had && len(lost) > 0 || m.Kin >= Had && doubt) {
					m.Kin = Unknown
				}
			}
		})
	}
	if !slices.ContainsFunc(mine, func(m Char) bool { return !m.Dead && m.Twin == 0 && m.Kin >= Had }) {
		return
	}
	eachShownWord(theirs, func(word string, chars []*Char) {
		if t := chars[0]; len(chars) > shortWord && !t.Dead && t.Twin == 0 && t.Kin == Had {
			anywhere[word] = true
		}
	})
	var g gap
	for _, m := range inOrder(mine, func(m *Char) bool { return !m.Guessed }) {
		if m.n >= beyondChance { // or a salvage may have put something on the other side of it
			region(gap{g.a0, m.a, g.b0, m.b})
			g.a0, g.b0 = m.a+m.n, m.b+m.n
		}
	}
	region(gap{g.a0, len(mine), g.b0, len(theirs)})
}

// eachShownWord is eachWord for the characters whose content is known.
func eachShownWord(chars []Char, f func(word string, chars []*Char)) {
	var text []rune
	var known []*Char
	for i := range chars {
		if c := &chars[i]; c.Rune != Erased {
			text, known = append(text, c.Rune), append(known, c)
		}
	}
	eachWord(text, func(i, j int) { f(string(text[i:j]), known[i:j]) })
}
