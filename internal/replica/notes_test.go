package replica

import (
	"strings"
	"testing"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/lab/knownbug"
	"github.com/stetsync/stet/text"
)

func TestAFootnoteStaysInOnePiece(t *testing.T) {
	t.Parallel()
	in := delta.Attribute{Type: "in", Value: `"footnote:f"`}
	block := delta.Op{Insert: "\n", Attributes: delta.Attributes{in, {Type: "in.f.id", Value: `"1"`}}}
	end := delta.Op{Insert: "\n", Attributes: delta.Attributes{{Type: "end", Value: "true"}, in}}
	start := delta.Delta{{Insert: "\nOne\nTwo"}, block, {Insert: "Note\nEnd"}}
	add := patching(delta.Delta{{Retain: 13}, block, {Insert: "Also"}, end})
	read := func(d delta.Delta) string {
		var all []string
		for _, node := range blocks.Read(d).Content {
			all = append(all, wordsIn(node))
		}
		return strings.Join(all, "/")
	}
	crossing(t, start, movingText(8, 5, 4), add, read, "One/NoteAlso/Two/End")
	crossing(t, start, movingText(8, 5, 17), add, read, "One/Two/End/NoteAlso")
	crossing(t, start, add, add, read, "One/Two/NoteAlsoAlso/End")
}

var noteMarker = delta.Op{Insert: "\n", Attributes: delta.Attributes{{Type: "in", Value: `"footnote:f"`}, {Type: "in.f.id", Value: `"1"`}}}
var noteReference = delta.Op{Insert: "\ufffc", Attributes: delta.Attributes{{Type: "atom", Value: blocks.NoteReference}, {Type: "atom.id", Value: `"1"`}}}

// outlined gives each container in brackets.
func outlined(d delta.Delta) string {
	var draw func(*blocks.Node) string
	draw = func(n *blocks.Node) string {
		words := n.Text + n.Attrs.String("id")
		for _, child := range n.Content {
			words += draw(child)
		}
		if n.Type == "paragraph" {
			return "¶" + words
		} else if n.Type != "doc" && n.IsContainer() {
			return "(" + words + ")"
		}
		return words
	}
	return draw(blocks.Read(d))
}

// hidingEach hides some passages, each given by its position and length.
func hidingEach(passages ...[2]int) deed {
	return func(doc *text.Doc, by text.Author) (all []text.Edit, _ error) {
		for _, p := range passages {
			edits, err := doc.Hide(by, p[0], p[1], text.Claim{})
			if all = append(all, edits...); err != nil {
				return all, err
			}
		}
		return all, nil
	}
}

func TestANoteLivesWhileAReferenceDoes(t *testing.T) {
	t.Parallel()
	start := delta.Delta{{Insert: "\nA b"}, noteReference, {Insert: " c"}, noteMarker, {Insert: "Note\nD"}}
	deletion := hidingEach([2]int{7, 5}, [2]int{1, 5})
	crossing(t, start, deletion, movingText(3, 2, 7), outlined, "¶cb1(1¶Note)¶D")
	copying := patching(delta.Delta{{Retain: 14}, noteReference})
	crossing(t, start, deletion, copying, outlined, "¶c(1¶Note)¶D1")
	crossing(t, start, hidingEach([2]int{2, 11}), copying, outlined, "¶A(1¶Note)¶D1")
	crossing(t, start, deletion, movingText(3, 1, 14), outlined, "¶c¶Db")
	crossing(t, start, hidingEach([2]int{7, 5}), copying, outlined, "¶A b1 c¶D1")
}

func TestANoteLivesIfItsReferenceWasAwayUntilItHadClosed(t *testing.T) {
	t.Parallel()
	start := delta.Delta{{Insert: "\nA b"}, noteReference, {Insert: " c"}, noteMarker, {Insert: "Note\nD"}}
	deletion, copying := hidingEach([2]int{7, 5}, [2]int{1, 5}), patching(delta.Delta{{Retain: 14}, noteReference})
	away := meeting{cuts: 6, isAnnFirst: true, isOffline: true}
	away.play(t, start, deletion, copying, outlined, "¶c(1¶Note)¶D1")
	away.play(t, start, hidingEach([2]int{2, 11}), copying, outlined, "¶A(1¶Note)¶D1")
	away.play(t, start, deletion, movingText(3, 2, 7), outlined, "¶cb1(1¶Note)¶D")
	away.play(t, start, deletion, inTurn(copying, patching(delta.Delta{{Retain: 10}, {Insert: "!"}})), outlined, "¶c(1¶No!te)¶D1")
}

func TestANoteLivesIfItsReferenceWasSavedUnheard(t *testing.T) {
	t.Parallel()
	start := delta.Delta{{Insert: "\nA b"}, noteReference, {Insert: " c"}, noteMarker, {Insert: "Note\nD"}}
	deletion, copying := hidingEach([2]int{7, 5}, [2]int{1, 5}), patching(delta.Delta{{Retain: 14}, noteReference})
	for _, isAnnFirst := range []bool{true, false} {
		meeting{cuts: 6, isAnnFirst: isAnnFirst, isUnheard: true}.play(t, start, deletion, copying, outlined, "¶c(1¶Note)¶D1")
	}
}

// inTurn does one deed after another.
func inTurn(deeds ...deed) deed {
	return func(doc *text.Doc, by text.Author) (all []text.Edit, _ error) {
		for _, d := range deeds {
			edits, err := d(doc, by)
			if all = append(all, edits...); err != nil {
				return all, err
			}
		}
		return all, nil
	}
}

