package protocol

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stetsync/stet/internal/wire"
	"github.com/stetsync/stet/text"
)

var claims = flag.Int("claims", 200, "random histories in which to try a false claim")

// write has Ann paste some bytes, and syncs until she has sent them or is refused.
func (s *scene) write(bytes int) {
	_, err := s.ann.Insert(0, strings.Repeat("a", bytes))
	s.ok(err)
	for status := s.ann.Status(); !status.Settled && status.Refusal == nil; status = s.ann.Status() {
		s.ok(s.sync(s.ann))
		s.up, s.down = nil, nil
	}
}

// snoop is a reader that asks for all of the manuscript, and acknowledges nothing.
func (s *scene) snoop() *Link {
	link := s.service.Connect(false)
	link.Send(s.up[0], ask{number: 1, holds: NoCut}.encode())
	return link
}

func TestAcknowledgingWhatWasNotSentOpensNoWindow(t *testing.T) {
	s := newScene(t)
	hello := s.up[0]
	s.write(4 * partWindow)
	s.up = [][]byte{hello}
	link, more := s.snoop(), wire.Writer{msgMore, 1}
	more.Int(math.MaxInt32 - partWindow)
	if link.Send(more); len(link.Inbox) > partWindow/partBytes {
		t.Errorf("it was sent %d parts", len(link.Inbox))
	}
}

func TestUnacknowledgedAnswersAreBoundedAndExpire(t *testing.T) {
	s := newScene(t)
	hello := s.up[0]
	s.write(maxHeld / 8)
	s.up = [][]byte{hello}
	var links []*Link
	for range 12 {
		links = append(links, s.snoop())
	}
	waits := func(link *Link) bool { return len(link.Inbox) == 0 }
	if first := slices.IndexFunc(links, waits); first != 8 {
		t.Fatalf("the first reader to wait is number %d", first)
	}
	s.service.owner.DropStalled()
	s.service.owner.DropStalled()
	if s.service.commit(); slices.ContainsFunc(links, waits) {
		t.Error("readers still wait for others that have stalled")
	}
	if last := DecodeRefusal(links[0].Inbox[len(links[0].Inbox)-1]); last == nil || last.Code != AskAgain {
		t.Errorf("a stalled reader is told %v", last)
	}
}

func TestOneTakeHandlesFewOfASessionsMessages(t *testing.T) {
	s := newScene(t)
	link, owner := s.service.Connect(false), s.service.owner
	for range 20_000 {
		owner.Receive(&link.session, []byte{0})
	}
	owner.Take(math.MaxInt32, 0)
	if owner.Saved(); len(link.Inbox) > 1000 || !owner.Waiting() {
		t.Errorf("%d were handled while all other laptops waited", len(link.Inbox))
	}
}

func TestWhateverIsPackedCanBeRead(t *testing.T) {
	e := Entry{Kind: Salvage, Replica: 1, Lost: slices.Repeat([]Stretch{{Of: 1 << 63, After: 1 << 63, Last: 1 << 63, Proof: 1 << 31}}, keptStretches)}
	var s Segment
	for ; len(s.Data) <= packedHeads; s.Last++ {
		e.write((*wire.Writer)(&s.Data))
	}
	packed, err := s.Pack()
	if err == nil {
		err = packed.Each(0, func(uint64, *Entry) error { return nil })
	}
	if err != nil {
		t.Error(err)
	}
}

// A server loads the whole text to cut it, so one without a limit would bring down each owner in turn.
func TestAFullManuscriptTakesDeletionsAndThenTheEditsThatWaited(t *testing.T) {
	if testing.Short() {
		t.Skip("it writes 64 MiB")
	}
	s := newScene(t)
	s.ok(s.sync(s.bob))
	s.write(MaxWeight - text.MaxText)
	s.ok(s.service.Cut())
	s.write(4 * text.MaxText)
	if status := s.ann.Status(); status.Refusal == nil || status.Refusal.Code != TooLarge || status.Unsaved == 0 {
		t.Fatalf("ann has %+v", status)
	}
	for s.bob.Doc().Len() < MaxWeight/2 {
		s.ok(s.sync(s.bob))
	}
	_, err := s.bob.Delete(0, s.bob.Doc().Len())
	s.ok(err)
	s.ok(s.sync(s.bob))
	s.ann.Reset()
	s.ok(s.sync(s.ann))
	s.ok(s.service.Cut())
	s.ann.Reset()
	s.ok(s.sync(s.ann))
	if status := s.ann.Status(); !status.Settled || s.ann.Doc().Len() == 0 {
		t.Errorf("ann has %+v, and %d characters", status, s.ann.Doc().Len())
	}
}

