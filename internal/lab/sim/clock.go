package sim

import (
	"container/heap"
	"encoding/binary"
	"fmt"
	"iter"
	"runtime/debug"
	"time"
)

// clock is true time, and all that is waiting for it.
type clock struct {
	now     time.Duration
	events  events
	made    uint64    // events so far
	threads []*thread // all that were ever started
	idle    []*thread
	running *thread
}

type event struct {
	at    time.Duration
	order uint64
	on    *process // nil for the world's own
	do    func()   // nil once cancelled
}

type events []*event

func (h events) Len() int      { return len(h) }
func (h events) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *events) Push(e any)   { *h = append(*h, e.(*event)) }

func (h events) Less(i, j int) bool {
	return h[i].at < h[j].at || h[i].at == h[j].at && h[i].order < h[j].order
}

func (h *events) Pop() any {
	last := len(*h) - 1
	e := (*h)[last]
	*h = (*h)[:last]
	return e
}

// A machine has a clock of its own, and runs one process at a time.
type machine struct {
	name     string
	rate     float64       // of its clock
	ahead    time.Duration // its monotonic clock
	skew     time.Duration // its wall clock
	resumes  time.Duration // it is paused until then
	distance time.Duration // added to all its messages, each way
	perByte  time.Duration // that each of its connections takes to send
	process  *process      // nil while it is down

	processor *processor // nil if its work takes no time
}

// A process is one run of a machine's program. Nothing of it runs once it has ended.
type process struct {
	*machine
	pipes []*pipe // that it sends on
}

func (p *process) ended() bool { return p.machine.process != p }

func (w *world) newMachine(name string) *machine {
	m := &machine{name: name, rate: 1, ahead: w.between(time.Second, time.Hour)}
	if w.chance(0.3) {
		m.rate, m.skew = 0.8+0.45*w.Float64(), w.between(-time.Hour, time.Hour)
	}
	return m
}

// read returns a machine's monotonic clock.
func (w *world) read(m *machine) time.Duration {
	return m.ahead + time.Duration(float64(w.now)*m.rate)
}

// lasts returns how long it truly takes for a machine's clock to advance by d.
func (m *machine) lasts(d time.Duration) time.Duration { return time.Duration(float64(d)/m.rate) + 2 }

// after schedules something for a process, or with nil for the world.
func (w *world) after(d time.Duration, on *process, do func()) *event {
	w.made++
	e := &event{w.now + max(d, 0), w.made, on, do}
	heap.Push(&w.events, e)
	return e
}

// maxEvents is far more than any run needs.
const maxEvents = 5_000_000

// pass lets time go by.
func (w *world) pass(d time.Duration) {
	end := w.now + d
	for len(w.events) > 0 && w.events[0].at <= end {
		e := heap.Pop(&w.events).(*event)
		switch w.now = e.at; {
		case w.made > maxEvents:
			w.fail("something is spinning")
		case e.do == nil || e.on != nil && e.on.ended():
		case e.on != nil && e.on.resumes > w.now:
			// Whatever came due during a pause runs in any order, as goroutines would.
			e.at = e.on.resumes + w.between(0, time.Millisecond)
			heap.Push(&w.events, e)
		case e.on != nil && e.on.processor != nil:
			w.lineUp(e)
		default:
			e.do()
		}
	}
	w.now = end
}

// mix adds something that has happened to the run's hash.
func (w *world) mix(data []byte) {
	var now [8]byte
	binary.LittleEndian.PutUint64(now[:], uint64(w.now))
	_, _ = w.hash.Write(now[:])
	_, _ = w.hash.Write(data)
}

// A thread stands in for a goroutine. It runs only between a resume and its next suspend.
type thread struct {
	work  func()
	next  func() (struct{}, bool)
	stop  func()
	yield func(struct{}) bool
}

// stopped unwinds a thread at the end of the run.
type stopped struct{}

// spawn runs f on a thread, until it returns or suspends.
func (w *world) spawn(f func()) {
	if len(w.idle) == 0 {
		t := new(thread)
		t.next, t.stop = iter.Pull(func(yield func(struct{}) bool) {
			defer func() {
				switch p := recover().(type) {
				case stopped:
				case failure:
					panic(p)
				default:
					panic(failure(fmt.Sprintf("panic: %v\n%s", p, debug.Stack())))
				}
			}()
			for t.yield = yield; ; t.suspend() {
				t.work()
				w.idle = append(w.idle, t)
			}
		})
		w.threads, w.idle = append(w.threads, t), append(w.idle, t)
	}
	t := w.idle[len(w.idle)-1]
	t.work, w.idle = f, w.idle[:len(w.idle)-1]
	w.resume(t)
}

func (w *world) resume(t *thread) {
	w.running = t
	t.next()
	w.running = nil
}

func (t *thread) suspend() {
	if !t.yield(struct{}{}) {
		panic(stopped{})
	}
}

// sleep suspends the running thread.
func (w *world) sleep(d time.Duration, on *process) {
	t := w.running
	w.after(d, on, func() { w.resume(t) })
	t.suspend()
}

func (w *world) stopThreads() {
	for _, t := range w.threads {
		t.stop()
	}
}
