package player

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/protocol"
	"github.com/stetsync/stet/text"
)

var (
	disasters     = flag.Uint64("disasters", 60, "how many unruly histories with restores to play")
	firstDisaster = flag.Uint64("first-disaster", 0, "the seed of the first")
	retirees      = flag.Bool("retirees", false, "retire, in those, half of the laptops that go away")
)

// A plot says what may happen in one history.
type plot struct {
	language string
	policy   text.Policy
	unaware  bool   // the store goes back without a restore
	backups  string // which one is restored: the last, an older one of the same log, or any
	quiet    bool   // a laptop that is ahead returns before anybody edits
	joiners  bool
	leavers  bool
	retirees bool
	cutting  bool
	rounds   int
}

// A disaster is a rewriting in which any step can come at any time, and a conversation can stop after any message.
type disaster struct {
	*rewriting
	plot
	present  []*laptop
	away     map[*laptop]bool
	links    map[*laptop]*protocol.Link
	cuts     map[*laptop]*text.Cut
	stored   []protocol.Archive
	comments map[int][]string // by tag
}

func (d *disaster) join() {
	l, err := d.add(fmt.Sprint(len(d.order)))
	if d.ok(err); d.cutting {
		l.options.Cutting = func(c *text.Cut) { d.cuts[l] = c }
		d.ok(l.start())
	}
	d.ok(d.sync(l))
	d.present = append(d.present, l)
}

func (d *disaster) hangUp(l *laptop) *laptop {
	if link := d.links[l]; link != nil {
		link.Close()
		delete(d.links, l)
	}
	return l
}

// talk takes a conversation a few messages further.
func (d *disaster) talk(l *laptop) {
	if d.links[l] == nil {
		d.links[l] = d.service.Connect(true)
		l.Reset()
	}
	link := d.links[l]
	for range d.IntN(8) {
		if len(link.Inbox) > 0 {
			msg := link.Inbox[0]
			link.Inbox = link.Inbox[1:]
			d.ok(d.receive(l, msg))
		}
	}
	l.save()
	out := l.Poll()
	if len(out) > 0 && d.IntN(4) == 0 {
		out = out[:d.IntN(len(out))]
		defer d.hangUp(l)
	}
	d.send(l, link, out...)
}

func (d *disaster) comment(l *laptop) {
	if length := l.Doc().Len(); length > 0 {
		at, name := d.IntN(length), fmt.Sprint("c", d.Uint32())
		n := 1 + d.IntN(min(6, length-at))
		eachTag(l.Doc().Range(at, n), func(tag int) { d.comments[tag] = append(d.comments[tag], name) })
		_, err := l.Mark(at, n, delta.Attribute{Type: "comment", Name: name, Value: "true"})
		d.ok(err)
	}
}

func (d *disaster) step() {
	l := d.present[d.IntN(len(d.present))]
	switch n := d.IntN(100); {
	case n < 40:
		d.act(l)
	case n < 44:
		d.comment(l)
	case n < 46:
		d.hangUp(l).save()
		d.ok(l.start())
	case n < 50:
		l.Tidy()
	case n < 53:
		d.ok(d.service.Cut())
	case n < 55:
		d.away[d.hangUp(l)] = !d.away[l]
		if d.retirees && d.away[l] && d.IntN(2) == 0 {
			d.service.Retire(l.ID())
		}
	case n < 59:
		if c := d.cuts[l]; c != nil {
			c.Work()
			l.FinishCut()
			delete(d.cuts, l)
		}
	case d.away[l]:
	case n < 80:
		d.talk(l)
	case n < 87:
		d.ok(d.pull(d.hangUp(l)))
	case n < 90:
		d.ok(d.push(d.hangUp(l)))
	case n < 98:
		d.ok(d.sync(d.hangUp(l)))
	case n == 98 && d.joiners && len(d.present) < 7:
		d.join()
	case n == 99 && d.leavers && len(d.present) > 2:
		d.ok(d.sync(d.hangUp(l)))
		l.Leave()
		d.ok(d.sync(l))
		d.present = slices.DeleteFunc(d.present, func(other *laptop) bool { return other == l })
		d.ok(d.sync(d.hangUp(d.present[0]))) // so somebody holds its edits
	}
}

func (d *disaster) steps(n int) {
	for range n {
		d.step()
	}
}

// goBack loses the log, and whatever is on its way.
func (d *disaster) goBack() {
	i := len(d.stored) - 1
	if d.backups != "last" {
		i = d.IntN(len(d.stored))
	}
	for _, l := range d.present {
		d.hangUp(l)
	}
	d.ok(d.serve(d.policy, d.stored[i]))
	if d.backups == "older" {
		d.stored = d.stored[:i+1]
	}
	for _, k := range d.Perm(len(d.present)) {
		if l := d.present[k]; d.quiet && d.service.Ledger().Lacks(l.Ledger().Position()) {
			d.ok(d.sync(l))
			break
		}
	}
}

