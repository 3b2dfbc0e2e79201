package player

import (
	"compress/gzip"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/stetsync/stet/internal/lab/script"
	"github.com/stetsync/stet/replay"
	"github.com/stetsync/stet/text"
)

// A trace is a recording of real typing; see testdata/traces at the top of the repository.
type trace struct {
	Kind       string
	EndContent string
	Txns       []struct {
		Agent   int
		Parents []int
		Patches [][3]any // position, deleted, inserted
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func TestRealTypingEndsWithItsRecordedText(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"friendsforever", "automerge-paper"} {
		if testing.Short() && name == "automerge-paper" {
			continue
		}
		var tr trace
		f := must(os.Open("../../../testdata/traces/" + name + ".json.gz"))
		check(json.NewDecoder(must(gzip.NewReader(f))).Decode(&tr))
		f.Close()
		for _, cuts := range []int{0, 50} {
			t.Run(fmt.Sprintf("%s with %d cuts", name, cuts), func(t *testing.T) { playTrace(t, tr, cuts) })
		}
	}
}

// playTrace gives each typist a laptop. Before each transaction, the other laptop pushes just those edits that the
// typist had seen, so most cuts are taken with edits in flight.
func playTrace(t *testing.T, tr trace, cuts int) {
	m := must(newManuscript(script.DefaultDoc, text.Pinned, rand.New(rand.NewPCG(1, 3)).Uint64))
	spec := replay.New()
	m.onLine = func(_ uint64, l replay.Line) { check(spec.Add(&l)) }
	laptops := []*laptop{must(m.open("a")), must(m.open("b"))}
	confirmed := func() bool {
		held := m.service.Ledger().Held()
		return len(held) == 1 && held[0] == m.service.Ledger().Newest().Cut
	}

	seen := make([][2]int, len(tr.Txns)) // how many edits of each laptop each transaction includes
	taken := 0
	for i, txn := range tr.Txns {
		me, other := laptops[txn.Agent], laptops[1-txn.Agent]
		for _, parent := range txn.Parents {
			seen[i] = [2]int{max(seen[i][0], seen[parent][0]), max(seen[i][1], seen[parent][1])}
		}
		for other.loggedBy(m.service.Ledger().Index) < seen[i][1-txn.Agent] {
			items := 2
			check(m.converse(other, func() [][]byte { items--; return other.Push(items) }))
		}
		if other.loggedBy(me.Ledger().Index) < seen[i][1-txn.Agent] {
			check(m.pull(me))
		}
		for _, p := range txn.Patches {
			at := int(p[0].(float64))
			must(me.edit(script.Step{Op: script.Delete, At: at, Len: int(p[1].(float64))}))
			must(me.edit(script.Step{Op: script.Insert, At: at, Text: p[2].(string)}))
		}
		seen[i][txn.Agent] = me.made

		if taken < cuts*(i+1)/len(tr.Txns) {
			if tr.Kind != "concurrent" {
				check(m.sync(me))
				check(m.sync(other))
			}
			if confirmed() { // or else a laptop could not pull without pushing more than the other has seen
				check(m.service.Cut())
				taken++
			}
		}
	}

	for _, l := range []*laptop{laptops[0], laptops[1], laptops[0]} {
		check(m.sync(l))
	}
	state := must(m.state())
	for who, got := range map[string]string{
		"a": laptops[0].Doc().Text(), "b": laptops[1].Doc().Text(), "the service": state.Doc.Text(), "the replay": spec.Read().Text(),
	} {
		if got != tr.EndContent {
			t.Errorf("%s ends with %d bytes that differ from the recorded %d", who, len(got), len(tr.EndContent))
		}
	}
	if taken < cuts*9/10 {
		t.Errorf("only %d cuts were taken", taken)
	}
	t.Logf("%d cuts; %+v", taken, state.Doc.Stats())
}
