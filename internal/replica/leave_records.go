package replica

import (
	"slices"
	"time"

	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/internal/wire"
)

// A laptop says again that it has left a manuscript whenever the service may have forgotten; see protocol.LeaveRecord.

const (
	maxLeaveRecords  = 1000             // of older ones, only the bookmarks are kept
	leaveRecordPause = 10 * time.Second // between asking for the epoch, and before it gives an answer up
)

// RepeatPause is the time between the records that a laptop sends though the epoch is the same; see repeatNext.
const RepeatPause = 10 * time.Minute

// A keptRecord is what a laptop keeps of one leaving.
type keptRecord struct {
	protocol.LeaveRecord
	bookmark *bookmark // only in the last record of a manuscript that followed edits

	// While a recovering service lacks the manuscript, or the access hook is down, it puts the record off: each time for twice
	// as long, up to RepeatPause.
	notBefore, putOff time.Duration
}

// leaveRecords are a laptop's records of what it has left.
type leaveRecords struct {
	records []keptRecord // oldest first, each with the epoch in which it was last answered
	changed bool         // since the host was last told to store them
	sealed  bool         // one's very bytes have, so they are stored at once

	epoch      uint64        // as the server last said on this connection, or 0
	cursor     int           // the record to look at next; one that gets no answer does not hold up the others
	sendAt     time.Duration // when to send the next
	answeredAt time.Duration // when a record last got an answer

	repeated uint64        // the laptop of the record that was last repeated
	repeatAt time.Duration // when to repeat another, or 0
}

// Departure returns what the laptop must remember once it has left. It is not ok before that, or if it never took a pin.
func (m *Manuscript) Departure(name string) (_ protocol.Departure, ok bool) {
	return protocol.Departure{Manuscript: name, Key: m.key, Ask: m.asks, At: m.state.Ledger.Place()}, m.phase == left && m.isWriter()
}

// LeaveRecords returns the laptop's records of the manuscripts that it has left. A host stores them with each removal, and whenever
// Ready says so.
func (r *Laptop) LeaveRecords() []byte {
	w := wire.Writer{wire.Version}
	w.Fixed(r.leaveRecords.repeated)
	for _, f := range r.leaveRecords.records {
		f.Write(&w)
		hasDesk := f.bookmark != nil && f.bookmark.desk != 0
		if w.Flags(f.bookmark != nil, hasDesk); f.bookmark != nil {
			f.bookmark.write(&w)
		}
		if hasDesk {
			w.Fixed(f.bookmark.desk)
		}
	}
	return w.Sum()
}

// AwaitsSeal reports whether the record of a leaving is about to be sealed and stored, and until when that holds if nothing
// happens. A host waits for that before it reports the leaving, since the laptop may then be closed, and only a record that was
// sealed while it had access counts as a writer's. Notes go one at a time, so the wait lasts while others are being answered.
func (r *Laptop) AwaitsSeal(laptop uint64, leftAt, now time.Duration) (until time.Duration, awaits bool) {
	f := &r.leaveRecords
	i := f.find(laptop)
	until = max(leftAt, f.answeredAt) + leaveRecordPause
	isUnanswered := i >= 0 && f.records[i].Epoch == 0 && f.records[i].putOff == 0
	return until, f.sealed || isUnanswered && now < until && r.Online()
}

// LoadLeaveRecords gives a new laptop what LeaveRecords has returned. If that is damaged, it is ignored, since no edit
// depends on it.
func (r *Laptop) LoadLeaveRecords(stored []byte) {
	reader := wire.Checked(stored)
	if reader.Version() != nil {
		return
	}
	r.leaveRecords.repeated = reader.Fixed()
	for reader.More() {
		n := keptRecord{LeaveRecord: protocol.ReadLeaveRecord(&reader)}
		var hasBookmark, hasDesk bool
		if reader.Flags(&hasBookmark, &hasDesk); hasBookmark {
			if n.bookmark = readBookmark(&reader); hasDesk {
				n.bookmark.desk = reader.Fixed()
			}
		}
		r.leaveRecords.records = append(r.leaveRecords.records, n)
	}
}

func (f *leaveRecords) find(laptop uint64) int {
	return slices.IndexFunc(f.records, func(n keptRecord) bool { return n.Laptop == laptop })
}

