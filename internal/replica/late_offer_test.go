package replica

import (
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/lab/slow"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/text"
)

// A lateForger has read a lost log, and offers its states after the recovery, with other texts.
type lateForger struct {
	*restored
	states []manuscriptlog.State
	macs   []protocol.Attestation
}

// newLateForger has Bob add each of some texts to the backup's, and notes his state after each.
func newLateForger(t *testing.T, inBackup string, lost ...string) *lateForger {
	f := &lateForger{restored: &restored{scene: newScene(t)}}
	f.ok(f.sync(f.bob))
	f.save(f.bob, inBackup)
	backup, err := f.service.StoredLog()
	f.ok(err)
	f.ann.link.Close()
	for _, words := range lost {
		f.save(f.bob, words)
		f.states = append(f.states, manuscriptlog.State{Ledger: f.bob.Ledger().Clone(), Doc: f.bob.Doc().Logged()})
		f.macs = append(f.macs, f.bob.attestation)
	}
	f.restart(backup, 2)
	f.service.Host.LastRestore.Recovering = false
	f.ok(f.sync(f.ann))
	return f
}

// offer returns the answer to an offer of one of the states.
func (f *lateForger) offer(i int) *protocol.Refusal {
	link, whole := f.service.Connect(true), f.states[i].Snapshot()
	link.Send(protocol.Hello{Key: protocol.Key{9}}.Encode())
	offer := protocol.Offer{Attestation: f.macs[i], Part: protocol.Part{Ask: 1, Total: len(whole)}}
	for offer.Data = range slices.Chunk(whole, protocol.PartBytes) {
		link.Send(offer.Encode())
		offer.Offset += len(offer.Data)
	}
	return protocol.DecodeRefusal(link.Inbox[len(link.Inbox)-1])
}

// forge changes the text of the first state, in a way that its ledger does not contradict.
func (f *lateForger) forge(patch delta.Delta) {
	doc := f.states[0].Doc
	edits, err := doc.Clone().Edit(text.Author{Replica: f.bob.replica + 1}, patch)
	f.ok(err)
	for _, e := range edits {
		e.Stamp.Era = doc.HighestEra()
		f.ok(doc.Apply(e))
	}
}

// One long mark covers the forged text, but the merge has to write it anew on each paragraph that it inserts.
func TestAMergeDoesNotOverfillAManuscript(t *testing.T) {
	var book strings.Builder
	const paragraphs = 6000
	for i := range paragraphs {
		fmt.Fprintf(&book, "\n%04d\nx%04d", i, i)
	}
	f := newLateForger(t, book.String(), "lost ")
	// Ann deletes every other paragraph, so that each of those is a conflict.
	var gaps delta.Builder
	for range paragraphs {
		gaps.Retain(5, nil).Delete(6)
	}
	_, err := f.ann.Edit(gaps.Delta())
	f.ok(err)
	f.ok(f.sync(f.ann))
	f.forge(delta.Delta{{Retain: f.states[0].Doc.Len(), Attributes: delta.Attributes{{Type: "link", Value: `"` + strings.Repeat("x", text.MaxValue-2) + `"`}}}})

	answer := f.offer(0)
	if l := f.service.Ledger(); l.Weight+l.Window.Weight > manuscriptlog.MaxWeight {
		t.Errorf("the offer was answered with %.80q, and the manuscript weighs %d MiB", answer, (l.Weight+l.Window.Weight)>>20)
	}
	f.save(f.ann, "more ")
}

// The offer's marks take 10 MB, and 3 GB if they are spelled out on every piece of text that they cover.
func TestAMergeDoesNotSpellOutGigabytesOfMarks(t *testing.T) {
	const marks = 600
	f := newLateForger(t, strings.Repeat("Words. ", 100_000), "lost ")
	for i := range marks {
		value := fmt.Sprintf(`"%d%s"`, i, strings.Repeat("x", text.MaxValue-10))
		f.forge(delta.Delta{{Retain: i + 1, Attributes: delta.Attributes{{Type: fmt.Sprint("type", i), Value: value}}}})
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	answer := f.offer(0)
	runtime.ReadMemStats(&after)
	if took := (after.TotalAlloc - before.TotalAlloc) >> 20; took > 1000 || strings.Contains(answer.Reason, "damaged") {
		t.Errorf("the owner allocated %d MiB, and answered %q", took, answer)
	}
}

// Each merge is logged by a member of its own, and a laptop has an attested state for every commit that it has read.
func TestMergesDoNotFillTheLedger(t *testing.T) {
	slow.Test(t)
	const maxGone = manuscriptlog.KeptGoneOfSubject * 3 / 2
	const most = maxGone - 1 // the first merge retires Bob, whose row is of the same subject
	f := newLateForger(t, "\nKept.", slices.Repeat([]string{"x"}, most+1)...)
	for i := range most {
		if answer := f.offer(i); !strings.Contains(answer.Reason, "have been merged") {
			t.Fatalf("offer %d is answered with %q", i, answer)
		}
	}
	if answer := f.offer(most); answer.Code != protocol.AskAgain || !f.service.Owner().NeedsCut() {
		t.Fatalf("the last offer is answered with %q, and the ledger has %d rows", answer, len(f.service.Ledger().Members))
	}
	ledger, gone := f.service.Ledger(), 0
	for i := range ledger.Members {
		if m := &ledger.Members[i]; m.IsLaptop() && m.Gone() {
			gone++
		}
	}
	if bob := ledger.Find(f.bob.id); gone != maxGone || bob < 0 || !ledger.Members[bob].Gone() {
		t.Fatalf("%d laptops have gone, and should be %d, Bob among them", gone, maxGone)
	}
	f.ok(f.service.Cut())
	if answer := f.offer(most); !strings.Contains(answer.Reason, "have been merged") {
		t.Errorf("after a cut it is answered with %q", answer)
	}
}

// Bob hears that his state has been merged. Before he has caught up, the service is restored again.
func TestALaptopOffersAgainIfItsMergeHasBeenLost(t *testing.T) {
	s := &restored{scene: newScene(t)}
	s.ok(s.sync(s.bob))
	backup, err := s.service.StoredLog()
	s.ok(err)
	s.ann.link.Close()
	s.save(s.bob, "Lost twice.\n")
	want := s.bob.Doc().Text()

	s.restart(backup, 2)
	s.service.Host.LastRestore.Recovering = false
	for range 8 {
		if s.bob.save(); s.bob.isMerged() {
			break
		}
		s.bob.link.Send(s.bob.Poll()...)
		for _, msg := range s.bob.link.Inbox {
			s.ok(s.bob.Receive(msg))
		}
		s.bob.link.Inbox = nil
	}
	if !s.bob.isMerged() {
		t.Fatal("Bob's state was not merged")
	}

	s.restart(backup, 3)
	s.service.Host.LastRestore.ID++
	s.ok(s.sync(s.bob))
	s.ok(s.sync(s.ann))
	if got := s.ann.Doc().Text(); got != want {
		t.Errorf("Ann reads %q", got)
	}
}
