package api

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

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
}

// A holderTally counts the pins of many ledgers at once.
type holderTally struct {
	mu     sync.Mutex
	byName map[string]Holder
}

func (t *holderTally) add(l *manuscriptlog.Ledger, filter pinFilter) {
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
		t.byName[m.Name] = h
	}
}

// longestSilent also returns how many it leaves out.
func (t *holderTally) longestSilent() (listed []Holder, unlisted int) {
	all := slices.AppendSeq([]Holder{}, maps.Values(t.byName))
	slices.SortFunc(all, func(a, b Holder) int { return cmp.Or(a.LastSeen.Compare(b.LastSeen), cmp.Compare(a.Name, b.Name)) })
	return all[:min(len(all), maxHolders)], max(len(all)-maxHolders, 0)
}
