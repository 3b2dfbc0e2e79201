package api

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"

	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/conversion"
	"github.com/stetsync/stet/internal/convert"
	"github.com/stetsync/stet/internal/importer"
	"github.com/stetsync/stet/internal/limits"
	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/internal/versions"
)

// A Version is a stored reading of a manuscript.
type Version struct {
	ID      int             `json:"id"`
	Reason  versions.Reason `json:"reason"`
	Name    string          `json:"name,omitempty"`
	Author  string          `json:"author"`
	Time    time.Time       `json:"time"`
	Until   time.Time       `json:"until,omitzero"` // if it is hourly: the text read so from its Time until then
	Expires time.Time       `json:"expires,omitzero"`
	Length  int             `json:"length"`
	Stored  int             `json:"stored_bytes"`

	OtherBook bool `json:"other_book,omitempty"` // it is of another book of this name, so only admins see it

	manuscriptlog.Editors // since the version before
}

func (h history) describe(v versions.Version, editors manuscriptlog.Editors) Version {
	return Version{v.ID, v.Reason, v.Name, v.Author, v.Time, v.Until, v.Expires, v.Length, v.Bytes(), v.IsOfAnotherBook(h.stored.Ledger), editors}
}

// Versions lists a manuscript's versions, newest first.
type Versions struct {
	Versions []Version `json:"versions"`
	Stored   int       `json:"stored_bytes"`
}

// Naming is a request to name the present text, or a version.
type Naming struct {
	Name string `json:"name"`
}

// A Comparison is how one reading differs from another.
type Comparison struct {
	Changes []versions.Change `json:"changes"`
}

// Restoring and Restored are the body and the answer of a request to restore a version.
type (
	Restoring = importer.Restoring
	Restored  = importer.Restored
)

// Present stands for the manuscript's current text where a version's ID is expected.
const Present = "present"

// A history is a manuscript and its versions, as one request found them.
type history struct {
	stored   catalog.Copy
	set      *versions.Set
	tooHeavy error      // see request
	level    auth.Level // the caller's
}

// shows reports whether the caller may know of a version.
func (h history) shows(v versions.Version) bool {
	return !v.Expired(time.Now()) && (h.level == auth.Admin || !v.IsOfAnotherBook(h.stored.Ledger)) && (h.level >= auth.Write || v.Reason != versions.Hour)
}

func (a *API) history(r *request) (history, error) {
	if r.job.Slot.TooHeavy != nil {
		return a.storedHistory(r.ctx, r)
	}
	return a.historyFrom(r.ctx, r, a.importer.CatchUp)
}

// historyFrom is the only way from a request to the text of a version.
func (a *API) historyFrom(ctx context.Context, r *request, read func(context.Context, string) (catalog.Copy, error)) (h history, err error) {
	if !r.claims.SeesVersions(r.name) {
		return h, fail(http.StatusForbidden, "a link to read or comment shows %q as it is now, and none of its versions; ask for a link to suggest or write", r.name)
	}
	h.tooHeavy, h.level = r.job.Slot.TooHeavy, r.claims.Level(r.name)
	if h.stored, err = read(ctx, r.name); err != nil {
		return h, err
	}
	if !exists(h.stored.Ledger) {
		return h, missingIn(h.stored.Ledger, r.name)
	}
	h.set, err = a.loadVersions(ctx, h.stored)
	return h, err
}

// loadVersions returns a manuscript's own versions.
func (a *API) loadVersions(ctx context.Context, c catalog.Copy) (*versions.Set, error) {
	set, err := a.server.Versions(c.Name).Load(ctx)
	if err != nil || !set.HasLeftovers(c.Ledger.Origin) {
		return set, err
	}
	if err := a.server.DropLeftovers(ctx, c.Name); err != nil {
		return nil, err
	}
	return a.server.Versions(c.Name).Load(ctx)
}

// version returns the one whose ID is in a path or a query.
func (h history) version(id string) (versions.Version, error) {
	number, _ := strconv.Atoi(id)
	v, ok := h.set.Get(number)
	if !ok || !h.shows(v) {
		return v, noVersion(id)
	}
	return v, nil
}

