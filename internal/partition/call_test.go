package partition_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/internal/store"
)

// A slowCommitStore takes a while over each commit, so that calls arrive while one is under way.
type slowCommitStore struct{ store.Memory }

func (s *slowCommitStore) Append(ctx context.Context, log store.Log, after store.Pos, data []byte) (store.Pos, error) {
	if log.Kind == store.Partition {
		time.Sleep(40 * time.Millisecond)
	}
	return s.Memory.Append(ctx, log, after, data)
}

func TestAReportTellsOnlyOfWhatIsSaved(t *testing.T) {
	st, ctx := new(slowCommitStore), t.Context()
	s, _ := ownEverything(t, st, time.Minute)
	for round := range 5 {
		name := fmt.Sprint("novel", round)
		must(s.Call(ctx, name, link.Create, 0))
		time.AfterFunc(20*time.Millisecond, func() { s.Call(ctx, name, link.Erase, 0) })
		for must(s.Call(ctx, name, link.Stat, 0)).Ledger.Exists() {
		}
		if must(must(catalog.Open(ctx, st)).Ledger(ctx, name)).Exists() {
			t.Fatalf("%s is said to be deleted, and a crash now would bring it back", name)
		}
	}
}

func TestACutIsNotRefusedForAManuscriptThatIsMadeJustAfterIt(t *testing.T) {
	ctx := t.Context()
	s, _ := ownEverything(t, new(slowCommitStore), time.Minute)
	must(s.Call(ctx, "novel", link.Stat, 0))
	ignore := func(link.Report, error) {}
	s.Ask("novel", link.Stat, 0, ignore) // while its commit is under way, the next two gather for one
	time.Sleep(10 * time.Millisecond)
	time.AfterFunc(10*time.Millisecond, func() { s.Ask("novel", link.Create, 0, ignore) })
	if report := must(s.Call(ctx, "novel", link.Cut, 0)); report.Ledger.Exists() && !report.Done {
		t.Error("the manuscript exists and is in no recovery, but the cut was refused")
	}
}

// A lockedStore commits nothing while it is locked.
type lockedStore struct {
	store.Memory
	commits sync.RWMutex
}

func (s *lockedStore) Append(ctx context.Context, log store.Log, after store.Pos, data []byte) (store.Pos, error) {
	s.commits.RLock()
	defer s.commits.RUnlock()
	return s.Memory.Append(ctx, log, after, data)
}

func TestAGlanceWaitsForNoCommit(t *testing.T) {
	st, ctx := new(lockedStore), t.Context()
	s, _ := ownEverything(t, st, time.Minute)
	must(s.Call(ctx, "novel", link.Create, 0))
	st.commits.Lock()
	defer st.commits.Unlock()
	if !must(s.Call(ctx, "novel", link.Glance, 0)).Ledger.Exists() {
		t.Error("its ledger is empty")
	}
}
