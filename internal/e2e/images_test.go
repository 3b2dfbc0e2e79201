package e2e

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/lab/rig"
)

// The authors have gone before the images are read, so the cluster alone must have kept each one that it called saved.
func TestImagesSurviveKilledNodes(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "--servers", "2")
	imageOf := func(author, n int) []byte { // of two chunks
		return append([]byte("GIF89a"), bytes.Repeat(fmt.Appendf(nil, "%d:%04d ", author, n), 80_000)...)
	}
	killing, done := context.WithCancel(t.Context())
	var authors sync.WaitGroup
	var saved [3]int
	for author := range saved {
		l, m := c.synced("album")
		ctx := patient(t)
		authors.Go(func() {
			defer l.Close()
			for ; rig.Sleep(killing, 200*time.Millisecond); saved[author]++ {
				src := must(m.AddImage(imageOf(author, saved[author])))
				marks := delta.Attributes{{Type: "atom", Value: `"image"`}, {Type: "atom.src", Value: delta.Quote(src)}}
				m.Edit(delta.Delta{{Insert: blocks.Placeholder, Attributes: marks}})
				if err := m.WaitSaved(ctx); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	for i := range c.info().Nodes {
		time.Sleep(time.Second)
		pid := c.info().Nodes[i].PID
		check(t, must(os.FindProcess(pid)).Kill())
		eventually(t, "the node is restarted", func() bool { return c.info().Nodes[i].PID != pid })
	}
	done()
	authors.Wait()
	nodes := c.info().Nodes
	rig.Kill(c.process)
	for _, n := range nodes {
		eventually(t, "the nodes die with the cluster", func() bool { return !listens(n.HTTP) })
	}
	c.start()

	_, m := c.synced("album")
	for author, count := range saved {
		for n := range count {
			_, err := m.Image(patient(t), blocks.ImageSource(imageOf(author, n))) // it checks the hash
			check(t, err)
		}
	}
	if shown := len(blocks.Images(m.Delta())); shown != saved[0]+saved[1]+saved[2] || shown == 0 {
		t.Errorf("the text shows %d images, of %v", shown, saved)
	}
	t.Logf("%v images were saved", saved)
}
