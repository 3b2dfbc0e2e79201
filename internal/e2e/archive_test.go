package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stetsync/stet/internal/lab/rig"
)

// A cluster that has been in use gets an encrypted archive, is lost, and is restored; and then goes back to an older backup.
func TestAnArchiveFromTheCommandLine(t *testing.T) {
	t.Parallel()
	s := startTwoServers(t, 3, 2)
	archive, keyFile, monday := s.Path("archive"), s.Path("backup.key"), s.Path("monday.stet")
	check(t, os.Mkdir(archive, 0o700))
	content := manuscriptPath("novel", "content")
	s.want(200, 0, "PUT", content+"?force=true", "Monday swordfish.")
	s.repeat(s.through("backup", monday))

	public := regexp.MustCompile(`age1\w+`).FindString(must(s.Run(patience, nil, "backup-key", keyFile)))
	rig.Kill(s.Nodes()...)
	for _, node := range s.Stores {
		node.Command = append(node.Command, "--archive", archive, "--archive-encrypt-to", public)
	}
	start := func(nodes []*rig.Process) {
		s.Start(nodes...)
		check(t, s.Ready(nodes...))
	}
	loseDisks := func() { // the empty stores are not ready until they are restored, since the archive is another's
		rig.Kill(s.Nodes()...)
		for _, p := range s.Stores {
			check(t, p.SwapDisk(""))
		}
		s.Start(s.Stores...)
	}
	awaitArchived := func(words string) {
		eventually(t, "the archive has "+words, func() bool {
			out, _ := s.Run(patience, nil, "extract", archive, "novel", "--key-file", keyFile)
			return strings.Contains(out, words)
		})
	}
	restore := func(args ...string) error {
		out, err := s.Run(patience, nil, s.Direct(rig.List(s.Stores), append([]string{"restore"}, args...)...)...)
		if err != nil {
			return fmt.Errorf("%w: %s", err, out)
		}
		return nil
	}
	refuses := func(why string, args ...string) {
		if err := restore(args...); err == nil || !strings.Contains(err.Error(), why) {
			t.Fatalf("restoring %q should name %s: %v", args, why, err)
		}
	}
	start(s.Nodes())
	laptop := s.open("ann", "novel")
	check(t, laptop.Delete(1, len("Monday")), laptop.Insert(1, "Tuesday"), laptop.WaitSaved(patient(t)), laptop.laptop.Close())
	awaitArchived("Tuesday")

	loseDisks()
	refuses("--no-revocations", monday)
	refuses("--replace-archive", monday, "--no-revocations")
	refuses("--take-over", monday, "--no-revocations", "--replace-archive")
	refuses("--take-over", archive, "--key-file", keyFile)
	refuses("--key-file", archive)
	manifests := must(filepath.Glob(archive + "/*/0/manifests/????????????"))
	manifest := manifests[len(manifests)-1]
	sound := must(os.ReadFile(manifest))
	check(t, os.WriteFile(manifest, sound[:len(sound)/2], 0o600), os.RemoveAll(filepath.Join(manifest, "../../copies")))
	refuses(strings.TrimPrefix(manifest, archive+"/"), archive, "--key-file", keyFile)
	check(t, os.WriteFile(manifest, sound, 0o600), restore(archive, "--key-file", keyFile, "--take-over"))
	start(s.Servers)
	if got := s.want(200, 0, "GET", content, "").body; !strings.Contains(got, "Tuesday swordfish.") {
		t.Fatalf("the restored novel reads %q", got)
	}

	loseDisks()
	check(t, restore(monday, "--no-revocations", "--take-over", "--replace-archive"))
	start(s.Servers)
	awaitArchived("Monday")
}
