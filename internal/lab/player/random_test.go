package player

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stetsync/stet/internal/flaw"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/text"
)

var (
	histories = flag.Int("histories", 0, "how many random histories to play (default: a few seconds' worth)")
	firstSeed = flag.Int("seed", 0, "the seed of the first random history")
)

func init() {
	// Off by default, as the other policies show whether an edit depends on what cuts have kept. With it, a long run plays
	// about three times as many histories. See journal/attacking-moves.md.
	flag.BoolFunc("pinned", "play under the pinned policy only", func(string) error { policies = policies[:1]; return nil })
	// Off by default; manuscriptlog.ForgetSoon says why, and when to turn it on.
	flag.BoolFunc("aged", "have ledgers forget laptops almost at once", func(string) error { manuscriptlog.ForgetSoon(); return nil })
}

var policies = []text.Policy{text.Pinned, text.Settled, text.Off}

// An author makes up one history, step by step, on a short text so that edits collide. Each seed switches some
// kinds of trouble off altogether, which lets the others run deep.
type author struct {
	*rand.Rand
	w     *world
	steps []step

	names    []string
	away     map[string]int // until which turn
	online   map[string]bool
	letters  int
	comments int

	length, cutEvery, absence                               int
	flaky, crashes, failovers, hostile, leaving, disastrous bool
	prompt                                                  bool // laptops that are not away confirm each cut at once, so that pins are far apart
	types                                                   []string

	moves     []string // the ways in which its writers rearrange text, if they do
	earlyCuts bool
	breaks    bool // they type line breaks, and so have ties to mend

	archiveEvery int  // cuts, if there is an archive
	keyByKey     bool // each letter is an edit of its own, so that the service has keys to join
	typists      bool // all but the first laptop only type
}

// newAuthor draws the kinds of trouble that one history will have.
func newAuthor(seed int, disastrous bool) *author {
	a := &author{Rand: rand.New(rand.NewPCG(uint64(seed), 7)), w: newWorld(text.Pinned), away: map[string]int{}, online: map[string]bool{}}
	a.length, a.cutEvery, a.absence = 2+a.IntN(10), 2+a.IntN(6), 5+a.IntN(40)
	a.flaky, a.crashes, a.failovers, a.leaving = a.oneIn(2), a.oneIn(2), a.oneIn(4), a.oneIn(4)
	a.prompt, a.hostile, a.disastrous = a.oneIn(2), a.oneIn(4) && !disastrous, disastrous
	a.types = pick(a, []string{"bold"}, []string{"link"}, []string{"comment"}, []string{"bold", "italic", "link", "comment"})
	return a
}

func ordinaryHistory(seed int) (*world, []step) { return randomHistory(newAuthor(seed, false)) }

func disastrousHistory(seed int) (*world, []step) { return randomHistory(newAuthor(seed, true)) }

func randomHistory(a *author) (*world, []step) {
	a.join()
	a.join()
	if a.oneIn(2) {
		a.do("b", "hangup")
		a.away["b"] = 5 + a.IntN(a.absence)
	}
	for turn := range 10 + a.IntN(pick(a, 20, 20, 40, 100)) {
		if a.w.err != nil {
			break
		}
		a.turn(turn)
	}
	a.do("", "settle")
	return a.w, a.steps
}

func pick[T any](a *author, from ...T) T { return from[a.IntN(len(from))] }

func (a *author) oneIn(n int) bool { return a.IntN(n) == 0 }

func (a *author) do(by, op string, args ...any) { a.take(do(by, op, args...)) }

func (a *author) take(s step) {
	if a.w.err == nil {
		a.steps = append(a.steps, s)
		_ = a.w.take(s) // the world remembers it
	}
}

func (a *author) join() {
	name := string(rune('a' + len(a.names)))
	a.names, a.online[name] = append(a.names, name), a.oneIn(2)
	switch {
	case len(a.names) > 2 && a.oneIn(6):
		a.do(name, "watch")
	case len(a.names) > 2 && a.disastrous && a.oneIn(2):
		a.do(name, pick(a, "clone", "clone", "create"), a.names[a.IntN(2)])
	default:
		a.do(name, "sync")
	}
}

