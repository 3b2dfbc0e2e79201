package player

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/protocol"
	"github.com/stetsync/stet/text"
)

var (
	restores     = flag.Uint64("restores", 4, "how many histories with restores to play in each kind of text")
	firstRestore = flag.Uint64("first-restore", 0, "the seed of the first")
)

// A rewriting is laptops that type all over a short text, and delete any part of it, while the service goes back in time.
type rewriting struct {
	*manuscript
	*rand.Rand
	t       *testing.T
	phrase  func() string
	typed   []rune      // each is tagged with a link to its index, which no comparison of texts looks at
	deleted map[int]int // by that index: 1 more than the salvages before it
	doubled map[rune]bool
	restore bool // the service is restored from its backups; otherwise it goes back to them unawares
}

// Characters from here on are typed only once, in words of three. They are of the Han script.
const firstUnique = 0x20000

func (w *rewriting) ok(err error) {
	if err != nil {
		w.t.Fatal(err)
	}
}

func eachTag(text delta.Delta, f func(tag int)) {
	for _, o := range text {
		if tag, err := strconv.Atoi(o.Attributes.Get("link", "")); err == nil {
			for range o.Len() {
				f(tag)
			}
		}
	}
}

// delete notes a deletion. It refuses that of a character that a salvage may have left standing for an equal one, since
// nobody could say whether that counts once or twice.
func (w *rewriting) delete(text, all delta.Delta) (ok bool) {
	salvages, ok := 1, true
	for _, l := range w.order {
		salvages += len(l.notices)
	}
	times := map[int]int{}
	eachTag(all, func(tag int) { times[tag]++ })
	eachTag(text, func(tag int) { ok = ok && times[tag] == 1 && (w.deleted[tag] == 0 || w.deleted[tag] == salvages) })
	if ok {
		eachTag(text, func(tag int) { w.deleted[tag] = salvages })
	}
	return ok
}

func (w *rewriting) act(l *laptop) {
	length := l.Doc().Len()
	at := w.IntN(length + 1)
	patch := new(delta.Builder).Retain(at, nil)
	if n := min(1+w.IntN(1+w.IntN(12)), length-at); n > 0 && w.IntN(75) < min(length/30, 50) {
		if w.delete(l.Doc().Range(at, n), l.Doc().Delta()) {
			patch.Delete(n)
		}
	} else {
		for _, r := range w.phrase() {
			patch.Insert(string(r), delta.Attributes{{Type: "link", Value: strconv.Itoa(len(w.typed))}})
			w.typed = append(w.typed, r)
		}
	}
	_, err := l.Edit(patch.Delta())
	w.ok(err)
}

// work has all edit, while those that are online sync, and tidy their logs away, now and then.
func (w *rewriting) work(rounds int, online []*laptop, offline ...*laptop) {
	for range rounds {
		for _, l := range slices.Concat(online, offline) {
			for range w.IntN(6) {
				w.act(l)
			}
		}
		for _, i := range w.Perm(len(online)) {
			if w.IntN(4) > 0 {
				w.ok(w.sync(online[i]))
			}
			if w.IntN(6) == 0 {
				online[i].Tidy()
			}
		}
		if w.IntN(6) == 0 {
			w.ok(w.service.Cut())
		}
		w.checkOnce(online[0])
	}
}

func (w *rewriting) backup() protocol.Archive {
	a, err := w.service.Archive()
	if w.ok(err); w.restore {
		a, _ = a.Restored(w.service.Ledger())
	}
	return a
}

func (w *rewriting) checkOnce(l *laptop) {
	shown, seen := l.Doc().Text(), map[rune]bool{}
	for _, r := range shown {
		if r >= firstUnique && seen[r] {
			if w.doubled[r] = true; (r-firstUnique)%3 == 0 && strings.Count(shown, string([]rune{r, r + 1, r + 2, ' '})) > 1 {
				w.t.Fatalf("the word at %U is there twice", r)
			}
		}
		seen[r] = true
	}
}

