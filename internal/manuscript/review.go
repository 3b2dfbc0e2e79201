package manuscript

import (
	"time"

	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/host"
)

// serveReviews reads the comments for the next push of a commenter's that waits for that. See review.go in package owner.
func (m *manuscript) serveReviews() {
	r := m.owner.NextReview()
	if r == nil {
		return
	}
	node, name := m.table.node, m.name
	if !r.OfNotes {
		name += auth.CommentsSuffix
	}
	m.background(func() func() {
		ctx, cancel := node.Env.Timeout(host.StoreTimeout)
		defer cancel()
		var took time.Duration
		read := func(name string, judge func(catalog.Copy) error) error {
			c, err := node.compactor.Read(ctx, name)
			if err != nil {
				return err
			}
			more, err := node.compactor.WithText(c.Archive, func() error { return judge(c) })
			took += more
			return err
		}
		err := read(name, func(comments catalog.Copy) error { return r.Judge(comments.Ledger, comments.Archive) })
		if err == nil && r.NeedsBook() {
			err = read(m.name, func(book catalog.Copy) error { return r.JudgeInBook(book.Archive) })
		}
		return func() {
			m.owner.Reviewed(r, took, err)
			m.commitIfWaiting()
			m.serveReviews()
		}
	})
}
