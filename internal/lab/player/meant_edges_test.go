package player

import (
	"strings"
	"testing"

	"github.com/stetsync/stet/internal/view"
	"github.com/stetsync/stet/text"
)

// A meeting is what two writers do apart, and what all must read afterwards.
type meeting struct {
	first, want string
	apart       func(ann, ben *hand)
}

func playMeetings(t *testing.T, all map[string]meeting) {
	for name, c := range all {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			inEveryOrder(t, c.first, c.apart, reads(c.want))
		})
	}
}

func TestACorrectionEndsWhereCoEditorsType(t *testing.T) {
	corrected := func(then func(ann, ben *hand)) func(ann, ben *hand) {
		return func(ann, ben *hand) {
			ann.on("dog", "replace", "cat")
			ann.merge()
			ben.on("cat", "type", "s")
			then(ann, ben)
		}
	}
	const first = "¶One dog.¶End"
	playMeetings(t, map[string]meeting{
		"bold": {first, "¶One {bold:cats}.¶End", corrected(func(ann, _ *hand) { ann.on("cat", "mark", "bold") })},
		"bold that is undone": {first, "¶One dogs.¶End", corrected(func(ann, _ *hand) {
			ann.on("cat", "mark", "bold")
			ann.merge()
			ann.undo()
			ann.undo()
		})},
		"the old word comes back where the new one has gone": {first, "¶One .¶Enddogs", corrected(func(ann, ben *hand) {
			ben.on("cats", "move", "End")
			ann.undo()
		})},
		"and without its bold": {first, "¶One dog.¶End", func(ann, ben *hand) {
			ann.on("dog", "replace", "cat")
			ann.merge()
			ben.on("cat", "mark", "bold")
			ann.undo()
		}},
	})
}

func TestAMoveSucceedsTheOneBeforeAndStillRanksByItsSize(t *testing.T) {
	t.Parallel()
	grown := func(then func(ann, ben *hand)) func(ann, ben *hand) {
		return func(ann, ben *hand) {
			ann.on("¶A", "move", "Two")
			ann.on("¶A", "type", " long tail")
			ann.merge()
			then(ann, ben)
		}
	}
	const first = "¶A¶Two¶Three¶End"
	playMeetings(t, map[string]meeting{
		"the larger is made twice": {first, "¶Two long tail¶Three¶End¶A", grown(func(ann, ben *hand) {
			ben.on("¶A long tail", "move", "Three")
			ben.on("¶A long tail", "move", "End")
			ann.on(" long tail", "move", "Two")
		})},
		"it is undone and redone": {first, "¶Two¶Three¶A¶End long tail", grown(func(ann, ben *hand) {
			ben.on("¶A long tail", "move", "Three")
			ben.undo()
			ben.redo()
			ann.on(" long tail", "move", "End")
		})},
		"the smaller is undone": {first, "¶Two¶Three¶A long tail¶End", grown(func(ann, ben *hand) {
			ben.on("¶A long tail", "move", "Three")
			ann.on(" long tail", "move", "End")
			ann.undo()
		})},
		"both start in moved words": {"¶A, cc dd ee¶Xy¶Two¶End", "¶AX¶¶Twoy, cc¶End dd ee", func(ann, ben *hand) {
			ann.on("Xy", "move", "A")
			ann.merge()
			ben.on("y, cc dd ee", "move", "End")
			ann.on("y, cc", "move", "Two")
		}},
		"it grows and moves over and over": {first, "¶Two¶Three¶A" + strings.Repeat("a", 20) + "¶End", func(ann, _ *hand) {
			for i := range 20 {
				ann.on("¶A", "type", "a")
				ann.on("¶A"+strings.Repeat("a", i+1), "move", []string{"End", "Three"}[i%2])
			}
		}},
	})
}

func TestANewBlockLeavesEveryMoveThatItsWriterHadNotSeen(t *testing.T) {
	t.Parallel()
	const first = "¶A fox¶One¶Two¶End"
	playMeetings(t, map[string]meeting{
		"the words are moved twice": {first, "¶A¶New¶One¶Two fox¶End", func(ann, ben *hand) {
			ann.on(" fox", "move", "One")
			ann.on(" fox", "move", "Two")
			ben.on("fox", "enter", "¶New")
		}},
		"he has seen the first": {first, "¶A¶One¶New¶Two fox¶End", func(ann, ben *hand) {
			ann.on(" fox", "move", "One")
			ann.merge()
			ann.on(" fox", "move", "Two")
			ben.on("fox", "enter", "¶New")
		}},
		"the second is undone": {first, "¶A¶New¶One fox¶Two¶End", func(ann, ben *hand) {
			ann.on(" fox", "move", "One")
			ann.on(" fox", "move", "Two")
			ben.on("fox", "enter", "¶New")
			ann.merge()
			ann.undo()
		}},
	})
}

