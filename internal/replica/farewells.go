package replica

import (
	"slices"
	"time"

	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/internal/wire"
)

// A laptop says again that it has left a manuscript whenever the service may have forgotten; see protocol.Farewell.

const (
	maxFarewells  = 1000             // of older ones, only the bookmarks are kept
	farewellPause = 10 * time.Second // between asking for the epoch, and before it gives an answer up
)

// RepeatPause is the time between the notes that a laptop sends though the epoch is the same; see repeatNext.
const RepeatPause = 10 * time.Minute

// A note is what a laptop keeps of one leaving.
type note struct {
	protocol.Farewell
	bookmark *bookmark // only in the last note of a manuscript that followed edits

	// While a recovering service lacks the manuscript, or the access hook is down, it puts the note off: each time for twice
	// as long, up to RepeatPause.
	notBefore, putOff time.Duration
}

// farewells are a laptop's notes of what it has left.
type farewells struct {
	notes   []note // oldest first, each with the epoch in which it was last answered
	changed bool   // since the host was last told to store them
	sealed  bool   // one's very bytes have, so they are stored at once

	epoch      uint64        // as the server last said on this connection, or 0
	cursor     int           // the note to look at next; one that gets no answer does not hold up the others
	sendAt     time.Duration // when to send the next
	answeredAt time.Duration // when a note last got an answer

	repeated uint64        // the laptop of the note that was last repeated
	repeatAt time.Duration // when to repeat another, or 0
}

// Departure returns what the laptop must remember once it has left. It is not ok before that, or if it never took a pin.
func (m *Manuscript) Departure(name string) (_ protocol.Departure, ok bool) {
	return protocol.Departure{Manuscript: name, Key: m.key, Ask: m.asks, At: m.state.Ledger.Place()}, m.phase == left && m.isWriter()
}

// Farewells returns the laptop's notes of the manuscripts that it has left. A host stores them with each removal, and whenever
// Ready says so.
func (r *Laptop) Farewells() []byte {
	w := wire.Writer{wire.Version}
	w.Fixed(r.farewells.repeated)
	for _, f := range r.farewells.notes {
		f.Write(&w)
		w.Flags(f.bookmark != nil)
		if f.bookmark != nil {
			f.bookmark.write(&w)
		}
	}
	return w.Sum()
}

// AwaitsSeal reports whether the note of a leaving is about to be sealed and stored, and until when that holds if nothing
// happens. A host waits for that before it reports the leaving, since the laptop may then be closed, and only a note that was
// sealed while it had access counts as a writer's. Notes go one at a time, so the wait lasts while others are being answered.
func (r *Laptop) AwaitsSeal(laptop uint64, leftAt, now time.Duration) (until time.Duration, awaits bool) {
	f := &r.farewells
	i := f.find(laptop)
	until = max(leftAt, f.answeredAt) + farewellPause
	isUnanswered := i >= 0 && f.notes[i].Epoch == 0 && f.notes[i].putOff == 0
	return until, f.sealed || isUnanswered && now < until && r.conn.Online() && !r.conn.ignoresFarewells()
}

// LoadFarewells gives a new laptop what Farewells has returned. If that is damaged, it is ignored, since no edit
// depends on it.
func (r *Laptop) LoadFarewells(stored []byte) {
	reader := wire.Checked(stored)
	if reader.Version() != nil {
		return
	}
	r.farewells.repeated = reader.Fixed()
	for reader.More() {
		n := note{Farewell: protocol.ReadFarewell(&reader)}
		var hasBookmark bool
		if reader.Flags(&hasBookmark); hasBookmark {
			n.bookmark = readBookmark(&reader)
		}
		r.farewells.notes = append(r.farewells.notes, n)
	}
}

func (f *farewells) find(laptop uint64) int {
	return slices.IndexFunc(f.notes, func(n note) bool { return n.Laptop == laptop })
}

// bookmark returns a manuscript's, or nil.
func (f *farewells) bookmark(name string) *bookmark {
	for _, n := range f.notes {
		if n.bookmark.isFor(name) {
			return n.bookmark
		}
	}
	return nil
}

