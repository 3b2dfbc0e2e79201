package client_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/archive"
	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/server"
	"github.com/stetsync/stet/internal/store"
)

var steadyActions = flag.Int("steady-actions", 1000, "moves, ties, API writes and undos for a book of steady length; the full size is 100000")

// It is off by default, as the archive's pin makes the sizes depend on timing. The player has the same in small.
var steadyAway = flag.Bool("steady-away", false, "a laptop is away from that book throughout, with a cold pin")

// paragraphAt returns the paragraph that has a position.
func paragraphAt(all string, pos int) (at, n int) {
	at = strings.LastIndexByte(all[:pos+1], '\n')
	words, _, _ := strings.Cut(all[at+1:], "\n")
	return at, 1 + len(words)
}

func (l *novelLaptop) moveAParagraph(r *rand.Rand) {
	at, n := paragraphAt(l.Text(), r.IntN(l.Len()))
	to, _ := paragraphAt(l.Text(), r.IntN(l.Len()))
	check(l.site.t, l.Move(at, n, to))
}

func numberedParagraphs(n int) string {
	var all strings.Builder
	for i := range n {
		fmt.Fprintf(&all, "\nParagraph %d tells of %x and of %x.", i, i*2654435761, i*40503)
	}
	return all.String()
}

// A round has 75 moves, 7 undos and redos, a tie, 10 imports and a backup. Only at full size do the ledger's bounded lists fill up
// in the first tenth. A shorter run leaves the ledger out, and compares the end with the first half.
func TestABookOfSteadyLengthLevelsOff(t *testing.T) {
	t.Parallel()
	rounds, importsPerRound := *steadyActions/100, 10
	isFull := rounds/10*importsPerRound >= manuscriptlog.MaxReceipts
	if !isFull {
		importsPerRound = 1
	}
	s, disk, r := &novelSite{Site: apitest.New(t, 1), t: t}, new(store.Memory), rand.New(rand.NewPCG(1, 2))
	s.Ctx = t.Context()
	cfg := server.Config{Store: disk, Partitions: 1}
	if *steadyAway {
		cfg.ShelveFrom, cfg.Archive = 1, &archive.Config{Objects: new(archive.Memory), Every: 20 * time.Millisecond}
	}
	s.Start(cfg)
	ann, ben := s.join("ann"), s.join("ben")
	check(t, ann.Insert(0, numberedParagraphs(20)))
	syncBoth := func() { s.settle(ann, ben) }
	if *steadyAway {
		syncBoth()
		s.join("cy").goOffline()
	}
	var sizes []uint64
	for round := range rounds {
		syncBoth()
		ben.goOffline()
		at, n := paragraphAt(ann.Text(), r.IntN(ann.Len()))
		check(t, ben.Insert(at+n, " BEN"), ann.Insert(at+n, "\nANN"))
		syncBoth()
		ann.remove(" BEN")
		ann.remove("\nANN")
		for i := range 75 {
			if ann.moveAParagraph(r); i%10 == 9 {
				apitest.Must(ann.Undo())
				apitest.Must(ann.Redo())
			}
		}
		syncBoth()
		lines := strings.Split(ann.Text(), "\n")
		for range importsPerRound {
			lines = slices.Concat(lines[:1], lines[2:], lines[1:2])
			s.importText(strings.Join(lines, "\n"))
		}
		syncBoth()
		s.cut()
		syncBoth()
		s.backUp()
		if round%10 == 5 {
			ann.goOffline()
			ben.goOffline()
			s.Stop()
			s.Start(cfg)
			syncBoth()
		}
		s.cut()
		syncBoth()
		ledger := apitest.Must(s.Servers[0].Call(s.Ctx, "novel", link.Stat, 0)).Ledger
		sizes = append(sizes, ledger.Samples[len(ledger.Samples)-1].Stored)
		if *steadyAway && round > 2 && round%(rounds/10) == 0 {
			t.Logf("round %d: %d bytes; pins %v, hot from %d", round, sizes[round], ledger.Kept(), ledger.Shelving.HotFrom)
		}
		if !isFull {
			sizes[round] -= uint64(len(ledger.Encode()))
		}
	}
	early, end := sizes[max(0, rounds/10-1)], sizes[rounds-1]
	most := early * 11 / 10
	if !isFull {
		early = slices.Max(sizes[:rounds/2])
		most = early * 5 / 4
	}
	if t.Logf("%d bytes early on, and %d at the end", early, end); end > most {
		t.Error("the book has grown")
	}
}
