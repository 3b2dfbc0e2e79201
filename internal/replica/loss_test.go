package replica

import (
	"bytes"
	"strings"
	"testing"

	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/owner"
	"github.com/stetsync/stet/internal/protocol"
)

// beforeLoss returns a scene in which Ann and Bob are up to date, and what the store holds then.
func beforeLoss(t *testing.T) (*restored, manuscriptlog.StoredLog) {
	s := &restored{scene: newScene(t)}
	s.ok(s.sync(s.bob))
	s.ok(s.sync(s.ann))
	for _, a := range []*actor{s.ann, s.bob} {
		a.options.OnNotice = func(n Notice) { s.notices = append(s.notices, n.Kind) }
	}
	return s, s.stored()
}

func (s *restored) stored() manuscriptlog.StoredLog {
	stored, err := s.service.StoredLog()
	s.ok(err)
	return stored
}

// startUnaware starts an owner that knows of no loss.
func (s *restored) startUnaware(stored manuscriptlog.StoredLog, term uint64) {
	s.restart(stored, term)
	s.service.Host.LastRestore = owner.Restore{}
}

// startAfterLoss starts one in the recovery that a proof has begun.
func (s *restored) startAfterLoss(term uint64) {
	s.restart(s.stored(), term)
	s.service.Host.LastRestore.Loss = true
}

func (s *restored) checkExact(words ...string) {
	s.Helper()
	for _, a := range []*actor{s.ann, s.bob, s.ann, s.bob} {
		s.ok(s.sync(a))
	}
	got := s.ann.Doc().Delta()
	if len(s.notices) > 0 || !got.Equal(s.bob.Doc().Delta()) || !s.ann.Status().Settled || !s.bob.Status().Settled {
		s.Fatalf("Ann shows %.40q and Bob %.40q, with the notices %v", got.Text(), s.bob.Doc().Text(), s.notices)
	}
	for _, word := range words {
		if strings.Count(got.Text(), word) != 1 {
			s.Errorf("%q is not once in %q", word, got.Text())
		}
	}
}

// Old disks lack one edit of Bob's. Ann writes more than that before he shows the loss, and is also the first to ask in
// the recovery.
func TestALostLogIsAdoptedThoughItIsTheShorter(t *testing.T) {
	s, old := beforeLoss(t)
	s.ann.link.Close()
	s.save(s.bob, "lost ")
	s.startUnaware(old, 2)
	s.save(s.ann, "early ")
	s.startAfterLoss(3)
	s.save(s.ann, "late ")
	s.checkExact("lost ", "early ", "late ")
	s.save(s.bob, "again ")
	s.checkExact("lost ", "early ", "late ", "again ")
}

// Ann never returns, and Bob is gone again before he has asked for a grant.
func TestTheNextOwnerKnowsThatAnAdoptionHasEndedTheWait(t *testing.T) {
	s, old := beforeLoss(t)
	s.save(s.bob, "lost ")
	s.startUnaware(old, 2)
	s.startAfterLoss(3)
	hello, offer := s.bobsOffer()
	s.bob.link.Send(hello, offer.Encode())
	if s.service.Ledger().Recovery.Adoptions != 1 {
		t.Fatal("his state is not adopted")
	}

	s.startAfterLoss(4)
	carl := s.open(3, nil)
	if s.save(carl, "new "); !carl.Status().Settled {
		t.Errorf("Carl waits: %+v", carl.Status())
	}
	s.checkExact("lost ", "new ")
}

// Ann is behind even the old disks, and asks just before Bob, whose state has dropped their newest cut.
func TestJustAfterAStartALaptopThatIsBehindWaitsForTheOthers(t *testing.T) {
	cut := func(s *restored) {
		s.ok(s.service.Cut())
		s.ok(s.sync(s.bob))
	}
	behind := func(t *testing.T) (*restored, manuscriptlog.StoredLog) {
		s, _ := beforeLoss(t)
		s.ann.link.Close()
		cut(s)
		return s, s.stored()
	}
	start := func(s *restored, stored manuscriptlog.StoredLog) {
		s.startUnaware(stored, 2)
		s.service.Host.JustStarted = true
		s.save(s.ann, "early ")
	}
	t.Run("the disks are old", func(t *testing.T) {
		s, old := behind(t)
		s.save(s.bob, "lost ")
		cut(s)
		cut(s)
		start(s, old)
		s.save(s.ann, "more ")
		s.startAfterLoss(3)
		s.checkExact("lost ", "early ", "more ")
	})
	for name, end := range map[string]func(*restored){
		"one that is up to date is back": func(s *restored) { s.ok(s.sync(s.bob)) },
		"the time is up":                 func(s *restored) { s.service.Host.JustStarted = false },
	} {
		t.Run(name, func(t *testing.T) {
			s, stored := behind(t)
			start(s, stored)
			if n := s.service.Owner().Awaited(); n != 0 {
				t.Errorf("the operator is told of a loss, and of %d laptops", n)
			}
			end(s)
			if s.ok(s.sync(s.ann)); !s.ann.Status().Settled {
				t.Errorf("Ann still waits: %+v", s.ann.Status())
			}
		})
	}
}

