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
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/cluster"
	"github.com/stetsync/stet/internal/hooks"
	"github.com/stetsync/stet/internal/lab/backend"
	"github.com/stetsync/stet/internal/lab/rig"
	"github.com/stetsync/stet/internal/lab/slow"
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

// Under each fault Ann saves a change, of which the backend must hear. It also shuts out a Ben, who must get nothing
// through the node that had the fault once the last answer about him has lapsed.
func TestBothHooksKeepTheirPromisesWhileNodesAreKilledPausedAndCutOff(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	const ttl = 2 * time.Second
	secretFile := filepath.Join(t.TempDir(), "hook-secret")
	check(t, os.WriteFile(secretFile, []byte("whsec_"+base64.StdEncoding.EncodeToString([]byte(rand.Text()))), 0o600))
	publisher := backend.New(must(hooks.LoadSecrets(secretFile))[0], auth.Write)
	web := httptest.NewServer(publisher)
	t.Cleanup(web.Close)

	r := newRig(t)
	r.Policy = rig.Policy{EraseWithin: 16 * time.Second, Settle: 2 * time.Minute, CutMin: 16 << 10}
	r.StoreFlags = []string{"--webhook", web.URL, "--webhook-every", "100ms", "--hook-secret-file", secretFile}
	r.Stores = r.NewStore(3)
	for _, name := range []string{"sound", "faulty"} {
		r.Servers = append(r.Servers, r.NewServer(name, rig.List(r.Stores), "--access-hook", web.URL, "--access-ttl", ttl.String(), "--hook-secret-file", secretFile))
	}
	sound, faulty := r.Servers[0], r.Servers[1]
	r.Start(r.Nodes()...)
	open := func(token string, server *rig.Process, name string) *client.Manuscript {
		laptop := must(client.Open(t.TempDir(), client.Options{Servers: []string{server.HTTP}, Token: token}))
		t.Cleanup(func() { laptop.Close() })
		m := must(laptop.Manuscript(name))
		check(t, m.WaitSynced(patient(t)))
		return m
	}
	faults := map[string]func(p *rig.Process) (mend func()){
		"killed":  func(p *rig.Process) func() { rig.Kill(p); return func() { r.Start(p) } },
		"paused":  func(p *rig.Process) func() { rig.Pause(p); return func() { rig.Resume(p) } },
		"cut off": func(p *rig.Process) func() { return r.Isolate(p.Name, rig.Deaf|rig.Mute) },
	}
	for what, fault := range faults {
		for _, victim := range append(r.Stores[:3:3], faulty) {
			check(t, r.Ready(r.Nodes()...))
			name := victim.Name + "-" + strings.ReplaceAll(what, " ", "-")
			bensToken := mintEarlier(r.SecretFile(), "ben "+name, nil)
			ann, ben := open(mintEarlier(r.SecretFile(), "ann", nil), sound, name), open(bensToken, faulty, name)
			check(t, ann.Insert(0, "One."), ann.WaitSaved(patient(t)))
			eventually(t, "the backend hears of "+name, func() bool { return publisher.Latest(name).Data.Revision > 0 })

			mend := fault(victim)
			publisher.Allow("ben "+name, nil)
			time.Sleep(ttl + time.Second)
			heard := publisher.Latest(name).Data.Revision
			check(t, ben.Insert(0, "Too late."), ann.Insert(0, "Secret."), ann.WaitSaved(patient(t)))
			mend()

			eventually(t, "the backend hears again of "+name, func() bool { return publisher.Latest(name).Data.Revision > heard })
			eventually(t, "Ben is refused", func() bool { return ben.Status().Refusal != nil && ben.Status().Refusal.Code == client.Denied })
			expectStatus(t, 403, faulty, bensToken, "GET", "manuscripts/"+name+"/content", "")
			check(t, ann.WaitSynced(patient(t)))
			if strings.Contains(ann.Text(), "Too late.") || strings.Contains(ben.Text(), "Secret.") || !strings.Contains(ben.Text(), "Too late.") {
				t.Errorf("%s: Ann has %q, and Ben has %q", name, ann.Text(), ben.Text())
			}
		}
	}
	if counts := publisher.Counts(); counts.Forged > 0 {
		t.Errorf("the backend has had %+v", counts)
	}
}
