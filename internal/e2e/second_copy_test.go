//go:build linux

package e2e

import (
	"crypto/sha256"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/stetsync/stet/internal/archive"
	"github.com/stetsync/stet/internal/lab/rig"
)

// A copiedService is a default stet serve, with what no laptop could bring back: an import, a version and an image.
type copiedService struct {
	*storeService
	store, copy string
}

const copiedImage = "\x89PNG\r\n\x1a\na swordfish"

var copiedImagePath = fmt.Sprintf("manuscripts/novel/images/%x", sha256.Sum256([]byte(copiedImage)))

func startCopied(t *testing.T) *copiedService {
	s := &copiedService{storeService: startLoneStore(t)}
	s.store, s.copy = filepath.Join(s.server.Dir, "store"), filepath.Join(s.server.Dir, "archive")
	s.call(200, "PUT", "manuscripts/novel/content", "First draft.")
	s.run("versions", "save", "novel", "Sent out")
	s.call(200, "PUT", "manuscripts/novel/content?force=true", "Second draft.")
	s.call(204, "PUT", copiedImagePath, copiedImage)
	return s
}

func (s *copiedService) call(want int, method, path, body string) string {
	s.t.Helper()
	return expectStatus(s.t, want, s.server, s.token, method, path, body)
}

func (s *copiedService) expectEverything() {
	s.t.Helper()
	for path, want := range map[string]string{"manuscripts/novel/content": "Second draft.", "manuscripts/novel/versions/1/content": "First draft.", copiedImagePath: copiedImage} {
		if got := s.call(200, "GET", path, ""); !strings.Contains(got, want) {
			s.t.Errorf("%s reads %q", path, got)
		}
	}
}

// damage overwrites the middle of each of the store's tables and logs.
func (s *copiedService) damage() {
	for _, file := range filesUnder(s.store) {
		if data, _ := os.ReadFile(file); len(data) > 100 && slices.Contains([]string{".sst", ".log"}, filepath.Ext(file)) {
			copy(data[len(data)/2:], "damaged!")
			copy(data[20:], "damaged!")
			check(s.t, os.WriteFile(file, data, 0o600))
		}
	}
}

// followAdvice starts the service, which must refuse. It runs the commands that it is told to, and starts it again.
func (s *copiedService) followAdvice() {
	s.t.Helper()
	said, err := s.Run(patience, nil, s.server.Command[1:]...)
	steps := regexp.MustCompile(`(?m)^  (mv|stet) .*$`).FindAllString(said, -1)
	if err == nil || len(steps) != 2 {
		s.t.Fatalf("it does not say what to do: %v: %s", err, said)
	}
	shell := exec.Command("sh", "-ec", `stet() { "$0" "$@"; }`+"\n"+strings.Join(steps, "\n"), s.Stet)
	if said, err := shell.CombinedOutput(); err != nil {
		s.t.Fatalf("%q: %v: %s", steps, err, said)
	}
	s.up(s.server)
}

func (s *copiedService) setAside() []string {
	return must(filepath.Glob(filepath.Join(s.server.Dir, "kept-archive-*")))
}

func (s *copiedService) expectNoCopy() {
	s.t.Helper()
	if _, err := os.Stat(s.copy); err == nil || len(s.setAside()) > 0 {
		s.t.Errorf("the second copy is still there, or in %q", s.setAside())
	}
}

func TestADefaultServeSaysHowToGetEverythingBack(t *testing.T) {
	t.Parallel()
	for name, harm := range map[string]func(s *copiedService, old string){
		"damaged": func(s *copiedService, _ string) { s.damage() },
		"missing": func(s *copiedService, _ string) { check(s.t, os.RemoveAll(s.store)) },
		"old": func(s *copiedService, old string) {
			check(s.t, os.RemoveAll(s.store), os.Rename(filepath.Join(old, "store"), s.store))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startCopied(t)
			s.call(200, "PUT", "manuscripts/libel/content", "A libel.")
			rig.Terminate(s.server)
			old := s.snapshot(s.server)
			s.up(s.server)
			s.call(204, "DELETE", "manuscripts/libel", "")
			s.call(200, "PUT", "manuscripts/essay/content", "The last words.")
			rig.Kill(s.server)
			harm(s, old)
			s.followAdvice()
			s.expectEverything()
			s.call(200, "GET", "manuscripts/essay/content", "")
			s.call(404, "GET", "manuscripts/libel/content", "")

			s.call(200, "PUT", "manuscripts/sequel/content", "The copy is kept up again.")
			rig.Kill(s.server)
			check(t, os.RemoveAll(s.store))
			for _, moved := range must(filepath.Glob(filepath.Join(s.server.Dir, "kept-store-*"))) {
				check(t, os.RemoveAll(moved))
			}
			s.followAdvice()
			s.expectEverything()
			s.call(200, "GET", "manuscripts/sequel/content", "")
		})
	}
}