func (d *disaster) play() delta.Delta {
	d.ok(d.serve(d.policy, protocol.Archive{}))
	for range 2 + d.IntN(4) {
		d.join()
	}
	d.steps(d.IntN(200))
	for range d.rounds {
		for range 1 + d.IntN(2) {
			d.stored = append(d.stored, d.backup())
			d.steps(d.IntN(1 + d.IntN(300)))
		}
		d.goBack()
		d.steps(d.IntN(1 + d.IntN(300)))
	}
	for _, l := range slices.Concat(d.present, d.present) {
		d.ok(d.sync(d.hangUp(l)))
	}
	final := d.present[0].Doc().Delta()
	for _, l := range d.order {
		if slices.Contains(d.present, l) && !l.Doc().Delta().Equal(final) {
			d.t.Errorf("%s reads another text", l.name)
		}
		for _, n := range l.notices {
			if n.Kind != protocol.Salvaged {
				d.t.Errorf("%s: %s", l.name, n.Reason)
			}
		}
	}
	return final
}

// A damage lists the tags that have come to harm, and counts the characters.
type damage struct {
	gone, twice, back, uncommented []int
	missing, extra                 int
}

func (d *disaster) assess(final delta.Delta) (harm damage) {
	times, owed := map[int]int{}, map[rune]int{}
	has := map[int]delta.Attributes{}
	for _, o := range final {
		for _, r := range o.Insert {
			owed[r]--
			if tag, err := strconv.Atoi(o.Attributes.Get("link", "")); err == nil {
				times[tag]++
				has[tag] = append(has[tag], o.Attributes...)
			}
		}
	}
	for tag, r := range d.typed {
		switch {
		case d.deleted[tag] == 0:
			if owed[r]++; times[tag] == 0 {
				harm.gone = append(harm.gone, tag)
			} else if slices.ContainsFunc(d.comments[tag], func(name string) bool {
				return !slices.ContainsFunc(has[tag], func(a delta.Attribute) bool { return a.Name == name })
			}) {
				harm.uncommented = append(harm.uncommented, tag)
			}
		case times[tag] > 0:
			harm.back = append(harm.back, tag)
		}
		if times[tag] > 1 {
			harm.twice = append(harm.twice, tag)
		}
	}
	for r, n := range owed {
		if r != ' ' {
			harm.missing, harm.extra = harm.missing+max(n, 0), harm.extra+max(-n, 0)
		}
	}
	return harm
}

// unique is text in which no character is typed twice.
func unique(r *rand.Rand) func() string {
	next := rune(firstUnique)
	return func() (s string) {
		for range 1 + r.IntN(5) {
			s, next = s+string(next), next+1
		}
		return s
	}
}

func oneOf[T any](r *rand.Rand, list ...T) T { return list[r.IntN(len(list))] }

func newDisaster(t *testing.T, seed uint64) *disaster {
	r := rand.New(rand.NewPCG(seed, 35))
	p := plot{
		language: oneOf(r, "coins", "chinese", "unique"), policy: oneOf(r, text.Pinned, text.Pinned, text.Pinned, text.Settled, text.Off),
		unaware: r.IntN(4) == 0, backups: oneOf(r, "last", "last", "older", "any"), quiet: r.IntN(2) == 0,
		joiners: r.IntN(2) == 0, leavers: r.IntN(3) == 0, cutting: r.IntN(2) == 0, rounds: 1 + r.IntN(3),
	}
	language := languages[p.language]
	if language == nil {
		language = unique
	}
	m, err := newManuscript("book", p.policy, rand.New(rand.NewPCG(seed, 36)).Uint64)
	w := &rewriting{manuscript: m, Rand: r, t: t, phrase: language(r), deleted: map[int]int{}, restore: !p.unaware}
	w.ok(err)
	return &disaster{
		rewriting: w, plot: p, away: map[*laptop]bool{}, links: map[*laptop]*protocol.Link{}, cuts: map[*laptop]*text.Cut{},
		comments: map[int][]string{},
	}
}

// broken reports whether the damage is more than docs/operating.md allows for the plot.
func (p plot) broken(h damage) bool {
	named := !p.unaware && !p.leavers && !p.retirees && p.rounds == 1 // no copy is ever known only by how it reads
	switch {
	case h.missing > 0:
		return true
	case named && (p.quiet || p.language == "unique"):
		return len(h.gone)+len(h.twice)+len(h.uncommented) > 0
	}
	return false
}

func TestUnrulyRestores(t *testing.T) {
	var n tally
	var losers atomic.Int64
	t.Cleanup(func() {
		t.Logf("of %d characters %d are missing, in %d histories, and %d extra", n.typed.Load(), n.missing.Load(), losers.Load(), n.extra.Load())
	})
	for seed := *firstDisaster; seed < *firstDisaster+*disasters && !(testing.Short() && seed > *firstDisaster+4); seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			d := newDisaster(t, seed)
			d.retirees = *retirees
			h := d.assess(d.play())
			if d.broken(h) {
				t.Errorf("%+v: %+v", d.plot, h)
			}
			n.typed.Add(int64(len(d.typed)))
			n.missing.Add(int64(h.missing))
			n.extra.Add(int64(h.extra))
			losers.Add(int64(min(h.missing, 1)))
		})
	}
}

func TestUnrulyRestoresThatOnceLostACharacter(t *testing.T) {
	for name, seeds := range map[string][]uint64{
		"one that both had deleted was taken for a copy":          {8825, 4821, 8468},
		"an unsent one was taken for one in an overtaken salvage": {30208, 28574},
		"a short match was taken for a copy":                      {906834, 202956},
	} {
		for _, seed := range seeds {
			d := newDisaster(t, seed)
			if h := d.assess(d.play()); h.missing > 0 {
				t.Errorf("seed %d: %s: %+v", seed, name, h)
			}
		}
	}
}
