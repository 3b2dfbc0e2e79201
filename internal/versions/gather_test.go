package versions

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/store"
)

func TestTheWordsOfEveryLargeDeletionAreInSomeVersionHoweverLittleACutAffords(t *testing.T) {
	const drafts = maxSteps + 100
	draft := func(i int) string { return fmt.Sprint("<", pageNumbered(i), ">") }
	l, log := newDraftedLog("ann", "ben"), Of(new(store.Memory), "novel")
	for i := range drafts {
		l.draft(i%2, draft(i))
		l.draft(i%2, "typo")
	}
	must(0, keeper{log, l.archive(), time.Now(), time.Hour, maxPerCut, time.Nanosecond, noTimeout}.keep())
	set, kept := must(log.Load(t.Context())), map[string]bool{}
	for _, v := range set.List() {
		for words := range strings.SplitAfterSeq(must(set.Read(v.ID)).Text(), ">") {
			kept[words] = true
		}
	}
	for i := range drafts {
		if !kept[draft(i)] {
			t.Fatalf("none of the %d versions has draft %d as it was", len(set.List()), i)
		}
	}
}
