package e2e

import (
	"bufio"
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/lab/rig"
	"github.com/stetsync/stet/internal/lab/slow"
)

// These tests run the real programs of earlier releases, which they build from the repository's history.
var releaseCommits = map[string]string{"1.0.0": "29e7528", "1.1.0": "e42997f6", "1.2.0": "52faf358", "1.3.0": "c815019e", "1.4.0": "66ec569b"}

type earlierRelease struct {
	stet, laptop     string
	asksAboutArchive bool // it founds no cluster without that flag
	stillSyncs       bool // its laptops speak this build's sync protocol
}

var buildReleases = flag.Bool("build-releases", false, "run no test, but build the earlier releases below $STET_BIN")

func isInHistory(commit string) bool {
	return exec.Command("git", "cat-file", "-e", commit+"^{commit}").Run() == nil
}

func buildRelease(t *testing.T, commit string) earlierRelease {
	if !isInHistory(commit) {
		if os.Getenv("CI") == "true" {
			t.Fatalf("this checkout lacks commit %s, so the upgrade from that release cannot be tested; fetch the whole history (git fetch --unshallow)", commit)
		}
		t.Skipf("this checkout lacks commit %s; the samples in testdata/releases still cover its data", commit)
	}
	dir := builtRelease(commit)
	if _, err := os.Stat(dir); err != nil || os.Getenv("STET_BIN") == "" {
		dir = t.TempDir()
		check(t, compileRelease(commit, dir))
	}
	before := []string{releaseCommits["1.0.0"], releaseCommits["1.1.0"], releaseCommits["1.2.0"]}
	return earlierRelease{filepath.Join(dir, "stet"), filepath.Join(dir, "oldlaptop"), !slices.Contains(before, commit), commit == releaseCommits["1.4.0"]}
}

func builtRelease(commit string) string {
	return filepath.Join(os.Getenv("STET_BIN"), "releases", commit)
}

func compileRelease(commit, dir string) error {
	source := must(os.MkdirTemp("", "release"))
	defer os.RemoveAll(source)
	if err := os.CopyFS(filepath.Join(source, "cmd/oldlaptop"), os.DirFS("testdata/oldlaptop")); err != nil {
		return err
	}
	build := exec.Command("sh", "-ec", `git archive "$1" | tar -x -C "$2"; cd "$2"; go build -trimpath -o "$3/" ./cmd/stet ./cmd/oldlaptop`, "sh", commit, source, dir)
	build.Dir = root
	if said, err := build.CombinedOutput(); err != nil {
		return fmt.Errorf("%w\n%s", err, said)
	}
	return nil
}

// compileReleases does once, for "make test", what each test would otherwise do for itself.
func compileReleases() error {
	for _, commit := range releaseCommits {
		if isInHistory(commit) {
			if err := compileRelease(commit, builtRelease(commit)); err != nil {
				return err
			}
		}
	}
	return nil
}

// An oldLaptop is a process of testdata/oldlaptop.
type oldLaptop struct {
	t       *testing.T
	dir     string
	process *exec.Cmd
	in      io.WriteCloser
	out     *bufio.Reader
}

func (r earlierRelease) laptopCommand(s *installation, dir, subject string) *exec.Cmd {
	return exec.CommandContext(patient(s.t), r.laptop, dir, s.Servers[0].HTTP, s.token(subject), sampleName)
}

func (r earlierRelease) open(s *installation, subject string) *oldLaptop {
	l := &oldLaptop{t: s.t, dir: s.t.TempDir()}
	l.process = r.laptopCommand(s, l.dir, subject)
	l.in, l.out = must(l.process.StdinPipe()), bufio.NewReader(must(l.process.StdoutPipe()))
	check(s.t, l.process.Start())
	return l
}

func (l *oldLaptop) try(order string) string {
	must(fmt.Fprintln(l.in, order))
	return must(l.out.ReadString('\n'))
}

func (l *oldLaptop) do(orders ...string) {
	for _, order := range orders {
		if said := l.try(order); !strings.HasSuffix(said, " <nil>\n") {
			l.t.Fatalf("%s: %s", order, said)
		}
	}
}

func (l *oldLaptop) awaitText(text string) {
	eventually(l.t, "an old laptop reads "+text, func() bool { return strings.HasPrefix(l.try("sync"), strconv.Quote(text)) })
}

func (l *oldLaptop) close() { check(l.t, l.in.Close(), l.process.Wait()) }

