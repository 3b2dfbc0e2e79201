package api

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/convert"
	"github.com/stetsync/stet/internal/convert/document"
	"github.com/stetsync/stet/internal/importer"
	"github.com/stetsync/stet/threads"
)

// Imported is the answer to an import.
type Imported = importer.Result

// importTimeout bounds an import from when its body has arrived.
func (a *API) importTimeout() time.Duration {
	const steps = 7 // of a Word file that is merged
	return 2*time.Minute + steps*a.pool.Wait()
}

func (a *API) importText(r *request) error {
	format, err := r.format("Content-Type")
	if err != nil {
		return err
	}
	if err := mayImport(r); err != nil { // so that nobody uploads in vain
		return err
	} else if r.flag("suggest") && strings.HasSuffix(r.name, comments) { // whose lines would count at once
		return fail(http.StatusForbidden, "%q holds comments, which cannot be suggested", r.name)
	} else if format != convert.Delta && strings.HasSuffix(r.name, comments) {
		return notABook(r.name)
	}
	limit := int64(MaxImport)
	if format.HoldsImages {
		limit = MaxImportWithImages
	}
	in := http.MaxBytesReader(r.w, r.Body, limit)
	body, err := io.ReadAll(io.LimitReader(in, MaxImport+1))
	if err != nil {
		return err
	}
	if len(body) <= MaxImport {
		return a.importBody(r, format, body)
	}
	waiting, cancel := context.WithTimeout(r.Context(), stepTimeout)
	defer cancel()
	return a.holdingLarge.Do(waiting, func() error {
		whole := bytes.NewBuffer(body)
		whole.Grow(int(min(max(r.ContentLength, 0), limit))) // or it would double again and again
		if _, err := whole.ReadFrom(in); err != nil {
			return err
		}
		return a.importBody(r, format, whole.Bytes())
	})
}

// notABook refuses to treat comments as a book, whether or not they have one yet. Its commenters and its links would get in.
func notABook(name string) error {
	return fail(http.StatusBadRequest, "%q is the name for the comments on %q, so it takes no title, and no file but a Delta; choose a name that does not end in %q",
		name, strings.TrimSuffix(name, comments), comments)
}

// mayImport checks the level that this import needs, which is more than its route's unless it only suggests.
func mayImport(r *request) error {
	if !r.flag("suggest") && r.claims.Level(r.name) < auth.Write {
		return fail(http.StatusForbidden, "the token may only suggest changes to %q; repeat this with --suggest (suggest=true in the API)", r.name)
	}
	return nil
}

// maxFileName is how many bytes of a file's name are kept.
const maxFileName = 200

func (a *API) importBody(r *request, format *convert.Format, body []byte) error {
	if err := mayImport(r); err != nil { // the claims are now those that held at the body's end
		return err
	}
	r.identify(body)
	// It goes on if the caller hangs up, so as to leave no pin.
	ctx, cancel := r.outlasting(a.importTimeout())
	defer cancel()
	name := r.URL.Query().Get("file_name")
	u := importer.Upload{
		Body:     body,
		IfMatch:  strings.Trim(strings.TrimPrefix(r.Header.Get("If-Match"), "W/"), `"`), // a proxy that compresses makes a tag weak
		FileName: strings.ToValidUTF8(name[:min(len(name), maxFileName)], ""),

		// "force" lets through an import that looks like a mistake; the gain was not measured. It is off because an empty
		// or cut body would delete text. Turn it on when you mean that. See journal/imports-and-files.md.
		Force: r.flag("force"),

		// "with_version" keeps the body, so that the same file can be edited further and merged again. It is off because it
		// costs one more version. Turn it on if the file will come back, and names no version; for the others it is
		// implied. The gain was not measured. See journal/bugs/BI4-edited-further-without-with-version.md.
		WithVersion: r.flag("with_version"),

		// "ask" lets a file that was edited further take back its own earlier changes. It is off because a program has
		// nobody to ask, and can send the last answer's version. Turn it on if a person chooses the file. The gain was not
		// measured. See journal/receipts.md.
		Ask: r.flag("ask"),

		// "suggest" lets a writer review the file's changes, and so refuses no conflict. It is off because somebody then has to
		// settle each. Turn it on for a file that is not the writer's own word. See journal/suggested-imports.md.
		Suggest: r.flag("suggest"),
	}
	if len(u.IfMatch) > maxFileName {
		return fail(http.StatusPreconditionFailed, "If-Match names no version; send an ETag, an import's version, a version's id or *")
	}
	var result Imported
	err := a.convert(ctx, r, needs{versions: true, turn: true, body: len(body)}, func() error {
		u.Format = r.job.Slot.Converter(ctx, format)
		file, err := u.Parse()
		if err != nil {
			return err
		}
		if _, err := a.access.Verify(r.token, time.Now()); err != nil { // it may have expired, and would be refused only later
			return unauthorized(err)
		}
		if r.claims.Level(r.name) < auth.Write {
			if err := a.mustExist(ctx, r.name); err != nil {
				return err
			}
			r.job.Token = a.suggestersToken(r)
		}
		result, err = a.importer.Import(ctx, r.job, u, file)
		return err
	})
	if err != nil {
		return err
	}
	return r.reply(http.StatusOK, result)
}

// suggestersToken returns the token with which an import writes the suggestions of somebody who may not write. An owner does not
// read the text, and so cannot tell those from other edits. The token never leaves this server.
func (a *API) suggestersToken(r *request) string {
	c := r.claims
	c.Grants = map[string]auth.Level{r.name: auth.Write, r.name + comments: c.Level(r.name + comments)}
	c.Hook, c.Expires = auth.Hook{}, time.Now().Add(a.importTimeout())
	return a.access.secret.Mint(c)
}

// An importHost is the API as an importer.Host.
type importHost struct{ *API }

func (a importHost) Ensure(ctx context.Context, name string) (bool, error) {
	report, err := a.ensure(ctx, name)
	return report.Done, err
}

func (a importHost) StoreImages(ctx context.Context, name string, file *document.Document) error {
	missing, err := a.claim(ctx, name, blocks.Images(file.Text))
	for i := 0; i < len(missing) && err == nil; i++ {
		if data := file.Images[missing[i]]; data == nil {
			file.Lost.Add("images that neither the file nor this manuscript holds cannot be shown")
		} else {
			err = a.storeImage(ctx, name, data, 0)
		}
	}
	return imageError(err)
}

func (a importHost) CheckNotHalfDeleted(ctx context.Context, name string, incarnation uint64) error {
	return a.checkNotHalfDeleted(ctx, target{name, incarnation})
}

func (a importHost) Vouch(r *importer.Request) threads.Vouch {
	return a.access.vouchTo(r.Token, r.Claims)
}

func (a importHost) Person(r *importer.Request) threads.Person {
	return threads.Person{Name: r.Claims.DisplayName(), Writes: r.MayUseThreads(auth.Write), Desks: r.Desk(), Sign: a.access.secret.KeyFor(r.Token, r.Claims).Sign}
}
