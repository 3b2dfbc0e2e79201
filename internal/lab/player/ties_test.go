package player

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stetsync/stet/internal/lab/knownbug"
	"github.com/stetsync/stet/text"
)

const tiesMended = "ties mended"

func (w *world) noteMended(d *device, edits []text.Edit) {
	d.made += len(edits)
	w.noteMade(d, edits, nil)
	w.seen.note(tiesMended, true)
	w.tell("%s mends a tie", d.name)
}

// The ways in which the later of two writers may come to read the other's text.
var tieOrders = map[string]string{
	"it returns":                  "EARLY: sync; LATE: sync",
	"it returns after cuts":       "EARLY: sync; cuts N EARLY; LATE: sync",
	"it restarts":                 "EARLY: sync; cuts N EARLY; LATE: restart; LATE: sync",
	"it sends before it reads":    "EARLY: sync; cuts N EARLY; LATE: push; LATE: pull",
	"it sent in vain":             "LATE: save; LATE: poll; LATE: lose-up; EARLY: sync; failover; cuts N EARLY; LATE: sync",
	"both are online":             "EARLY: save; LATE: save; EARLY: poll; LATE: poll; EARLY: up; LATE: up; LATE: live; cuts N EARLY",
	"a cut comes before its echo": "EARLY: sync; LATE: push; cuts 1 EARLY; LATE: sync",
	"a cut comes on its way":      "EARLY: live; cut; LATE: live",
	"it crashes, having mended":   "LATE: save; EARLY: sync; cuts N EARLY; LATE: hangup; LATE: poll; LATE: save; LATE: poll; LATE: up; LATE: down; LATE: crash 0",
	"its disk's backup returns":   "LATE: backup; EARLY: sync; cuts N EARLY; LATE: pull; LATE: save; LATE: offer 1; LATE: up; LATE: restore",
	"a copy of it is in use too":  "twin: clone LATE; EARLY: sync; cuts N EARLY; LATE: pull; twin: pull; LATE: sync; twin: sync",
}

// Ann and Ben type at the bar, and either may be the later in the log. § is a new block's marker, as is ¶.
func TestTiesAtABlocksEndAreMended(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ start, ann, ben, want string }{
		{"¶One|¶Two", "b", "§A", "¶Oneb§A¶Two"},
		{"¶One|", "b", "§A", "¶Oneb§A"},
		{"¶One¶|", "b", "§A", "¶One¶b§A"},
		{"¶One|", "b", "§A§B", "¶Oneb§A§B"},
	} {
		before, after, _ := strings.Cut(c.start, "|")
		at := len([]rune(before))
		for name, order := range tieOrders {
			t.Run(c.start+c.ben+" "+name, func(t *testing.T) {
				t.Parallel()
				for _, writers := range [][2]string{{"ann", "ben"}, {"ben", "ann"}} {
					typing := fmt.Sprintf("cuts 1 ann ben; ann: live; ben: live; %s: insert %d %s; %s: insert %d %s; ", writers[0], at, c.ann, writers[1], at, c.ben)
					for _, parts := range []*strings.Replacer{
						strings.NewReplacer("EARLY", "ann", "LATE", "ben", "§", "¶"), strings.NewReplacer("EARLY", "ben", "LATE", "ann", "§", "¶"),
					} {
						for _, n := range []int{0, 1, 5} {
							playScenario(t, before+after, parts.Replace(typing+order), n, parts.Replace(c.want))
						}
					}
				}
			})
		}
	}
}

func TestATieIsMendedThoughCutsComeBeforeTheEcho(t *testing.T) {
	playScenario(t, "¶One", "cuts 1 ann ben; cut; ann: sync; ann: insert One ¶A; ben: insert One b; ann: sync; ben: push; cuts 2 ann", 0, "¶Oneb¶A")
}

func TestASnapshotTellsATieFromWhatWasMeant(t *testing.T) {
	for name, c := range map[string]struct {
		ben, ann, after, want string
		sees                  bool
	}{
		"his words":             {"b", "¶A", "One", "¶Oneb¶A", false},
		"her words":             {"¶B", "a", "One", "¶Onea¶B", false},
		"she splits before his": {"b", "¶A", "One", "¶One¶Ab", true},
		"she adds to his block": {"¶B", "a", "B", "¶One¶Ba", true},
	} {
		for seed := range uint64(48) {
			b := newTable(seed, "¶One")
			b.part()
			b.ben.on("One", "enter", c.ben)
			if c.sees {
				orPanic(b.m.push(b.ben.laptop))
				b.maybeCut()
				b.ann.sync()
			}
			b.ann.on(c.after, "enter", c.ann)
			b.ann.sync()
			orPanic(b.m.push(b.ben.laptop))
			for range 2 + seed%5 {
				orPanic(b.m.service.Cut())
				b.ann.sync()
			}
			if !b.same(b.merge(), c.want) {
				t.Fatalf("%s, seed %d:\n%s", name, seed, strings.Join(b.record, "\n"))
			}
		}
	}
}

