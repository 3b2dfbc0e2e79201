//go:build linux

package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stetsync/stet/internal/lab/rig"
)

// It follows "Growing from stet serve" in docs/operating.md.
func TestServeGrowsIntoAClusterInPlace(t *testing.T) {
	t.Parallel()
	s := startLoneStore(t)
	s.writer("novel").add("One.\n")
	serve := s.server
	rig.Terminate(serve)
	check(t, os.WriteFile(s.SecretFile(), must(os.ReadFile(filepath.Join(serve.Dir, "secret"))), 0o600))
	s.Stores = s.NewStore(1)
	a, data := s.Stores[0], filepath.Join(serve.Dir, "store")
	a.Command[slices.Index(a.Command, a.Dir)], a.Dir = data, data
	lonely := s.snapshot(a)
	s.server = s.NewServer("server", a.Link)
	s.Servers = []*rig.Process{s.server}
	s.up(a, s.server)
	w := s.writer("essay")
	if _, err := os.Stat(filepath.Join(serve.Dir, "archive")); err == nil {
		t.Error("the second copy is still there, and no erasure reaches it")
	}
	w.add("Two.\n")

	join := func() *rig.Process {
		p := s.AddStoreNode()
		p.Command[slices.Index(p.Command, "--join")+1], p.MayExit = a.Link, true
		s.Start(p)
		eventually(t, "it waits to join", func() bool { return s.logged(p, "waiting to be added") })
		return p
	}
	b, c := join(), join()
	for args, refusal := range map[string]string{
		"3": "3 replicas need as many nodes", "2": "3 or 5", b.Link: "number of replicas first",
		"3 " + s.server.HTTP + " " + b.Link: "no node is waiting to join as " + s.server.HTTP,
	} {
		if said, err := s.Run(patience, nil, s.Direct(a.Link, strings.Fields("nodes replicas "+args)...)...); err == nil || !strings.Contains(said, refusal) {
			t.Errorf("stet nodes replicas %s gave %v: %s", args, err, said)
		}
	}
	s.nodes(s.Stores[:1], "replicas", "3", b.Link, c.Link, "--wait")
	s.awaitStatus(false, "restart it with --join")
	w.add("Three.\n")

	rig.Terminate(a)
	if said, err := s.Run(patience, nil, serve.Command[1:]...); err == nil || !strings.Contains(said, "part of a cluster") {
		t.Errorf("stet serve gave %v: %s", err, said)
	}
	w.add("Four.\n")
	a.Command = append(a.Command[:slices.Index(a.Command, "--peers")], "--join", rig.List([]*rig.Process{b, c}), "--advertise", a.Link)
	check(t, a.SwapDisk(lonely))
	s.up(a)
	s.awaitStatus(true, a.Link)

	d, e := join(), join()
	s.nodes(s.Stores[:3], "replicas", "5", d.Link, e.Link, "--wait")
	rig.Kill(b, c)
	w.add("Five.\n")
	s.expect("novel", "One.\n")
	s.expect("essay", "Two.\nThree.\nFour.\nFive.\n")
}