func TestBoldAtABlocksEndGrowsWithoutAMend(t *testing.T) {
	b := newTable(0, "¶A fox¶End")
	b.ann.on("fox", "mark", "bold")
	b.ben.on("fox", "type", "es")
	if got := b.merge(); got != "¶A {bold:foxes}¶End" || b.replay.Edits()["ann"] != 1 || b.replay.Edits()["ben"] != 1 {
		t.Errorf("all read %s, after the edits %v", got, b.replay.Edits())
	}
}

func TestNewBlocksKeepTheirFormats(t *testing.T) {
	playMeetings(t, map[string]meeting{
		"at the text's end": {"¶A fox", "¶A {bold:fox}¶New {italic:one}¶Two", func(ann, ben *hand) {
			ann.on("fox", "mark", "bold")
			ben.on("fox", "enter", "¶New {italic:one}¶Two")
		}},
		"some of it is bold too": {"¶A fox", "¶A {bold:fox}¶New {bold:one} too", func(ann, ben *hand) {
			ann.on("fox", "mark", "bold")
			ben.on("fox", "enter", "¶New one")
			ben.on("one", "mark", "bold")
			ben.on("one", "enter", " too")
		}},
		"unless the mark goes on past them": {"¶A fox¶End", "¶A {bold:fox¶New¶End}", func(ann, ben *hand) {
			ann.on("fox¶End", "mark", "bold")
			ben.on("fox", "enter", "¶New")
		}},
		"the next block is deleted": {"¶A fox¶Two¶End", "¶A {bold:fox}¶New¶End", func(ann, ben *hand) {
			ann.on("fox", "mark", "bold")
			ben.on("fox", "enter", "¶New")
			ben.on("¶Two", "delete", "")
		}},
		"the next block is joined": {"¶A fox¶End", "¶A {bold:fox}¶NewEnd", func(ann, ben *hand) {
			ann.on("fox", "mark", "bold")
			ben.on("fox", "enter", "¶New")
			ben.perform(gesture{verb: "delete", at: 10, n: 1})
		}},
		"their writer types on": {"¶A fox¶End", "¶A {bold:fox}¶New words¶More¶End", func(ann, ben *hand) {
			ann.on("fox", "mark", "bold")
			ben.on("fox", "enter", "¶New")
			ben.sync()
			ben.on("New", "type", " words\nMore")
		}},
		"the bold is undone": {"¶A fox¶End", "¶A fox¶{bold:New} one¶End", func(ann, ben *hand) {
			ann.on("fox", "mark", "bold")
			ben.on("fox", "enter", "¶{bold:New} one")
			ann.merge()
			ann.undo()
		}},
	})
}

func TestALateUndoOfWhatBothDeletedBringsItBackOnce(t *testing.T) {
	for seed := range uint64(8) {
		b := newTable(seed, "¶One two three.")
		for _, h := range []*hand{b.ann, b.ben} {
			h.on("three.", "type", " Mine.")
			h.on("two ", "delete", "")
		}
		for range text.Grace + 1 + seed%4 {
			b.merge()
			orPanic(b.m.sync(b.m.order[0]))
			orPanic(b.m.service.Cut())
		}
		b.merge()
		b.ann.undo()
		b.ben.undo()
		if !reads("¶One two three. Mine. Mine.")(b) {
			t.Errorf("seed %d:\n%s", seed, strings.Join(b.record, "\n"))
		}
	}
}

func TestACorrectionSharesOnlyWhatAllOfTheOldWordsGet(t *testing.T) {
	const fox = "¶One¶End big fox."
	replacedAnd := func(words, verb, with string) func(ann, ben *hand) {
		return func(ann, ben *hand) {
			ann.on("big fox", "replace", "two")
			ben.on(words, verb, with)
		}
	}
	playMeetings(t, map[string]meeting{
		"the first is moved": {fox, "¶Onebig ¶End two.", replacedAnd("big ", "move", "One")},
		"the last is moved":  {fox, "¶One fox¶End two.", replacedAnd(" fox", "cutpaste", "One")},
		"both are moved":     {fox, "¶Onetwo¶End .", replacedAnd("big fox", "move", "One")},
		"a link comes off": {"¶See {link=x:page 5} now", "¶See page 6 now", func(ann, ben *hand) {
			ann.on("5", "replace", "{link=x:6}")
			ben.on("page 5", "mark", "-link")
		}},
		"a link is undone": {"¶See page 5 now", "¶See page 6 now", func(ann, ben *hand) {
			ann.on("5", "replace", "6")
			ben.on("page 5", "mark", "link=x")
			ben.merge()
			ben.undo()
		}},
	})
}

