package owner

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/lab/knownbug"
	"github.com/stetsync/stet/internal/limits"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/text"
)

// Overlap is known only once a cut is sealed. Until then commenters must not get the room of the next window too, since two
// windows of theirs can bury a text so deep that its writers are stopped.
func TestCommentersGetNewRoomOnlyOnceTheirLastEditsAreWeighed(t *testing.T) {
	o, err := New(manuscriptlog.NewLedger(), manuscriptlog.Segment{}, nil, 1, newHost())
	if err != nil {
		t.Fatal(err)
	}
	expectRoom := func(when string, want int) {
		t.Helper()
		got := 0
		for i := range 5 {
			fit, _ := o.takeRoom(&Session{CommentOnly: true, Subject: fmt.Sprint(i)}, make([]text.Edit, 2000))
			got += fit
		}
		if got != want {
			t.Errorf("%s, five commenters make %d edits, and not %d", when, got, want)
		}
	}
	expectRoom("at first", manuscriptlog.WindowAnchors)
	o.Cut(text.Pinned, 0)
	o.Take(0, 0)
	o.Saved()
	expectRoom("during the cut", 0)
	if o.NeedsCut() {
		t.Error("commenters can hurry cuts by using up their shares")
	}
	o.Seal(manuscriptlog.Entry{Kind: manuscriptlog.Seal, Number: o.Unsealed()})
	expectRoom("after it", manuscriptlog.WindowAnchors)
}

// A hostile commenter makes every edit a late one. Cuts must not give it new room, nor may it pile up more comments.
func TestCommentersOverdrawByOneWindowUntilTheTextIsLighter(t *testing.T) {
	o, err := New(manuscriptlog.NewLedger(), manuscriptlog.Segment{}, nil, 1, newHost())
	if err != nil {
		t.Fatal(err)
	}
	const heavy = manuscriptlog.CommentersWeight
	for _, step := range []struct {
		when             string
		weight           uint64
		commenters, want int
	}{
		{"in a crowded text", heavy + 1, 5, 0},
		{"in a heavy one", heavy, 1, subjectAnchors},
		{"after another cut", heavy, 1, 0},
		{"with four more", heavy, 5, manuscriptlog.WindowAnchors - subjectAnchors},
		{"after another cut", heavy, 9, 0},
		{"in a lighter one", heavy / 2, 0, 0},
		{"once it is heavy again", manuscriptlog.MaxWeight, 1, subjectAnchors},
	} {
		o.Cut(text.Pinned, 0)
		o.Take(0, 0)
		o.Saved()
		o.Seal(manuscriptlog.Entry{Kind: manuscriptlog.Seal, Number: o.Unsealed(), Weight: step.weight})
		got := 0
		for i := range step.commenters {
			fit, _ := o.takeRoom(&Session{CommentOnly: true, Subject: fmt.Sprint(i)}, make([]text.Edit, 2000))
			got += fit
		}
		if got != step.want {
			t.Errorf("%s, %d commenters make %d late edits, and not %d", step.when, step.commenters, got, step.want)
		}
	}
}

// Each new owner counts the overdraft afresh. A commenter who has filled its room must not creep on into the writers' so.
func TestCommentersGetNoOverdraftInATextThatShowsAllItsWeight(t *testing.T) {
	if testing.Short() {
		t.Skip("it builds a text of 56 MiB")
	}
	doc := text.New()
	letters := strings.Repeat("x", text.MaxText)
	for i := range manuscriptlog.CommentersWeight/text.MaxText + 1 {
		stamp := text.Stamp{Era: 1, Replica: 1, Tick: uint32(1 + i*text.MaxText)}
		if err := doc.Apply(text.Edit{Stamp: stamp, Text: letters}); err != nil {
			t.Fatal(err)
		}
	}
	o, err := New(manuscriptlog.NewLedger(), manuscriptlog.Segment{}, nil, 1, newHost())
	if err != nil {
		t.Fatal(err)
	}
	o.Cut(text.Pinned, 0)
	o.Take(0, 0)
	o.Saved()
	o.Seal(manuscriptlog.Entry{Kind: manuscriptlog.Seal, Number: o.Unsealed(), Weight: manuscriptlog.Weigh(doc)})
	if fit, _ := o.takeRoom(&Session{CommentOnly: true}, make([]text.Edit, 2000)); fit > 0 {
		t.Errorf("at a weight of %d, a commenter makes %d late edits", o.ledger.Weight, fit)
	}
}

