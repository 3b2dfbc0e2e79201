package e2e

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"regexp"
	"runtime/debug"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/inside"
	"github.com/stetsync/stet/internal/lab/book"
	"github.com/stetsync/stet/internal/lab/script"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/replica"
	"github.com/stetsync/stet/replay"
	"github.com/stetsync/stet/text"
)

var (
	storyScale  = flag.Float64("story-scale", 0.002, "of the book that is revised while laptops are away; 1 is the full size")
	storyAbsent = flag.Int("story-absent", 3, "laptops that are away meanwhile")
	storyRests  = flag.Bool("story-rests", false, "end by waiting until no deletion can be undone, which takes a quarter of an hour")
)

// A story is a cluster with the default limits, and the history of its one manuscript.
type story struct {
	*testCluster
	ctx context.Context

	mu      sync.Mutex // guards the rest
	history *replay.Doc
	cut     uint32          // the last in the history
	early   map[uint32]bool // of each cut that some laptop has read
	waiting []loggedEdit    // these are not in the history until the cuts before them have been read
}

type loggedEdit struct {
	replay.Line
	window uint32
}

// The book has all its marks on visible text, and is revised until fifteen times its length has been typed. It has a
// backup's pin, and laptops leave on different cuts, each with unsent edits. They all return at the end.
// "make story" runs this at full size.
func TestABookIsRevisedWhileLaptopsAreAwayAndAllReturn(t *testing.T) {
	t.Parallel()
	limit := patience + time.Duration(*storyScale*float64(3*time.Hour))
	if *storyRests {
		limit += 20 * time.Minute
	}
	ctx, cancel := context.WithTimeout(t.Context(), limit)
	defer cancel()
	if *storyScale >= 1 {
		debug.SetMemoryLimit(10 << 30) // this process holds two laptops and the whole history
	}
	s := &story{testCluster: startCluster(t, "--stores", "3", "--servers", "1"), ctx: ctx, history: replay.New(), early: map[uint32]bool{}}
	random := rand.New(rand.NewPCG(1, 1))
	marked := book.NewMarked(random, *storyScale)

	// Ann types years' work in minutes, which only an operator's token may. The others have writers' tokens.
	annLaptop, ann := s.openAs("ann", t.TempDir(), s.info().Token)
	defer annLaptop.Close()
	check(t, ann.WaitSynced(ctx), ann.Edit(marked.Delta()), ann.WaitSaved(ctx))
	s.takeCut(ann)
	s.command("backup", s.Path("before"))
	s.report("written", ann)

	type absentee struct{ name, dir, token string }
	var absent []absentee
	visit := func(a absentee, f func(*client.Laptop, *client.Manuscript)) {
		laptop, m := s.openAs(a.name, a.dir, a.token)
		check(t, m.WaitSynced(ctx))
		f(laptop, m)
		check(t, laptop.Close())
	}
	total := 15 * len(marked)
	typedAtCut := len(marked)
	for typed := len(marked); typed < total; {
		if n := len(absent); n < *storyAbsent && typed-len(marked) >= n*(total-len(marked)) / *storyAbsent {
			s.takeCut(ann)
			typedAtCut = typed
			a := absentee{name: fmt.Sprint("editor", n), dir: t.TempDir()}
			a.token = s.command("token", "--secret-file", s.info().SecretFile, "--subject", a.name, "--write", "novel")
			visit(a, func(laptop *client.Laptop, m *client.Manuscript) {
				laptop.SetOffline(true)
				s.editOffline(m, a.name, random)
			})
			absent = append(absent, a)
			s.report(a.name+" has left", ann)
		}
		if typed-typedAtCut > len(marked)/2 { // months have passed, in which the service would have cut it many times
			s.takeCut(ann)
			typedAtCut = typed
		}
		revision := marked.Revision(random)
		check(t, ann.Edit(revision), ann.WaitSaved(ctx))
		typed += len(revision.Text())
	}
	s.takeCut(ann)
	s.report("revised", ann)
	if pins := len(ledgerIn(t, ann).Held()); pins <= len(absent) {
		t.Errorf("%d laptops and Ann hold only %d cuts", len(absent), pins)
	}

	for _, a := range absent {
		visit(a, func(*client.Laptop, *client.Manuscript) {})
	}
	s.takeCut(ann)
	s.report("all are back", ann)

	s.mu.Lock()
	want := s.history.Read()
	check(t, s.history.Invalid()...)
	if len(s.waiting) > 0 {
		t.Errorf("no laptop has read cut %d", s.cut+1)
	}
	s.mu.Unlock()
	if got := strings.Count(want.Text(), "OFFLINE"); got != 3*len(absent) {
		t.Errorf("the replay has %d of the %d words that were typed offline", got, 3*len(absent))
	}
	expectReading := func(who string, got delta.Delta) {
		if !got.Equal(want) {
			t.Errorf("%s does not read as the replay does", who)
		}
	}
	// A laptop that last syncs within the grace pins the hidden text, so this comes before their last visits.
	for *storyRests && ledgerIn(t, ann).Hiding.CutsLeft > 0 {
		check(t, ctx.Err())
		time.Sleep(time.Second)
	}
	for _, a := range absent {
		visit(a, func(_ *client.Laptop, m *client.Manuscript) { expectReading(a.name, m.Delta()) })
	}
	s.command("backup", s.Path("after"))
	s.takeCut(ann)
	s.takeCut(ann)
	expectReading("ann", ann.Delta())
	_, fresh := s.synced("novel")
	expectReading("a new laptop", fresh.Delta())
	var left text.Stats
	check(t, inside.Do(fresh, func(m *replica.Manuscript) error { left = m.Doc().Stats(); return nil }))
	if left.Tombstones+left.Roots > 0 || *storyRests && left.Hidden > 0 {
		t.Errorf("with every laptop back, the service still keeps %+v", left)
	}
	s.report("at rest", ann)
	t.Logf("the floor is %d bytes", book.Floor(want))
	for _, node := range s.info().Nodes {
		t.Logf("the %s at %s has taken at most %d MiB", node.Role, node.HTTP, peakMiB(node.PID))
	}
	t.Logf("the laptops and the replay have taken at most %d MiB together", peakMiB(os.Getpid()))
}

