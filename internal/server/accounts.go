package server

import (
	"context"
	"encoding/json"
	"errors"
	"time"

	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/limits"
	"github.com/stetsync/stet/internal/store"
)

// This file connects package limits to a server: its clock, its metrics, and the store that adds up quotas.

func newAccounts(s *Server) *limits.Accounts {
	return limits.New(s.cfg.Limits, limits.Host{Now: s.env.Now, Met: s.metrics.met, Report: s.reportUsage})
}

// exempt reports whether a token has no limits. One that administers every manuscript could delete them all anyway.
func exempt(claims auth.Claims) bool { return claims.Grants["*"] >= auth.Admin }

// Account opens the account of a token's subject. Close it when done.
func (s *Server) Account(claims auth.Claims) *limits.Account {
	return s.accounts.Open(claims.Subject, exempt(claims))
}

// requestBytes is what an API request counts for against its subject's rate, besides its body: 2,000 a second by default.
const requestBytes = 16 << 10

// PaceRequest waits while a subject is over its rate, and then charges it for an API request.
func (s *Server) PaceRequest(ctx context.Context, account *limits.Account) error {
	err := s.PaceBytes(ctx, account, 0)
	if err == nil {
		account.Receive(requestBytes, s.env.Now())
	}
	return err
}

// PaceBytes charges a subject for bytes that have arrived, and waits while that is over its rate.
func (s *Server) PaceBytes(ctx context.Context, account *limits.Account, n int) error {
	wait := account.Receive(n, s.env.Now())
	if wait == 0 {
		return nil
	}
	select {
	case <-time.After(wait):
		return nil
	case <-ctx.Done():
		return &limits.Error{Limit: limits.Rate, Reason: "too much has been sent at once"}
	}
}

// A usageRecord is a subject's total at some time. Only the last in its log counts.
type usageRecord struct {
	limits.Usage
	Time time.Time `json:"time"`
}

func (s *Server) reportUsage(subject string, added limits.Usage, done func(limits.Usage, error)) {
	s.env.Go(func() {
		ctx, cancel := s.env.Timeout(storeTimeout)
		defer cancel()
		log := catalog.UsageLog(subject)
		total, err := s.addUsage(ctx, log, added)
		for errors.Is(err, store.ErrConflict) {
			total, err = s.addUsage(ctx, log, added)
		}
		if err != nil {
			s.log.Warn("cannot record a subject's usage", "subject", subject, "error", err)
		}
		done(total, err)
	})
}

func (s *Server) addUsage(ctx context.Context, log store.Log, added limits.Usage) (limits.Usage, error) {
	st, now := s.cfg.Store, s.env.Wall()
	last, err := st.Last(ctx, log)
	if err != nil {
		return added, err
	}
	var before usageRecord
	_ = json.Unmarshal(last.Data, &before) // if there is none, the subject starts from nothing
	total := before.After(now.Sub(before.Time), s.cfg.Limits).Plus(added)
	data, _ := json.Marshal(usageRecord{total, now})
	end, err := st.Append(ctx, log, last.Pos, data)
	if err == nil && end.Number%16 == 0 {
		_ = st.Trim(ctx, log, end.Number, end) // or a later one will
	}
	return total, err
}

// meter returns a meter for a new session of a subject.
func (m *manuscript) meter(account *limits.Account) *limits.Meter {
	if m.charges[account] == nil {
		if m.charges == nil {
			m.charges = map[*limits.Account]*limits.Bucket{}
		}
		m.charges[account] = new(limits.Bucket)
	}
	return &limits.Meter{Account: account, Manuscript: m.charges[account]}
}

// forgetCharges drops the buckets of subjects that have gone and owe nothing.
func (m *manuscript) forgetCharges(now time.Duration) {
	if len(m.charges) <= len(m.sessions) {
		return
	}
	present := map[*limits.Account]bool{}
	for _, s := range m.sessions {
		present[s.Meter.Account] = true
	}
	for account, bucket := range m.charges {
		if !present[account] && bucket.Wait(now, 0) == 0 {
			delete(m.charges, account)
		}
	}
}
