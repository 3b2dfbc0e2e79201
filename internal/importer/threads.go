package importer

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"slices"
	"time"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/convert"
	"github.com/stetsync/stet/internal/convert/document"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/internal/versions"
	"github.com/stetsync/stet/threads"
)

// A Word file holds what comments say, which Stet keeps in a second manuscript, NAME/comments.

// MayUseThreads reports whether the token has a level on the comments of the request's manuscript.
func (r *Request) MayUseThreads(level auth.Level) bool {
	return protocol.CheckName(r.threads()) == nil && r.Claims.Level(r.threads()) >= level
}

func (r *Request) threads() string { return r.Name + auth.CommentsSuffix }

// Desk tells a guest who has no laptop from other guests; see threads.Person. Anybody else is known by their subject.
func (r *Request) Desk() string {
	if !r.Claims.IsGuest() {
		return ""
	}
	sum := sha256.Sum256([]byte(r.Token))
	return hex.EncodeToString(sum[:8])
}

// ReadNotes returns the comments of the request's manuscript, which are empty if the token may not read them.
func (im *Importer) ReadNotes(ctx context.Context, r *Request) (*threads.Notes, error) {
	notes := &threads.Notes{Name: r.threads(), Vouch: im.Host.Vouch(r)}
	if !r.MayUseThreads(auth.Read) {
		return notes, nil
	} else if r.Slot.ThreadsTooHeavy != nil {
		return notes, r.Slot.ThreadsTooHeavy
	}
	stored, err := im.Server.Read(ctx, r.threads())
	if err != nil || !stored.Ledger.Exists() {
		return notes, err
	}
	return readNotes(notes, stored)
}

func readNotes(notes *threads.Notes, stored catalog.Copy) (*threads.Notes, error) {
	state, err := stored.StoredLog.At(stored.Ledger.Index)
	if err != nil {
		return notes, err
	}
	notes.ID = state.Ledger.Book()
	return notes.Read(state.Doc.Text()), nil
}

// ReadThreads is ReadNotes for a file.
func (im *Importer) ReadThreads(ctx context.Context, r *Request) ([]document.Thread, error) {
	notes, err := im.ReadNotes(ctx, r)
	return document.ThreadsOf(notes), err
}

// comments is what an attempt has read of the manuscript's, if its format holds threads.
type comments struct {
	threads        []document.Thread
	threadLedger   *manuscriptlog.Ledger
	threadImports  uint64 // these two are from that
	threadErasures uint32
}

// hasStored reports whether the comments with some ledger have what an imported file said. If that has forgotten, they count as
// having it.
func hasStored(l *manuscriptlog.Ledger, f versions.File) bool {
	return f.Import == nil || !f.Import.HasThreads || f.Import.ThreadImports < l.Forgotten() ||
		slices.ContainsFunc(l.Receipts, func(r manuscriptlog.Receipt) bool { return r.File == f.ID })
}

// matchThreads gives the file's threads the ids that they have, or had, in the manuscript.
func (a *attempt) matchThreads(ctx context.Context) error {
	r, file := a.request, a.file
	if !a.Format.HoldsThreads {
		return nil
	}
	if protocol.CheckName(r.threads()) == nil { // even if this token may not add to them, since a better one may repeat the import
		l, err := a.Importer.ledger(ctx, r.threads())
		if err == nil && l.Erased && r.MayUseThreads(auth.Comment) {
			err = a.Host.CheckNotHalfDeleted(ctx, r.Name, a.ledger.Incarnation())
		}
		if err != nil {
			return err
		}
		a.threadLedger, a.threadImports, a.threadErasures = l, l.Imports, l.Erasures
		if a.origin.Import != nil && file.Version != string(a.from) && hasStored(l, a.origin) {
			file.Exported = document.DecodeExportedComments(a.origin.Comments) // its sender could not write this into it
		}
	}
	var err error
	if a.threads, err = a.ReadThreads(ctx, r); err != nil {
		return err
	}
	if err := a.Format.MatchThreads(file, a.current, a.threads); err != nil {
		return err
	}
	if len(file.Threads) == 0 {
		return nil
	}
	if err := a.matchEarlier(); err != nil {
		return err
	}
	// For a file that does not say, its version tells which of its comments have been deleted or reopened since.
	v, found := a.set.Find(a.digest)
	if !found || file.Exported.Manuscript != "" || !r.MayUseThreads(auth.Comment) {
		return nil
	}
	exported, err := a.set.Read(v.ID)
	if err != nil {
		return err
	}
	return a.Format.RecallExported(file, versions.Unpack(exported).Text, a.current, v.Time, a.threads)
}

