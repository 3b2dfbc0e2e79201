package versions

import (
	"cmp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/align"
	"github.com/stetsync/stet/internal/wordbreak"
)

// A version has no ids of characters, so a comparison must work out which letters are which. All else follows from that: which
// paragraphs are one change, and what has moved. A plain diff is not enough, since it takes a word from wherever it fits:
//
//	the version   ¶The dog slept.¶The red fox
//	the present   ¶The grey fox                 "The" would be the dog's, and restoring the dog would undo "grey"
//
// So each block is first given its one counterpart, and in a table that is a matter of ids. Words pass between any others only
// as a split or a join would take them; see isCarried.

// inARow is how many words two texts do not share by chance, as in textdiff.Pair.
const inARow = 4

// A piece is some letters that two arranged texts share, within one stored block of each.
type piece struct {
	align.Match
	link
}

// A link is a block of the first text and one of the second.
type link struct{ i, j int }

// A matcher compares two texts in their stored orders, in which nothing has moved.
type matcher struct {
	texts  [2]*arranged
	starts [2][]int // of each stored block, and the end
	bags   [2]map[int]bag
	whole  [2]bag
}

// keptPieces returns the letters that two texts share, in order.
func keptPieces(a, b *arranged) (kept []piece) {
	m := matcher{texts: [2]*arranged{a, b}, bags: [2]map[int]bag{{}, {}}}
	for side, t := range m.texts {
		for at, r := range t.letters {
			if r == '\n' || at == 0 {
				m.starts[side] = append(m.starts[side], at)
			}
		}
		m.starts[side] = append(m.starts[side], len(t.letters))
	}
	plain := m.diff(align.Gap{A1: len(a.letters), B1: len(b.letters)})
	links := linksOf(plain)

	// Where the diff and the counterparts agree, there is nothing to choose.
	from, unsettled := link{}, []link(nil)
	settle := func(to link) {
		n := 0
		for n < len(plain) && (plain[n].i < to.i || plain[n].j < to.j) {
			n++
		}
		kept = append(kept, m.settle(m.between(from, to), plain[:n], unsettled)...)
		plain, unsettled = plain[n:], nil
	}
	for _, l := range m.counterparts(links) {
		n, isLink := slices.BinarySearchFunc(links, l, link.compare)
		if sharesABlock := func(n int) bool { return n >= 0 && n < len(links) && (links[n].i == l.i || links[n].j == l.j) }; !isLink || sharesABlock(n-1) || sharesABlock(n+1) {
			unsettled = append(unsettled, l)
			continue
		}
		settle(l)
		for ; len(plain) > 0 && plain[0].link == l; plain = plain[1:] {
			kept = append(kept, plain[0])
		}
		from = link{l.i + 1, l.j + 1}
	}
	settle(link{len(m.starts[0]) - 1, len(m.starts[1]) - 1})
	return kept
}

func (l link) compare(other link) int { return cmp.Or(l.i-other.i, l.j-other.j) }

func linksOf(pieces []piece) (links []link) {
	for _, p := range pieces {
		links = append(links, p.link)
	}
	return slices.Compact(links)
}

// between returns the letters of the blocks from one link up to another.
func (m *matcher) between(from, to link) align.Gap {
	return align.Gap{A0: m.starts[0][from.i], A1: m.starts[0][to.i], B0: m.starts[1][from.j], B1: m.starts[1][to.j]}
}

// diff compares some letters by words. It leaves out what two blocks share if that has no word.
func (m *matcher) diff(g align.Gap) (pieces []piece) {
	if g.A0 == g.A1 || g.B0 == g.B1 {
		return nil
	}
	words := func(s []rune) delta.Delta { // markers, like spaces, have no say in which words are paired
		return delta.Delta{{Insert: strings.ReplaceAll(string(s), "\n", " ")}}
	}
	a, b := m.texts[0].letters, m.texts[1].letters
	x, y, hasWord := g.A0, g.B0, map[link]bool{}
	for _, op := range append(delta.DiffWords(words(a[g.A0:g.A1]), words(b[g.B0:g.B1])), delta.Op{Retain: len(a)}) {
		x, y = x+op.Delete, y+utf8.RuneCountInString(op.Insert)
		for end := min(x+op.Retain, g.A1); x < end; {
			l := link{indexIn(m.starts[0], x), indexIn(m.starts[1], y)}
			n := min(end-x, m.starts[0][l.i+1]-x, m.starts[1][l.j+1]-y)
			pieces, hasWord[l] = append(pieces, piece{align.Match{A: x, B: y, N: n}, l}), hasWord[l] || hasAWord(a[x:x+n])
			x, y = x+n, y+n
		}
	}
	return slices.DeleteFunc(pieces, func(p piece) bool { return !hasWord[p.link] })
}

