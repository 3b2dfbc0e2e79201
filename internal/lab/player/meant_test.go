package player

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/view"
	"github.com/stetsync/stet/text"
)

// on makes a gesture on the first place that has some words. Typing goes after them.
func (h *hand) on(words, verb, with string) {
	g := gesture{verb: verb, at: strings.Index(h.Doc().Text(), strings.ReplaceAll(words, "¶", "\n")), n: len([]rune(words)), with: with}
	switch verb {
	case "type", "enter":
		g.at, g.n = g.at+g.n, 0
	case "move", "cutpaste":
		g.to = strings.Index(h.Doc().Text(), with) + len(with)
	}
	h.perform(g)
}

// inEveryOrder plays what two writers do apart, with either as the later in the log, either stamp higher, with and without cuts,
// and whether or not the later one sends before it reads.
func inEveryOrder(t *testing.T, first string, apart func(ann, ben *hand), judge func(*table) bool) {
	t.Helper()
	for seed := range uint64(48) {
		b := newTable(seed, first)
		b.part()
		apart(b.ann, b.ben)
		early := []*hand{b.ann, b.ben}[seed%2]
		early.sync()
		for range seed % 3 {
			orPanic(b.m.service.Cut())
			early.sync()
		}
		if late := []*hand{b.ben, b.ann}[seed%2]; seed >= 24 {
			orPanic(b.m.push(late.laptop))
		}
		if b.merge(); !judge(b) {
			t.Fatalf("seed %d:\n%s", seed, strings.Join(b.record, "\n"))
		}
	}
}

func reads(want string) func(*table) bool {
	return func(b *table) bool { return b.same(b.merge(), want) }
}

func TestEditsMadeApartMergeAsMeant(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		first, want string
		apart       func(ann, ben *hand)
	}{
		"bold takes in words but no block": {"¶A fox¶End", "¶A {bold:fox ran}¶New¶End", func(ann, ben *hand) {
			ann.on("fox", "mark", "bold")
			ben.on("fox", "enter", " ran¶New")
		}},
		"so does taking it off": {"¶A {bold:fox}¶End", "¶A fox ran¶{bold:New}¶End", func(ann, ben *hand) {
			ann.on("fox", "mark", "-bold")
			ben.on("fox", "type", " ran")
			ben.on("ran", "enter", "¶{bold:New}")
		}},
		"bold on moved words takes in no block at their old place": {"¶A fox¶The end", "¶A ¶New¶The {bold:fox}end", func(ann, ben *hand) {
			ann.on("fox", "move", "The ")
			ann.on("fox", "mark", "bold")
			ben.on("fox", "enter", "¶New")
		}},
		"bold grows past a deleted full stop": {"¶One.¶End", "¶{bold:One two}¶End", func(ann, ben *hand) {
			ann.on("One.", "mark", "bold")
			ben.on("One.", "type", " two")
			ben.on(".", "backspace", "")
		}},
		"a replaced full stop stays": {"¶He left now.", "¶He now left!", func(ann, ben *hand) {
			ann.on(" now", "move", "He")
			ben.on(".", "replace", "!")
		}},
		"a letter added after Backspace follows its word": {"¶A cat sat¶End", "¶A¶End cats", func(ann, ben *hand) {
			ann.on(" cat", "move", "End")
			ben.on(" sat", "retype", "s")
		}},
		"a moved Chinese sentence outlives a replacement": {"¶天黑。去北京。你呢¶完", "¶不走¶完去北京。", func(ann, ben *hand) {
			ann.patch(1, 9, unspell("不走"), view.Manner{})
			ben.did(ben.byHand().Move(4, 4, 12, view.Manner{}))
		}},
		"a replacement stays in its first block": {"¶Was dark¶Two¶End", "¶Was late¶End¶Two", func(ann, ben *hand) {
			ann.on("dark¶Two", "replace", "late")
			ben.on("¶Two", "move", "End")
		}},
		"unlinking spares a new link": {"¶See {link=a:this}¶End", "¶See this¶{link=b:New}¶End", func(ann, ben *hand) {
			ann.on("this", "mark", "-link")
			ben.on("this", "enter", "¶{link=b:New}")
		}},
		"moved words take typing but no block": {"¶A fox¶The end", "¶A ¶New¶The foxesend", func(ann, ben *hand) {
			ann.on("fox", "move", "The ")
			ben.on("fox", "enter", "es¶New")
		}},
		"an undone link spares a co-editor's": {"¶The red fox", "¶The {link=ben:red} fox", func(ann, ben *hand) {
			ann.on("The red fox", "mark", "link=ann")
			ann.undo()
			ben.on("red", "mark", "link=ben")
		}},
		"an undone style spares a co-editor's": {"¶One¶Two", "¶One{block=ben:¶}Two", func(ann, ben *hand) {
			ann.on("¶T", "mark", "block=ann")
			ann.undo()
			ben.on("¶T", "mark", "block=ben")
		}},
		"Backspace and undo by both double nothing": {"¶100", "¶100", func(ann, ben *hand) {
			for _, h := range []*hand{ann, ben} {
				h.on("0", "backspace", "")
				h.undo()
			}
		}},
		"an undone move spares a co-editor's": {"¶One¶Two¶Three¶End", "¶Two¶Three¶End¶One", func(ann, ben *hand) {
			ann.on("¶One", "move", "Two")
			ann.undo()
			ben.on("¶One", "move", "End")
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			inEveryOrder(t, c.first, c.apart, reads(c.want))
		})
	}
}

