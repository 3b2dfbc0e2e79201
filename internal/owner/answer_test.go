package owner

import (
	"strings"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/limits"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/text"
)

// A laptop that waits for room is answered the next time that the file is lent. By then the file may start at a cut that
// comes after the laptop's place, while the entries in memory still reach back to it.
func TestALaptopThatWaitedForRoomAcrossACutMissesNoEntry(t *testing.T) {
	d := newDesk(t, 0)
	ann := d.join("ann")
	left := d.ledger.Place()
	for range 4 {
		ann.send(text.Edit{Kind: text.Insert, Text: strings.Repeat("long ", protocol.LongAnswer/16)})
	}
	d.pass(time.Second)
	d.Cut(text.Pinned, 0)
	d.pass(time.Second)
	ann.send(ann.keystroke())
	d.pass(time.Second)
	file, _, _, err := manuscriptlog.StoredLog{Segments: []manuscriptlog.Segment{d.Tail(0)}}.Compact(d.ledger.Checkpoint)
	if err != nil || file.Base <= left.Index || file.Last() == file.Base {
		t.Fatalf("the file has entries %d to %d, and the laptop left at %d (%v)", file.Base, file.Last(), left.Index, err)
	}

	ask := func(key byte) *Session {
		meter := &limits.Meter{Account: d.accounts.Open("guests", false), Manuscript: new(limits.Bucket)}
		s := &Session{Subject: "guests", Meter: meter}
		d.Receive(s, protocol.Hello{Key: protocol.Key{key}}.Encode())
		d.Receive(s, protocol.Ask{Number: 1, At: left, Holds: manuscriptlog.NoCut}.Encode())
		d.pass(time.Second)
		return s
	}
	slow := ask(1)
	d.answerBytes += maxAnswerBytes // in place of so many more that read slowly
	waiting := ask(2)
	if waiting.answer != nil {
		t.Fatal("the second laptop did not have to wait")
	}
	d.Close(slow)
	d.lend(file)

	answer, err := protocol.DecodeAnswer(waiting.answer.slice(0, waiting.answer.size()))
	if err == nil {
		err = answer.StoredLog.Each(left.Index, d.saved, func(*manuscriptlog.Entry) error { return nil })
	}
	if err != nil || !answer.ByLog {
		t.Errorf("the answer does not go on from the laptop's place: %v", err)
	}
}
