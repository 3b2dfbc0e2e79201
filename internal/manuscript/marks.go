package manuscript

import (
	"maps"
	"slices"

	"github.com/stetsync/stet/internal/manuscriptlog"
)

// earlierMarks are the owner.Host.EarlierMarks of the manuscripts that are not in memory.
type earlierMarks struct {
	inherited manuscriptlog.Marks            // at the takeover, for those that have not been edited since
	kept      map[string]manuscriptlog.Marks // for those that have been, under a newer mark that is still live
}

func (t *Table) takeEarlier(name string) manuscriptlog.Marks {
	marks, isKept := t.earlier.kept[name]
	if delete(t.earlier.kept, name); !isKept {
		return slices.Clone(t.earlier.inherited)
	}
	return marks
}

func (t *Table) keepEarlier(name string, marks manuscriptlog.Marks) {
	if t.hasNewer(marks) {
		t.earlier.kept[name] = marks
	}
}

func (t *Table) hasNewer(marks manuscriptlog.Marks) bool {
	return slices.ContainsFunc(marks, func(m manuscriptlog.Mark) bool { return t.marks.Has(m.ID) && !t.earlier.inherited.Has(m.ID) })
}

// NoteMarks follows a change in the marks of backup files.
func (t *Table) NoteMarks() {
	maps.DeleteFunc(t.earlier.kept, func(_ string, marks manuscriptlog.Marks) bool { return !t.hasNewer(marks) })
}