func TestUndoBringsNoOldWordOutOfADeletedPassage(t *testing.T) {
	t.Parallel()
	deleted := func(verb, words string) func(ann, ben *hand) {
		return func(ann, ben *hand) {
			ann.on("End", "type", "!")
			ann.on("Tom", verb, "Mary")
			ann.merge()
			ben.on(words, "delete", "")
			ann.merge()
			ann.undo()
		}
	}
	const first = "¶One¶So Tom ran¶End"
	playMeetings(t, map[string]meeting{
		"replaced":                     {first, "¶One¶End!", deleted("replace", "¶So Mary ran")},
		"typed over":                   {first, "¶One¶End!", deleted("overtype", "¶So Mary ran")},
		"some of the new word is left": {first, "¶One¶Tom ran¶End!", deleted("overtype", "So M")},
		"just the new word is deleted": {first, "¶One¶So Tom ran¶End!", deleted("replace", "Mary")},
		"it is replaced in turn": {first, "¶One¶So TomSue ran¶End", func(ann, ben *hand) {
			ann.on("Tom", "overtype", "Mary")
			ann.merge()
			ben.on("Mary", "overtype", "Sue")
			ann.merge()
			ann.undo()
		}},
		"the next replacement adjoins it": {"¶Tom ran. Tom sat.", "¶Tom sat.", func(ann, ben *hand) {
			ann.patch(1, 3, unspell("Mary"), view.Manner{})
			ann.patch(11, 3, unspell("Mary"), view.Manner{Group: true})
			ann.merge()
			ben.on("Mary ran. ", "delete", "")
			ann.merge()
			ann.undo()
		}},
		"the deletion is undone too": {first, "¶One¶So Mary ran¶End!", func(ann, ben *hand) {
			deleted("overtype", "¶So Mary ran")(ann, ben)
			ben.undo()
		}},
	})
}

func TestNewBlocksStayInTheirChapters(t *testing.T) {
	t.Parallel()
	book := strings.NewReplacer("#", "{block=heading:¶}").Replace
	first := book("#One¶Aa#Two¶Bb#Three¶Cc")
	undone := func(meet func(*table)) func(ann, ben *hand) {
		return func(ann, ben *hand) {
			ann.on("¶Two¶Bb", "move", "Cc")
			meet(ann.table)
			ben.on("Bb", "enter", "¶New b")
			ben.on("Cc", "enter", "¶New c")
			ann.merge()
			ann.undo()
		}
	}
	playMeetings(t, map[string]meeting{
		"a last chapter stays last": {first, book("#One¶Aa#Three¶Cc¶More#Two¶Bb#Four¶Dd"), func(ann, ben *hand) {
			ann.on("¶Three¶Cc", "move", "Aa")
			ben.on("Cc", "enter", book("¶More#Four¶Dd"))
		}},
		"a chapter is moved there": {first, book("#One¶Aa#Three¶Cc¶New#Two¶Bb"), func(ann, ben *hand) {
			ann.on("¶Two¶Bb", "move", "Cc")
			ben.on("Cc", "enter", "¶New")
		}},
		"a corrected paragraph is moved there": {book("#One¶Aa bb cc#Two¶Bb"), book("#One#Two¶Bb¶Aa cc#Three"), func(ann, ben *hand) {
			ben.on(" bb", "delete", "")
			ben.merge()
			ben.on("¶Aa cc", "move", "Bb")
			ann.on("Bb", "enter", book("#Three"))
		}},
		"a chapter is typed there": {first, first + book(" on¶New#Four¶Dd"), func(ann, ben *hand) {
			ann.on("Cc", "enter", book("#Four¶Dd"))
			ben.on("Cc", "enter", " on¶New")
		}},
		"a move is undone":            {first, book("#One¶Aa#Two¶Bb¶New b#Three¶Cc¶New c"), undone(func(*table) {})},
		"one that both saw is undone": {first, book("#One¶Aa#Two¶Bb¶New b#Three¶Cc¶New c"), undone(func(b *table) { b.merge() })},
	})
}

func TestAMendTakesNothingAlongAndNothingAway(t *testing.T) {
	playMeetings(t, map[string]meeting{
		"words take no format from the block that they leave": {"¶One", "¶One more¶{bold:New}", func(ann, ben *hand) {
			ann.on("One", "enter", "¶New")
			ann.on("New", "mark", "bold")
			ben.on("One", "type", " more")
		}},
		"two writers' words stay in a deleted block": {"¶One¶Two¶She did sign", "¶Two¶One¶She did so so sign", func(ann, ben *hand) {
			cal := ann.join("cal")
			ann.on("did ", "type", "so ")
			cal.on("did ", "type", "so ")
			ben.on("¶One", "move", "Two")
			ben.on("¶She did sign", "delete", "")
			for _, h := range []*hand{ben, cal, ann, ben} {
				h.sync()
			}
			ben.undo()
		}},
	})
}
