package api_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/server"
	"github.com/stetsync/stet/internal/store"
)

// A halfArchivedStore has a copy that lacks the latest of one partition, as an archive can.
type halfArchivedStore struct {
	*store.Memory
	partitions, behind int

	mu      sync.Mutex
	archive *store.Memory // nil until it falls behind
}

func (s *halfArchivedStore) Append(ctx context.Context, log store.Log, after store.Pos, data []byte) (store.Pos, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	end, err := s.Memory.Append(ctx, log, after, data)
	if err == nil && s.archive != nil && log.Partition(s.partitions) != s.behind {
		s.archive.Append(context.Background(), log, after, data)
	}
	return end, err
}

func TestARepeatMakesWhicheverOfItsTwoCommitsAnArchiveLacks(t *testing.T) {
	const thread, copying = `POST /threads {"at":1,"quote":"It","text":"What?"}`, `POST /copy {"to":"book2"}`
	for lost, call := range map[string]string{"book": thread, "book/comments": thread, "book2": copying, "book2/comments": copying} {
		t.Run(lost, func(t *testing.T) {
			t.Parallel()
			book, disk := strings.TrimSuffix(lost, "/comments"), &halfArchivedStore{Memory: new(store.Memory), partitions: 2}
			for store.PartitionOf(book, disk.partitions) == store.PartitionOf(book+"/comments", disk.partitions) {
				disk.partitions++
			}
			s := &mortalSite{Site: apitest.New(t, 1).Start(server.Config{Store: disk, Partitions: disk.partitions})}
			s.send(0, "", "PUT /content It rained.")
			s.send(0, "", `POST /threads {"at":4,"quote":"rained","text":"Why?"}`)
			disk.mu.Lock()
			disk.archive, disk.behind = disk.Clone(), store.PartitionOf(lost, disk.partitions)
			disk.mu.Unlock()
			want := fmt.Sprintln(s.send(0, "key", call), s.state())
			s.Stop()
			disk.mu.Lock()
			restored := disk.archive.Clone()
			disk.mu.Unlock()
			s.Start(server.Config{Store: restored, Partitions: disk.partitions})
			if got := fmt.Sprintln(s.send(0, "key", call), s.state()); got != want {
				t.Errorf("the repeat gives\n%s\nand not\n%s", got, want)
			}
		})
	}
}