func noVersion(id string) error {
	return fail(http.StatusNotFound, "there is no version %.20q; it may have expired, and `stet versions list` shows those there are", id)
}

// reading returns the text of a version, or of the Present.
func (h history) reading(c conversion.Converter, id string, p conversion.Purpose) (none versions.Ordered, _ error) {
	shown := func(reading versions.Reading, order versions.Order) (versions.Ordered, error) {
		reading, err := c.WithoutDropped(reading)
		return versions.Ordered{Reading: reading, Order: order}, err
	}
	if id == Present {
		if h.tooHeavy != nil {
			return none, h.tooHeavy
		}
		state, err := h.stored.StoredLog.At(h.stored.StoredLog.Last())
		if err != nil {
			return none, err
		}
		reading, err := conversion.Read(state.Doc, p)
		if err != nil {
			return none, err
		}
		return shown(reading, state.Doc.StoredOrder())
	}
	v, err := h.version(id)
	if err != nil {
		return none, err
	}
	packed, err := h.set.Read(v.ID)
	if err != nil {
		return none, err
	}
	reading, err := conversion.Within(p, versions.Unpack(packed).Within)
	if err != nil {
		return none, fail(http.StatusConflict, "the version is too heavily marked for a server to convert: %v", err)
	}
	if v.Reason == versions.Deletion {
		reading = reading.Undropped() // release 1.0 stored it with the marks that hide text
	}
	return shown(reading, v.Order())
}

// storedHistory is history without the versions that the next cut would keep. It never loads the text.
func (a *API) storedHistory(ctx context.Context, r *request) (history, error) {
	return a.historyFrom(ctx, r, a.server.Read)
}

func (a *API) listVersions(r *request) (err error) {
	var h history
	// "stored_only" lists the versions of a stuck manuscript, since it reads no edits; the gain was not measured. It is
	// off because it misses the versions since the last cut. Turn it on before a discard. No journal entry covers it;
	// see docs/operating.md.
	switch {
	case r.flag("hourly") && r.claims.Level(r.name) < auth.Write:
		return fail(http.StatusForbidden, "hourly versions need write access to %q", r.name)
	case r.flag("stored_only"):
		h, err = a.storedHistory(r.ctx, r)
	case r.flag("hourly"):
		h, err = a.hourlyHistory(r)
	default:
		h, err = a.history(r)
	}
	if err != nil {
		return err
	}
	summary, err := a.server.Versions(r.name).Summary(r.ctx)
	if err != nil {
		return err
	}
	list := Versions{Versions: []Version{}, Stored: summary.Bytes}
	editors := h.set.Editors(time.Now())
	for _, v := range slices.Backward(h.set.List()) {
		if h.shows(v) && (v.Reason != versions.Hour || r.flag("hourly")) {
			list.Versions = append(list.Versions, h.describe(v, editors[v.ID]))
		}
	}
	if r.flag("hourly") { // those are stored late
		slices.SortStableFunc(list.Versions, func(a, b Version) int { return b.Time.Compare(a.Time) })
	}
	return r.reply(http.StatusOK, list)
}

func (r *request) versionName() (string, error) {
	var body Naming
	if err := r.decode(&body); err != nil {
		return "", err
	}
	name := strings.TrimSpace(body.Name)
	if name == "" || len(name) > versions.MaxName || strings.ContainsFunc(name, unicode.IsControl) {
		return "", fail(http.StatusBadRequest, "a version's name must be 1 to %d bytes, without control characters", versions.MaxName)
	}
	return name, nil
}

// changeVersions makes a change that names one version, and answers with that.
func (a *API) changeVersions(r *request, h history, name string, status int, change func(*versions.Set) (versions.Version, error)) error {
	account := limits.AccountOf(r.ctx)
	if err := account.MayStore(); err != nil {
		return err
	}
	var v versions.Version
	var set *versions.Set
	err := a.server.VersionsOf(r.name, h.stored.Ledger).Update(r.ctx, func(s *versions.Set) (err error) {
		set = s
		id, made := s.Call(r.key)
		if !r.effects.NoteRepeat(made) {
			v, err = change(s)
			s.NoteCall(r.key, uint64(v.ID))
		} else if v, made = s.Get(int(id)); !made {
			return fail(http.StatusNotFound, "this was done before, and its version %d has been erased since", id)
		}
		return err
	})
	switch {
	case errors.Is(err, versions.ErrFull):
		return fail(http.StatusConflict, "%v; erase some first", err)
	case errors.Is(err, versions.ErrNotFound):
		return noVersion(r.PathValue("id"))
	case err != nil:
		return err
	}
	account.Store(v.Bytes())
	v.Name = name // as a repeat was first told
	return r.reply(status, h.describe(v, set.Editors(time.Now())[v.ID]))
}