func TestOneTakeChecksOneOfASessionsSalvages(t *testing.T) {
	s := newScene(t)
	owner := s.service.owner
	count := owner.ledger.member(s.ann.id).Count
	for i := range uint64(100) {
		p := Push{At: owner.ledger.Position(), Number: count + 1 + i, Entry: Entry{Kind: Salvage, Replica: s.ann.replica}}
		owner.Receive(&s.ann.link.session, p.Encode())
	}
	if taken := owner.Take(math.MaxInt32, 0); taken.Last-taken.After != 1 {
		t.Errorf("%d were checked, each against the whole ledger", taken.Last-taken.After)
	}
}

func TestAFalseClaimTakesNoEditAway(t *testing.T) {
	for _, beyond := range []uint64{1, 2, 1 << 40} {
		s := newScene(t)
		s.sync(s.bob)
		want := s.bob.Doc().Text()
		for round := range 8 { // each time before the salvage from the time before is logged
			for _, word := range []string{"first", "second"} {
				word += strconv.Itoa(round) + " "
				_, err := s.bob.Insert(0, word)
				s.ok(err)
				want = word + want
			}
			s.bob.save()
			s.sync(s.ann)
			count := s.bob.row(s.bob.Ledger()).Count
			claim := Stretch{Of: s.bob.replica, After: count, Last: count + uint64(len(s.bob.outbox)) - 2 + beyond}
			s.ann.queue(item{kind: Salvage, lost: []Stretch{claim}})
			s.sync(s.ann)
			s.bob.link.Send(s.bob.Ask()...)
			s.bob.deliver()
			if s.bob.salvages == 0 {
				t.Fatalf("round %d: bob has remade nothing, and shows %.100q", round, s.bob.Doc().Text())
			}
		}
		s.sync(s.bob)
		s.sync(s.ann)
		got := s.ann.Doc().Text()
		for _, word := range strings.Fields(want)[:16] {
			if n := strings.Count(got, word); n != 1 {
				t.Errorf("%s is there %d times in %.200q", word, n, got)
			}
		}
	}
}

func TestATrueClaimIsBelieved(t *testing.T) {
	s := newScene(t)
	twin := s.open(3, s.bob.disk)
	s.edit(s.bob) // so that the claim ends beyond what the twin has
	s.service.Retire(s.bob.ID())
	s.sync(s.bob)
	if got, _ := proven(s.bob.Ledger(), twin.milestones()); !got.overlaps(twin.outbox, twin.row(twin.Ledger()).Count) {
		t.Errorf("nothing of the twin's outbox is proven: %v", got)
	}
}

// A restore is a scene in which the service has gone back, and Bob alone holds the two words that he saved meanwhile.
// Ann has read neither.
type restore struct {
	*scene
	term, index  uint64 // where the backup ends
	writer       Stretch
	first, later Position // after each word
}

func newRestore(t testing.TB, tidy bool) restore {
	s := restore{scene: newScene(t)}
	s.sync(s.bob)
	s.sync(s.ann)
	backup, err := s.service.Archive()
	s.ok(err)
	s.term, s.index = 1, backup.Last()
	s.writer = s.service.Ledger().member(s.bob.ID()).stretches()[0]
	save := func(word string) Position {
		_, err := s.bob.Insert(0, word)
		s.ok(err)
		s.sync(s.bob)
		s.ok(s.service.Cut())
		s.sync(s.bob)
		return s.bob.Ledger().Position()
	}
	s.first, s.later = save("first "), save("later ")
	if tidy {
		s.bob.Tidy()
	}
	s.goBack(backup, 2)
	s.sync(s.ann)
	return s
}

// goBack restores a backup, and connects Ann and Bob to it.
func (s *scene) goBack(backup Archive, term uint64) {
	var err error
	s.service, err = NewService(text.Pinned, backup, term)
	s.ok(err)
	for _, a := range []*actor{s.ann, s.bob} {
		a.link = s.service.Connect(true)
		a.Reset()
	}
}

func TestAFalseClaimKeepsNoSavedEditOut(t *testing.T) {
	for variant := range 4 {
		tidy, cut := variant&1 != 0, variant&2 != 0
		r := newRestore(t, tidy)
		terms, writers := [][]Stretch{nil}, [][]Stretch{nil}
		for _, last := range []uint64{r.index + 1, r.first.Index, r.later.Index - 1, r.later.Index, 1 << 40} {
			terms = append(terms, []Stretch{{Of: r.term, After: r.index, Last: last}})
		}
		for _, more := range []uint64{0, 1, 2, 3, 4, 1 << 40} { // with the last sum that Ann has seen
			writers = append(writers, []Stretch{{r.writer.Of, r.writer.Last, r.writer.Last + more, r.writer.Proof}})
		}
		for _, term := range terms {
			for _, writer := range writers {
				s, claim := newRestore(t, tidy), slices.Concat(term, writer)
				s.ann.queue(item{kind: Salvage, lost: claim})
				if s.sync(s.ann); len(s.service.Ledger().restored) != len(claim) {
					t.Fatalf("%v is not logged", claim)
				}
				for i := 0; i < 2 && cut; i++ {
					s.ok(s.service.Cut())
					s.sync(s.ann)
				}
				want := s.bob.Doc().Text()
				s.sync(s.bob)
				if s.sync(s.ann); s.ann.Doc().Text() != want {
					t.Errorf("tidy %v, cut %v: after %v the text is %.40q", tidy, cut, claim, s.ann.Doc().Text())
				}
			}
		}
	}
}