// Release 1.0 attested only a position, which also covers the earlier ones of its term. Mallory has one in a term that the
// ledger has forgotten, and makes up a state from before that term began.
func TestAForgottenPositionProvesNoLoss(t *testing.T) {
	s, _ := beforeLoss(t)
	var rows manuscriptlog.Segment
	rows.Add(&manuscriptlog.Entry{Kind: manuscriptlog.Term, Number: 1})
	rows.Add(&manuscriptlog.Entry{Kind: manuscriptlog.Grant, ID: 1 << 40}) // its laptop stays away, so that term is remembered
	for term := range uint64(30) {
		rows.Add(&manuscriptlog.Entry{Kind: manuscriptlog.Cut})
		rows.Add(&manuscriptlog.Entry{Kind: manuscriptlog.Term, Number: 3 + 2*term})
	}
	stored := manuscriptlog.StoredLog{Segments: []manuscriptlog.Segment{rows}}
	s.startUnaware(stored, 2)
	early, attested := manuscriptlog.Position{Index: 2, Term: 1}, manuscriptlog.Position{Index: 6, Term: 5}
	if l := s.service.Ledger(); !l.Has(early) || l.Has(attested) || l.Lacks(attested) {
		t.Fatal("the ledger has not forgotten just the later term")
	}

	forged := manuscriptlog.State{Ledger: manuscriptlog.NewLedger(), Doc: s.open(3, nil).Doc()}
	for forged.Ledger.Index < early.Index {
		s.ok(forged.Ledger.Apply(&manuscriptlog.Entry{Kind: manuscriptlog.Term, Number: attested.Term}))
	}
	o, snapshot, link := s.service.Owner(), forged.Snapshot(), s.service.Connect(true)
	s.service.Host.ReportsLoss = true
	ask := protocol.Ask{Number: 1, Write: true, CanOffer: true, At: forged.Ledger.Place(), Holds: manuscriptlog.NoCut}
	link.Send(protocol.Hello{Key: protocol.Key{9}}.Encode(), ask.Encode())
	link.Queue(protocol.Offer{
		Attestation: protocol.Attestation{Position: attested, MAC: s.service.Host.Attester.MAC(attested)},
		Part:        protocol.Part{Ask: 1, Total: len(snapshot), Data: snapshot},
	}.Encode())
	o.Take(1<<20, 0)
	if o.Ready().Has(owner.Adopt) {
		if err := s.service.Do(owner.Adopt); err != nil {
			t.Errorf("a recovery would begin, and nothing is lost: %v", err)
		}
	}
}

// The proof that AD3 cannot always be exact. Old disks have "aa" at a cut that the lost log has dropped, and somebody types
// an X between the two. The lost log has deleted one of them, so the exact result is "Xa" or "aX". But Bob's text, which is
// all that is left of that log, is the same bytes in both cases.
func TestAStateThatHasDroppedACutCannotTellWhereItsEditsBelong(t *testing.T) {
	textAfterDeleting := func(at int) []byte {
		s, _ := beforeLoss(t)
		cut := func() {
			s.ok(s.service.Cut())
			s.ok(s.sync(s.ann))
			s.ok(s.sync(s.bob))
		}
		s.save(s.bob, "aa")
		cut()
		_, err := s.bob.Delete(at, 1)
		s.ok(err)
		s.ok(s.sync(s.bob))
		cut()
		cut()
		_, text, err := manuscriptlog.SplitSnapshot(s.bob.state.Snapshot())
		s.ok(err)
		return text
	}
	if !bytes.Equal(textAfterDeleting(0), textAfterDeleting(1)) {
		t.Error("the text keeps a trace of which was deleted, so an exact merge may be possible after all")
	}
}
