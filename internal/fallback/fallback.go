// Package fallback is for edits that cannot be merged exactly: the laptop's pin expired or was retired,
// its disk was restored or cloned, or its state could not be adopted after a restore.
//
// It makes the laptop's own change again, wherever the current text still has what the laptop changed. Two paragraphs
// match only if they are equal, formatting included. Elsewhere it guesses nothing: the current paragraphs stay, and the
// laptop's follow them with the mark "recovered", for a person to settle. Each change that it has not made is
// listed.
//
//	base       laptop     current    result
//	One.       One!       One.       One!                 changed by the laptop alone
//	Two.                  Two...     Two...               the deletion of "Two." is listed
//	Three.     Three?     Three...   Three...             changed by both
//	                                 Three? (recovered)
//
// The functions are pure.
package fallback

import (
	"fmt"
	"slices"
	"strings"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/text"
)

// MarkType is the mark on every character of a recovered paragraph, its opening line break included. Its value is true.
const MarkType = "recovered"

// A Skipped change is one that was not made. It is a deletion, unless a field says otherwise.
type Skipped struct {
	Format  bool   // a change of format
	Present bool   // a paragraph that was not added, as the text has gained an equal one there
	Text    string // that it covered, within one paragraph
}

// Replay returns a patch to current that brings in change, which is the laptop's own patch to base. It is for a change that
// current cannot have had. So all that was typed is added, even beside an equal paragraph, which must be a co-editor's.
func Replay(base, change, current delta.Delta) (patch delta.Delta, skipped []Skipped) {
	m := newMerger(base, current)
	m.isFirstTime = true
	return m.merge(m.divide(change))
}

// Complete is Replay for a change that current may have in part, as from a copy of the laptop's disk. It lists a typed
// paragraph, and does not add it, if current has gained an equal one there.
func Complete(base, change, current delta.Delta) (patch delta.Delta, skipped []Skipped) {
	m := newMerger(base, current)
	passages := m.divide(change)
	if delta.Compose(base, change).Equal(current) {
		return nil, m.allPresent(passages)
	}
	return m.merge(passages)
}

// Propose is Complete for a change that current may have had already, and lost again. It only adds recovered paragraphs.
func Propose(base, change, current delta.Delta) (patch delta.Delta, skipped []Skipped) {
	m := newMerger(base, current)
	m.onlyPropose = true
	return m.merge(m.divide(change))
}

// Merge is Complete for two versions whose edits are not known. Origins, if given, are those of the characters of mine.
//
// Where it makes a change, it leaves in place just those characters that are certainly the base's own, and types the others.
// That words read the same never shows this. Mine may have typed them again, and a co-editor may be deleting the old ones.
// So without origins, a paragraph whose words differ is deleted and typed anew.
func Merge(base, mine, current delta.Delta, origins ...text.Origin) (patch delta.Delta, skipped []Skipped) {
	return newMerger(base, current).mergeVersion(base, mine, current, origins)
}

// MergeMarking is Merge for two versions that may have more in common than the base. A paragraph that mine has added may be
// anywhere in current, and in any form, so each is marked.
func MergeMarking(base, mine, current delta.Delta, origins ...text.Origin) (patch delta.Delta, skipped []Skipped) {
	m := newMerger(base, current)
	m.marksAdded = true
	return m.mergeVersion(base, mine, current, origins)
}

func (m *merger) mergeVersion(base, mine, current delta.Delta, origins []text.Origin) (delta.Delta, []Skipped) {
	passages := m.compare(m.table.split(mine), trace(base.Text(), mine.Text(), origins))
	if mine.Equal(current) && !mine.Equal(base) {
		return nil, m.allPresent(passages)
	}
	return m.merge(passages)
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

// Describe tells a person what is in doubt about a result, or returns "" if nothing is. It quotes the start of the first few
// skipped changes.
func Describe(patch delta.Delta, skipped []Skipped) string {
	var unmade, present, parts []string
	for _, s := range skipped {
		switch {
		case s.Present:
			present = append(present, quote(s.Text))
		case s.Format:
			unmade = append(unmade, "formatting "+quote(s.Text))
		default:
			unmade = append(unmade, "deleting "+quote(s.Text))
		}
	}
	if len(unmade) > 0 {
		parts = append(parts, "these changes could not be made: "+firstFew(unmade))
	}
	if len(present) > 0 {
		parts = append(parts, "these paragraphs were there already, and were not added again: "+firstFew(present))
	}
	if slices.ContainsFunc(patch, func(op delta.Op) bool { return op.Delete > 0 }) {
		parts = append(parts, "its deletions may have taken equal words that others had typed again")
	}
	return strings.Join(parts, "; ")
}

// DescribeMerge is Describe for a result of Merge, which may not know that words were deleted and typed again. That matters
// if others have changed their paragraph.
func DescribeMerge(base, current, patch delta.Delta, skipped []Skipped) string {
	said := Describe(patch, skipped)
	if slices.Contains(newMerger(base, current).inCurrent, unmatched) {
		said = strings.TrimPrefix(said+"; words that were typed again just as they were may have gone with others' deletions", "; ")
	}
	return said
}

func quote(s string) string {
	const longest = 60
	words := []rune(strings.ReplaceAll(s, "\n", "¶"))
	if len(words) > longest {
		words = append(words[:longest], '…')
	}
	return "“" + string(words) + "”"
}

func firstFew(list []string) string {
	const most = 50
	if len(list) > most {
		list = append(list[:most], fmt.Sprintf("and %d more", len(list)-most))
	}
	return strings.Join(list, ", ")
}
