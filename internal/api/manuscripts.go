package api

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/limits"
	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/problem"
	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/internal/recovery"
	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/versions"
)

// comments ends the name of the manuscript that holds another's comment threads.
const comments = auth.CommentsSuffix

const (
	defaultPage = 200
	maxPage     = 1000
	keysPerRead = 4  // of metadata take as much of a page's budget as one head, which bounds its size
	readers     = 64 // of files' heads at a time, for one request
)

// A Page is part of the list of manuscripts.
type Page struct {
	Manuscripts []Listed `json:"manuscripts"`
	Next        string   `json:"next,omitempty"`
}

// Listed is a manuscript in a list.
type Listed struct {
	Name string `json:"name"`
	Details
	Changed      time.Time  `json:"changed,omitzero"`
	Level        auth.Level `json:"level"`
	Stored       int        `json:"stored_bytes"`
	VersionBytes int        `json:"version_bytes"`
	EraseTime    time.Time  `json:"erase_time,omitzero"` // if it is in the trash
}

// A nameCache holds the names of all files, so that a large cluster is not listed again for every page.
type nameCache struct {
	mu      sync.Mutex
	names   []string // sorted, and never changed in place
	expires time.Time
}

func (c *nameCache) get(ctx context.Context, s store.Store) ([]string, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if time.Now().Before(c.expires) {
		return c.names, nil
	}
	all, err := s.List(ctx, store.Manuscript)
	if err != nil {
		return nil, err
	}
	// A short list is always fresh, and one of 100,000 is at most 5 seconds old.
	c.names, c.expires = all, time.Now().Add(min(time.Duration(len(all)/1000)*50*time.Millisecond, 5*time.Second))
	return all, nil
}

func (c *nameCache) forget() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.expires = time.Time{}
}

func (a *API) list(r *request) (err error) {
	query := r.URL.Query()
	prefix, after := query.Get("prefix"), query.Get("after")
	limit, err := strconv.Atoi(cmp.Or(query.Get("limit"), strconv.Itoa(defaultPage)))
	if err != nil || limit < 1 || limit > maxPage {
		return fail(http.StatusBadRequest, "limit must be from 1 to %d", maxPage)
	}
	trashed, least := r.flag("trashed"), auth.Read
	var restore recovery.Setting
	if trashed {
		least = auth.Admin
		if restore, _, err = recovery.Read(r.ctx, a.store); err != nil {
			return err
		}
	}
	claims, err := a.listing(r)
	if err != nil {
		return err
	}
	names := slices.Sorted(maps.Keys(claims.Grants))
	if slices.ContainsFunc(names, func(grant string) bool { return strings.HasSuffix(grant, "*") }) {
		if names, err = a.names.get(r.ctx, a.store); err != nil {
			return err
		}
	}
	at, _ := slices.BinarySearch(names, max(prefix, after+"\x00"))
	more := func() bool { return at < len(names) && strings.HasPrefix(names[at], prefix) }

	// Only its file tells whether a manuscript is deleted. After reading so many, the page ends however short it is.
	page := Page{Manuscripts: []Listed{}}
	for budget := limit + 2*maxPage; more() && len(page.Manuscripts) < limit && budget > 0; {
		var batch []Listed
		for ; more() && len(batch) < min(limit-len(page.Manuscripts), defaultPage); at++ {
			name := names[at]
			if level := claims.Level(name); level >= least && !strings.HasSuffix(name, comments) && protocol.CheckName(name) == nil {
				batch = append(batch, Listed{Name: name, Level: level})
				page.Next = name
			}
		}
		budget -= len(batch)
		exists := make([]bool, len(batch))
		err := parallel(r.ctx, len(batch), func(ctx context.Context, i int) error {
			head, err := catalog.FileOf(a.store, batch[i].Name).Head(ctx)
			if err != nil || !head.Ledger.Exists() || head.Ledger.InTrash() != trashed || head.Ledger.TrashedUntil == manuscriptlog.Doomed {
				return err
			} else if trashed {
				batch[i].EraseTime = unix(head.Ledger.KeptUntil(restore.ID, uint64(restore.Began.Unix())))
			}
			exists[i], batch[i].Stored, batch[i].Details = true, head.Stored, detailsOf(head.Ledger)
			if changed := head.LastChange(); changed > 0 {
				batch[i].Changed = unix(changed)
			}
			summary, err := a.server.Versions(batch[i].Name).Summary(ctx)
			batch[i].VersionBytes = summary.Bytes
			return err
		})
		if err != nil {
			return err
		}
		for i := range batch {
			if exists[i] {
				page.Manuscripts = append(page.Manuscripts, batch[i])
				budget -= len(batch[i].Metadata) / keysPerRead
			}
		}
	}
	if !more() {
		page.Next = ""
	}
	return r.reply(http.StatusOK, page)
}

