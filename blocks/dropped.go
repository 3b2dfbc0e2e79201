package blocks

import (
	"iter"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/stetsync/stet/delta"
)

// Dropped is the mark that releases 1.0 and 1.1 put on a rejected insertion or an accepted deletion, to hide it.
// Each of its names ends with a fingerprint of the text, and counts only while that fits. See docs/blocks.md.
const Dropped = "dropped"

// WithoutDropped returns a text without what the mark Dropped hides, and the patch that puts that back.
func WithoutDropped(text delta.Delta) (shown, restore delta.Delta) {
	if !HasDropped(text) {
		return text, nil
	}
	var left, back delta.Builder
	for block := range droppedRuns(text) {
		for i, hidden := range hiddenOps(block) {
			if op := block[i]; hidden {
				back.Push(op)
			} else {
				left.Insert(op.Insert, slices.DeleteFunc(slices.Clone(op.Attributes), isDropped))
				back.Retain(op.Len(), nil)
			}
		}
	}
	return left.Delta(), back.Delta()
}

// DroppedPassages yields the position and length of each unbroken passage that the mark Dropped hides.
func DroppedPassages(text delta.Delta) iter.Seq2[int, int] {
	return func(yield func(at, n int) bool) {
		at, n := 0, 0
		for block := range droppedRuns(text) {
			for i, hidden := range hiddenOps(block) {
				if hidden {
					n += block[i].Len()
					continue
				}
				if n > 0 && !yield(at, n) {
					return
				}
				at, n = at+n+block[i].Len(), 0
			}
		}
		if n > 0 {
			yield(at, n)
		}
	}
}

// Undropped returns a text in which all that is hidden shows again, as the suggestions that it was.
func Undropped(text delta.Delta) delta.Delta {
	var out delta.Builder
	for _, op := range text {
		out.Insert(op.Insert, slices.DeleteFunc(slices.Clone(op.Attributes), isDropped))
	}
	return out.Delta()
}

// WithoutDropping returns a patch that puts the mark Dropped on no text that is there. A file may have such marks from before
// they lapsed and were taken off.
func WithoutDropping(patch delta.Delta) delta.Delta {
	if !HasDropped(patch) {
		return patch
	}
	var out delta.Builder
	for _, op := range patch {
		if op.Retain > 0 {
			op.Attributes = slices.DeleteFunc(slices.Clone(op.Attributes), func(a delta.Attribute) bool { return isDropped(a) && a.Value != "" })
		}
		out.Push(op)
	}
	return out.Delta()
}

// ClearLapsed returns the patch that takes off the marks Dropped whose fingerprints no longer fit. An edit that puts back
// an earlier text must come with it, or it could make one fit again.
func ClearLapsed(text delta.Delta) delta.Delta {
	if !HasDropped(text) {
		return nil
	}
	var patch delta.Builder
	for block := range droppedRuns(text) {
		lapsed := make([]delta.Attributes, len(block))
		eachVerdict(block, func(name string, from, to int, fits bool) {
			for i := from; i < to && !fits; i++ {
				lapsed[i] = append(lapsed[i], delta.Attribute{Type: Dropped, Name: name})
			}
		})
		for i, op := range block {
			slices.SortFunc(lapsed[i], func(a, b delta.Attribute) int { return strings.Compare(a.Name, b.Name) })
			patch.Retain(op.Len(), lapsed[i])
		}
	}
	return patch.Delta()
}

// HasDropped reports whether the mark Dropped is anywhere in a text.
func HasDropped(text delta.Delta) bool {
	return slices.ContainsFunc(text, func(op delta.Op) bool { return slices.ContainsFunc(op.Attributes, isDropped) })
}

func isDropped(a delta.Attribute) bool { return a.Type == Dropped }

// droppedRuns yields each run of ops that have the mark Dropped and are in one block, with a marker as an op of its own. Any other
// op is yielded alone and whole, since a text may have millions of blocks. Each run overwrites the one before.
func droppedRuns(text delta.Delta) iter.Seq[delta.Delta] {
	return func(yield func(delta.Delta) bool) {
		var run delta.Delta
		flush := func() bool {
			done := run
			run = run[:0]
			return len(done) == 0 || yield(done)
		}
		for _, op := range text {
			if op.Insert != "" && !slices.ContainsFunc(op.Attributes, isDropped) {
				if !flush() || !yield(delta.Delta{op}) {
					return
				}
				continue
			}
			for rest, found := op.Insert, true; found; {
				var words string
				if words, rest, found = strings.Cut(rest, Marker); words != "" {
					run = append(run, delta.Op{Insert: words, Attributes: op.Attributes})
				}
				if found {
					if !flush() {
						return
					}
					run = append(run, delta.Op{Insert: Marker, Attributes: op.Attributes})
				}
			}
		}
		flush()
	}
}

// hiddenOps reports, for each op of a block, whether it is in a run whose fingerprint fits.
func hiddenOps(block delta.Delta) []bool {
	hidden := make([]bool, len(block))
	eachVerdict(block, func(_ string, from, to int, fits bool) {
		for i := from; i < to && fits; i++ {
			hidden[i] = true
		}
	})
	return hidden
}

// eachVerdict calls f with each run of a block's ops that has one mark Dropped.
func eachVerdict(block delta.Delta, f func(name string, from, to int, fits bool)) {
	has := func(i int, name string) bool {
		return i >= 0 && i < len(block) && block[i].Attributes.Get(Dropped, name) != ""
	}
	for from, op := range block {
		for _, a := range op.Attributes {
			if a.Type != Dropped || has(from-1, a.Name) {
				continue
			}
			to := from
			for has(to, a.Name) {
				to++
			}
			f(a.Name, from, to, strings.HasSuffix(a.Name, ":"+fingerprint(block[from:to])))
		}
	}
}

// fingerprint is two rounds of FNV-1a over the code points of some text, and of its suggestions wherever those change.
func fingerprint(run delta.Delta) string {
	a := uint32(0x811c9dc5)
	b := uint32(0x1b873593)
	add := func(s string) {
		for _, r := range s {
			a = (a ^ uint32(r)) * 0x01000193
			b = (b ^ uint32(r)) * 0x01000193
		}
	}
	last := ""
	for _, op := range run {
		if suggestions := spellSuggestions(op); suggestions != last {
			add("\x00" + suggestions + "\x00")
			last = suggestions
		}
		add(op.Insert)
	}
	return strconv.FormatUint(uint64(a), 36) + strconv.FormatUint(uint64(b), 36)
}

// spellSuggestions writes out the suggestions on an op, in order.
func spellSuggestions(op delta.Op) (spelled string) {
	for _, a := range op.Attributes {
		if op.Insert == Marker && suggestedBlock.MatchString(a.Type) {
			spelled += a.Type + stringIn(op.Attributes, a.Type)
		} else if op.Insert != Marker && a.Name != "" && (a.Type == "insertion" || a.Type == "deletion") {
			spelled += a.Type + a.Name
		}
	}
	return spelled
}

// IsSuggestion reports whether a mark, whatever its value, is one that suggests inserting or deleting its text or its block.
func IsSuggestion(a delta.Attribute) bool {
	if a.Name != "" {
		return a.Type == "insertion" || a.Type == "deletion"
	}
	return strings.HasSuffix(a.Type, "tion") && suggestedBlock.MatchString(a.Type)
}

var suggestedBlock = regexp.MustCompile(`^(block|in\.\w+)\.(insertion|deletion)$`)
