package e2e

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/fallback"
	"github.com/stetsync/stet/internal/lab/rig"
)

var fallbacks = flag.Int("fallbacks", 2, "random trials of each cause of the fallback")

const returnerEnv = "STET_TEST_RETURNER"

// returner is a laptop in its own process. It says when it goes online, and syncs until it is killed.
func returner(dir string) {
	l := must(client.Open(dir, client.Options{Servers: os.Args[1:2], Token: os.Args[2], Offline: true}))
	m := must(l.Manuscript(os.Args[3]))
	fmt.Println("online")
	l.SetOffline(false)
	if m.WaitSynced(context.Background()) == nil {
		fmt.Println("synced")
	}
	time.Sleep(patience)
}

// A trial is one manuscript, in which Ann's edits cannot be merged exactly.
type trial struct {
	*service
	random   *rand.Rand
	name     string
	ann, ben string // the directories of two laptops; Ben's may be replaced
	serial   int
	changed  []delta.Delta // paragraphs that must be in the result
	hasBase  bool          // the service has had the version that Ann started from
	base     delta.Delta
	change   delta.Delta
}

func paragraphsOf(doc delta.Delta) (paragraphs []delta.Delta) {
	at := 0
	for _, text := range strings.Split(doc.Text(), "\n")[1:] {
		length := 1 + len([]rune(text))
		paragraphs = append(paragraphs, doc.Slice(at, at+length))
		at += length
	}
	return paragraphs
}

// paragraph returns one that is like no other, with some formatting.
func (tr *trial) paragraph() delta.Delta {
	tr.serial++
	markers := []delta.Attributes{nil, nil, {{Type: "block", Value: `"heading"`}}}
	formats := []delta.Attributes{nil, {{Type: "bold", Value: "true"}}, {{Type: "link", Value: `"https://example.org"`}},
		{{Type: "comment", Name: fmt.Sprint("c", tr.serial), Value: "true"}}}
	var b delta.Builder
	b.Insert("\n", markers[tr.random.IntN(len(markers))])
	b.Insert("Paragraph ", nil).Insert(fmt.Sprint("№", tr.serial, " 🦊"), formats[tr.random.IntN(len(formats))])
	return b.Delta()
}

// use opens a laptop, syncs it if it is online, lets it work, and closes it.
func (tr *trial) use(dir string, online bool, work func(*client.Laptop, *client.Manuscript)) {
	l := must(client.Open(dir, client.Options{Servers: []string{tr.node.HTTP}, Token: tr.token, Name: filepath.Base(dir), Offline: !online}))
	m := must(l.Manuscript(tr.name))
	sync := func() {
		if online {
			check(tr.t, m.WaitSynced(patient(tr.t)))
		}
	}
	sync()
	work(l, m)
	sync()
	check(tr.t, l.Close())
}

func (tr *trial) read(dir string, online bool) (doc delta.Delta) {
	tr.use(dir, online, func(_ *client.Laptop, m *client.Manuscript) { doc = m.Delta() })
	return doc
}

// edit adds, rewrites and deletes some paragraphs. It spares those that have been changed before.
func (tr *trial) edit(dir string, online bool) (change delta.Delta) {
	tr.use(dir, online, func(_ *client.Laptop, m *client.Manuscript) {
		paragraphs := paragraphsOf(m.Delta())
		for i := range 1 + tr.random.IntN(4) {
			at := tr.random.IntN(len(paragraphs))
			if tr.random.IntN(3) > 0 && !slices.ContainsFunc(tr.changed, paragraphs[at].Equal) {
				paragraphs = slices.Delete(paragraphs, at, at+1)
			}
			if i == 0 || tr.random.IntN(3) > 0 {
				tr.changed = append(tr.changed, tr.paragraph())
				paragraphs = slices.Insert(paragraphs, at, tr.changed[len(tr.changed)-1])
			}
		}
		change = delta.Diff(m.Delta(), slices.Concat(paragraphs...))
		check(tr.t, m.Edit(change))
	})
	return change
}

func (tr *trial) annEditsOffline() {
	tr.hasBase, tr.base = true, tr.read(tr.ann, false)
	tr.change = tr.edit(tr.ann, false)
}

// cut takes a cut that the given laptops confirm.
func (tr *trial) cut(laptops ...string) {
	tr.operate("cut", tr.name)
	for _, dir := range laptops {
		tr.read(dir, true)
	}
}

// loseCluster restores a backup. Ben's laptop is lost too, and he goes on with a new one.
func (tr *trial) loseCluster(backup string) {
	tr.restore(backup)
	tr.ben = filepath.Join(tr.t.TempDir(), "ben")
}

func copyOf(t *testing.T, dir string) string {
	copied := filepath.Join(t.TempDir(), "copy")
	check(t, os.CopyFS(copied, os.DirFS(dir)))
	return copied
}

