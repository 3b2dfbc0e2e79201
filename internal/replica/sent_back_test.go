package replica

import (
	"strings"
	"testing"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/owner"
	"github.com/stetsync/stet/internal/protocol"
)

// Ann changes the node between any two of Ben's steps, so that he has never read her last value.
func TestABusyCoEditorCannotKeepASlowLaptopOutOfAnInlineNode(t *testing.T) {
	t.Parallel()
	s := newTimedScene(t, timedStories[:1], 1, false, true, false)
	ben, letters := s.away[0], "abcdefghijkl"
	s.talk(ben)
	s.addToNode(ben, 'B')
	hasAsked, made := asksOf(ben), ben.Status().Made
	isSaved := false
	for _, letter := range letters {
		s.hear(ben)
		s.store(ben)
		out := ben.Poll()
		isSaved = isSaved || ben.Status().Saved >= made
		s.addToNode(s.ann, letter)
		s.talk(s.ann)
		s.links[ben].Send(out...)
	}
	if got := s.readings()[0]; !isSaved || hasAsked() || !strings.Contains(got, ".B"+letters) {
		t.Errorf("whether he was saved meanwhile is %v, and whether he has asked %v; it reads %s", isSaved, hasAsked(), got)
	}
}

func TestAClaimThatIsNeverUsedEnds(t *testing.T) {
	t.Parallel()
	s := newTimedScene(t, timedStories[:1], 1, false, true, false)
	ben := s.away[0]
	s.talk(ben)
	s.change(ben, 0, 0)
	s.change(s.ann, 0, 1)
	s.talk(s.ann)
	s.store(ben)
	push := ben.Poll()
	s.links[ben].Send(push...)
	s.links[ben].Send(push...)
	s.Now += 10 // he does not vouch
	s.Commit()

	s.typeOn(s.ann)
	if s.talk(s.ann); s.ann.Status().Unsaved > 0 {
		t.Error("typing elsewhere waits for the claim")
	}
	s.change(s.ann, 0, 0)
	if s.talk(s.ann); s.ann.Status().Unsaved == 0 {
		t.Fatal("he has no claim")
	}
	s.Now += 3
	s.Commit()
	if s.talk(s.ann); s.ann.Status().Unsaved > 0 {
		t.Error("she still waits")
	}
}

func TestAnImportIsPlannedAgainIfAWriterHasChangedItsInlineNode(t *testing.T) {
	t.Parallel()
	s := newTimedScene(t, timedStories[:1], 1, false, true, false)
	importer := s.away[0]
	s.talk(importer)
	s.change(importer, 0, 0)
	s.ok(nil, importer.EndImport(manuscriptlog.Receipt{File: 1}))
	s.change(s.ann, 0, 1)
	s.talk(s.ann)
	s.store(importer)
	s.links[importer].Send(importer.Poll()...)
	if s.hear(importer); importer.Status().Refusal == nil || importer.Status().Refusal.Code != protocol.Overtaken {
		t.Errorf("it has %+v", importer.Status())
	}
}

// Each of the five makes a word bold and starts a paragraph. Only two do so in the same passage.
func TestOnlyThoseWhoseEditsCrossWaitForAnotherBatch(t *testing.T) {
	t.Parallel()
	bold := timedStories[2]
	s := newTimedScene(t, []timedStory{bold, bold, bold, bold}, 5, true, false, false)
	for i, m := range s.away[:4] {
		s.change(m, i, 1)
		s.ok(m.Edit(delta.Delta{{Retain: s.passageAt(m, i)}, {Insert: "\nFirst."}}))
	}
	s.change(s.away[4], 0, 0)
	s.returnTogether()
	s.Finish(owner.Graft)
	for i, m := range s.away {
		if s.talk(m); m.Status().Unsaved > 0 != (i == 4) {
			t.Errorf("after one graft, laptop %d has %+v", i, m.Status())
		}
	}
	if got := s.readings()[0]; !strings.Contains(got, `"left.","attributes"`) {
		t.Errorf("it reads %s", got)
	}
}

