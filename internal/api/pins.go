package api

import (
	"cmp"
	"context"
	"encoding/json"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/backup"
	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/store"
)

// A Pin is a laptop that may edit, and the oldest cut that it holds.
type Pin struct {
	Laptop  string    `json:"laptop"`
	Name    string    `json:"name"`
	Cut     uint32    `json:"cut"`
	Since   time.Time `json:"since"`
	Expires time.Time `json:"expires,omitzero"` // as the laptop has asked, if it stays silent
	Cold    bool      `json:"cold,omitempty"`   // only the service keeps what it needs

	Connected bool `json:"connected,omitempty"` // to this manuscript, now

	// Cost is how much smaller the snapshot would be without the listed pins on this cut. It is nil unless it was measured.
	Cost *int `json:"cut_bytes,omitempty"`
}

func pinOf(l *manuscriptlog.Ledger, m *manuscriptlog.Member, present []uint64) Pin {
	p := Pin{Laptop: strconv.FormatUint(m.ID, 16), Name: m.Name, Cut: min(m.Held, m.Granted), Since: unix(m.Seen)}
	p.Cold, p.Connected = p.Cut < l.Shelving.HotFrom, slices.Contains(present, m.ID)
	if m.Expiry > 0 {
		p.Expires = unix(m.Seen + uint64(m.Expiry))
	}
	return p
}

// A pinFilter chooses pins. Every field that is set must match.
type pinFilter struct {
	name        string
	subject     string
	silentSince time.Time
}

func readPinFilter(r *request) (f pinFilter, err error) {
	query := r.URL.Query()
	f.name, f.subject = r.PathValue("laptop"), query.Get("subject")
	if query.Has("subject") && f.subject == "" {
		return f, fail(http.StatusBadRequest, "subject must not be empty; leave it out to choose everybody's laptops")
	}
	if query.Has("silent_days") {
		days, err := strconv.ParseFloat(query.Get("silent_days"), 64)
		if err != nil || !(days >= 0 && days < 100_000) {
			return f, fail(http.StatusBadRequest, "silent_days must be a number of days")
		}
		f.silentSince = time.Now().Add(-time.Duration(days * 24 * float64(time.Hour)))
	}
	return f, nil
}

func (f pinFilter) matches(l *manuscriptlog.Ledger, m *manuscriptlog.Member) bool {
	silent := l.IsBehind(m) && !unix(l.SurelySilentFrom(m)).After(f.silentSince)
	ofSubject := m.Subject() == manuscriptlog.SubjectOf(manuscriptlog.MemberName(f.subject, ""))
	switch {
	case m.Gone():
		return false
	case !m.IsLaptop() && f != pinFilter{}:
		return m.Name == f.name // only by its name, so that nobody spoils the newest backup by accident
	}
	return (f.name == "" || m.Name == f.name) && (f.subject == "" || ofSubject) && (f.silentSince.IsZero() || silent)
}

// administered opens the catalog, and lists the manuscripts on which the token has admin.
func (a *API) administered(r *request) (*catalog.Catalog, []string, error) {
	if !slices.Contains(slices.Collect(maps.Values(r.claims.Grants)), auth.Admin) {
		return nil, nil, fail(http.StatusForbidden, "this needs admin access; use a token from `stet token --admin '*'`")
	}
	catalog, err := catalog.Open(r.ctx, a.store)
	if err != nil {
		return nil, nil, err
	}
	names := slices.DeleteFunc(slices.Clone(catalog.Names), func(name string) bool { return r.claims.Level(name) < auth.Admin })
	return catalog, names, nil
}

// CostlyPins are the manuscripts on which absent laptops cost the most.
type CostlyPins struct {
	Manuscripts []PinnedManuscript `json:"manuscripts"`
	Unmeasured  int                `json:"unmeasured"`          // smaller or stuck ones that might have been among them
	Unexamined  int                `json:"unexamined,omitzero"` // smaller ones still, which may have no such pins at all
	Pinned      int                `json:"pinned"`              // how many of those examined have such pins

	Holders  []Holder `json:"holders"` // the longest silent first
	Unlisted int      `json:"unlisted_holders"`
}

// A PinnedManuscript says what is stored for laptops that are behind. Their cuts share some of that, so the Pins'
// own costs may add up to less.
type PinnedManuscript struct {
	Name     string `json:"name"`
	Snapshot int    `json:"snapshot_bytes"`
	Cost     int    `json:"pin_bytes"` // how much smaller the snapshot would be without these pins
	Pins     []Pin  `json:"pins"`      // the oldest first
}

const (
	defaultCostly = 20
	maxMeasured   = 200  // manuscripts for one request; each takes about as long as a cut
	maxExamined   = 5000 // ledgers for one request that chooses no laptops
)

