package manuscriptlog

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/stetsync/stet/internal/wire"
)

// A restore is exact only if every later state keeps the newest cut of what is restored. So a backup, and each pass of the
// archive, needs a pin on every manuscript. It takes them all at once, by one backup point in the partition's log.
//
// A manuscript does nothing for a point until it is about to lose its newest cut. No cut has come since the point, so that is
// the very cut which the point stands for, and the owner then gives the point a row among the members:
//
//	partition's log   manuscript's log           Monday's row   Tuesday's row
//	point for Monday                             none           none            cut 4 is the newest
//	                  MarkPin, Cut 5             cut 4          none
//	                  Cut 6                      cut 4          none
//	point for Tuesday                            cut 4          none
//	                  MarkPin, Cut 7             cut 4          cut 6
//	                  MarkPin                    cut 4          cut 7           Tuesday's backup has only now come to read it
//	Monday's goes     Retire, Cut 8              none           cut 7

// A BackupPoint stands for one backup's pins on all the manuscripts of a partition.
type BackupPoint struct {
	ID      uint64 `json:"id"`   // from BackupPointID, or InheritedBackupPoint
	Time    uint64 `json:"time"` // in Unix seconds
	Archive bool   `json:"-"`    // it is for a pass of the archive, and not for a file

	Complete bool `json:"-"` // that pass is known to be published

	// Lost means that it stands for any backups that the store has forgotten in a loss. Adopted states bring their rows back, so it keeps those too.
	Lost bool `json:"-"`
}

// BackupPoints are those of a partition that have not been released.
type BackupPoints []BackupPoint

// Has reports whether there is a point with the given id.
func (ms BackupPoints) Has(id uint64) bool {
	return slices.ContainsFunc(ms, func(m BackupPoint) bool { return m.ID == id })
}

// Keeper returns the id of the point whose release frees the row of a backup's point.
func (ms BackupPoints) Keeper(id uint64) uint64 {
	if i := slices.IndexFunc(ms, func(m BackupPoint) bool { return m.Lost }); i >= 0 && !ms.Has(id) {
		return ms[i].ID
	}
	return id
}

func (ms BackupPoints) keep(row *Member) bool {
	return ms.Has(row.Ask) || !row.IsArchive() && !row.Gone() && ms.Has(ms.Keeper(row.Ask))
}

// Write appends the points to w.
func (ms BackupPoints) Write(w *wire.Writer) {
	w.Int(len(ms))
	for _, m := range ms {
		w.Uint(m.ID)
		w.Uint(m.Time)
		w.Flags(m.Archive, m.Complete, m.Lost)
	}
}

// ReadBackupPoints reads what Write wrote.
func ReadBackupPoints(r *wire.Reader) BackupPoints {
	return wire.List(r, func() BackupPoint {
		m := BackupPoint{ID: r.Uint(), Time: r.Uint()}
		r.Flags(&m.Archive, &m.Complete, &m.Lost)
		return m
	})
}

// InheritedBackupPoint stands for all backups of format 3. Those logged their pins in each manuscript, in rows that name no point.
const InheritedBackupPoint = 0

// BackupPointID makes a point's id of a random number.
func BackupPointID(random uint64) uint64 { return random%highestAdoptedAsk | highestAdoptedAsk/2 }

// Backup points' rows have these ids, each of which is used again and again. Ask is the point's own id, and Seen its time.
const (
	BackupID  = 1  // the first for backup files
	archiveID = 64 // the first for the archive
	pointIDs  = 128
)

// The names of those rows.
const (
	BackupName  = "backup"
	ArchiveName = "archive"
)

// IsBackup reports whether the member stands for a backup file or the archive, and not for a laptop.
func (m *Member) IsBackup() bool { return BackupID <= m.ID && m.ID < pointIDs }

// IsArchive reports whether the member stands for a pass of the archive.
func (m *Member) IsArchive() bool { return archiveID <= m.ID && m.ID < pointIDs }

// Oldest returns the oldest cut that the member holds, confirmed or not, or NoCut.
func (m *Member) Oldest() uint32 { return min(m.Held, m.Granted) }

// RowOf returns a point's row, or nil if the manuscript has not been cut since the point.
func (l *Ledger) RowOf(point uint64) *Member {
	for i := range l.Members {
		if m := &l.Members[i]; m.IsBackup() && m.Ask == point && (point != InheritedBackupPoint || !m.Gone()) {
			return m
		}
	}
	return nil
}