// matchEarlier compares the file with the earlier ones, the latest first. A thread that one of them has named is settled.
func (a *attempt) matchEarlier() error {
	settled := slices.Clone(a.threads)
	for _, b := range slices.Backward(a.bodies) {
		base := document.DecodeExportedComments(b.Comments)
		if len(base.Threads) == 0 {
			continue
		}
		if err := a.Format.MatchEarlier(a.file, settled, base, b.text); err != nil {
			return err
		}
		for _, t := range base.Threads {
			settled = append(settled, document.Thread{ID: t.ID})
		}
	}
	return nil
}

// newLines returns what to add to the manuscript's comments, which have some threads and some ledger.
func (a *attempt) newLines(p plan, known []document.Thread, l *manuscriptlog.Ledger) string {
	base := a.file.Exported
	// A copy's base is the book's too, unless the file has been given that since the version that it is imported under.
	ofACopy := a.file.Version == string(a.from) && base.SharesAny(known)
	if p.replaces || base.Manuscript != "" && !base.IsOf(a.request.Name) && !ofACopy {
		base = document.ExportedComments{}
	}
	var earlier []document.ExportedComments
	for _, b := range a.bodies {
		if l == nil || !hasStored(l, b.File) {
			continue
		}
		said := document.DecodeExportedComments(b.Comments)
		if b.Import != nil && b.Import.Author != a.request.Claims.Subject {
			said = said.WithoutUndatedReplies()
		}
		earlier = append(earlier, said)
	}
	return a.file.WithEarlier(base, known, earlier).NewLines(known, a.file.WithoutRewordedDeletions(base, known), a.request.Claims.Subject, time.Now())
}

// appliedComments returns the file's, but for any resolving that its sender may not do.
func (a *attempt) appliedComments() document.ExportedComments {
	applied, resolved := document.ExportedCommentsOf(a.request.Name, a.file.Threads), map[string]bool{}
	for _, t := range a.file.Exported.Threads {
		resolved[t.ID] = t.Resolved
	}
	for i, t := range applied.Threads {
		if !a.request.mayWrite() {
			applied.Threads[i].Resolved = resolved[t.ID]
		}
	}
	return applied
}

// addsRemarks reports whether the import would change what the comments say, were it the first of its file.
func (a *attempt) addsRemarks(p plan) bool {
	return a.request.MayUseThreads(auth.Comment) && a.newLines(p, a.threads, nil) != ""
}

// changedThreads returns the ids of those that storeThreads is to add to.
func (a *attempt) changedThreads(p plan) []string {
	if len(a.file.Threads) == 0 || !a.Format.HoldsThreads || !a.request.MayUseThreads(auth.Comment) {
		return nil
	}
	return threads.IDsIn(a.newLines(p, a.threads, a.threadLedger))
}