// Ann reads his words while only a part of what they have passed over is unsent.
func TestEveryMenderTakesWordsAllTheWayBack(t *testing.T) {
	playScenario(t, "¶One", "cuts 1 ann ben; cut; ann: sync; ann: insert One ¶A; ann: sync; ben: insert One b; ben: push; "+
		"ann: insert A ¶C; ann: sync; ben: insert b d", 0, "¶Onebd¶A¶C")
}

func TestWhatIsNoTieIsLeftAlone(t *testing.T) {
	const meet = "cuts 1 ann ben; cut; ann: sync; " // Ann's text then outranks Ben's
	for _, c := range []struct{ name, start, story, want string }{
		{"the break is within a block", "¶One", meet + "ann: insert O a¶; ben: insert O b", "¶Oa¶bne"},
		{"both write whole lines", "one¶", meet + "ann: insert 4 a¶; ben: insert 4 b¶", "one¶a¶b¶"},
		{"both start blocks", "¶One", meet + "ann: insert One ¶a; ben: insert One ¶b", "¶One¶a¶b"},
		{"the break was put before the words", "¶One", meet + "ben: insert One a; cuts 0 ben ann; ben: insert a b; ann: insert One ¶", "¶One¶ab"},
		{"the words are typed in a moved block", "¶One¶Two", meet + "ann: move ¶One Two; ben: insert One b", "¶Two¶Oneb"},
		{"words on both sides keep their order", "¶One", meet + "ann: insert One a¶A; ben: insert One b¶B", "¶Oneab¶A¶B"},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			playScenario(t, c.start, c.story+"; ann: sync; ben: sync", 0, c.want)
		})
	}
}

// Ben, offline, goes on with a paragraph. Ann puts a block after it, and then parts the two.
func TestWordsGoBackToTheirBlockWhereverThatHasGone(t *testing.T) {
	for _, c := range []struct{ ann, want string }{
		{`insert One ¶New; ann: move ¶One Three`, "¶Zero¶New¶Two¶Three¶One more"},
		{`insert One ¶New; ann: move ¶New Three`, "¶Zero¶One more¶Two¶Three¶New"},
		{`move ¶Three One; ann: move ¶One ""`, "¶One more¶Zero¶Three¶Two"},
		{`insert One ¶A¶B; ann: move ¶A Three; ann: move ¶One Two`, "¶Zero¶B¶Two¶One more¶Three¶A"},
	} {
		for _, n := range []int{0, 1, 5} {
			playScenario(t, "¶Zero¶One¶Two¶Three", `cuts 1 ann ben; cut; ann: sync; ben: insert One " more"; ann: `+c.ann+"; cuts N ann; ben: sync", n, c.want)
		}
	}
}

// A mend is a small move, and so would beat the paste or the undo of any hidden text that it took along.
func TestAMendLeavesHiddenTextAlone(t *testing.T) {
	for _, c := range []struct{ name, story, want string }{
		{"it follows the words", `ben: insert One " more"; ann: insert One ¶New; ann: hide ¶Two; ann: sync; ben: sync; ann: sync; ann: unhide`,
			"¶One more¶New¶Two¶Three"},
		{"it is pasted meanwhile", `ben: insert One " more"; ann: insert One ¶New; ann: hide "¶Two¶Three"; ann: sync; ann: paste ""; ben: sync`,
			"¶Two¶Three¶One more¶New"},
		{"the words were typed in it", `ben: insert Tw !; ben: insert "!o" ?; ann: insert One ¶New; ann: hide ¶Two; ann: sync; ann: paste Three; ben: sync`,
			"¶One¶New¶Three¶Tw!o?"},
		{"their writer has corrected them", `ben: insert One " a bad word"; ben: replace bad good; ann: insert One ¶New; ann: sync; ben: sync`,
			"¶One a good word¶New¶Two¶Three"},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			playScenario(t, "¶One¶Two¶Three", "cuts 1 ann ben; cut; ann: sync; "+c.story, 0, c.want)
		})
	}
}

// Two laptops mend one tie, having seen different amounts of the words, while their author types on.
func TestTwoMendersAgree(t *testing.T) {
	playScenario(t, "¶One", "cuts 1 ann ben cy; cut; ben: sync; cut; cy: sync; ben: insert One ¶B; cy: insert One ¶C; ann: insert One x; ann: push; "+
		"ben: pull; ann: insert x y; ann: push; cy: pull; ann: insert y z; cuts 0 ann ben cy", 0, "¶Onexyz¶C¶B")
}