func TestASecondCopyIsMadeAnewIfItIsLostOrOfAnotherStore(t *testing.T) {
	t.Parallel()
	s := startCopied(t)
	s.run("backup", s.Path("monday.stet"))
	for i, lose := range []func(){
		func() { check(t, os.RemoveAll(s.copy)) },
		func() {
			for _, folder := range must(filepath.Glob(filepath.Join(s.copy, "[0g]*"))) {
				check(t, os.RemoveAll(folder))
			}
		},
		func() {
			check(t, os.RemoveAll(s.store))
			s.run("restore", s.Path("monday.stet"), "--no-revocations", "--data", s.server.Dir)
		},
	} {
		rig.Terminate(s.server)
		lose()
		s.up(s.server)
		name := fmt.Sprint("manuscripts/essay", i, "/content")
		s.call(200, "PUT", name, "New words.")
		rig.Terminate(s.server)

		drill := &copiedService{storeService: &storeService{Rig: s.Rig, t: t, token: s.token, server: s.NewLone(fmt.Sprint("drill", i), "")}}
		s.run("restore", s.copy, "--data", drill.server.Dir)
		check(t, os.WriteFile(filepath.Join(drill.server.Dir, "secret"), must(os.ReadFile(filepath.Join(s.server.Dir, "secret"))), 0o600))
		drill.up(drill.server)
		drill.expectEverything()
		drill.call(200, "GET", name, "")
		rig.Terminate(drill.server)
		s.up(s.server)
	}
	if said := s.run("extract", slices.Max(s.setAside())); !strings.Contains(said, "essay1") {
		t.Errorf("the work since the backup has not been kept: %s", said)
	}
}

func TestASecondCopyIsNoArchiveAndMakesWayForOne(t *testing.T) {
	t.Parallel()
	s := startCopied(t)
	if said := s.run("status"); !strings.Contains(said, archive.SecondCopy) || !strings.Contains(said, "Warning: there is neither an archive") {
		t.Errorf("the status is %s", said)
	}
	plain := s.server.Command
	restart := func(flags ...string) {
		rig.Terminate(s.server)
		s.server.Command = append(slices.Clone(plain), flags...)
		s.up(s.server)
	}
	restart("--archive", "none")
	s.expectNoCopy()
	s.call(200, "PUT", "manuscripts/essay/content", "Words.")
	s.call(200, "POST", "manuscripts/essay/cut", "")
	if said := s.run("stat", "essay", "--json"); strings.Contains(said, "archive") {
		t.Errorf("the copy still has a pin: %s", said)
	}

	restart()
	s.call(204, "DELETE", "manuscripts/essay", "")
	check(t, os.Mkdir(s.Path("real"), 0o700))
	restart("--archive", s.Path("real"))
	s.awaitStatus(true, s.Path("real"))
	s.expectNoCopy()
	s.expectEverything()
	s.run("restore", s.Path("real"), "--check")
}

func TestAnOperatorCanMakeTheSecondCopyTheArchive(t *testing.T) {
	t.Parallel()
	for name, prepare := range map[string]func(s *copiedService, disk string) (location string){
		"in place": func(s *copiedService, _ string) string { return s.copy },
		"copied": func(s *copiedService, disk string) string {
			check(s.t, os.CopyFS(disk, os.DirFS(s.copy)))
			return disk
		},
		"after the disk is lost": func(s *copiedService, disk string) string {
			check(s.t, os.Rename(s.copy, disk), os.RemoveAll(s.store))
			s.run("restore", disk, "--data", s.server.Dir, "--take-over")
			return disk
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startCopied(t)
			rig.Terminate(s.server)
			location := prepare(s, s.Path("disk"))
			s.server.Command = append(s.server.Command, "--archive", location)
			for range 2 {
				s.up(s.server)
				s.awaitStatus(true, location)
				s.expectEverything()
				rig.Terminate(s.server)
			}
			if s.run("restore", location, "--check"); location != s.copy {
				s.expectNoCopy()
			}
		})
	}
}

func TestAnExistingStoreGetsItsSecondCopyOnceThereIsRoom(t *testing.T) {
	t.Parallel()
	s := startCopied(t)
	rig.Terminate(s.server)
	filler := filepath.Join(s.store, "filler")
	disk := must(vfs.Default.GetDiskUsage(s.store))
	check(t, os.RemoveAll(s.copy), os.WriteFile(filler, nil, 0o600), os.Truncate(filler, int64(disk.TotalBytes/2))) // it takes no blocks
	s.up(s.server)
	s.expectNoCopy()
	s.expectEverything()
	if !s.logged(s.server, "make room") {
		t.Error("it does not say why it keeps no copy")
	}
	rig.Terminate(s.server)
	check(t, os.Remove(filler))
	s.up(s.server)
	s.call(404, "DELETE", "manuscripts/none", "") // which waits for the copy
	rig.Kill(s.server)
	s.damage()
	s.followAdvice()
	s.expectEverything()
}
