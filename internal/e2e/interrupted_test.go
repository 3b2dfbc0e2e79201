package e2e

import (
	"crypto/rand"
	"crypto/sha256"
	"flag"
	"fmt"
	mathrand "math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/lab/rig"
	"github.com/stetsync/stet/internal/lab/slow"
)

var killsEach = flag.Int("kills", 4, "how often each of import, backup and restore is interrupted; see make interruptions")

// through returns a command line that goes to the first server.
func (s *twoServerSite) through(args ...string) []string {
	return append(args, "--server", "http://"+s.Servers[0].HTTP, "--token", s.token)
}

// interrupt runs a command, and at some time within about a span kills it or one of the nodes, which it then starts again.
// It reports whether the command was still at work. If not, the span becomes the time that the command took.
func (s *twoServerSite) interrupt(within *time.Duration, nodes []*rig.Process, args []string) (hit bool) {
	command := &rig.Process{Name: "command", Command: append([]string{s.Stet}, args...), MayExit: true}
	began := time.Now()
	s.Start(command)
	select {
	case <-command.Exited():
		*within = time.Since(began)
		return false
	case <-time.After(mathrand.N(*within + *within/4)):
	}
	if mathrand.IntN(3) == 0 {
		rig.Kill(command)
		return true
	}
	victim := nodes[mathrand.IntN(len(nodes))]
	rig.Kill(victim)
	s.Start(victim)
	check(s.t, s.Ready(victim))
	<-command.Exited()
	return true
}

// repeat runs a command until it succeeds, and returns how long that run took.
func (s *twoServerSite) repeat(args []string) (took time.Duration) {
	s.t.Helper()
	check(s.t, rig.Eventually(s.t.Context(), patience, func() error {
		began := time.Now()
		said, err := s.Run(patience, nil, args...)
		if took = time.Since(began); err != nil {
			return fmt.Errorf("%w: %s", err, said)
		}
		return nil
	}))
	return took
}

// victims has the first server as often as all the store nodes.
func (s *twoServerSite) victims() []*rig.Process {
	return append(slices.Repeat(s.Servers[:1], len(s.Stores)), s.Stores...)
}

func numberedParagraphs(label string, n int) string {
	var text strings.Builder
	for i := range n {
		fmt.Fprintf(&text, "This is paragraph %d of %s.\n\n", i, label)
	}
	return strings.TrimSpace(text.String())
}

func randomImage(size int) (path, data string) {
	picture := make([]byte, size)
	rand.Read(picture)
	copy(picture, "GIF89a\x01\x00\x01\x00")
	return fmt.Sprintf("/images/%x", sha256.Sum256(picture)), string(picture)
}

// fill makes some books, each with a version and an image. It returns what each of their paths must answer.
func (s *twoServerSite) fill(books int) map[string]string {
	want := map[string]string{}
	for i := range books {
		book, text := manuscriptPath(fmt.Sprint("book", i)), numberedParagraphs(fmt.Sprint("book ", i), 300)
		picture, data := randomImage(600_000)
		s.want(200, 0, "PUT", book+"/content", text)
		s.want(201, 0, "POST", book+"/versions", `{"name": "Final"}`)
		s.want(204, 0, "PUT", book+picture, data)
		want[book+"/content"], want[book+"/versions/1/content"], want[book+picture] = text, text, strings.TrimSpace(data)
	}
	return want
}

func (s *twoServerSite) expectAll(want map[string]string) {
	s.t.Helper()
	for path, body := range want {
		if got := s.want(200, 0, "GET", path, "").body; got != body {
			s.t.Fatalf("%.60s has %d bytes, and not the %d that were saved", path, len(got), len(body))
		}
	}
}

func TestAnImportThatIsInterruptedAtRandomCanBeRepeated(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	s := startTwoServers(t, 3, 2)
	took := time.Second
	for round, hits := 0, 0; hits < *killsEach; round++ {
		name, file := fmt.Sprint("novel", round), s.Path("novel.md")
		first, added := numberedParagraphs("the first draft", 200), numberedParagraphs("the new part", 15_000)
		s.want(200, 1, "PUT", manuscriptPath(name, "content"), first)
		s.repeat(s.through("export", name, file))
		revise := strings.NewReplacer("paragraph 7 of the first draft.", "the seventh.\n\n"+added, "paragraph 150 ", "nearly the end ")
		check(t, os.WriteFile(file, []byte(revise.Replace(string(must(os.ReadFile(file))))), 0o600))

		command := s.through("import", name, file)
		if round == 0 {
			took = s.repeat(command)
		} else if s.interrupt(&took, s.victims(), command) {
			hits++
		}
		if got := s.call(1, "GET", manuscriptPath(name, "content"), ""); got.status == 200 && got.body != first && got.body != revise.Replace(first) {
			t.Fatalf("an import that was interrupted has left %d bytes, which is a part of it", len(got.body))
		}
		s.repeat(command)
		s.expectAll(map[string]string{manuscriptPath(name, "content"): revise.Replace(first)})
		s.want(204, 1, "DELETE", manuscriptPath(name), "")
	}
}

