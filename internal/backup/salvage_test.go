package backup_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/server"
	"github.com/stetsync/stet/protocol"
)

var seeds = flag.Int("seeds", 2, "how many histories to play for each way of returning from a restore")

// A story is laptops that type words, each of which is unique, and delete and embolden some.
type story struct {
	*apitest.Site
	t       *testing.T
	rand    *rand.Rand
	laptops []*client.Laptop
	typed   int
	deleted map[string]bool
	bold    map[string]bool
	prose   *prose // if set, words repeat
	back    bool   // some laptop has returned from before the restore
}

func (s *story) edit(l *client.Laptop, n int) {
	for range n {
		err := apitest.Must(l.Manuscript("book")).Do(func(p *protocol.Laptop) (err error) {
			words := strings.Fields(p.Doc().Text())
			i := s.rand.IntN(len(words) + 1)
			at := len(strings.Join(append(words[:i:i], ""), " "))
			switch choice := s.rand.IntN(8); {
			case choice == 0 && i < len(words):
				if s.deleted[words[i]] = true; s.prose != nil {
					s.prose.delete(words[i], p.Doc().Range(at, 1)[0], s.back)
				}
				_, err = p.Delete(at, len(words[i])+1)
			case choice == 1 && i < len(words):
				s.bold[words[i]] = true
				_, err = p.Mark(at, len(words[i]), delta.Attribute{Type: "bold", Value: "true"})
			case s.prose != nil:
				_, err = p.Edit(s.prose.phrase(s.rand, at))
			default:
				s.typed++
				_, err = p.Edit(new(delta.Builder).Retain(at, nil).Insert(word(s.typed)+" ", nil).Delta())
			}
			return err
		})
		if err != nil {
			s.t.Fatal(err)
		}
	}
}

func word(n int) string { return fmt.Sprintf("%x", uint32(n)*0x9e3779b1|1<<31) }

// work has the laptops edit online, and waits until all show the same.
func (s *story) work(laptops []*client.Laptop) {
	for _, l := range laptops {
		s.edit(l, 8)
	}
	s.agree(laptops)
}

func (s *story) agree(laptops []*client.Laptop) (text delta.Delta) {
	s.Eventually("the laptops agree with the cluster", func() bool {
		for _, l := range laptops {
			s.Synced(l, "book")
		}
		text = apitest.JSON[delta.Delta](s.Do(200, s.Admin, "GET", "manuscripts/book/content?format=delta", ""))
		return !slices.ContainsFunc(laptops, func(l *client.Laptop) bool { return !s.Synced(l, "book").Delta().Equal(text) })
	})
	return text
}

func (s *story) cut() { s.Do(200, s.Admin, "POST", "manuscripts/book/cut", "") }

func TestLaptopsAheadOfTheBackupBringBackEveryWordOnce(t *testing.T) {
	for _, together := range []bool{true, false} {
		for cuts := range 4 {
			p := plot{together: together, lostCuts: cuts&1 != 0, newCuts: cuts&2 != 0}
			p.run(t, uint64(cuts), []int64{1, 2, 1, 3}[cuts])
		}
	}
}

// With no pin left near the backup, a laptop cannot tell that a word is older than that, and adds it again if it was
// deleted on the restored cluster, which has been cut since.
func TestLaptopsFarAheadOfTheBackupBringBackEveryWordOnce(t *testing.T) {
	for _, together := range []bool{true, false} {
		plot{together: together, lostCuts: true, far: true}.run(t, 4, 2)
		plot{together: together, lostCuts: true, newCuts: true, far: true}.run(t, 5, 3)
	}
}

type plot struct{ together, lostCuts, newCuts, far bool }

// run plays the seeds, and lets at most a percentage of all their deleted words come back.
func (p plot) run(t *testing.T, stream uint64, percent int64) {
	const chance = 6 // words, since a few seeds are a small sample
	var deleted, back atomic.Int64
	name := fmt.Sprintf("together=%v,lostCuts=%v,newCuts=%v", p.together, p.lostCuts, p.newCuts)
	t.Cleanup(func() {
		t.Logf("%s: %d of %d deleted words came back", name, back.Load(), deleted.Load())
		if back.Load() > deleted.Load()*percent/100+chance {
			t.Errorf("that is over %d%%", percent)
		}
	})
	for seed := range *seeds {
		t.Run(fmt.Sprintf("%s,seed=%d", name, seed), func(t *testing.T) {
			t.Parallel()
			s := &story{Site: apitest.New(t, 1).Start(server.Config{}), t: t, rand: rand.New(rand.NewPCG(uint64(seed), stream))}
			back.Add(int64(s.check(s.play(p))))
			deleted.Add(int64(len(s.deleted)))
		})
	}
}

// play has four laptops leave one by one: the first before the backup, and the others further and further beyond it.
// If they are far, all first work on through two more cuts.
func (s *story) play(p plot) delta.Delta {
	s.deleted, s.bold = map[string]bool{}, map[string]bool{}
	for range 4 {
		s.laptops = append(s.laptops, s.Laptop(client.Options{}))
		s.Synced(s.laptops[len(s.laptops)-1], "book")
	}
	s.work(s.laptops)
	s.cut()
	var b []byte
	if p.far {
		s.work(s.laptops)
		b = take(s.Site)
		s.work(s.laptops)
		s.cut()
	}
	for i, l := range s.laptops {
		if s.work(s.laptops[i:]); (i > 0 || p.far) && p.lostCuts {
			s.cut()
			s.work(s.laptops[i:])
			apitest.Must(l.Manuscript("book")).Do(func(p *protocol.Laptop) error { p.Tidy(); return nil }) // it forgets its past
		}
		l.SetOffline(true)
		if s.edit(l, 6); b == nil {
			b = take(s.Site)
		}
	}

	s.Stop()
	stores := memory(2)
	restore(s.t, b, stores, 3)
	s.Start(server.Config{Stores: stores, Partitions: 3})
	online := []*client.Laptop{s.Laptop(client.Options{})} // somebody writes on the restored text first
	s.Synced(online[0], "book")
	s.work(online)
	for n, i := range s.rand.Perm(len(s.laptops)) {
		if p.newCuts && (n == 0 || !p.together) {
			s.cut()
			s.cut()
		}
		s.laptops[i].SetOffline(false)
		s.back = true
		if online = append(online, s.laptops[i]); !p.together {
			s.agree(online)
			s.edit(online[0], 3)
		}
	}
	return s.agree(online)
}

// check returns how many deleted words have come back.
func (s *story) check(text delta.Delta) (undeleted int) {
	count, bold := map[string]int{}, map[string]bool{}
	for _, w := range strings.Fields(text.Text()) {
		count[w]++
	}
	for _, op := range text {
		for _, w := range strings.Fields(op.Insert) {
			bold[w] = op.Attributes.Get("bold", "") != ""
		}
	}
	for n := 1; n <= s.typed; n++ {
		w := word(n)
		switch {
		case count[w] > 1:
			s.t.Errorf("%s is there %d times", w, count[w])
		case s.deleted[w]:
			undeleted += count[w] // a salvage keeps text when in doubt
		case count[w] == 0:
			s.t.Errorf("%s is lost", w)
		case s.bold[w] && !bold[w]:
			s.t.Errorf("%s is no longer bold", w)
		}
		delete(count, w)
	}
	if len(count) > 0 {
		s.t.Errorf("nobody typed %v", count)
	}
	return undeleted
}
