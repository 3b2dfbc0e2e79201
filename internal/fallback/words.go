package fallback

import (
	"slices"
	"sort"
	"unicode"

	"github.com/stetsync/stet/internal/wordbreak"
)

// Where nothing is known of a character's age, words are compared. Three in a row that each version has just once are the same
// three, wherever they stand, and so is all that reads alike on either side of them:
//
//	base   The minister was guilty of the theft.
//	mine   The old minister was guilty of it.
//	       ^^^     ^^^^^^^^^^^^^^^^^^^^^^^  ^
//
// So a word is never kept by itself, only because a new sentence happens to have it too. Nor is one that could be either of two.

// A token is a word, or one other character. An empty one ends each paragraph.
type token struct {
	at, n int
	id    rune // the same for equal tokens
	kind  tokenKind
}

type tokenKind uint8

const (
	edge tokenKind = iota // of a paragraph; it counts as a word in a phrase
	word
	punctuation
	space
)

// A side is one version's tokens.
type side struct {
	tokens  []token
	partner []int // for each token, its index in the other version, or else unmatched or spoken for
}

// spokenFor is the partner of a token that can have none.
const spokenFor = -2

// tokenize divides a text. Characters that differ in their class are never in one token.
func (n *interner) tokenize(letters []rune, class func(at int) int) (s side) {
	for at := 0; at < len(letters); {
		end := at + 1
		for wordbreak.Joins(letters[at]) && end < len(letters) && wordbreak.Joins(letters[end]) && class(end) == class(at) {
			end++
		}
		t := token{at, end - at, n.number([]byte(string(letters[at:end]))), word}
		if r := letters[at]; unicode.IsPunct(r) {
			t.kind = punctuation
		} else if r == '\n' {
			t.kind = edge
		} else if unicode.IsSpace(r) {
			t.kind = space
		}
		s.tokens = append(s.tokens, t)
		if at = end; at == len(letters) || letters[at] == '\n' {
			s.tokens = append(s.tokens, token{at: at})
		}
	}
	s.partner = slices.Repeat([]int{unmatched}, len(s.tokens))
	return s
}

// A phrase is the ids of three words in a row, within one paragraph.
type phrase [3]rune

// phrases returns the first token and the last of each phrase that has no partner yet. They are equal to unmatched
// if it occurs twice.
func (s side) phrases() map[phrase]pair {
	found := map[phrase]pair{}
	var window []int
	for i, t := range s.tokens {
		if s.partner[i] != unmatched || i > 0 && s.tokens[i-1].n == 0 {
			window = nil
		}
		if s.partner[i] != unmatched || t.kind > word {
			continue
		}
		if window = append(window, i); len(window) < len(phrase{}) {
			continue
		}
		var p phrase
		for k, index := range window {
			p[k] = s.tokens[index].id
		}
		place := pair{window[0], i}
		if _, twice := found[p]; twice {
			place = pair{unmatched, unmatched}
		}
		found[p], window = place, window[1:]
	}
	return found
}

// A pairing is of the tokens of the base, which are a, with those of mine, which are b.
type pairing struct{ base, mine side }

func (w pairing) mayPair(p pair) bool {
	return min(p.a, p.b) >= 0 && p.a < len(w.base.tokens) && p.b < len(w.mine.tokens) &&
		w.base.partner[p.a] == unmatched && w.mine.partner[p.b] == unmatched && w.base.tokens[p.a].id == w.mine.tokens[p.b].id
}

// settle pairs the tokens that have been claimed for just one partner. The others are twins, and get none.
func (w pairing) settle(claims []pair) {
	claim := func(partner *int, other int) {
		if *partner != unmatched && *partner != other {
			other = spokenFor
		}
		*partner = other
	}
	for _, p := range claims {
		claim(&w.base.partner[p.a], p.b)
		claim(&w.mine.partner[p.b], p.a)
	}
	for _, p := range claims {
		if w.base.partner[p.a] != p.b || w.mine.partner[p.b] != p.a {
			w.base.partner[p.a], w.mine.partner[p.b] = spokenFor, spokenFor
		}
	}
}

// sharedPhrases claims those that each version has once.
func (w pairing) sharedPhrases() (claims []pair) {
	inBase := w.base.phrases()
	for words, mine := range w.mine.phrases() {
		if base, ok := inBase[words]; ok {
			for p := (pair{base.a, mine.a}); p.b <= mine.b && w.mayPair(p); p = (pair{p.a + 1, p.b + 1}) {
				claims = append(claims, p)
			}
		}
	}
	return claims
}

// spread claims what reads alike from a pair on, in one direction, for as long as it passes a test.
func (w pairing) spread(claims []pair, p pair, step int, goesOn func(token) bool) []pair {
	for p = (pair{p.a + step, p.b + step}); w.mayPair(p) && goesOn(w.mine.tokens[p.b]); p = (pair{p.a + step, p.b + step}) {
		claims = append(claims, p)
	}
	return claims
}

