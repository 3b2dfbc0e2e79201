package manuscriptlog

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/stetsync/stet/internal/wire"
)

// A restore is exact only if every later state keeps the newest cut of what is restored. So a backup, and each pass of the
// archive, needs a pin on every manuscript. It takes them all at once, by one mark in the partition's log.
//
// A manuscript does nothing for a mark until it is about to lose its newest cut. No cut has come since the mark, so that is
// the very cut which the mark stands for, and the owner then gives the mark a row among the members:
//
//	partition's log   manuscript's log           Monday's row   Tuesday's row
//	mark for Monday                              none           none            cut 4 is the newest
//	                  MarkPin, Cut 5             cut 4          none
//	                  Cut 6                      cut 4          none
//	mark for Tuesday                             cut 4          none
//	                  MarkPin, Cut 7             cut 4          cut 6
//	                  MarkPin                    cut 4          cut 7           Tuesday's backup has only now come to read it
//	Monday's goes     Retire, Cut 8              none           cut 7

// A Mark stands for one backup's pins on all the manuscripts of a partition. It has nothing to do with formatting.
type Mark struct {
	ID      uint64 `json:"id"`   // from MarkID, or InheritedMark
	Time    uint64 `json:"time"` // in Unix seconds
	Archive bool   `json:"-"`    // it is for a pass of the archive, and not for a file

	Complete bool `json:"-"` // that pass is known to be published

	// Lost means that it stands for any backups that the store has forgotten in a loss. Adopted states bring their rows back, so it keeps those too.
	Lost bool `json:"-"`
}

// Marks are those of a partition that have not been released.
type Marks []Mark

// Has reports whether there is a mark with the given id.
func (ms Marks) Has(id uint64) bool {
	return slices.ContainsFunc(ms, func(m Mark) bool { return m.ID == id })
}

// Keeper returns the id of the mark whose release frees the row of a backup's mark.
func (ms Marks) Keeper(id uint64) uint64 {
	if i := slices.IndexFunc(ms, func(m Mark) bool { return m.Lost }); i >= 0 && !ms.Has(id) {
		return ms[i].ID
	}
	return id
}

func (ms Marks) keep(row *Member) bool {
	return ms.Has(row.Ask) || !row.IsArchive() && !row.Gone() && ms.Has(ms.Keeper(row.Ask))
}

// Write appends the marks to w.
func (ms Marks) Write(w *wire.Writer) {
	w.Int(len(ms))
	for _, m := range ms {
		w.Uint(m.ID)
		w.Uint(m.Time)
		w.Flags(m.Archive, m.Complete, m.Lost)
	}
}

// ReadMarks reads what Write wrote.
func ReadMarks(r *wire.Reader) Marks {
	return wire.List(r, func() Mark {
		m := Mark{ID: r.Uint(), Time: r.Uint()}
		r.Flags(&m.Archive, &m.Complete, &m.Lost)
		return m
	})
}

// InheritedMark stands for all backups of format 3. Those logged their pins in each manuscript, in rows that name no mark.
const InheritedMark = 0

// MarkID makes a mark's id of a random number.
func MarkID(random uint64) uint64 { return random%highestAdoptedAsk | highestAdoptedAsk/2 }

// Marks' rows have these ids, each of which is used again and again. Ask is the mark's own id, and Seen its time.
const (
	BackupID  = 1  // the first for backup files
	archiveID = 64 // the first for the archive
	markIDs   = 128
)

// The names of those rows.
const (
	BackupName  = "backup"
	ArchiveName = "archive"
)

// IsBackup reports whether the member stands for a backup file or the archive, and not for a laptop.
func (m *Member) IsBackup() bool { return BackupID <= m.ID && m.ID < markIDs }

// IsArchive reports whether the member stands for a pass of the archive.
func (m *Member) IsArchive() bool { return archiveID <= m.ID && m.ID < markIDs }

// Oldest returns the oldest cut that the member holds, confirmed or not, or NoCut.
func (m *Member) Oldest() uint32 { return min(m.Held, m.Granted) }

// RowOf returns a mark's row, or nil if the manuscript has not been cut since the mark.
func (l *Ledger) RowOf(mark uint64) *Member {
	for i := range l.Members {
		if m := &l.Members[i]; m.IsBackup() && m.Ask == mark && (mark != InheritedMark || !m.Gone()) {
			return m
		}
	}
	return nil
}

