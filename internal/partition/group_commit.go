package partition

import (
	"sync"
	"time"

	"github.com/stetsync/stet/internal/batching"
	"github.com/stetsync/stet/internal/host"
	"github.com/stetsync/stet/internal/store"
)

// fullLoad is how many manuscripts a node commits in a second, once it lingers for as long as it may. So it does if all together commit fullLoadInAll.
const (
	fullLoad      = 6000
	fullLoadInAll = 18_000
)

// A groupCommit has a node's partitions start their commits together, so that they share messages, syncs and writes to laptops.
//
// Under a light load, the next group commit comes as soon as the commits of the last have ended, so nothing waits for a clock, and
// batches grow by themselves when the cores are busy. Under a heavier one it lingers, by the rule of batching.Load.
type groupCommit struct {
	env     host.Env
	longest time.Duration
	load    batching.Load

	mu       sync.Mutex
	waiting  []func(*store.BatchEntry)
	number   int           // of the last group commit
	at       time.Duration // when that was
	underWay int           // of its commits
	timerAt  time.Duration // or 0 if none is set
	cancel   func()
}

// join has a commit run at the next group commit. It must use its entry, or give it up.
func (b *groupCommit) join(commit func(*store.BatchEntry)) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.waiting = append(b.waiting, commit); len(b.waiting) == 1 {
		b.schedule()
	}
}

// schedule sets the timer for the next group commit, or brings it forward.
func (b *groupCommit) schedule() {
	now := b.env.Now()
	wait := b.load.Wait(now, b.longest)
	if b.underWay > 0 {
		wait = b.longest // so a commit that is stuck holds up the others only once
	}
	due := max(now, b.at+wait)
	if b.timerAt != 0 && b.timerAt <= due {
		return
	} else if b.timerAt != 0 {
		b.cancel()
	}
	next := b.number + 1
	start := func() { b.start(next) }
	if b.timerAt = due; due > now {
		b.cancel = b.env.After(due-now, start)
	} else {
		b.env.Go(start) // the rest of a relay's message may yet bring other partitions
	}
}

func (b *groupCommit) start(number int) {
	b.mu.Lock()
	if number <= b.number { // its timer was cancelled too late
		b.mu.Unlock()
		return
	}
	commits := b.waiting
	b.waiting, b.number, b.at, b.underWay, b.timerAt = nil, number, b.env.Now(), len(commits), 0
	b.mu.Unlock()

	batch := &store.Batch{After: b.env.After}
	entries := make([]*store.BatchEntry, len(commits))
	for i := range entries {
		entries[i] = batch.Reserve()
	}
	for i, commit := range commits {
		b.env.Go(func() {
			commit(entries[i])
			b.ended(number)
		})
	}
}

func (b *groupCommit) ended(number int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if number != b.number {
		return
	}
	if b.underWay--; b.underWay == 0 && len(b.waiting) > 0 {
		b.schedule()
	}
}
