package versions

import (
	"slices"
	"unicode"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/delta"
)

// A Change is some neighbouring paragraphs in which two readings differ.
type Change struct {
	// From and To are the paragraphs' positions in the first reading. Passing them to RestorePassage undoes the change.
	From  int    `json:"from"`
	To    int    `json:"to"`
	Parts []Part `json:"parts"`
}

// A Part is some of a Change's text. Those that are not Added make up the first reading's paragraphs.
type Part struct {
	Kind PartKind `json:"kind"`
	Text string   `json:"text"`
}

// A PartKind says what became of some text.
type PartKind string

const (
	Same      PartKind = "same"
	Formatted PartKind = "formatted" // in both readings, with different marks
	Removed   PartKind = "removed"   // only in the first
	Added     PartKind = "added"     // only in the second
)

// A difference is a place where a patch does something.
type difference struct {
	from, to int    // in the first reading
	added    []rune // what replaces that, unless it is only formatted
	format   bool
}

// Compare returns the differences between two readings, for people to read.
func Compare(first, second delta.Delta) []Change {
	letters := []rune(first.Text())
	changes := []Change{}
	for rest := wholeWords(letters, differences(delta.Diff(first, second))); len(rest) > 0; {
		at := paragraphStart(letters, rest[0].from)
		if d := rest[0]; len(d.added) == 0 && letters[d.from] == '\n' {
			at = d.from // a line break opens the next block, so the block before has not changed
		}
		change := Change{From: at, To: paragraphEnd(letters, rest[0].to)}
		// A change takes in every difference that touches it, so that each belongs to exactly one.
		for len(rest) > 0 && rest[0].from <= change.To {
			d := rest[0]
			change.add(Same, letters[at:d.from])
			if d.format {
				change.add(Formatted, letters[d.from:d.to])
			} else {
				change.add(Removed, letters[d.from:d.to])
				change.add(Added, d.added)
			}
			at, rest = d.to, rest[1:]
			change.To = paragraphEnd(letters, max(at, change.To))
		}
		change.add(Same, letters[at:change.To])
		changes = append(changes, change)
	}
	return changes
}

func (c *Change) add(kind PartKind, letters []rune) {
	if len(letters) > 0 {
		c.Parts = append(c.Parts, Part{kind, string(letters)})
	}
}

func differences(patch delta.Delta) (list []difference) {
	at := 0
	for _, op := range patch {
		d := difference{from: at, to: at + op.Retain + op.Delete, added: []rune(op.Insert), format: op.Retain > 0}
		at = d.to
		if op.Retain == 0 || len(op.Attributes) > 0 {
			list = join(list, d)
		}
	}
	return list
}

// join adds a difference to a list, as part of the last one if it follows that and is of the same sort.
func join(list []difference, d difference) []difference {
	if n := len(list); n > 0 && list[n-1].to == d.from && list[n-1].format == d.format {
		list[n-1].to = d.to
		list[n-1].added = append(list[n-1].added, d.added...)
		return list
	}
	return append(list, d)
}

// wholeWords widens replacements that start or end inside a word, so that people see "cat" replaced by "cot", and not
// "a" by "o".
func wholeWords(letters []rune, list []difference) (widened []difference) {
	inWord := func(r rune) bool { return unicode.In(r, unicode.Latin, unicode.Greek, unicode.Cyrillic, unicode.Digit) }
	done := 0
	for i, d := range list {
		limit := len(letters)
		if i+1 < len(list) {
			limit = list[i+1].from
		}
		from, to, removed := d.from, d.to, letters[d.from:d.to]
		startsInWord := len(removed) > 0 && inWord(removed[0]) || len(d.added) > 0 && inWord(d.added[0])
		endsInWord := len(removed) > 0 && inWord(removed[len(removed)-1]) || len(d.added) > 0 && inWord(d.added[len(d.added)-1])
		for !d.format && startsInWord && from > done && inWord(letters[from-1]) {
			from--
		}
		for !d.format && endsInWord && to < limit && inWord(letters[to]) {
			to++
		}
		d.added = slices.Concat(letters[from:d.from], d.added, letters[d.to:to])
		d.from, d.to = from, to
		widened = join(widened, d)
		done = to
	}
	return widened
}

// paragraphStart returns the position after the last line break that is before a position.
func paragraphStart(letters []rune, at int) int {
	for at > 0 && letters[at-1] != '\n' {
		at--
	}
	return at
}

// paragraphEnd returns the position of the first line break that is at or after a position.
func paragraphEnd(letters []rune, at int) int {
	for at < len(letters) && letters[at] != '\n' {
		at++
	}
	return at
}

// RestorePassage returns a patch to the present text that makes one passage of it read as it does in a version, and
// leaves the rest alone. The passage is given by its positions in the version. Text that has since been added within
// it, or right at either end of it, is removed.
func RestorePassage(version, present delta.Delta, from, to int) delta.Delta {
	// Of the changes made since the version, keep those outside the passage. The result is the text that is wanted.
	since := delta.Diff(version, present)
	var kept delta.Builder
	at := 0
	for _, op := range since {
		if op.Insert != "" {
			if at < from || at > to {
				kept.Push(op)
			}
			continue
		}
		end := at + op.Len()
		before := max(0, min(end, from)-at)
		after := max(0, end-max(at, to))
		kept.Push(resized(op, before))
		kept.Retain(op.Len()-before-after, nil)
		kept.Push(resized(op, after))
		at = end
	}
	return blocks.DiffTexts(present, delta.Compose(version, kept.Delta()))
}

// resized returns a retain or a delete with another length.
func resized(op delta.Op, n int) delta.Op {
	if op.Delete > 0 {
		return delta.Op{Delete: n}
	}
	return delta.Op{Retain: n, Attributes: op.Attributes}
}