// openAs opens the manuscript on a laptop whose edits go into the history, and which must have nothing to announce.
func (s *story) openAs(name, dir, token string) (*client.Laptop, *client.Manuscript) {
	hooks := client.Hooks{Notice: func(n client.Notice) { s.t.Errorf("%s is told: %+v", name, n) }}
	var core *replica.Manuscript
	inside.Attach(&hooks, inside.Hooks{
		Opened: func(m *replica.Manuscript) { core = m },
		Logged: func(e *text.Edit, window uint32) { s.record(name, e, window) },
		Entry: func(index uint64, e *manuscriptlog.Entry) {
			if e.Kind == manuscriptlog.Cut && core.Ledger().Index == index {
				s.recordCut(core.Ledger().Newest().Cut, e.Early)
			}
		},
	})
	laptop := must(client.Open(dir, client.Options{
		Servers: s.info().Servers, Token: token, Hooks: func(string) client.Hooks { return hooks },
	}))
	return laptop, must(laptop.Manuscript("novel"))
}

// record adds an edit to the history. Only one laptop sends at a time, so edits come in the order of the log.
func (s *story) record(by string, e *text.Edit, window uint32) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.waiting = append(s.waiting, loggedEdit{script.EditLine("novel", by, e), window})
	s.addWaiting()
}

func (s *story) recordCut(cut uint32, early bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.early[cut] = early
	s.addWaiting()
}

func (s *story) addWaiting() {
	for len(s.waiting) > 0 {
		line := s.waiting[0].Line
		if s.waiting[0].window <= s.cut {
			s.waiting = s.waiting[1:]
		} else if early, known := s.early[s.cut+1]; known {
			s.cut++
			line = script.CutLine("novel", s.cut, early)
		} else {
			return
		}
		if err := s.history.Add(&line); err != nil {
			s.t.Error(err)
		}
	}
}

