package sim

import "time"

// A processor makes a machine's work take time. Without one, as in most runs, all work is instant.
//
// Whatever comes due on the machine, be it a timer, a goroutine or a message, waits for its turn in one line. It then happens
// at once, and keeps the rest waiting for as long as it is charged, divided by the cores. Messages that gather meanwhile on
// one connection are one event, so a busy machine does more in each, as a real one does.
type processor struct {
	cores float64 // a story may change them at any time, as other tenants would
	prices

	used    time.Duration // of one core, so far
	busy    time.Duration // for how long it has had work, so far
	free    time.Duration // when the work that has begun is done
	reading reading       // the last that Cores took
	line    []*event
	serving bool // an event will take the next from the line
}

// prices are what work takes on one core.
type prices struct {
	perEvent      time.Duration
	perMessage    time.Duration // that is sent, and again that is received
	perKilobyte   time.Duration // likewise
	perConnection time.Duration // that is accepted, for its handshake
}

// meter has a machine pay for its work from now on.
func (m *machine) meter(cores float64, p prices) { m.processor = &processor{cores: cores, prices: p} }

// charge has a machine spend so much of one core.
func (w *world) charge(m *machine, work time.Duration) {
	if p := m.processor; p != nil {
		takes := time.Duration(float64(work) / p.cores)
		p.used, p.busy, p.free = p.used+work, p.busy+takes, max(p.free, w.now)+takes
	}
}

func (w *world) chargeForMessage(m *machine, msg []byte) {
	if p := m.processor; p != nil {
		w.charge(m, p.perMessage+p.perKilobyte*time.Duration(len(msg))/1000)
	}
}

func (w *world) chargeForConnection(m *machine) {
	if p := m.processor; p != nil {
		w.charge(m, p.perConnection)
	}
}

// lineUp puts an event that is due behind its machine's other work.
func (w *world) lineUp(e *event) {
	m := e.on.machine
	if m.processor.line = append(m.processor.line, e); !m.processor.serving {
		w.serve(m)
	}
}

// serve does the work that is first in line, if the cores are free, and comes back for the rest.
func (w *world) serve(m *machine) {
	p := m.processor
	for p.serving = true; len(p.line) > 0; {
		if next := max(p.free, m.resumes); next > w.now {
			w.after(next-w.now, nil, func() { w.serve(m) })
			return
		}
		e := p.line[0]
		if p.line = p.line[1:]; e.do != nil && !e.on.ended() {
			w.charge(m, p.perEvent)
			e.do()
		}
	}
	p.serving = false
}

// Yield has nothing to do, as a simulated timer waits in the same line as all other work.
func (e *env) Yield() {}

// Interrupt is raftstore.Env's. It waits in no line, but cannot run during a pause.
func (e *env) Interrupt(d time.Duration, f func()) {
	if e.host.processor != nil {
		e.w.after(e.host.lasts(d), nil, func() {
			if !e.process.ended() && e.host.resumes <= e.w.now {
				f()
			}
		})
	}
}

// Cores is raftstore.Env's. It covers the time since the last call.
func (e *env) Cores() (used, spare float64) {
	p := e.host.processor
	if p == nil {
		return 0, 1
	}
	last, now := p.reading, reading{e.w.now, p.used, p.busy - max(0, p.free-e.w.now)}
	p.reading = now
	elapsed := float64(max(1, now.at-last.at))
	return float64(now.used-last.used) / elapsed, p.cores * (1 - float64(now.busy-last.busy)/elapsed)
}

type reading struct{ at, used, busy time.Duration }
