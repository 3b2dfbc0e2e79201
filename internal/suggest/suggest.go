// Package suggest turns a patch into tracked changes, which docs/blocks.md specifies.
//
// One rule makes that safe for somebody who may not write: a character that is there already gains a strike or a comment, and
// nothing else happens to it. So whatever else the patch does to it, such as a format, a block's style or a move, becomes a strike
// and a suggested copy:
//
//	text          patch makes it    suggested
//	a cat sat     a cot sat         a [-cat-][+cot+] sat
//	a cat sat     a *cat* sat       a [-cat-][+*cat*+] sat
//	a [-cat-]     a cat             a [-cat-][+cat+]        the patch gives no verdict
//
// Accepting everything then gives what accepting everything after the patch would, and rejecting it what that gave before.
package suggest

import (
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/textdiff"
)

// What no suggestion can say.
const (
	verdictLeft   = "suggestions that the file has settled are still open"
	commentLeft   = "comments that the file has taken off their words are still on them"
	containerLeft = "a list, cell or note keeps its own settings, though a new block in it has others"
	nestedLeft    = "tracked changes within an inline node, or on a block as a whole, were left out"
)

// Track returns the patch that suggests what another does to a text. It calls list for each change that it has to leave out.
func Track(text, patch delta.Delta, by Author, list func(string)) delta.Delta {
	shown, restore := blocks.WithoutDropped(text)
	patch = delta.Transform(delta.Invert(restore, shown), patch, false)
	w := writer{signer: newSigner(by, shown), list: list}
	all := piecesOf(shown, patch, list)
	var head piece // text before the first marker has none
	for len(all) > 0 {
		n := indexOrEnd(all, func(p piece) bool { return p.fate == kept && p.isMarker() })
		var next piece
		if n < len(all) {
			next = all[n]
		}
		w.write(append(arrange(head, all[:n:n]), next), head, next)
		head, all = next, all[min(n+1, len(all)):]
	}
	return delta.Transform(restore, w.out.Delta(), false)
}

// Struck counts the characters whose deletion a patch from Track suggests.
func Struck(patch delta.Delta) (n int) {
	for _, op := range patch {
		if has(op.Attributes, deletion) {
			n += op.Retain
		}
	}
	return n
}

type fate int

const (
	kept fate = iota
	struck
	added
)

// A piece is one marker, or some text of one format that has none.
type piece struct {
	text     string
	fate     fate
	was, now delta.Attributes // its marks before the patch, unless it is added, and after it, unless it is deleted
}

func (p piece) isMarker() bool { return p.text == blocks.Marker }

// retyped returns a kept piece as a strike and a copy.
func (p piece) retyped() []piece {
	return []piece{{p.text, struck, p.was, p.now}, {p.text, added, nil, p.now}}
}

// look returns those of some marks that say how the piece reads once it is accepted.
func (p piece) look(marks delta.Attributes) delta.Attributes {
	return only(marks, func(a delta.Attribute) bool {
		return !isTracking(a) && !isComment(a) && (!p.isMarker() || textdiff.IsStructure(a.Type))
	})
}

// piecesOf lays a text and what a patch adds to it side by side.
func piecesOf(text, patch delta.Delta, list func(string)) (all []piece) {
	var rest delta.Op
	for _, op := range append(slices.Clip(patch), delta.Op{Retain: text.Len()}) {
		for s := op.Insert; s != ""; {
			p := piece{text: firstPiece(s, len(s)), fate: added}
			p.now = meaningful(p.text, op.Attributes)
			all, s = append(all, p), s[len(p.text):]
		}
		for n := op.Retain + op.Delete; n > 0 && (rest.Insert != "" || len(text) > 0); {
			if rest.Insert == "" {
				rest, text = text[0], text[1:]
			}
			p := piece{text: firstPiece(rest.Insert, n)}
			p.was = meaningful(p.text, rest.Attributes)
			rest.Insert, n = rest.Insert[len(p.text):], n-utf8.RuneCountInString(p.text)
			if op.Delete > 0 {
				p.fate = struck
				all = append(all, p)
			} else if p.now = p.was; len(op.Attributes) == 0 {
				all = append(all, p)
			} else {
				all = append(all, p.reformatted(op.Attributes, list)...)
			}
		}
	}
	return all
}

