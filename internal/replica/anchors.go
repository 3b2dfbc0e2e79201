package replica

import (
	"errors"
	"slices"

	"github.com/stetsync/stet/text"
)

// ErrOthersAnchor is the error of a commenter who would drop an anchor that another subject has made.
var ErrOthersAnchor = errors.New("only a writer can drop somebody else's anchor")

// subject returns the laptop's, as the owner knows it. It is empty before the first sync, which a commenter has had.
func (m *Manuscript) subject() string { return m.member(m.state.Ledger).Subject() }

// AnchorFor returns the anchor that AddAnchor makes.
func (m *Manuscript) AnchorFor(random uint64, words string) string {
	return text.AnchorFor(text.AnchorName(m.subject(), random), words)
}

// AddAnchor makes a lasting anchor.
func (m *Manuscript) AddAnchor(random uint64, words text.Quote) (string, error) {
	_, err := m.Act(true, func(by text.Author) ([]text.Edit, error) {
		return m.state.Doc.AddAnchor(by, text.AnchorName(m.subject(), random), words)
	})
	if err != nil {
		return "", err
	}
	return m.AnchorFor(random, words.Text), nil
}

// DropAnchors drops all of some anchors, or none.
func (m *Manuscript) DropAnchors(anchors []string) error {
	subject := m.subject()
	if m.commentOnly && slices.ContainsFunc(anchors, func(anchor string) bool { return !text.IsAnchorOf(subject, anchor) }) {
		return ErrOthersAnchor
	}
	_, err := m.Act(true, func(by text.Author) ([]text.Edit, error) { return m.state.Doc.DropAnchors(by, anchors) })
	return err
}