func (a *API) saveVersion(r *request) error {
	name, err := r.versionName()
	if err != nil {
		return err
	}
	save := func() error {
		h, err := a.history(r)
		if err != nil {
			return err
		}
		reading, err := h.reading(r.job.Slot.Converter(r.Context(), nil), Present, conversion.ToCompare)
		if err != nil {
			return err
		}
		source, err := r.job.Source(h.stored.Ledger, reading.Order)
		if err != nil {
			return err
		}
		v := versions.Version{Reason: versions.Named, Name: name, Author: r.claims.Subject, Time: a.importer.Now()}
		return a.changeVersions(r, h, name, http.StatusCreated, func(s *versions.Set) (versions.Version, error) {
			return s.AddFrom(source, v, reading.Pack())
		})
	}
	for {
		if err := a.convert(r.ctx, r, needs{versions: true}, save); !errors.Is(err, versions.ErrErasedMeanwhile) {
			return err
		}
	}
}

func (a *API) nameVersion(r *request) error {
	name, err := r.versionName()
	if err != nil {
		return err
	}
	return a.convert(r.ctx, r, needs{versions: true}, func() error {
		h, err := a.history(r)
		if err != nil {
			return err
		}
		v, err := h.version(r.PathValue("id"))
		if err != nil {
			return err
		}
		return a.changeVersions(r, h, name, http.StatusOK, func(s *versions.Set) (versions.Version, error) { return s.SetName(v.ID, name) })
	})
}

func (a *API) exportVersion(r *request) error {
	format, err := r.exportFormat()
	if err != nil {
		return err
	}
	return a.sendFile(r, needs{versions: true}, func() ([]byte, error) {
		h, err := a.history(r)
		if err != nil {
			return nil, err
		}
		return a.renderVersion(r, h, r.PathValue("id"), format)
	})
}

func (a *API) renderVersion(r *request, h history, id string, format *convert.Format) ([]byte, error) {
	reading, err := h.reading(r.job.Slot.Converter(r.Context(), nil), id, conversion.ToRender)
	if err != nil {
		return nil, err
	}
	file := conversion.FileOf(reading.Reading, format)
	body, err := a.render(r, format, file)
	if err == nil {
		r.describeFile(format, file)
	}
	return body, err
}

func (a *API) compareVersions(r *request) error {
	other := cmp.Or(r.URL.Query().Get("with"), Present)
	var comparison Comparison
	err := a.convert(r.ctx, r, needs{versions: true}, func() error {
		h, err := a.history(r)
		if err != nil {
			return err
		}
		var first versions.Ordered
		if other == Present {
			first, err = a.toRestore(r.Context(), r, h)
		} else {
			first, err = h.reading(r.job.Slot.Converter(r.Context(), nil), r.PathValue("id"), conversion.ToCompare)
		}
		if err != nil {
			return err
		}
		second, err := h.reading(r.job.Slot.Converter(r.Context(), nil), other, conversion.ToCompare)
		if err != nil {
			return err
		}
		long := versions.Keys(slices.Concat(first.Long, second.Long))
		comparison.Changes, err = r.job.Slot.Converter(r.Context(), nil).Compare(versions.Without(first.Text, long), versions.Without(second.Text, long), versions.Orders{first.Order, second.Order})
		return err
	})
	if err != nil {
		return err
	}
	return r.reply(http.StatusOK, comparison)
}

func (a *API) restoreVersion(r *request) error {
	body := Restoring{}
	if err := r.decodeWithoutNull(&body); err != nil {
		return err
	}
	restore := func(a *API, r *request) error { return a.restoreAs(r, body) }
	if body.Discard {
		restore = destroying(restore)
	}
	return restore(a, r)
}

