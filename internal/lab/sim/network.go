package sim

import (
	"bytes"
	"slices"
	"time"

	"github.com/stetsync/stet/internal/transport"
)

// network knows until when each way between two machines is cut.
type network map[[2]*machine]time.Duration

// cut stops all that one machine sends to another. As with TCP, what waits arrives afterwards.
func (w *world) cut(from, to *machine, d time.Duration) {
	if w.network == nil {
		w.network = network{}
	}
	if way := [2]*machine{from, to}; from != to {
		w.network[way] = max(w.network[way], w.now+d)
	}
}

func (w *world) isCut(from, to *machine) bool { return w.network[[2]*machine{from, to}] > w.now }

// hop returns how long a message takes.
func (w *world) hop() time.Duration {
	if w.chance(w.luck.delay) {
		return w.while()
	}
	return w.between(w.latency/10, w.latency)
}

// retransmit is how often a message tries to get across a cut.
const retransmit = 200 * time.Millisecond

// travel calls arrive once a message has got from one machine to another.
func (w *world) travel(from, to *machine, arrive func()) {
	var try func()
	try = func() {
		if w.isCut(from, to) {
			w.after(w.between(0, retransmit), nil, try)
		} else {
			arrive()
		}
	}
	w.after(w.hop()+from.distance+to.distance, nil, try)
}

// A pipe is one direction of a connection, and its sender's transport.Conn.
type pipe struct {
	w        *world
	from, to *machine
	back     *pipe
	receiver *process          // nil until the connection is accepted, and if it never is
	handler  transport.Handler // the receiver's

	queue  [][]byte
	queued int
	moving bool
	closed bool // it takes no more; the receiver is told after what is queued
	told   bool

	sent    int64         // bytes that have set out,
	sending time.Duration // and when the last of them will have left
}

// connect opens a connection. Accept is given the far end, if the machine is up by the time that it is reached.
func (w *world) connect(from *process, h transport.Handler, to *machine, accept func(*pipe) transport.Handler) *pipe {
	out := &pipe{w: w, from: from.machine, to: to, moving: true}
	out.back = &pipe{w: w, from: to, to: from.machine, back: out, receiver: from, handler: h}
	from.add(out)
	w.travel(from.machine, to, func() {
		far := to.process
		if far == nil {
			out.closed = true
			out.back.Close()
			return
		}
		far.add(out.back)
		w.after(0, far, func() {
			w.chargeForConnection(to)
			out.receiver, out.handler, out.moving = far, accept(out.back), false
			out.move()
		})
	})
	return out
}

func (p *process) add(out *pipe) {
	p.pipes = append(slices.DeleteFunc(p.pipes, func(old *pipe) bool { return old.told && old.back.told }), out)
}

func (p *pipe) Queued() int { return p.queued }

// Arrived is transport.Pipe's.
func (p *pipe) Arrived() int64 {
	in := p.back
	if in.from.perByte == 0 {
		return 0
	}
	return in.sent - int64(max(0, in.sending-p.w.now)/in.from.perByte)
}

func (p *pipe) Send(msg []byte) {
	if !p.closed {
		p.w.made++ // messages that travel together are one event, but a storm of them is spinning too
		p.w.mix(msg)
		p.w.chargeForMessage(p.from, msg)
		p.queue, p.queued = append(p.queue, bytes.Clone(msg)), p.queued+len(msg)
		p.move()
	}
}

// Close ends both directions. Each end hears of it in its own time, after what was on its way.
func (p *pipe) Close() {
	if !p.closed {
		p.closed = true
		p.move()
		if p.back.told || p.back.closed {
			return
		}
		p.w.after(p.w.between(0, time.Second), p.back.receiver, p.back.end)
	}
}

// end tells the receiver that the connection is over.
func (p *pipe) end() {
	if p.closed = true; !p.told && p.handler != nil {
		p.told = true
		p.back.Close()
		p.handler.Closed()
	}
}

// sever breaks a connection. Any part of what is on its way may still arrive, even long after the sender has gone.
func (p *pipe) sever() {
	for _, half := range [...]*pipe{p, p.back} {
		half.queue, half.closed = half.queue[:p.w.IntN(len(half.queue)+1)], true
		half.move()
	}
}

// move sends what is queued on its way, unless something earlier still is.
func (p *pipe) move() {
	if p.moving || p.told || len(p.queue) == 0 && !p.closed {
		return
	}
	p.moving = true
	n := len(p.queue)
	travel := func() { p.w.travel(p.from, p.to, func() { p.w.after(0, p.receiver, func() { p.deliver(n) }) }) }
	if takes := time.Duration(p.queued) * p.from.perByte; takes > 0 {
		p.sent, p.sending = p.sent+int64(p.queued), p.w.now+takes
		p.w.after(takes, nil, travel)
	} else {
		travel()
	}
}

func (p *pipe) deliver(n int) {
	if n == 0 && len(p.queue) == 0 {
		p.end()
	}
	for ; n > 0 && len(p.queue) > 0 && !p.told && !p.receiver.ended(); n-- {
		msg := p.queue[0]
		p.queue, p.queued = p.queue[1:], p.queued-len(msg)
		p.w.chargeForMessage(p.to, msg)
		if pause := p.handler.Receive(msg); pause > 0 {
			p.w.after(p.to.lasts(pause), p.receiver, func() { p.deliver(n - 1) })
			return
		}
	}
	p.moving = false
	p.move()
}

// kill ends a machine's process. After a power cut its peers are told nothing for a while.
func (w *world) kill(m *machine, silent bool) {
	p := m.process
	m.process, m.resumes = nil, 0
	for _, out := range p.pipes {
		if out.queue = out.queue[:w.IntN(len(out.queue)+1)]; silent {
			w.after(w.while(), nil, out.sever)
		} else {
			out.sever()
		}
	}
}

// deaf is the handler of a connection whose replies nobody reads.
type deaf struct{}

func (deaf) Receive([]byte) time.Duration { return 0 }
func (deaf) Closed()                      {}