// CutOf returns the cut that a point keeps, provided that it has not been released. It is NoCut if an operator has retired its row.
func (l *Ledger) CutOf(point uint64) uint32 {
	switch row := l.RowOf(point); {
	case row != nil:
		return row.Oldest()
	case point == InheritedBackupPoint && l.Newest().Cut > 0:
		return NoCut // only a manuscript that is newer than those backups can still need a pin for them
	}
	return l.Newest().Cut
}

// IsPinnedBy reports whether the manuscript can go into a point's backup as it is.
func (l *Ledger) IsPinnedBy(point uint64) bool { return l.CutOf(point) == l.Newest().Cut }

// PinRequest names both a point and the newest cut. So a request to pin the one for the other does nothing if it arrives late.
func (l *Ledger) PinRequest(point uint64) uint64 {
	var w wire.Writer
	w.Uint(point)
	w.Uint32(l.Newest().Cut)
	w.Uint32(l.Newest().ID)
	return xxhash.Sum64(w)
}

// PointEntry returns the entry by which one of the live points keeps a cut. It takes the point's own row, or else one that no live point has.
func (l *Ledger) PointEntry(point BackupPoint, cut uint32, live BackupPoints) *Entry {
	e := &Entry{Kind: MarkPin, ID: BackupID, Number: point.ID, Cut: cut, Time: point.Time}
	if row := l.RowOf(point.ID); row != nil {
		e.ID = row.ID
		return e
	}
	last := uint64(archiveID - 1)
	if point.Archive {
		e.ID, last = archiveID, pointIDs-1
	}
	isTaken := func(m *Member) bool { return live.keep(m) && (m.Ask != InheritedBackupPoint || !m.Gone()) }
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

// MembersUnder returns the members that hold a pin, as they would be if each of the live points had a row and no other did.
func (l *Ledger) MembersUnder(live BackupPoints) []Member {
	rows := Ledger{Pins: l.Pins, Members: slices.Clone(l.Members)}
	for _, point := range live {
		if cut := rows.CutOf(point.ID); cut != NoCut && rows.RowOf(point.ID) == nil {
			rows.applyMarkPin(rows.PointEntry(point, cut, live))
		}
	}
	return slices.DeleteFunc(rows.Members, func(m Member) bool { return m.Gone() || l.IsReleased(&m, live) })
}

// IsBeyondABackupPoint reports whether a state at the given cut is ahead of some backup that may be restored.
func (l *Ledger) IsBeyondABackupPoint(cut uint32, live BackupPoints) bool {
	return cut != NoCut && slices.ContainsFunc(live, func(point BackupPoint) bool { return l.CutOf(point.ID) < cut })
}

// IsReleased reports whether a row is a point's or the leavers', and none of the live points needs it.
func (l *Ledger) IsReleased(m *Member, live BackupPoints) bool {
	if m.IsBackup() {
		return !live.keep(m)
	}
	return m.ID == LeaversID(m.Granted) && !l.IsBeyondABackupPoint(m.Granted, live)
}

// Costs reports whether the text keeps anything for a pin on the given cut, as it does once there has been an edit and a cut since.
func (l *Ledger) Costs(cut uint32) bool {
	return cut < l.Newest().Cut && l.Edited != NoCut && cut <= l.Edited
}

// CostlyBackupPoints returns the ids of the points, live or not, for which the text keeps anything.
func (l *Ledger) CostlyBackupPoints() (points []uint64) {
	for i := range l.Members {
		if m := &l.Members[i]; m.IsBackup() && l.Costs(m.Oldest()) {
			points = append(points, m.Ask)
		}
	}
	return points
}

// oldestBackedUp returns the oldest cut that a point's row holds, or NoCut.
func (l *Ledger) oldestBackedUp() uint32 {
	oldest := uint32(NoCut)
	for i := range l.Members {
		if m := &l.Members[i]; m.IsBackup() {
			oldest = min(oldest, m.Oldest())
		}
	}
	return oldest
}

// IsBehind reports whether a member holds a cut older than the newest. A point's row that costs nothing does not count, since it stays
// until the next cut, however long ago the point was released.
func (l *Ledger) IsBehind(m *Member) bool {
	return m.Oldest() < l.Newest().Cut && (m.IsLaptop() || l.Costs(m.Oldest()))
}
