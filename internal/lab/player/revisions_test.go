package player

import (
	"fmt"
	"testing"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/flaw"
)

// checkRevisions plays a history with a restore. Before that and after it, the revision must never fall, nor stay when the text changes.
func checkRevisions(seed int) error {
	_, steps := restoredHistory(newAuthor(seed, false), 1+seed%2)
	w := newAuthor(seed, false).w
	var had uint64
	var read delta.Delta
	for i, s := range steps {
		if err := w.take(s); err != nil {
			return err
		}
		l := w.service.Ledger()
		revision, now := l.Revision(), w.replayAt(l.Position()).Read()
		if s.op != "restore" && (revision < had || revision == had && markUp(now) != markUp(read)) || revision > l.Index {
			return fmt.Errorf("seed %d, step %d: the revision goes from %d to %d of %d, and the text from %v to %v", seed, i, had, revision, l.Index, read, now)
		}
		had, read = revision, now
	}
	return nil
}

func TestARevisionRisesWithEveryChange(t *testing.T) {
	t.Parallel()
	inParallel(t, max(100, *histories), func(i int) {
		if err := checkRevisions(*firstSeed + i); err != nil {
			t.Error(err)
		}
	})
}

func TestARevisionOfALostLogIsNoticed(t *testing.T) {
	defer flaw.Plant(t, flaw.ForeignRevision)()
	for seed := range 100 {
		if checkRevisions(seed) != nil {
			return
		}
	}
	t.Error("the flaw went unnoticed")
}
