//go:build linux

package e2e

import (
	"os"
	"strings"
	"testing"

	"github.com/stetsync/stet/internal/lab/rig"
)

// The steps are those of docs/operating.md, for a secret that has leaked.
func TestANewSecretVoidsOldTokensAndLosesNothing(t *testing.T) {
	t.Parallel()
	s := startStoreCluster(t, 3, "--partitions", "2")
	ann := s.writer("novel")
	ann.add(firstDraft)
	s.run("versions", "save", "novel", "Before the leak")

	rig.Terminate(s.Nodes()...)
	check(t, ann.Insert(ann.Len(), "Unsent.\n"), os.Remove(s.SecretFile()))
	s.run("secret", s.SecretFile())
	s.up(s.Nodes()...)
	if said, err := s.try("export", "novel"); err == nil || !strings.Contains(said, "token") {
		t.Errorf("a token of the old secret got %q, %v", said, err)
	}

	s.mint(s.SecretFile())
	s.expect("novel", firstDraft)
	ann.laptop.SetToken(s.token)
	eventually(t, "the unsent edit is saved", func() bool { return ann.Status().Unsaved == 0 })
	s.expect("novel", firstDraft+"Unsent.\n")
	if reasons := ann.fellBack(); len(reasons) > 0 {
		t.Errorf("the laptop fell back: %v", reasons)
	}
	if said := s.run("versions", "list", "novel"); !strings.Contains(said, "Before the leak") {
		t.Errorf("the versions are:\n%s", said)
	}
}
