package importer

import (
	"context"

	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/problem"
	"github.com/stetsync/stet/internal/replica"
	"github.com/stetsync/stet/text"
)

// Annotate is Change for comments and anchors. Its edits are those of any laptop with the request's token, and have the same
// limits. They neither overtake an import nor count as one. They have no receipt, unless edit calls Once.
func (im *Importer) Annotate(ctx context.Context, r *Request, edit func(*Laptop) error) error {
	for {
		if err := im.tryAnnotate(ctx, r, edit); !isOvertaken(err) {
			return err
		}
	}
}

func (im *Importer) tryAnnotate(ctx context.Context, r *Request, edit func(*Laptop) error) error {
	v, err := im.newLaptop(r, replica.Options{Name: manuscriptlog.Annotator, NoFallback: true})
	if err != nil {
		return err
	}
	defer v.quit()
	if err := v.until(ctx, func(s replica.Status) bool { return s.Settled }); err != nil {
		return err
	} else if err := edit(v); err != nil {
		return err
	}
	v.call.Minor = v.call.Topic != 0
	v.receipt.Harmless = v.call.Minor
	return im.commit(ctx, v)
}

// Read returns the request's manuscript, with every edit that has been saved.
func (im *Importer) Read(ctx context.Context, r *Request) (*text.Doc, error) {
	v, err := im.follow(ctx, r)
	if err != nil {
		return nil, err
	}
	return v.Doc(), nil
}

// follow returns a laptop that has caught up as a reader, and hung up.
func (im *Importer) follow(ctx context.Context, r *Request) (*Laptop, error) {
	v, err := im.newLaptop(r, replica.Options{ReadOnly: true, From: r.Warm.take()})
	if err != nil {
		return nil, err
	}
	defer v.hangUp()
	if err := v.until(ctx, func(s replica.Status) bool { return s.Following }); err != nil {
		return nil, err
	} else if !v.Ledger().Exists() {
		return nil, problem.NoManuscript(r.Name)
	}
	return v, nil
}