var causesOfFallback = map[string]func(tr *trial){
	"a retired laptop": func(tr *trial) {
		tr.annEditsOffline()
		tr.operate("retire", "--everywhere", "owner/ann")
		tr.edit(tr.ben, true)
		tr.cut(tr.ben)
	},
	"a laptop restored from its own backup": func(tr *trial) {
		old := copyOf(tr.t, tr.ann)
		tr.edit(tr.ann, true)
		tr.cut(tr.ann, tr.ben)
		tr.ann = old
		tr.annEditsOffline()
		tr.edit(tr.ben, true)
	},
	"a cloned laptop": func(tr *trial) {
		tr.ben = copyOf(tr.t, tr.ann)
		tr.annEditsOffline()
		tr.edit(tr.ben, true)
	},
	"an older backup": func(tr *trial) {
		tr.operate("backup", "older")
		tr.cut(tr.ann, tr.ben)
		tr.operate("backup", "newer")
		tr.edit(tr.ann, true)
		tr.cut(tr.ann, tr.ben)
		tr.loseCluster("older")
		tr.edit(tr.ben, true)
	},
	"a second disaster": func(tr *trial) {
		tr.operate("backup", "first")
		tr.edit(tr.ann, true)
		tr.loseCluster("first")
		tr.edit(tr.ben, true)
		tr.operate("backup", "second")
		tr.loseCluster("second")
		tr.edit(tr.ann, false)
	},
	"a return after the recovery": func(tr *trial) {
		tr.operate("backup", "only")
		tr.edit(tr.ann, true)
		tr.loseCluster("only")
		tr.operate("recovery", tr.name, "--end")
		tr.edit(tr.ben, true)
	},
}

// annReturns kills her laptop ever later after it has gone online, until it has synced. It returns how often.
func (tr *trial) annReturns() (kills int) {
	for delay := 200 * time.Microsecond; ; delay += time.Duration(tr.random.Int64N(int64(delay))) {
		said := make(chan string, 2)
		p := &rig.Process{Name: "ann", Env: []string{returnerEnv + "=" + tr.ann}, OnLine: func(line []byte) { said <- string(line) },
			Command: []string{must(os.Executable()), tr.node.HTTP, tr.token, tr.name}}
		tr.Start(p)
		select {
		case <-said:
		case <-p.Exited():
			tr.t.Fatal("the laptop failed")
		}
		time.Sleep(delay)
		if rig.Kill(p); len(said) > 0 {
			return kills
		} else if kills++; delay > patience {
			tr.t.Fatal("the laptop does not sync")
		}
	}
}

func (tr *trial) judge(current delta.Delta) {
	t, result := tr.t, tr.read(tr.ann, true)
	unmarked := delta.Compose(result, delta.Delta{{Retain: result.Len(), Attributes: delta.Attributes{{Type: fallback.MarkType}}}})
	for _, want := range tr.changed {
		found := slices.DeleteFunc(paragraphsOf(unmarked), func(p delta.Delta) bool { return !p.Equal(want) })
		if len(found) != 1 {
			t.Errorf("%s: %v is there %d times", tr.name, want, len(found))
		}
	}
	if patch, _ := fallback.Replay(tr.base, tr.change, current); tr.hasBase && !result.Equal(delta.Compose(current, patch)) {
		t.Errorf("%s: the result is not the replay of her change", tr.name)
	}
	if !tr.read(tr.ben, true).Equal(result) || !tr.read(t.TempDir(), true).Equal(result) {
		t.Errorf("%s: the replicas disagree", tr.name)
	}
	tr.use(tr.ann, false, func(l *client.Laptop, _ *client.Manuscript) {
		if len(must(l.Copies())) == 0 { // by which an application finds out, even if it was killed before the notice
			t.Errorf("%s: the laptop has kept no copy", tr.name)
		}
	})
	if t.Failed() {
		t.Fatalf("current %v\nresult %v", current, result)
	}
}

func TestTheFallbackKeepsEveryChangedParagraphOnce(t *testing.T) {
	t.Parallel()
	for cause, play := range causesOfFallback {
		t.Run(cause, func(t *testing.T) {
			t.Parallel()
			kills := 0
			for seed := range uint64(*fallbacks) {
				dir := t.TempDir()
				// A second copy's pin would keep the older backup's cut, and her merge would be exact.
				tr := &trial{service: startService(t, rig.NoArchive), random: rand.New(rand.NewPCG(seed, 0)), name: fmt.Sprint("seed", seed),
					ann: filepath.Join(dir, "ann"), ben: filepath.Join(dir, "ben")}
				tr.use(tr.ben, true, func(_ *client.Laptop, m *client.Manuscript) {
					for range 20 {
						check(t, m.Edit(slices.Concat(delta.Delta{{Retain: m.Len()}}, tr.paragraph())))
					}
				})
				tr.read(tr.ann, true)
				play(tr)
				current := tr.read(tr.ben, true)
				kills += tr.annReturns()
				tr.judge(current)
				tr.Close()
			}
			t.Logf("%d trials, with %d kills", *fallbacks, kills)
		})
	}
}
