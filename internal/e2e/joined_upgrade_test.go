package e2e

import (
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stetsync/stet/internal/lab/rig"
	"github.com/stetsync/stet/internal/lab/slow"
)

// The founders answer nobody until every node is up, so the empty one cannot ask them who it is.
func TestUpgradingFromTheFirstReleaseWithAJoinedNodeThatHasLostItsDisk(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	old, s := buildRelease(t, releaseCommits["1.0.0"]), install(t, "cluster")
	founders := slices.Clone(s.Stores)
	joined := s.AddStoreNode()
	s.useRelease(old)
	s.Start(s.Nodes()...)
	check(t, s.Ready(founders...))
	s.stet(s.Direct(rig.List(founders), "nodes", "add", joined.Link, "--wait")...)
	check(t, s.Ready(s.Nodes()...))
	check(t, os.WriteFile(s.Path("novel.md"), []byte("Saved words."), 0o600))
	s.stet("import", "novel", s.Path("novel.md"))
	rig.Terminate(s.Servers...)
	rig.Terminate(s.Stores...)

	check(t, joined.SwapDisk(""))
	s.use(stet)
	joined.Command = append(joined.Command, rig.NoArchive)
	s.start()
	s.awaitGoodStatus()
	if said := s.stet("list"); !strings.Contains(said, "novel") {
		t.Errorf("the manuscript is gone:\n%s", said)
	}
}