// An offline editor's work on the words goes along when they are moved.
func TestMendedWordsKeepTheirComments(t *testing.T) {
	playScenario(t, "¶One", "cuts 1 ann ben cy; cut; ben: sync; ann: insert One xyz; cuts 0 ann cy; cy: mark x comment c; cy: delete y; "+
		"ben: insert One ¶B; cuts 5 ben ann", 0, "¶One[x]z¶B")
}

var tieHistories = flag.Int("ties", 60, "how many histories of typing at blocks' ends to play in each style")

// A tieStyle says what happens between the keys.
type tieStyle struct {
	cuts, moves bool
	lag         bool    // a laptop may send, and not hear back until later
	limit       float64 // of the letters, the share that may end in the wrong block
}

// typeAtBlocksEnds lets some writers add words and blocks at blocks' ends. It counts the letters that end in another block
// than the character that they were typed after. Each block has a letter of its own after its marker, by which it is known.
func typeAtBlocksEnds(seed, writers int, style tieStyle) (misplaced, typed int, err error) {
	r, w := rand.New(rand.NewPCG(uint64(seed), 7)), newWorld(text.Pinned)
	letter, home := '一', map[rune]rune{'A': 'A'}
	_ = w.take(do("w0", "insert", 0, "\nA"), do("w0", "sync"))
	for i := range writers {
		_ = w.take(do(fmt.Sprint("w", i), "sync"))
	}
	for range 4 + r.IntN(12) {
		by := fmt.Sprint("w", r.IntN(writers))
		doc := w.devices[by].Doc()
		var ends []int
		for at, c := range []rune(doc.Text() + "\n")[1:] {
			if c == '\n' {
				ends = append(ends, at+1)
			}
		}
		i, keys := r.IntN(len(ends)), 1+r.IntN(3)
		if style.moves && i > 0 && r.IntN(3) == 0 {
			_, keys = w.take(do(by, "move", ends[i-1], ends[i]-ends[i-1], ends[r.IntN(len(ends))])), 0
		}
		for at := ends[i]; keys > 0; keys-- {
			letter++
			key := string(letter)
			if r.IntN(3) == 0 {
				key, home[letter] = "\n"+key, letter
			} else {
				home[letter], typed = home[[]rune(doc.Text())[at-1]], typed+1
			}
			_, at = w.take(do(by, "insert", at, key)), at+len([]rune(key))
		}
		switch k := r.IntN(6); {
		case k == 0:
			_ = w.take(do(by, "pull"))
		case k == 1 && style.lag:
			_ = w.take(do(by, "push"))
		case k < 3:
			_ = w.take(do(by, "sync"))
		case k == 3 && style.cuts:
			_ = w.take(do("", "cut"))
		}
	}
	if err := w.take(do("", "settle")); err != nil {
		return 0, 0, err
	}
	for block := range strings.SplitSeq(w.devices["w0"].Doc().Text(), "\n") {
		letters := []rune(block)
		misplaced += len(slices.DeleteFunc(slices.Clone(letters), func(c rune) bool { return home[c] == letters[0] }))
	}
	return misplaced, typed, nil
}

func TestFewLettersEndInTheWrongBlock(t *testing.T) {
	t.Parallel()
	for _, writers := range []int{2, 3} {
		for _, style := range []tieStyle{{limit: 0.01}, {cuts: true, limit: 0.01}, {lag: true, limit: 0.01}, {cuts: true, moves: true, limit: 0.02}, {cuts: true, lag: true, limit: 0.06}} {
			var mu sync.Mutex
			wrong, all := 0, 0
			inParallel(t, *tieHistories, func(seed int) {
				misplaced, typed, err := typeAtBlocksEnds(seed, writers, style)
				if err != nil {
					t.Errorf("seed %d, %d writers, %+v: %v", seed, writers, style, err)
				}
				mu.Lock()
				defer mu.Unlock()
				wrong, all = wrong+misplaced, all+typed
			})
			t.Logf("%d writers, %+v: %d of %d letters are misplaced", writers, style, wrong, all)
			if float64(wrong) > style.limit*float64(all) {
				defer t.Fail()
			}
		}
	}
}

func TestNoLetterEndsInTheWrongBlock(t *testing.T) {
	knownbug.Open(t, "BE4", "are misplaced")
	for seed := range 2000 {
		if misplaced, _, err := typeAtBlocksEnds(seed, 3, tieStyle{cuts: true, lag: true}); err != nil {
			t.Fatal(err)
		} else if misplaced > 0 {
			t.Fatalf("seed %d: %d letters are misplaced", seed, misplaced)
		}
	}
}