// firstPiece returns the marker that a string starts with, or else up to n characters that are none.
func firstPiece(s string, n int) string {
	for i, char := range s {
		if char == '\n' || n == 0 {
			return s[:max(i, 1)]
		}
		n--
	}
	return s
}

// reformatted returns what becomes of a kept piece whose marks the patch changes.
func (p piece) reformatted(change delta.Attributes, list func(string)) []piece {
	allowed := only(change, func(a delta.Attribute) bool { return !isComment(a) || a.Value != "" })
	if len(allowed) < len(change) && !p.isMarker() {
		list(commentLeft)
	}
	p.now = meaningful(p.text, p.was.Apply(allowed))
	loses := func(kind string) bool { return has(p.was, kind) && !has(p.now, kind) }
	if loses(insertion) || loses(deletion) {
		list(verdictLeft)
	}
	isClaimed := !p.isMarker() && has(p.now, insertion) && !has(p.was, insertion)
	if isClaimed || loses(deletion) || !p.look(p.was).Equal(p.look(p.now)) || alwaysJoins(p.was) != alwaysJoins(p.now) {
		return p.retyped()
	}
	return []piece{p}
}

// A writer makes the patch for some pieces.
type writer struct {
	*signer
	out  delta.Builder
	list func(string)
}

// write adds the pieces that follow one kept marker, up to and with the next.
func (w *writer) write(pieces []piece, head, next piece) {
	spareContainers(head, pieces, w.list)
	rows := wholeRows(pieces, head, next)
	for _, p := range pieces {
		var marks delta.Attributes
		suggest := func(kind string) {
			marks = marks.Apply(delta.Attributes{w.mark(p, kind, rows[p.fate])})
		}
		if p.fate != added {
			if !p.isMarker() {
				marks = only(p.now, func(a delta.Attribute) bool { return isComment(a) && p.was.Get(a.Type, a.Name) == "" })
			}
			if (p.fate == struck || has(p.now, deletion)) && !has(p.was, deletion) {
				suggest(deletion)
			}
			w.out.Retain(utf8.RuneCountInString(p.text), marks)
		} else if p.isMarker() || !has(p.now, deletion) { // or neither verdict would leave it
			marks = only(p.now, func(a delta.Attribute) bool { return !isTracking(a) })
			if !w.Trusted {
				withoutNestedAuthors(marks, w.list)
			}
			if suggest(insertion); has(p.now, deletion) {
				suggest(deletion)
			}
			if alwaysJoins(p.now) {
				marks = marks.Apply(delta.Attributes{w.joining()})
			}
			w.out.Insert(p.text, marks)
		}
	}
}

// wholeRows returns, for each fate, the table rows that begin and end between two markers.
func wholeRows(pieces []piece, head, next piece) (rows [added + 1]map[string]bool) {
	for _, p := range pieces {
		if !p.isMarker() || p.fate == kept || !isEnd(p.marks()) {
			continue
		}
		path := append([]string{""}, pathOf(p.marks())...)
		last := path[len(path)-1]
		id, isRow := strings.CutPrefix(last, rowStep)
		hasID := func(step string) bool { return strings.HasSuffix(step, ":"+id) }
		if isRow && !slices.ContainsFunc(append(pathOf(head.was), pathOf(next.was)...), hasID) {
			if rows[p.fate] == nil {
				rows[p.fate] = map[string]bool{}
			}
			rows[p.fate][last] = true
		}
	}
	return rows
}

// marks returns those that the piece has while it is only suggested, give or take suggestions.
func (p piece) marks() delta.Attributes {
	if p.fate == added {
		return p.now
	}
	return p.was
}

func indexOrEnd(pieces []piece, test func(piece) bool) int {
	if i := slices.IndexFunc(pieces, test); i >= 0 {
		return i
	}
	return len(pieces)
}

// only returns a new slice of the elements that pass a test.
func only[S ~[]E, E any](all S, test func(E) bool) (passed S) {
	for _, e := range all {
		if test(e) {
			passed = append(passed, e)
		}
	}
	return passed
}
