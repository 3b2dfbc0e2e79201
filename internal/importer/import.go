package importer

import (
	"cmp"
	"context"
	"maps"
	"net/http"
	"slices"
	"strings"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/conversion"
	"github.com/stetsync/stet/internal/convert/document"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/problem"
	"github.com/stetsync/stet/internal/suggest"
	"github.com/stetsync/stet/internal/versions"
)

// An Upload is a file to import, with what its sender says about it.
type Upload struct {
	Format      conversion.Converter
	Body        []byte
	IfMatch     string // a stamp, if the file's own is not meant
	Force       bool   // go ahead though it looks like a mistake
	WithVersion bool   // keep the file's text, even if nothing else calls for that
	Suggest     bool   // make its changes as tracked changes

	// Ask has the sender asked, if this may be a file that it has imported before and edited further. FileName helps it answer.
	Ask      bool
	FileName string
}

// A Result says what an import did, in characters.
type Result struct {
	Created   bool `json:"created"`
	Merged    bool `json:"merged"` // with changes that were made after the body's version
	Length    int  `json:"length"`
	Inserted  int  `json:"inserted"`
	Deleted   int  `json:"deleted"`
	Formatted int  `json:"formatted"`

	// Repeated means that an earlier call with the same key had made the import. The counts are that one's.
	Repeated bool `json:"repeated,omitempty"`

	// Foreign means that the stamp it was imported under is none that this manuscript is known to have given.
	Foreign bool `json:"foreign,omitempty"`

	// Version is the one that the body now stands for. Unless it was merged, that has the manuscript's text.
	Version string `json:"version"`

	// Comments is the base that a Word file's comments now have; see document.ExportedComments.
	Comments string `json:"comments,omitempty"`

	// Lost says what the body had that could not be kept.
	Lost []string `json:"lost"`
}

// An attempt is one try at an import, on one reading of the manuscript.
type attempt struct {
	*Importer
	Upload
	request *Request
	file    *document.Document
	from    stamp  // the one that it is imported under
	hash    uint64 // of all that the file says

	// What there is already.
	ledger  *manuscriptlog.Ledger
	current delta.Delta
	set     *versions.Set
	earlier
	comments

	stands versions.File // for the file, once it has been imported

	result       delta.Delta // the text then
	resultDigest string
}

// replacesAnything reports whether the sender has asked for the file's text, whatever the manuscript has.
func (a *attempt) replacesAnything() bool { return a.from == anyVersion || a.from == "" && a.Force }

// isOnce reports whether repeating the import must add nothing, whatever its key. A text can be replaced twice, but would be suggested twice over.
func (a *attempt) isOnce() bool { return a.Suggest || !a.replacesAnything() }

func (a *attempt) isForeign() bool {
	imports, _ := a.from.imports()
	id := a.from.file()
	return id != a.origin.ID && id != exportID(a.request.Name, versions.File{Digest: a.digest, Imports: imports}) && !a.ledger.HasReceipt(id)
}

// Parse makes every check that does not need the manuscript, so that a bad file creates nothing.
func (u Upload) Parse() (*document.Document, error) {
	file, blank, err := u.Format.Parse(u.Body)
	if err == nil && blank && !u.Force {
		err = refuse(http.StatusUnprocessableEntity, problem.TooMuch, "", "if the manuscript should be empty, "+withForce, "there is no text to import")
	}
	return file, err
}

// Import makes a manuscript read like a file that has been parsed, and creates it if need be.
//
// What a Word file's comments say is in another log, and so takes a second commit with its own receipt. That comes after the
// text's, so an import that is refused has changed nothing. If the server dies in between, a repeat makes the second.
func (im *Importer) Import(ctx context.Context, r *Request, u Upload, parsed *document.Document) (result Result, err error) {
	from := stamp(parsed.Version)
	if tag := u.IfMatch; tag != "" && !strings.HasPrefix(parsed.Version, tag+".") { // or the file's own stamp says more
		from = stamp(tag)
	}
	l, err := im.ledger(ctx, r.Name)
	if err != nil {
		return result, err
	} else if first := r.Effects.Earlier(l, r.Key); first != nil && first.Incarnation != l.Incarnation() { // that text has been deleted since
		result.repeat(first.Outcome)
		result.Version, result.Lost = parsed.Version, parsed.Lost.Lines()
		return result, nil
	} else if l.Erased && from != "" && from != anyVersion {
		return result, refuse(http.StatusPreconditionFailed, problem.Deleted, anyVersion, "to make it again, use --base '*' (If-Match: *)",
			"%q has been deleted, perhaps since this was exported", r.Name)
	}
	var created bool
	if r.mayWrite() {
		if created, err = im.Host.Ensure(ctx, r.Name); err != nil {
			return result, err
		}
	}
	var a *attempt
	var p plan
	err = im.Change(ctx, r, func(v *Laptop) (err error) {
		if a != nil && a.ledger.Incarnation() != v.Ledger().Incarnation() {
			return catalog.ErrErased
		}
		file := *parsed
		file.Lost = maps.Clone(file.Lost)
		a = &attempt{Importer: im, Upload: u, request: r, file: &file, from: from, ledger: v.Ledger().Clone()}
		a.hash = hashOf(file.Text.Digest(), file.Threads, file.Exported)
		if u.Suggest {
			a.hash = hashOf(a.hash, "suggested")
		}
		p, err = a.editText(ctx, v)
		result = Result{Created: created, Merged: p.merged, Length: v.Doc().Len(), Foreign: a.isForeign()}
		result.Inserted, result.Deleted, result.Formatted = measure(p.patch)
		if u.Suggest {
			result.Deleted = suggest.Struck(p.patch)
			result.Formatted -= result.Deleted
		}
		if first := r.Effects.Earlier(a.ledger, r.Key); first != nil {
			result.repeat(first.Outcome)
		} else if v.logsAnyway {
			v.call.Key = r.Key
			v.Answer(result.outcome())
		}
		return err
	})
	if err == nil {
		err = a.storeThreads(ctx, p)
	}
	if err == nil {
		err = cmp.Or(p.takenBack, a.noteBareStamp(ctx, p))
	}
	if err != nil {
		return Result{}, err
	}
	result.Version, result.Comments, result.Lost = string(stampOf(a.stands)), a.file.Exported.Encode(), a.file.Lost.Lines()
	return result, nil
}

