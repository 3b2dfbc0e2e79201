package view

import (
	"testing"

	"github.com/stetsync/stet/text"
)

// Without her pin, Ann's laptop can only compare the two texts, and some of Ben's words read like hers.
func TestUndoTakesNoWordsThatOnlyReadLikeOnesOwn(t *testing.T) {
	t.Parallel()
	w, ann, ben := twoPeople(t, "We left.")
	ann.did(ann.Insert(8, " The road was long and dark.", Manner{}))
	w.sync(ann.laptop, ben.laptop)
	ben.did(ben.Delete(8, 28, Manner{}))
	ben.did(ben.Insert(8, " The inn was warm and bright.", Manner{}))
	w.laptops = w.laptops[1:]
	w.cuts(3, ben.laptop)
	ann.laptop.pull(true)
	ann.did(ann.Undo())
	ann.reads("We left. The inn was warm and bright.")
}

func TestAfterAFallbackUndoTakesBackTheLastDeletionAndNoOlderStep(t *testing.T) {
	t.Parallel()
	w, ann, _ := twoPeople(t, "It rained. We left.")
	ann.did(ann.Insert(19, " Saved.", Manner{}))
	w.sync(ann.laptop)
	ann.did(ann.Delete(0, 11, Manner{}))
	next := w.copy()
	ann.did(next.Delete(text.Author{Replica: 9}, 0, 11))
	ann.laptop.doc.Replace(next)
	ann.laptop.doc.DoubtIDs()
	for range 2 {
		ann.did(ann.Undo())
		ann.reads("It rained. We left. Saved.")
	}
}

func TestUndoTakesBackADeletionThatAFallbackHasHiddenAgain(t *testing.T) {
	t.Parallel()
	w, ann, _ := twoPeople(t, "It rained. We left.")
	w.cuts(1, ann.laptop)
	ann.did(ann.Delete(0, 11, Manner{}))
	next := w.copy()
	ann.laptop.replica += 100
	ann.did(next.Hide(text.Author{Replica: ann.laptop.replica}, 0, 11, text.Claim{}))
	ann.laptop.doc.Replace(next)
	ann.laptop.doc.DoubtIDs()
	ann.did(ann.Undo())
	ann.reads("It rained. We left.")
}
