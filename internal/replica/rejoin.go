package replica

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/internal/wire"
	"github.com/stetsync/stet/text"
)

// A laptop that has left a manuscript has no copy of it. If it opens it again after a restore, the service may lack the
// laptop's own edits until a co-editor brings them back. So the laptop keeps a bookmark, and puts its first sync off while
// that may yet happen. It is no refusal: the user can type, as before any first sync, and whoever waits for the sync waits on.

// recheckAfter is how often such a laptop asks again, since a recovery's end is logged only with the next entry.
const recheckAfter = 30 * time.Second

// A bookmark says where a laptop left a manuscript that it had edited. It never changes.
type bookmark struct {
	laptop uint64 // the id under which it left
	name   uint64 // see hashName
	place  manuscriptlog.Place
	last   text.Stamp // of its last edit
	desk   uint64     // the half of its key that its remarks name, or 0 if release 1.2 has left; see protocol.Key.Desk
	others []coEditor // who may have those on a disk, as no import does
}

type coEditor struct{ id, lastAsk uint64 }

// hashName lets a laptop recognise a manuscript whose name it no longer keeps.
func hashName(laptop uint64, name string) uint64 {
	sum := sha256.Sum256(append(binary.LittleEndian.AppendUint64(nil, laptop), name...))
	return binary.LittleEndian.Uint64(sum[:])
}

func (b *bookmark) isFor(name string) bool { return b != nil && b.name == hashName(b.laptop, name) }

// newBookmark is for a laptop that has left. It returns nil if that made no edit, or the manuscript was deleted.
func (m *Manuscript) newBookmark(name string) *bookmark {
	ledger := m.state.Ledger
	row := ledger.Member(m.id)
	if row.Last == (text.Stamp{}) || m.refusal != nil {
		return nil
	}
	b := &bookmark{laptop: m.id, name: hashName(m.id, name), place: ledger.Place(), last: row.Last, desk: binary.LittleEndian.Uint64(m.key[:])}
	for i := range ledger.Members {
		if other := &ledger.Members[i]; other.IsLaptop() && !other.IsImporter() && !other.Gone() {
			b.others = append(b.others, coEditor{other.ID, other.Ask})
		}
	}
	return b
}

func (b *bookmark) write(w *wire.Writer) {
	w.Fixed(b.laptop)
	w.Fixed(b.name)
	b.place.Write(w)
	w.Uint(uint64(b.last.Cut))
	w.Uint(uint64(b.last.Era))
	w.Fixed(b.last.Replica)
	w.Uint(uint64(b.last.Tick))
	w.Int(len(b.others))
	for _, other := range b.others {
		w.Fixed(other.id)
		w.Uint(other.lastAsk)
	}
}

func readBookmark(r *wire.Reader) *bookmark {
	b := &bookmark{laptop: r.Fixed(), name: r.Fixed(), place: manuscriptlog.ReadPlace(r)}
	b.last = text.Stamp{Cut: r.Uint32(), Era: r.Uint32(), Replica: r.Fixed(), Tick: r.Uint32()}
	for range r.Upto(uint64(len(r.Rest))) {
		b.others = append(b.others, coEditor{r.Fixed(), r.Uint()})
	}
	return b
}

// returnTo gives a manuscript the bookmark of an earlier copy, if there is one. If it is new, it takes up that one's desk.
func (m *Manuscript) returnTo(b *bookmark) {
	if m.bookmark = b; b != nil && b.desk != 0 && m.starts == 1 {
		binary.LittleEndian.PutUint64(m.key[:], b.desk)
		m.id = m.key.ID()
		m.useWriter(m.nonce)
	}
}

// mayComeBack reports whether a log lacks the laptop's edits, and a co-editor who may have them is still away.
func (b *bookmark) mayComeBack(l *manuscriptlog.Ledger) bool {
	if l.Erasures > b.place.Erasures || l.Descends(b.place) || l.Member(b.laptop).Last == b.last {
		return false
	}
	// An ask is logged only once its laptop has offered what it has. A co-editor without a row joined after the backup.
	return slices.ContainsFunc(b.others, func(other coEditor) bool {
		row := l.Member(other.id)
		released := row.Ask > 0 && row.Gone()
		return row.Ask <= other.lastAsk && !released
	})
}

// rejoins reports whether the laptop has yet to sync a manuscript that it had edited and left.
func (m *Manuscript) rejoins() bool { return m.bookmark != nil && m.state.Ledger.Index == 0 }

// awaitsOwnEdits reports whether the laptop must put off its first sync with a recovering log. It does not if it is leaving
// again, and has typed nothing.
func (m *Manuscript) awaitsOwnEdits(l *manuscriptlog.Ledger) bool {
	reads := m.membership == staying || m.outbox.edits > 0
	return m.rejoins() && reads && m.bookmark.mayComeBack(l)
}

// watch takes entries while the laptop waits. Once it cannot follow them, or they end the wait, it asks again.
func (m *Manuscript) watch(entries protocol.Entries) {
	l, segment := m.watched, entries.Segment
	if segment.Last <= l.Index {
		return
	}
	apply := func(_ uint64, e *manuscriptlog.Entry) error { return l.Apply(e) }
	if segment.After != l.Index || segment.Each(l.Index, apply) != nil || !l.Recovery.Open || !m.awaitsOwnEdits(l) {
		m.enter(mustAsk)
	}
}

// recheckIfDue makes a waiting manuscript ask again now and then.
func (d *openManuscript) recheckIfDue(now time.Duration) {
	switch {
	case d.phase != watching:
		d.recheckAt = 0
	case d.recheckAt == 0:
		d.recheckAt = now + recheckAfter
	case now >= d.recheckAt:
		d.recheckAt = 0
		d.enter(mustAsk)
	}
}