func TestAnAnchorLeavesOutWordsThatItsMakerNeverSaw(t *testing.T) {
	name := text.AnchorName("ben", 1)
	inEveryOrder(t, "¶The red fox ran", func(ann, ben *hand) {
		ann.on("fo", "type", "oo")
		ben.did(ben.Act(true, func(by text.Author) ([]text.Edit, error) {
			return ben.Doc().AddAnchor(by, name, text.Quote{At: 5, Text: "red fox"})
		}))
	}, func(b *table) bool {
		return b.same(fmt.Sprint(b.ben.Doc().Stretches(text.AnchorType)[name]), "[{5 6} {13 1}]")
	})
}

func TestACoEditorsWatcherHearsOfNoFence(t *testing.T) {
	b := newTable(0, "¶One")
	b.ben.Doc().Watch(func(patch delta.Delta) {
		if strings.Contains(patch.Text(), text.FenceText) {
			t.Errorf("the watcher got %v", patch)
		}
	})
	b.ann.on("One", "enter", "{bold:!}")
	b.merge()
}

func TestALaptopThatIsLeavingMendsItsTies(t *testing.T) {
	for seed := range uint64(8) {
		b := newTable(seed, "¶One")
		b.ann.on("One", "type", " more")
		b.ben.on("One", "enter", "¶Two")
		b.ben.sync()
		b.ann.Leave()
		_ = b.m.sync(b.ann.laptop) // it never comes to follow
		if b.ben.sync(); b.ben.reading() != "¶One more¶Two" {
			t.Errorf("seed %d: Ben reads %s", seed, b.ben.reading())
		}
	}
}

func TestNineWritersCanUndoOneDeletion(t *testing.T) {
	b := newTable(0, "¶One two")
	var all []*hand
	for i := range 9 {
		all = append(all, b.join(fmt.Sprint("writer", i)))
		all[i].on("One ", "delete", "")
	}
	for _, h := range all {
		b.merge()
		h.undo()
	}
	if got := b.merge(); got != "¶One two" {
		t.Errorf("all read %s", got)
	}
}

func TestAnUndoneMoveSavesNothingFromADeletion(t *testing.T) {
	inEveryOrder(t, "¶One¶Two¶End", func(ann, ben *hand) {
		ann.on("¶Two", "move", "End")
		ann.undo()
		ben.on("¶One¶Two", "delete", "")
	}, reads("¶End"))
}

func TestACorrectionOfAOneLetterWordStaysInItsComment(t *testing.T) {
	inEveryOrder(t, "¶See page 5 now", func(ann, ben *hand) {
		ann.on("5", "replace", "6")
		ben.on("page 5", "mark", "comment#c")
	}, reads("¶See {comment#c:page 6} now"))
}

func TestAFormatThatIsUndoneAfterTheMergeGivesWayToTheOneThatItBeat(t *testing.T) {
	inEveryOrder(t, "¶One", func(ann, ben *hand) {
		ann.on("One", "mark", "link=ann")
		ben.on("One", "mark", "link=ben")
	}, func(b *table) bool {
		b.ann.undo()
		return reads("¶{link=ben:One}")(b)
	})
}

