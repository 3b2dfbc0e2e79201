package api

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/internal/manuscriptlog"
)

// maxHolders is how many one answer lists.
const maxHolders = 100

// A Holder is the laptops of one name, with their pins in all the manuscripts that were examined.
type Holder struct {
	Name        string    `json:"name"`
	LastSeen    time.Time `json:"last_seen"` // in any of them
	Manuscripts int       `json:"manuscripts"`
	Behind      int       `json:"behind"` // those in which it holds an old cut

	// One person's laptops may all have one name, so one that is connected says nothing of the others.
	Connected bool      `json:"connected"`           // one of them is, now
	Away      int       `json:"away"`                // pins whose laptop is not connected to that manuscript
	AwaySince time.Time `json:"away_since,omitzero"` // when the longest silent of those was last granted a cut
}

// presentAt returns the ids of the laptops that are connected to a manuscript. It asks the owner only if a chosen one may be.
func (a *API) presentAt(ctx context.Context, name string, l *manuscriptlog.Ledger, filter pinFilter) ([]uint64, error) {
	now := time.Now()
	mayBeThere := func(m manuscriptlog.Member) bool {
		return m.IsLaptop() && filter.matches(l, &m) && unix(m.Seen+manuscriptlog.SeenWithin).After(now)
	}
	if !slices.ContainsFunc(l.Members, mayBeThere) {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	report, err := a.server.Call(ctx, name, link.Glance, link.WithPresence)
	return report.Present, err
}

// A holderTally counts the pins of many ledgers at once.
type holderTally struct {
	mu     sync.Mutex
	byName map[string]Holder
}

func (t *holderTally) add(l *manuscriptlog.Ledger, filter pinFilter, present []uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	behind := map[string]bool{}
	for i := range l.Members {
		m := &l.Members[i]
		if !m.IsLaptop() || !filter.matches(l, m) {
			continue
		}
		h := t.byName[m.Name]
		wasBehind, known := behind[m.Name]
		if !known {
			h.Manuscripts++
		}
		if behind[m.Name] = wasBehind || l.IsBehind(m); behind[m.Name] && !wasBehind {
			h.Behind++
		}
		if h.Name = m.Name; unix(m.Seen).After(h.LastSeen) {
			h.LastSeen = unix(m.Seen)
		}
		if slices.Contains(present, m.ID) {
			h.Connected, h.LastSeen = true, time.Now().UTC().Truncate(time.Second)
		} else if h.Away++; h.Away == 1 || unix(m.Seen).Before(h.AwaySince) {
			h.AwaySince = unix(m.Seen)
		}
		t.byName[m.Name] = h
	}
}

// longestSilent also returns how many it leaves out.
func (t *holderTally) longestSilent() (listed []Holder, unlisted int) {
	all := slices.AppendSeq([]Holder{}, maps.Values(t.byName))
	slices.SortFunc(all, func(a, b Holder) int { return cmp.Or(a.LastSeen.Compare(b.LastSeen), cmp.Compare(a.Name, b.Name)) })
	return all[:min(len(all), maxHolders)], max(len(all)-maxHolders, 0)
}
