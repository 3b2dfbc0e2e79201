package server

import (
	"context"
	"encoding/json"
	"errors"
	"time"

	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/host"
	"github.com/stetsync/stet/internal/limits"
	"github.com/stetsync/stet/internal/store"
)

// This file adds up subjects' quotas in the store, for package limits.

// A usageRecord is a subject's total at some time. Only the last in its log counts.
type usageRecord struct {
	limits.Usage
	Time time.Time `json:"time"`
}

func (s *Server) reportUsage(subject string, added limits.Usage, done func(limits.Usage, error)) {
	s.Env.Go(func() {
		ctx, cancel := s.Env.Timeout(host.StoreTimeout)
		defer cancel()
		log := catalog.UsageLog(subject)
		total, err := s.addUsage(ctx, log, added)
		for errors.Is(err, store.ErrConflict) {
			total, err = s.addUsage(ctx, log, added)
		}
		if err != nil {
			s.Log.Warn("cannot record a subject's usage", "subject", subject, "error", err)
		}
		done(total, err)
	})
}

func (s *Server) addUsage(ctx context.Context, log store.Log, added limits.Usage) (limits.Usage, error) {
	st, now := s.Store, s.Env.Wall()
	last, err := st.Last(ctx, log)
	if err != nil {
		return added, err
	}
	var before usageRecord
	_ = json.Unmarshal(last.Data, &before) // if there is none, the subject starts from nothing
	total := before.After(now.Sub(before.Time), s.limits).Plus(added)
	data, _ := json.Marshal(usageRecord{total, now})
	end, err := st.Append(ctx, log, last.Pos, data)
	if err == nil && end.Number%16 == 0 {
		_ = st.Trim(ctx, log, end.Number, end) // or a later one will
	}
	return total, err
}
