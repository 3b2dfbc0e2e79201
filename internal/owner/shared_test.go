package owner

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/limits"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/text"
)

// opens connects a reader that holds nothing, and leaves its answer unread.
func (d *desk) opens(subject string) *Session {
	s := &Session{Subject: subject, Meter: &limits.Meter{Account: d.accounts.Open(subject, false), Manuscript: new(limits.Bucket)}}
	d.Receive(s, protocol.Hello{Key: protocol.Key{9}}.Encode())
	d.Receive(s, protocol.Ask{Number: 1, Holds: manuscriptlog.NoCut}.Encode())
	return s
}

// download acknowledges each part that a session is sent, and returns its answer.
func (d *desk) download(s *Session) protocol.Answer {
	got := slices.Clone(s.answer.slice(0, s.answerSent))
	d.hear = func(msg []byte) {
		if part, err := protocol.DecodePart(msg); err == nil && part.Offset == len(got) {
			got = append(got, part.Data...)
		}
	}
	for s.answer != nil {
		d.Receive(s, protocol.More{Ask: 1, Received: len(got)}.Encode())
	}
	answer, err := protocol.DecodeAnswer(got)
	if err != nil {
		d.t.Fatal(err)
	}
	return answer
}

// write has a writer type so many bytes.
func (w *writer) write(bytes int) {
	for range bytes / 10_000 {
		w.send(text.Edit{Kind: text.Insert, Text: strings.Repeat("x", 10_000)})
		w.pass(time.Second)
	}
}

func TestACrowdsAnswersAreHeldOnce(t *testing.T) {
	t.Parallel()
	const book, readers = 1_000_000, 100
	d := newDesk(t, 0)
	ann := d.join("ann")
	ann.write(book)
	var crowd []*Session
	var logs [][]byte // as each reader should get it
	for i := range readers {
		ann.send(ann.keystroke())
		crowd = append(crowd, d.opens(fmt.Sprint("reader", i)))
		d.pass(time.Second)
		logs = append(logs, d.Tail(0).Data)
	}
	for i, s := range crowd { // the first pays, and so each that is left may come to
		charged := 0
		for _, each := range crowd {
			charged += int(each.Meter.Account.Count(limits.Answers, 0))
		}
		if min(d.answerBytes, charged) < book || max(d.answerBytes, charged) > 2*book {
			t.Fatalf("%d readers of %d bytes: the owner holds %d, and the meters count %d", readers-i, book, d.answerBytes, charged)
		}
		var log []byte
		answer := d.download(s).StoredLog
		for _, segment := range answer.Segments {
			log = append(log, segment.Data...)
		}
		if _, err := answer.LedgerAt(answer.Last()); err != nil || !slices.Equal(log, logs[i]) || !s.following {
			t.Fatalf("reader %d has %d bytes of the log, and not %d, or does not follow (%v)", i, len(log), len(logs[i]), err)
		}
		if left := s.Meter.Account.Count(limits.Answers, 0); left != 0 {
			t.Fatalf("reader %d is still charged %d bytes", i, left)
		}
	}
	if d.answerBytes != 0 || len(d.bodies)+len(d.longAnswers)+len(d.answering) > 0 {
		t.Errorf("%d bytes are still held, in %d bodies", d.answerBytes, len(d.bodies))
	}
}

// A stored snapshot, a shortcut and a thawed one may all be of one index.
func TestAnswersWithOtherSnapshotsShareNothing(t *testing.T) {
	t.Parallel()
	d := newDesk(t, 0)
	for _, letter := range []string{"a", "b"} {
		s, snapshot := new(Session), []byte(strings.Repeat(letter, 2*protocol.LongAnswer))
		if err := d.holdAnswer(s, protocol.Answer{StoredLog: manuscriptlog.StoredLog{Snapshot: snapshot}}); err != nil {
			t.Fatal(err)
		}
		if got, err := protocol.DecodeAnswer(s.answer.slice(0, s.answer.size())); err != nil || !slices.Equal(got.StoredLog.Snapshot, snapshot) {
			t.Errorf("the answer has another snapshot than %q (%v)", letter, err)
		}
	}
}

func TestACrowdSharesOneWindow(t *testing.T) {
	t.Parallel()
	const readers = 400
	d := newDesk(t, 0)
	d.join("ann").write(2 * protocol.PartWindow)
	var crowd []*Session
	for i := range readers {
		crowd = append(crowd, d.opens(fmt.Sprint("reader", i)))
	}
	d.pass(time.Second)
	sent := 0
	for _, s := range crowd {
		d.Receive(s, protocol.More{Ask: 1, Received: firstPartBytes}.Encode())
		if sent += s.answerSent - firstPartBytes; s.answerSent < leastWindowBytes {
			t.Fatalf("a reader has been sent only %d bytes", s.answerSent)
		}
	}
	if sent > allWindowsBytes {
		t.Errorf("%d MiB are on their way", sent>>20)
	}
}