// storeThreads adds to the manuscript's comments what the file's have gained since its base. A deletion may overtake it, so it
// looks for one before it makes the comments, and again once it has joined them.
func (a *attempt) storeThreads(ctx context.Context, p plan) error {
	r := a.request
	if !a.Format.HoldsThreads {
		return nil
	} else if !r.MayUseThreads(auth.Comment) {
		if len(a.file.Threads) > 0 {
			a.file.Lost.Add("what the comments say was left out, since the token may not write comments")
		}
		return nil
	}
	defer func() { a.file.Exported = document.ExportedCommentsOf(r.Name, a.file.Threads) }()
	if len(a.file.Threads) == 0 {
		return nil
	}
	if err := a.checkNotErased(ctx); err != nil {
		return err
	}
	if _, err := a.Host.Ensure(ctx, r.threads()); err != nil {
		return err
	}
	onThreads := *r
	onThreads.Name = r.threads()
	return a.Change(ctx, &onThreads, func(v *Laptop) error {
		if err := a.checkNotErased(ctx); err != nil || hasStored(v.Ledger(), a.stands) {
			return err
		}
		notes := (&threads.Notes{Name: r.threads(), ID: v.Ledger().Book()}).Read(v.Doc().Text())
		lines := a.newLines(p, document.ThreadsOf(notes), v.Ledger())
		if !r.mayWrite() {
			var settled bool
			if lines, settled = notes.AsOwn(lines, a.Host.Person(r), a.Now()); settled {
				a.file.Lost.Add("comments that the file has resolved or reopened stay as they were")
			}
		}
		v.receipt.File, v.logsAnyway = a.stands.ID, true
		return v.Apply(ctx, notes.Append(notes.Tie(lines, a.ledger.Book())))
	})
}

// checkNotErased fails if the manuscript or its comments have been erased since the attempt read them.
func (a *attempt) checkNotErased(ctx context.Context) error {
	for name, before := range map[string]uint32{a.request.Name: a.ledger.Erasures, a.request.threads(): a.threadErasures} {
		if l, err := a.Importer.ledger(ctx, name); err != nil {
			return err
		} else if l.Erasures != before {
			return catalog.ErrErased
		}
	}
	return nil
}

// keepAnswered leaves a comment on its words if a patch takes it off, though somebody has replied since the file was made. A Word
// file says itself which replies it has seen, and that is dealt with as it is read. For the others the record of the export does.
func (a *attempt) keepAnswered(ctx context.Context, patch delta.Delta) (delta.Delta, error) {
	if a.Format.HoldsThreads || a.from.file() == 0 || len(document.CommentsIn(patch)) == 0 {
		return patch, nil
	}
	threads, err := a.ReadThreads(ctx, a.request)
	if err != nil {
		return nil, err
	}
	unseen, left := document.DecodeExportedComments(a.origin.Comments).Unseen(threads), document.CommentsIn(delta.Compose(a.current, patch))
	spared := func(m delta.Attribute) bool { return m.Type == "comment" && unseen[m.Name] && !left[m.Name] }
	var kept delta.Builder
	for _, op := range patch {
		op.Attributes = slices.DeleteFunc(slices.Clone(op.Attributes), spared)
		kept.Push(op)
	}
	patch = kept.Delta()
	for id := range document.CommentsIn(delta.Compose(a.current, patch)) {
		if !left[id] {
			a.file.Lost.Add(convert.CommentKept)
		}
	}
	return patch, nil
}

// noteBareHighlights lists it if a patch brings the highlight of a comment whose remarks neither the file nor the manuscript has.
func (a *attempt) noteBareHighlights(ctx context.Context, patch delta.Delta) error {
	r := a.request
	if a.Format.HoldsThreads || len(document.CommentsIn(patch)) == 0 || !r.MayUseThreads(auth.Read) || r.Slot.ThreadsTooHeavy != nil {
		return nil
	}
	bare := document.CommentsIn(delta.Compose(a.current, patch))
	for id := range document.CommentsIn(a.current) {
		delete(bare, id)
	}
	if len(bare) == 0 {
		return nil
	}
	threads, err := a.ReadThreads(ctx, r)
	for _, thread := range threads {
		delete(bare, thread.ID)
	}
	for range bare {
		a.file.Lost.Add("comments came as highlights only, since the file does not have what they say; a Word file or a copy brings that too")
	}
	return err
}
