package limits

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// A Host is what Accounts need of their node.
type Host struct {
	Now func() time.Duration // monotonic
	Met func(Limit)          // a subject has been refused or delayed

	// Report adds to a subject's usage in the cluster, in the background, and then calls done with the total.
	Report func(subject string, added Usage, done func(total Usage, err error))
}

// Accounts are those of all the subjects that one node knows.
type Accounts struct {
	config Config
	host   Host
	held   [pools]atomic.Int64 // bytes, of all subjects; only for the pools that nodeShare bounds

	mu       sync.Mutex
	all      map[accountKey]*Account
	lastTick time.Duration
}

type accountKey struct {
	subject string
	exempt  bool
}

// New returns a node's accounts.
func New(config Config, host Host) *Accounts {
	return &Accounts{config: config.WithDefaults(), host: host, all: map[accountKey]*Account{}, lastTick: host.Now()}
}

// An Account is one subject's use of one node. It is safe for concurrent use.
type Account struct {
	Subject string

	accounts *Accounts
	config   *Config
	users    int // under the accounts' lock

	work, traffic Bucket
	creations     Bucket
	connections   atomic.Int64
	held          [pools]atomic.Int64
	quota         quota
	lastMet       atomic.Pointer[Encounter]
}

// Open returns a subject's account, which has no limits if it is exempt. Close it when done.
func (as *Accounts) Open(subject string, exempt bool) *Account {
	as.mu.Lock()
	defer as.mu.Unlock()
	key := accountKey{subject, exempt}
	a := as.all[key]
	if a == nil {
		a = &Account{Subject: subject, accounts: as, config: &as.config}
		if exempt {
			a.config = &none
		}
		as.all[key] = a
	}
	a.users++
	return a
}

// Close lets the account be forgotten, once it has no other user and owes nothing.
func (a *Account) Close() {
	a.accounts.mu.Lock()
	defer a.accounts.mu.Unlock()
	a.users--
}

// Exempt reports whether the account has no limits.
func (a *Account) Exempt() bool { return a.config == &none }

const tickEvery = 10 * time.Second

// Tick refills the quotas and forgets idle accounts. Call it often; it seldom does anything.
func (as *Accounts) Tick() {
	as.mu.Lock()
	defer as.mu.Unlock()
	now := as.host.Now()
	passed := now - as.lastTick
	if passed < tickEvery {
		return
	}
	as.lastTick = now
	for key, a := range as.all {
		owes := a.refill(passed) || a.work.Wait(now, 0) > 0 || a.traffic.Wait(now, 0) > 0
		if a.users == 0 && !owes && a.encounter(now) == nil {
			delete(as.all, key)
		}
	}
}

// An Encounter is a subject's meeting a limit.
type Encounter struct {
	Subject string `json:"subject"`
	Limit   Limit  `json:"limit"`

	at time.Duration
}

func (a *Account) met(limit Limit) {
	host := &a.accounts.host
	a.lastMet.Store(&Encounter{a.Subject, limit, host.Now()})
	host.Met(limit)
}

func (a *Account) refuse(limit Limit, format string, args ...any) error {
	a.met(limit)
	return &Error{limit, fmt.Sprintf("%.100q ", a.Subject) + fmt.Sprintf(format, args...)}
}

func (a *Account) encounter(now time.Duration) *Encounter {
	if e := a.lastMet.Load(); e != nil && now-e.at < time.Minute {
		return e
	}
	return nil
}

// Encounters returns up to n of the subjects that have met a limit within the last minute, the latest first.
func (as *Accounts) Encounters(n int) (list []Encounter) {
	as.mu.Lock()
	defer as.mu.Unlock()
	now := as.host.Now()
	for _, a := range as.all {
		if e := a.encounter(now); e != nil {
			list = append(list, *e)
		}
	}
	slices.SortFunc(list, func(x, y Encounter) int { return cmp.Compare(y.at, x.at) })
	return list[:min(len(list), n)]
}

