//go:build linux

package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/lab/rig"
	"github.com/stetsync/stet/internal/store/datanode"
)

// wantRefusal runs a command that must fail, and say something.
func (s *witnessed) wantRefusal(words string, args ...string) {
	s.t.Helper()
	if said, err := s.Run(patience, nil, args...); err == nil || !strings.Contains(said, words) {
		s.t.Fatalf("%q should fail and say %q: %v: %s", args, words, err, said)
	}
}

func TestFoundingAClusterTakesADecisionOnItsArchive(t *testing.T) {
	t.Parallel()
	s := newStoreCluster(t, 3)
	p := s.Stores[0]
	decided := p.Command
	undecided := slices.DeleteFunc(slices.Clone(decided), func(arg string) bool { return arg == rig.NoArchive })
	p.Command = undecided
	if s.Start(p); p.Wait() == nil || !s.logged(p, "--archive none") {
		t.Fatal("it should fail, and say what to add")
	}
	p.Command = decided
	s.up(s.Nodes()...)
	rig.Kill(p)
	s.wipe(p)
	p.Command = undecided // the cluster exists now
	s.up(p)
}

func TestACopyOfARunningServicesDiskIsKeptOutOfItsArchive(t *testing.T) {
	s := startWitnessed(t, 0)
	s.run("create", "notes")
	s.awaitArchive()
	rig.Terminate(s.server)
	copied := s.snapshot(s.server)
	s.up(s.server)
	s.awaitArchive()
	s.wantRefusal("are copies", "serve", "--data", copied, "--archive", s.link, "--listen", "127.0.0.1:0")
	s.run("delete", "notes")
}

func TestARestoreLeavesEachChoiceToTheOperator(t *testing.T) {
	s := startWitnessed(t, 0)
	s.run("revoke", "--subject", "ann")
	s.run("backup", s.link+"/")
	s.wantRefusal("negative", "backup", s.link+"/", "--keep", "-1", "--server", s.server.HTTP, "--token", s.token)
	rig.Terminate(s.server)
	restore := []string{"restore", s.link, "--data", s.Path("new")}
	s.wantRefusal("--from archive", restore...)
	s.wantRefusal("--no-revocations", append(restore, "--from", "backup")...)
	s.wantRefusal(os.DevNull, append(restore, "--from", "backup", "--revocations", s.Log(s.server), "--revocations", os.DevNull)...)

	// An earlier run was interrupted, when the archive was otherwise.
	node := must(datanode.Start(t.Context(), datanode.Config{Dir: filepath.Join(s.Path("new"), "store")}))
	must(catalog.BeginRestore(patient(t), node.Client(), 4, "archive-of-then"))
	node.Close()
	s.run(append(restore, "--from", "archive")...)
	s.wantRefusal("give --archive "+s.link, "serve", "--data", s.Path("new"), "--listen", "127.0.0.1:0")
}