func (a *author) turn(turn int) {
	by := pick(a, a.names...)
	if d := a.w.devices[by]; d.hostile || a.hostile && by != "a" && by != "b" && a.oneIn(4) {
		a.forge(by)
	} else {
		for range 1 + a.IntN(3) {
			a.edit(by)
		}
		if a.crashes && a.oneIn(3) {
			a.disk(by)
		}
		if turn >= a.away[by] {
			a.network(by, turn)
		}
		if a.oneIn(8) {
			a.do(by, "read")
		}
	}
	if a.oneIn(a.cutEvery) {
		a.cut()
		for _, name := range a.names {
			if a.prompt && turn >= a.away[name] {
				a.do(name, "live")
			}
		}
		if a.oneIn(4) {
			a.do("", "stats")
		}
	}
	switch {
	case len(a.names) < 6 && a.oneIn(15):
		a.join()
	case a.leaving && a.oneIn(30):
		a.do(by, "leave")
	case a.failovers && a.oneIn(15):
		a.do("", "failover")
	case a.disastrous && a.oneIn(10):
		a.take(pick(a, do(by, "backup"), do(by, "restore"), do("", "retire", by), do("", "backup"), do("", "backup"),
			do("", "rollback"), do("", "restore"), do("", "restore", 2), do("", "end-recovery")))
	}
}

// text returns letters that the history has not used yet, of every length in UTF-8 and UTF-16.
func (a *author) text() string {
	var letters []rune
	for range pick(a, 1, 1, 1, 2, 3) {
		if a.letters++; a.letters <= 26 && !a.oneIn(4) {
			letters = append(letters, 'A'+rune(a.letters-1))
		} else {
			letters = append(letters, pick(a, 'Ā', '一', '𠀀')+rune(a.letters))
		}
	}
	if (a.disastrous || a.breaks) && a.oneIn(2) {
		letters = append(letters, '\n') // the fallback compares paragraphs
	}
	if a.breaks && a.oneIn(2) {
		slices.Reverse(letters)
	}
	return string(letters)
}

func (a *author) edit(by string) {
	d := a.w.devices[by]
	n := d.Doc().Len()
	switch k := a.IntN(10); {
	case a.keyByKey && (k < 4 || a.typists && by != "a"):
		at := a.IntN(n + 1)
		for i, letter := range []rune(a.text() + a.text()) {
			a.do(by, "insert", at+i, string(letter))
		}
	case n == 0 || k < 4 && n < a.length || a.typists && by != "a":
		a.do(by, "insert", a.IntN(n+1), a.text())
	case a.moves != nil && !a.oneIn(3):
		a.rearrange(by)
	case k < 6:
		a.do(by, "delete", a.IntN(n), pick(a, 1, 1, 1, 2, 4))
	case k < 8:
		at := a.IntN(n)
		a.mark(by, at, 1+a.IntN(n-at))
	default: // a mark with a boundary on a character that is gone before anybody else sees it
		at := a.IntN(n + 1)
		letters := a.text()
		typed := len([]rune(letters))
		a.do(by, "insert", at, letters)
		boundary, other := at+a.IntN(typed+1), a.IntN(n+typed+1)
		a.mark(by, min(boundary, other), max(1, boundary-other, other-boundary))
		a.do(by, "delete", at, typed)
	}
}

func (a *author) mark(by string, at, length int) {
	op, kind := pick(a, "mark", "mark", "unmark"), pick(a, a.types...)
	args := []any{at, length, kind}
	if kind == "link" && op == "mark" {
		args = append(args, pick(a, "x", "y"))
	} else if kind == "comment" {
		if op == "mark" && a.oneIn(2) {
			a.comments++
		}
		args = append(args, fmt.Sprint("c", max(0, a.comments-a.IntN(3))))
	}
	a.do(by, op, args...)
}

func (a *author) disk(by string) {
	switch op := pick(a, "write", "write", "save", "tidy", "restart", "crash"); op {
	case "crash":
		a.do(by, op, a.IntN(3))
	default:
		a.do(by, op)
	}
}

