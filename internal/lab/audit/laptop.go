//go:build linux

package audit

// The thing under test: one process of the public Go client. Another client can take its place by printing the same
// events and obeying the same orders.

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/inside"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/replica"
	"github.com/stetsync/stet/text"
)

// A job is a laptop process's one argument.
type job struct {
	Run, Rate        int
	Seed             uint64
	Name, Dir, Token string
	Servers, Docs    []string
	ReadOnly         bool
	SyncFirst        bool // before it types
	Paste            int  // characters that it begins with
	Longer           int  // its manuscripts grow so many times their usual length, beyond that
}

// An order, on standard input, ends the typing. The laptop reads each manuscript once it has nothing unsaved, has
// reached the given index and, if Final, is rid of its tombstones; or when it has waited too long. With Leave it
// only starts to leave them all.
type order struct {
	Reach        map[string]uint64
	Final, Leave bool
}

// Marked characters are typed only once in a whole audit, so each can be followed without trusting any stamp.
const firstMarked, markedPerRun = 0x20000, 7000

func marked(r rune) bool { return r >= firstMarked }

func editsOf(edits []text.Edit) (own []Edit) {
	sure(json.Unmarshal([]byte(asJSON(edits)), &own))
	for i, e := range edits {
		own[i].Op = slices.Index([]text.Kind{text.Insert, text.Delete, text.Mark, text.Move, text.Hide, text.Keep}, e.Kind)
	}
	return own
}

func stampOf(e text.Edit) Stamp {
	return Stamp{uint64(e.Stamp.Cut), uint64(e.Stamp.Era), e.Stamp.Replica, uint64(e.Stamp.Tick)}
}

func piecesOf(d delta.Delta) (pieces []Piece) {
	sure(json.Unmarshal(d.AppendJSON(nil), &pieces))
	return pieces
}

// locate repeats what a snapshot's ledger says. Like a reading's index, it is a claim that the replay must bear out.
func locate(snapshot []byte) location {
	ledger, _, err := manuscriptlog.SplitSnapshot(snapshot)
	sure(err)
	return location{ledger.Index, ledger.Recovery.Start, ledger.Recovery.Reached.Index}
}

func runLaptop(j job) {
	lastUnsent := map[string][]Stamp{} // at each manuscript's last reading
	say := func(e Event) {             // unbuffered, so that it outlives kill -9
		if e.T, e.Run = now(), j.Run; e.What == "read" {
			before := lastUnsent[e.Doc]
			if lastUnsent[e.Doc] = e.Unsent; slices.Equal(before, e.Unsent[:min(len(before), len(e.Unsent))]) {
				e.Unsent, e.StillUnsent = e.Unsent[len(before):], true
			}
		}
		must(os.Stdout.WriteString(asJSON(e) + "\n"))
	}
	laptop := must(client.Open(j.Dir, client.Options{Servers: j.Servers, Token: j.Token, Name: j.Name,
		ReadOnly: func(string) bool { return j.ReadOnly },
		Hooks: func(doc string) client.Hooks {
			var told [2]uint64
			var failing bool
			hooks := client.Hooks{
				Status: func(s client.Status) {
					if is := [2]uint64{s.Acknowledged, s.Saved}; is != told {
						told = is
						say(Event{What: "status", Doc: doc, N: s.Acknowledged, Saved: s.Saved})
					}
					if is := s.DiskError != nil; is != failing {
						failing = is
						say(Event{What: map[bool]string{true: "disk error", false: "disk mended"}[is]})
					}
				},
				Notice: func(n client.Notice) {
					say(Event{What: "notice", Doc: doc, Got: string(n.Kind), Text: n.Reason, Edits: editsOf(n.Edits), Shows: piecesOf(n.Copy)})
				},
			}
			inside.Attach(&hooks, inside.Hooks{Mended: func(edits []text.Edit) { say(Event{What: "mended", Doc: doc, Edits: editsOf(edits)}) }})
			return hooks
		}}))
	do := func(doc string, f func(*replica.Manuscript) error) {
		if err := inside.Do(must(laptop.Manuscript(doc)), f); err != nil {
			say(Event{What: "error", Doc: doc, Text: err.Error()})
		}
	}
	read := func(doc string) (e Event) {
		do(doc, func(l *replica.Manuscript) error {
			stats := l.Doc().Stats()
			e = Event{What: "read", Doc: doc, N: l.Ledger().Index, Term: l.Ledger().Position().Term, Restored: l.Ledger().Branch != 0,
				Shows: piecesOf(l.Doc().Delta()), Dead: stats.Tombstones + stats.Roots, Hidden: stats.Hidden}
			for _, edit := range l.Unsent() {
				e.Unsent = append(e.Unsent, stampOf(edit))
			}
			return nil
		})
		return e
	}
	orders := make(chan order)
	go func() {
		for in := json.NewDecoder(os.Stdin); in.More(); {
			var o order
			sure(in.Decode(&o))
			orders <- o
		}
		os.Exit(0)
	}()
	for _, doc := range j.Docs {
		say(read(doc)) // as it came off the disk
		if j.SyncFirst {
			sure(must(laptop.Manuscript(doc)).WaitSynced(context.Background()))
		}
	}
	if j.SyncFirst {
		say(Event{What: "synced"})
	}
	t := typist{Rand: rand.New(rand.NewPCG(j.Seed, uint64(j.Run))), next: firstMarked + rune(j.Run*markedPerRun), paste: j.Paste, longer: j.Longer,
		desks: map[string]*desk{}}
	typing, reading := time.Tick(time.Second/time.Duration(max(j.Rate, 1))), time.Tick(700*time.Millisecond)
	edit := func(doc string, act func(*replica.Manuscript) (Event, error)) {
		do(doc, func(l *replica.Manuscript) error {
			e, err := act(l)
			if e.Doc, e.N = doc, l.Status().Made; len(e.Edits) > 0 {
				say(e)
			}
			return err
		})
	}
	for acts := 0; ; {
		doc := j.Docs[t.IntN(len(j.Docs))]
		select {
		case <-typing:
			if j.Rate > 0 {
				edit(doc, func(l *replica.Manuscript) (Event, error) { return t.act(doc, l) })
				if acts++; rough(doc) && acts%25 == 0 {
					edit(doc, tag(fmt.Sprint("tag", j.Run, "-", acts), acts))
				}
			}
		case <-reading:
			say(read(doc))
		case o := <-orders:
			typing, reading = nil, nil
			for _, doc := range j.Docs {
				if o.Leave {
					ctx, cancel := context.WithTimeout(context.Background(), time.Second)
					must(laptop.Manuscript(doc)).Leave(ctx) // it goes on if that ends first
					cancel()
					go func() {
						for slices.Contains(laptop.Manuscripts(), doc) {
							time.Sleep(50 * time.Millisecond)
						}
						say(Event{What: "left"})
					}()
					continue
				}
				var e Event
				eventually(func() bool {
					e = read(doc)
					return must(laptop.Manuscript(doc)).Status().Settled && len(e.Unsent) == 0 && e.N >= o.Reach[doc] &&
						(!o.Final || e.Dead == 0 || rough(doc))
				})
				e.Final = o.Final
				say(e)
			}
			for _, c := range must(laptop.Copies()) {
				say(Event{What: "copy", Doc: c.Manuscript, Shows: piecesOf(c.Delta)})
			}
			say(Event{What: "obeyed"})
		}
	}
}
