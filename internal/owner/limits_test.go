package owner

import (
	"testing"
	"time"

	"github.com/stetsync/stet/internal/limits"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/text"
)

// The weights of a book of 600,000 characters: with the few marks that one usually keeps, and with 250,000 that all show.
const (
	usualBook    = 1 << 20
	heaviestBook = 25 << 20
)

// A desk is an owner with the default limits, on a simulated clock.
type desk struct {
	*Owner
	t        *testing.T
	accounts *limits.Accounts
	now      time.Duration
	hear     func(msg []byte) // is told each message, whoever gets it
	delayed  int              // times that a limit was met
}

type deskLaptops struct{ *desk }

func (d deskLaptops) Send(_ *Session, msg []byte)             { d.hear(msg) }
func (d deskLaptops) SendPart(_ *Session, part protocol.Part) { d.hear(part.Encode()) }
func (d deskLaptops) SetFollowing(*Session, bool)             {}
func (d deskLaptops) SendToFollowers(msg []byte, _ *Session)  { d.hear(msg) }

func newHost() *Host { return &Host{BackupPoints: new(manuscriptlog.BackupPoints)} }

func newDesk(t *testing.T, weight uint64) *desk {
	d := &desk{t: t}
	d.Owner, _ = New(manuscriptlog.NewLedger(), manuscriptlog.Segment{}, nil, 1, newHost())
	d.ledger.Weight, d.host.Laptops = weight, deskLaptops{d}
	d.hear = func(msg []byte) {
		if refusal := protocol.DecodeRefusal(msg); refusal != nil {
			t.Fatal(refusal)
		}
	}
	d.accounts = limits.New(limits.Config{}, limits.Host{
		Now: func() time.Duration { return d.now }, Met: func(limits.Limit) { d.delayed++ },
	})
	return d
}

// pass lets time go by, with a commit every 50 ms.
func (d *desk) pass(duration time.Duration) {
	for end := d.now + duration; d.now < end; d.now += 50 * time.Millisecond {
		d.resume()
		d.Take(1<<20, 0)
		d.Saved()
	}
}

type writer struct {
	*desk
	session *Session
	replica uint64
	sent    uint64 // items
	last    text.Stamp
}

func (d *desk) join(subject string) *writer {
	var key protocol.Key
	copy(key[:], subject)
	meter := &limits.Meter{Account: d.accounts.Open(subject, false), Manuscript: new(limits.Bucket)}
	w := &writer{desk: d, session: &Session{Write: true, Subject: subject, Meter: meter}, replica: protocol.ReplicaID(key.ID(), 0)}
	d.Receive(w.session, protocol.Hello{Key: key}.Encode())
	d.Receive(w.session, protocol.Ask{Number: 1, Write: true, Holds: manuscriptlog.NoCut}.Encode())
	d.pass(time.Second)
	w.push(manuscriptlog.Entry{Kind: manuscriptlog.Confirm})
	d.pass(time.Second)
	return w
}

func (w *writer) push(e manuscriptlog.Entry) {
	e.Replica = w.replica
	push := protocol.Push{At: w.ledger.Place(), Number: w.sent + 1, Starts: w.sent == 0, Entry: e}
	w.Receive(w.session, push.Encode())
	w.sent += uint64(e.Items())
}

// send pushes some edits as one entry.
func (w *writer) send(edits ...text.Edit) {
	for i := range edits {
		edits[i].Stamp = text.NextStamp(0, w.replica, w.last, w.last)
		w.last = edits[i].LastStamp()
	}
	w.push(manuscriptlog.Entry{Edits: edits})
}

func (w *writer) unsaved() int { return int(w.sent - w.ledger.Member(w.session.id).Count) }

func (w *writer) keystroke() text.Edit { return text.Edit{Kind: text.Insert, Text: "x"} }

// bold is a mark from the writer's first character to its second.
func (w *writer) bold() text.Edit {
	first := text.Name{Stamp: text.NextStamp(0, w.replica, text.Stamp{}, text.Stamp{})}
	return text.Edit{Kind: text.Mark, At: first, End: first.Plus(1), Key: text.Key{Type: "bold"}, Value: "true"}
}

func TestAFastWriterInAFullSizeBookMeetsNoLimit(t *testing.T) {
	w := newDesk(t, usualBook).join("ann")
	for i := range 20 * 600 { // 20 edits a second for ten minutes, one in ten a mark
		if i%10 == 9 {
			w.send(w.bold())
		} else {
			w.send(w.keystroke())
		}
		w.pass(50 * time.Millisecond)
	}
	if w.delayed > 0 {
		t.Errorf("it was delayed %d times", w.delayed)
	}
}

func TestAWeeksBacklogUnderAnOldCutMeetsNoLimit(t *testing.T) {
	w := newDesk(t, usualBook).join("ann")
	w.Cut(text.Pinned, 0)
	for range 50 { // 100,000 edits
		edits := make([]text.Edit, 2000)
		for i := range edits {
			if edits[i] = w.keystroke(); i%30 == 29 {
				edits[i] = w.bold()
			}
		}
		w.send(edits...)
		w.pass(50 * time.Millisecond)
	}
	if w.delayed > 0 || w.unsaved() > 0 {
		t.Errorf("it was delayed %d times, and %d edits wait", w.delayed, w.unsaved())
	}
}

func TestFormattingTheHeaviestBookWithoutPauseIsDelayedBySecondsAndDelaysNobodyElse(t *testing.T) {
	const perSecond = 5
	d := newDesk(t, heaviestBook)
	ann, ben := d.join("ann"), d.join("ben")
	ann.send(ann.keystroke(), ann.keystroke())
	for range perSecond * 600 {
		ann.send(ann.bold())
		ben.send(ben.keystroke())
		d.pass(time.Second / perSecond)
		if ann.unsaved() > 3*perSecond || ben.unsaved() > 0 {
			t.Fatalf("after %v, %d of Ann's edits wait, and %d of Ben's", d.now, ann.unsaved(), ben.unsaved())
		}
	}
	if d.pass(3 * time.Second); d.delayed == 0 || ann.unsaved() > 0 {
		t.Errorf("she was delayed %d times, and %d edits still wait", d.delayed, ann.unsaved())
	}
}

// A laptop that is slowed for long needs another thaw, and so would never save.
func TestOneThawOfAHugeBookSlowsNoLaptop(t *testing.T) {
	w := newDesk(t, heaviestBook).join("cy")
	w.pass(time.Minute)
	thawed := manuscriptlog.Thawed{StoredLog: manuscriptlog.StoredLog{Snapshot: make([]byte, 15<<20)}}
	thawed.Base = w.ledger.Index
	thaw := func() bool {
		w.needStoredLog = []*Session{w.session}
		w.takeThawed([]manuscriptlog.Thawed{thawed}, protocol.MAC{})
		return w.session.Meter.Slowed()
	}
	if first, second := thaw(), thaw(); first || !second {
		t.Errorf("it is slowed after one thaw: %v, and after two: %v", first, second)
	}
}