func (a *author) network(by string, turn int) {
	some := func() int { return pick(a, 1, 1, 2, 3, 99) }
	switch k := a.IntN(12); {
	case k == 0:
		a.away[by] = turn + a.IntN(a.absence)
		a.do(by, pick(a, "hangup", "hangup", "vanish"))
	case k < 6 && a.flaky:
		if !a.oneIn(4) {
			a.do(by, "save")
		}
		for range 1 + a.IntN(5) {
			switch op := pick(a, "poll", "poll", "offer", "up", "up", "down", "down", "lose-up", "lose-down", "delay", "resend", "rehear", "hangup"); op {
			case "poll", "hangup":
				a.do(by, op)
			case "resend", "rehear":
				a.do(by, op, 1+a.IntN(pick(a, 2, 6, 30)))
			default:
				a.do(by, op, some())
			}
		}
	case k < 3:
		a.do(by, "save")
		a.do(by, "offer", some())
		a.do(by, "up")
		a.do(by, "down", some())
	case a.online[by]:
		a.do(by, "live")
	default:
		a.do(by, pick(a, "sync", "sync", "sync", "push", "pull"))
	}
}

func (a *author) forge(by string) {
	name := func() string {
		if a.moves != nil && a.oneIn(8) {
			return fmt.Sprint("k", max(0, len(a.w.claims)-1-a.IntN(6)), ".", a.IntN(3))
		}
		switch a.IntN(8) {
		case 0:
			return pick(a, "edge", "edge", "#2147483640", "#4294967294")
		case 1, 2, 3:
			return fmt.Sprint("#", a.IntN(a.length))
		}
		return fmt.Sprint("@", max(0, len(a.w.typed)-a.IntN(pick(a, 6, 40))))
	}
	length := func() int { return pick(a, 1, 1, 1, 1, 2, 2, 3, 0, 2_000_000_000) }
	var args []any
	switch a.IntN(4) {
	case 0:
		args = []any{"insert", name(), pick(a, a.text(), a.text(), a.text(), "", "\xff")}
	case 1:
		if args = []any{"delete", name(), length()}; a.oneIn(2) {
			args = append(args, name(), length())
		}
	default:
		key, since := pick(a, "bold", "link", "comment:c0", "comment:c1", "comment", "bold:c0", "odd"), 0
		if strings.Contains(key, ":") || a.oneIn(10) {
			since = a.IntN(int(a.w.service.Ledger().Newest().Cut) + 1)
		}
		args = []any{"mark", name(), pick(a, "before", "through"), name(), key, pick(a, "true", "true", "null", "null", "7", "{"), since}
	}
	if a.moves != nil && !a.oneIn(4) {
		args = a.forgeMove(name)
	}
	if a.oneIn(4) {
		args = append(args, pick(a, fmt.Sprint("tick=", a.IntN(12)), fmt.Sprint("era=", a.IntN(12)), fmt.Sprint("era=", a.IntN(4)), "tick=2147483647", "era=2147483647", fmt.Sprint("cut=", a.IntN(8))))
	}
	a.do(by, "forge", args...)
}

// underEveryPolicy plays steps under each policy, and checks that all log the same edits. If first is not nil, it
// has already played them under the first policy.
func underEveryPolicy(steps []step, first *world) error {
	if first == nil {
		first = newWorld(policies[0])
		_ = first.take(steps...)
	}
	if first.err != nil || first.seen[coldCuts] > 0 { // no other policy has thin laptops, which stop reading at other entries
		return first.err
	}
	if first.service.Slow { // nor has any a shelf, whose slow thaws put edits off; so all are compared with prompt ones
		return underEveryPolicy(slices.DeleteFunc(slices.Clone(steps), func(s step) bool { return s.op == "slow" }), nil)
	}
	for _, policy := range policies[1:] {
		w := newWorld(policy)
		if err := w.take(steps...); err != nil {
			return fmt.Errorf("under the %v policy: %w", policy, err)
		}
		// A laptop whose grant is voided starts a new writer, and a policy that keeps more cuts voids fewer.
		if !w.disaster && !first.disaster && first.seen[voidedGrants] == 0 && !reflect.DeepEqual(w.log, first.log) {
			return fmt.Errorf("the same steps make other edits under the %v policy than under %v:\n%s", policy, first.policy, firstDifference(w.log, first.log))
		}
	}
	return nil
}

func firstDifference(a, b []loggedLine) string {
	var out strings.Builder
	for i := range min(len(a), len(b)) {
		if !reflect.DeepEqual(a[i], b[i]) {
			check(errors.Join(a[i].Write(&out), b[i].Write(&out)))
			break
		}
	}
	return out.String()
}

