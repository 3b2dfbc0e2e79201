package relay

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/host"
	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/internal/protocol"
)

// maxEarly bounds what a laptop sends on a channel before the access hook has answered. A hello and an ask are far less.
const maxEarly = 2 << 10

var refuseUnanswered = protocol.Refuse(protocol.AskAgain, "the publisher's backend did not say what is allowed")

// A permit is the access hook's answer for one channel. It is asked for before the channel opens, and renewed in the
// background, so no keystroke waits for it. If it lapses, the channel closes; the laptop keeps its edits and tries again.
// It is guarded by the laptop's lock.
type permit struct {
	number  uint32
	name    string
	subject string // whom the hook is asked about
	answer  auth.Level

	early      [][]byte // the laptop's messages, until the channel opens
	earlyBytes int

	cancelRenewal, cancelLapse func()
}

func (l *Laptop) asksHook(name string) bool {
	return l.relay.cfg.AskHook != nil && l.claims.AsksHook(name)
}

// awaitPermit opens a channel once the hook has answered.
func (l *Laptop) awaitPermit(number uint32, name string) {
	p := &permit{number: number, name: name, subject: l.claims.Hook.Subject, cancelRenewal: func() {}, cancelLapse: func() {}}
	if l.permits == nil {
		l.permits = map[uint32]*permit{}
	}
	l.permits[number] = p
	l.askHook(p)
}

func (l *Laptop) askHook(p *permit) {
	l.relay.Env.Go(func() {
		answer, goodFor, err := l.relay.cfg.AskHook(p.subject, p.name)
		lapses := l.relay.Env.Now() + goodFor
		l.withPermit(p, func() {
			if err != nil {
				l.withdraw(p, refuseUnanswered)
				return
			}
			p.answer = answer
			l.keep(p, goodFor)
			l.use(p, goodFor)
			if c := l.channels[p.number]; c != nil {
				c.lapses.set(lapses)
			}
		})
	})
}

// withPermit calls f under the lock, unless the permit has been dropped.
func (l *Laptop) withPermit(p *permit, f func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.permits[p.number] == p {
		f()
	}
}

// keep sets a permit's timers. It is renewed after 50 to 75% of its time, so that laptops which came together spread out.
func (l *Laptop) keep(p *permit, goodFor time.Duration) {
	env := l.relay.Env
	renewIn := goodFor/2 + time.Duration(env.Random()%uint64(goodFor/4+1))
	p.cancelLapse()
	p.cancelRenewal = env.After(max(renewIn, host.Tick), func() { l.askHook(p) })
	p.cancelLapse = env.After(goodFor, func() {
		l.withPermit(p, func() { l.withdraw(p, refuseUnanswered) })
	})
}

// use opens a permit's channel, or closes it if the level has changed.
func (l *Laptop) use(p *permit, goodFor time.Duration) {
	level := l.claims.LevelGiven(p.name, p.answer)
	if c := l.channels[p.number]; c != nil {
		if level != c.level {
			l.withdraw(p, link.RefuseMoved)
		}
		return
	}
	if why := l.connect(p.number, p.name, level); why != nil {
		if why.Code == protocol.Denied { // no permit will be renewed, so the laptop must ask as soon as one would be
			why.Number = uint64(max(goodFor/2, host.Tick).Milliseconds())
		}
		l.withdraw(p, why)
		return
	}
	c := l.channels[p.number]
	for _, msg := range p.early {
		c.pass(msg)
	}
	p.early = nil
}

// handleEarly takes a frame for a channel that waits for its permit.
func (l *Laptop) handleEarly(p *permit, f protocol.Frame) {
	p.earlyBytes += len(f.Data) + protocol.QueueOverhead
	switch {
	case f.Kind == protocol.FrameClose:
		l.dropPermit(p.number)
	case p.earlyBytes > maxEarly:
		l.withdraw(p, protocol.Refuse(protocol.AskAgain, "too much was sent at once"))
	case f.Kind == protocol.FrameData:
		p.early = append(p.early, bytes.Clone(f.Data))
	}
}

// levelOf returns the level that a channel would have with the laptop's present token, or None if it must ask again.
func (l *Laptop) levelOf(c *channel) auth.Level {
	if p := l.permits[c.number]; p != nil {
		return l.claims.LevelGiven(c.name, p.answer)
	} else if l.asksHook(c.name) {
		return auth.None
	}
	return l.claims.Level(c.name)
}

// bookOf returns the book that a channel's level holds for, with the laptop's present tokens.
func (l *Laptop) bookOf(c *channel) auth.Book {
	answer := auth.None
	if p := l.permits[c.number]; p != nil {
		answer = p.answer
	}
	return l.claims.BookBehind(l.shown, c.name, answer)
}

// withdrawOthersPermits follows a change of token: answers about one person are no good for another.
func (l *Laptop) withdrawOthersPermits() {
	for _, number := range slices.Sorted(maps.Keys(l.permits)) {
		if p := l.permits[number]; p.subject != l.claims.Hook.Subject {
			l.withdraw(p, link.RefuseMoved)
		}
	}
}

// withdraw drops a permit, closes its channel if that is open, and tells the laptop.
func (l *Laptop) withdraw(p *permit, why *protocol.Refusal) {
	l.dropPermit(p.number)
	if c := l.channels[p.number]; c != nil {
		l.close(c)
	}
	l.refuse(p.number, why)
}

func (l *Laptop) dropPermit(number uint32) {
	if p := l.permits[number]; p != nil {
		p.cancelRenewal()
		p.cancelLapse()
		delete(l.permits, number)
	}
}