func TestABatchDoesNotWaitForWhatIsBehindALongPush(t *testing.T) {
	t.Parallel()
	s := newThinScene(t, 1)
	ben := s.away[0]
	for range 6 {
		before := len(ben.outbox.items)
		s.ok(ben.Insert(0, strings.Repeat("L", 2*protocol.LongPush)))
		ben.joinLast(len(ben.outbox.items) - before)
	}
	if s.talk(ben); ben.Status().Unsaved > 0 {
		t.Errorf("with no time passing, he has %+v", ben.Status())
	}
}

func TestAShortAbsenceDoesNotWaitForAnotherLaptopsThaw(t *testing.T) {
	t.Parallel()
	s := newThinScene(t, 1)
	cy, err := Open(nil, s.options)
	s.ok(nil, err)
	s.talk(cy)
	s.hangUp(cy)
	s.ok(cy.Insert(0, "word"))
	s.ok(s.ann.Insert(0, "meanwhile"))
	s.talk(s.ann)
	s.takeOver(2) // so that the entries are only in the file
	s.Slow = true
	s.talk(s.away[0])
	if s.talk(cy); cy.Status().Unsaved > 0 || !s.Owner().UnderWay().Has(owner.Thaw) {
		t.Errorf("he has %+v, while the jobs under way are %b", cy.Status(), s.Owner().UnderWay())
	}
}

// overSlowLink plays two minutes in which Ann acts each second, and Ben's messages take so many seconds each way. It returns when what he has
// made so far is saved, and for how many seconds of those Ann's edits waited.
func (s *timedScene) overSlowLink(ben *Manuscript, delay int, act func(second int)) (savedAt, stalled int) {
	s.links[ben] = s.Connect(true)
	made, up, down := ben.Status().Made, make([][][]byte, delay), make([][][]byte, delay)
	for second := range 120 {
		act(second)
		s.talk(s.ann)
		link := s.links[ben]
		link.Send(up[0]...)
		s.Now++
		s.Commit()
		for _, msg := range down[0] {
			s.ok(nil, ben.Receive(msg))
		}
		s.store(ben)
		up, down, link.Inbox = append(up[1:], ben.Poll()), append(down[1:], link.Inbox), nil
		if s.talk(s.ann); s.ann.Status().Unsaved > 0 {
			stalled++
		}
		if ben.Status().Saved >= made {
			s.hangUp(ben)
			return second, stalled
		}
	}
	s.Fatalf("he is never saved: %+v", ben.Status())
	return 0, 0
}

// Under different cuts, any move may cross any deletion.
func TestAMoveIsSavedOverASlowLinkWhileACoEditorDeletes(t *testing.T) {
	t.Parallel()
	for delay := 1; delay <= 4; delay++ {
		s := newTimedScene(t, timedStories[3:4], 1, false, true, false)
		s.change(s.away[0], 0, 1)
		savedAt, stalled := s.overSlowLink(s.away[0], delay, func(int) { s.ok(s.ann.Delete(s.ann.Doc().Len()-1, 1)) })
		if savedAt > 10*delay+5 || stalled > 3 {
			t.Errorf("with %d s each way, he is saved after %d s, and she has waited for %d", delay, savedAt, stalled)
		}
	}
}

func TestAnInlineNodeIsSavedOverASlowLinkWhileACoEditorTypesInIt(t *testing.T) {
	t.Parallel()
	for _, isCold := range []bool{false, true} {
		for delay := 1; delay <= 3; delay++ {
			s := newTimedScene(t, timedStories[:1], 1, isCold, true, false)
			s.change(s.away[0], 0, 1)
			want := ".B|"
			s.overSlowLink(s.away[0], delay, func(second int) {
				want += string(rune('一' + second))
				s.addToNode(s.ann, rune('一'+second))
			})
			if got := s.readings()[0]; !strings.Contains(got, want) {
				t.Errorf("cold: %v, %d s each way: it reads %s", isCold, delay, got)
			}
		}
	}
}

func (s *timedScene) addToNode(m *Manuscript, letter rune) {
	at := s.passageAt(m, 0)
	letters := strings.TrimSuffix(asTree(m.Doc().Range(at, 2)), "|") + string(letter)
	s.ok(nil, patchingAt(1, setting(inlineContent, asEditorsWrite(letters), 1))(m, at))
}