// largest is administered for a request that can do with the largest manuscripts, since pins cost no more than all that is stored.
// It also returns how many it leaves out. A search for certain laptops, or among certain manuscripts, leaves out none.
func (a *API) largest(r *request, filter pinFilter) (_ *catalog.Catalog, names []string, leftOut int, _ error) {
	if ranker, ok := a.store.(store.Ranker); ok && filter == (pinFilter{}) && r.claims.Grants["*"] == auth.Admin {
		ranking, err := ranker.Largest(r.ctx, store.Manuscript, maxExamined)
		if err != nil {
			return nil, nil, 0, err
		}
		for _, log := range ranking.Logs {
			names = append(names, log.Name)
		}
		if ranking.Total > len(names) {
			stored, err := catalog.OpenFor(r.ctx, a.store, names)
			return stored, names, ranking.Total - len(names), err
		}
	}
	stored, names, err := a.administered(r)
	return stored, names, 0, err
}

// costlyPins measures the largest manuscripts that have matching pins, until the rest are too small to matter.
func (a *API) costlyPins(r *request) error {
	filter, err := readPinFilter(r)
	if err != nil {
		return err
	}
	limit, err := strconv.Atoi(cmp.Or(r.URL.Query().Get("limit"), strconv.Itoa(defaultCostly)))
	if err != nil || limit < 1 || limit > maxMeasured {
		return fail(http.StatusBadRequest, "limit must be from 1 to %d", maxMeasured)
	}
	catalog, names, unexamined, err := a.largest(r, filter)
	if err != nil {
		return err
	}
	candidates, holders := make([]PinnedManuscript, len(names)), holderTally{byName: map[string]Holder{}}
	err = parallel(r.Context(), len(names), func(ctx context.Context, i int) error {
		ledger, err := catalog.Ledger(ctx, names[i])
		if err != nil {
			return err
		}
		present, err := a.presentAt(ctx, names[i], ledger, filter)
		candidates[i] = pinnedManuscript(names[i], ledger, filter, present)
		holders.add(ledger, filter, present)
		return err
	})
	if err != nil {
		return err
	}
	candidates = slices.DeleteFunc(candidates, func(m PinnedManuscript) bool { return len(m.Pins) == 0 })
	slices.SortStableFunc(candidates, func(x, y PinnedManuscript) int { return y.Snapshot - x.Snapshot })

	costliest := CostlyPins{Manuscripts: []PinnedManuscript{}, Unexamined: unexamined, Pinned: len(candidates)}
	costliest.Holders, costliest.Unlisted = holders.longestSilent()
	for i, m := range candidates {
		found := costliest.Manuscripts
		if len(found) == limit && m.Snapshot <= found[limit-1].Cost {
			break
		}
		if i >= maxMeasured || r.Context().Err() != nil {
			costliest.Unmeasured++
			continue
		}
		costs, err := a.measurePins(r.Context(), catalog, m.Name, filter, anyCut)
		if err != nil {
			a.log.Warn("cannot measure a manuscript's pins", "manuscript", m.Name, "error", err)
			costliest.Unmeasured++
			continue
		}
		m.Cost = costs[0]
		found = append(found, m)
		slices.SortStableFunc(found, func(x, y PinnedManuscript) int { return y.Cost - x.Cost })
		costliest.Manuscripts = found[:min(len(found), limit)]
	}
	if r.flag("by_cut") {
		a.measureCuts(r.Context(), catalog, costliest.Manuscripts, filter)
	}
	return r.reply(http.StatusOK, costliest)
}

func pinnedManuscript(name string, l *manuscriptlog.Ledger, filter pinFilter, present []uint64) PinnedManuscript {
	m := PinnedManuscript{Name: name}
	if n := len(l.Samples); n > 0 {
		m.Snapshot = int(l.Samples[n-1].Stored)
	}
	for i := range l.Members {
		if member := &l.Members[i]; l.IsBehind(member) && filter.matches(l, member) {
			m.Pins = append(m.Pins, pinOf(l, member, present))
		}
	}
	slices.SortStableFunc(m.Pins, func(x, y Pin) int { return cmp.Compare(x.Cut, y.Cut) })
	return m
}

// measureCuts sets the costs of the manuscripts' pins, the oldest cuts first. The manuscripts share maxMeasured evenly.
func (a *API) measureCuts(ctx context.Context, catalog *catalog.Catalog, manuscripts []PinnedManuscript, filter pinFilter) {
	for _, m := range manuscripts {
		var cuts []uint32
		for _, pin := range m.Pins {
			cuts = append(cuts, pin.Cut)
		}
		cuts = slices.Compact(cuts)
		costs := []int{m.Cost} // which is right if they all hold one cut
		if len(cuts) > 1 {
			cuts = cuts[:min(len(cuts), maxMeasured/len(manuscripts))]
			var err error
			if costs, err = a.measurePins(ctx, catalog, m.Name, filter, cuts...); err != nil {
				a.log.Warn("cannot measure a manuscript's pins", "manuscript", m.Name, "error", err)
				continue
			}
		}
		for i, pin := range m.Pins {
			if n := slices.Index(cuts, pin.Cut); n >= 0 {
				m.Pins[i].Cost = &costs[n]
			}
		}
	}
}

