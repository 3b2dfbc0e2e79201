// Package recovered is the fallback for a laptop whose edits cannot be merged exactly: its pin expired or was retired,
// its disk was restored or cloned, or its state could not be adopted after a restore.
//
// It does what diff3 does, with a paragraph for a line. Two paragraphs match only if they are equal, formatting included.
// Where diff3 would write conflict markers, the current paragraphs stay and the laptop's follow them with the mark
// "recovered", for a person to settle:
//
//	base       laptop     current    result
//	One.       One!       One.       One!                 changed by the laptop alone
//	Two.       Two.       Two.       Two.
//	Three.     Three?     Three...   Three...             changed by both
//	                                 Three? (recovered)
//
// As in diff3, changes to neighbouring paragraphs conflict too. The functions are pure.
package recovered

import (
	"slices"
	"strings"

	"github.com/stetsync/stet/delta"
)

// MarkType is the mark on every character of a recovered paragraph, its opening line break included. Its value is true.
const MarkType = "recovered"

// Merge returns a patch to current that brings in what the laptop changed between base and mine.
func Merge(base, mine, current delta.Delta) (patch delta.Delta) {
	var table interner
	basePars := table.split(base)
	minePars := table.split(mine)
	currentPars := table.split(current)
	inMine := match(basePars, minePars)
	inCurrent := match(basePars, currentPars)

	var out patcher
	var b, m, c int // how many paragraphs of each version are done
	mergeUpTo := func(baseEnd, mineEnd, currentEnd int) {
		out.merge(basePars[b:baseEnd], minePars[m:mineEnd], currentPars[c:currentEnd])
		b = baseEnd
		m = mineEnd
		c = currentEnd
	}
	// Paragraphs that neither side touched divide the text into stretches, which are merged one by one.
	for i := range basePars {
		if inMine[i] != unmatched && inCurrent[i] != unmatched {
			mergeUpTo(i, inMine[i], inCurrent[i])
			mergeUpTo(i+1, inMine[i]+1, inCurrent[i]+1)
		}
	}
	mergeUpTo(len(basePars), len(minePars), len(currentPars))
	return out.finish()
}

// AddMissing is for a laptop without a base. It returns a patch to current that adds, as recovered, each paragraph of
// mine that current lacks. It deletes nothing, and adds nothing if it is run again on its own result.
func AddMissing(mine, current delta.Delta) (patch delta.Delta) {
	var table interner
	minePars := table.split(mine)
	currentPars := table.split(current)
	inCurrent := match(minePars, currentPars)

	// A paragraph that current has in another place is not missing.
	elsewhere := multisetOf(currentPars)
	for _, c := range inCurrent {
		if c != unmatched {
			elsewhere.take(currentPars[c])
		}
	}

	var out patcher
	var m, c int // how many paragraphs of each version are done
	for i, at := range inCurrent {
		if at != unmatched {
			out.keep(currentPars[c:at])
			out.addRecovered(minePars[m:i], elsewhere)
			m, c = i+1, at
		}
	}
	out.keep(currentPars[c:])
	out.addRecovered(minePars[m:], elsewhere)
	return out.finish()
}

// AddChanged is for a manuscript that has been deleted and made again. It returns a patch that adds at the end of
// current, as recovered, the paragraphs of mine that base lacks. Merge would take the deletion for one great conflict,
// and bring the whole manuscript back.
func AddChanged(base, mine, current delta.Delta) (patch delta.Delta) {
	var table interner
	basePars := table.split(base)
	minePars := table.split(mine)
	currentPars := table.split(current)
	var out patcher
	out.keep(currentPars)
	out.addRecovered(minePars, multisetOf(slices.Concat(basePars, currentPars)))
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

// A patcher builds a patch to the current text, from its first paragraph to its last.
type patcher struct {
	patch delta.Builder
	first delta.Delta // the result's first paragraph, once there is one
}

// merge merges the three versions of one stretch.
func (p *patcher) merge(base, mine, current []paragraph) {
	switch {
	case equal(mine, base) || equal(mine, current):
		p.keep(current)
	case equal(current, base):
		p.replace(current, mine)
	default:
		p.keep(current)
		p.addRecovered(mine, multisetOf(current))
	}
}

func (p *patcher) keep(paragraphs []paragraph) {
	for _, par := range paragraphs {
		p.noteFirst(par.content)
		p.patch.Retain(par.content.Len(), nil)
	}
}

// replace changes only the words that differ, so that edits which others have in flight there still land well.
func (p *patcher) replace(old, wanted []paragraph) {
	if len(wanted) > 0 {
		p.noteFirst(wanted[0].content)
	}
	before := join(old)
	untouched := before.Len()
	for _, op := range delta.DiffWords(before, join(wanted)) {
		p.patch.Push(op)
		untouched -= op.Retain + op.Delete
	}
	p.patch.Retain(untouched, nil)
}

// addRecovered inserts the paragraphs with the mark, except for those that are present already.
func (p *patcher) addRecovered(paragraphs []paragraph, present multiset) {
	for _, par := range paragraphs {
		if par.placeholder || present.take(par) {
			continue
		}
		var marked delta.Delta
		for _, op := range par.content {
			op.Attributes = op.Attributes.Apply(setMark)
			marked = append(marked, op)
			p.patch.Push(op)
		}
		p.noteFirst(marked)
	}
}

func (p *patcher) noteFirst(content delta.Delta) {
	if p.first == nil {
		p.first = content
	}
}

// finish returns the patch. So far it applies to the text with the extra line break that split puts first. So that line
// break is inserted before the patch, and the result's first one is deleted after it, unless it has marks to carry.
func (p *patcher) finish() delta.Delta {
	patch := delta.Compose(delta.Delta{{Insert: "\n"}}, p.patch.Delta())
	if p.first != nil && len(p.first[0].Attributes) == 0 {
		patch = delta.Compose(patch, delta.Delta{{Delete: 1}})
	}
	return patch
}