func TestABackupThatIsInterruptedAtRandomLeavesAGoodOne(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	s := startTwoServers(t, 3, 2)
	want := s.fill(20)
	series := s.Path("nightly") + "/"
	command := s.through("backup", series, "--keep", "1")
	took := s.repeat(command)
	expectNewest := func(texts ...string) {
		t.Helper()
		said, err := s.Run(patience, nil, "restore", series, "--check")
		draft, _ := s.Run(patience, nil, "extract", series, "draft")
		if err != nil || strings.Contains(said, "pinned") || !slices.ContainsFunc(texts, func(text string) bool { return strings.Contains(draft, text) }) {
			t.Fatalf("the newest backup has the draft %q, and not one of %q; checking it says %s (%v)", draft, texts, said, err)
		}
	}
	for round, hits, old := 0, 0, ""; hits < *killsEach; round++ {
		text := fmt.Sprintf("Draft number %d.", round)
		s.want(200, 1, "PUT", manuscriptPath("draft", "content?force=true"), text)
		s.want(200, 1, "POST", manuscriptPath("draft", "cut"), "")
		if s.interrupt(&took, s.victims(), command) {
			hits++
		}
		expectNewest(old, text)
		s.repeat(command)
		expectNewest(text)
		if left := must(filepath.Glob(series + "*")); len(left) != 1 {
			t.Fatalf("the series has %v", left)
		}
		old = text
	}
	s.restore(series)
	s.expectAll(want)
}

func (s *twoServerSite) emptyStores() {
	rig.Kill(s.Nodes()...)
	for _, p := range s.Stores {
		check(s.t, p.SwapDisk(""))
	}
	s.Start(s.Stores...)
	check(s.t, s.Ready(s.Stores...))
}

func TestARestoreThatIsInterruptedAtRandomCanBeRepeated(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	s := startTwoServers(t, 3, 2)
	want := s.fill(20)
	s.repeat(s.through("backup", s.Path("monday.stet")))
	command := s.Direct(rig.List(s.Stores), "restore", s.Path("monday.stet"), "--no-revocations")
	s.emptyStores()
	took := s.repeat(command)
	for hits := 0; hits < *killsEach; {
		s.emptyStores()
		if s.interrupt(&took, s.Stores, command) {
			hits++
		}
		s.repeat(command)
		s.Start(s.Servers[0])
		check(t, s.Ready(s.Servers[0]))
		s.expectAll(want)
	}
}

func TestAGigabyteOfImagesIsBackedUpAndRestoredOverSlowLinks(t *testing.T) {
	slow.Test(t)
	const images, size, rate, mostMemory = 100, 10_000_000, 300_000_000 / 8, 2_000_000_000
	s, book := startTwoServers(t, 3, 2), manuscriptPath("atlas")
	s.want(201, 0, "PUT", book, "")
	var paths []string
	for range images {
		path, data := randomImage(size)
		s.want(204, 0, "PUT", book+path, data)
		paths = append(paths, book+path)
	}
	run := func(nodes []*rig.Process, args []string) {
		s.LimitLinks(rate)
		defer s.LimitLinks(0)
		began := time.Now()
		if said, err := s.Run(5*time.Minute, nil, args...); err != nil {
			t.Fatal(said, err)
		}
		t.Log(args[0], "took", time.Since(began).Round(time.Second))
		for _, p := range nodes {
			peak := must(p.PeakMemory())
			if t.Log(p.Name, "has taken", peak/1e6, "MB"); peak > mostMemory {
				t.Error("that is too much")
			}
		}
	}
	run(s.Nodes(), s.through("backup", s.Path("monday.stet")))
	s.emptyStores()
	run(s.Stores, s.Direct(rig.List(s.Stores), "restore", s.Path("monday.stet"), "--no-revocations"))
	s.Start(s.Servers[0])
	check(t, s.Ready(s.Servers[0]))
	for _, path := range paths {
		s.want(200, 0, "GET", path, "") // the server checks the hash
	}
}
