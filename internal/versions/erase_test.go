package versions

import (
	"strings"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/store"
)

func TestALogThatWasReadBeforeAnErasureGivesNoVersion(t *testing.T) {
	log, l := Of(new(store.Memory), "novel"), newDraftedLog("ann")
	l.draft(0, strings.Repeat("A libel. ", 1000))
	early := l.archive()
	l.made(l.doc.Insert(authorOf(0), 0, "x"))
	l.send(0)
	must(0, log.EraseAll(t.Context(), l.archive(), must(l.archive().LedgerAt(l.entries.Last)).Place(), 0))

	must(0, log.KeepAllMoments(noTimeout, workOfACut, early, time.Now(), time.Hour))
	if n := must(log.Summary(t.Context())).Count; n != 0 {
		t.Errorf("the cut has made %d versions of erased words", n)
	}
	l.draft(0, strings.Repeat("A chapter. ", 1000))
	must(0, log.KeepMoments(t.Context(), l.archive(), time.Now(), time.Hour))
	if n := must(log.Summary(t.Context())).Count; n != 1 {
		t.Errorf("a later deletion has %d versions", n)
	}
}
