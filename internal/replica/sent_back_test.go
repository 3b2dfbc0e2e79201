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
	add := func(m *Manuscript, letter rune) {
		at := s.passageAt(m, 0)
		s.ok(nil, patchingAt(1, setting(inlineContent, asEditorsWrite(strings.TrimSuffix(asTree(m.Doc().Range(at, 2)), "|")+string(letter)), 1))(m, at))
	}
	add(ben, 'B')
	hasAsked, made := asksOf(ben), ben.Status().Made
	isSaved := false
	for _, letter := range letters {
		s.hear(ben)
		s.store(ben)
		out := ben.Poll()
		isSaved = isSaved || ben.Status().Saved >= made
		add(s.ann, letter)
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
	s.Now += 2 // he does not vouch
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
