package api

import (
	"context"
	"strings"

	"github.com/stetsync/stet/internal/importer"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/replica"
)

// Details are a manuscript's title and metadata.
type Details struct {
	Title    string            `json:"title"`
	Metadata map[string]string `json:"metadata"`
}

func detailsOf(l *manuscriptlog.Ledger) Details {
	return Details{l.Details.Title(), l.Details.Metadata()}
}

// A DetailsChange sets some of those.
type DetailsChange = replica.DetailsChange

func (a *API) setDetails(r *request) error {
	var change DetailsChange
	if err := r.decode(&change); err != nil {
		return err
	} else if change.Title != nil && *change.Title != "" && strings.HasSuffix(r.name, comments) {
		return notABook(r.name)
	}
	return r.done(a.annotate(r, r.name, func(_ context.Context, v *importer.Laptop) error {
		if v.Once("") != nil {
			return nil
		}
		return v.SetDetails(change)
	}))
}
