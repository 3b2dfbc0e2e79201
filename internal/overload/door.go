package overload

import (
	"sync"
	"time"

	"github.com/stetsync/stet/internal/flaw"
)

const (
	// A turn's places are for about half of a core's time until the next, at half a millisecond for a TLS handshake and
	// what follows it. They fall with the square of the delay beyond narrowFrom. A few are always left, since a node may
	// be late for reasons that no newcomer adds to.
	mostPlaces  = 24 // for each core
	leastPlaces = 2
	narrowFrom  = 100 * time.Millisecond

	// WaitAtMost is for how long a caller waits at a Door. It is as long as a laptop waits for a dial.
	WaitAtMost = 5 * time.Second

	maxWaiting = 8192
)

// An Outcome is what becomes of a Caller.
type Outcome string

const (
	Admitted Outcome = "admitted"
	Left     Outcome = "left"    // it gave up while it waited
	Expired  Outcome = "expired" // it has waited for WaitAtMost
	Crowded  Outcome = "crowded" // too many have come after it
)

// A Caller wants to begin new work. Its functions are called without the door's lock.
type Caller struct {
	HasLeft func() bool
	Answer  func(Outcome) // it is called once, and must not block

	since time.Duration
}

// A Door lets new work in only as fast as leaves the admitted work on time. It is safe for concurrent use.
//
// It gives out places at each Turn, and the turns wait behind all other work. So a node that falls behind takes fewer
// turns, and gives fewer places at each, whatever its cores are worth.
//
// A caller that finds no place waits, which costs the node nothing and the caller no second try. A refusal would cost
// both, and a browser cannot read one. The newest goes first, as the oldest is about to give up: were they served in
// order, a long line would have each served just too late.
//
// A Door that has had no Turn is open.
type Door struct {
	mu      sync.Mutex
	guarded bool
	places  int
	waiting []Caller // the oldest first
}

// Knock admits a caller at once, which it reports, or has it wait for its Answer.
func (d *Door) Knock(now time.Duration, c Caller) (admitted bool) {
	d.mu.Lock()
	if !d.guarded || d.places > 0 || flaw.Planted(flaw.OpenDoor) {
		d.places--
		d.mu.Unlock()
		return true
	}
	c.since = now
	d.waiting = append(d.waiting, c)
	d.mu.Unlock()
	d.turnAway(Crowded, func(Caller) bool { return len(d.waiting) > maxWaiting })
	return false
}

// Turn gives out the places that a node with so many cores, and so long a delay, has until its next Meter.Probe.
func (d *Door) Turn(now, delay time.Duration, cores int) {
	d.turnAway(Expired, func(oldest Caller) bool { return now-oldest.since >= WaitAtMost })
	width := float64(narrowFrom) / float64(max(delay, narrowFrom))
	places := cores * max(leastPlaces, int(mostPlaces*width*width))
	for {
		c, ok := d.takeNewest(places)
		switch {
		case !ok:
			return
		case c.HasLeft():
			c.Answer(Left)
		default:
			places--
			c.Answer(Admitted)
		}
	}
}

// takeNewest returns the next caller, if there is one and a place for it. Otherwise it keeps the places for those to come.
func (d *Door) takeNewest(places int) (c Caller, ok bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	last := len(d.waiting) - 1
	if places == 0 || last < 0 {
		d.guarded, d.places = true, places
		return c, false
	}
	c, d.waiting[last], d.waiting = d.waiting[last], c, d.waiting[:last]
	return c, true
}

// turnAway answers the oldest callers, for as long as must says so. That is called with the lock.
func (d *Door) turnAway(why Outcome, must func(oldest Caller) bool) {
	for {
		d.mu.Lock()
		if len(d.waiting) == 0 || !must(d.waiting[0]) {
			d.mu.Unlock()
			return
		}
		c := d.waiting[0]
		d.waiting[0], d.waiting = Caller{}, d.waiting[1:]
		d.mu.Unlock()
		c.Answer(why)
	}
}

// Unguard is for a node that takes no more turns. Those who wait are turned away, and nobody waits again.
func (d *Door) Unguard() {
	d.mu.Lock()
	d.guarded = false
	d.mu.Unlock()
	d.turnAway(Expired, func(Caller) bool { return true })
}

// Waiting returns how many callers wait.
func (d *Door) Waiting() int {
	d.mu.Lock()
	defer d.mu.Unlock()
	return len(d.waiting)
}