func TestUndoGoesByIdentity(t *testing.T) {
	const first = "¶The red fox ran¶End"
	for name, c := range map[string]struct {
		want  string
		story func(b *table, ann, ben *hand)
	}{
		"a format comes off what was typed under it": {"¶The old red fox ran¶End", func(b *table, ann, ben *hand) {
			ben.on("The ", "type", "old ")
			ann.on("The red fox", "mark", "link=x")
			b.merge()
			ann.undo()
		}},
		"but not off a co-editor's own": {"¶The red, {bold:big}¶{bold:New} fox ran¶End", func(b *table, ann, ben *hand) {
			ann.on("red", "mark", "bold")
			b.merge()
			ben.on("red", "enter", ", {bold:big}¶{bold:New}")
			b.merge()
			ann.undo()
		}},
		"a move takes back none that followed it": {"¶The red fox¶End ran", func(b *table, ann, ben *hand) {
			ann.on(" red", "move", "End")
			b.merge()
			ben.on(" ran", "move", "End red")
			b.merge()
			ann.undo()
		}},
		"words return after a split before them": {"¶The ¶red fox ran¶End", func(b *table, ann, ben *hand) {
			ann.on("red ", "delete", "")
			b.merge()
			ben.on("The ", "enter", "¶")
			b.merge()
			ann.undo()
		}},
		"typing comes out of hidden text": {first + " mine", func(b *table, ann, ben *hand) {
			ann.on("End", "type", " mine")
			ann.on("ran", "type", " oops")
			b.merge()
			ben.on("¶The red fox ran oops", "delete", "")
			b.merge()
			ann.undo()
			b.merge()
			ben.undo()
		}},
		"a co-editor does not end the grace": {"¶The red cat ran¶End", func(b *table, ann, ben *hand) {
			b.join("cal").on("fox", "replace", "cat")
			ann.on("¶The red fox ran", "delete", "")
			ann.sync()
			ben.on("¶The red fox ran", "delete", "")
			for range 4 {
				ben.undo()
				ben.on("End", "type", "!")
			}
			ben.undo()
			ben.sync()
			orPanic(b.m.service.Cut())
			ann.sync()
			ann.undo()
		}},
		"a paste takes what has come back in it": {"¶End¶The red fox ran", func(b *table, ann, ben *hand) {
			ben.on("red ", "delete", "")
			b.merge()
			ann.patch(0, 12, nil, view.Manner{Cut: true})
			b.merge()
			ben.undo()
			b.merge()
			ann.patch(ann.Doc().Len(), 0, unspell("¶The fox ran"), view.Manner{Paste: true})
		}},
	} {
		b := newTable(0, first)
		if c.story(b, b.ann, b.ben); !reads(c.want)(b) {
			t.Errorf("%s:\n%s", name, strings.Join(b.record, "\n"))
		}
	}
}

func TestACursorKeepsToHiddenWordsThroughACut(t *testing.T) {
	b := newTable(0, "¶One¶Two")
	cursor := b.ben.Doc().Cursor(7, text.Left)
	b.ann.on("¶Two", "delete", "")
	b.merge()
	orPanic(b.m.service.Cut())
	b.merge()
	b.ann.undo()
	if b.merge(); cursor.Pos() != 7 {
		t.Errorf("the cursor is at %d", cursor.Pos())
	}
}

func TestALetterAddedToACorrectedWordFollowsItsMove(t *testing.T) {
	inEveryOrder(t, "¶One dog.¶End", func(ann, ben *hand) {
		ann.on("dog", "replace", "cat")
		ann.merge()
		ann.on(" cat", "move", "End")
		ben.on("cat", "type", "s")
	}, reads("¶One.¶End cats"))
}

func TestTheSmallerMoveWinsInTextThatWasMovedBefore(t *testing.T) {
	inEveryOrder(t, "¶A¶Two¶Three¶End", func(ann, ben *hand) {
		ann.on("¶A", "move", "Two")
		ann.on("¶A", "type", " long tail")
		ann.merge()
		ben.on("¶A long tail", "move", "Three")
		ann.on(" long tail", "move", "End")
	}, reads("¶Two¶Three¶A¶End long tail"))
}
