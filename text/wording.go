package text

import (
	"encoding/json"
	"errors"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/stetsync/stet/delta"
)

// A character's wording is the strings among the attributes of its node, such as an inline note's text or an image's description.
// It is erased as letters are: a cut takes it off a hidden character, and every Keep brings it along.
//
//	hidden       atom.alt = "A cat"
//	after a cut  atom.alt is removed, and an unseen flag says so
//	after a Keep atom.alt = "A cat", unless a mark has set or removed it since
//
// The removal and the value that a Keep brings both have the character's own stamp, so any late mark that names it wins.
// This file has what Keeps carry, wording_erase.go what cuts and Keeps do with that, and shelf_wording.go the same for a shelf.

// MaxWording is the most bytes of a Keep's Value. Further Keeps carry the rest.
const MaxWording = 4 * MaxValue

// The names of unseen marks start with these, and end with a type.
const (
	erasedPrefix  = "erased:"
	broughtPrefix = "brought:" // only within a cut of a shelf
	coveredPrefix = "covered:" // likewise
)

func (k Key) isOfErasure() bool {
	starts := func(prefix string) bool { return strings.HasPrefix(k.Name, prefix) }
	return k.Type == AnchorType && (starts(erasedPrefix) || starts(broughtPrefix) || starts(coveredPrefix))
}

// mayHaveWording reports whether the key is an attribute of an inline node or a block, other than a suggestion.
func (k Key) mayHaveWording() bool {
	base, name, _ := strings.Cut(k.Type, ".")
	return (base == "atom" || base == "block") && k.Name == "" && len(k.Type) <= MaxLabel-len(broughtPrefix) &&
		!slices.Contains([]string{"", "insertion", "deletion", "restyle"}, name)
}

// MayReword reports whether the edit is a mark that can change a character's wording.
func (e *Edit) MayReword() bool { return e.Kind == Mark && e.Key.mayHaveWording() }

func (a attr) isWording() bool { return strings.HasPrefix(a.value, `"`) && a.key.mayHaveWording() }

// Wording returns what a Keep carries of its characters' marks. Each is at a place among those characters.
func (e *Edit) Wording() []Marked {
	marks, _ := e.parseWording()
	return marks
}

func (e *Edit) parseWording() (marks []Marked, _ error) {
	if e.Kind != Keep || e.Value == "" {
		return nil, nil
	}
	var rows [][]json.RawMessage
	ok := len(e.Value) <= MaxWording && utf8.ValidString(e.Value) && json.Unmarshal([]byte(e.Value), &rows) == nil
	for i := 0; ok && i < len(rows); i++ {
		m := Marked{Len: 1}
		if ok = len(rows[i]) == 3; ok {
			err := errors.Join(json.Unmarshal(rows[i][0], &m.At), json.Unmarshal(rows[i][1], &m.Type))
			m.Value = string(rows[i][2])
			a := attr{Key{Type: m.Type}, m.Value}
			ok = err == nil && a.isWording() && checkAttr(a) == nil && 0 <= m.At && (i == 0 || marks[i-1].At <= m.At)
		}
		marks = append(marks, m)
	}
	if !ok || len(marks) == 0 || uint64(marks[len(marks)-1].At) >= e.spanned() {
		return nil, invalid("a Keep's wording must list places, types and strings, in order and in at most %d bytes", MaxWording)
	}
	return marks, nil
}

// SetWording is the inverse of Wording. It returns the marks that do not fit.
func (e *Edit) SetWording(marks []Marked) (rest []Marked) {
	var rows []string
	for size := len("["); len(marks) > 0; marks = marks[1:] {
		row := "[" + strconv.Itoa(marks[0].At) + "," + delta.Quote(marks[0].Type) + "," + marks[0].Value + "]"
		if size += len(row) + len(","); size > MaxWording {
			break
		}
		rows = append(rows, row)
	}
	if e.Value = ""; len(rows) > 0 {
		e.Value = "[" + strings.Join(rows, ",") + "]"
	}
	return marks
}

// endingOn returns the writes that give the last record of a run a value, and the gap after it none.
func (p *formatTable) endingOn(r *run) (own []write) {
	if r.format == r.gapFormat {
		return nil
	}
	_, own = p.differences(nil, nil, r.gapFormat, r.format)
	return slices.DeleteFunc(own, func(w write) bool {
		gap, unsent := p.writesFor(r.gapFormat, w.attr)
		if w.unsent && unsent != nil {
			gap = unsent
		}
		return w.removal || gap != nil && !gap.removal
	})
}

// wordingOf returns that of a run's last record. For what a cut has erased, it goes by what is known from earlier.
func (p *formatTable) wordingOf(r *run, known delta.Attributes) (wording delta.Attributes) {
	for _, w := range p.endingOn(r) {
		a := p.attrs[w.attr]
		if kind, isErased := strings.CutPrefix(a.Name, erasedPrefix); isErased && w.isAnchor() {
			if a = (delta.Attribute{Type: kind}); p.value(r.format, &a) == "" {
				a.Value = known.Get(kind, "")
			}
		}
		if (attr{Key{Type: a.Type, Name: a.Name}, a.Value}).isWording() && *p.winner(r.format, w.attr) == w {
			wording = append(wording, a)
		}
	}
	slices.SortFunc(wording, func(a, b delta.Attribute) int { return compareLabels(&a, &b) })
	return wording
}

// A passageBuilder makes a Passage under the current cut.
type passageBuilder struct {
	*Doc
	spans   []Span
	letters strings.Builder
	wording []Marked
	length  int
}

// add appends n records of one run. It is given what is known of the last one's wording.
func (b *passageBuilder) add(at location, n uint32, content []byte, known delta.Attributes) {
	b.spans, b.length = appendSpan(b.spans, Span{b.name(at), n}), b.length+int(n)
	b.letters.Write(content)
	if at.offset+n == at.run().length {
		for _, a := range b.wordingOf(at.run(), known) {
			b.wording = append(b.wording, Marked{b.length - 1, 1, a})
		}
	}
}

func (b *passageBuilder) passage() Passage {
	return Passage{b.cut, b.spans, b.letters.String(), b.wording}
}

// wordingByRecord returns some marks by the ids of their records, given the spans that they are placed in.
func (d *Doc) wordingByRecord(marks []Marked, spans []Span, cut uint32) (ids []uint32, all map[uint32]delta.Attributes) {
	done := 0
	for _, m := range marks {
		for ; len(spans) > 0 && m.At >= done+int(spans[0].Len); spans = spans[1:] {
			done += int(spans[0].Len)
		}
		if len(spans) == 0 || m.At < done || checkAttr(attr{Key{Type: m.Type}, m.Value}) != nil {
			continue
		}
		if at, ok := d.named(spans[0].From.Plus(uint32(m.At-done)), cut, false); ok && all[at.id()].Get(m.Type, "") == "" {
			if all == nil {
				all = map[uint32]delta.Attributes{}
			}
			if all[at.id()] == nil {
				ids = append(ids, at.id())
			}
			all[at.id()] = all[at.id()].Apply(delta.Attributes{m.Attribute})
		}
	}
	return ids, all
}

// writeKeep writes a Keep with its wording. What does not fit goes in Keeps that claim nothing.
func (p *editWriter) writeKeep(e Edit, wording []Marked) {
	for first := true; first || len(wording) > 0; first = false {
		wording = e.SetWording(wording)
		p.write(e)
		e.Claim, e.Undoes = Claim{}, 0
	}
}