// anyCut has measurePins take the pins on all old cuts together.
const anyCut = manuscriptlog.NoCut

// measurePins returns what the matching pins on each of some old cuts cost.
func (a *API) measurePins(ctx context.Context, catalog *catalog.Catalog, name string, filter pinFilter, cuts ...uint32) ([]int, error) {
	stored, err := catalog.Read(ctx, name)
	if err != nil {
		return nil, err
	}
	var choices []func(*manuscriptlog.Member) bool
	for _, cut := range cuts {
		choices = append(choices, func(m *manuscriptlog.Member) bool {
			now := stored.Ledger.Member(m.ID)
			return stored.Ledger.IsBehind(now) && filter.matches(stored.Ledger, now) && (cut == anyCut || now.Oldest() == cut)
		})
	}
	return a.server.PinCosts(stored.StoredLog, choices...)
}

// Retiring is one line of the progress of retiring laptops everywhere.
type Retiring struct {
	Checked  int      `json:"checked"`
	Total    int      `json:"total"`
	Retired  []string `json:"retired,omitempty"` // manuscripts
	Finished bool     `json:"finished,omitempty"`
	Error    string   `json:"error,omitempty"`
}

func (a *API) retireEverywhere(r *request) error {
	filter, err := readPinFilter(r)
	if err != nil {
		return err
	}
	catalog, names, err := a.administered(r)
	if err != nil {
		return err
	}
	if filter == (pinFilter{}) {
		return fail(http.StatusBadRequest, "give a subject or silent_days, or this would retire every laptop")
	}
	if err := a.releasePoints(r, filter.name); err != nil {
		return err
	}
	r.w.Header().Set("Content-Type", "application/x-ndjson")
	out, line := json.NewEncoder(&stream{w: r.w}), Retiring{Total: len(names)}
	for batch := range slices.Chunk(names, maxPage) {
		retired := make([]string, len(batch))
		err := parallel(r.Context(), len(batch), func(ctx context.Context, i int) error {
			found, err := a.retireMatching(ctx, catalog, batch[i], r.key, filter)
			if found {
				retired[i] = batch[i]
			}
			return err
		})
		line.Retired = slices.DeleteFunc(retired, func(name string) bool { return name == "" })
		if err != nil {
			line.Error = err.Error()
			out.Encode(line)
			return nil
		}
		line.Checked += len(batch)
		out.Encode(line)
	}
	line.Retired, line.Finished = nil, true
	out.Encode(line)
	return nil
}

// releasePoints follows a request to retire the backups or the archive everywhere. Most manuscripts have no row for those, and only their points can go.
func (a *API) releasePoints(r *request, laptop string) error {
	switch {
	case r.claims.Grants["*"] < auth.Admin:
	case laptop == manuscriptlog.BackupName:
		return backup.ReleaseFiles(r.ctx, a.store, a.server)
	case laptop == manuscriptlog.ArchiveName:
		return backup.ReleaseArchive(r.ctx, a.store, a.server)
	}
	return nil
}

// retireMatching retires laptops in one manuscript, and reports whether there were any.
func (a *API) retireMatching(ctx context.Context, catalog *catalog.Catalog, name string, key uint64, filter pinFilter) (found bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	ledger, err := catalog.Ledger(ctx, name)
	if err != nil {
		return false, err
	}
	var ids []uint64
	for i := range ledger.Members {
		if m := &ledger.Members[i]; filter.matches(ledger, m) {
			ids = append(ids, m.ID)
		}
	}
	if len(ids) == 0 {
		return false, nil
	}
	// The catalog may be minutes old by now, and a laptop may have come back since.
	report, err := a.server.Call(ctx, name, link.Stat, 0)
	if err != nil {
		return false, err
	}
	ids = slices.DeleteFunc(ids, func(id uint64) bool { return !filter.matches(report.Ledger, report.Ledger.Member(id)) })
	if len(ids) == 0 {
		return false, nil
	}
	return true, a.unlessNoted(&request{ctx: ctx, name: name, key: key}, func() error {
		return parallel(ctx, len(ids), func(ctx context.Context, i int) error {
			_, err := a.server.CallWith(ctx, name, link.Retire, ids[i], a.importer.Retirement(ids[i], key))
			return err
		})
	})
}
