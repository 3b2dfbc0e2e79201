package backup

import (
	"context"
	"errors"
	"io"

	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/store"
)

// Write writes a backup that has only the excerpt. It has no settings, so it serves for a copy and not for a restore.
func (e Excerpt) Write(ctx context.Context, to io.Writer) error {
	out := Assemble(to, Summary{Label: Label{Time: e.Time}}, nil)
	for kind := store.Setting + 1; kind < store.Kinds; kind++ {
		names, err := e.Attached.List(ctx, kind)
		if err != nil {
			return err
		}
		for _, name := range names {
			log, err := readLog(ctx, e.Attached, store.Log{Kind: kind, Name: name})
			if err = errors.Join(err, out.Log(log)); err != nil {
				return err
			}
		}
	}
	for _, c := range []*catalog.Copy{e.Manuscript, e.Comments} {
		if c == nil {
			continue
		} else if err := out.Manuscript(*c); err != nil {
			return err
		}
	}
	return out.Finish()
}
