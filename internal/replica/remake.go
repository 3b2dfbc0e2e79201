package replica

// The fallback merges Deltas, and those lack three things that the outbox may have: that text was hidden and not deleted, so that
// a co-editor's verdict or move can still keep it; that a verdict has kept text; and lasting anchors. This file makes them again.

import (
	"maps"
	"slices"
	"sort"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/fallback"
	"github.com/stetsync/stet/text"
)

// unshown is what unsent edits have done, beyond what the readings show.
type unshown struct {
	removed []text.Stretch // of the base, if any of it is hidden
	claims  []text.Claim   // for each of those; zero if it is deleted
	typed   []text.Stretch // of mine, as are the rest
	kept    []text.Stretch

	anchors        map[string][]text.Stretch
	droppedAnchors map[string]bool
}

// readUnshown is given the text with its unsent edits, the characters that showed without them, and the newest ID then.
func readUnshown(doc *text.Doc, unsent []text.Edit, before []text.IDSpan, newest text.ID) (u unshown) {
	u.anchors, u.droppedAnchors = doc.UnsentAnchors(unsent)
	at := 0
	for _, c := range doc.UnsentClaims(doc.IDs(0, doc.Len())) {
		if c.Last() > newest {
			n := min(c.Len, int(c.Last()-newest))
			u.typed = fallback.AppendStretch(u.typed, text.Stretch{At: at + c.Len - n, Len: n})
		}
		if c.Kept {
			u.kept = fallback.AppendStretch(u.kept, text.Stretch{At: at, Len: c.Len})
		}
		at += c.Len
	}
	if !slices.ContainsFunc(unsent, func(e text.Edit) bool { return e.Kind == text.Hide }) {
		return u
	}
	at = 0
	for _, c := range doc.UnsentClaims(before) {
		if !doc.Place(c.IDSpan).Shown {
			u.removed, u.claims = append(u.removed, text.Stretch{At: at, Len: c.Len}), append(u.claims, c.Hide)
		}
		at += c.Len
	}
	return u
}

// A remaker writes a fallback's edits. It does nothing more after its first error.
type remaker struct {
	readings
	doc *text.Doc // which has the current text
	by  text.Author

	edits   []text.Edit
	skipped []fallback.Skipped
	err     error
}

func (r *remaker) do(edit func() ([]text.Edit, error)) {
	if r.err == nil {
		var edits []text.Edit
		edits, r.err = edit()
		r.edits = append(r.edits, edits...)
	}
}

// A removal is some characters, and the claim with which to hide them. With none, they are deleted.
type removal struct {
	text.IDSpan
	claim text.Claim
}

// merge makes some moves, and then a patch to what they leave. It hides what the laptop had hidden, or may have.
func (r *remaker) merge(moved fallback.Rearranged, patch delta.Delta) {
	if len(r.removed) == 0 {
		r.do(func() ([]text.Edit, error) { return moved.Apply(r.doc, r.by, patch) })
		return
	}
	removals := r.locateRemovals()
	if r.do(func() ([]text.Edit, error) { return moved.Apply(r.doc, r.by, nil) }); r.err != nil {
		return
	}
	var rest delta.Builder
	var claims []text.Claim
	hidden, at := map[text.Claim][]text.IDSpan{}, 0
	for _, op := range patch {
		if op.Delete == 0 {
			rest.Push(op)
		}
		for _, span := range r.doc.IDs(at, op.Delete) {
			for span.Len > 0 {
				part := firstRemoval(removals, removal{span, text.Claim{Size: uint32(op.Delete)}})
				if span = span.From(part.Len); part.claim == (text.Claim{}) {
					rest.Push(delta.Op{Delete: part.Len})
					continue
				}
				if rest.Retain(part.Len, nil); hidden[part.claim] == nil {
					claims = append(claims, part.claim)
				}
				hidden[part.claim] = text.AppendIDs(hidden[part.claim], part.IDSpan)
			}
		}
		at += op.Retain + op.Delete
	}
	r.do(func() ([]text.Edit, error) { return r.doc.Edit(r.by, rest.Delta()) })
	for _, claim := range claims {
		r.do(func() ([]text.Edit, error) { return r.doc.HideIDs(r.by, hidden[claim], claim) })
	}
}

// locateRemovals returns those of the laptop in the current text, in the order of their IDs.
func (r *remaker) locateRemovals() (removals []removal) {
	for i, found := range fallback.Locate(r.base, r.current, r.removed) {
		for _, s := range found {
			for _, span := range r.doc.IDs(s.At, s.Len) {
				removals = append(removals, removal{span, r.claims[i]})
			}
		}
	}
	sort.Slice(removals, func(i, j int) bool { return removals[i].First < removals[j].First })
	return removals
}

// firstRemoval returns as much of a removal's start as has one claim. That is its own, unless a known one has those characters.
func firstRemoval(known []removal, r removal) removal {
	switch i := sort.Search(len(known), func(i int) bool { return known[i].Last() >= r.First }); {
	case i == len(known):
	case known[i].First > r.First:
		r.Len = min(r.Len, int(known[i].First-r.First))
	default:
		r.Len, r.claim = min(r.Len, int(known[i].Last()-r.First)+1), known[i].claim
	}
	return r
}

// keepAndAnchor follows merge. It lists each anchor whose words it cannot find.
func (r *remaker) keepAndAnchor(isAppended bool) {
	names := slices.Sorted(maps.Keys(r.anchors))
	wanted := slices.Clone(r.kept)
	for _, name := range names {
		wanted = append(wanted, r.anchors[name]...)
	}
	if r.err != nil || len(wanted)+len(r.droppedAnchors) == 0 {
		return
	}
	found := r.locateMine(wanted, isAppended)
	for _, s := range slices.Concat(found[:len(r.kept)]...) {
		r.do(func() ([]text.Edit, error) { return r.doc.Keep(r.by, s.At, s.Len, asVerdict) })
	}
	found = found[len(r.kept):]

	added, present, letters := map[string][]text.Stretch{}, r.doc.Stretches(text.AnchorType), []rune(r.mine.Text())
	for _, name := range names {
		was := r.anchors[name]
		now := slices.Concat(found[:len(was)]...)
		found = found[len(was):]
		switch {
		case len(present[name]) > 0: // from a copy of this disk
		case lengthOf(now) == lengthOf(was):
			added[name] = now
		default:
			r.skipped = append(r.skipped, fallback.Skipped{Anchor: true, Text: string(letters[was[0].At:][:was[0].Len])})
		}
	}
	r.do(func() ([]text.Edit, error) { return r.doc.RepeatAnchors(r.by, added, r.droppedAnchors) })
}

// locateMine returns where the merged text has some stretches of the laptop's.
func (r *remaker) locateMine(stretches []text.Stretch, isAppended bool) (found [][]text.Stretch) {
	if !isAppended {
		return fallback.Locate(delta.Delta{{Insert: r.mine.Text()}}, delta.Delta{{Insert: r.doc.Text()}}, stretches)
	}
	offset := r.current.Len()
	for _, s := range stretches {
		found = append(found, []text.Stretch{{At: offset + s.At, Len: s.Len}})
	}
	return found
}

func lengthOf(stretches []text.Stretch) (n int) {
	for _, s := range stretches {
		n += s.Len
	}
	return n
}
