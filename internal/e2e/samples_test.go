package e2e

import (
	"archive/zip"
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/lab/rig"
	"github.com/stetsync/stet/internal/release"
)

// Every release leaves samples of what its programs store. See the README there.
const (
	releasesDir = root + "/testdata/releases"
	sampleName  = "novel"
)

// An expectation is how a sample's manuscript reads.
type expectation struct {
	Version delta.Delta // the first named one
	Service delta.Delta // before the laptop returns
	Laptop  delta.Delta // likewise
	Merged  delta.Delta // afterwards
}

func TestThisReleaseHasSamples(t *testing.T) {
	if _, err := os.Stat(filepath.Join(releasesDir, release.Version)); err != nil && release.Made() {
		t.Errorf("run `make samples`: %v", err)
	}
}

// This build starts on each release's data directories, and restores its backups. Then that release's laptop returns.
func TestSamplesOfEveryRelease(t *testing.T) {
	t.Parallel()
	for _, dir := range must(filepath.Glob(releasesDir + "/*/go")) {
		var expected expectation
		check(t, json.Unmarshal(must(os.ReadFile(dir+"/expected.json")), &expected))
		name := filepath.Base(filepath.Dir(dir))

		for _, kind := range []string{"lone", "cluster"} {
			t.Run(name+"/"+kind, func(t *testing.T) {
				files, s := unzip(t, dir+"/"+kind+".zip"), install(t, kind)
				for name, dir := range s.dirs() {
					check(t, os.Rename(filepath.Join(files, name), dir))
				}
				s.checkSample(files, expected)
			})
		}
		t.Run(name+"/backup", func(t *testing.T) {
			files, s := unzip(t, dir+"/cluster.zip"), install(t, "lone")
			s.stet("restore", filepath.Join(files, "backup.stet"), "--no-revocations", "--data", s.Servers[0].Dir)
			s.checkSample(files, expected)
		})
	}
}

func unzip(t *testing.T, path string) (dir string) {
	archive := must(zip.OpenReader(path))
	defer archive.Close()
	dir = t.TempDir()
	check(t, os.CopyFS(dir, archive))
	return dir
}

// checkSample starts the service, whose data is in place, and brings the sample's laptop back.
func (s *installation) checkSample(files string, expected expectation) {
	t := s.t
	check(t, os.Rename(filepath.Join(files, "secret"), s.secretFile()))
	s.start()
	assertReads(t, "the named version", s.version("1"), expected.Version)
	s.checkFreshLaptop(expected.Service)

	laptop, ann := s.open(filepath.Join(files, "laptop"), "ann", client.Options{Offline: true})
	assertReads(t, "the laptop, offline,", ann.Delta(), expected.Laptop)
	if status := ann.Status(); status.Unsaved == 0 || status.UnsentImages == 0 {
		t.Errorf("it should have edits and an image to send: %+v", status)
	}
	laptop.SetOffline(false)
	check(t, ann.WaitSynced(patient(t)))
	assertReads(t, "the laptop", ann.Delta(), expected.Merged)
	s.checkFreshLaptop(expected.Merged)

	// What this build writes beside the old data survives a crash too.
	s.endRecovery()
	rig.Kill(s.Nodes()...)
	s.start()
	s.checkFreshLaptop(expected.Merged)
}

func (s *installation) version(id string) (version delta.Delta) {
	check(s.t, json.Unmarshal([]byte(s.stet("versions", "export", sampleName, id, "--format", "delta")), &version))
	return version
}

// endRecovery ends the one that a restore begins, which holds cuts back, and takes a cut.
func (s *installation) endRecovery() {
	s.stet("recovery", "--end")
	eventually(s.t, "there is a cut", func() bool {
		_, err := s.try("cut", sampleName)
		return err == nil
	})
}

func (s *installation) checkFreshLaptop(want delta.Delta) {
	s.t.Helper()
	laptop, m := s.open(s.t.TempDir(), "reader", client.Options{ReadOnly: func(string) bool { return true }})
	defer laptop.Close()
	check(s.t, m.WaitSynced(patient(s.t)))
	assertReads(s.t, "a fresh laptop", m.Delta(), want)
	for _, src := range blocks.Images(want) {
		_, err := m.Image(patient(s.t), src) // it checks the hash
		check(s.t, err)
	}
}

func assertReads(t *testing.T, who string, got, want delta.Delta) {
	t.Helper()
	if !got.Equal(want) {
		t.Fatalf("%s reads\n%s\nand should read\n%s", who, must(json.Marshal(got)), must(json.Marshal(want)))
	}
}

// An installation is a lone node, or three store nodes and a server.
type installation struct {
	*rig.Rig
	t *testing.T
}

func install(t *testing.T, kind string) *installation {
	s := &installation{newRig(t), t}
	if kind == "lone" {
		s.Servers = append(s.Servers, s.NewLone("data", ""))
	} else {
		s.Policy = rig.Policy{EraseWithin: time.Hour, Settle: time.Minute, CutMin: 1000}
		s.Stores = s.NewStore(3)
		s.Servers = append(s.Servers, s.NewServer("server0", rig.List(s.Stores)))
	}
	return s
}

func (s *installation) start() {
	s.Start(s.Nodes()...)
	check(s.t, s.Ready(s.Nodes()...))
}

// dirs returns each node's data directory, by the node's name.
func (s *installation) dirs() map[string]string {
	dirs := map[string]string{}
	for _, p := range s.Nodes() {
		if p.Dir != "" {
			dirs[p.Name] = p.Dir
		}
	}
	return dirs
}

func (s *installation) secretFile() string {
	if len(s.Stores) == 0 {
		return filepath.Join(s.Servers[0].Dir, "secret")
	}
	return s.SecretFile()
}

func (s *installation) token(subject string) string {
	now := time.Now()
	return must(auth.LoadSecret(s.secretFile())).Mint(auth.Claims{
		Subject: subject, IssuedAt: now, Expires: now.Add(time.Hour), Grants: map[string]auth.Level{"*": auth.Admin},
	})
}

// try runs a command as the operator, and returns what it printed.
func (s *installation) try(args ...string) (string, error) {
	env := []string{"STET_SERVER=" + s.Servers[0].HTTP}
	if _, err := os.Stat(s.secretFile()); err == nil {
		env = append(env, "STET_TOKEN="+s.token("operator"))
	}
	return s.Run(patience, env, args...)
}

// stet is try, for a command that must succeed.
func (s *installation) stet(args ...string) string {
	s.t.Helper()
	said, err := s.try(args...)
	if err != nil {
		s.t.Fatalf("stet %v: %v\n%s", args, err, said)
	}
	return said
}

// open starts a laptop on the sample's manuscript. A fallback or an alarm fails the test.
func (s *installation) open(dir, subject string, o client.Options) (*client.Laptop, *client.Manuscript) {
	for _, server := range s.Servers {
		o.Servers = append(o.Servers, server.HTTP)
	}
	o.Token = s.token(subject)
	given := o.Hooks
	o.Hooks = func(name string) (hooks client.Hooks) {
		if given != nil {
			hooks = given(name)
		}
		hooks.Notice = func(n client.Notice) {
			if n.Kind == client.FellBack || n.Kind == client.Alarm {
				s.t.Errorf("%s's laptop: %s: %s", subject, n.Kind, n.Reason)
			}
		}
		return hooks
	}
	laptop, err := client.Open(dir, o)
	check(s.t, err)
	s.t.Cleanup(func() { laptop.Close() })
	m, err := laptop.Manuscript(sampleName)
	check(s.t, err)
	return laptop, m
}
