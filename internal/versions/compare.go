package versions

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/wordbreak"
)

// A Change is some neighbouring paragraphs in which two readings differ. Paragraphs that only one has are a Change of their own.
type Change struct {
	// ID stands for its place, and for all that either reading has there apart from comments. A Choice takes it.
	ID string `json:"id"`
	// From and To are the paragraphs' positions in the first reading.
	From  int    `json:"from"`
	To    int    `json:"to"`
	Parts []Part `json:"parts"`
	// Group is the same for Changes that share something, such as the two ends of a move. Restoring one restores that in the
	// others too, so each ID stands for them all.
	Group string `json:"group,omitempty"`
}

// A Part is some of a Change's text. Those that are not Added make up the first reading's paragraphs.
type Part struct {
	Kind PartKind `json:"kind"`
	Text string   `json:"text"`

	// Suggested is "insertion" or "deletion" if the second reading only suggests that of the text, or the first if it is Removed.
	Suggested string `json:"suggested,omitempty"`
	Author    string `json:"author,omitempty"` // of that suggestion
}

// A PartKind says what became of some text.
type PartKind string

const (
	Same      PartKind = "same"
	Commented PartKind = "commented" // in both readings, with different comments
	Suggested PartKind = "suggested" // with different suggestions, and perhaps comments
	Formatted PartKind = "formatted" // with other marks that differ
	Removed   PartKind = "removed"   // only in the first
	Added     PartKind = "added"     // only in the second
)

// Compare returns the differences between two readings, for people to read.
func Compare(first, second delta.Delta, orders Orders) []Change {
	changes, t := []Change{}, tiesOf(first, second, orders)
	ids, sizes := t.ids()
	for i, p := range t.pairs {
		if ids[i] == "" {
			continue
		}
		change := Change{ID: ids[i], From: p.from(), To: p.to(), Parts: p.parts()}
		if sizes[t.leader[i]] > 1 {
			change.Group = ids[t.leader[i]]
		}
		changes = append(changes, change)
	}
	return changes
}

// from leaves out the line break that opens the first block, if that has not changed.
func (p pair) from() int {
	if len(p.first) == 0 || len(p.second) == 0 {
		return p.at
	}
	a, b := p.first[0], p.second[0]
	if a.Insert[0] == '\n' && b.Insert[0] == '\n' && len(withoutComments(a.Attributes).Diff(withoutComments(b.Attributes))) == 0 {
		return p.at + 1
	}
	return p.at
}

func (p pair) to() int { return p.at + p.first.Len() }

func (p pair) id() string {
	comments := commentsIn(slices.Concat(p.first, p.second))
	return shortHash(p.at, Without(p.first, comments).Digest(), Without(p.second, comments).Digest())
}

func shortHash(values ...any) string {
	sum := sha256.Sum256(fmt.Appendln(nil, values...))
	return fmt.Sprintf("%x", sum[:8])
}

func (p pair) hasSuggestions() bool {
	return slices.ContainsFunc(slices.Concat(p.first, p.second), func(op delta.Op) bool { return slices.ContainsFunc(op.Attributes, isSuggestion) })
}

func isComment(a delta.Attribute) bool {
	return a.Type == "comment" || strings.HasPrefix(a.Type, "comment.")
}

func withoutComments(marks delta.Attributes) delta.Attributes {
	return slices.DeleteFunc(slices.Clone(marks), isComment)
}

func commentsIn(text delta.Delta) map[Key]bool {
	keys := map[Key]bool{}
	for _, op := range text {
		for _, a := range op.Attributes {
			if isComment(a) {
				keys[KeyOf(a)] = true
			}
		}
	}
	return keys
}

// isSuggestion reports whether a mark is part of a tracked change: on text, on a block, or on a table's row.
func isSuggestion(a delta.Attribute) bool {
	steps := strings.Split(a.Type, ".")
	name := steps[0]
	if name == "block" || name == "in" {
		name = steps[len(steps)-1]
	}
	return name == "insertion" || name == "deletion" || a.Type == "block.restyle"
}