// play returns the final text. One laptop is behind each backup, and one ahead of it comes back long after the others.
func (w *rewriting) play() string {
	for i := range 5 {
		_, err := w.open(fmt.Sprint(i))
		w.ok(err)
	}
	all := w.order
	steady, late, away := all[:3], all[3], all[4]
	w.work(25, all)
	for range 2 {
		w.work(5, all[:4], away)
		backup := w.backup()
		w.work(2+w.IntN(30), all[:4], away)
		w.work(3, steady, late, away)
		for range 1 + w.IntN(2) {
			w.ok(w.serve(text.Pinned, backup))
			w.work(1+w.IntN(4), steady, late, away)
		}
		w.work(w.IntN(25), steady, late, away)
		w.work(10, all)
	}
	for _, l := range slices.Concat(all, all) {
		w.ok(w.sync(l))
	}
	w.checkOnce(all[0])
	return all[0].Doc().Text()
}

// playWithNewcomer has somebody rewrite the restored text, online and then offline, before anybody is back. No laptop
// has a pin in common with the backup, so the first to return has to compare the texts.
func (w *rewriting) playWithNewcomer() string {
	for i := range 3 {
		_, err := w.open(fmt.Sprint(i))
		w.ok(err)
	}
	w.work(60, w.order)
	backup := w.backup()
	w.work(30, w.order)
	for _, l := range w.order {
		w.ok(w.sync(l))
		l.Tidy()
	}
	w.ok(w.serve(text.Pinned, backup))
	newcomer, err := w.open("newcomer")
	w.ok(err)
	w.work(5, []*laptop{newcomer})
	for range 20 {
		w.act(newcomer)
	}
	for _, l := range w.order {
		w.ok(w.sync(l))
	}
	w.checkOnce(newcomer)
	return newcomer.Doc().Text()
}

// scraps are what the audit types: unique words among a few common ones.
func scraps(r *rand.Rand) func() string {
	next := rune(firstUnique)
	return func() string {
		if r.IntN(3) > 0 {
			return []string{"a", " ", "é ", "the ", "\n"}[r.IntN(5)]
		}
		next += 3
		return string([]rune{next - 3, next - 2, next - 1, ' '})
	}
}

// chinese is phrases with no spaces, whose words, and the characters in those, repeat as a language's do.
func chinese(r *rand.Rand) func() string {
	characters, words := rand.NewZipf(r, 1.05, 8, 3500), make([]string, 3001)
	for i := range words {
		for range 1 + r.IntN(2) + r.IntN(8)/7 {
			words[i] += string(rune(0x4e00 + characters.Uint64()))
		}
	}
	common := rand.NewZipf(r, 1.1, 2, 3000)
	return func() (s string) {
		for range 1 + r.IntN(3) {
			s += words[common.Uint64()]
		}
		return s + []string{"", "", "", "", "，", "。"}[r.IntN(6)]
	}
}

// coins is the worst text to compare: any character could be any other.
func coins(r *rand.Rand) func() string {
	return func() (s string) {
		for range 1 + r.IntN(4) {
			s += []string{"正", "反"}[r.IntN(2)]
		}
		return s
	}
}

var languages = map[string]func(*rand.Rand) func() string{"scraps": scraps, "chinese": chinese, "coins": coins}

// A tally counts characters over many histories.
type tally struct{ typed, missing, extra, doubled atomic.Int64 }

// rewrite plays one history, and checks that each character is there as often as it should be.
func (n *tally) rewrite(t *testing.T, language string, restore bool, seed uint64, play func(*rewriting) string) {
	t.Run(fmt.Sprintf("%s,restore=%v,seed=%d", language, restore, seed), func(t *testing.T) {
		t.Parallel()
		r := rand.New(rand.NewPCG(seed, 0))
		m, err := newManuscript("book", text.Pinned, r.Uint64)
		w := &rewriting{manuscript: m, Rand: r, t: t, phrase: languages[language](r), deleted: map[int]int{}, doubled: map[rune]bool{}, restore: restore}
		w.ok(err)
		owed := map[rune]int{}
		defer func() { n.doubled.Add(int64(len(w.doubled))) }()
		for _, r := range play(w) {
			owed[r]--
		}
		for tag, r := range w.typed {
			if w.deleted[tag] == 0 {
				owed[r]++
			}
		}
		n.typed.Add(int64(len(w.typed)))
		for r, more := range owed {
			if more > 0 {
				t.Errorf("%U is lost", r)
			}
			n.missing.Add(int64(max(more, 0)))
			n.extra.Add(int64(max(-more, 0)))
		}
	})
}

