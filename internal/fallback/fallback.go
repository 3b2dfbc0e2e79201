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
// What the laptop has moved is moved before all that; see moves.go.
package fallback

import (
	"fmt"
	"slices"
	"strings"

	"github.com/stetsync/stet/delta"
)

// MarkType is the mark on every character of a recovered paragraph, its opening line break included. Its value is true.
const MarkType = "recovered"

// A Skipped change is one that was not made. It is a deletion, unless a field says otherwise.
type Skipped struct {
	Format  bool   // a change of format
	Anchor  bool   // a lasting anchor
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

// Merge is Complete for a version whose edits are not known. Its patch is to r.Current.
//
// Where it makes a change, it leaves in place the characters that are the base's own, and types only the others. trace.go finds
// those by their origins, and words.go where these are not known.
func (r Rearranged) Merge() (patch delta.Delta, skipped []Skipped) {
	return newMerger(r.Base, r.Current).mergeVersion(r)
}

// MergeMarking is Merge for two versions that may have more in common than the base. A paragraph that the laptop has added may be
// anywhere in the current text, and in any form, so each is marked.
func (r Rearranged) MergeMarking() (patch delta.Delta, skipped []Skipped) {
	m := newMerger(r.Base, r.Current)
	m.marksAdded = true
	return m.mergeVersion(r)
}

func (m *merger) mergeVersion(r Rearranged) (delta.Delta, []Skipped) {
	passages := m.compare(m.table.split(r.mine), r.sources)
	if r.mine.Equal(r.Current) && !r.mine.Equal(r.Base) {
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
	inCurrent := match(minePars, table.split(Unmarked(mine, current)))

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

// AddAtEnd returns a patch to current that adds the paragraphs of some passages, as recovered. It leaves out blank ones.
func AddAtEnd(passages []delta.Delta, current delta.Delta) (patch delta.Delta) {
	var table interner
	out := newPatcher(table.split(current))
	for _, passage := range passages {
		for _, par := range table.split(passage) {
			if par.content.Len() > 1 || len(par.content[0].Attributes) > 0 {
				out.addRecovered(len(out.current), par)
			}
		}
	}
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
		case s.Anchor:
			unmade = append(unmade, "anchoring "+quote(s.Text))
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
// if others have changed their paragraph, or if it has had to compare the words of one that the laptop changed.
func (r Rearranged) DescribeMerge(patch delta.Delta, skipped []Skipped) string {
	said := Describe(patch, skipped)
	if r.byWords && len(patch) > 0 || slices.Contains(newMerger(r.Base, r.Current).inCurrent, unmatched) {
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
