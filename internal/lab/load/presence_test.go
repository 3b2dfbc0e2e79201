package load

import (
	"context"
	"encoding/json"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/lab/script"
	"github.com/stetsync/stet/text"
)

func TestPresenceIsAnnouncedWhenTheEditorWould(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var p presence
		spoke := make(chan int, 100)
		begun := time.Now()
		at := func(second int, f func()) {
			time.Sleep(time.Until(begun.Add(time.Duration(second) * time.Second)))
			synctest.Wait()
			f()
		}
		p.start(new(stripe), func([]byte) { spoke <- int(time.Since(begun).Seconds()) })
		p.follow(true)
		at(25, func() { p.edited(&text.Edit{Kind: text.Insert, Text: "a"}) })
		at(26, func() { p.heard(7, false) }) // a newcomer
		at(27, func() { p.heard(7, false) })
		at(28, func() { p.heard(7, true) })
		at(29, func() { p.heard(7, false) }) // it is back
		at(30, func() { p.follow(false); p.follow(true) })
		at(31, func() { p.heard(7, false) }) // it had been forgotten, with all the others
		at(95, func() { p.heard(7, false) }) // and again, for its silence
		at(96, p.stop)
		at(200, func() {})
		var times []int
		for len(spoke) > 0 {
			times = append(times, <-spoke)
		}
		if want := []int{0, 20, 25, 26, 29, 31, 51, 71, 91, 95}; !slices.Equal(times, want) {
			t.Errorf("it spoke at %v, not at %v", times, want)
		}
	})
}

func TestAVisitorIsAnsweredAndFindsTheCursorOfEitherKindOfLaptop(t *testing.T) {
	t.Parallel()
	info := newSite(t)
	for _, isLight := range []bool{true, false} {
		r := apitest.Must(newRun(t.Context(), Config{Cluster: info, Presence: true, Dir: t.TempDir(), LaptopsPerDisk: 1, Patience: time.Minute}))
		t.Cleanup(r.close)
		name := map[bool]string{true: "light", false: "full"}[isLight]
		c := hire(r, 1, 0, &docPlan{writers: []float64{1}, light: isLight}, r.newDoc(name, false))
		c.writing[0].prepare(c.doc, *online)
		r.beginPresence()
		c.writing[0].prepare(c.doc, script.Step{Op: script.Insert, Text: "hello"})
		c.writing[0].seats[name].presence.repeatIn(time.Hour)
		r.settle(r.docs)

		heard := make(chan []byte, 100)
		visitor := apitest.Must(client.Open(t.TempDir(), client.Options{Servers: info.Servers, Token: info.Token, Hooks: func(string) client.Hooks {
			return client.Hooks{Presence: func(p client.Presence) { heard <- p.Data }}
		}}))
		defer visitor.Close()
		m := apitest.Must(visitor.Manuscript(name))
		apitest.Must(0, m.WaitSynced(t.Context()))
		apitest.Must(0, m.Announce(noCursor))
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		var said struct{ Selection []text.Anchor }
		for len(said.Selection) != 2 {
			select {
			case data := <-heard:
				apitest.Must(0, json.Unmarshal(data, &said))
			case <-ctx.Done():
				t.Fatalf("the %s laptop has not answered", name)
			}
		}
		if pos, ok := m.Locate(said.Selection[1]); pos != 5 || !ok {
			t.Errorf("the %s laptop's cursor is at %d, %v", name, pos, ok)
		}
	}
}
