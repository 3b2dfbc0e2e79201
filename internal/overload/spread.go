package overload

import (
	"slices"
	"time"
)

const (
	// A server is slow once its delay has been over slowDelay, and over laterThan times that of most others, for lateFor.
	slowDelay = 2 * OnTime
	laterThan = 3
	lateFor   = 2 * time.Second

	spreadFor = 90 * time.Second // after another server has joined

	// A server that was slow takes laptops back once it has been well for this long, and for twice as long each further time.
	firstWait   = 15 * time.Second
	longestWait = 16 * time.Minute
)

// A Standing is what an editing server tells the others.
type Standing struct {
	Laptops int
	Delay   time.Duration
	Rests   bool // it has been slow, and wants no laptops yet; once it does, it counts as having joined
}

// A Spread decides when an editing server invites laptops to try another: while it is far later than the others, and while it
// has more than its share after another has joined. A slow one invites a tenth of them each second. One that only has too many is in no hurry:
// it invites a thirtieth, and waits while the emptiest server is late with those that it has just got.
//
// A laptop picks the next server itself, so some moves are in vain, and all are if it knows no other. So each cause is
// good for only so many invitations.
type Spread struct {
	invitations int // that are left
	joined      time.Duration

	lateSince time.Duration // or 0
	wasSlow   time.Duration // when it last was; 0 once it has returned
	rest      time.Duration
}

// Joined says that another server has, or has returned, while this one has so many laptops.
func (s *Spread) Joined(now time.Duration, laptops int) { s.joined, s.invitations = now, 2*laptops }

// Invited says that so many were.
func (s *Spread) Invited(laptops int) { s.invitations -= laptops }

// Rests is for this server's Standing.
func (s *Spread) Rests() bool { return s.wasSlow > 0 }

// Surplus returns how many laptops to invite now. It is called ten times a second.
func (s *Spread) Surplus(now time.Duration, own Standing, others []Standing) int {
	slow := s.judge(now, own, others)
	all, takers, emptiest := own.Laptops, 1, own
	for _, other := range others {
		if !other.Rests && other.Delay <= max(slowDelay, own.Delay) {
			all, takers = all+other.Laptops, takers+1
			if other.Laptops < emptiest.Laptops {
				emptiest = other
			}
		}
	}
	share := all / takers
	hasTooMany := now-s.joined <= spreadFor && own.Laptops > share+share/20+10
	oneIn := 100
	if !slow {
		if oneIn = 300; !hasTooMany || emptiest.Delay > max(OnTime, own.Delay) {
			return 0
		}
	}
	return max(0, min(1+own.Laptops/oneIn, own.Laptops, s.invitations))
}

// judge reports whether this server is slow.
func (s *Spread) judge(now time.Duration, own Standing, others []Standing) bool {
	switch {
	case len(others) == 0 || own.Delay <= max(slowDelay, laterThan*medianDelay(others)):
		s.lateSince = 0
	case s.lateSince == 0:
		s.lateSince = now
	}
	slow := s.lateSince > 0 && now-s.lateSince >= lateFor
	switch {
	case slow && s.wasSlow == 0:
		s.wasSlow, s.invitations, s.rest = now, 4*own.Laptops, min(max(2*s.rest, firstWait), longestWait)
	case slow:
		s.wasSlow = now
	case s.wasSlow > 0 && now-s.wasSlow >= s.rest:
		s.wasSlow = 0
	}
	return slow
}

func medianDelay(servers []Standing) time.Duration {
	delays := make([]time.Duration, len(servers))
	for i, s := range servers {
		delays[i] = s.Delay
	}
	slices.Sort(delays)
	return delays[len(delays)/2]
}