func parallel(ctx context.Context, n int, f func(ctx context.Context, i int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(readers)
	for i := range n {
		group.Go(func() error { return f(ctx, i) })
	}
	return group.Wait()
}

// A Manuscript is one manuscript's storage and pins.
type Manuscript struct {
	Name string `json:"name"`
	Details
	Cut          uint32   `json:"cut"`
	Stored       int      `json:"stored_bytes"`
	Versions     int      `json:"versions"`
	VersionBytes int      `json:"version_bytes"` // besides Stored
	Images       int      `json:"images"`
	ImageBytes   int      `json:"image_bytes"` // likewise
	Edits        uint64   `json:"edits_since_cut"`
	Connected    int      `json:"connected"`
	Pins         []Pin    `json:"pins"`
	Samples      []Sample `json:"samples"`
}

// A Sample is the storage at a cut.
type Sample struct {
	Time        time.Time `json:"time"`
	Stored      uint64    `json:"stored_bytes"`
	Uncompacted uint64    `json:"uncompacted_bytes"`
}

// exists is false for a manuscript in the trash, as far as most calls are concerned.
func exists(l *manuscriptlog.Ledger) bool { return l.InUse() }

func (r *request) missing() error { return problem.NoManuscript(r.name) }

func (a *API) describe(r *request, status int, report link.Report, err error) error {
	if err != nil {
		return err
	}
	l := report.Ledger
	if !exists(l) {
		return missingIn(l, r.name)
	}
	versions, err := a.server.Versions(r.name).Summary(r.ctx)
	if err != nil {
		return err
	}
	images, err := a.server.Images(r.name).Usage(r.ctx)
	if err != nil {
		return err
	}
	m := Manuscript{
		Name: r.name, Details: detailsOf(l), Cut: l.Newest().Cut, Stored: report.Stored, Versions: versions.Count, VersionBytes: versions.Bytes,
		Images: images.Count, ImageBytes: images.Bytes,
		Edits: l.Window.Edits, Connected: report.Connected, Pins: []Pin{}, Samples: []Sample{},
	}
	for _, member := range l.MembersUnder(report.BackupPoints) {
		if !member.IsArchive() || !a.server.KeepsSecondCopy() { // whose pin nobody has asked for, or can retire
			m.Pins = append(m.Pins, pinOf(l, &member, report.Present))
		}
	}
	for _, s := range l.Samples {
		m.Samples = append(m.Samples, Sample{unix(s.Time), s.Stored, s.Uncompacted})
	}
	return r.reply(status, m)
}

func unix(seconds uint64) time.Time { return time.Unix(int64(seconds), 0).UTC() }

func (a *API) stat(r *request) error {
	report, err := a.server.Call(r.ctx, r.name, link.Stat, link.WithPresence)
	return a.describe(r, http.StatusOK, report, err)
}

func (a *API) create(r *request) error {
	if made, err := a.isNoted(r); err != nil {
		return err
	} else if report, err := a.server.Call(r.ctx, r.name, link.Stat, 0); made || err != nil || r.effects.Earlier(report.Ledger, r.key) != nil {
		return a.describe(r, http.StatusCreated, report, err)
	}
	claimed, err := a.claimComments(r.ctx, r.name)
	if err != nil {
		return err
	}
	report, err := a.ensureWith(r.ctx, r.name, a.importer.Creation(r.claims.Subject, r.key))
	switch {
	case err == nil && report.Ledger.ReceiptOf(r.key) != nil:
	case err == nil && report.Repeated:
		return fail(http.StatusServiceUnavailable, "%q exists now, but the cluster's answer was lost, so it is not known whether this request made it", r.name)
	case err == nil && !report.Done && !claimed && !isRevivedComments(r.name, report.Ledger):
		return fail(http.StatusConflict, "%q exists already; choose another name, or import into it", r.name)
	case err == nil: // comments that were only claimed
		_, err = a.noteCall(r.ctx, r, 0)
	}
	return a.describe(r, http.StatusCreated, report, err)
}

// ensure creates a manuscript if there is none, and then waits a little for its file, so that lists show it.
// The report is Done if this call may have made it, and then Repeated if that is not certain.
func (a *API) ensure(ctx context.Context, name string) (link.Report, error) {
	return a.ensureWith(ctx, name, nil)
}

// ensureWith has a link.Opening logged if it makes the manuscript.
func (a *API) ensureWith(ctx context.Context, name string, opening []byte) (link.Report, error) {
	report, err := a.server.Call(ctx, name, link.Stat, 0)
	if err == nil && report.Ledger.InTrash() {
		err = problem.Trashed(http.StatusConflict, name)
	}
	if err != nil || report.Ledger.Exists() {
		return link.Report{Ledger: report.Ledger}, err
	}
	account := limits.AccountOf(ctx)
	if err := account.MayCreate(); err != nil {
		return link.Report{}, err
	}
	if err := paceCreation(ctx, account); err != nil {
		return link.Report{}, err
	}
	if _, err := a.claimComments(ctx, name); err != nil {
		return link.Report{}, err
	}
	for !report.Ledger.Exists() {
		if report.Ledger.Erased {
			if err := errors.Join(a.clearLeftovers(ctx, name, report.Ledger), a.reviveComments(ctx, target{name, report.Ledger.Incarnation()})); err != nil {
				return link.Report{}, err
			}
		}
		if report, err = a.server.CallWith(ctx, name, link.Create, report.Ledger.Incarnation(), opening); err != nil {
			return report, err
		} else if report.Repeated && !report.Ledger.Exists() {
			return report, catalog.ErrErased
		}
	}
	report.Repeated = report.Repeated && !report.Done
	if report.Done = report.Done || report.Repeated; !report.Done {
		return report, nil
	}
	account.Create()
	defer a.names.forget()
	for pause := time.Millisecond; pause < time.Second; pause *= 2 {
		if listed, _, err := a.server.Peek(ctx, name); listed || err != nil {
			break
		}
		time.Sleep(pause)
	}
	return report, nil
}

// reviveComments lets the next manuscript of a deleted name have comments. A laptop cannot make what has been deleted.
func (a *API) reviveComments(ctx context.Context, deleted target) error {
	name := deleted.name + comments
	if protocol.CheckName(name) != nil {
		return nil
	}
	report, err := a.server.Call(ctx, name, link.Stat, 0)
	if err == nil && report.Ledger.Exists() && report.Ledger.Edited != manuscriptlog.NoCut {
		return a.checkClaimed(ctx, deleted)
	}
	for err == nil && report.Ledger.Erased {
		if err = a.noteClaim(ctx, deleted); err == nil {
			report, err = a.server.Call(ctx, name, link.Create, report.Ledger.Incarnation())
		}
	}
	return err
}

// Comments under a deleted name may be its next manuscript's, which somebody has stored ahead of the text. Or they may be the
// last one's, which release 1.0 or a backup has left. So whoever makes them now notes factClaimed, with the name's incarnation, in their
// versions. Any others are neither erased nor handed on until somebody says which they are.
const factClaimed = "claimed"

// claimComments gives comments under a deleted name to its next manuscript, and reports whether that was still to do. It does
// nothing for any other name.
func (a *API) claimComments(ctx context.Context, name string) (isNew bool, _ error) {
	book, isComments := strings.CutSuffix(name, comments)
	if !isComments || protocol.CheckName(book) != nil {
		return false, nil
	}
	l, err := a.ledger(ctx, book)
	if err != nil || !l.Erased {
		return false, err
	}
	deleted := target{book, l.Incarnation()}
	if claimed, err := a.isClaimed(ctx, deleted); err != nil || claimed {
		return false, err
	}
	return true, a.noteClaim(ctx, deleted)
}

func (a *API) noteClaim(ctx context.Context, deleted target) error {
	return a.server.Versions(deleted.name+comments).Update(ctx, func(s *versions.Set) error {
		s.Note(factClaimed, deleted.incarnation)
		return nil
	})
}

func (a *API) isClaimed(ctx context.Context, deleted target) (bool, error) {
	set, err := a.server.Versions(deleted.name + comments).Load(ctx)
	return err == nil && set.Noted(factClaimed, deleted.incarnation), err
}

func (a *API) checkClaimed(ctx context.Context, deleted target) error {
	if claimed, err := a.isClaimed(ctx, deleted); err != nil || claimed {
		return err
	}
	if l, err := a.ledger(ctx, deleted.name); err != nil || l.Incarnation() != deleted.incarnation { // somebody else has made it meanwhile
		return err
	}
	return fail(http.StatusConflict, "%q has been deleted, but still has comments; to erase them run `stet delete %[1]s`, "+
		"or to give them to the new manuscript run `stet create %s`, and then try again", deleted.name, deleted.name+comments)
}

// isRevivedComments reports whether a manuscript is as reviveComments leaves it. Its book may have been made just before, by
// somebody who makes the two one after the other.
func isRevivedComments(name string, l *manuscriptlog.Ledger) bool {
	return strings.HasSuffix(name, comments) && l.Erasures > 0 && l.Edited == manuscriptlog.NoCut
}

// A target is a manuscript that a deletion means.
type target struct {
	name        string
	incarnation uint64
}

// targetsOf returns what deleting a name erases: its comments, and then the manuscript, as both were at one moment.
func (a *API) targetsOf(ctx context.Context, name string) ([]target, error) {
	if protocol.CheckName(name+comments) != nil {
		book, err := a.ledger(ctx, name)
		if err != nil {
			return nil, err
		}
		return []target{{name, book.Incarnation()}}, nil
	}
	for {
		var seen [3]*manuscriptlog.Ledger
		for i, one := range []string{name + comments, name, name + comments} {
			var err error
			if seen[i], err = a.ledger(ctx, one); err != nil {
				return nil, err
			}
		}
		switch book, notes := seen[1], seen[2]; {
		case notes.Incarnation() != seen[0].Incarnation():
		case book.Exists() && notes.Index == 0 && !strings.HasSuffix(name, comments):
			// Only what has existed can be erased, and a laptop that is offline may have the first comment.
			if _, err := a.server.Call(ctx, name+comments, link.Create, notes.Incarnation()); err != nil {
				return nil, err
			}
		case book.Erased && notes.Exists() && isRevivedComments(name+comments, notes): // they are the next manuscript's
			return []target{{name, book.Incarnation()}}, nil
		default:
			return []target{{name + comments, notes.Incarnation()}, {name, book.Incarnation()}}, nil
		}
	}
}

func (a *API) ledger(ctx context.Context, name string) (*manuscriptlog.Ledger, error) {
	report, err := a.server.Call(ctx, name, link.Stat, 0)
	return report.Ledger, err
}

// AbsentHeader is on the answer to a deletion that has only barred a name.
const AbsentHeader = "Stet-Absent"

// delete takes the comments first, so that asking again after a failure finishes the job.
func (a *API) delete(r *request) error {
	targets, err := a.targetsOf(r.ctx, r.name)
	if err != nil {
		return err
	}
	book := targets[len(targets)-1]
	if err := a.checkErasable(r.ctx, book); err != nil {
		return err
	} else if done, err := a.hasDeletedAnother(r); err != nil || done {
		return r.done(err)
	}
	if r.flag("trashed") {
		if err := a.doom(r, book); err != nil {
			return err
		}
	}
	if len(targets) > 1 && manuscriptlog.IncarnationExists(book.incarnation) && !strings.HasSuffix(r.name, comments) {
		a.noteDeletion(r.ctx, book)
	}
	var last link.Report
	for _, t := range targets {
		if last, err = a.server.Call(r.ctx, t.name, link.Erase, t.incarnation); err != nil {
			return err
		}
		if !last.Done && last.Ledger.Exists() {
			return fail(http.StatusServiceUnavailable, "%q has been made anew since this request began, and is left as it is; look at it before you delete it again", t.name)
		}
	}
	if last.Ledger.Erasures == 0 {
		return fail(http.StatusServiceUnavailable, "any comments of %q are deleted, but its owner does not yet keep laptops from bringing it back; try again", r.name)
	}
	if err := a.clearLeftovers(r.ctx, r.name, last.Ledger); err != nil {
		return err
	}
	if book.incarnation == manuscriptlog.UnusedIncarnation {
		r.w.Header().Set(AbsentHeader, "true")
	}
	return r.done(nil)
}

// hasDeletedAnother reports whether the request repeats the deletion of an earlier manuscript of its name.
func (a *API) hasDeletedAnother(r *request) (bool, error) {
	if r.key == 0 {
		return false, nil
	}
	l, err := a.ledger(r.ctx, r.name)
	if err != nil {
		return false, err
	}
	var book uint64
	if l.Exists() {
		book = l.Book()
	}
	meant, err := a.noteCall(r.ctx, r, book)
	return l.Exists() && meant != book, err
}

// checkErasable fails if a name has never had a manuscript, since any comments under it are then those of one that is to come.
// In a cluster that has been restored, it may have had one that only laptops know of.
func (a *API) checkErasable(ctx context.Context, book target) error {
	if book.incarnation != manuscriptlog.UnusedIncarnation {
		return nil
	}
	setting, _, err := recovery.Read(ctx, a.store)
	if err == nil && setting.ID == 0 {
		return problem.NoManuscript(book.name)
	}
	return err
}

// factDeleting is noted, with a manuscript's incarnation, in the versions of its comments. Notes outlast an erasure.
const factDeleting = "deleting"

// noteDeletion lets an import tell comments that are being deleted with their manuscript from those that it may make again.
// Versions that are damaged must not keep a manuscript from being deleted.
func (a *API) noteDeletion(ctx context.Context, book target) {
	err := a.server.Versions(book.name+comments).Update(ctx, func(s *versions.Set) error {
		s.Note(factDeleting, book.incarnation)
		return nil
	})
	if err != nil {
		a.log.Warn("cannot note that a deletion has begun", "manuscript", book.name, "error", err)
	}
}

// checkNotHalfDeleted is called if a manuscript's comments are erased.
func (a *API) checkNotHalfDeleted(ctx context.Context, book target) error {
	set, err := a.server.Versions(book.name + comments).Load(ctx)
	if err == nil && set.Noted(factDeleting, book.incarnation) {
		return fail(http.StatusConflict, "%q is being deleted, and its comments are gone; if that was broken off, delete it again, "+
			"or to go on with it run `stet create %s`", book.name, book.name+comments)
	}
	return err
}

// clearLeftovers erases any versions and images that a deleted name still has. An owner of release 1.0 can leave some, and so
// can a backup that was made while the name was used again.
func (a *API) clearLeftovers(ctx context.Context, name string, l *manuscriptlog.Ledger) error {
	if !l.Erased || l.Sealed < l.Origin { // the owner has still to clear them
		return nil
	}
	usage, err := a.server.Images(name).Usage(ctx)
	if err != nil {
		return err
	}
	mayHaveBases := l.Branch != 0
	if summary, err := a.server.Versions(name).Summary(ctx); err == nil && summary.Count+usage.Count+usage.Notes == 0 && !mayHaveBases {
		return nil
	}
	return a.server.ClearAttached(ctx, name, l)
}

func (a *API) retire(r *request) error {
	id, err := strconv.ParseUint(r.PathValue("id"), 16, 64)
	if err != nil {
		return fail(http.StatusBadRequest, "a laptop's id is hexadecimal; `stet stat` shows them")
	}
	err = a.unlessNoted(r, func() error {
		report, err := a.server.CallWith(r.ctx, r.name, link.Retire, id, a.importer.Retirement(id, r.key))
		if err == nil && !exists(report.Ledger) {
			return missingIn(report.Ledger, r.name)
		} else if err == nil && report.Ledger.Find(id) < 0 {
			return fail(http.StatusNotFound, "%q knows no laptop %x; `stet stat` shows those that hold pins", r.name, id)
		}
		return err
	})
	if err != nil {
		return err
	}
	return a.stat(r)
}