// use makes a binary that of every node and command.
func (s *installation) use(binary string) {
	s.Stet = binary
	for _, node := range s.Nodes() {
		node.Command[0] = binary
	}
}

// useRelease is use for nodes that have not started yet.
func (s *installation) useRelease(r earlierRelease) {
	if s.use(r.stet); r.asksAboutArchive {
		return
	}
	for _, node := range s.Nodes() {
		node.Command = slices.DeleteFunc(node.Command, func(arg string) bool { return arg == rig.NoArchive })
	}
}

// awaitGoodStatus waits as an operator does. Nodes that are ready still hand groups over to even their shares, and the status can fail meanwhile.
func (s *installation) awaitGoodStatus() {
	eventually(s.t, "stet status succeeds", func() bool { _, err := s.try("status"); return err == nil })
}

// writeUnder starts a cluster of an earlier release. It leaves Ann offline, under a pin that is two cuts old, with edits around words
// that Ben has deleted since. Ben is online, and has saved more than the backup has.
func (r earlierRelease) writeUnder(t *testing.T) (s *installation, ann, ben *oldLaptop) {
	s = install(t, "cluster")
	s.useRelease(r)
	s.start()
	ann, ben = r.open(s, "ann"), r.open(s, "ben")
	ann.do("sync", "after||Rain fell all day. She left. The end.", "sync", "offline", "after|fell| hard", "bold|fell hard all")
	ben.awaitText("Rain fell all day. She left. The end.")
	for _, edit := range []string{"delete| all day", "after|Rain| and sleet"} {
		ben.do(edit, "sync")
		s.stet("cut", sampleName)
	}
	s.awaitGoodStatus()
	s.stet("backup", s.Path("before.stet"))
	ben.do("after|The| very", "sync")
	return s, ann, ben
}

// upgradeLaptops opens the old laptops' directories with this build, which fails the test on any fallback.
func (s *installation) upgradeLaptops(want delta.Delta, laptops map[string]*oldLaptop) {
	var opened []*client.Manuscript
	for subject, old := range laptops {
		old.close()
		laptop, m := s.open(old.dir, subject, client.Options{})
		defer laptop.Close()
		opened = append(opened, m)
		check(s.t, m.WaitSynced(patient(s.t)))
	}
	for _, m := range opened {
		eventually(s.t, "the laptops have it all", func() bool { return m.Text() == want.Text() })
		assertReads(s.t, "an upgraded laptop", m.Delta(), want)
	}
	s.checkFreshLaptop(want)
}

func withBold(before, bold, after string) delta.Delta {
	return delta.Delta{{Insert: before}, {Insert: bold, Attributes: delta.Attributes{{Type: "bold", Value: "true"}}}, {Insert: after}}
}

func TestUpgradingFromEarlierReleases(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	for version, commit := range releaseCommits {
		t.Run(version, func(t *testing.T) {
			t.Parallel()
			old := buildRelease(t, commit)
			t.Run("by the changelog's steps", old.followTheSteps)
			t.Run("by restoring its backup", old.restoreItsBackup)
			t.Run("on one machine", old.serveItsDirectory)
			t.Run("with the files that it exported", old.importItsFiles)
		})
	}
}

