package versions

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/align"
)

// A thing lies in several pairs: the two ends of a move, a footnote and its reference, the cells of a row or a column.
// Restoring only one of those would lose it, double it or tear it. So it is restored whole or not at all.
type thing struct {
	spans    []span
	reworded bool // as well as moved
	name          // if it has one
}

// A span is some of one side of a pair.
type span struct{ pair, side, from, to int }

// ties says which of the pairs of two readings share things.
type ties struct {
	pairs   []pair
	seconds []int         // where each is in the second reading
	stay    []align.Match // the words that are in the same order in both
	things  []thing
	in      [][]held // for each pair, what it has of those
	leader  []int    // and the first pair that it is tied to, which may be itself
}

type held struct {
	span
	thing   int
	inPlace bool // its words may be the other side's, with other marks
}

func tiesOf(first, second delta.Delta, orders Orders) ties {
	a, b := orders.arrange(first, second)
	kept := keptPieces(a, b)
	var t ties
	t.pairs, t.stay = pairParagraphs(a, b, kept)
	t.seconds = b.starts
	tables := tablesOf(t.pairs, [2]seating{a.seating, b.seating})
	t.things, t.in = movesIn(t.pairs, a, b, kept, t.stay), make([][]held, len(t.pairs))
	named := map[name][]span{}
	for i, p := range t.pairs {
		t.leader = append(t.leader, i)
		if p.differs() {
			add := func(n name, side, from, to int) { named[n] = append(named[n], span{i, side, from, to}) }
			p.eachThing(add)
			tables.eachThing(p, add)
		}
	}
	for n, spans := range named {
		if copies := named[name{"insertion", n.id}]; n.kind == "deletion" && len(spans) == 1 && len(copies) == 1 {
			t.things = append(t.things, thing{spans: append(copies, spans...), name: name{kind: "move"}})
		} else if isSpread := spans[0].pair != spans[len(spans)-1].pair; n.kind == "row" || isSpread && n.kind != "insertion" && n.kind != "deletion" {
			t.things = append(t.things, thing{spans: spans, name: n})
		}
	}
	find := func(i int) int {
		for ; t.leader[i] != i; i = t.leader[i] {
			t.leader[i] = t.leader[t.leader[i]]
		}
		return i
	}
	for n, thing := range t.things {
		for _, s := range thing.spans {
			t.in[s.pair] = append(t.in[s.pair], held{s, n, thing.kind == "move"})
			a, b := find(thing.spans[0].pair), find(s.pair)
			t.leader[max(a, b)] = min(a, b)
		}
	}
	for i := range t.leader {
		t.leader[i] = find(i)
	}
	return t
}

// A name is that of a thing which the text's marks identify.
type name struct{ kind, id string }

// eachThing calls f with the parts of each of those in which a pair's sides differ, apart from tables.
func (p pair) eachThing(f func(n name, side, from, to int)) {
	frames := [2]frame{frameOf(p.first), frameOf(p.second)}
	for side, own := range frames {
		for n, parts := range own.parts {
			if len(parts) != len(frames[1-side].parts[n]) {
				for _, part := range parts {
					f(n, side, part.from, part.to)
				}
			}
		}
	}
}

// ids returns each pair's Change.ID, or "" if its sides are equal, and how many pairs each one leads.
func (t ties) ids() (ids []string, sizes []int) {
	ids, sizes = make([]string, len(t.pairs)), make([]int, len(t.pairs))
	together := make([]string, len(t.pairs))
	for i, p := range t.pairs {
		if leader := t.leader[i]; p.differs() {
			ids[i] = p.id()
			together[leader] = shortHash(together[leader], ids[i])
			sizes[leader]++
		}
	}
	for i, leader := range t.leader {
		if sizes[leader] > 1 {
			ids[i] = shortHash(ids[i], together[leader])
		}
	}
	return ids, sizes
}

// A frame is what some paragraphs are part of.
type frame struct {
	parts map[name][]span // each footnote's references and blocks, and what each block has of a suggested move
}

func frameOf(text delta.Delta) frame {
	f, at := frame{parts: map[name][]span{}}, 0
	add := func(n name, length int) { f.parts[n] = append(f.parts[n], span{from: at, to: at + length}) }
	for _, block := range paragraphsOf(text) {
		start, marker := at, block[0].Attributes
		for _, step := range pathOf(marker) {
			if id, isNote := strings.CutPrefix(step, "footnote:"); isNote {
				add(name{"note", marker.Get(fmt.Sprintf("in.%s.id", id), "")}, block.Len())
			}
		}
		f.addSentences(block, at)
		for _, op := range block {
			if op.Attributes.Get("atom", "") == `"footnoteReference"` {
				add(name{"note", op.Attributes.Get("atom.id", "")}, op.Len())
			}
			if id := SuggestedMove(op.Attributes); id != "" {
				if parts := f.parts[name{"move", id}]; len(parts) > 0 && at > start && parts[len(parts)-1].to == at {
					parts[len(parts)-1].to += op.Len()
				} else {
					add(name{"move", id}, op.Len())
				}
			}
			at += op.Len()
		}
	}
	return f
}

// addSentences adds the suggestions in a block that have all of it, or whole sentences. A file suggests a move by striking those and
// inserting the same, under one name and at one time, and has no other way to say so.
func (f frame) addSentences(block delta.Delta, at int) {
	suggestion := func(op delta.Op) (kind, by string) {
		for _, a := range op.Attributes {
			if isSuggestion(a) && a.Type != "block.restyle" {
				return a.Type[strings.LastIndexByte(a.Type, '.')+1:], a.Name
			}
		}
		return "", ""
	}
	for rest := block; len(rest) > 0; {
		kind, _ := suggestion(rest[0])
		n := slices.IndexFunc(rest, func(op delta.Op) bool { other, _ := suggestion(op); return other != kind })
		if n < 0 {
			n = len(rest)
		}
		end := at + rest[:n].Len()
		if _, by := suggestion(rest[n-1]); kind != "" {
			words := strings.TrimSpace(rest[:n].Text())
			last, _ := utf8.DecodeLastRuneInString(strings.TrimRight(words, `"'”’»)`))
			isAll := n == len(rest) && len(block)-n <= 1 && strings.TrimSpace(block.Text()) == words
			if words != "" && (isAll || unicode.Is(unicode.STerm, last) && strings.Contains(words, " ")) {
				f.parts[name{kind, by + words}] = append(f.parts[name{kind, by + words}], span{from: at, to: end})
			}
		}
		rest, at = rest[n:], end
	}
}

// SuggestedMove returns the id that the two halves of one share, or "". It is in a mark's name or its value; see docs/blocks.md.
func SuggestedMove(marks delta.Attributes) string {
	var origin struct{ Move string }
	for _, a := range marks {
		if origin.Move == "" && isSuggestion(a) && json.Unmarshal([]byte(a.Name), &origin) != nil {
			value := a.Value
			_ = json.Unmarshal([]byte(value), &value) // which fails if it is not quoted
			_ = json.Unmarshal([]byte(strings.TrimPrefix(value, "json:")), &origin)
		}
	}
	return origin.Move
}
