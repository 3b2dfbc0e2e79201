package datanode

import (
	"fmt"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/store"
)

func processorTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkGroupCommit has each of three nodes in turn append 3 kB, divided among the partitions that it leads. It reports
// the processor time that all three spend on one such group commit, and how long the group commit takes.
func BenchmarkGroupCommit(b *testing.B) {
	for _, partitions := range []int{3, 12, 24, 48} {
		b.Run(fmt.Sprint(partitions), func(b *testing.B) {
			cfg := Config{Peers: []string{freeAddr(b), freeAddr(b), freeAddr(b)}, Secret: auth.NewSecret(), Partitions: partitions}
			var nodes []*Node
			for cfg.Index = range cfg.Peers {
				cfg.Dir = b.TempDir()
				nodes = append(nodes, must(Start(b.Context(), cfg)))
				defer nodes[cfg.Index].Close()
			}
			led := make([][]int, len(nodes))
			for partition, homes := range must(nodes[0].Client().Layout(patient(b))).Homes {
				led[homes[0]-1] = append(led[homes[0]-1], partition)
				for ctx := patient(b); !nodes[homes[0]-1].Leads(partition) && sleep(ctx, 10*time.Millisecond); {
				}
			}
			ends, began := make([]store.Pos, partitions), processorTime()
			var waited time.Duration
			for turn := 0; b.Loop(); turn = (turn + 1) % len(nodes) {
				started := time.Now()
				appendTogether(b, nodes[turn], led[turn], ends)
				waited += time.Since(started)
				time.Sleep(time.Millisecond)
			}
			b.ReportMetric(float64((processorTime()-began).Microseconds())/float64(b.N), "cpu-µs/beat")
			b.ReportMetric(float64(waited.Nanoseconds())/float64(b.N), "ns/op")
		})
	}
}

func appendTogether(b *testing.B, n *Node, partitions []int, ends []store.Pos) {
	batch := &store.Batch{After: new(env).After}
	var entries []*store.BatchEntry
	for range partitions {
		entries = append(entries, batch.Reserve())
	}
	var appends sync.WaitGroup
	for i, partition := range partitions {
		appends.Go(func() {
			log := store.Log{Kind: store.Partition, Name: strconv.Itoa(partition)}
			ends[partition] = must(n.Client().Append(entries[i].Use(b.Context()), log, ends[partition], make([]byte, 3000/len(partitions))))
		})
	}
	appends.Wait()
}
