package api

import (
	"context"
	"io"
	"maps"
	"mime"
	"net/http"
	"strings"
	"time"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/convert"
	"github.com/stetsync/stet/protocol"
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
		v, err := a.visit(r, protocol.Options{ReadOnly: true})
		if err != nil {
			return err
		}
		defer v.hangUp()
		if err := v.until(r.ctx, func(s protocol.Status) bool { return s.Following }); err != nil {
			return err
		} else if !exists(v.Ledger()) {
			return r.missing()
		}
		current, err := read(v.Doc(), toRender)
		if err != nil {
			return err
		}
		r.w.Header().Set("Content-Type", format.MediaType+"; charset=utf-8")
		if body = format.Render(current); len(body) > largeExport {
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

// Imported says what an import did, in characters.
type Imported struct {
	Created   bool `json:"created"`
	Length    int  `json:"length"`
	Inserted  int  `json:"inserted"`
	Deleted   int  `json:"deleted"`
	Formatted int  `json:"formatted"`
}

// importTimeout bounds an import from when its body has arrived.
const importTimeout = 2 * time.Minute

func (a *API) importText(r *request) error {
	format, err := r.format("Content-Type")
	if err != nil {
		return err
	}
	body, err := io.ReadAll(http.MaxBytesReader(r.w, r.Body, MaxImport))
	if err != nil {
		return err
	}
	// It goes on if the caller hangs up, so as to leave neither half a text nor a pin.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(r.Context()), importTimeout)
	defer cancel()
	var result Imported
	err = a.converting.do(ctx, func() error {
		wanted, err := format.Parse(body)
		if err == nil {
			if err := affordable(piecesOf(wanted), toPaste); err != nil {
				return fail(http.StatusRequestEntityTooLarge, "the body is too heavily marked: %v", err)
			}
			// On a scratch text first, so that a bad mark creates nothing
			_, err = text.New().Edit(text.Author{Replica: 1, Types: typesIn(wanted)}, wanted)
		}
		if err != nil {
			return fail(http.StatusBadRequest, "the body cannot be imported as %s: %v", format.Name, err)
		}
		result, err = a.rewrite(ctx, r, format, wanted)
		return err
	})
	if err != nil {
		return err
	}
	return r.reply(http.StatusOK, result)
}

// rewrite edits a manuscript as any laptop would, and then leaves it.
func (a *API) rewrite(ctx context.Context, r *request, format *convert.Format, wanted delta.Delta) (result Imported, err error) {
	report, err := a.ensure(ctx, r.name)
	if err != nil {
		return result, err
	}
	types := text.Types{}
	v, err := a.visitInTurn(ctx, r, types)
	if err != nil {
		return result, err
	}
	defer v.quit()
	current, err := read(v.Doc(), toCompare)
	if err != nil {
		return result, err
	}
	patch := format.Patch(current, wanted)
	maps.Copy(types, typesIn(patch))
	if err := v.edit(ctx, patch); err != nil {
		return result, err
	}
	result = Imported{Created: report.Done, Length: v.Doc().Len()}
	for _, op := range patch {
		if result.Deleted += op.Delete; op.Insert != "" {
			result.Inserted += op.Len()
		} else if len(op.Attributes) > 0 {
			result.Formatted += op.Retain
		}
	}
	v.Leave()
	return result, v.until(ctx, func(s protocol.Status) bool { return s.Left })
}

// edit applies a patch one change at a time, so that it can give up: text that is put under many marks takes an edit
// to remove each. Nothing is sent meanwhile.
func (v *visitor) edit(ctx context.Context, patch delta.Delta) error {
	for at, made := 0, 0; len(patch) > 0; {
		if made > maxRewrites {
			return fail(http.StatusRequestEntityTooLarge, "the import would take over %d edits; change less at a time", maxRewrites)
		}
		n := 1
		for n < len(patch) && patch[n].Retain == 0 {
			n++
		}
		edits, err := v.Edit(append(delta.Delta{{Retain: at}}, patch[:n]...))
		if err != nil {
			return fail(http.StatusBadRequest, "the body cannot be imported: %v", err)
		} else if ctx.Err() != nil {
			return ctx.Err()
		}
		for _, op := range patch[:n] {
			at += op.Len() - op.Delete
		}
		patch, made = patch[n:], made+len(edits)
	}
	return nil
}

// typesIn declares the usual marks, and whatever others a delta uses.
func typesIn(d delta.Delta) text.Types {
	types := maps.Clone(text.DefaultTypes)
	for _, op := range d {
		for _, a := range op.Attributes {
			if _, known := types[a.Type]; !known {
				types[a.Type] = text.MarkType{Overlaps: a.Name != ""}
			}
		}
	}
	return types
}