// editOffline deletes, formats, comments and types, three times each.
func (s *story) editOffline(m *client.Manuscript, name string, random *rand.Rand) {
	const passage = 40
	third := m.Len() / 3
	for i := 2; i >= 0; i-- {
		at := i*third + random.IntN(third-2*passage)
		check(s.t,
			m.Delete(at+passage, 10),
			m.Mark(at, passage, delta.Attribute{Type: "bold"}),
			m.Mark(at, passage, delta.Attribute{Type: "comment", Name: fmt.Sprint(name, "-", i), Value: "true"}),
			m.Insert(at+passage/2, "OFFLINE"))
	}
	check(s.t, m.WaitAcknowledged(s.ctx))
}

// takeCut asks for a cut, and waits until it is sealed and a laptop has confirmed it. That of a heavy book can take
// longer than the API waits.
func (s *story) takeCut(m *client.Manuscript) {
	s.t.Helper()
	before := ledgerIn(s.t, m).Newest().Cut
	for {
		status, _ := s.request("POST", "/cut")
		if status == http.StatusOK {
			break
		} else if s.ctx.Err() != nil || status < 500 {
			s.t.Fatalf("a cut is answered with %d", status)
		} else if ledgerIn(s.t, m).Newest().Cut > before {
			break
		}
	}
	for l := ledgerIn(s.t, m); l.Newest().Cut == before || l.Sealed != l.Checkpoint; l = ledgerIn(s.t, m) {
		check(s.t, s.ctx.Err())
		time.Sleep(20 * time.Millisecond)
	}
	check(s.t, m.WaitSynced(s.ctx))
}

func ledgerIn(t *testing.T, m *client.Manuscript) (l *manuscriptlog.Ledger) {
	check(t, inside.Do(m, func(m *replica.Manuscript) error { l = m.Ledger().Clone(); return nil }))
	return l
}

// isThin reports whether a laptop lacks some pin that its ledger lists.
func isThin(t *testing.T, m *client.Manuscript) (thin bool) {
	check(t, inside.Do(m, func(m *replica.Manuscript) error {
		thin = !manuscriptlog.HasAll(m.Doc().Pins(), m.Ledger().Held())
		return nil
	}))
	return thin
}

func (s *story) request(method, path string) (status int, body []byte) {
	info := s.info()
	req := must(http.NewRequestWithContext(s.ctx, method, "http://"+info.Servers[0]+"/v1/manuscripts/novel"+path, nil))
	req.Header.Set("Authorization", "Bearer "+info.Token)
	resp := must(http.DefaultClient.Do(req))
	defer resp.Body.Close()
	return resp.StatusCode, must(io.ReadAll(resp.Body))
}

func (s *story) command(args ...string) string {
	s.t.Helper()
	info := s.info()
	said, err := s.Run(patience, []string{"STET_SERVER=" + info.Servers[0], "STET_TOKEN=" + info.Token}, args...)
	if err != nil {
		s.t.Fatalf("stet %v: %v: %s", args, err, said)
	}
	return strings.TrimSpace(said)
}

func (s *story) report(when string, m *client.Manuscript) {
	var stat struct {
		Stored int `json:"stored_bytes"`
	}
	_, body := s.request("GET", "")
	check(s.t, json.Unmarshal(body, &stat))
	l := ledgerIn(s.t, m)
	s.t.Logf("%s %s: cut %d keeps %d pins, logs a weight of %d MiB, and %d bytes are stored",
		time.Now().Format(time.TimeOnly), when, l.Newest().Cut, len(l.Older()), l.Weight>>20, stat.Stored)
}

// peakMiB returns the most memory that a process has held, or 0 if the system does not say.
func peakMiB(pid int) int {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	kB := regexp.MustCompile(`VmHWM:\s*(\d+)`).FindSubmatch(status)
	if kB == nil {
		return 0
	}
	return must(strconv.Atoi(string(kB[1]))) >> 10
}
