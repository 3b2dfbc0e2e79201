package limits

import (
	"sync"
	"sync/atomic"
	"time"
)

// A quota bounds what a subject adds to the cluster, and refills evenly over a Period.
//
// The cluster keeps one total for each subject that uses much. A node counts by itself until it has a hundredth of the
// quota to report, and learns the total in return. So an ordinary subject never causes a write, and the worst can pass
// its quota by about a hundredth for each node.
const reportShare = 100

// Usage is what counts against the quotas. It has fractions, since it falls with time.
type Usage struct {
	Manuscripts float64 `json:"manuscripts"`
	Bytes       float64 `json:"bytes"`
}

// Plus returns the sum.
func (u Usage) Plus(v Usage) Usage { return Usage{u.Manuscripts + v.Manuscripts, u.Bytes + v.Bytes} }

// After returns what is left of some usage once time has passed.
func (u Usage) After(passed time.Duration, c Config) Usage {
	quota, share := c.quota(), max(0, float64(passed)/float64(Period))
	return Usage{max(0, u.Manuscripts-quota.Manuscripts*share), max(0, u.Bytes-quota.Bytes*share)}
}

func (c *Config) quota() Usage {
	return Usage{float64(c.Manuscripts), float64(c.StoredMiB) * (1 << 20)}
}

type quota struct {
	fresh atomic.Int64 // bytes that are not in unreported yet; a keystroke touches only this and full
	full  atomic.Bool  // of bytes

	mu         sync.Mutex
	known      Usage // the cluster's total, with any report that is under way
	unreported Usage
	reporting  bool
}

// freshBytes is how many are added up before the lock is taken.
const freshBytes = 16 << 10

// Store counts bytes that the subject has added to the store.
func (a *Account) Store(bytes int) {
	if a.quota.fresh.Add(int64(bytes)) >= freshBytes {
		a.add(Usage{})
	}
}

// A new manuscript costs the store a write of its own, which everybody's commits queue behind. So creating has a much
// shorter burst than other work: by default ten at once, and then twenty a second.
const (
	creationWork  = 10 * time.Millisecond
	creationBurst = 10 * creationWork
)

// Create counts a new manuscript.
func (a *Account) Create() {
	a.creations.Spend(a.accounts.host.Now(), a.price(creationWork))
	a.add(Usage{Manuscripts: 1})
}

// CreationWait returns how long the subject must wait before it creates another manuscript.
func (a *Account) CreationWait() time.Duration {
	return a.creations.Wait(a.accounts.host.Now(), a.price(creationBurst))
}

// MayStore says why the subject may add no more bytes, if it may not.
func (a *Account) MayStore() error {
	if !a.quota.full.Load() {
		return nil
	}
	return a.refuse(Stored, "has added %d MiB within 30 days; more must wait", a.config.StoredMiB)
}

// MayOverdraw reports whether the subject has used no more than its quota and an eighth. That eighth is for the edits
// that a deletion waits behind.
func (a *Account) MayOverdraw() bool {
	q := &a.quota
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.known.Bytes+q.unreported.Bytes < a.config.quota().Bytes*9/8
}

// MayCreate says why the subject may create no more manuscripts, if it may not.
func (a *Account) MayCreate() error {
	q := &a.quota
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.known.Manuscripts+q.unreported.Manuscripts+1 <= float64(a.config.Manuscripts) {
		return nil
	}
	return a.refuse(Manuscripts, "has created %d manuscripts within 30 days; more must wait", a.config.Manuscripts)
}

func (a *Account) add(more Usage) {
	q, most := &a.quota, a.config.quota()
	q.mu.Lock()
	q.unreported = q.unreported.Plus(more)
	a.updateQuota()
	added := q.unreported
	due := !q.reporting && (added.Manuscripts >= most.Manuscripts/reportShare || added.Bytes >= most.Bytes/reportShare)
	if due {
		q.known = q.known.Plus(added)
		q.unreported = Usage{}
		q.reporting = true
	}
	q.mu.Unlock()
	if due {
		a.accounts.host.Report(a.Subject, added, a.reported)
	}
}

// reported keeps this node's own count if the report has failed. The cluster's total is then too low, which harms nobody.
func (a *Account) reported(total Usage, err error) {
	q := &a.quota
	q.mu.Lock()
	if err == nil {
		q.known = total
	}
	q.reporting = false
	q.mu.Unlock()
	a.add(Usage{})
}

// updateQuota brings the counts up to date. It needs the quota's lock.
func (a *Account) updateQuota() {
	q := &a.quota
	q.unreported.Bytes += float64(q.fresh.Swap(0))
	q.full.Store(q.known.Bytes+q.unreported.Bytes >= a.config.quota().Bytes)
}

// refill lets time pass, and reports whether the subject still has any usage.
func (a *Account) refill(passed time.Duration) bool {
	q := &a.quota
	q.mu.Lock()
	defer q.mu.Unlock()
	q.known = q.known.After(passed, *a.config)
	q.unreported = q.unreported.After(passed/reportShare, *a.config) // or each node would give a whole quota of its own
	a.updateQuota()
	return q.reporting || q.known.Plus(q.unreported) != Usage{}
}