// equalNeighbours spreads from each pair, within its paragraph. It leaves out a space at which that ends. If the passage has been moved,
// the space may belong to either side, and a co-editor who deleted it with the other would join two words.
func (w pairing) equalNeighbours(goesOn func(token) bool) (claims []pair) {
	spread := func(from pair, step int) {
		n := len(claims)
		claims = w.spread(claims, from, step, func(t token) bool { return t.n > 0 && goesOn(t) })
		if last := len(claims) - 1; last >= n && w.mine.tokens[claims[last].b].kind == space {
			claims = claims[:last]
		}
	}
	for b, a := range w.mine.partner {
		if a >= 0 {
			spread(pair{a, b}, -1)
		}
		if a >= 0 && w.mine.tokens[b].n > 0 {
			spread(pair{a, b}, 1)
		}
	}
	return claims
}

// equalEdges spreads into each stretch that has the same pair before it in both versions, and the same after it.
func (w pairing) equalEdges() (claims []pair) {
	always := func(token) bool { return true }
	next := func(s side, i int) int {
		for i++; i < len(s.partner) && s.partner[i] < 0; i++ {
		}
		return i
	}
	for b := 0; b < len(w.mine.tokens); b = next(w.mine, b) {
		from := pair{w.mine.partner[b], b}
		to := pair{next(w.base, from.a), next(w.mine, b)}
		if to == (pair{len(w.base.tokens), len(w.mine.tokens)}) || to.b < len(w.mine.tokens) && w.mine.partner[to.b] == to.a {
			claims = w.spread(w.spread(claims, from, 1, always), to, -1, always)
		}
	}
	return claims
}

// doubtTwins takes its partner from each word that the stretch of pairs on either side could have gone on to have instead. If
// "no, no, not" has become "no, not", three words in a row may have said which "no" is left, but they cannot know.
func (w pairing) doubtTwins() {
	var firsts, lasts []pair // of each stretch
	for b, a := range w.mine.partner {
		if n := len(lasts); n > 0 && lasts[n-1] == (pair{a - 1, b - 1}) {
			lasts[n-1] = pair{a, b}
		} else if a >= 0 {
			firsts, lasts = append(firsts, pair{a, b}), append(lasts, pair{a, b})
		}
	}
	goOn := func(p pair, step, n int) {
		for range n {
			if p = (pair{p.a + step, p.b + step}); p.a < 0 || p.a == len(w.base.tokens) || w.base.tokens[p.a].id != w.mine.tokens[p.b].id {
				return
			}
			if rival := w.base.partner[p.a]; w.mine.tokens[p.b].kind == word {
				if w.mine.partner[p.b] = spokenFor; rival >= 0 {
					w.mine.partner[rival] = spokenFor
				}
			}
		}
	}
	for i := 1; i < len(firsts); i++ {
		goOn(lasts[i-1], 1, lasts[i].b-lasts[i-1].b)
		goOn(firsts[i], -1, firsts[i].b-firsts[i-1].b)
	}
}

// traceWords fills in the sources of untraced characters.
func traceWords(base, mine string, sources []int) {
	if !slices.Contains(sources, untraced) {
		return
	}
	letters := []rune("\n" + base)
	distances := make([]int, len(letters)) // positive for a traced character, and the same throughout a piece
	distance := func(at int) int {
		if sources[at] < 0 {
			return sources[at]
		}
		return len(letters) + at - sources[at]
	}
	for at, source := range sources {
		if source >= 0 {
			distances[source] = distance(at)
		}
	}
	var table interner
	w := pairing{table.tokenize(letters, func(at int) int { return distances[at] }), table.tokenize([]rune("\n"+mine), distance)}

	for b, t := range w.mine.tokens {
		switch {
		case t.n == 0 || sources[t.at] == untraced:
		case sources[t.at] < 0:
			w.mine.partner[b] = spokenFor
		default:
			a := sort.Search(len(w.base.tokens), func(a int) bool { return w.base.tokens[a].at+w.base.tokens[a].n > sources[t.at] })
			w.base.partner[a], w.mine.partner[b] = b, a
		}
	}

	w.settle(w.sharedPhrases())
	w.settle(w.equalNeighbours(func(t token) bool { return t.kind == punctuation })) // that belongs to its word
	w.settle(w.equalNeighbours(func(token) bool { return true }))
	w.settle(w.equalEdges())
	w.doubtTwins()
	for b, t := range w.mine.tokens {
		for i := 0; i < t.n && w.mine.partner[b] >= 0; i++ {
			sources[t.at+i] = w.base.tokens[w.mine.partner[b]].at + i
		}
	}
}
