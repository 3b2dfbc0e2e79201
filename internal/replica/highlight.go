package replica

import "github.com/stetsync/stet/text"

// Unhighlight takes a comment's mark off the whole text. That includes hidden words, which an undo or a paste may bring back.
func (m *Manuscript) Unhighlight(thread string) error {
	_, err := m.Act(true, func(by text.Author) ([]text.Edit, error) {
		return m.state.Doc.DropMarks(by, "comment", func(name string) bool { return name == thread })
	})
	return err
}
