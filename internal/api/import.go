package api

import (
	"bytes"
	"context"
	"io"
	"maps"
	"net/http"
	"strings"
	"time"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/conversion"
	"github.com/stetsync/stet/internal/convert"
	"github.com/stetsync/stet/internal/convert/document"
	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/replica"
	"github.com/stetsync/stet/internal/versions"
)

// Imported says what an import did, in characters.
type Imported struct {
	Created   bool `json:"created"`
	Merged    bool `json:"merged"` // with changes that were made after the body's version
	Length    int  `json:"length"`
	Inserted  int  `json:"inserted"`
	Deleted   int  `json:"deleted"`
	Formatted int  `json:"formatted"`

	// Version is the one that the body now stands for. Unless it was merged, that is the manuscript's.
	Version string `json:"version"`

	// Comments is the base that a Word file's comments now have; see document.Base.
	Comments string `json:"comments,omitempty"`

	// Lost says what the body had that could not be kept.
	Lost []string `json:"lost"`
}

// importTimeout bounds an import from when its body has arrived.
func (a *API) importTimeout() time.Duration {
	const steps = 7 // of a Word file that is merged
	return 2*time.Minute + steps*a.pool.Wait()
}

// anyVersion, as in "If-Match: *", asks to replace whatever the manuscript has now.
const anyVersion = "*"

// An upload is the parsed body of an import, with what the request says about it.
type upload struct {
	*document.Document // its Version is the one that it started from, anyVersion, or "" if it does not say
	format             conversion.Converter
	force              bool
	threads            []document.Thread     // the manuscript's, if the format holds threads
	stillMeant         func() error          // likewise; see storeThreads
	earlier            []delta.Delta         // what other files with the same stamp stood for, when they were imported
	ledger             *manuscriptlog.Ledger // the manuscript's, from when it was read
}

// replacesAnything reports whether the sender has asked for the file's text, whatever the manuscript has.
func (u upload) replacesAnything() bool { return u.Version == anyVersion || u.Version == "" && u.force }

