package player

import (
	"strings"
	"testing"

	"github.com/stetsync/stet/internal/lab/knownbug"
)

// Two writers set formats and undo them all, and sync whenever they like. The text then reads as it did.
func undoneFormatsLeaveNoTrace(seed uint64) (*table, bool) {
	t := newTable(seed, "¶Aa{bold:Bb}{link=x:Cc}")
	want, hands, steps := t.ann.reading(), []*hand{t.ann, t.ben}, [2]int{}
	maybeSync := func() {
		for t.IntN(3) == 0 {
			hands[t.IntN(2)].sync()
		}
	}
	for range 2 + t.IntN(3) {
		i := t.IntN(2)
		steps[i] += hands[i].some(1, "mark", "")
		maybeSync()
	}
	for steps != [2]int{} {
		if i := t.IntN(2); steps[i] > 0 {
			hands[i].undo()
			steps[i]--
			maybeSync()
		}
	}
	return t, t.same(t.merge(), want)
}

func TestLawsOfFormatsThatAllUndo(t *testing.T) {
	t.Parallel()
	checkLaw(t, undoneFormatsLeaveNoTrace)
}

func TestAnUndoBringsBackNoFormatThatItsWriterHasUndone(t *testing.T) {
	for _, isHeard := range []bool{true, false} {
		b := newTable(0, "¶One two")
		b.ben.perform(gesture{verb: "type", at: 1, with: "Oh "})
		b.ben.on("two", "mark", "link=ben")
		b.merge()
		b.ann.on("two", "mark", "link=ann")
		b.merge()
		if b.ben.undo(); b.ben.reading() != "¶One {link=ann:two}" {
			t.Errorf("his undo has not passed over the link: %s", b.ben.reading())
		}
		if isHeard {
			b.merge()
		}
		b.ann.undo()
		if got := b.merge(); got != "¶One two" {
			t.Errorf("all read %s", got)
		}
	}
}

func TestANewFormatBeatsTheOneThatAnUndoGivesWayTo(t *testing.T) {
	b := newTable(0, "¶One two")
	b.ben.on("two", "mark", "link=ben")
	b.ben.sync()
	b.ann.on("two", "mark", "link=first")
	b.merge()
	b.ann.on("two", "mark", "link=last")
	b.ben.undo()
	if got := b.merge(); got != "¶One {link=last:two}" {
		t.Errorf("all read %s", got)
	}
}

// Both writers style one block, and undo, redo and sync whenever they like. Ben ends by undoing all, and Ann by setting a style, which must stand.
func aStyleOutlastsAnothersUndos(seed uint64) (*table, bool) {
	t := newTable(seed, "¶Aa")
	hands := []*hand{t.ann, t.ben}
	maybeSync := func() {
		for t.IntN(2) == 0 {
			hands[t.IntN(2)].sync()
			t.maybeCut()
		}
	}
	for range 1 + t.IntN(5) {
		switch h := hands[t.IntN(2)]; t.IntN(5) {
		case 0:
			h.undo()
		case 1:
			h.redo()
		default:
			h.perform(gesture{verb: "mark", n: 1, with: "block=" + t.fresh()})
		}
		maybeSync()
	}
	t.ann.perform(gesture{verb: "mark", n: 1, with: "block=last"})
	for range 5 {
		maybeSync()
		t.ben.undo()
	}
	return t, t.same(t.merge(), "{block=last:¶}Aa")
}

func TestLawsOfFormatsThatOneWriterSetsTwice(t *testing.T) {
	knownbug.Open(t, "YK4", "breaks a law")
	for seed, holds := range map[uint64]func(uint64) (*table, bool){
		1293: undoneFormatsLeaveNoTrace, 2135: aStyleOutlastsAnothersUndos, 2596: aStyleOutlastsAnothersUndos, 267: aStyleOutlastsAnothersUndos,
	} {
		if table, ok := holds(seed); !ok {
			t.Errorf("seed %d breaks a law:\n%s", seed, strings.Join(table.record, "\n"))
		}
	}
}
