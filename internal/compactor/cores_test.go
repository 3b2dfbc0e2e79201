package compactor

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func coresInABubble(own, most int, idle func() float64) *cores {
	origin := time.Now().Add(-time.Minute)
	return &cores{own: own, most: most, allowed: own, idle: idle, now: func() time.Duration { return time.Since(origin) }}
}

func TestCutsBorrowIdleCoresAndGiveThemBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const all = 8
		var c *cores
		var others float64 // cores that keystrokes take
		c = coresInABubble(2, 6, func() float64 { return max(0, all-others-float64(c.busy)) })
		var work sync.WaitGroup
		for range 500 {
			work.Go(func() {
				c.enter(0)
				defer c.leave()
				time.Sleep(110 * time.Millisecond)
			})
		}
		for _, step := range []struct {
			others float64
			want   int
		}{{0, 6}, {3, 4}, {7.5, 2}, {4.2, 3}, {1, 6}} {
			c.mu.Lock()
			others = step.others
			c.mu.Unlock()
			time.Sleep(time.Second + time.Millisecond)
			synctest.Wait()
			c.mu.Lock()
			if c.busy != step.want {
				t.Errorf("beside %v busy cores, cuts take %d, and should take %d", step.others, c.busy, step.want)
			}
			c.mu.Unlock()
		}
		work.Wait()
	})
}

func TestALightCutPassesOnlyBooksThatHaveNotWaitedLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := coresInABubble(1, 1, nil)
		c.enter(0)
		var order []string
		var work sync.WaitGroup
		queue := func(name string, weight uint64) {
			work.Go(func() {
				c.enter(c.now() + yieldsFor(weight))
				defer c.leave()
				order = append(order, name)
			})
			synctest.Wait()
		}
		queue("old giant", 1<<40)
		time.Sleep(QuickPatience)
		queue("book", 800_000)
		queue("note", 2000)
		queue("another note", 2000)
		c.leave()
		if work.Wait(); !slices.Equal(order, []string{"old giant", "note", "another note", "book"}) {
			t.Errorf("they went in the order %q", order)
		}
	})
}