// bookmark returns a manuscript's, or nil.
func (f *leaveRecords) bookmark(name string) *bookmark {
	for _, n := range f.records {
		if n.bookmark.isFor(name) {
			return n.bookmark
		}
	}
	return nil
}

// add records a departure. Its bookmark, if it has one, takes the place of the manuscript's last.
func (f *leaveRecords) add(d protocol.Departure, b *bookmark) {
	if id := d.Key.ID(); f.find(id) < 0 {
		for i := range f.records {
			if b != nil && f.records[i].bookmark.isFor(d.Manuscript) {
				f.records[i].bookmark = nil
			}
		}
		f.records = append(f.records, keptRecord{LeaveRecord: protocol.LeaveRecord{Laptop: id, Body: d.Encode()}, bookmark: b})
		for i := range len(f.records) - maxLeaveRecords {
			f.records[i].Body = nil
		}
		f.records = slices.DeleteFunc(f.records, func(n keptRecord) bool { return len(n.Body) == 0 && n.bookmark == nil })
		f.sendAt = 0
	}
}

// nextDue returns the index of a record that has not been answered in this epoch, or -1.
func (f *leaveRecords) nextDue(now time.Duration) int {
	for n := range f.records {
		i := (f.cursor + n) % len(f.records)
		if next := &f.records[i]; f.epoch != 0 && next.Epoch != f.epoch && len(next.Body) > 0 && now >= next.notBefore {
			return i
		}
	}
	return -1
}

func (f *leaveRecords) receive(answer protocol.LeaveRecord, now time.Duration) {
	if answer.Epoch != f.epoch {
		f.epoch = answer.Epoch
		f.sendAt = 0
		for i := range f.records {
			f.records[i].notBefore, f.records[i].putOff = 0, 0
		}
	}
	i := f.find(answer.Laptop)
	if i < 0 {
		return
	}
	f.sendAt, f.answeredAt = 0, now
	if n := &f.records[i]; len(answer.Body) == 0 {
		n.putOff = min(max(2*n.putOff, leaveRecordPause), RepeatPause)
		n.notBefore = now + n.putOff
	} else {
		f.sealed = f.sealed || !slices.Equal(n.Body, answer.Body)
		n.Epoch, n.Body = answer.Epoch, slices.Clone(answer.Body)
		f.changed = true
	}
}

// repeatNext makes one record due again now and then, from the newest to the oldest and round again. A store can go back in
// time without anybody noticing, and so without a new epoch. That costs only pins, so there is no hurry.
func (f *leaveRecords) repeatNext(now time.Duration) {
	if f.repeatAt == 0 {
		f.repeatAt = now + RepeatPause
	}
	if now < f.repeatAt {
		return
	}
	i := f.find(f.repeated) - 1
	if i < 0 || len(f.records[i].Body) == 0 {
		i = len(f.records) - 1
	}
	f.records[i].Epoch, f.repeated, f.repeatAt = 0, f.records[i].Laptop, now+RepeatPause
}

// noteGivenUpKey leaves a manuscript under the key that its copy has given up, if there is one.
func (r *Laptop) noteGivenUpKey(d *openManuscript) {
	if d.givenUp != nil {
		d.givenUp.Manuscript = d.name
		r.leaveRecords.add(*d.givenUp, nil)
		d.givenUp, d.retryAt = nil, 0 // any refusal was of that key
		r.storeLeaveRecords()
	}
}

func (r *Laptop) storeLeaveRecords() {
	r.ready.LeaveRecords = r.LeaveRecords()
	r.leaveRecords.changed, r.leaveRecords.sealed = false, false
}

// sendLeaveRecord sends the next record that is due, or else asks now and then whether any is.
func (r *Laptop) sendLeaveRecord(now time.Duration) {
	f := &r.leaveRecords
	if f.sealed {
		r.storeLeaveRecords()
	}
	if len(f.records) == 0 || !r.Online() {
		return
	}
	if now >= f.sendAt {
		f.repeatNext(now)
		var next protocol.LeaveRecord
		i := f.nextDue(now)
		if i >= 0 {
			next = f.records[i].LeaveRecord
		}
		if wentRound := i < f.cursor; wentRound && f.changed {
			r.storeLeaveRecords()
		}
		f.cursor = i + 1
		f.sendAt = now + leaveRecordPause
		r.conn.Send(next.Frame())
	}
	r.due = min(r.due, f.sendAt)
}
