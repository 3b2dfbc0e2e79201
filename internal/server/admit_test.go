package server

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/internal/inside"
	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/internal/replica"
	"github.com/stetsync/stet/internal/store"
)

func TestTurnsAreShortenedToBoundTheWait(t *testing.T) {
	const length = 40 * time.Millisecond
	for _, n := range []int{1, 10, 10_000} {
		l := line{within: pushWithin}
		l.add(turn{new(session), longestTurn}, 0) // it has gone
		for range n {
			l.add(turn{&session{held: [][]byte{nil}}, length}, 0)
		}
		var last time.Duration
		for range n {
			if l.next > last && l.due(l.next-1) != nil {
				t.Fatal("a turn began early")
			}
			if last = l.next; l.due(last) == nil {
				t.Fatal("a turn did not begin")
			}
		}
		if want := min(time.Duration(n-1)*length, pushWithin); last > want || last < want*99/100 {
			t.Errorf("the last of %d waited %v, not %v", n, last, want)
		}
	}
}

// open starts a new laptop on "book".
func (g *target) open(offline bool) (*client.Laptop, *client.Manuscript) {
	l, err := client.Open(g.TempDir(), client.Options{Servers: []string{g.url}, Token: "token", Offline: offline})
	g.ok(err)
	g.Cleanup(func() { l.Close() })
	m, err := l.Manuscript("book")
	g.ok(err)
	return l, m
}

func TestBacklogsThatWaitAreAllMerged(t *testing.T) {
	g := newTarget(t, new(store.Memory))
	const laptops, edits = 6, 8 * minBacklog // more than one push each
	var away []*client.Laptop
	var copies []*client.Manuscript
	for range laptops {
		l, m := g.open(true)
		g.ok(inside.Do(m, func(c *replica.Manuscript) (err error) {
			for i := 0; i < edits && err == nil; i++ {
				_, err = c.Insert(i, "x")
			}
			return err
		}))
		g.ok(m.WaitAcknowledged(t.Context()))
		away, copies = append(away, l), append(copies, m)
	}
	for _, l := range away {
		l.SetOffline(false)
	}
	g.until("the last has caught up", func() bool { return copies[laptops-1].Status().Following })
	away[laptops-1].SetOffline(true) // probably while it waits to push
	away[laptops-1].SetOffline(false)
	for _, m := range copies {
		g.until("every laptop has every edit", func() bool { return m.Len() == laptops*edits && m.Status().Settled })
	}
	p := g.partitions()[0]
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.held != 0 {
		t.Errorf("%d bytes are still counted as held", p.held)
	}
}

func TestACrowdOfNewLaptopsGetsAShortcutUntilTheNextCut(t *testing.T) {
	g := newTarget(t, new(store.Memory))
	_, author := g.open(false)
	var noise strings.Builder
	for range 2 * shortcutFrom {
		noise.WriteByte(byte('!' + rand.N(90)))
	}
	edit := func(s string) {
		g.ok(author.Insert(0, s))
		g.ok(author.Delete(1, 2))
		g.ok(author.WaitSynced(t.Context()))
	}
	cut := func() {
		_, err := g.Call(t.Context(), "book", link.Cut, 0)
		g.ok(err)
	}
	check := func() {
		_, m := g.open(false)
		g.ok(m.WaitSynced(t.Context()))
		if m.Text() != author.Text() {
			t.Fatal("a new laptop reads another text")
		}
		g.ok(m.Insert(3, "new"))
		g.until("the author sees the new laptop's edit", func() bool { return m.Text() == author.Text() })
	}
	edit(noise.String())
	cut()
	edit("after the cut")

	p := g.partitions()[0]
	g.until("there is a shortcut", func() bool {
		for key := range byte(2 * shortcutCrowd) {
			g.AcceptLaptop(new(tap)).Receive(slices.Concat(authFrame, openFrame(1, "book"), dataFrame(hello(key)), dataFrame(askToRead(1))))
		}
		time.Sleep(tick)
		p.mu.Lock()
		defer p.mu.Unlock()
		return p.manuscripts["book"].owner.Shortcut.Base > 0
	})
	edit("after the shortcut")
	check()
	cut()
	check()
}
