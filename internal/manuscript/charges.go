package manuscript

import (
	"time"

	"github.com/stetsync/stet/internal/limits"
)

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
