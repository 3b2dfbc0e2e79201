package e2e

import (
	"cmp"
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/cluster"
	"github.com/stetsync/stet/internal/hooks"
	"github.com/stetsync/stet/internal/lab/backend"
	"github.com/stetsync/stet/internal/lab/rig"
)

// busiestStores waits until all store nodes are up, and returns them, those with the most webhooks waiting first.
func busiestStores(c *testCluster) (stores []cluster.Node) {
	waiting := map[string]float64{}
	eventually(c.t, "the store nodes are up", func() bool {
		stores = slices.DeleteFunc(c.info().Nodes, func(n cluster.Node) bool { return n.Role != cluster.Store })
		return !slices.ContainsFunc(stores, func(n cluster.Node) bool {
			process := rig.Process{Addresses: rig.Addresses{HTTP: n.HTTP}}
			waiting[n.HTTP] = process.Metric("stet_webhooks_waiting")
			return waiting[n.HTTP] < 0 || syscall.Kill(n.PID, 0) != nil
		})
	})
	slices.SortFunc(stores, func(a, b cluster.Node) int { return cmp.Compare(waiting[b.HTTP], waiting[a.HTTP]) })
	return stores
}

// The receiver is down whenever an edit is made, so only what outlives the owners can tell it.
func TestAReceiverHearsOfEveryChangeThoughTheOwnersAreKilled(t *testing.T) {
	t.Parallel()
	secretFile := filepath.Join(t.TempDir(), "hook-secret")
	check(t, os.WriteFile(secretFile, []byte("whsec_"+base64.StdEncoding.EncodeToString([]byte(rand.Text()))), 0o600))
	receiver := backend.New(must(hooks.LoadSecrets(secretFile))[0], auth.None)
	web := httptest.NewServer(receiver)
	t.Cleanup(web.Close)
	const round = time.Second / 2 // a sixteenth of --erase-within
	c := startCluster(t, "--stores", "3", "--servers", "1", "--partitions", "3", "--",
		"--erase-within", (16 * round).String(), "--webhook", web.URL, "--webhook-every", "100ms", "--hook-secret-file", secretFile)

	laptop, _ := c.synced("only opened")
	var books []*client.Manuscript
	for i := range 30 {
		books = append(books, must(laptop.Manuscript(fmt.Sprint("book ", i))))
	}
	heard := map[string]uint64{}

	// At once, the changes are only in the partitions' logs. Some rounds later, they are only in the outboxes.
	for _, fault := range []struct {
		after time.Duration
		nodes int
	}{{0, 1}, {6 * round, 1}, {0, 3}, {6 * round, 3}} {
		receiver.Down.Store(true)
		for _, book := range books {
			check(t, book.Insert(0, "words "))
		}
		for _, book := range books {
			check(t, book.WaitSaved(patient(t)))
		}
		time.Sleep(fault.after)
		victims := busiestStores(c)[:fault.nodes]
		for _, n := range victims {
			check(t, syscall.Kill(n.PID, syscall.SIGKILL))
		}
		for _, n := range victims { // or the last act of one might be to deliver
			eventually(t, "a store node is gone", func() bool { return syscall.Kill(n.PID, 0) != nil })
		}
		receiver.Down.Store(false)
		for _, book := range books {
			name := book.Name()
			eventually(t, "the receiver hears of "+name, func() bool { return receiver.Latest(name).Data.Revision > heard[name] })
			heard[name] = receiver.Latest(name).Data.Revision
		}
	}
	if counts := receiver.Counts(); counts.Forged > 0 || counts.Manuscripts != len(books) {
		t.Errorf("the receiver has had %+v", counts)
	}
}