// shrink removes steps, and shortens what they type, for as long as the history still fails.
func shrink(steps []step, fails func([]step) bool) []step {
	for shrunk := true; shrunk; {
		shrunk = false
		try := func(fewer []step) bool {
			if !fails(fewer) {
				return false
			}
			steps, shrunk = fewer, true
			return true
		}
		for size := len(steps) / 2; size > 0; size = size * 2 / 3 {
			for i := 0; i+size <= len(steps); {
				if !try(slices.Delete(slices.Clone(steps), i, i+size)) {
					i += max(1, size/2)
				}
			}
		}
		for i, s := range steps {
			if letters := []rune(s.word(1)); s.op == "insert" && len(letters) > 1 {
				try(slices.Replace(slices.Clone(steps), i, i+1, do(s.by, s.op, s.word(0), string(letters[:len(letters)-1]))))
			}
		}
	}
	return steps
}

// report fails a test with a history, shrunk to a story that can be saved in testdata.
func report(t *testing.T, name string, steps []step, err error) {
	gist := func(err error) string { return strings.Map(keepLowerCase, fmt.Sprintf("%.24v", err)) }
	steps = shrink(steps, func(fewer []step) bool { return gist(underEveryPolicy(fewer, nil)) == gist(err) })
	t.Errorf("%s: %v\nshrunk: %v\n%s", name, err, underEveryPolicy(steps, nil), formatSteps(steps))
}

func keepLowerCase(r rune) rune {
	if r < 'a' || r > 'z' {
		return -1
	}
	return r
}

// inParallel calls f(0) to f(n-1) on every core, until the test fails.
func inParallel(t *testing.T, n int, f func(i int)) {
	var wg sync.WaitGroup
	var taken atomic.Int64
	for range runtime.GOMAXPROCS(0) {
		wg.Go(func() {
			for i := int(taken.Add(1)) - 1; i < n && !t.Failed(); i = int(taken.Add(1)) - 1 {
				f(i)
			}
		})
	}
	wg.Wait()
}

// playRandom plays n random histories under every policy, and fails unless each of the wanted things happened.
func playRandom(t *testing.T, n int, history func(seed int) (*world, []step), wanted ...string) {
	if testing.Short() {
		n /= 10
	}
	if *histories > 0 {
		n = *histories
	}
	var mu sync.Mutex
	seen := coverage{}
	inParallel(t, n, func(i int) {
		w, steps := history(*firstSeed + i)
		if err := underEveryPolicy(steps, w); err != nil {
			report(t, fmt.Sprint("seed ", *firstSeed+i), steps, err)
		}
		mu.Lock()
		defer mu.Unlock()
		seen["histories"]++
		seen["steps"] += len(steps)
		for what, count := range w.seen {
			seen[what] += count
		}
	})
	for _, what := range slices.Sorted(maps.Keys(seen)) {
		t.Logf("%12d %s", seen[what], what)
	}
	for _, what := range wanted {
		if seen[what] == 0 && n >= 50 && !t.Failed() {
			t.Errorf("there were no %s", what)
		}
	}
}

func TestRandomHistoriesReadAsTheReplay(t *testing.T) {
	t.Parallel()
	playRandom(t, 1000, ordinaryHistory, droppedAtEnd, droppedUnderPin, rootsKept, lateEdits, cutWithUnsent, crashLostEdits,
		laptopsLeft, forgedRefused, forgedInvalid, forgedValid)
}

// After retirements, restored backups, clones, rollbacks, older backups and second restores, edits cannot always be placed exactly. But no text may
// be dropped, every laptop must read as the replay of what it has, and all must come to agree.
func TestRandomDisastersDropNoText(t *testing.T) {
	t.Parallel()
	playRandom(t, 300, disastrousHistory, fallbacks, adoptions, voidedGrants, mergedEdits, changesMade, changesListed)
}

func TestEveryFlawIsCaught(t *testing.T) {
	for _, f := range flaw.All {
		t.Run(string(f), func(t *testing.T) {
			defer flaw.Plant(t, f)()
			misread := func(steps []step) bool { return errors.Is(newWorld(text.Pinned).take(steps...), errMisread) }
			for seed := range 1000 { // the histories that every run of the tests plays
				if w, steps := ordinaryHistory(seed); errors.Is(w.err, errMisread) {
					if !testing.Short() {
						steps = shrink(steps, misread)
						t.Logf("seed %d: %v\n%s", seed, newWorld(text.Pinned).take(steps...), formatSteps(steps))
					}
					return
				}
			}
			t.Error("the flaw went unnoticed")
		})
	}
}
