package manuscriptlog

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	"github.com/stetsync/stet/text"
)

// LeaversID returns the id of the member that keeps a cut for the laptops that have left under it, until the next backup.
func LeaversID(cut uint32) uint64 { return 1<<32 + uint64(cut) }

// IsLaptop reports whether the member is not one of the service's own. A laptop's id is a hash of 64 bits.
func (m *Member) IsLaptop() bool { return m.ID >= 1<<33 }

// A Member is a laptop that may edit.
//
// It pins at most two cuts. The service cannot know when a laptop stops writing under a cut, so moving on takes two
// steps. The service grants the new cut. The laptop confirms it in its stream, behind all its edits under the old one,
// and only that releases the old one:
//
//	entry                     Held     Granted
//	Grant of cut 4            NoCut    4
//	Confirm 4                 4        NoCut
//	Edits under cut 4         4        NoCut
//	Cut 5, granted to it      4        5          the laptop goes offline before it hears of this
//	Cut 6, Cut 7              4        5          these keep cuts 4 and 5
//	Grant of cut 7            4        7          it is back, and has asked; it never took cut 5
//	Edits under cut 4         4        7          what it wrote meanwhile
//	Confirm 7                 7        NoCut      the next cut drops what was kept for cut 4
type Member struct {
	ID      uint64
	Name    string     // see MemberName
	Held    uint32     // the cut that it has confirmed, or NoCut; all its edits must be under this one
	Granted uint32     // a newer one that it has not yet confirmed, or NoCut
	Seen    uint64     // when it was last granted a cut, in Unix seconds
	Expiry  uint32     // its pins may be released so many seconds after Seen; 0 for never. An edit sets it to 0.
	Count   uint64     // how many items of its stream are logged; the log takes only item Count+1 next
	Last    text.Stamp // the last stamp that it used
	Ask     uint64     // the number of its last ask; an ask that was delayed behind a later one is refused

	releasedUnder uint32       // the newest cut when its pins were last released
	writers       []writer     // the last few, oldest first
	countsAtCuts  []countAtCut // at each cut since the one that it holds, where its Count had changed; see WindowOf
}

// A writer is one run of a laptop's program. It starts only once all that its predecessor wrote is logged.
type writer struct {
	replica, first uint64 // its id, and the first number in the stream that it wrote
	sum            uint32 // of its edits; see addToSum
}

// A countAtCut says how many items of a member's stream were logged before a cut.
type countAtCut struct {
	cut   uint32
	count uint64
}

// MemberName returns "ann/desk" for a token's subject and a laptop's own name, or just "ann" if the laptop adds nothing.
// The last slash always ends the subject, so no laptop can name itself into another. A long subject is cut short, and
// ends in a hash that tells it from others which start alike.
func MemberName(subject, laptop string) string {
	const longestSubject = MaxName - 12
	if laptop == subject {
		laptop = ""
	}
	if len(subject) > longestSubject {
		sum := sha256.Sum256([]byte(subject))
		end := fmt.Sprintf("…%x", sum[:8])
		subject = strings.ToValidUTF8(subject[:longestSubject-len(end)], "") + end
	}
	if laptop == "" && !strings.Contains(subject, "/") {
		return subject
	}
	return subject + "/" + strings.ReplaceAll(laptop, "/", "-")
}

// SubjectOf returns the subject in what MemberName has returned.
func SubjectOf(name string) string {
	if i := strings.LastIndexByte(name, '/'); i >= 0 {
		return name[:i]
	}
	return name
}

// Subject returns whose laptop the member is.
func (m *Member) Subject() string { return SubjectOf(m.Name) }

// AsksPerStart is how many numbers for its asks each start of a laptop has.
const AsksPerStart = 1 << 24

// Gone reports whether the member holds no pin.
func (m *Member) Gone() bool { return m.Held == NoCut && m.Granted == NoCut }

// Pins reports whether the member holds a cut, confirmed or not.
func (m *Member) Pins(cut uint32) bool { return cut != NoCut && (m.Held == cut || m.Granted == cut) }

// Writer returns the replica that wrote the given item of the stream, or 0 if that is not logged or not remembered.
func (m *Member) Writer(number uint64) uint64 {
	for _, w := range slices.Backward(m.writers) {
		if w.first <= number && number <= m.Count {
			return w.replica
		}
	}
	return 0
}

// LastWriter returns the replica that wrote the stream's last item, or 0 if there is none.
func (m *Member) LastWriter() uint64 { return m.Writer(m.Count) }

// OldestWriter returns the oldest writer that is remembered and the number of its first item, or zeros.
func (m *Member) OldestWriter() (replica, first uint64) {
	if len(m.writers) == 0 {
		return 0, 0
	}
	return m.writers[0].replica, m.writers[0].first
}

// Extend counts an entry of the member's stream.
func (m *Member) Extend(e *Entry) {
	if len(m.writers) == 0 || m.LastWriter() != e.Replica {
		m.writers = lastOf(append(m.writers, writer{replica: e.Replica, first: m.Count + 1}), KeptWriters)
	}
	m.Count += uint64(e.Items())
	if len(e.Edits) > 0 {
		w := &m.writers[len(m.writers)-1]
		w.sum = addToSum(w.sum, e.Edits...)
		m.Last = e.Edits[len(e.Edits)-1].LastStamp()
	}
}