func (r earlierRelease) followTheSteps(t *testing.T) {
	s, ann, ben := r.writeUnder(t)
	rig.Terminate(s.Servers...)
	rig.Terminate(s.Stores...)
	ben.do("delete|She left. ")
	s.use(stet)
	s.Start(s.Stores[1:]...) // the first start is cut short
	eventually(t, "a node has opened its disk", func() bool {
		answer, err := http.Get("http://" + s.Stores[1].HTTP + "/readyz")
		return err == nil && answer.Body.Close() == nil
	})
	rig.Kill(s.Stores[1:]...)
	s.start()
	s.awaitGoodStatus()

	cleosLaptop, cleo := s.open(t.TempDir(), "cleo", client.Options{})
	check(t, cleo.WaitSynced(patient(t)))
	for _, word := range []string{"cold ", "Then "} {
		check(t, cleo.Insert(0, word), cleo.WaitSaved(patient(t)))
		s.stet("cut", sampleName)
	}
	check(t, cleosLaptop.Close())
	if r.stillSyncs {
		ben.awaitText("Then cold Rain and sleet fell. The very end.")
	} else if said := ben.try("sync"); !strings.Contains(said, "update the application") {
		t.Errorf("an old laptop says %s", said)
	}
	ben.do("after|end|, at last")
	ann.do("after|left|, alone")
	merged := withBold("Then cold Rain and sleet ", "fell hard", ". , aloneThe very end, at last.")
	s.upgradeLaptops(merged, map[string]*oldLaptop{"ann": ann, "ben": ben})
	s.stet("backup", s.Path("before.stet"))

	// The old programs take no part, and harm nothing.
	refused := func(why string, program *exec.Cmd) {
		if said, err := program.CombinedOutput(); err == nil || !strings.Contains(string(said), why) {
			t.Errorf("%v: %v\n%s", program.Args, err, said)
		}
	}
	refused("its release is too far from this one", exec.CommandContext(patient(t), r.stet, s.Direct(rig.List(s.Stores), "server")...))
	rig.Kill(s.Nodes()...)
	for _, node := range s.Stores {
		refused("written by another version of Stet", exec.CommandContext(patient(t), r.stet, node.Command[1:]...))
	}
	refused("written by another version of Stet", r.laptopCommand(s, ann.dir, "ann"))
	refused("written by another version of Stet", exec.CommandContext(patient(t), r.stet, "restore", s.Path("before.stet"), "--check"))
	s.start()
	s.checkFreshLaptop(merged)
	_, anns := s.open(ann.dir, "ann", client.Options{Offline: true})
	assertReads(t, "Ann's laptop", anns.Delta(), merged)
}

// Ben's state is adopted on the word of the old release.
func (r earlierRelease) restoreItsBackup(t *testing.T) {
	s, ann, ben := r.writeUnder(t)
	s.stet("cut", sampleName)
	ben.do("after|end|, at last", "sync", "offline", "after|She| has")
	s.use(stet)
	s.restoreStores(s.Path("before.stet"))
	s.upgradeLaptops(withBold("Rain and sleet ", "fell hard", ". She has left. The very end, at last."), map[string]*oldLaptop{"ann": ann, "ben": ben})
}

func (r earlierRelease) serveItsDirectory(t *testing.T) {
	s := install(t, "lone")
	s.useRelease(r)
	s.start()
	ann := r.open(s, "ann")
	ann.do("sync", "after||Rain fell.", "sync", "offline", "bold|fell")
	rig.Kill(s.Nodes()...)
	s.use(stet)
	s.start()
	rig.Kill(s.Nodes()...)
	said, err := exec.CommandContext(patient(t), r.stet, s.Servers[0].Command[1:]...).CombinedOutput()
	if err == nil || !strings.Contains(string(said), "written by another version of Stet") {
		t.Errorf("the old stet serve: %v\n%s", err, said)
	}
	s.start()
	s.upgradeLaptops(withBold("Rain ", "fell", "."), map[string]*oldLaptop{"ann": ann})
}

// A file that is changed after the upgrade is merged with newer work, and one that is unchanged undoes none.
func (r earlierRelease) importItsFiles(t *testing.T) {
	s := install(t, "lone")
	s.useRelease(r)
	s.start()
	check(t, os.WriteFile(s.Path("first.md"), []byte("Rain **fell**.\n\nShe left.\n\nThe dog slept.\n"), 0o644))
	s.stet("import", sampleName, s.Path("first.md"))
	for _, file := range []string{"novel.md", "novel.html", "novel.docx"} {
		s.stet("export", sampleName, s.Path(file))
	}
	rig.Kill(s.Nodes()...)
	s.use(stet)
	s.start()
	_, ben := s.open(t.TempDir(), "ben", client.Options{})
	check(t, ben.WaitSynced(patient(t)), ben.Insert(ben.Len(), " The end."), ben.WaitSaved(patient(t)))

	s.stet("import", sampleName, s.Path("novel.docx"))
	for _, c := range []struct{ file, old, new string }{{"novel.md", "Rain", "Snow"}, {"novel.html", "She left", "She stayed"}} {
		edited := strings.Replace(string(must(os.ReadFile(s.Path(c.file)))), c.old, c.new, 1)
		check(t, os.WriteFile(s.Path(c.file), []byte(edited), 0o644))
		s.stet("import", sampleName, s.Path(c.file))
	}
	s.checkFreshLaptop(withBold("\nSnow ", "fell", ".\nShe stayed.\nThe dog slept. The end."))
}
