package manuscript_test

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/internal/host"
	"github.com/stetsync/stet/internal/inside"
	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/internal/manuscript"
	"github.com/stetsync/stet/internal/owner"
	"github.com/stetsync/stet/internal/replica"
	"github.com/stetsync/stet/internal/server/servertest"
	"github.com/stetsync/stet/internal/store"
)

func TestBacklogsThatWaitAreAllMerged(t *testing.T) {
	g := servertest.Start(t, new(store.Memory))
	const laptops, edits = 6, 8 * manuscript.MinBacklog // more than one push each
	var away []*client.Laptop
	var copies []*client.Manuscript
	for range laptops {
		l, m := g.OpenLaptop(true)
		g.OK(inside.Do(m, func(c *replica.Manuscript) (err error) {
			for i := 0; i < edits && err == nil; i++ {
				_, err = c.Insert(i, "x")
			}
			return err
		}))
		g.OK(m.WaitAcknowledged(t.Context()))
		away, copies = append(away, l), append(copies, m)
	}
	for _, l := range away {
		l.SetOffline(false)
	}
	g.Until("the last has caught up", func() bool { return copies[laptops-1].Status().Following })
	away[laptops-1].SetOffline(true) // probably while it waits to push
	away[laptops-1].SetOffline(false)
	for _, m := range copies {
		g.Until("every laptop has every edit", func() bool { return m.Len() == laptops*edits && m.Status().Settled })
	}
	held := -1
	if g.EachTable(func(only *manuscript.Table) { held = only.HeldBytes() }); held != 0 {
		t.Errorf("%d bytes are still counted as held", held)
	}
}

func TestACrowdOfNewLaptopsGetsAShortcutUntilTheNextCut(t *testing.T) {
	g := servertest.Start(t, new(store.Memory))
	_, author := g.OpenLaptop(false)
	var noise strings.Builder
	for range 2 * owner.ShortcutFrom {
		noise.WriteByte(byte('!' + rand.N(90)))
	}
	edit := func(s string) {
		g.OK(author.Insert(0, s))
		g.OK(author.Delete(1, 2))
		g.OK(author.WaitSynced(t.Context()))
	}
	cut := func() {
		_, err := g.Call(t.Context(), "book", link.Cut, 0)
		g.OK(err)
	}
	check := func() {
		_, m := g.OpenLaptop(false)
		g.OK(m.WaitSynced(t.Context()))
		if m.Text() != author.Text() {
			t.Fatal("a new laptop reads another text")
		}
		g.OK(m.Insert(3, "new"))
		g.Until("the author sees the new laptop's edit", func() bool { return m.Text() == author.Text() })
	}
	edit(noise.String())
	cut()
	edit("after the cut")

	var crowd []*servertest.Tap
	g.Until("a new laptop is sent a shortcut", func() bool {
		for key := range byte(2 * manuscript.ShortcutCrowd) {
			tap := new(servertest.Tap)
			g.AcceptLaptop(tap).Receive(slices.Concat(servertest.AuthFrame, servertest.OpenFrame(1, "book"), servertest.DataFrame(servertest.Hello(key)), servertest.DataFrame(servertest.AskToRead(1))))
			crowd = append(crowd, tap)
		}
		time.Sleep(host.Tick)
		report, err := g.Call(t.Context(), "book", link.Stat, 0)
		g.OK(err)
		return slices.ContainsFunc(crowd, func(tap *servertest.Tap) bool { return tap.AnswerBase() > report.Ledger.Checkpoint })
	})
	edit("after the shortcut")
	check()
	cut()
	check()
}
