package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"
	"sync"

	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/recovery"
)

// Findings are the single manuscripts with which something is wrong. They do not spoil the rest of a backup: if they
// did, one writer could leave a whole cluster without any.
type Findings struct {
	Unreadable []string `json:"unreadable,omitempty"` // replaying them fails, takes over a minute, or stops short; each with the reason
	Unpinned   []string `json:"unpinned,omitempty"`   // they were cut too often to be pinned, so their recovery may not be exact
}

// Check reads a whole backup and verifies its checksums. If deep, it also replays each manuscript, as a laptop would.
func Check(ctx context.Context, from io.Reader, deep bool, progress Progress) (Summary, Findings, error) {
	var mu sync.Mutex
	var found Findings
	var setting recovery.Setting
	v := visitor{workers: runtime.GOMAXPROCS(0), recovery: &setting}
	var point uint64
	v.begin = func(_ context.Context, summary Summary) error {
		point = summary.point().ID
		return nil
	}
	v.manuscript = func(ctx context.Context, c catalog.Copy) error {
		var unreadable error
		if deep {
			unreadable = replayWithin(ctx, c)
		}
		if unreadable == nil && setting.Lacks(c.Name, c.Ledger) {
			unreadable = errors.New("its last saved edits are missing; the rest can be restored")
		}
		mu.Lock()
		defer mu.Unlock()
		if unreadable != nil {
			found.Unreadable = append(found.Unreadable, fmt.Sprintf("%q: %v", c.Name, unreadable))
		}
		if !c.Ledger.IsPinnedBy(point) {
			found.Unpinned = append(found.Unpinned, c.Name)
		}
		return nil
	}
	summary, err := v.visit(ctx, from, progress)
	if !summary.Pinned {
		found.Unpinned = nil // none was meant to be
	}
	slices.Sort(found.Unreadable)
	slices.Sort(found.Unpinned)
	return summary, found, err
}

// replayWithin stops waiting when its context ends. The replay itself cannot be stopped.
func replayWithin(ctx context.Context, c catalog.Copy) error {
	done := make(chan error, 1)
	go func() { done <- replay(c) }()
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
		return errors.New("replaying it takes too long")
	}
}

func replay(c catalog.Copy) (err error) {
	defer func() {
		if panicked := recover(); panicked != nil {
			err = fmt.Errorf("replaying it panics: %v", panicked)
		}
	}()
	state, err := c.StoredLog.At(c.Ledger.Index)
	if err == nil && !bytes.Equal(state.Ledger.Encode(), c.Ledger.Encode()) {
		return errors.New("its log and its ledger disagree")
	} else if err != nil {
		return err
	}
	return c.StoredLog.VerifyShelf()
}
