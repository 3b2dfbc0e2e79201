package client

import (
	"github.com/stetsync/stet/internal/replica"
	"github.com/stetsync/stet/text"
)

// AddAnchor returns a short string by which any laptop, or the HTTP API, can find the words at a position for as long as they
// last. It holds no pin. It is an edit that no reading shows, and a token that may only comment can make it. So keep the string
// only once that is saved. It fails with [text.ErrMisquoted] if the words are not there.
func (m *Manuscript) AddAnchor(at int, quote string) (anchor string, err error) {
	err = m.act(func(c *replica.Manuscript) (err error) {
		anchor, err = c.AddAnchor(random(), text.Quote{At: at, Text: quote})
		return err
	})
	return anchor, err
}

// FindAnchors says where the words of each anchor are. One that this laptop has not synced yet reads as gone.
// Many take hardly longer than one.
func (m *Manuscript) FindAnchors(anchors ...string) ([]text.Anchored, error) {
	m.lock()
	defer m.laptop.mu.Unlock()
	return m.doc.FindAnchors(anchors)
}

// DropAnchors frees the room that some anchors take. They then read as gone.
func (m *Manuscript) DropAnchors(anchors ...string) error {
	return m.act(func(c *replica.Manuscript) error { return c.DropAnchors(anchors) })
}
