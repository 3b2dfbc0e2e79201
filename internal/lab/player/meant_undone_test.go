package player

import (
	"testing"

	"github.com/stetsync/stet/internal/lab/knownbug"
	"github.com/stetsync/stet/internal/view"
)

// A sequel is what happens once two writers have met, and what all must then read.
type sequel struct {
	want  string
	story func(ann, ben *hand)
}

func playSequels(t *testing.T, first string, apart func(ann, ben *hand), all map[string]sequel) {
	for name, c := range all {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			inEveryOrder(t, first, apart, func(b *table) bool {
				b.maybeCut()
				b.merge()
				c.story(b.ann, b.ben)
				return reads(c.want)(b)
			})
		})
	}
}

func TestAnUndoneFormatGivesWayToItsRival(t *testing.T) {
	playSequels(t, "¶{link=old:One} two", func(ann, ben *hand) {
		ann.on("One two", "mark", "link=first")
		ann.on("One two", "mark", "link=ann")
		ben.on("One", "mark", "link=ben")
	}, map[string]sequel{
		"he undoes":              {"¶{link=ann:One two}", func(_, ben *hand) { ben.undo() }},
		"she undoes twice":       {"¶{link=ben:One} two", func(ann, _ *hand) { ann.undo(); ann.undo() }},
		"both undo":              {"¶{link=old:One} two", func(ann, ben *hand) { ben.undo(); ben.merge(); ann.undo(); ann.undo() }},
		"both undo apart":        {"¶{link=old:One} two", func(ann, ben *hand) { ben.undo(); ann.undo(); ann.undo() }},
		"he is then the earlier": {"¶{link=old:One} two", func(ann, ben *hand) { ben.undo(); ann.undo(); ann.undo(); ben.sync() }},
		"a later link is undone": {"¶{link=old:One} {link=ann:two}", func(ann, _ *hand) {
			ann.on(" ", "mark", "-link")
			ann.on("One", "mark", "link=old")
			ann.on("One", "mark", "link=ann")
			ann.undo()
		}},
	})
	playSequels(t, "¶One", func(ann, ben *hand) {
		ann.on("One", "mark", "bold")
		ben.on("One", "mark", "bold")
	}, map[string]sequel{
		"one of two bolds is undone": {"¶{bold:One}", func(ann, _ *hand) { ann.undo() }},
		"both are undone apart":      {"¶One", func(ann, ben *hand) { ann.undo(); ben.undo() }},
		"both bolds are undone":      {"¶One", func(ann, ben *hand) { ann.undo(); ann.merge(); ben.undo() }},
	})
	playMeetings(t, map[string]meeting{"she undoes before she hears of it": {"¶One", "¶{link=ben:One}", func(ann, ben *hand) {
		ann.on("One", "mark", "link=ann")
		ben.on("One", "mark", "link=ben")
		ann.sync()
		ben.sync()
		ann.undo()
	}}})
}

func TestADeletionThatCrossedAnUndoneMoveCanBeUndone(t *testing.T) {
	for _, verb := range []string{"move", "cutpaste"} {
		apart := func(ann, ben *hand) {
			ann.on("¶Two", verb, "End")
			ann.undo()
			ben.on("¶One¶Two", "delete", "")
		}
		playSequels(t, "¶One¶Two¶End", apart, map[string]sequel{
			"by its writer": {"¶One¶Two¶End", func(_, ben *hand) { ben.undo() }},
		})
		playMeetings(t, map[string]meeting{
			"before he has heard of the move": {"¶One¶Two¶End", "¶One¶Two¶End", func(ann, ben *hand) {
				apart(ann, ben)
				ben.sync()
				ann.sync()
				ben.undo()
			}},
			"a redone move still saves it": {"¶One¶Two¶End", "¶End¶Two", func(ann, ben *hand) {
				apart(ann, ben)
				ann.redo()
			}},
			"so does a third writer's": {"¶One¶Two¶End", "¶End¶Two", func(ann, ben *hand) {
				cal := ann.join("cal")
				cal.on("¶Two", "move", "End")
				if apart(ann, ben); ann.IntN(2) == 0 {
					cal.sync()
				}
			}},
		})
	}
}

func TestAPasteTakesAlongWhatACoEditorHasCutToo(t *testing.T) {
	playSequels(t, "¶One¶She did sign¶End", func(ann, ben *hand) {
		ben.on("did ", "type", "not ")
		ben.patch(4, 17, nil, view.Manner{Cut: true})
		ann.patch(4, 13, nil, view.Manner{Cut: true})
	}, map[string]sequel{"she undoes": {"¶One¶End¶She did not sign", func(ann, ben *hand) {
		ben.patch(8, 0, unspell("¶She did not sign"), view.Manner{Paste: true})
		ben.merge()
		ann.undo()
	}}})
}

func TestASecondReplacementStaysOutOfTheOldWord(t *testing.T) {
	knownbug.Open(t, "EG27", "got  ¶dhenog")
	inEveryOrder(t, "¶dog", func(ann, ben *hand) {
		ann.on("dog", "replace", "cat")
		ann.merge()
		ben.on("cat", "replace", "hen")
		ann.undo()
	}, reads("¶doghen"))
}

func TestAnUndoneMarkSparesARemovalWhereItChangedNothing(t *testing.T) {
	knownbug.Open(t, "EG14", "got  ¶One {bold:two}")
	inEveryOrder(t, "¶One {bold:two}", func(ann, ben *hand) {
		ann.on("One two", "mark", "bold")
		ann.undo()
		ben.on("two", "mark", "-bold")
	}, reads("¶One two"))
}

func TestAMovedReplacementIsUndoneWhole(t *testing.T) {
	inEveryOrder(t, "¶A dog¶End ", func(ann, ben *hand) {
		ann.on("dog", "replace", "cat")
		ann.merge()
		ben.on("cat", "move", "End ")
		ann.undo()
	}, reads("¶A ¶End dog"))
}

func TestAFormatIsNotItsOwnRival(t *testing.T) {
	for cuts := range 9 {
		b := newTable(0, "¶One")
		b.ann.on("One", "mark", "bold")
		for range cuts / 3 {
			orPanic(b.m.service.Cut())
		}
		orPanic(b.m.push(b.ann.laptop))
		for range cuts % 3 {
			orPanic(b.m.service.Cut())
		}
		b.merge()
		if b.ann.undo(); b.merge() != "¶One" {
			t.Errorf("with %d cuts before the edit and %d after, all read %s", cuts/3, cuts%3, b.merge())
		}
	}
}

func TestAMoveIsRedoneWholeAfterACut(t *testing.T) {
	b := newTable(0, "¶One¶Two¶End")
	b.ann.on("¶Two", "move", "End")
	b.ben.on("Two", "enter", "{bold: more}")
	b.merge()
	b.ann.undo()
	b.merge()
	orPanic(b.m.service.Cut())
	b.merge()
	if b.ann.redo(); b.merge() != "¶One¶End¶Two{bold: more}" {
		t.Errorf("all read %s", b.merge())
	}
}
