package textdiff

import (
	"slices"
	"strings"

	"github.com/stetsync/stet/internal/wordbreak"
)

// An Item is one of a list that is compared with another: a block, a table's row or column, or a footnote.
type Item struct {
	Kind   string   // only items of one kind are paired
	Labels []string // which say for a fact what it is; the parts of a split item share them, and a joined one has several
	Names  []string // the surest first; one that no other item has says what it is, and "" is none
	Text   string
	Gist   string // the text without the numbers that change when another item is added before it

	prose  bool   // it can be split and joined
	opens  bool   // it belongs with the items after it, as a heading does
	counts bool   // its name is only its place in a series, as "3" is in a table of 1, 2, 3
	table  *table // that a row is in
	whole  string // stands for all of that table's text, and the row's place in it
}

// A Span is from one index or position up to another.
type Span struct{ Start, End int }

// A Match says that some neighbouring items of one list have become some of the other. Mostly that is one of each.
type Match struct {
	A, B  Span
	Moved bool // those that have not are in the same order in both lists
}

// Pair finds which items of b those of a have become, in the order of a. It weighs nothing. Each of these rules pairs
// what those before it have left:
//
//  1. a label;
//  2. a name, or a passage of four words, that only one item of each list has;
//  3. a section in which nothing else differs;
//  4. between two pairs, a name that is alone there, or else the place, if as many items stand there as before.
//
// Whatever is left is paired as well as can be, and is in doubt. So is an item of which two rules say different things.
func Pair(a, b []Item) (matches []Match, doubtful []bool) {
	p := pairing{a: a, b: b, ofA: make([]*Match, len(a)), ofB: make([]*Match, len(b)), doubtful: make([]bool, len(a))}
	inA, inB := indexes(Span{0, len(a)}), indexes(Span{0, len(b)})
	found := p.byLabels(inA, inB)
	p.labelled = len(found) > 0
	byLabel := slices.Clone(p.ofA)
	found = append(found, p.byNames(inA, inB)...)
	texts := holders(a, inA, func(it Item) []string { return []string{it.Text} })
	withoutTwins := slices.DeleteFunc(free(p.ofA, inA), func(i int) bool { return texts[a[i].Text] == several })
	found = append(found, p.byTies(withoutTwins, free(p.ofB, inB), passagesOf)...)
	found = append(found, p.bySections()...)
	known := slices.Clone(p.ofA)
	p.around(found, inA, inB, false, 0)
	p.pairLeftOver(free(p.ofA, inA), free(p.ofB, inB))
	p.doubtLostLabels(byLabel)
	p.doubtCopies()
	p.doubtNamelessSections(known)
	p.doubtGone()
	for i, m := range p.ofA {
		if m != nil && m.A.Start == i {
			matches = append(matches, *m)
		}
	}
	return matches, p.doubtful
}

type pairing struct {
	a, b     []Item
	ofA, ofB []*Match
	doubtful []bool // of a
	labelled bool   // b has kept some labels, so an item that has lost its own has probably gone
}

func (p *pairing) hadLabel(i int) bool { return p.labelled && len(p.a[i].Labels) > 0 }

func indexes(s Span) (all []int) {
	for i := s.Start; i < s.End; i++ {
		all = append(all, i)
	}
	return all
}

func free(of []*Match, among []int) []int {
	return slices.DeleteFunc(slices.Clone(among), func(i int) bool { return of[i] != nil })
}

func (p *pairing) join(m *Match, inDoubt bool) *Match {
	for i := m.A.Start; i < m.A.End; i++ {
		p.ofA[i], p.doubtful[i] = m, p.doubtful[i] || inDoubt
	}
	for j := m.B.Start; j < m.B.End; j++ {
		p.ofB[j] = m
	}
	return m
}

func (p *pairing) pair(i, j int, inDoubt bool) *Match {
	return p.join(&Match{A: Span{i, i + 1}, B: Span{j, j + 1}}, inDoubt)
}

const several = -1

// holders maps each key of some items to the one that has it, or to several.
func holders(all []Item, among []int, keys func(Item) []string) map[string]int {
	found := map[string]int{}
	for _, i := range among {
		for _, key := range keys(all[i]) {
			if holder, seen := found[key]; !seen {
				found[key] = i
			} else if holder != i {
				found[key] = several
			}
		}
	}
	return found
}

// eachSole calls f, in the order of a, for each two items of one kind that alone have some key.
func (p *pairing) eachSole(inA, inB []int, keys func(Item) []string, f func(i, j int)) {
	ofA, ofB := holders(p.a, inA, keys), holders(p.b, inB, keys)
	for _, i := range inA {
		for _, key := range keys(p.a[i]) {
			if j, ok := ofB[key]; ok && key != "" && j != several && ofA[key] == i && p.a[i].Kind == p.b[j].Kind {
				f(i, j)
			}
		}
	}
}

// byKey pairs the free items that alone have a key.
func (p *pairing) byKey(inA, inB []int, key func(Item) string, inDoubt bool) (found []*Match) {
	p.eachSole(inA, inB, func(it Item) []string { return []string{key(it)} }, func(i, j int) {
		if p.ofA[i] == nil && p.ofB[j] == nil {
			found = append(found, p.pair(i, j, inDoubt))
		}
	})
	return found
}

