package api

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/backup"
	"github.com/stetsync/stet/internal/recovery"
	"github.com/stetsync/stet/internal/server"
	"github.com/stetsync/stet/internal/store"
)

// Revocations are a log in the store, which every server follows. A server acts for a token only while it knows that
// log, so one that has been cut off or paused cannot obey a token that was revoked meanwhile:
//
//   - A request waits for a read of the log that began after the request had arrived, with its body.
//   - Laptops, and requests that are under way, are served for trustFor from the beginning of the last read.
//   - What a read finds ends the connections and requests of those tokens, before that read counts.
//   - A revocation is confirmed trustFor after it is stored. By then each server has acted on it, or serves nobody.
const (
	topicRevoked = "revoked"
	pollEvery    = time.Second // an announcement may be lost
	trustFor     = 4500 * time.Millisecond
	readWithin   = 10 * time.Second
)

var errUninformed = fail(http.StatusServiceUnavailable,
	"this server cannot read from the store whether the token has been revoked; try again, or another server, and `stet status` shows what is down")

func (a *Access) isRevoked(claims auth.Claims) bool {
	a.mu.RLock()
	defer a.mu.RUnlock()
	return a.revoked.Cover(claims) || a.seen.Cover(claims, &a.revoked)
}

// refresh reads what is new in the log, and returns where that ends.
func (a *Access) refresh(ctx context.Context) (end store.Pos, err error) {
	a.mu.RLock()
	known := a.end
	a.mu.RUnlock()
	began := time.Now()
	records, err := a.store.Read(ctx, backup.Revocations, known.Number)
	rewound := err == nil && known.Number > 0 && (len(records) == 0 || records[0].Sum != known.Sum)
	if rewound { // what was revoked stays revoked here, and the log is followed afresh
		records, err = a.store.Read(ctx, backup.Revocations, 0)
	}
	if err != nil {
		return end, err
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if rewound {
		a.end, a.lost = store.Pos{}, map[auth.Revocation]bool{}
		for _, r := range a.revoked.All {
			a.lost[repeatOf(r)] = true
		}
		a.earlier = maps.Clone(a.lost)
	}
	before := len(a.revoked.All)
	defer func() { a.forgetAnswers(a.revoked.All[before:]) }()
	var news []auth.Revocation // one that the log has had before says nothing of the tokens that have been shown since
	for _, r := range records {
		if r.Number > a.end.Number {
			if err := a.revoked.Add(r.Data); err != nil {
				return end, fmt.Errorf("revocation %d: %w", r.Number, err)
			}
			a.end = r.Pos
			added := a.revoked.All[len(a.revoked.All)-1]
			if !a.earlier[repeatOf(added)] {
				news = append(news, added)
			}
			delete(a.lost, repeatOf(added))
		}
	}
	if !rewound {
		a.seen.Learn(news, began)
	}
	return a.end, nil
}

// repeatOf returns a revocation as it is stored again. As an amendment, it spares the tokens that have been issued since.
func repeatOf(r auth.Revocation) auth.Revocation {
	r.Time, r.Amends = r.Time.UTC(), r.Subject != ""
	return r
}

// forgetAnswers has the hook asked afresh about subjects that have been revoked. They may have a new token at once.
func (a *Access) forgetAnswers(revocations []auth.Revocation) {
	if a.Hook == nil || len(revocations) == 0 {
		return
	}
	subjects := map[string]bool{}
	for _, r := range revocations {
		subjects[r.Subject] = true
	}
	a.Hook.Forget(subjects)
}

// all returns the revocations that have been read. The list only grows.
func (a *Access) all() []auth.Revocation {
	a.mu.RLock()
	defer a.mu.RUnlock()
	return slices.Clip(a.revoked.All)
}

// follow reads the log again and again, and acts on it, until ctx ends.
func (a *Access) follow(ctx context.Context, s *server.Server, log *slog.Logger) {
	defer a.store.Listen(topicRevoked, func([]byte) { signal(a.wanted) })()
	distrust := time.AfterFunc(trustFor, func() { a.interruptChanges(s) })
	defer distrust.Stop()
	for applied := 0; ctx.Err() == nil; {
		a.mu.Lock()
		thisRead := a.nextRead
		a.nextRead = make(chan struct{})
		a.mu.Unlock()

		began := a.readUntilDone(ctx, log)
		if ctx.Err() != nil {
			return
		}
		if news := a.all()[applied:]; len(news) > 0 {
			for _, r := range news {
				r.Log(log)
			}
			s.RecheckIf(a.isRevoked)
			a.endRevokedRequests()
			applied += len(news)
		}
		s.TrustTokensUntil(began.Add(trustFor))
		distrust.Reset(trustFor - time.Since(began))
		close(thisRead)
		a.amend(ctx, log)

		select {
		case <-ctx.Done():
		case <-a.wanted:
		case <-time.After(pollEvery):
		}
	}
}

// readUntilDone returns when the read began that has succeeded. One that took long says little of the present.
func (a *Access) readUntilDone(ctx context.Context, log *slog.Logger) (began time.Time) {
	for ctx.Err() == nil {
		began = time.Now()
		reading, cancel := context.WithTimeout(ctx, readWithin)
		_, err := a.refresh(reading)
		cancel()
		if err == nil && time.Since(began) < trustFor-pollEvery {
			break
		} else if err != nil && ctx.Err() == nil {
			log.Warn("cannot read the revocations", "error", err)
			time.Sleep(pollEvery - time.Since(began))
		}
	}
	return began
}

// awaitRevocations waits until the server has acted on every revocation that was confirmed before the call.
func (a *Access) awaitRevocations(ctx context.Context) error {
	a.mu.RLock()
	read := a.nextRead
	a.mu.RUnlock()
	signal(a.wanted)
	select {
	case <-read:
		return nil
	case <-ctx.Done():
		return errUninformed
	}
}

// awaitAllServers waits until no server can act for a token whose revocation was stored before the call.
func (a *Access) awaitAllServers(ctx context.Context) error {
	const drift = trustFor / 50 // another server's clock may run slower
	leasesEnded := time.After(trustFor + drift)
	if err := a.awaitRevocations(ctx); err != nil || a.alone {
		return err
	}
	select {
	case <-leasesEnded:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// track has a request ended if its token is revoked, until untrack is called.
func (a *Access) track(r *request) (untrack func()) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.running[r] = true
	return func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		delete(a.running, r)
	}
}

func (a *Access) runningRequests() (requests []*request) {
	a.mu.RLock()
	defer a.mu.RUnlock()
	for r := range a.running {
		requests = append(requests, r)
	}
	return requests
}

func (a *Access) endRevokedRequests() {
	for _, r := range a.runningRequests() {
		if a.isRevoked(r.holder) {
			r.withdraw()
		}
	}
}

// interruptChanges stops the requests that would otherwise wait for the store, and change something once it is back.
func (a *Access) interruptChanges(s *server.Server) {
	if s.TrustsTokens() {
		return
	}
	for _, r := range a.runningRequests() {
		if r.changing.Load() {
			r.interrupt()
		}
	}
}

// amend tells the other servers, and those that start later, what only this one has seen or remembers. It keeps the next read
// waiting for no longer than pollEvery.
func (a *Access) amend(ctx context.Context, log *slog.Logger) {
	ctx, cancel := context.WithTimeout(ctx, pollEvery)
	defer cancel()
	a.mu.RLock()
	missing, lost := a.seen.Escaping(&a.revoked, time.Now()), slices.Collect(maps.Keys(a.lost))
	a.mu.RUnlock()
	if len(lost) > 0 {
		// A store that no owner has used may be waiting for a restore, and must stay empty.
		if setting, _, err := recovery.Read(ctx, a.store); err == nil && len(setting.Key) > 0 {
			missing = append(missing, lost...)
		}
	}
	for _, r := range missing {
		if err := a.record(ctx, r, nil); err != nil {
			log.Warn("cannot yet store a revocation that only this server knows", "error", err)
			return
		}
	}
}

// record adds a revocation to the log. If it is made by the holder of a token, it never lands behind that token's own.
func (a *Access) record(ctx context.Context, r auth.Revocation, by *auth.Claims) error {
	data, _ := json.Marshal(r)
	for {
		end, err := a.refresh(ctx)
		if err == nil && by != nil && a.isRevoked(*by) {
			return unauthorized(auth.ErrRevoked)
		} else if err == nil && (by == nil || !a.hasCall(r)) {
			_, err = a.store.Append(ctx, backup.Revocations, end, data)
		}
		if err == nil {
			a.store.Announce(topicRevoked, nil)
		}
		if !errors.Is(err, store.ErrConflict) {
			return err
		}
	}
}

func (a *API) revoke(r *request) error {
	var body auth.Revocation
	if err := r.decode(&body); err != nil {
		return err
	} else if (body.ID == "") == (body.Subject == "") {
		return fail(http.StatusBadRequest, "give either a token's id or a subject")
	} else if auth.HasPartOfToken(body.ID + body.Subject) {
		return fail(http.StatusBadRequest, "that is a token or a link, or a part of one, so nothing was revoked; give the token's id (jti), which `stet revoke --id LINK` finds")
	}
	thisSecond := time.Now().UTC().Truncate(time.Second)
	body.Time, body.Amends, body.Sharer, body.Via, body.Call = thisSecond, false, "", "", r.key
	// "ahead" also catches an unused token from a clock that is up to a minute fast. It is off because it refuses the
	// subject's tokens of the next minute, and backends written for 1.0 renew at once: as the default it failed four
	// tests. Turn it on if the subject can wait a minute. The gain was not measured. See
	// journal/bugs/AX1-fast-clock.md.
	if body.Subject != "" && r.flag("ahead") { // as far as a minter's clock can be, if its tokens work at all
		body.Time = body.Time.Add(auth.MaxLead)
	}
	// Not r.ctx, since the caller may be revoking its own token.
	ctx, cancel := context.WithTimeout(context.Background(), stepTimeout)
	defer cancel()
	if err := a.access.record(ctx, body, &r.claims); err != nil {
		return err
	}
	if err := a.access.awaitAllServers(ctx); err != nil {
		return err
	}
	if body.Subject != "" {
		// Tokens are dated in whole seconds, so only one from the next second can be told from those that are revoked.
		time.Sleep(time.Until(thisSecond.Add(time.Second)))
	}
	return r.reply(http.StatusCreated, a.access.firstOf(body))
}

// hasCall reports whether the log has a revocation of the same call. This server may remember one that the log has lost.
func (a *Access) hasCall(r auth.Revocation) bool {
	a.mu.RLock()
	defer a.mu.RUnlock()
	return r.Call != 0 && slices.ContainsFunc(a.revoked.All, func(first auth.Revocation) bool { return first.Call == r.Call && !a.lost[repeatOf(first)] })
}

// firstOf returns the revocation that another repeats, or else that one.
func (a *Access) firstOf(r auth.Revocation) auth.Revocation {
	for _, first := range a.all() {
		if r.Call != 0 && first.Call == r.Call {
			return first
		}
	}
	return r
}

// Revocations lists what has been revoked.
type Revocations struct {
	All []auth.Revocation `json:"revocations"`
}

func (a *API) revocations(r *request) error {
	return r.reply(http.StatusOK, Revocations{append([]auth.Revocation{}, a.access.all()...)})
}
