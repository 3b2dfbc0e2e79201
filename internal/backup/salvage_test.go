package backup_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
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
}

func (s *story) edit(l *client.Laptop, n int) {
	for range n {
		err := apitest.Must(l.Manuscript("book")).Do(func(p *protocol.Laptop) (err error) {
			words := strings.Fields(p.Doc().Text())
			i := s.rand.IntN(len(words) + 1)
			at := len(strings.Join(append(words[:i:i], ""), " "))
			switch choice := s.rand.IntN(8); {
			case choice == 0 && i < len(words):
				s.deleted[words[i]] = true
				_, err = p.Delete(at, len(words[i])+1)
			case choice == 1 && i < len(words):
				s.bold[words[i]] = true
				_, err = p.Mark(at, len(words[i]), delta.Attribute{Type: "bold", Value: "true"})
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
			for seed := range *seeds {
				before, after := cuts&1 != 0, cuts&2 != 0
				t.Run(fmt.Sprintf("together=%v,lostCuts=%v,newCuts=%v,seed=%d", together, before, after, seed), func(t *testing.T) {
					t.Parallel()
					s := &story{Site: apitest.New(t, 1).Start(server.Config{}), t: t, rand: rand.New(rand.NewPCG(uint64(seed), uint64(cuts)))}
					s.play(together, before, after)
				})
			}
		}
	}
}

// play has four laptops leave one by one: the first before the backup, and the others further and further beyond it.
func (s *story) play(together, lostCuts, newCuts bool) {
	s.deleted, s.bold = map[string]bool{}, map[string]bool{}
	for range 4 {
		s.laptops = append(s.laptops, s.Laptop(client.Options{}))
		s.Synced(s.laptops[len(s.laptops)-1], "book")
	}
	s.work(s.laptops)
	s.cut()
	var b []byte
	for i, l := range s.laptops {
		if s.work(s.laptops[i:]); i > 0 && lostCuts {
			s.cut()
			s.work(s.laptops[i:])
			apitest.Must(l.Manuscript("book")).Do(func(p *protocol.Laptop) error { p.Tidy(); return nil }) // it forgets its past
		}
		l.SetOffline(true)
		if s.edit(l, 6); i == 0 {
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
		if newCuts && (n == 0 || !together) {
			s.cut()
			s.cut()
		}
		s.laptops[i].SetOffline(false)
		if online = append(online, s.laptops[i]); !together {
			s.agree(online)
			s.edit(online[0], 3)
		}
	}
	s.check(s.agree(online))
}

func (s *story) check(text delta.Delta) {
	count, bold := map[string]int{}, map[string]bool{}
	for _, w := range strings.Fields(text.Text()) {
		count[w]++
	}
	for _, op := range text {
		for _, w := range strings.Fields(op.Insert) {
			bold[w] = op.Attributes.Get("bold", "") != ""
		}
	}
	undeleted := 0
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
	s.t.Logf("%d of %d deleted words came back", undeleted, len(s.deleted))
}
