package owner

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/limits"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/text"
)

// refusals has a desk collect their codes.
func (d *desk) refusals() *[]protocol.Code {
	codes := new([]protocol.Code)
	d.hear = func(msg []byte) {
		if refusal := protocol.DecodeRefusal(msg); refusal != nil {
			*codes = append(*codes, refusal.Code)
		}
	}
	return codes
}

func (w *writer) sendPart(offset, total int) {
	w.Receive(w.session, protocol.PushPart{Part: protocol.Part{Ask: 1, Offset: offset, Total: total, Data: make([]byte, protocol.PieceBytes)}}.Encode())
	w.pass(50 * time.Millisecond)
}

func TestAWriterCannotHoldMemoryWithAPushThatNeverEnds(t *testing.T) {
	t.Parallel()
	for name, end := range map[string]func(*writer){
		"it stalls":   func(w *writer) { w.DropStalled(); w.DropStalled() },
		"it hangs up": func(w *writer) { w.Close(w.session) },
		"it repeats a part": func(w *writer) {
			for range 2 {
				w.sendPart(0, protocol.MaxWhole)
				w.DropStalled()
			}
		},
	} {
		d := newDesk(t, 0)
		w := d.join("mallory")
		w.session.Outside = true
		codes := d.refusals()
		held := func() int64 { return w.session.Meter.Account.Count(limits.Pushes, 0) }
		if w.sendPart(0, protocol.MaxWhole+1); !slices.Equal(*codes, []protocol.Code{protocol.TooLarge}) || held() != 0 {
			t.Fatalf("a push over the bound gets %v, and holds %d bytes", *codes, held())
		}
		for i := range 10 {
			w.sendPart(i*protocol.PieceBytes, protocol.MaxWhole)
		}
		if held() != 10*protocol.PieceBytes {
			t.Fatalf("its subject is charged for %d bytes", held())
		}
		if end(w); held() != 0 || len(d.pushing) != 0 {
			t.Errorf("once %s, it still holds %d bytes", name, held())
		}
	}
}

func TestOnlyTheAPIsLaptopMayLogAReceipt(t *testing.T) {
	t.Parallel()
	for _, outside := range []bool{false, true} {
		d := newDesk(t, 0)
		w := d.join("ann")
		w.session.Outside = outside
		codes := d.refusals()
		e := manuscriptlog.Entry{Kind: manuscriptlog.Confirm, Replica: w.replica, Receipts: []manuscriptlog.Receipt{{Laptop: w.session.id}}}
		w.Receive(w.session, (&protocol.Push{At: d.ledger.Place(), Number: 2, Whole: true, Entry: e}).Encode())
		d.pass(time.Second)
		if logged := d.ledger.Imports == 1; logged == outside || (len(*codes) > 0) != outside {
			t.Errorf("from outside: %v; logged: %v; refusals: %v", outside, logged, *codes)
		}
	}
}

func TestAWholePushGetsRoomForAllOfItsEditsOrNone(t *testing.T) {
	t.Parallel()
	page := text.Edit{Kind: text.Insert, Text: strings.Repeat("x", text.MaxText)}
	deletion, twoMiB := text.Edit{Kind: text.Delete}, slices.Repeat([]text.Edit{page}, 64)
	const full = manuscriptlog.MaxWeight
	for name, c := range map[string]struct {
		weight, window uint64
		edits          []text.Edit
		refusal        protocol.Code
	}{
		"it fits":                          {full / 2, 0, twoMiB, 0},
		"only its start would fit":         {full - 1<<20, 0, twoMiB, protocol.TooLarge},
		"a cut may make room":              {full / 2, full / 2, twoMiB, protocol.AskAgain},
		"it is short, and the book full":   {full, 0, []text.Edit{page, page}, protocol.TooLarge},
		"it makes room before it adds any": {full, 0, []text.Edit{deletion, page}, 0},
	} {
		d := newDesk(t, c.weight)
		d.ledger.Window.Weight = c.window
		fit, refusal := d.takeRoomForAll(&Session{}, c.edits)
		if c.refusal == 0 && (refusal != nil || fit != len(c.edits)) || c.refusal != 0 && (fit != 0 || refusal == nil || refusal.Code != c.refusal) {
			t.Errorf("%s: %d edits fit, with the refusal %v", name, fit, refusal)
		}
	}
}