// indexIn returns that of the last of some rising starts which is not after a position.
func indexIn(starts []int, at int) int {
	i, _ := slices.BinarySearch(starts, at+1)
	return i - 1
}

func isOfAWord(r rune) bool     { return !unicode.IsSpace(r) && !unicode.IsPunct(r) }
func hasAWord(text []rune) bool { return slices.ContainsFunc(text, isOfAWord) }

// counterparts pairs blocks one to one. A block may be any of those between the ones that the diff gives to its neighbours.
func (m *matcher) counterparts(links []link) []link {
	var choices []link
	for n, l := range links {
		before, after := link{-1, -1}, link{len(m.starts[0]) - 1, len(m.starts[1]) - 1}
		if n > 0 {
			before = links[n-1]
		}
		if n+1 < len(links) {
			after = links[n+1]
		}
		for i := max(before.i, 0); i <= min(after.i, len(m.starts[0])-2); i++ {
			choices = append(choices, link{i, l.j})
		}
		for j := max(before.j, 0); j <= min(after.j, len(m.starts[1])-2); j++ {
			choices = append(choices, link{l.i, j})
		}
	}
	slices.SortFunc(choices, func(x, y link) int { return cmp.Or(x.i-y.i, y.j-x.j) }) // so that a chain has each block once
	likeness := map[link]int64{}
	choices = slices.DeleteFunc(slices.Compact(choices), func(l link) bool {
		if m.mayBeOne(l) {
			likeness[l] = m.likeness(l)
		}
		return likeness[l] == 0
	})
	return align.Chain(choices, func(l link) int { return l.j }, func(l link) int64 { return likeness[l] })
}

// mayBeOne reports whether two blocks are in the same cell, or both in none, as far as ids can tell.
func (m *matcher) mayBeOne(l link) bool {
	a, b := m.texts[0], m.texts[1]
	x, y := a.seatAt(m.starts[0][l.i]), b.seatAt(m.starts[1][l.j])
	return x.last() == y.last() || x.isInOwnTable(b.seating) || y.isInOwnTable(a.seating)
}

// likeness is 0 for blocks with no word in common. It rises steeply, so that no few chance likenesses outweigh a close one.
func (m *matcher) likeness(l link) int64 {
	const whole = 1 << 8
	x, y := m.bag(0, l.i), m.bag(1, l.j)
	if len(x.counts) > len(y.counts) {
		x, y = y, x
	}
	shared := 0
	for word, n := range x.counts {
		shared += min(n, y.counts[word])
	}
	if shared == 0 {
		return 0
	}
	share := int64(2*whole*shared/(x.size+y.size)) + 1
	return share * share * share * share
}

// A bag is the words of some text.
type bag struct {
	counts map[string]int
	size   int
}

func bagOf(text []rune) bag {
	b := bag{counts: map[string]int{}}
	for _, word := range wordsOf(text) {
		b.counts[word]++
		b.size++
	}
	return b
}

// wordsOf takes each letter for a word in the scripts that have no spaces.
func wordsOf(text []rune) (words []string) {
	isAlone := func(r rune) bool { return r >= utf8.RuneSelf && (wordbreak.IsUnspaced(r) || unicode.Is(unicode.So, r)) }
	for from, to := 0, 1; from < len(text); from, to = to, to+1 {
		if !isOfAWord(text[from]) {
			continue
		}
		for to < len(text) && isOfAWord(text[to]) && !isAlone(text[from]) && !isAlone(text[to]) {
			to++
		}
		words = append(words, string(text[from:to]))
	}
	return words
}

func (m *matcher) bag(side, block int) bag {
	b, known := m.bags[side][block]
	if !known {
		b = bagOf(m.texts[side].letters[m.starts[side][block]:m.starts[side][block+1]])
		m.bags[side][block] = b
	}
	return b
}

// settle chooses between the plain diff of some blocks, and one that compares each with its counterpart first. The plain one is
// better only if it is the simpler account, as it is where a paragraph was split.
func (m *matcher) settle(g align.Gap, plain []piece, counterparts []link) []piece {
	if len(plain)+len(counterparts) == 0 {
		return nil
	}
	var paired []piece
	rest := g
	for _, l := range counterparts {
		if own := m.diff(m.between(l, link{l.i + 1, l.j + 1})); len(own) > 0 {
			own = m.fromWordToWord(own)
			rest.A1, rest.B1 = own[0].A, own[0].B
			paired = append(append(paired, m.diff(rest)...), own...)
			last := own[len(own)-1]
			rest = align.Gap{A0: last.A + last.N, A1: g.A1, B0: last.B + last.N, B1: g.B1}
		}
	}
	paired, plain = m.believed(g, append(paired, m.diff(rest)...), counterparts), m.believed(g, plain, counterparts)
	if m.cost(g, plain) < m.cost(g, paired) {
		return plain
	}
	return paired
}