func (a *API) restoreAs(r *request, body Restoring) error {
	// Like an import, it goes on if the caller hangs up.
	ctx, cancel := r.outlasting(a.importTimeout())
	defer cancel()
	var result Restored
	err := a.convert(ctx, r, needs{versions: true, turn: !body.Discard}, func() (err error) {
		if r.key != 0 { // first, since its version may have gone, and a discard cannot be taken back
			ledger, err := a.ledger(ctx, r.name)
			if err != nil {
				return err
			} else if first := r.effects.Earlier(ledger, r.key); first != nil {
				result = importer.RestoredBefore(first.Outcome)
				return nil
			}
		}
		if body.Discard {
			result, err = a.restoreByDiscarding(ctx, r, body)
			return err
		}
		h, err := a.history(r)
		if err != nil {
			return err
		}
		version, err := a.toRestore(ctx, r, h)
		if err != nil {
			return err
		}
		if from, to := body.From, body.To; (from != nil || to != nil) && (from == nil || to == nil || *from < 0 || *from > *to || *to > version.Text.Len()) {
			return fail(http.StatusBadRequest, "a passage needs from and to, in order and within the version's %d characters", version.Text.Len())
		}
		result, err = a.importer.Restore(ctx, r.job, h.stored.Ledger.Incarnation(), version, body)
		return err
	})
	if err != nil {
		return err
	}
	return r.reply(http.StatusOK, result)
}

// restoreByDiscarding never loads the present text. The manuscript's versions, images, comment threads, title and metadata stay.
func (a *API) restoreByDiscarding(ctx context.Context, r *request, body Restoring) (Restored, error) {
	if r.claims.Level(r.name) < auth.Admin {
		return Restored{}, fail(http.StatusForbidden, "discarding the present text needs admin access to %q", r.name)
	}
	if !body.IsWhole() {
		return Restored{}, fail(http.StatusBadRequest, "only a whole version can take the place of a discarded text")
	}
	h, err := a.storedHistory(ctx, r)
	if err != nil {
		return Restored{}, err
	}
	if _, err := h.version(r.PathValue("id")); err != nil {
		return Restored{}, err
	}
	version, err := a.toRestore(ctx, r, h)
	if err != nil {
		return Restored{}, err
	}
	if err := limits.AccountOf(ctx).MayStore(); err != nil {
		return Restored{}, err
	}
	return a.importer.Discard(ctx, r.job, h.stored.Ledger, version.Reading)
}

func (a *API) eraseVersion(r *request) error {
	h, err := a.history(r)
	if err != nil {
		return err
	}
	if _, made := h.set.Call(r.key); r.effects.NoteRepeat(made) {
		return r.done(nil)
	}
	gone, err := h.version(r.PathValue("id"))
	if err != nil {
		return err
	}
	err = a.server.Versions(r.name).Update(r.ctx, func(s *versions.Set) error {
		s.NoteCall(r.key, 0)
		s.NoteErasure(h.stored.Ledger.Position())
		return s.Remove(func(v versions.Version) bool { return v.ID == gone.ID })
	})
	if err == nil {
		r.w.WriteHeader(http.StatusNoContent)
	}
	return err
}

// eraseVersions erases those of the manuscript's comments too.
func (a *API) eraseVersions(r *request) error {
	a.isNoted(r) // only so that the answer says if it is a repeat
	for _, name := range []string{r.name, r.name + comments} {
		if protocol.CheckName(name) != nil {
			continue
		}
		// The erasure notes the manuscript's place, which must tell it from any log that has been lost.
		if _, err := a.server.Call(r.ctx, name, link.LogRestore, 0); err != nil {
			return err
		}
		c, err := a.server.Read(r.ctx, name)
		switch {
		case err != nil:
			return err
		case exists(c.Ledger):
			err = a.server.VersionsOf(name, c.Ledger).EraseAll(r.ctx, c.StoredLog, c.Ledger.Place(), r.key)
		case name == r.name:
			if made, err := a.isNoted(r); err != nil || !made {
				return cmp.Or(err, missingIn(c.Ledger, name))
			}
		}
		if err != nil {
			return err
		}
	}
	return r.done(nil)
}