// add notes a departure. Its bookmark, if it has one, takes the place of the manuscript's last.
func (f *farewells) add(d protocol.Departure, b *bookmark) {
	if id := d.Key.ID(); f.find(id) < 0 {
		for i := range f.notes {
			if b != nil && f.notes[i].bookmark.isFor(d.Manuscript) {
				f.notes[i].bookmark = nil
			}
		}
		f.notes = append(f.notes, note{Farewell: protocol.Farewell{Laptop: id, Note: d.Note()}, bookmark: b})
		for i := range len(f.notes) - maxFarewells {
			f.notes[i].Note = nil
		}
		f.notes = slices.DeleteFunc(f.notes, func(n note) bool { return len(n.Note) == 0 && n.bookmark == nil })
		f.sendAt = 0
	}
}

// nextDue returns the index of a note that has not been answered in this epoch, or -1.
func (f *farewells) nextDue(now time.Duration) int {
	for n := range f.notes {
		i := (f.cursor + n) % len(f.notes)
		if next := &f.notes[i]; f.epoch != 0 && next.Epoch != f.epoch && len(next.Note) > 0 && now >= next.notBefore {
			return i
		}
	}
	return -1
}

func (f *farewells) receive(answer protocol.Farewell, now time.Duration) {
	if answer.Epoch != f.epoch {
		f.epoch = answer.Epoch
		f.sendAt = 0
		for i := range f.notes {
			f.notes[i].notBefore, f.notes[i].putOff = 0, 0
		}
	}
	i := f.find(answer.Laptop)
	if i < 0 {
		return
	}
	f.sendAt, f.answeredAt = 0, now
	if n := &f.notes[i]; len(answer.Note) == 0 {
		n.putOff = min(max(2*n.putOff, farewellPause), RepeatPause)
		n.notBefore = now + n.putOff
	} else {
		f.sealed = f.sealed || !slices.Equal(n.Note, answer.Note)
		n.Epoch, n.Note = answer.Epoch, slices.Clone(answer.Note)
		f.changed = true
	}
}

// repeatNext makes one note due again now and then, from the newest to the oldest and round again. A store can go back in
// time without anybody noticing, and so without a new epoch. That costs only pins, so there is no hurry.
func (f *farewells) repeatNext(now time.Duration) {
	if f.repeatAt == 0 {
		f.repeatAt = now + RepeatPause
	}
	if now < f.repeatAt {
		return
	}
	i := f.find(f.repeated) - 1
	if i < 0 || len(f.notes[i].Note) == 0 {
		i = len(f.notes) - 1
	}
	f.notes[i].Epoch, f.repeated, f.repeatAt = 0, f.notes[i].Laptop, now+RepeatPause
}

// noteGivenUpKey leaves a manuscript under the key that its copy has given up, if there is one.
func (r *Laptop) noteGivenUpKey(d *openManuscript) {
	if d.givenUp != nil {
		d.givenUp.Manuscript = d.name
		r.farewells.add(*d.givenUp, nil)
		d.givenUp = nil
		r.storeFarewells()
	}
}

func (r *Laptop) storeFarewells() {
	r.ready.Farewells = r.Farewells()
	r.farewells.changed, r.farewells.sealed = false, false
}

// sayFarewell sends the next note that is due, or else asks now and then whether any is.
func (r *Laptop) sayFarewell(now time.Duration) {
	f := &r.farewells
	if f.sealed {
		r.storeFarewells()
	}
	if len(f.notes) == 0 || !r.conn.Online() {
		return
	}
	if now >= f.sendAt {
		f.repeatNext(now)
		var next protocol.Farewell
		i := f.nextDue(now)
		if i >= 0 {
			next = f.notes[i].Farewell
		}
		if wentRound := i < f.cursor; wentRound && f.changed {
			r.storeFarewells()
		}
		f.cursor = i + 1
		f.sendAt = now + farewellPause
		r.conn.Send(next.Frame(protocol.FramePing))
	}
	r.due = min(r.due, f.sendAt)
}