// parts lays the two sides over each other.
func (p pair) parts() (parts []Part) {
	skip := p.from() - p.at
	first, second := newCursor(p.first), newCursor(p.second)
	first.take(skip)
	second.take(skip)
	add := func(kind PartKind, op delta.Op) {
		part := Part{Kind: kind}
		part.Suggested, part.Author = suggestionOn(op)
		if n := len(parts) - 1; n < 0 || (Part{parts[n].Kind, "", parts[n].Suggested, parts[n].Author}) != part {
			parts = append(parts, part)
		}
		parts[len(parts)-1].Text += op.Insert
	}
	keep := func(n int) {
		was := newCursor(first.take(n))
		for _, is := range second.take(n) {
			for _, op := range was.take(is.Len()) {
				add(kindOf(op.Attributes.Diff(is.Attributes)), delta.Op{Insert: op.Insert, Attributes: is.Attributes})
			}
		}
	}
	letters, at := []rune(first.rest().Text()), 0
	hasSuggestions := p.hasSuggestions()
	for _, d := range wholeWords(letters, differences(delta.Diff(plain(first.rest()), plain(second.rest())))) {
		// A suggested word stands right after the one that it strikes out, and the two are not one word.
		if n := min(d.to-d.from, len(d.added)); hasSuggestions && slices.Equal(letters[d.from:d.from+n], d.added[:n]) {
			d.from, d.added = d.from+n, d.added[n:]
		}
		keep(d.from - at)
		for _, op := range first.take(d.to - d.from) {
			add(Removed, op)
		}
		for _, op := range second.take(len(d.added)) {
			add(Added, op)
		}
		at = d.to
	}
	keep(len(letters) - at)
	return parts
}

func plain(text delta.Delta) delta.Delta { return new(delta.Builder).Insert(text.Text(), nil).Delta() }

// kindOf returns that of text which both readings have, given the marks that differ.
func kindOf(differ delta.Attributes) PartKind {
	switch others := withoutComments(differ); {
	case len(differ) == 0:
		return Same
	case len(others) == 0:
		return Commented
	case len(slices.DeleteFunc(others, isSuggestion)) == 0:
		return Suggested
	}
	return Formatted
}

// suggestionOn says what is suggested of some text, and by whom. A deletion goes before the insertion that it takes back.
func suggestionOn(op delta.Op) (kind, author string) {
	if !slices.ContainsFunc(op.Attributes, isSuggestion) {
		return "", ""
	}
	note := func(name string, attrs blocks.Attrs) {
		if name == "deletion" || name == "insertion" && kind == "" {
			kind, author = name, attrs.String("author")
		}
	}
	first, _ := utf8.DecodeRuneInString(op.Insert)
	for n := range blocks.Read(delta.Delta{{Insert: string(first), Attributes: op.Attributes}}).All() {
		for _, m := range n.Marks {
			note(m.Type, m.Attrs)
		}
		for name, value := range n.Attrs {
			if attrs, is := value.(map[string]any); is {
				note(name, attrs)
			}
		}
	}
	return kind, author
}

// A difference is a place where a patch replaces some text.
type difference struct {
	from, to int    // in the first reading
	added    []rune // in its place
}

func differences(patch delta.Delta) (list []difference) {
	at := 0
	for _, op := range patch {
		d := difference{from: at, to: at + op.Retain + op.Delete, added: []rune(op.Insert)}
		at = d.to
		if op.Retain == 0 {
			list = join(list, d)
		}
	}
	return list
}

// join adds a difference to a list, as part of the last one if it follows that.
func join(list []difference, d difference) []difference {
	if n := len(list); n > 0 && list[n-1].to == d.from {
		list[n-1].to = d.to
		list[n-1].added = append(list[n-1].added, d.added...)
		return list
	}
	return append(list, d)
}

// wholeWords widens replacements that start or end inside a word, so that people see "cat" replaced by "cot", and not
// "a" by "o".
func wholeWords(letters []rune, list []difference) (widened []difference) {
	done := 0
	for i, d := range list {
		limit := len(letters)
		if i+1 < len(list) {
			limit = list[i+1].from
		}
		from, to, removed := d.from, d.to, letters[d.from:d.to]
		startsInWord := len(removed) > 0 && wordbreak.IsSpaced(removed[0]) || len(d.added) > 0 && wordbreak.IsSpaced(d.added[0])
		endsInWord := len(removed) > 0 && wordbreak.IsSpaced(removed[len(removed)-1]) || len(d.added) > 0 && wordbreak.IsSpaced(d.added[len(d.added)-1])
		for startsInWord && from > done && wordbreak.IsSpaced(letters[from-1]) {
			from--
		}
		for endsInWord && to < limit && wordbreak.IsSpaced(letters[to]) {
			to++
		}
		d.added = slices.Concat(letters[from:d.from], d.added, letters[d.to:to])
		d.from, d.to = from, to
		widened = join(widened, d)
		done = to
	}
	return widened
}