// cost counts the words that are deleted or typed around some pieces, and some more for each place where that is done.
func (m *matcher) cost(g align.Gap, pieces []piece) (sum int) {
	var matches []align.Match
	for _, p := range pieces {
		if m.words([]piece{p}) > 0 {
			matches = append(matches, p.Match)
		}
	}
	align.Each(g, matches, func(g align.Gap, _ align.Match) {
		for _, differs := range [][]rune{m.texts[0].letters[g.A0:g.A1], m.texts[1].letters[g.B0:g.B1]} {
			if n := len(wordsOf(differs)); n > 0 {
				sum += n + inARow
			}
		}
	})
	return sum
}

// fromWordToWord drops the spaces and stops that two blocks share before their first common word, and after their last.
func (m *matcher) fromWordToWord(pieces []piece) []piece {
	for m.words(pieces[:1]) == 0 {
		pieces = pieces[1:]
	}
	for m.words(pieces[len(pieces)-1:]) == 0 {
		pieces = pieces[:len(pieces)-1]
	}
	return pieces
}

func (m *matcher) words(pieces []piece) (n int) {
	for _, p := range pieces {
		n += len(wordsOf(m.texts[0].letters[p.A : p.A+p.N]))
	}
	return n
}

// believed leaves out what blocks share by chance.
func (m *matcher) believed(g align.Gap, pieces []piece, counterparts []link) []piece {
	believes := map[link]bool{}
	for _, l := range counterparts {
		believes[l] = true
	}
	worded := slices.DeleteFunc(slices.Clone(pieces), func(p piece) bool { return m.words([]piece{p}) == 0 })
	for n, p := range worded {
		around := g
		if n > 0 {
			around.A0, around.B0 = worded[n-1].A+worded[n-1].N, worded[n-1].B+worded[n-1].N
		}
		if n+1 < len(worded) {
			around.A1, around.B1 = worded[n+1].A, worded[n+1].B
		}
		believes[p.link] = believes[p.link] || m.mayBeOne(p.link) && m.isCarried(p, around)
	}
	return slices.DeleteFunc(slices.Clone(pieces), func(p piece) bool { return !believes[p.link] })
}

// isCarried reports whether a split or a join has taken some words to another block, given all that differs on either side of them.
// Those leave words as they were. A few from the middle of a block, or beside text that somebody has replaced, may as well have been typed.
func (m *matcher) isCarried(p piece, around align.Gap) bool {
	a, b := m.texts[0].letters, m.texts[1].letters
	words := wordsOf(a[p.A : p.A+p.N])
	own := m.between(p.link, link{p.i + 1, p.j + 1})
	// What differs in other blocks says nothing of words that start or end theirs in both texts.
	opens := !hasAWord(a[own.A0:p.A]) && !hasAWord(b[own.B0:p.B])
	closes := !hasAWord(a[p.A+p.N:own.A1]) && !hasAWord(b[p.B+p.N:own.B1])
	before := !opens && hasAWord(a[around.A0:p.A]) && hasAWord(b[around.B0:p.B])
	after := !closes && hasAWord(a[p.A+p.N:around.A1]) && hasAWord(b[p.B+p.N:around.B1])
	isAtAnEnd := around.A0 <= own.A0 && !hasAWord(a[own.A0:p.A]) || around.A1 >= own.A1 && !hasAWord(a[p.A+p.N:own.A1])
	isAll := around.B0 <= own.B0 && around.B1 >= own.B1 && !hasAWord(b[own.B0:p.B]) && !hasAWord(b[p.B+p.N:own.B1])
	return len(words) >= inARow || !before && !after && (isAtAnEnd || isAll) || !(before && after) && slices.ContainsFunc(words, m.isUnique)
}

// isUnique reports whether each text has a word only once.
func (m *matcher) isUnique(word string) bool {
	if m.whole[0].counts == nil {
		m.whole = [2]bag{bagOf(m.texts[0].letters), bagOf(m.texts[1].letters)}
	}
	return m.whole[0].counts[word] == 1 && m.whole[1].counts[word] == 1
}