// Bob restarts so often that the ledgers forget some of his writers, and may have salvaged once already.
func TestAFalseClaimKeepsNoEarlierWritersEditOut(t *testing.T) {
	for seed := range uint64(*claims) {
		s, r := newScene(t), rand.New(rand.NewPCG(seed, 1))
		s.sync(s.bob)
		var words []string
		work := func(steps int) {
			for range steps {
				if r.IntN(4) > 0 {
					s.bob = s.open(r.Uint64(), s.bob.disk)
				}
				if r.IntN(6) > 0 {
					words = append(words, fmt.Sprintf("w%dq%dz ", len(words)*7919%1000, len(words)))
					_, err := s.bob.Insert(0, words[len(words)-1])
					s.ok(err)
				}
				if s.sync(s.bob); r.IntN(3) == 0 {
					s.ok(s.service.Cut())
					s.sync(s.bob)
				}
				if r.IntN(4) == 0 {
					s.bob.Tidy()
					s.bob.save()
				}
			}
		}
		for term, last := uint64(1), 1+seed%2; term <= last; term++ {
			work(r.IntN(keptWriters + 2))
			s.sync(s.ann)
			backup, err := s.service.Archive()
			s.ok(err)
			work(1 + r.IntN([]int{3, keptWriters + 4}[r.IntN(2)]))
			lost := s.service.Ledger()
			s.goBack(backup, term+1)
			if s.sync(s.ann); term == last {
				var claim []Stretch
				has, share := s.service.Ledger().reach(), r.IntN(4)
				for i, w := range append([]Stretch{{Of: term, After: backup.Last(), Last: lost.Index}}, lost.member(s.bob.ID()).stretches()...) {
					if i == 0 || r.IntN(3) < share {
						claim = append(claim, Stretch{Of: w.Of, After: has[w.Of], Last: []uint64{1 << 40, w.Last, w.After + 1}[r.IntN(3)]})
					}
				}
				s.ann.queue(item{kind: Salvage, lost: claim})
				s.sync(s.ann)
				for range 2 * r.IntN(2) {
					s.ok(s.service.Cut())
					s.sync(s.ann)
				}
			}
			s.sync(s.bob)
			s.sync(s.ann)
		}
		for _, word := range words {
			if n := strings.Count(s.ann.Doc().Text(), word); n != 1 {
				t.Fatalf("seed %d: %s is there %d times", seed, word, n)
			}
		}
	}
}

// One who has read the words can keep them out, as by deleting them. Their author keeps a copy, and is told.
func TestAClaimWithItsProofIsNotSilent(t *testing.T) {
	s := newRestore(t, true)
	mine := s.bob.Ledger().member(s.bob.ID()).stretches()[0]
	mine.After = s.writer.Last
	var gone aliasList
	for _, space := range s.bob.Ledger().spaces(nil) {
		gone.add(alias{space: space, first: 1, n: uint32(len("later first "))})
	}
	s.ann.queue(item{kind: Salvage, lost: []Stretch{{Of: s.term, After: s.index, Last: s.later.Index}, mine}, aliases: gone.encode(100)[0]})
	s.sync(s.ann)
	var kept string
	s.bob.options.OnNotice = func(n Notice) { kept = n.Copy.Text() }
	if s.sync(s.bob); !strings.HasPrefix(kept, "later first ") || strings.Contains(s.bob.Doc().Text(), "later") {
		t.Errorf("bob keeps %.40q, and shows %.40q", kept, s.bob.Doc().Text())
	}
}

func TestNoClaimLiesInWaitForARestore(t *testing.T) {
	s := newScene(t)
	at, count := s.service.Ledger().Position(), s.service.Ledger().member(s.ann.id).Count
	for _, claim := range []Stretch{{Of: at.Term, After: 1 << 39, Last: 1 << 40}} {
		p := Push{At: at, Number: count + 1, Entry: Entry{Kind: Salvage, Replica: s.ann.replica, Lost: []Stretch{claim}}}
		if s.ann.link.Send(p.Encode()); len(s.service.Ledger().restored) > 0 {
			t.Errorf("%v is logged", claim)
		}
	}
}
