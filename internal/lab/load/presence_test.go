package load

import (
	"context"
	"testing"
	"time"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/inside"
	"github.com/stetsync/stet/internal/lab/script"
	"github.com/stetsync/stet/internal/replica"
)

func TestAVisitorFindsTheCursorOfEitherKindOfLaptop(t *testing.T) {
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
		r.settle(r.docs)

		visitor := apitest.Must(client.Open(t.TempDir(), client.Options{Servers: info.Servers, Token: info.Token}))
		defer visitor.Close()
		m := apitest.Must(visitor.Manuscript(name))
		apitest.Must(0, m.WaitSynced(t.Context()))
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		for pos := -1; pos != 5; time.Sleep(5 * time.Millisecond) {
			apitest.Must(0, inside.Do(m, func(core *replica.Manuscript) error {
				others, _ := core.CoEditors()
				for _, other := range others {
					_, pos, _ = other.Cursor.Locate(core.Doc())
				}
				return nil
			}))
			if ctx.Err() != nil {
				t.Fatalf("the %s laptop's cursor is at %d", name, pos)
			}
		}
	}
}

func TestATypistClicksOnlyToLeaveItsCaretOrToReturn(t *testing.T) {
	m := apitest.Must(replica.Open(nil, replica.Options{Random: func() uint64 { return 1 }}))
	apitest.Must(m.Insert(0, "some words"))
	typist := typist{cursor: m.Doc().Cursor(4, 0)}
	key, backspace := script.Step{Op: script.Insert, At: 4, Text: "a"}, script.Step{Op: script.Delete, At: 3, Len: 1}
	for i, step := range []struct {
		script.Step
		clicks bool
	}{{key, true}, {key, false}, {backspace, false}, {script.Step{Op: script.Mark, At: 6, Len: 3}, true}, {key, true}, {script.Step{Op: script.Delete, At: 6, Len: 3}, true}, {backspace, true}} {
		if got := typist.clicks(m, step.Step, 10); got != step.clicks {
			t.Errorf("step %d: clicks = %v", i, got)
		}
	}
}