func TestANoteComesBackAsItsDeleterHadIt(t *testing.T) {
	t.Parallel()
	start := delta.Delta{{Insert: "\nA b"}, noteReference, {Insert: " c"}, noteMarker, {Insert: "G page twelve\nD"}}
	copying := patching(delta.Delta{{Retain: 23}, noteReference})
	correction := inTurn(hidingEach([2]int{10, 11}), patching(delta.Delta{{Retain: 10}, {Insert: "ch3"}}))
	deletion := inTurn(correction, hidingEach([2]int{7, 6}, [2]int{1, 5}))
	crossingIn(t, []bool{false}, start, deletion, copying, outlined, "¶c(1¶G ch3)¶D1")
	meeting{isAnnFirst: true}.play(t, start, deletion, copying, outlined, "¶c(1¶G ch3)¶D1")
	meeting{cuts: 6, isUnheard: true}.play(t, start, deletion, copying, outlined, "¶c(1¶G ch3)¶D1")

	shortening := hidingEach([2]int{9, 12}, [2]int{7, 2}, [2]int{1, 5})
	crossing(t, start, shortening, copying, outlined, "¶c(1¶G)¶D1")
	meeting{cuts: 6, isAnnFirst: true, isUnheard: true}.play(t, start, shortening, copying, outlined, "¶c(1¶G)¶D1")

	emptying := hidingEach([2]int{8, 13}, [2]int{7, 1}, [2]int{1, 5})
	crossing(t, start, emptying, copying, outlined, "¶c(1¶G page twelve)¶D1")

	// What the other writer has done in the note holds too.
	whole := hidingEach([2]int{7, 14}, [2]int{1, 5})
	crossing(t, start, whole, inTurn(copying, correction), outlined, "¶c(1¶G ch3)¶D1")

	// A cut erases the deleted correction, of which the other laptop has no copy. The words that it replaced stay deleted.
	meeting{cuts: 1, isAnnFirst: true, isOffline: true}.play(t, start, deletion, copying, outlined, "¶c(1¶G )¶D1")
	meeting{cuts: 6, isAnnFirst: true, isOffline: true}.play(t, start, deletion, copying, outlined, "¶c(1¶G )¶D1")
	meeting{cuts: 6, isOffline: true}.play(t, start, deletion, copying, outlined, "¶c(1¶G ch3)¶D1")
}

func TestANoteComesBackWithACorrectionThatACutHasErased(t *testing.T) {
	knownbug.Open(t, "QV4", "it reads ¶c(1¶G )¶D1,")
	start := delta.Delta{{Insert: "\nA b"}, noteReference, {Insert: " c"}, noteMarker, {Insert: "G 12\nD"}}
	deletion := inTurn(hidingEach([2]int{10, 2}), patching(delta.Delta{{Retain: 10}, {Insert: "3"}}), hidingEach([2]int{7, 4}, [2]int{1, 5}))
	copying := patching(delta.Delta{{Retain: 14}, noteReference})
	meeting{cuts: 1, isAnnFirst: true, isOffline: true}.play(t, start, deletion, copying, outlined, "¶c(1¶G 3)¶D1")
}

func TestWordsTypedInADeletedNoteJoinNoOtherBlock(t *testing.T) {
	knownbug.Open(t, "QQ14", "it reads ¶c!¶D,")
	start := delta.Delta{{Insert: "\nA b"}, noteReference, {Insert: " c"}, noteMarker, {Insert: "Note\nD"}}
	typing := patching(delta.Delta{{Retain: 12}, {Insert: "!"}})
	crossing(t, start, hidingEach([2]int{7, 5}, [2]int{1, 5}), typing, outlined, "¶c(1¶!)¶D")
	crossing(t, start, hidingEach([2]int{2, 11}), typing, outlined, "¶A(1¶!)¶D")
	crossing(t, start, hidingEach([2]int{7, 1}, [2]int{4, 1}), typing, outlined, "¶A b cNote!¶D")
}

func TestNoBodyTextRunsOnIntoANote(t *testing.T) {
	t.Parallel()
	start := delta.Delta{{Insert: "\nA"}, noteReference, noteMarker, {Insert: "Note\nD\nE"}}
	crossing(t, start, hidingEach([2]int{8, 2}), hidingEach([2]int{10, 1}), outlined, "¶A1(1¶Note)¶E")
	crossing(t, start, hidingEach([2]int{8, 1}), hidingEach([2]int{10, 2}), outlined, "¶A1(1¶NoteD)")
	adding := patching(delta.Delta{{Retain: 2}, noteReference, noteMarker, {Insert: "Note"}})
	crossing(t, delta.Delta{{Insert: "\nA\nD"}}, adding, hidingEach([2]int{2, 1}), outlined, "¶A1(1¶Note)¶D")

	for _, m := range []meeting{{cuts: 6, isAnnFirst: true, isUnheard: true}, {cuts: 6, isUnheard: true}, {cuts: 6, isAnnFirst: true, isOffline: true}} {
		m.play(t, start, hidingEach([2]int{8, 2}), hidingEach([2]int{10, 1}), outlined, "¶A1(1¶Note)¶E")
		m.play(t, start, hidingEach([2]int{8, 1}), hidingEach([2]int{10, 2}), outlined, "¶A1(1¶NoteD)")
		m.play(t, delta.Delta{{Insert: "\nA\nD"}}, adding, hidingEach([2]int{2, 1}), outlined, "¶A1(1¶Note)¶D")
	}
}

func TestANoteComesBackWithWordsThatWentInTheSameDeletion(t *testing.T) {
	t.Parallel()
	start := delta.Delta{{Insert: "\nA b"}, noteReference, {Insert: " c"}, noteMarker, {Insert: "G 12\nD"}}
	meeting{isAnnFirst: true, isOffline: true}.play(t, start, hidingEach([2]int{8, 1}, [2]int{2, 6}), movingText(3, 2, 14), outlined, "¶A(1¶G 12)¶Db1")
}
