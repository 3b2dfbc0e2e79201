package server

import (
	"testing"
	"time"
)

func TestTheRestAfterMakingManyVersionsEndsWhenTextMustBeErased(t *testing.T) {
	const ended, due = time.Hour, time.Hour + 10*time.Second
	for versioning, want := range map[time.Duration]bool{36 * time.Second: true, 0: false} {
		m, j := new(manuscript), &job{versioning: versioning}
		j.computed.Store(int64(37 * time.Second))
		m.restAfterCut(j, nil, ended)
		if m.cuts.rested(due) {
			t.Error("with nothing to erase, it does not rest")
		}
		m.cuts.eraseBy = due
		if got := m.cuts.rested(due); got != want {
			t.Errorf("after %v of making versions, it may cut when it must erase: %v", versioning, got)
		}
	}
}
