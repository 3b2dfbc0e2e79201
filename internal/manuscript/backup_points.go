package manuscript

import (
	"maps"
	"slices"

	"github.com/stetsync/stet/internal/manuscriptlog"
)

// earlierPoints are the owner.Host.EarlierPoints of the manuscripts that are not in memory.
type earlierPoints struct {
	inherited manuscriptlog.BackupPoints            // at the takeover, for those that have not been edited since
	kept      map[string]manuscriptlog.BackupPoints // for those that have been, under a newer point that is still live
}

func (t *Table) takeEarlier(name string) manuscriptlog.BackupPoints {
	points, isKept := t.earlier.kept[name]
	if delete(t.earlier.kept, name); !isKept {
		return slices.Clone(t.earlier.inherited)
	}
	return points
}

func (t *Table) keepEarlier(name string, points manuscriptlog.BackupPoints) {
	if t.hasNewer(points) {
		t.earlier.kept[name] = points
	}
}

func (t *Table) hasNewer(points manuscriptlog.BackupPoints) bool {
	return slices.ContainsFunc(points, func(m manuscriptlog.BackupPoint) bool { return t.points.Has(m.ID) && !t.earlier.inherited.Has(m.ID) })
}

// NoteBackupPoints follows a change in the points of backup files.
func (t *Table) NoteBackupPoints() {
	maps.DeleteFunc(t.earlier.kept, func(_ string, points manuscriptlog.BackupPoints) bool { return !t.hasNewer(points) })
}