// Connect counts a connection, unless the subject has too many. Disconnect undoes it.
func (a *Account) Connect() error {
	if most := a.config.Connections; a.connections.Add(1) > int64(most) {
		a.Disconnect()
		return a.refuse(Connections, "already has %d connections to this server", most)
	}
	return nil
}

// Disconnect is the end of a connection that Connect has counted.
func (a *Account) Disconnect() { a.connections.Add(-1) }

// Receive charges for bytes from the subject, and returns how long to wait before reading more of them.
func (a *Account) Receive(bytes int, now time.Duration) time.Duration {
	a.traffic.Spend(now, time.Duration(bytes)*time.Second/time.Duration(a.config.RateMiB<<20))
	wait := a.traffic.Wait(now, time.Second)
	if wait > 0 {
		a.met(Rate)
	}
	return wait
}

// A Pool is a kind of memory that a node holds for a subject. Each is limited by itself.
type Pool int

const (
	Sockets  Pool = iota // at a relay: unfinished messages from its laptops, and those that they have not read
	Pushes               // at an owner: messages that wait to be ordered
	Answers              // at an owner: long answers under way
	Offers               // at an owner: states that are offered during a recovery
	Channels             // at a relay: what the manuscripts that its laptops have open take, here and at their owners
	pools
)

// nodeShare bounds the answers of all subjects together, and so it does their offers. Half of it is only for a subject's
// first, so that a few subjects cannot take it all. A laptop that is turned away asks again a moment later.
const nodeShare = 512 << 20

// socketsShare does the same for what a relay's sockets hold. There a subject's first is what one laptop has under way.
const (
	socketsShare = 1 << 30
	oneLaptops   = 2 << 20
)

func (p Pool) isShared() bool { return p == Answers || p == Offers || p == Sockets }

var errNodeBusy = errors.New("too many laptops are catching up on this node at once")

// leastForPushes holds the longest push, with those of its parts that are queued. With less, that could never be saved.
const leastForPushes = 2 << 20

// Hold counts bytes of memory, unless the subject has too many. Something is always allowed in an empty pool.
func (a *Account) Hold(pool Pool, bytes int) error {
	most := int64(a.config.BufferedMiB) << 20
	if pool == Pushes {
		most = max(most/8, leastForPushes) // well below what a partition queues for everybody
	}
	held := a.Count(pool, bytes)
	first := held == int64(bytes)
	if held > most && !first {
		a.Count(pool, -bytes)
		return a.refuse(Buffered, "has more than %d MiB waiting on this node", most>>20)
	}
	share := int64(nodeShare)
	if pool == Sockets {
		share, first = socketsShare, held <= oneLaptops
	}
	if all := a.accounts.held[pool].Load(); all > held && (all > share || all > share/2 && !first) {
		a.Count(pool, -bytes)
		return errNodeBusy
	}
	return nil
}

// Count is Hold without the limit. Negative bytes release what was held. It returns the pool's total.
func (a *Account) Count(pool Pool, bytes int) int64 {
	if pool.isShared() {
		a.accounts.held[pool].Add(int64(bytes))
	}
	return a.held[pool].Add(int64(bytes))
}

// A Bucket limits a rate. It holds the time until which all that was spent so far is paid for, so it can go into debt:
// nothing is too large to pass, but what follows it waits longer.
type Bucket struct{ paidUntil atomic.Int64 }

// Spend adds something that takes so long to pay for.
func (b *Bucket) Spend(now, price time.Duration) {
	for {
		old := b.paidUntil.Load()
		if b.paidUntil.CompareAndSwap(old, max(old, int64(now))+int64(price)) {
			return
		}
	}
}

// Wait returns how long it is until the debt is no more than the credit.
func (b *Bucket) Wait(now, credit time.Duration) time.Duration {
	return max(0, time.Duration(b.paidUntil.Load())-now-credit)
}