func (a *API) importText(r *request) error {
	format, err := r.format("Content-Type")
	if err != nil {
		return err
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

func (a *API) importBody(r *request, format *convert.Format, body []byte) error {
	// It goes on if the caller hangs up, so as to leave neither half a text nor a pin.
	ctx, cancel := r.outlasting(a.importTimeout())
	defer cancel()
	var result Imported
	err := a.convert(ctx, r, needs{versions: true, turn: true, body: len(body)}, func() error {
		u, err := r.parseUpload(r.slot.Converter(ctx, format), body)
		if err != nil {
			return err
		}
		result, err = a.rewrite(ctx, r, u)
		return err
	})
	if err != nil {
		return err
	}
	return r.reply(http.StatusOK, result)
}

// parseUpload makes every check that does not need the manuscript, so that a bad body creates nothing.
func (r *request) parseUpload(format conversion.Converter, body []byte) (u upload, err error) {
	// "force" lets through an import that looks like a mistake; the gain was not measured. It is off because an empty
	// or cut body would delete text. Turn it on when you mean that. See journal/imports-and-files.md.
	u = upload{format: format, force: r.flag("force")}
	var blank bool
	if u.Document, blank, err = format.Parse(body); err != nil {
		return u, err
	}
	if tag := r.Header.Get("If-Match"); tag != "" {
		tag = strings.Trim(strings.TrimPrefix(tag, "W/"), `"`) // a proxy that compresses makes a tag weak
		if tag != digestIn(u.Version) {                        // or the body's own stamp says more
			u.Version = tag
		}
	}
	if blank && !u.force {
		return u, fail(http.StatusUnprocessableEntity, "there is no text to import; if the manuscript should be empty, "+withForce)
	}
	return u, nil
}

const withForce = "repeat this with --force (force=true in the API)"

// rewrite edits a manuscript as any laptop would, and then leaves it. So whatever co-editors save after it has read
// the text is concurrent with its edits, and is kept: an edit deletes only characters that its author has seen.
func (a *API) rewrite(ctx context.Context, r *request, u upload) (result Imported, err error) {
	if err := a.checkNotDeleted(ctx, r.name, u); err != nil {
		return result, err
	}
	if _, err := a.access.Verify(r.token, time.Now()); err != nil { // it may have expired, and would be refused only later
		return result, unauthorized(err)
	}
	report, err := a.ensure(ctx, r.name)
	if err != nil {
		return result, err
	}
	r.brings = u.Text.Digest()
	v, err := a.startImport(ctx, r)
	if err != nil {
		return result, err
	}
	defer v.quit()
	current, err := v.read()
	if err != nil {
		return result, err
	}
	rec, err := a.recordOf(ctx, r.name, u, v.Ledger())
	if err == nil {
		err = a.recallLost(ctx, v, u, rec)
	}
	if err == nil {
		err = a.noteSavedBodies(ctx, v, u, rec)
	}
	if err != nil {
		return result, err
	}
	if u.format.HoldsThreads {
		if u.stillMeant, err = a.watchErasures(ctx, r, v.Ledger()); err != nil {
			return result, err
		}
		if u.threads, err = a.readThreads(ctx, r); err != nil {
			return result, err
		}
		if u.Earlier, err = a.earlierTraces(ctx, r.name, u.Version, rec.set); err != nil {
			return result, err
		}
		if err := u.format.MatchThreads(u.Document, current, u.threads); err != nil {
			return result, err
		}
		if err := recallExported(r, u, current, rec.set); err != nil {
			return result, err
		}
	}
	p, err := a.planOnce(ctx, r.name, u, current, v.Ledger(), rec)
	if err != nil {
		return result, err
	}
	result = Imported{Created: report.Done, Merged: p.merged}
	result.Inserted, result.Deleted, result.Formatted = measurePatch(p.patch)
	if length := current.Len(); 2*result.Deleted > length && !u.format.IsBlank(current) && !u.force && len(rec.partial) == 0 {
		return result, fail(http.StatusUnprocessableEntity,
			"the import would delete %d of the manuscript's %d characters; if it should, "+withForce, result.Deleted, length)
	}
	if len(p.patch) > 0 {
		if _, err := a.keepVersion(ctx, r, versions.Import, v.reading.Pack(), r.source(v.Ledger())); err != nil {
			return result, err
		}
	}
	if len(p.patch) > 0 && !u.format.IsBlank(current) {
		if err := u.format.Check(p.body, u.threads, u.Document); err != nil {
			return result, err
		}
	}
	// "with_version" keeps the body, so that the same file can be edited further and merged again. It is off because it
	// costs one more version. Turn it on if the file will come back, and names no version; for the others it is
	// implied. The gain was not measured. See journal/bugs/BI4-edited-further-without-with-version.md.
	p.keepsBody = r.flag("with_version") || len(p.patch) > 0 && u.Version != "" && !p.replaces // see earlierBodies
	if p.keepsBody {
		from := r.source(v.Ledger())
		from.Planned = len(p.patch) > 0
		if err := a.keepBase(ctx, r, p.body, from, u.Document); err != nil {
			return result, err
		}
	}
	if err := a.carryOut(ctx, v, u, p, rec); err != nil {
		return result, err
	}
	result.Length = v.Doc().Len()
	result.Version = freshStamp(rec.set, p.body.Digest())
	result.Comments = u.Exported.Encode()
	result.Lost = u.Lost.Lines()
	return result, nil
}

// carryOut makes the edits of a plan, stores what they refer to, and waits until all is saved.
func (a *API) carryOut(ctx context.Context, v *virtualLaptop, u upload, p plan, rec *importRecord) error {
	r := v.request
	addsThreads := len(u.Threads) > 0 && !rec.commented
	noted := (len(p.patch) > 0 || addsThreads) && !u.replacesAnything()
	stop := func() {}
	if noted {
		stop = v.made.record(v.Doc(), v.reading)
	}
	err := v.edit(ctx, p.patch)
	if stop(); err != nil {
		return err
	}
	if noted {
		if err := a.noteAttempt(ctx, v, rec, u, p); err != nil {
			return err
		}
	}
	if err := a.storeImages(ctx, r.name, u.Document); err != nil {
		return imageError(err)
	}
	if addsThreads {
		base := u.Exported
		if p.replaces || base.Manuscript != "" && !base.IsOf(r.name) {
			base = document.ExportedComments{}
		}
		leaveTraces := func(sender *virtualLaptop) error {
			if !noted {
				return nil
			}
			return a.noteTraces(ctx, v, rec, u.Version, sender, u.NewTraces(base))
		}
		if err := a.storeThreads(ctx, r, u.Document, base, u.stillMeant, leaveTraces); err != nil {
			return err
		}
		if noted && r.mayWriteThreads() {
			if err := a.noteComments(ctx, v, rec); err != nil {
				return err
			}
		}
	}
	if u.format.HoldsThreads && r.mayWriteThreads() {
		u.Exported = document.ExportedCommentsOf(r.name, u.Threads)
	}
	v.Leave()
	// A repeat has found all of its body's changes in the text, even if the ledger has forgotten the attempt that made them.
	if err := v.until(ctx, func(s replica.Status) bool { return s.Left }); err != nil || !noted && !p.keepsBody && !rec.made {
		return err
	}
	err = a.note(ctx, v, rec, func(s *versions.Set) {
		s.Reached(p.body.Digest(), v.Ledger())
		if noted { // the ledger says so too, for a while
			s.NoteAt(v.Ledger().Place(), rec.key, factSaved)
			s.NoteAt(v.Ledger().Place(), u.Version, factBody, p.body.Digest())
		}
	})
	if err != nil {
		a.log.Warn("cannot note that an import is saved", "manuscript", r.name, "error", err)
		if p.keepsBody {
			u.Lost.Add(versionNotStored)
		}
	}
	a.dropSteps(ctx, v, rec)
	return nil
}

// checkNotDeleted keeps an old file from making a manuscript that has been deleted.
func (a *API) checkNotDeleted(ctx context.Context, name string, u upload) error {
	if u.Version == "" || u.Version == anyVersion {
		return nil
	}
	report, err := a.server.Call(ctx, name, link.Stat, 0)
	if err == nil && report.Ledger.Erased {
		return fail(http.StatusPreconditionFailed, "%q has been deleted, perhaps since this was exported; to make it again, use --base '*' (If-Match: *)", name)
	}
	return err
}

// hasHadText reports whether anybody has ever written in a manuscript of some name.
func hasHadText(l *manuscriptlog.Ledger) bool {
	return l.Edited != manuscriptlog.NoCut || l.Erasures > 0
}

// A plan is what an import will do.
type plan struct {
	patch    delta.Delta // to the current text
	body     delta.Delta // the text that the body stands for, with the marks that its format cannot show
	merged   bool
	replaces bool // a text that the body was not exported from

	keepsBody bool // as a version
}

// plan refuses an upload that might undo changes which its author has not seen. Emptying the manuscript is such a change,
// so one that is blank takes a file from elsewhere only if it never had text.
func (a *API) plan(ctx context.Context, name string, u upload, current delta.Delta, hadText bool) (plan, error) {
	lost := maps.Clone(u.Lost)
	patch, err := u.patchTo(current)
	if err != nil {
		return plan{}, err
	}
	if patch, err = u.format.ClearingLapsed(current, patch); err != nil {
		return plan{}, err
	}
	p := plan{patch: patch, body: delta.Compose(current, patch)}
	switch {
	case !u.replacesAnything() && (len(patch) == 0 || digestIn(u.Version) == current.Digest() && len(u.earlier) == 0):
		return p, nil
	case u.replacesAnything(), (u.Version == "" || !hadText) && u.format.IsBlank(current):
		p.replaces = true
		return p, nil
	case u.Version == "":
		return plan{}, fail(http.StatusPreconditionRequired, "the import does not say which version of %q it started from, "+
			"so it might undo somebody's work; edit a fresh export instead, or to replace the text as it is now, "+withForce, name)
	}
	const advice = "nothing was changed: export it again and redo your changes there, or to discard the newer work use --base '*' (If-Match: *)"
	base, found := current, digestIn(u.Version) == current.Digest()
	if !found {
		if base, found, err = a.findVersion(ctx, name, u.ledger, digestIn(u.Version)); err != nil {
			return plan{}, err
		}
	}
	if !found {
		return plan{}, fail(http.StatusPreconditionFailed, "%q has changed since version %.32s, which is not kept; "+advice, name, u.Version)
	}
	u.Lost = lost // that patch is not the one that will be made
	if patch, err = u.patchTo(base); err != nil {
		return plan{}, err
	}
	if patch, err = u.format.ClearingLapsed(base, patch); err != nil {
		return plan{}, err
	}
	mine := delta.Compose(base, patch)
	if patch, err = u.format.Merge(base, mine, current, u.Document, u.earlier...); conversion.IsVerdict(err) {
		return plan{}, fail(http.StatusPreconditionFailed, "%q has changed since this was exported, and %v; "+advice, name, err)
	} else if err == nil {
		patch, err = u.format.ClearingLapsed(current, patch)
	}
	return plan{patch: patch, body: mine, merged: true}, err
}

func (u upload) patchTo(text delta.Delta) (delta.Delta, error) {
	patch, err := u.format.Patch(text, u.threads, u.Document)
	if conversion.IsVerdict(err) {
		return nil, fail(http.StatusConflict, "%v; export and import it as a Delta instead", err)
	}
	return patch, err
}

// storeImages stores the images that came in a file, before any edit refers to them, and claims those that it only names.
func (a *API) storeImages(ctx context.Context, name string, file *document.Document) error {
	missing, err := a.claim(ctx, name, blocks.Images(file.Text))
	if err != nil {
		return err
	}
	for _, src := range missing {
		if data := file.Images[src]; data == nil {
			file.Lost.Add("images that neither the file nor this manuscript holds cannot be shown")
		} else if err := a.storeImage(ctx, name, data); err != nil {
			return err
		}
	}
	return nil
}

// measurePatch counts the characters that a patch changes.
func measurePatch(patch delta.Delta) (inserted, deleted, formatted int) {
	for _, op := range patch {
		deleted += op.Delete
		if op.Insert != "" {
			inserted += op.Len()
		} else if len(op.Attributes) > 0 {
			formatted += op.Retain
		}
	}
	return inserted, deleted, formatted
}

// maxRewrites is the edits after which an import gives up.
const maxRewrites = 1 << 20

// edit applies a patch one change at a time, so that it can give up: text that is put under many marks takes an edit
// to remove each. Nothing is sent meanwhile.
func (v *virtualLaptop) edit(ctx context.Context, patch delta.Delta) error {
	patch, err := v.reading.Widen(patch)
	if err != nil {
		return fail(http.StatusRequestEntityTooLarge, "%v; change less at a time", err)
	}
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
		patch = patch[n:]
		made += len(edits)
		v.made.add(edits)
	}
	return nil
}
