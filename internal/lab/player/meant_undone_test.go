package player

import (
	"strings"
	"testing"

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
	t.Parallel()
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
	t.Parallel()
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

func TestAMoveThatIsUndoneLaterSavesNothing(t *testing.T) {
	t.Parallel()
	for _, verb := range []string{"move", "cutpaste"} {
		playSequels(t, "¶One¶Two¶End", func(ann, ben *hand) {
			ann.on("¶Two", verb, "End")
			ben.on("¶One¶Two", "delete", "")
		}, map[string]sequel{
			"she undoes":      {"¶End", func(ann, _ *hand) { ann.undo() }},
			"and redoes":      {"¶End¶Two", func(ann, _ *hand) { ann.undo(); ann.merge(); ann.redo() }},
			"and undoes":      {"¶End", func(ann, _ *hand) { ann.undo(); ann.redo(); ann.undo() }},
			"he undoes first": {"¶One¶Two¶End", func(ann, ben *hand) { ben.undo(); ben.merge(); ann.undo() }},
			"he undoes last":  {"¶One¶Two¶End", func(ann, ben *hand) { ann.undo(); ann.merge(); ben.undo() }},
			"both undo apart": {"¶One¶Two¶End", func(ann, ben *hand) { ann.undo(); ben.undo() }},
			"he has edited it since": {"¶Twelvo¶End", func(ann, ben *hand) {
				ben.on("Tw", "type", "elv")
				ben.merge()
				ann.undo()
			}},
			"it does not vanish once he takes that back": {"¶Two¶End", func(ann, ben *hand) {
				ben.on("Tw", "type", "elv")
				ben.merge()
				ann.undo()
				ben.merge()
				ben.on("elv", "delete", "")
				ben.on("End", "delete", "")
				ben.undo()
			}},
			"he has commented on it": {"¶{comment#c:Two}¶End", func(ann, ben *hand) { ben.on("Two", "mark", "comment#c"); ben.merge(); ann.undo() }},
			"he has written on":      {"¶Two!¶End", func(ann, ben *hand) { ben.on("Two", "type", "!"); ben.merge(); ann.undo() }},
			"he types in it apart":   {"¶Twelvo¶End", func(ann, ben *hand) { ben.on("Tw", "type", "elv"); ann.undo() }},
			"he formats it apart":    {"¶{bold:Two}¶End", func(ann, ben *hand) { ben.on("Two", "mark", "bold"); ann.undo() }},
			"he undoes much later": {"¶One¶Two¶End", func(ann, ben *hand) {
				ann.undo()
				for range 6 {
					ann.merge()
					orPanic(ann.m.service.Cut())
				}
				ann.merge()
				ben.undo()
			}},
			"he undoes after her redo": {"¶One¶Two¶End", func(ann, ben *hand) {
				ann.undo()
				ann.redo()
				ben.undo()
				ben.merge()
				ann.undo()
			}},
		})
		playMeetings(t, map[string]meeting{
			"he undoes before he has heard of the rescue": {"¶One¶Two¶End", "¶One¶Two¶End", func(ann, ben *hand) {
				ann.on("¶Two", verb, "End")
				ben.on("¶One¶Two", "delete", "")
				ben.sync()
				ann.sync()
				ben.undo()
				orPanic(ben.m.push(ben.laptop))
				ann.sync()
				ann.undo()
			}},
			"she undoes before she has": {"¶One¶Two¶End", "¶End", func(ann, ben *hand) {
				ann.on("¶Two", verb, "End")
				ben.on("¶One¶Two", "delete", "")
				ann.sync()
				ben.sync()
				ann.undo()
			}},
			"two movers undo apart": {"¶One¶Two¶End", "¶End", func(ann, ben *hand) {
				cal := ann.join("cal")
				cal.on("¶Two", "move", "End")
				ann.on("¶Two", verb, "End")
				ben.on("¶One¶Two", "delete", "")
				ann.merge()
				ann.undo()
				cal.undo()
			}},
			"one of two movers undoes": {"¶One¶Two¶End", "¶End¶Two", func(ann, ben *hand) {
				ann.join("cal").on("¶Two", "move", "End")
				ann.on("¶Two", verb, "End")
				ben.on("¶One¶Two", "delete", "")
				ann.merge()
				ann.undo()
			}},
		})
	}
}

func TestAPasteInTheSamePlaceStillSaves(t *testing.T) {
	playSequels(t, "¶One¶Two¶End", func(ann, ben *hand) {
		ann.patch(4, 4, nil, view.Manner{Cut: true})
		ann.patch(8, 0, unspell("¶Two"), view.Manner{Paste: true})
		ben.on("¶Two", "delete", "")
	}, map[string]sequel{"after the first is undone": {"¶One¶Two¶End", func(ann, _ *hand) {
		ann.undo()
		ann.patch(4, 0, unspell("¶Two"), view.Manner{Paste: true})
		ann.on("End", "delete", "")
		ann.undo()
	}}})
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
	inEveryOrder(t, "¶dog", func(ann, ben *hand) {
		ann.on("dog", "replace", "cat")
		ann.merge()
		ben.on("cat", "replace", "hen")
		ann.undo()
	}, reads("¶doghen"))
	playMeetings(t, map[string]meeting{
		"of one letter": {"¶dog", "¶doghen", func(ann, ben *hand) {
			ann.on("dog", "replace", "x")
			ann.merge()
			ben.on("x", "replace", "hen")
			ann.undo()
		}},
		"a letter for the old word stays in it": {"¶dog", "¶drog", func(ann, ben *hand) {
			ann.on("dog", "replace", "cat")
			ben.on("d", "type", "r")
			ann.undo()
		}},
	})
}

func TestAnUndoneMarkSparesARemovalWhereItChangedNothing(t *testing.T) {
	inEveryOrder(t, "¶One {bold:two}", func(ann, ben *hand) {
		ann.on("One two", "mark", "bold")
		ann.undo()
		ben.on("two", "mark", "-bold")
	}, reads("¶One two"))
}

func TestAnUndoneRemovalOfACommentSparesAReplacement(t *testing.T) {
	inEveryOrder(t, "¶{comment#c:One tw}o", func(ann, ben *hand) {
		ann.on("tw", "mark", "-comment#c")
		ann.undo()
		ben.on("two", "replace", "six")
	}, reads("¶{comment#c:One }six"))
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

func TestARedoneMoveSavesNoMoreThanTheFirst(t *testing.T) {
	for _, verb := range []string{"move", "cutpaste"} {
		b := newTable(0, "¶He was not at all guilty.¶End")
		b.join("cal").on("not at all ", "delete", "")
		b.ann.on("¶He was not at all guilty.", verb, "End")
		b.ann.undo()
		b.ben.on("not ", "type", "X")
		b.ben.on("at ", "type", "Y")
		b.ben.sync()
		b.ann.sync()
		if b.ann.redo(); b.merge() != "¶End¶He was XYguilty." {
			t.Errorf("after a %s all read %s", verb, b.merge())
		}
	}
}

func TestWordsThatAreMovedBeforeACorrectionStayOutOfTheOldWord(t *testing.T) {
	for _, verb := range []string{"replace", "retype"} {
		inEveryOrder(t, "¶A dog¶big ", func(ann, ben *hand) {
			ann.on("dog", verb, "cat")
			ann.merge()
			ben.on("big ", "move", "A ")
			ann.undo()
		}, reads("¶A big dog¶"))
	}
}

// A Reject of several paragraphs types a suggested marker among their words, and drops it in its last action.
func TestAMendWaitsForTheEndOfAReject(t *testing.T) {
	playSequels(t, "¶One¶Two¶End", func(ann, ben *hand) {
		ann.on("¶One¶Two", "move", "End")
		ben.on("¶One¶Two", "delete", "")
	}, map[string]sequel{"the move goes first": {"¶End", func(ann, ben *hand) {
		ben.on("One", "enter", "{block.insertion=ben:¶}")
		ben.merge()
		ann.undo()
		ann.merge()
		ben.patch(4, 1, nil, view.Manner{Verdict: true})
	}}})
}

func TestAnUndoYieldsToAChangeOfTheFormatThatItTakesBack(t *testing.T) {
	for first, verb := range map[string]string{"¶One": "link=draft", "¶{link=old:One}": "link=draft", "¶{link=older:One}": "-link"} {
		inEveryOrder(t, first, func(ann, ben *hand) {
			ann.on("One", "mark", verb)
			ann.merge()
			ben.on("One", "mark", "link=final")
			ann.undo()
		}, reads("¶{link=final:One}"))
	}
}

func TestAnothersUndoHidesNoUndo(t *testing.T) {
	for seed := range uint64(16) {
		b := newTable(seed, "¶One")
		b.part()
		b.ann.on("One", "mark", "link=oops")
		b.ann.undo()
		b.ben.on("One", "mark", "link=final")
		b.ben.sync()
		orPanic(b.m.service.Cut())
		b.ben.sync()
		b.ben.on("One", "mark", "bold")
		b.ben.undo()
		if b.ben.sync(); !reads("¶{link=final:One}")(b) {
			t.Errorf("seed %d:\n%s", seed, strings.Join(b.record, "\n"))
		}
	}
}

// A path names several containers, which the mend of tables merges one by one. So an undo does not give way to a whole path.
func TestAnUndoneQuotationDoesNotStayAroundACoEditorsHeaderRow(t *testing.T) {
	const start = "¶A{end:¶}{end:¶}¶B{end:¶}{end:¶}{end:¶}"
	within := []string{0: "/tableRow:a/tableCell:c", 2: "/tableRow:a/tableCell:c", "/tableRow:a", "/tableRow:b/tableCell:c", 6: "/tableRow:b/tableCell:c", "/tableRow:b", ""}
	set := func(h *hand, around, cell string, markers ...int) {
		for _, at := range markers {
			path := around + "table:t" + strings.Replace(within[at], "tableCell", cell, 1)
			h.did(h.byHand().Mark(at, 1, unspellMark("in="+path), view.Manner{Group: at > 0}))
		}
	}
	inEveryOrder(t, start, func(ann, ben *hand) {
		for _, around := range []string{"", "blockquote:q/"} {
			set(ann, around, "tableCell", 0, 2, 3, 4, 6, 7, 8)
			ann.merge()
		}
		set(ben, "blockquote:q/", "tableHeader", 0, 2)
		ann.undo()
	}, func(b *table) bool { return !strings.Contains(b.ann.reading(), "blockquote") })
}