// editText plans the import, stores all that its receipt will vouch for, and makes its edits on a laptop.
func (a *attempt) editText(ctx context.Context, v *Laptop) (p plan, err error) {
	if a.current, err = v.read(); err != nil {
		return p, err
	}
	if a.set, err = a.Server.Versions(a.request.Name).Load(ctx); err != nil {
		return p, err
	}
	for _, step := range []func(context.Context) error{a.askWhichFile, a.findEarlier, a.matchThreads} {
		if err := step(ctx); err != nil {
			return p, err
		}
	}
	if p, err = a.plan(ctx); err != nil {
		return p, err
	}
	if a.Suggest && len(p.patch) > 0 {
		if p.patch, err = a.track(ctx, p.patch); err != nil {
			return p, err
		}
	}
	a.result = delta.Compose(a.current, p.patch)
	if a.resultDigest = a.result.Digest(); len(p.patch) > 0 {
		if _, err := a.keepBeforeChange(ctx, v, versions.Import, a.resultDigest, a.changedThreads(p)...); err != nil {
			return p, err
		}
		if !a.Format.IsBlank(a.current) {
			if err := a.Format.Check(p.body, a.threads, a.file); err != nil {
				return p, err
			}
		}
	}
	logs := a.repeats == nil && (len(p.patch) > 0 || len(a.file.Threads) > 0 || !a.isOnce() && a.request.Key != 0)
	if err := a.keepBody(ctx, p, v.ID(), logs); err != nil {
		return p, err
	}
	if err := a.apply(ctx, v, p); err != nil {
		return p, err
	}
	v.receipt, v.logsAnyway = manuscriptlog.Receipt{Stamp: a.request.Key, File: a.hash}, logs
	if a.isOnce() {
		v.receipt.Stamp = a.from.keyFor(a.ledger, a.Suggest)
	}
	return p, a.Host.StoreImages(ctx, a.request.Name, a.file)
}

// apply makes a plan's edits, and lists where an offline co-editor's may end up in the wrong place.
func (a *attempt) apply(ctx context.Context, v *Laptop, p plan) error {
	othersWrite := slices.ContainsFunc(a.ledger.Members, func(m manuscriptlog.Member) bool { return m.ID != v.ID() && m.Held != manuscriptlog.NoCut })
	if othersWrite && len(p.patch) > 0 && !p.replaces { // the service cannot know whether they have unsent edits
		for _, doubt := range slices.Sorted(maps.Keys(a.file.Doubts)) {
			a.file.Lost.Add(doubt)
		}
	}
	if err := v.exchangeRejected(ctx, p.patch); err != nil {
		return err
	}
	return v.applyMoving(ctx, a.Format, p.patch, a.file.Moves)
}

// keepBody settles what the file stands for from now on, and stores that if the file may come back.
func (a *attempt) keepBody(ctx context.Context, p plan, laptop uint64, logs bool) error {
	a.stands = versions.File{ID: laptop, Digest: p.body.Digest(), Imports: a.ledger.Imports, Comments: a.origin.Comments, Labels: a.file.NextLabels}
	if a.repeats != nil {
		if kept, found := a.set.File(a.repeats.Laptop); found {
			a.stands = kept
			return nil
		}
		a.stands.ID = a.repeats.Laptop
	} else if logs {
		a.stands.Imports++
	}
	a.stands.Import = &versions.FileImport{
		Author: a.request.Claims.Subject, Time: a.Now(), Name: a.FileName, Named: a.file.Version, From: string(a.from),
		Result: a.resultDigest, HasThreads: len(a.file.Threads) > 0, ThreadImports: a.threadImports,
	}
	if a.Format.HoldsThreads {
		a.stands.Comments = a.appliedComments().Encode()
	}
	if p.takenBack != nil || !a.WithVersion && !(logs && a.from != "" && !p.replaces) {
		return nil
	}
	source := a.request.source(a.ledger, nil)
	source.Planned = len(p.patch) > 0
	if source.Planned && p.merged && !a.Suggest { // for a revert; otherwise that is the body, or a matter of rejecting
		if err := a.keepBase(ctx, a.request, a.result, source, new(document.Losses)); err != nil {
			return err
		}
	}
	return a.keepBase(ctx, a.request, p.body, source, &a.file.Lost, a.stands)
}

// measure counts the characters that a patch changes.
func measure(patch delta.Delta) (inserted, deleted, formatted int) {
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