func (p *pairing) byNames(inA, inB []int) (found []*Match) {
	named, ranks := map[*Match]bool{}, 0
	for _, i := range inA {
		ranks = max(ranks, len(p.a[i].Names))
	}
	for rank := range ranks {
		name := func(it Item) []string { return it.Names[min(rank, len(it.Names)):min(rank+1, len(it.Names))] }
		p.eachSole(inA, inB, name, func(i, j int) {
			switch x, y := p.ofA[i], p.ofB[j]; {
			case p.a[i].counts && p.b[j].counts:
			case x == nil && y == nil:
				found = append(found, p.pair(i, j, false))
				named[p.ofA[i]] = true
			case x != y && (x == nil || named[x]) && (y == nil || named[y]): // two names disagree
				p.doubtful[i] = true
				if y != nil {
					p.doubtful[y.A.Start] = true
				}
			}
		})
	}
	return found
}

func (p *pairing) byLabels(inA, inB []int) []*Match {
	holding := map[string][]int{}
	for _, j := range inB {
		for _, label := range p.b[j].Labels {
			holding[label] = append(holding[label], j)
		}
	}
	var links [][2]int
	for _, i := range inA {
		for _, label := range p.a[i].Labels {
			for _, j := range holding[label] {
				links = append(links, [2]int{i, j})
			}
			if len(holding[label]) > 1 { // the first has tied them together
				holding[label] = holding[label][:1]
			}
		}
	}
	found := p.connect(links)
	for _, link := range links {
		p.doubtful[link[0]] = p.ofA[link[0]] == nil
	}
	for _, m := range found {
		p.join(m, hasCopies(p.b[m.B.Start:m.B.End]))
	}
	return found
}

// hasCopies reports whether some items that share a label may be copies of each other, and not the parts of one.
func hasCopies(all []Item) bool {
	if len(all) < 2 {
		return false
	}
	among := indexes(Span{0, len(all)})
	for _, keys := range []func(Item) []string{passagesOf, func(it Item) []string { return []string{it.Text} }} {
		for key, holder := range holders(all, among, keys) {
			if holder == several && key != "" {
				return true
			}
		}
	}
	return false
}

// byTies pairs the items that alone have some words. Those of a row do not say for sure which it is.
func (p *pairing) byTies(inA, inB []int, ties func(Item) []string) []*Match {
	var links [][2]int
	p.eachSole(inA, inB, ties, func(i, j int) { links = append(links, [2]int{i, j}) })
	found := p.connect(links)
	for _, m := range found {
		p.join(m, !p.a[m.A.Start].prose)
	}
	return found
}

// connect matches each set of items that some links tie together, if it is one on each side, or only neighbouring prose.
func (p *pairing) connect(links [][2]int) (found []*Match) {
	parent := map[int]int{} // by an index of a, or the complement of one of b
	root := func(node int) int {
		for next, ok := parent[node]; ok && next != node; next, ok = parent[node] {
			parent[node], node = parent[next], next
		}
		parent[node] = node
		return node
	}
	for _, link := range links {
		parent[root(^link[1])] = root(link[0])
	}
	sets := map[int]*Match{}
	for _, link := range links {
		i, j := link[0], link[1]
		m := sets[root(i)]
		if m == nil {
			m = &Match{A: Span{i, i}, B: Span{j, j}}
			sets[root(i)], found = m, append(found, m)
		}
		m.A, m.B = Span{min(m.A.Start, i), max(m.A.End, i+1)}, Span{min(m.B.Start, j), max(m.B.End, j+1)}
	}
	return slices.DeleteFunc(found, func(m *Match) bool {
		alone := m.A.End-m.A.Start == 1 && m.B.End-m.B.Start == 1 && p.a[m.A.Start].Kind == p.b[m.B.Start].Kind
		fits := func(it Item, taken *Match, node int) bool {
			_, tied := parent[node]
			return taken == nil && (alone || it.prose) && (!tied || sets[root(node)] == m)
		}
		for i := m.A.Start; i < m.A.End; i++ {
			if !fits(p.a[i], p.ofA[i], i) {
				return true
			}
		}
		for j := m.B.Start; j < m.B.End; j++ {
			if !fits(p.b[j], p.ofB[j], ^j) {
				return true
			}
		}
		p.join(m, false)
		return false
	})
}

func wordsIn(text string) []string {
	return strings.FieldsFunc(text, func(r rune) bool { return !wordbreak.IsLetter(r) })
}

// passagesOf returns each four words in a row of some prose. In a script without spaces, a clause counts as a passage.
func passagesOf(it Item) (passages []string) {
	const length, clause = 4, 24 // in words, and in bytes
	if !it.prose {
		return nil
	}
	words := wordsIn(it.Text)
	for i, word := range words {
		if i+length <= len(words) {
			passages = append(passages, strings.Join(words[i:i+length], " "))
		}
		if len(word) >= clause {
			passages = append(passages, word)
		}
	}
	return passages
}
