package catalog

import (
	"testing"
	"time"

	"github.com/stetsync/stet/internal/store"
)

func TestANodeDoesNotWaitForAStoreThatHasLostItsLayout(t *testing.T) {
	s := new(store.Memory)
	if hasLostLayout(t.Context(), s) {
		t.Fatal("an empty store counts as used, so nothing could be restored to it")
	}
	if _, err := s.Append(t.Context(), PartitionLog(1), store.Pos{}, []byte("a batch")); err != nil {
		t.Fatal(err)
	}
	done := make(chan error, 1)
	go func() { done <- AwaitLayout(t.Context(), s, 2) }()
	select {
	case err := <-done:
		if err != nil || CheckUsed(t.Context(), s) != nil {
			t.Errorf("the store is not in use again: %v", err)
		}
	case <-time.After(time.Minute):
		t.Error("the node waits for a server to put the store to use")
	}
}
