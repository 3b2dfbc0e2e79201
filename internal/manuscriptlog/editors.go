package manuscriptlog

import (
	"slices"
	"strings"

	"github.com/stetsync/stet/internal/wire"
)

// MaxEditors is how many subjects an Editors names at most.
const MaxEditors = 200

// Editors says whose edits a stretch of a log has. A copy does not change with its original.
type Editors struct {
	Subjects []string `json:"subjects,omitzero"`       // sorted
	Others   bool     `json:"perhaps_others,omitzero"` // it may have edits of subjects that are not known
}

// IsShortened reports whether MemberName has cut a subject short, so that it names nobody.
func IsShortened(subject string) bool {
	const hash = 16
	return len(subject) > MaxName*3/4 && strings.HasSuffix(subject[:len(subject)-hash], "…")
}

// Add names one more.
func (e *Editors) Add(subject string) {
	switch i, found := slices.BinarySearch(e.Subjects, subject); {
	case found:
	case len(e.Subjects) == MaxEditors, IsShortened(subject):
		e.Others = true
	default:
		e.Subjects = slices.Insert(slices.Clip(e.Subjects), i, subject)
	}
}

// Join adds those of another stretch.
func (e *Editors) Join(more Editors) {
	e.Others = e.Others || more.Others
	for _, subject := range more.Subjects {
		e.Add(subject)
	}
}

// IsEmpty reports whether nobody has edited.
func (e Editors) IsEmpty() bool { return len(e.Subjects) == 0 && !e.Others }

// Write appends them to w.
func (e Editors) Write(w *wire.Writer) {
	w.Bool(e.Others)
	w.Int(len(e.Subjects))
	for _, subject := range e.Subjects {
		w.Text(subject)
	}
}

// ReadEditors reads what Write wrote.
func ReadEditors(r *wire.Reader) (e Editors) {
	e.Join(Editors{Others: r.Bool(), Subjects: wire.List(r, r.Text)})
	return e
}
