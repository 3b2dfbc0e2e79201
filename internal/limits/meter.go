package limits

import "time"

// workBurst is the processor time that a subject's edits to one manuscript may cost before they are slowed down. A
// week's backlog in a full-size book is charged about two seconds.
const workBurst = 10 * time.Second

// price returns how long the subject takes to earn some processor time.
func (a *Account) price(work time.Duration) time.Duration {
	return time.Duration(float64(work) / a.config.Work)
}

// A Meter charges one session's work to its subject: in its manuscript, and on the whole node. The second allows twice
// as much as the first. So a guest who abuses one shared link does not slow down those who have the same person's link to
// another book, though they are all one subject.
//
// A nil Meter has no limits. A Meter is not for concurrent use.
type Meter struct {
	Account    *Account
	Manuscript *Bucket // shared by the subject's sessions in the manuscript

	held   [pools]int
	closed bool
}

// Close releases all that the session still holds, and closes the account.
func (m *Meter) Close() {
	for pool, bytes := range m.held {
		m.Release(Pool(pool), bytes)
	}
	m.closed = true
	m.Account.Close()
}

// Charge adds processor time that the session causes, here or on each of its co-editors' laptops.
func (m *Meter) Charge(work time.Duration) {
	if m == nil {
		return
	}
	a := m.Account
	now, price := a.accounts.host.Now(), a.price(work)
	m.Manuscript.Spend(now, price)
	a.work.Spend(now, price/2)
}

// Slowed reports whether the session's next message must wait.
func (m *Meter) Slowed() bool {
	if m == nil {
		return false
	}
	a := m.Account
	now, credit := a.accounts.host.Now(), a.price(workBurst)
	return m.Manuscript.Wait(now, credit) > 0 || a.work.Wait(now, credit) > 0
}

// Delayed notes that a message has had to wait.
func (m *Meter) Delayed() { m.Account.met(Work) }

// MayJoin says why a subject that has so many laptops in the manuscript may not have another, if it may not.
func (m *Meter) MayJoin(laptops int) error {
	if m == nil || laptops < m.Account.config.Laptops {
		return nil
	}
	return m.Account.refuse(Laptops, "already has %d laptops in this manuscript; leave it on some, or have them retired", laptops)
}

// Create counts a new manuscript, unless the subject may create no more.
func (m *Meter) Create() error {
	if m == nil {
		return nil
	}
	err := m.Account.MayCreate()
	if err == nil {
		m.Account.Create()
	}
	return err
}

// CreatesTooFast reports whether the session must wait before it creates a manuscript.
func (m *Meter) CreatesTooFast() bool { return m != nil && m.Account.CreationWait() > 0 }

// MayStore is the account's.
func (m *Meter) MayStore() error {
	if m == nil {
		return nil
	}
	return m.Account.MayStore()
}

// MayOverdraw is the account's.
func (m *Meter) MayOverdraw() bool { return m == nil || m.Account.MayOverdraw() }

// Store is the account's.
func (m *Meter) Store(bytes int) {
	if m != nil {
		m.Account.Store(bytes)
	}
}

// Hold is the account's.
func (m *Meter) Hold(pool Pool, bytes int) error {
	if m == nil {
		return nil
	}
	err := m.Account.Hold(pool, bytes)
	if err == nil {
		m.held[pool] += bytes
	}
	return err
}

// Inherit is Hold for bytes that another session has just released, which are in memory whatever the limit.
func (m *Meter) Inherit(pool Pool, bytes int) {
	if m != nil {
		m.held[pool] += bytes
		m.Account.Count(pool, bytes)
	}
}

// SubjectHoldsUnder reports whether the subject is known to hold less than so many bytes of a pool on this node.
func (m *Meter) SubjectHoldsUnder(pool Pool, bytes int64) bool {
	return m != nil && m.Account.Count(pool, 0) < bytes
}

// Release gives back bytes that were held.
func (m *Meter) Release(pool Pool, bytes int) {
	if m != nil && !m.closed {
		m.held[pool] -= bytes
		m.Account.Count(pool, -bytes)
	}
}
