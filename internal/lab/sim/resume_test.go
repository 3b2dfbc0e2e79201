package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/flaw"
	"github.com/stetsync/stet/internal/server"
)

// runOwnerChange has four laptops on two servers write one book, which is never cut, and gives the story the node that owns it.
func runOwnerChange(seed uint64, story func(s *site, owner *host, books []*book)) error {
	return runOwnerChangeUnder(server.Config{Partitions: 1, Verify: verify}, seed, story)
}

func runOwnerChangeUnder(cfg server.Config, seed uint64, story func(s *site, owner *host, books []*book)) error {
	w := newWorld(seed, Options{Raft: true, Disaster: None})
	return w.run(func() {
		w.latency = time.Millisecond
		w.config = cfg
		w.store, w.cluster = newCellar(w), w.newCluster(3, 3, 1)
		w.cluster.onCommit = w.store.record
		for _, h := range w.cluster.nodes {
			h.data.sync = time.Millisecond
			h.start()
		}
		w.histories = append(w.histories, newHistory(w, "book"))
		w.addServer()
		w.addServer()
		w.pass(3 * time.Second)
		for range 4 {
			l := w.addLaptop(false)
			if l.start(); l.books[0].Manuscript == nil {
				l.do(l.books[0].open)
			}
		}
		w.pass(time.Second)
		w.longestStall(3 * time.Second)
		w.pass(time.Second)
		for _, h := range w.cluster.nodes {
			if h.data.node.Leads(0) {
				story(&site{cluster: w.cluster}, h, w.books(w.histories[0]))
				return
			}
		}
		w.fail("nobody owns the book")
	})
}

func (c *book) editSoon() {
	c.laptop.do(func() { c.edit(); c.laptop.replica.Touch(c.history.name) })
}

func asksOf(books []*book) (n uint64) {
	for _, c := range books {
		n += c.Asks()
	}
	return n
}

func (w *world) mustBeLevel(books []*book) {
	for _, c := range books {
		if s := c.Status(); !s.Settled || c.Ledger().Index != books[0].Ledger().Index {
			w.fail("%v is left behind: at %d of %d, with %+v", c, c.Ledger().Index, books[0].Ledger().Index, s)
		}
	}
}

func TestSessionsOutliveTheirOwner(t *testing.T) {
	for name, fault := range map[string]func(*site, *host){
		"handed over": func(_ *site, h *host) { h.data.node.StepAside(time.Hour) },
		"killed":      func(s *site, h *host) { s.exit(h) },
		"cut off":     func(s *site, h *host) { s.cutOff(time.Hour, h) },
	} {
		for seed := range uint64(3) {
			err := runOwnerChange(seed, func(s *site, owner *host, books []*book) {
				w, asks := s.w, asksOf(books)
				fault(s, owner)
				if name != "handed over" {
					books[0].editSoon() // its push is lost
				}
				w.pass(3 * time.Second)
				w.mustBeLevel(books)
				w.longestStall(2 * time.Second)
				w.pass(time.Second)
				if w.mustBeLevel(books); asksOf(books) != asks || w.paths["server: took over"] < 2 {
					w.fail("the laptops have asked %d times, after %d takeovers", asksOf(books)-asks, w.paths["server: took over"])
				}
			})
			if err != nil {
				t.Errorf("%s, seed %d: %v", name, seed, err)
			}
		}
	}
}

func TestASessionThatMissedItsOwnersLastCommitAsksAgain(t *testing.T) {
	story := func(s *site, owner *host, books []*book) {
		w, before := s.w, books[0].Ledger().Index
		for _, h := range w.servers {
			w.cut(owner.machine, h.machine, time.Hour)
		}
		books[0].editSoon()
		w.pass(100 * time.Millisecond)
		s.exit(owner)
		w.pass(4 * time.Second)
		if w.mustBeLevel(books); books[0].Ledger().Index == before {
			w.fail("all are left behind")
		}
	}
	for seed := range uint64(3) {
		if err := runOwnerChange(seed, story); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
	defer flaw.Plant(t, flaw.ResumeAnywhere)()
	if err := runOwnerChange(0, story); err == nil || !strings.Contains(err.Error(), "left behind") {
		t.Errorf("an owner that %s ends in: %v", flaw.ResumeAnywhere, err)
	}
}

// The next owner must first read the ledger of a book that has long been quiet, and the announcements come meanwhile.
func TestCoEditorsOfAQuietBookSeeEachOtherAgainAtItsNextOwner(t *testing.T) {
	cfg := server.Config{Partitions: 1, Verify: verify, Settle: time.Second, EraseWithin: 16 * time.Second}
	for seed := range uint64(3) {
		err := runOwnerChangeUnder(cfg, seed, func(s *site, owner *host, books []*book) {
			w := s.w
			for _, c := range books {
				c.laptop.do(func() { c.laptop.replica.Announce(c.history.name, []byte("here")) })
			}
			w.pass(time.Minute)
			asks := asksOf(books)
			s.exit(owner)
			w.pass(4 * time.Second)
			for _, c := range books {
				if others, _ := c.CoEditors(); len(others) != len(books)-1 || asksOf(books) != asks {
					w.fail("%v sees %d co-editors, after %d asks", c, len(others), asksOf(books)-asks)
				}
			}
		})
		if err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}