// CutOf returns the cut that a mark keeps, provided that it has not been released. It is NoCut if an operator has retired its row.
func (l *Ledger) CutOf(mark uint64) uint32 {
	switch row := l.RowOf(mark); {
	case row != nil:
		return row.Oldest()
	case mark == InheritedMark && l.Newest().Cut > 0:
		return NoCut // only a manuscript that is newer than those backups can still need a pin for them
	}
	return l.Newest().Cut
}

// IsPinnedBy reports whether the manuscript can go into a mark's backup as it is.
func (l *Ledger) IsPinnedBy(mark uint64) bool { return l.CutOf(mark) == l.Newest().Cut }

// PinRequest names both a mark and the newest cut. So a request to pin the one for the other does nothing if it arrives late.
func (l *Ledger) PinRequest(mark uint64) uint64 {
	var w wire.Writer
	w.Uint(mark)
	w.Uint32(l.Newest().Cut)
	w.Uint32(l.Newest().ID)
	return xxhash.Sum64(w)
}

// MarkEntry returns the entry by which one of the live marks keeps a cut. It takes the mark's own row, or else one that no live mark has.
func (l *Ledger) MarkEntry(mark Mark, cut uint32, live Marks) *Entry {
	e := &Entry{Kind: MarkPin, ID: BackupID, Number: mark.ID, Cut: cut, Time: mark.Time}
	if row := l.RowOf(mark.ID); row != nil {
		e.ID = row.ID
		return e
	}
	last := uint64(archiveID - 1)
	if mark.Archive {
		e.ID, last = archiveID, markIDs-1
	}
	isTaken := func(m *Member) bool { return live.keep(m) && (m.Ask != InheritedMark || !m.Gone()) }
	for e.ID < last && isTaken(l.Member(e.ID)) {
		e.ID++
	}
	return e
}

func (l *Ledger) applyMarkPin(e *Entry) {
	m := l.join(e.ID)
	m.Name = BackupName
	if m.IsArchive() {
		m.Name = ArchiveName
	}
	m.Ask, m.Seen, m.Held, m.Granted = e.Number, e.Time, e.Cut, NoCut
}

// MembersUnder returns the members that hold a pin, as they would be if each of the live marks had a row and no other did.
func (l *Ledger) MembersUnder(live Marks) []Member {
	rows := Ledger{Pins: l.Pins, Members: slices.Clone(l.Members)}
	for _, mark := range live {
		if cut := rows.CutOf(mark.ID); cut != NoCut && rows.RowOf(mark.ID) == nil {
			rows.applyMarkPin(rows.MarkEntry(mark, cut, live))
		}
	}
	return slices.DeleteFunc(rows.Members, func(m Member) bool { return m.Gone() || l.IsReleased(&m, live) })
}

// IsBeyondAMark reports whether a state at the given cut is ahead of some backup that may be restored.
func (l *Ledger) IsBeyondAMark(cut uint32, live Marks) bool {
	return cut != NoCut && slices.ContainsFunc(live, func(mark Mark) bool { return l.CutOf(mark.ID) < cut })
}

// IsReleased reports whether a row is a mark's or the leavers', and none of the live marks needs it.
func (l *Ledger) IsReleased(m *Member, live Marks) bool {
	if m.IsBackup() {
		return !live.keep(m)
	}
	return m.ID == LeaversID(m.Granted) && !l.IsBeyondAMark(m.Granted, live)
}

// Costs reports whether the text keeps anything for a pin on the given cut, as it does once there has been an edit and a cut since.
func (l *Ledger) Costs(cut uint32) bool {
	return cut < l.Newest().Cut && l.Edited != NoCut && cut <= l.Edited
}

// CostlyMarks returns the ids of the marks, live or not, for which the text keeps anything.
func (l *Ledger) CostlyMarks() (marks []uint64) {
	for i := range l.Members {
		if m := &l.Members[i]; m.IsBackup() && l.Costs(m.Oldest()) {
			marks = append(marks, m.Ask)
		}
	}
	return marks
}

// oldestBackedUp returns the oldest cut that a mark's row holds, or NoCut.
func (l *Ledger) oldestBackedUp() uint32 {
	oldest := uint32(NoCut)
	for i := range l.Members {
		if m := &l.Members[i]; m.IsBackup() {
			oldest = min(oldest, m.Oldest())
		}
	}
	return oldest
}

// IsBehind reports whether a member holds a cut older than the newest. A mark's row that costs nothing does not count, since it stays
// until the next cut, however long ago the mark was released.
func (l *Ledger) IsBehind(m *Member) bool {
	return m.Oldest() < l.Newest().Cut && (m.IsLaptop() || l.Costs(m.Oldest()))
}
