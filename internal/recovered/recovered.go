// Package recovered is the fallback for edits that cannot be merged exactly: the laptop's pin expired or was retired,
// its disk was restored or cloned, or its state could not be adopted after a restore.
//
// It makes the laptop's own change again, wherever the current text still has what the laptop changed. Two paragraphs
// match only if they are equal, formatting included. Elsewhere it guesses nothing: the current paragraphs stay, and the
// laptop's follow them with the mark "recovered", for a person to settle. Each deletion or format that it has not made is
// listed.
//
//	base       laptop     current    result
//	One.       One!       One.       One!                 changed by the laptop alone
//	Two.                  Two...     Two...               the deletion of "Two." is listed
//	Three.     Three?     Three...   Three...             changed by both
//	                                 Three? (recovered)
//
// The functions are pure.
package recovered

import (
	"fmt"
	"strings"

	"github.com/stetsync/stet/delta"
)

// MarkType is the mark on every character of a recovered paragraph, its opening line break included. Its value is true.
const MarkType = "recovered"

// A Skipped change is a deletion or a change of format that could not be made.
type Skipped struct {
	Format bool   // it is not a deletion
	Text   string // that it covered, within one paragraph
}

// Replay returns a patch to current that brings in change, which is the laptop's own patch to base.
func Replay(base, change, current delta.Delta) (patch delta.Delta, skipped []Skipped) {
	if delta.Compose(base, change).Equal(current) {
		return nil, nil
	}
	m := newMerger(base, current)
	return m.merge(m.divide(change))
}

// Propose is Replay for a change that current may have had already, and lost again. It only adds recovered paragraphs.
func Propose(base, change, current delta.Delta) (patch delta.Delta, skipped []Skipped) {
	m := newMerger(base, current)
	m.onlyPropose = true
	return m.merge(m.divide(change))
}

// Merge is Replay for two versions whose edits are not known. A paragraph whose words differ counts as deleted and typed
// anew. Were its words compared, the new one would be built from letters of the old, which a co-editor may be deleting.
func Merge(base, mine, current delta.Delta) (patch delta.Delta, skipped []Skipped) {
	if mine.Equal(current) {
		return nil, nil
	}
	m := newMerger(base, current)
	return m.merge(m.compare(m.table.split(mine)))
}

// AddMissing is for a laptop without a base. It returns a patch to current that adds, as recovered, each paragraph of
// mine that current lacks. It deletes nothing, and adds nothing if it is run again on its own result.
func AddMissing(mine, current delta.Delta) (patch delta.Delta) {
	var table interner
	minePars := table.split(mine)
	out := newPatcher(table.split(current))
	inCurrent := match(minePars, out.current)

	// A paragraph that current has in another place is not missing.
	elsewhere := multisetOf(out.current)
	for _, c := range inCurrent {
		if c != unmatched {
			elsewhere.take(out.current[c])
		}
	}

	done := 0
	addUpTo := func(end, before int) {
		for _, par := range minePars[done:end] {
			if !elsewhere.take(par) {
				out.addRecovered(before, par)
			}
		}
		done = end + 1
	}
	for i, c := range inCurrent {
		if c != unmatched {
			addUpTo(i, c)
		}
	}
	addUpTo(len(minePars), len(out.current))
	return out.finish()
}

// Count returns the number of recovered paragraphs that a document has, or that a patch inserts.
func Count(d delta.Delta) (n int) {
	for _, op := range d {
		if op.Attributes.Get(MarkType, "") != "" {
			n += strings.Count(op.Insert, "\n")
		}
	}
	return n
}

// Describe tells a person of some skipped changes, or returns "" if there are none. It quotes the start of the first few.
func Describe(skipped []Skipped) string {
	const most, longest = 50, 60
	if len(skipped) == 0 {
		return ""
	}
	var list []string
	for _, s := range skipped[:min(len(skipped), most)] {
		words := []rune(strings.ReplaceAll(s.Text, "\n", "¶"))
		if len(words) > longest {
			words = append(words[:longest], '…')
		}
		verb := "deleting"
		if s.Format {
			verb = "formatting"
		}
		list = append(list, fmt.Sprintf("%s “%s”", verb, string(words)))
	}
	if len(skipped) > most {
		list = append(list, fmt.Sprintf("and %d more", len(skipped)-most))
	}
	return "these changes could not be made: " + strings.Join(list, ", ")
}
