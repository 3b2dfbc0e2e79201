package api

import (
	"encoding/json"
	"net/http"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/convert/document"
	"github.com/stetsync/stet/internal/importer"
	"github.com/stetsync/stet/internal/versions"
)

// A commenter's laptop can only add to NAME/comments, since an owner does not read the text and so cannot tell whose
// words an edit deletes. To take back words of their own, a commenter asks here, where the signatures can be read.

// A Retraction deletes a thread, or deletes or replaces one note in it.
type Retraction struct {
	Thread      string `json:"thread"`
	Note        string `json:"note,omitempty"`
	Replacement string `json:"replacement,omitempty"` // a line, without its line break

	// Signature is made as a note's is, and shows that the caller has the author's key.
	Signature string `json:"signature"`
}

func (a *API) retract(r *request) error {
	var body Retraction
	if err := r.decode(&body); err != nil {
		return err
	} else if body.Thread == "" || body.Replacement != "" && body.Note == "" || strings.Contains(body.Replacement, "\n") {
		return fail(http.StatusBadRequest, "give a thread; a replacement needs a note too, and must be one line")
	} else if !r.mayUseThreads(auth.Comment) {
		return fail(http.StatusForbidden, "this needs comment access to %q", r.name+comments)
	}
	name := r.name + comments
	message := `["stet retraction",` + delta.Quote(name) + "," + delta.Quote(body.Thread) + "," + delta.Quote(body.Note) + "]"
	caller, ok := a.access.signer(message, body.Signature)
	if !ok || caller.Subject != r.claims.Subject {
		return fail(http.StatusForbidden, "the signature is not that of the token's holder")
	}
	isOwn := func(line string) bool {
		threads := document.ReadSignedThreads(name, line, func(_, message, signature string) bool {
			author, ok := a.access.signer(message, signature)
			return ok && author.IsSamePerson(caller)
		})
		return len(threads) == 1 && !threads[0].Remarks[0].Unverified
	}
	if err := a.editComments(r, func(text string) (delta.Delta, error) { return body.patch(text, isOwn) }); err != nil {
		return err
	}
	r.w.WriteHeader(http.StatusNoContent)
	return nil
}

// signer returns the certificate of whoever has signed a message, if the service vouches for them.
func (a *Access) signer(message, signature string) (auth.Certificate, bool) {
	at := max(0, strings.LastIndexByte(signature, '.'))
	c, ok := a.secret.ReadCertificate(signature[:at])
	return c, ok && !a.isRevoked(c.Holder()) && c.HasSigned(message, signature[at+1:])
}

// patch returns the change to the text of a manuscript of comments. It is empty if what is to be deleted has gone.
func (t Retraction) patch(text string, isOwn func(line string) bool) (delta.Delta, error) {
	var patch delta.Builder
	remarks := 0
	// A note that is added while a fallback appends another ends up on the same line. A marker keeps the two apart.
	const marker = "\xff"
	for joined := range strings.Lines(strings.ReplaceAll(text, `}{"thread":`, "}"+marker+`{"thread":`)) {
		for line := range strings.SplitSeq(joined, marker) {
			var note struct{ Thread, ID, Text, Quote string }
			if json.Unmarshal([]byte(line), &note) != nil || note.Thread != t.Thread || t.Note != "" && note.ID != t.Note {
				patch.Retain(utf8.RuneCountInString(line), nil)
				continue
			}
			// A thread is its starter's. Anybody can put a line first, but only the starter's has the quote.
			if note.Text != "" {
				remarks++
			}
			if (t.Note != "" || note.Text != "" && remarks == 1 || note.Quote != "") && !isOwn(line) {
				return nil, fail(http.StatusForbidden, "only its author or a writer can change or delete that")
			}
			if t.Replacement != "" && remarks == 1 {
				patch.Insert(t.Replacement+"\n", nil)
			}
			patch.Delete(utf8.RuneCountInString(line))
		}
	}
	if t.Replacement != "" && remarks == 0 {
		return nil, fail(http.StatusConflict, "that remark has been deleted")
	}
	return patch.Delta(), nil
}

// editComments makes an edit to the comments of a request's manuscript, with a writer's rights. It keeps a version from
// before it, since a commenter can type into another's line until that reads as their own.
func (a *API) editComments(r *request, change func(text string) (delta.Delta, error)) error {
	ctx, cancel := r.outlasting(a.importTimeout())
	defer cancel()
	if err := a.mustExist(ctx, r.name+comments); err != nil {
		return err
	}
	r.name += comments
	writer := r.claims
	writer.Grants, writer.Hook = map[string]auth.Level{r.name: auth.Write}, auth.Hook{}
	writer.Expires = time.Now().Add(a.importTimeout())
	r.token = a.access.secret.Mint(writer)
	return a.convert(ctx, r, needs{versions: true, turn: true}, func() error {
		return a.importer.Change(ctx, r.job, func(v *importer.Laptop) error {
			patch, err := change(v.Doc().Text())
			if err != nil || len(patch) == 0 {
				return err
			}
			if _, err := a.importer.KeepBefore(ctx, v, versions.Deletion); err != nil {
				return err
			}
			return v.Apply(ctx, patch)
		})
	})
}
