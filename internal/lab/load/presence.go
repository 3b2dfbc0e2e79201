package load

import (
	"encoding/json"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/stetsync/stet/text"
)

// These are the editor's, in web/internal/engine/presence.go.
const (
	repeatEvery = 20 * time.Second
	forgetAfter = 3 * repeatEvery
)

// noCursor is the presence of somebody who has only read.
var noCursor = []byte("{}")

// A presence has a seat tell its co-editors what the editor would, and when. Until start it does nothing.
type presence struct {
	mu        sync.Mutex // taken after the laptop's lock
	announce  func([]byte)
	stripe    *stripe
	said      []byte
	timer     *time.Timer          // until it says that again
	peers     map[uint64]time.Time // when it last heard from each
	following bool
}

// beginPresence has every seat show itself, once the stage is set.
func (r *run) beginPresence() {
	if !r.Presence {
		return
	}
	each := func(f func(*seat)) {
		parallel(r.ctx, 32, r.laptops, func(l *laptop) {
			for _, s := range l.seats {
				f(s)
			}
		})
	}
	r.shows.Store(true)
	each((*seat).show)
	// Real laptops have come at different times. So once these have answered each other, their repeats are spread out.
	r.sleep(time.Second)
	each(func(s *seat) { s.presence.repeatIn(rand.N(repeatEvery)) })
}

// show starts a seat's presence, if the run's has begun. After a restart of its laptop, it starts it again.
func (s *seat) show() {
	switch m := s.m; {
	case !s.run.shows.Load():
	case s.light != nil:
		s.presence.start(s.stripe, s.light.Announce)
	case m != nil:
		s.presence.start(s.stripe, func(data []byte) { _ = m.Announce(data) }) // it fails only once the laptop is closed
	}
}

// start takes the laptop's way to announce, which must say the same again whenever the laptop has caught up.
func (p *presence) start(stripe *stripe, announce func([]byte)) {
	p.mu.Lock()
	if p.stripe, p.announce = stripe, announce; p.timer == nil {
		p.timer = time.AfterFunc(repeatEvery, func() { p.say(nil) })
	}
	p.mu.Unlock()
	p.say(noCursor)
}

func (p *presence) stop() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.announce = nil; p.timer != nil {
		p.timer.Stop()
	}
}

// say announces something, or with nil what it said last. The caller may not have the laptop's lock.
func (p *presence) say(data []byte) {
	p.mu.Lock()
	if data != nil {
		p.said = data
	}
	data, announce := p.said, p.announce
	if announce != nil {
		p.timer.Reset(repeatEvery)
		p.stripe.announced.Add(1)
	}
	p.mu.Unlock()
	if announce != nil {
		announce(data)
	}
}

func (p *presence) repeatIn(d time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.announce != nil {
		p.timer.Reset(d)
	}
}

// edited announces the selection that an edit leaves.
func (p *presence) edited(e *text.Edit) {
	anchor, head := e.At, e.End
	if e.Kind == text.Insert {
		anchor = text.Name{Stamp: e.LastStamp()}
	} else if len(e.Spans) > 0 {
		anchor = e.Spans[0].From
	}
	if e.Kind != text.Mark {
		head = anchor
	}
	data, _ := json.Marshal(struct { // it has only numbers
		Selection [2]text.Anchor `json:"selection"`
	}{[2]text.Anchor{{Cut: e.Stamp.Cut, Name: anchor}, {Cut: e.Stamp.Cut, Name: head}}})
	p.say(data)
}

// heard notes a co-editor's announcement. A newcomer has not heard of this laptop, and so is answered.
func (p *presence) heard(laptop uint64, gone bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.announce == nil {
		return
	}
	if p.stripe.presences.Add(1); gone {
		delete(p.peers, laptop)
		return
	}
	if p.peers == nil {
		p.peers = map[uint64]time.Time{}
	}
	now := time.Now()
	if last, known := p.peers[laptop]; !known || now.Sub(last) > forgetAfter {
		p.timer.Reset(0)
	}
	p.peers[laptop] = now
}

// follow takes the laptop's status. One that is behind forgets its co-editors, and announces itself when it has caught up.
func (p *presence) follow(following bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !following {
		clear(p.peers)
	} else if !p.following && p.announce != nil {
		p.timer.Reset(repeatEvery)
	}
	p.following = following
}