// Continues reports whether this member's stream certainly starts with an earlier version of it. That can be told only
// if the earlier one's last writer is remembered here, and has made no edit since. A writer starts only after all of its
// predecessor's items are logged, so if that one writer matches, so do all before it.
func (m *Member) Continues(earlier *Member) bool {
	if len(earlier.writers) == 0 {
		return true
	}
	last := earlier.writers[len(earlier.writers)-1]
	return slices.Contains(m.writers, last) && m.Writer(earlier.Count) == last.replica
}

// Clone returns a copy that shares nothing.
func (m *Member) Clone() *Member {
	c := *m
	c.writers = slices.Clone(m.writers)
	c.countsAtCuts = slices.Clone(m.countsAtCuts)
	return &c
}

// Find returns a laptop's index in Members, or -1.
func (l *Ledger) Find(id uint64) int {
	for i := range l.Members {
		if l.Members[i].ID == id {
			return i
		}
	}
	return -1
}

// HasAllRows reports whether the ledger is too short to have forgotten any member.
func (l *Ledger) HasAllRows() bool { return len(l.Members) < keptGone }

// NeverHad reports whether it is certain that a laptop has never had a row.
func (l *Ledger) NeverHad(id uint64) bool { return l.HasAllRows() && l.Find(id) < 0 }

// AnotherHasUsed reports whether a replica id is among those that are remembered of any laptop but the given one.
func (l *Ledger) AnotherHasUsed(replica, laptop uint64) bool {
	for i := range l.Members {
		m := &l.Members[i]
		if m.ID != laptop && (m.Last.Replica == replica || slices.ContainsFunc(m.writers, func(w writer) bool { return w.replica == replica })) {
			return true
		}
	}
	return false
}

// Member returns a laptop's row, or an empty one if it has none.
func (l *Ledger) Member(id uint64) *Member {
	if i := l.Find(id); i >= 0 {
		return &l.Members[i]
	}
	return &Member{Held: NoCut, Granted: NoCut}
}

// SeenWithin is how many seconds a member's Seen may lag while it is connected; see Owner.RefreshPins.
const SeenWithin = 12 * 60 * 60

// SurelySilentFrom returns the latest time at which a laptop can still have been connected, in Unix seconds. Had it stayed, its
// Seen would have been refreshed, and it would have been granted the next cut.
func (l *Ledger) SurelySilentFrom(m *Member) uint64 {
	latest := m.Seen + SeenWithin
	for _, p := range slices.Backward(l.Pins) {
		if m.Pins(p.Cut) {
			break
		}
		latest = min(latest, p.Time)
	}
	return latest
}

// WindowOf returns the window in which an item of a member's stream was logged.
func (l *Ledger) WindowOf(m *Member, number uint64) uint32 {
	for _, t := range m.countsAtCuts {
		if number <= t.count {
			return t.cut - 1
		}
	}
	return l.Newest().Cut
}

// join returns a laptop's row, and adds one if need be.
func (l *Ledger) join(id uint64) *Member {
	if l.Find(id) < 0 {
		l.Members = append(l.Members, Member{ID: id, Held: NoCut, Granted: NoCut})
	}
	return l.Member(id)
}

// grant gives the member a cut, in place of any grant that it has not confirmed.
func (m *Member) grant(cut uint32, time uint64) {
	m.Seen = time
	if m.Held != cut || cut == NoCut {
		m.Granted = cut
	}
}

// confirm moves the member to a cut, which releases the one that it held.
func (m *Member) confirm(cut uint32) {
	m.Held = cut
	if m.Granted == cut {
		m.Granted = NoCut
	}
	m.countsAtCuts = slices.DeleteFunc(m.countsAtCuts, func(t countAtCut) bool { return t.cut <= cut })
}

// release takes away all of a member's pins.
func (l *Ledger) release(m *Member) {
	m.Held = NoCut
	m.Granted = NoCut
	m.releasedUnder = l.Newest().Cut
}

// forgetGoneMembers drops the rows of all but the last few members that hold no pin.
//
// It keeps those that have gone since the backup was made. After a restore they are members again and may send their
// edits again, and only their counts in an adopted state tell which of those that state already has.
// A subject whose laptops come and go by the thousand pushes out only its own.
//
// A writer's laptop needs its row to tell which of its edits were saved, and one that has only looked, or served a call of
// the API, never returns for it. So a cut that spares writers counts the two kinds apart, and keeps those that went last.
// Any other keeps those that joined last.
func (l *Ledger) forgetGoneMembers(sparesWriters bool) {
	var gone []*Member
	for i := range slices.Backward(l.Members) {
		if m := &l.Members[i]; m.Gone() {
			gone = append(gone, m)
		}
	}
	kindOf := func(m *Member) int {
		if sparesWriters && m.Last != (text.Stamp{}) && !m.IsImporter() {
			return 0
		}
		return 1
	}
	if sparesWriters {
		slices.SortStableFunc(gone, func(a, b *Member) int {
			return cmp.Or(kindOf(a)-kindOf(b), cmp.Compare(b.releasedUnder, a.releasedUnder))
		})
	}
	backup := l.oldestBackedUp()
	ofKind, ofSubject, forgotten := [2]int{}, map[string]int{}, map[uint64]bool{}
	for _, m := range gone {
		if ofSubject[m.Subject()] == KeptGoneOfSubject {
			forgotten[m.ID] = true
			continue
		}
		ofSubject[m.Subject()]++
		ofKind[kindOf(m)]++
		sinceBackup := backup != NoCut && m.releasedUnder >= backup
		forgotten[m.ID] = ofKind[kindOf(m)] > keptGone && !sinceBackup || ofKind[0]+ofKind[1] > MaxMembers
	}
	l.Members = slices.DeleteFunc(l.Members, func(m Member) bool { return forgotten[m.ID] })
}
