package server_test

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stetsync/stet/internal/inside"
	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/replica"
)

func TestABusyBookIsLooseUntilItRests(t *testing.T) {
	t.Parallel()
	f := startFleet(t, 2)
	l, random := f.laptop(), rand.New(rand.NewPCG(1, 2))
	words := strings.Fields("and so it was that nobody came to the house again until winter had gone")
	var prose strings.Builder
	for range 20_000 {
		prose.WriteString(words[random.IntN(len(words))] + " ")
	}
	m := must(l.Manuscript("book"))
	m.Insert(0, prose.String())

	var ledger *manuscriptlog.Ledger
	isLoose := func() bool {
		ledger = must(f.servers[1].Call(f.ctx, "book", link.Stat, 0)).Ledger
		return ledger.Loose
	}
	stored := func() uint64 { return ledger.Samples[len(ledger.Samples)-1].Stored }
	f.eventually("a cut is loose", func() bool {
		m.Insert(0, "x")
		inside.Do(m, func(l *replica.Manuscript) error { // for good, since a book does not rest while it has hidden text
			_, err := l.Delete(0, 1)
			return err
		})
		return m.WaitSaved(f.ctx) == nil && isLoose()
	})
	busy := stored()

	// The writer may never confirm the last cut, and the next owner knows only the ledger.
	l.SetOffline(true)
	f.servers[0].Stop()
	f.leader.Store(1)
	f.eventually("it is packed tightly", func() bool { return !isLoose() })
	if stored() > busy*9/10 {
		t.Errorf("it took %d bytes while busy, and takes %d at rest", busy, stored())
	}
	other := must(f.laptop().Manuscript("book"))
	f.eventually("another laptop reads it", func() bool { return other.Text() == prose.String() })
}
