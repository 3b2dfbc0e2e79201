package owner

import (
	"slices"

	"github.com/stetsync/stet/internal/manuscriptlog"
)

// subjectOf returns a member's. If its name has no room for all of that, its session has.
func (o *Owner) subjectOf(m *manuscriptlog.Member) string {
	subject := m.Subject()
	if !manuscriptlog.IsShortened(subject) {
		return subject
	}
	for _, s := range slices.Concat(o.followers, o.pushing) {
		if s.id == m.ID && manuscriptlog.SubjectOf(manuscriptlog.MemberName(s.Subject, "")) == subject {
			return s.Subject
		}
	}
	return subject
}

// TakeEditors returns whose edits have been logged since its last call, if Host.NotesEditors is set.
func (o *Owner) TakeEditors() (editors manuscriptlog.Editors) {
	editors, o.editors = o.editors, manuscriptlog.Editors{}
	return editors
}