func TestRestoresOfTextThatIsRewritten(t *testing.T) { rewriteAll(t, (*rewriting).play) }

func TestRestoresOfTextThatANewcomerRewrites(t *testing.T) {
	rewriteAll(t, (*rewriting).playWithNewcomer)
}

func rewriteAll(t *testing.T, play func(*rewriting) string) {
	for language := range languages {
		for _, restore := range []bool{false, true} {
			var n tally
			t.Cleanup(func() {
				t.Logf("%s, restore=%v: of %d characters %d are missing and %d extra; %d unique ones were ever doubled",
					language, restore, n.typed.Load(), n.missing.Load(), n.extra.Load(), n.doubled.Load())
			})
			for seed := *firstRestore; seed < *firstRestore+*restores && !(testing.Short() && seed > *firstRestore); seed++ {
				n.rewrite(t, language, restore, seed, play)
			}
		}
	}
}

// Each of these lost a character while salvages knew copies only by how they read.
func TestRestoresThatOnceLostACharacter(t *testing.T) {
	t.Skip("salvage was not adapted to eras, as it is being deleted")
	var n tally
	n.rewrite(t, "scraps", false, 110563, (*rewriting).play)
	n.rewrite(t, "chinese", false, 200074, (*rewriting).play)
	n.rewrite(t, "chinese", false, 700008, (*rewriting).play)
	n.rewrite(t, "coins", false, 800165, (*rewriting).play)
	n.rewrite(t, "coins", true, 800165, (*rewriting).play)
}

// A laptop that joined after the backup has no pin on the restored cluster, so cuts there forget who typed what.
func TestTwoPassagesAtOnePlaceSurviveARestore(t *testing.T) {
	twoPassages(t, true)
	twoPassages(t, false)
}

func twoPassages(t *testing.T, restore bool) {
	for seed := range uint64(150) {
		r := rand.New(rand.NewPCG(seed, 7))
		phrase := chinese(r)
		say := func(n int) (s string) {
			for range n {
				s += phrase()
			}
			return s
		}
		m, err := newManuscript("book", text.Pinned, r.Uint64)
		w := &rewriting{manuscript: m, Rand: r, t: t, restore: restore}
		w.ok(err)
		open := func(name string) *laptop {
			l, err := w.open(name)
			w.ok(err)
			w.ok(w.sync(l))
			return l
		}
		write := func(l *laptop, at int, s string) {
			_, err := l.Edit(new(delta.Builder).Retain(at, nil).Insert(s, nil).Delta())
			w.ok(err)
			for range 3 {
				w.ok(w.sync(l))
				w.ok(w.service.Cut())
				w.ok(w.sync(l))
				l.Tidy()
			}
		}
		head, tail, mine, theirs := say(40), say(40), say(5+r.IntN(30)), say(5+r.IntN(30))
		ann := open("ann")
		write(ann, 0, head+tail)
		backup := w.backup()
		bob := open("bob")
		write(bob, len([]rune(head)), mine)
		w.ok(w.serve(text.Pinned, backup))
		w.ok(w.sync(ann))
		write(ann, len([]rune(head)), theirs)
		w.ok(w.sync(bob))
		w.ok(w.sync(bob))
		got, a, b := bob.Doc().Text(), []rune(mine), []rune(theirs)
		if restore && got != head+theirs+mine+tail {
			t.Errorf("seed %d: got\n%s, want\n%s", seed, got, head+theirs+mine+tail)
		}
		// A store that goes back unawares has nothing to tell equal first or last characters from old text.
		for len(a) > 0 && len(b) > 0 && a[0] == b[0] {
			head, a, b = head+string(a[0]), a[1:], b[1:]
		}
		for len(a) > 0 && len(b) > 0 && a[len(a)-1] == b[len(b)-1] {
			tail, a, b = string(a[len(a)-1])+tail, a[:len(a)-1], b[:len(b)-1]
		}
		if want := head + string(b) + string(a) + tail; len(got) < len(want) || !strings.Contains(got, string(a)) || !strings.Contains(got, string(b)) {
			t.Errorf("seed %d: got\n%s, want\n%s", seed, got, want)
		}
	}
}