// Anybody can say that a deletion is to come.
func TestThePromiseOfADeletionGivesOnlySoMuchRoom(t *testing.T) {
	letter := []text.Edit{{Kind: text.Insert, Text: "x"}}
	d := newDesk(t, lateWeight)
	if fit, _ := d.takeRoom(&Session{clearing: 1}, letter); fit > 0 {
		t.Error("there is no limit to the weight")
	}

	d = newDesk(t, 0)
	account := limits.New(limits.Config{StoredMiB: 8}, limits.Host{
		Now: func() time.Duration { return 0 }, Met: func(limits.Limit) {}, Report: func(string, limits.Usage, func(limits.Usage, error)) {},
	}).Open("mallory", false)
	account.Store(9 << 20)
	if fit, _ := d.takeRoom(&Session{clearing: 1, Meter: &limits.Meter{Account: account}}, letter); fit > 0 {
		t.Error("there is no limit to the quota")
	}
}

// A filler pastes into a manuscript, of which it has only the ledger.
type filler struct{ *desk }

func newFiller(t *testing.T, bytes, weight uint64) filler {
	f := filler{newDesk(t, 0)}
	f.log(&manuscriptlog.Entry{Kind: manuscriptlog.Grant, ID: 1 << 60})
	f.Cut(text.Pinned, 0)
	f.seal(bytes, weight)
	return f
}

func (f filler) seal(bytes, weight uint64) {
	f.Take(0, 0)
	f.Saved()
	f.Seal(manuscriptlog.Entry{Kind: manuscriptlog.Seal, Number: f.Unsealed(), Weight: weight, LeastText: bytes})
}

var (
	paste   = text.Edit{Kind: text.Insert, Text: strings.Repeat("x", text.MaxText)}
	unpaste = text.Edit{Kind: text.Delete, Spans: []text.Span{{Len: text.MaxText}}}
)

// repeat logs some edits in turn, until it has pasted so many MiB or one is refused. It returns how many it has.
func (f filler) repeat(mib int, edits ...text.Edit) (int, *protocol.Refusal) {
	for pasted := 0; pasted < mib<<20; {
		for _, edit := range edits {
			edit.Stamp.Cut = f.ledger.Newest().Cut
			e := manuscriptlog.Entry{Kind: manuscriptlog.Edits, Edits: []text.Edit{edit}}
			if _, refusal := f.takeRoom(new(Session), e.Edits); refusal != nil {
				return pasted >> 20, refusal
			}
			f.log(&e)
			pasted += len(edit.Text)
		}
	}
	return mib, nil
}

func (f filler) expect(mib int, code protocol.Code, edits ...text.Edit) {
	f.t.Helper()
	if got, refusal := f.repeat(100, edits...); got != mib || refusal == nil || refusal.Code != code {
		f.t.Errorf("after %d MiB the answer is %v; expected %v after %d", got, refusal, code, mib)
	}
}

// Nothing has been deleted, so no cut could find room.
func TestATextThatIsTypedFullIsRefusedWithoutACut(t *testing.T) {
	newFiller(t, 0, 0).expect(64, protocol.TooLarge, paste)

	f := newFiller(t, 50<<20, 55<<20)
	f.repeat(10, paste)
	f.Cut(text.Pinned, 0) // which takes long
	if _, refusal := f.takeRoomForAll(new(Session), slices.Repeat([]text.Edit{paste}, 40<<20/text.MaxText)); refusal == nil || refusal.Code != protocol.TooLarge {
		t.Errorf("the answer to an import is %v", refusal)
	}
	f.expect(4, protocol.TooLarge, paste)
}

func TestChurnJustUnderTheLimitIsNeverRefused(t *testing.T) {
	f := newFiller(t, 63<<20, 63<<20)
	for range 3 {
		f.expect(9, protocol.AskAgain, paste, unpaste)
		f.Cut(text.Pinned, 0)
		f.expect(0, protocol.AskAgain, paste)
		f.seal(63<<20, 63<<20)
	}
}

func TestAFullTextGainsNoRoomWhileItIsWeighedAgain(t *testing.T) {
	f := newFiller(t, 1<<20, manuscriptlog.MaxWeight)
	f.Cut(text.Pinned, 0)
	f.expect(0, protocol.AskAgain, paste)
}

// The owner cannot tell that an insertion names nothing.
func TestInvalidInsertionsFillATextOnlyUntilItIsWeighed(t *testing.T) {
	f := newFiller(t, 60<<20, 60<<20)
	if f.expect(4, protocol.TooLarge, paste); !f.NeedsCut() {
		t.Fatal("no cut is asked for")
	}
	f.Cut(text.Pinned, 0)
	f.seal(60<<20, 60<<20)
	f.expect(4, protocol.TooLarge, paste)
}

func TestChurnJustUnderTheLimitWaitsForNoCut(t *testing.T) {
	knownbug.Open(t, "FM1", "must wait for a cut")
	if got, refusal := newFiller(t, 63<<20, 63<<20).repeat(20, paste, unpaste); refusal != nil {
		t.Errorf("after %d MiB the answer is %v", got, refusal)
	}
}
