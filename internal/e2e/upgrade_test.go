package e2e

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gorilla/websocket"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/api"
	"github.com/stetsync/stet/internal/lab/rig"
	"github.com/stetsync/stet/internal/release"
)

// linkRelease builds stet with another number and other ranges of versions. Nothing else about it differs.
func linkRelease(t *testing.T, version, syncVersions, nodeVersions string) (binary string) {
	const set = " -X github.com/stetsync/stet/internal/release."
	flags := "-s -w" + set + "Version=" + version + set + "syncVersions=" + syncVersions + set + "nodeVersions=" + nodeVersions
	binary = filepath.Join(t.TempDir(), "stet")
	if said, err := exec.Command("go", "build", "-ldflags", flags, "-o", binary, root+"/cmd/stet").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, said)
	}
	return binary
}

// replace restarts one node on another binary, as docs/operating.md says to, and returns the cluster's state.
func (s *installation) replace(node *rig.Process, binary string) (state api.Cluster) {
	rig.Terminate(node)
	node.Command[0] = binary
	s.Start(node)
	check(s.t, s.Ready(node))
	eventually(s.t, "stet status succeeds", func() bool {
		said, err := s.try("status", "--json")
		return err == nil && json.Unmarshal([]byte(said), &state) == nil
	})
	return state
}

// Three laptops type all through an upgrade to a release that still speaks these protocols,
// in the middle of which one store node and one server go back for a while.
// Each step waits until every laptop has had more words saved, so each mixture of releases must really work.
func TestARollingUpgrade(t *testing.T) {
	t.Parallel()
	const newerVersion = "next"
	older := stet
	newer := linkRelease(t, newerVersion, fmt.Sprint("1-", release.Sync.Newest()+1), fmt.Sprint("1-", release.Node.Newest()+1))
	s := install(t, "cluster")
	s.Servers = append(s.Servers, s.NewServer("server1", rig.List(s.Stores)))
	s.start()

	typing, stop := context.WithCancel(t.Context())
	var typists sync.WaitGroup
	defer typists.Wait()
	defer stop()
	var saved [3]atomic.Int64 // each laptop's words
	var manuscripts []*client.Manuscript
	for i := range saved {
		_, m := s.open(t.TempDir(), fmt.Sprint("typist", i), client.Options{})
		check(t, m.WaitSynced(patient(t)))
		manuscripts = append(manuscripts, m)
		ctx := patient(t)
		typists.Go(func() {
			for rig.Sleep(typing, 10*time.Millisecond) {
				if err := errors.Join(m.Insert(0, fmt.Sprintf("%d:%d ", i, saved[i].Load())), m.WaitSaved(ctx)); err != nil {
					t.Error(err)
					return
				}
				saved[i].Add(1)
			}
		})
	}

	var state api.Cluster
	for _, step := range []struct {
		node   *rig.Process
		binary string
	}{
		{s.Stores[0], newer}, {s.Servers[0], newer}, {s.Stores[1], newer},
		{s.Stores[0], older}, {s.Servers[0], older},
		{s.Stores[0], newer}, {s.Stores[2], newer}, {s.Servers[1], newer}, {s.Servers[0], newer},
	} {
		state = s.replace(step.node, step.binary)
		s.stet("cut", sampleName)
		for i := range saved {
			before := saved[i].Load()
			eventually(t, "more words are saved", func() bool { return saved[i].Load() > before+3 })
		}
	}
	stop()
	typists.Wait()
	if len(state.Releases) != 1 || len(state.Releases[newerVersion]) != len(s.Nodes()) {
		t.Errorf("stet status shows the releases %v", state.Releases)
	}

	_, fresh := s.open(t.TempDir(), "reader", client.Options{})
	check(t, fresh.WaitSynced(patient(t)))
	words := strings.Fields(fresh.Text())
	slices.Reverse(words)
	for i, m := range manuscripts {
		eventually(t, "the laptops agree", func() bool { return m.Delta().Equal(fresh.Delta()) })
		var got, want []string
		for _, word := range words {
			if strings.HasPrefix(word, fmt.Sprint(i, ":")) {
				got = append(got, word)
			}
		}
		for n := range saved[i].Load() {
			want = append(want, fmt.Sprintf("%d:%d", i, n))
		}
		if !slices.Equal(got, want) {
			t.Errorf("laptop %d typed %d words, and the manuscript has %v", i, len(want), got)
		}
	}
	t.Logf("%d words were typed", len(words))

	next := fmt.Sprint("stet.v", release.Sync.Newest()+1)
	dialer := websocket.Dialer{Subprotocols: append(release.Sync.Names(), next)}
	conn, _, err := dialer.Dial("ws://"+s.Servers[0].HTTP+"/v1/sync", nil)
	check(t, err)
	defer conn.Close()
	if conn.Subprotocol() != next {
		t.Errorf("a laptop of the next release got %q", conn.Subprotocol())
	}
}

func TestWithNoVersionInCommon(t *testing.T) {
	t.Parallel()
	distant := linkRelease(t, "distant", "90-91", "90-91")

	t.Run("a laptop is told why, and keeps its edits", func(t *testing.T) {
		s, dir := install(t, "lone"), t.TempDir()
		s.start()
		laptop, m := s.open(dir, "ann", client.Options{})
		check(t, m.WaitSynced(patient(t)), m.Insert(0, "saved"), m.WaitSaved(patient(t)))

		s.replace(s.Servers[0], distant)
		check(t, m.Insert(5, " and unsent"))
		refusal, _ := errors.AsType[*client.Refusal](m.WaitSaved(patient(t)))
		if refusal == nil || refusal.Code != client.Incompatible || !strings.Contains(refusal.Reason, "speaks 90 to 91: update the application") {
			t.Fatalf("the refusal is %+v", refusal)
		}
		check(t, m.Insert(m.Len(), " words"), laptop.Close())

		s.replace(s.Servers[0], stet)
		_, m = s.open(dir, "ann", client.Options{})
		check(t, m.WaitSynced(patient(t)))
		s.checkFreshLaptop(delta.Delta{{Insert: "saved and unsent words"}})
	})

	t.Run("a node says why, and the others go on", func(t *testing.T) {
		s := install(t, "cluster")
		s.start()
		said, err := exec.CommandContext(patient(t), distant, s.Direct(rig.List(s.Stores), "server")...).CombinedOutput()
		if err == nil || !strings.Contains(string(said), "its release is too far from this one") {
			t.Errorf("a server: %v\n%s", err, said)
		}

		odd := s.Stores[2]
		rig.Terminate(odd)
		odd.Command[0] = distant
		s.Start(odd)
		awaitLog(t, s.Rig, odd, "its release is too far from this one")
		awaitLog(t, s.Rig, s.Stores[0], "its release is too far from this one")
		rig.Terminate(s.Servers...)
		s.Start(s.Servers...)
		_, m := s.open(t.TempDir(), "ann", client.Options{})
		check(t, m.WaitSynced(patient(t)), m.Insert(0, "saved"), m.WaitSaved(patient(t)))
		s.replace(odd, stet)
	})
}
