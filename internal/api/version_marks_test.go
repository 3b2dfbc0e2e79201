package api_test

import (
	"fmt"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/api"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/lab/slow"
)

// The version from before a large deletion is the only copy of what was deleted.
func TestTheVersionBeforeADeletionKeepsItsFormatting(t *testing.T) {
	slow.Test(t)
	s := startService(t)
	laptop, m := bookWithComments(t, s, 20)
	length := m.Len()
	noErrors(t, m.Delete(0, length)) // a slip of the hand
	noErrors(t, m.WaitSynced(s.Ctx))
	laptop.SetOffline(true) // or it would meet EN13
	s.Do(200, s.Admin, "POST", "manuscripts/book/cut", "")

	kept := apitest.JSON[api.Versions](s.Do(200, s.Admin, "GET", "manuscripts/book/versions", "")).Versions
	if len(kept) != 1 {
		t.Fatalf("the versions are %+v", kept)
	}
	s.Do(200, s.Admin, "POST", fmt.Sprintf("manuscripts/book/versions/%v/restore", kept[0].ID), "{}")
	restored := s.Synced(s.Laptop(client.Options{MarkLimit: 64}), "book")
	count := map[string]int{}
	for _, mark := range restored.Marks() {
		count[mark.Type]++
	}
	if restored.Len() != length || count["block"] != 1 || count["bold"] != 100_000 {
		t.Fatalf("restoring said that all was well, and gave %d of %d characters with the marks %v; the book had a heading and 100,000 bold words",
			restored.Len(), length, count)
	}
}

// An editor comments and formats offline, without typing, and then deletes the chapter by accident.
func TestTheVersionBeforeADeletionHasTheMarksMadeBeforeIt(t *testing.T) {
	s := startService(t)
	laptop := s.Laptop(client.Options{})
	m := s.Synced(laptop, "book")
	noErrors(t, m.Insert(0, strings.Repeat("Call me Ishmael. ", 200)))
	noErrors(t, m.WaitSynced(s.Ctx))
	laptop.SetOffline(true)
	for i := range 50 {
		noErrors(t, m.Mark(17*i+8, 7, editorComment(i)))
		noErrors(t, m.Mark(17*i, 4, delta.Attribute{Type: "italic", Value: "true"}))
	}
	made := len(m.Marks())
	noErrors(t, m.Delete(0, m.Len()))
	laptop.SetOffline(false)
	noErrors(t, m.WaitSynced(s.Ctx))

	kept := apitest.JSON[api.Versions](s.Do(200, s.Admin, "GET", "manuscripts/book/versions", "")).Versions
	s.Do(200, s.Admin, "POST", fmt.Sprintf("manuscripts/book/versions/%v/restore", kept[0].ID), "{}")
	if got := len(s.Synced(s.Laptop(client.Options{}), "book").Marks()); got != made {
		t.Errorf("the version from before the deletion has %d of the %d marks", got, made)
	}
}

// The book is a fiftieth of the full size, and the work grows with the square. Allocation stands for time, which is noisy.
func TestTheLaptopThatDeletedABookFollowsItsRestore(t *testing.T) {
	allocated := func(deleterFollows bool) uint64 {
		s := startService(t)
		laptop := s.Laptop(client.Options{})
		m, follower := s.Synced(laptop, "book"), s.Synced(s.Laptop(client.Options{}), "book")
		noErrors(t, m.Edit(markedBook().Slice(0, 12_000)))
		noErrors(t, m.WaitSynced(s.Ctx))
		marks := len(m.Marks())
		time.Sleep(1100 * time.Millisecond) // so that the deletion is a step of its own
		noErrors(t, m.Delete(0, m.Len()))
		noErrors(t, m.WaitSynced(s.Ctx))
		s.Eventually("the deletion has arrived", func() bool { return follower.Len() == 0 })
		if deleterFollows {
			follower = m
		} else {
			laptop.SetOffline(true)
		}
		kept := apitest.JSON[api.Versions](s.Do(200, s.Admin, "GET", "manuscripts/book/versions", "")).Versions

		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		s.Do(200, s.Admin, "POST", fmt.Sprintf("manuscripts/book/versions/%v/restore", kept[0].ID), "{}")
		for len(follower.Marks()) < marks && s.Ctx.Err() == nil {
			time.Sleep(100 * time.Millisecond)
		}
		runtime.ReadMemStats(&after)
		return (after.TotalAlloc - before.TotalAlloc) >> 20
	}
	if usual, got := allocated(false), allocated(true); got > 10*usual {
		t.Errorf("a restore allocates %d MiB if the laptop that made the deletion follows it, and %d MiB if not", got, usual)
	}
}
