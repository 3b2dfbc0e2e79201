package main

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"fmt"
	"os"

	"github.com/stetsync/stet/internal/lab/book"
	lab "github.com/stetsync/stet/internal/lab/player"
	"github.com/stetsync/stet/internal/lab/script"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/text"
)

// A service is one manuscript under the real protocol, so that its ledger and its log count too.
type service struct {
	*lab.Player
	printed bytes.Buffer
}

func newService() *service {
	s := new(service)
	s.Player = lab.New(text.Pinned, &s.printed, nil)
	return s
}

func (s *service) do(steps ...script.Step) {
	for _, step := range steps {
		step.Doc = script.DefaultDoc
		check(s.Do(step))
	}
}

var cut = script.Step{Op: script.Cut}

func syncOf(laptop string) script.Step { return script.Step{Op: script.Sync, By: laptop} }

func (s *service) stored() int {
	var line script.Storage
	s.printed.Reset()
	s.do(script.Step{Op: script.Stats})
	check(json.Unmarshal(s.printed.Bytes(), &line))
	return line.StoredBytes
}

// floor is that of the text at the last cut.
func (s *service) floor() int {
	return book.Floor(get(manuscriptlog.ThawSnapshot(get(s.Snapshot(script.DefaultDoc)))).Doc.Delta())
}

// away prints the most that is stored at any stats step in the second half of a book's history. At each of those the
// writers still hold the cut before. It also prints what is stored once they have stopped, and their last deletions have left no trace.
func away(o book.Options) {
	// The book's laptop is away for a week, which is 165 cuts.
	const day = 24
	fmt.Println("| pinned by | the most, kB | × floor | at rest, kB | × floor | floor, kB |")
	fmt.Println("| --- | --: | --: | --: | --: | --: |")
	for _, c := range []struct {
		name      string
		away      bool
		backupAge int // in cuts, at the end
	}{{"nobody", false, 0}, {"a backup one cut old", false, 1}, {"a backup a day old", false, day}, {"a laptop away for a week", true, 0}} {
		o.Away = c.away
		s, cuts, most, mostFloor := newService(), 0, 0, 1
		for _, step := range steps(o) {
			if step.Op == script.Stats && cuts >= o.Cuts/2 {
				if stored, floor := s.stored(), s.floor(); stored*mostFloor > most*floor {
					most, mostFloor = stored, floor
				}
			}
			if step.Op == script.Stats && cuts == o.Cuts {
				break
			}
			if step.Op != script.Stats {
				s.do(step)
			}
			if step.Op == script.Cut {
				cuts++
				if c.backupAge > 0 && cuts < o.Cuts && (o.Cuts-cuts)%c.backupAge == 0 {
					s.do(syncOf("backup")) // a backup holds a pin as a laptop does
				}
			}
		}
		for range text.Grace + 2 {
			for _, writer := range book.Writers {
				s.do(syncOf(writer))
			}
			s.do(cut)
		}
		rest, floor := s.stored(), s.floor()
		fmt.Printf("| %s | %d | %.2f | %d | %.2f | %d |\n",
			c.name, most/1000, float64(most)/float64(mostFloor), rest/1000, float64(rest)/float64(floor), floor/1000)
	}
}

// visitors plays the typing of a real paper. At even intervals a cut is taken, and a new laptop syncs and never returns.
func visitors() {
	var trace struct{ Txns []struct{ Patches [][3]any } }
	file := get(os.Open("testdata/traces/automerge-paper.json.gz"))
	defer file.Close()
	check(json.NewDecoder(get(gzip.NewReader(file))).Decode(&trace))

	fmt.Println("| visitors | stored, bytes | × floor | of which each of the two ledgers |")
	fmt.Println("| --: | --: | --: | --: |")
	for _, n := range []int{0, 1, 10, 100, 1000} {
		s, visited, author := newService(), 0, syncOf("author")
		for i, txn := range trace.Txns {
			for _, patch := range txn.Patches {
				at := int(patch[0].(float64))
				s.do(script.Step{Op: script.Delete, By: author.By, At: at, Len: int(patch[1].(float64))},
					script.Step{Op: script.Insert, By: author.By, At: at, Text: patch[2].(string)})
			}
			if visited < min(n, (i+1)*(n+1)/len(trace.Txns)) {
				visited++
				s.do(author, cut, author, syncOf(fmt.Sprint("visitor ", visited)))
			}
		}
		s.do(author, cut, author, cut, author)
		ledger := get(manuscriptlog.ThawSnapshot(get(s.Snapshot(script.DefaultDoc)))).Ledger
		fmt.Printf("| %d | %d | %.2f | %d |\n", n, s.stored(), float64(s.stored())/float64(s.floor()), len(ledger.Encode()))
	}
}
