package overload

import (
	"cmp"
	"net/netip"
	"slices"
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

	maxWaiting   = 8192
	mostRankings = 16 // of the line in one turn, each for the places of those who turn out to have left

	// Neighbours is how many callers from the rest of a network count as much against a source as one of its own.
	Neighbours = 16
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

	Source, Network netip.Prefix // see PrefixesOf

	since time.Duration
	rank  int // see takeNext
}

// PrefixesOf returns the addresses that count as one caller's, and as its neighbours'. Whoever has one IPv6 address has its whole /64.
func PrefixesOf(from netip.Addr) (source, network netip.Prefix) {
	bits := [2]int{64, 48}
	if from = from.Unmap(); from.Is4() {
		bits = [2]int{32, 24}
	}
	source, _ = from.Prefix(bits[0])
	network, _ = from.Prefix(bits[1])
	return source, network
}

// A Door lets new work in only as fast as leaves the admitted work on time. It is safe for concurrent use.
//
// It gives out places at each Turn, and the turns wait behind all other work. So a node that falls behind takes fewer
// turns, and gives fewer places at each, whatever its cores are worth.
//
// A caller that finds no place waits, which costs the node nothing and the caller no second try. A refusal would cost
// both, and a browser cannot read one. The newest goes first, as the oldest is about to give up: were they served in
// order, a long line would have each served just too late. But sources take turns, so a flood has only the places that nobody else wants.
//
// A Door that has had no Turn is open.
type Door struct {
	mu      sync.Mutex
	guarded bool
	places  int
	waiting []*Caller            // the oldest first
	counts  map[netip.Prefix]int // of those, by source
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
	if d.waiting = append(d.waiting, &c); d.counts == nil {
		d.counts = map[netip.Prefix]int{}
	}
	d.counts[c.Source]++
	var surplus *Caller
	if len(d.waiting) > maxWaiting { // the oldest goes, of the sources that have at least their share
		share := len(d.waiting) / len(d.counts)
		surplus = d.remove(slices.IndexFunc(d.waiting, func(c *Caller) bool { return d.counts[c.Source] >= share }))
	}
	if d.mu.Unlock(); surplus != nil {
		surplus.Answer(Crowded)
	}
	return false
}

// remove takes a caller out of the line. That is quickest near its head.
func (d *Door) remove(i int) *Caller {
	c := d.waiting[i]
	copy(d.waiting[1:], d.waiting[:i])
	d.waiting[0], d.waiting = nil, d.waiting[1:]
	d.uncount(c)
	return c
}

func (d *Door) uncount(c *Caller) {
	if d.counts[c.Source]--; d.counts[c.Source] == 0 {
		delete(d.counts, c.Source)
	}
}

// Turn gives out the places that a node with so many cores, and so long a delay, has until its next Meter.Probe.
func (d *Door) Turn(now, delay time.Duration, cores int) {
	d.turnAway(Expired, func(oldest *Caller) bool { return now-oldest.since >= WaitAtMost })
	width := float64(narrowFrom) / float64(max(delay, narrowFrom))
	places := cores * max(leastPlaces, int(mostPlaces*width*width))
	for range mostRankings {
		next := d.takeNext(places)
		if len(next) == 0 {
			return
		}
		for _, c := range next {
			if c.HasLeft() {
				c.Answer(Left)
			} else {
				places--
				c.Answer(Admitted)
			}
		}
	}
	d.takeNext(0)
}

// takeNext returns as many callers as there are places for. If that is none, it keeps the places for those to come.
//
// A caller's rank is how many of its source have come after it, and a little for its neighbours. The lowest go first, and of those the newest.
func (d *Door) takeNext(places int) []*Caller {
	d.mu.Lock()
	defer d.mu.Unlock()
	if places == 0 || len(d.waiting) == 0 {
		d.guarded, d.places = true, places
		return nil
	}
	var next []*Caller
	newer := map[netip.Prefix]int{}
	byRank := func(c *Caller, rank int) int { return cmp.Compare(c.rank, rank) }
	for _, c := range slices.Backward(d.waiting) {
		if len(next) == places && (next[places-1].rank == 0 || len(d.counts) == 1) {
			break // no older one can go before any of these
		}
		own := newer[c.Source]
		c.rank = own + max(0, newer[c.Network]-own)/Neighbours
		newer[c.Network]++
		newer[c.Source] = own + 1
		if i, _ := slices.BinarySearchFunc(next, c.rank+1, byRank); i < places {
			next = slices.Insert(next[:min(len(next), places-1)], i, c)
		}
	}
	for _, c := range next {
		c.rank = -1
		d.uncount(c)
	}
	d.waiting = slices.DeleteFunc(d.waiting, func(c *Caller) bool { return c.rank < 0 })
	return next
}

// turnAway answers the oldest callers, for as long as must says so. That is called with the lock.
func (d *Door) turnAway(why Outcome, must func(oldest *Caller) bool) {
	for {
		d.mu.Lock()
		if len(d.waiting) == 0 || !must(d.waiting[0]) {
			d.mu.Unlock()
			return
		}
		c := d.remove(0)
		d.mu.Unlock()
		c.Answer(why)
	}
}

// Unguard is for a node that takes no more turns. Those who wait are turned away, and nobody waits again.
func (d *Door) Unguard() {
	d.mu.Lock()
	d.guarded = false
	d.mu.Unlock()
	d.turnAway(Expired, func(*Caller) bool { return true })
}

// Waiting returns how many callers wait.
func (d *Door) Waiting() int {
	d.mu.Lock()
	defer d.mu.Unlock()
	return len(d.waiting)
}
