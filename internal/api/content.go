package api

import (
	"context"
	"mime"
	"net/http"
	"strings"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/convert"
	"github.com/stetsync/stet/internal/replica"
	"github.com/stetsync/stet/text"
)

// format returns the one that the query names, or else the first known one in a header.
func (r *request) format(header string) (*convert.Format, error) {
	if name := r.URL.Query().Get("format"); name != "" {
		if f := convert.Find(name); f != nil {
			return f, nil
		}
		return nil, fail(http.StatusBadRequest, "there is no format %q; use markdown, html or delta", name)
	}
	for choice := range strings.SplitSeq(r.Header.Get(header), ",") {
		if media, _, _ := mime.ParseMediaType(choice); convert.Find(media) != nil {
			return convert.Find(media), nil
		}
	}
	return convert.Markdown, nil
}

// places bounds how many requests do something at once.
type places chan struct{}

// do runs f once a place is free.
func (p places) do(ctx context.Context, f func() error) error {
	select {
	case p <- struct{}{}:
		defer func() { <-p }()
		return f()
	case <-ctx.Done():
		return fail(http.StatusServiceUnavailable, "this server is busy with other imports and exports; try again, or another server")
	}
}

// transfer wraps a handler that holds a whole text while its client takes its time.
func transfer(handle func(*API, *request) error) func(*API, *request) error {
	return func(a *API, r *request) error {
		return a.transferring.do(r.ctx, func() error { return handle(a, r) })
	}
}

func (a *API) export(r *request) error {
	format, err := r.format("Accept")
	if err != nil {
		return err
	}
	var body []byte
	err = a.converting.do(r.ctx, func() error {
		v, err := a.visit(r, replica.Options{ReadOnly: true})
		if err != nil {
			return err
		}
		defer v.hangUp()
		if err := v.until(r.ctx, func(s replica.Status) bool { return s.Following }); err != nil {
			return err
		} else if !exists(v.Ledger()) {
			return r.missing()
		}
		current, err := read(v.Doc(), toRender)
		if err != nil {
			return err
		}
		r.w.Header().Set("Content-Type", format.MediaType+"; charset=utf-8")
		version := current.Digest()
		r.w.Header().Set("ETag", `"`+version+`"`)
		body = format.Render(current)
		if r.flag("with_version") {
			body = format.WithVersion(body, version)
		}
		if len(body) > largeExport {
			v.hangUp()
			(&stream{w: r.w}).Write(body)
			body = nil
		}
		return nil
	})
	if len(body) > 0 {
		(&stream{w: r.w}).Write(body)
	}
	return err
}

// largeExport is the size from which an export keeps its place among the conversions until it is sent, so that few are held.
const largeExport = 64 << 20

// read returns a manuscript's formatted text, if the server can afford to.
func read(doc *text.Doc, p purpose) (delta.Delta, error) {
	if err := affordable(doc.Pieces(weigh), p); err != nil {
		return nil, fail(http.StatusConflict, "the manuscript is too heavily marked for a server to convert: %v; remove some marks, or the text under them", err)
	}
	return doc.Delta(), nil
}

// flag reports whether the query sets an option to true.
func (r *request) flag(name string) bool { return r.URL.Query().Get(name) == "true" }
