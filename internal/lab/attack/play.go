package attack

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"time"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/lab/service"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/internal/replica"
	"github.com/stetsync/stet/text"
)

// Options say how to measure a plan, and when to stop early.
type Options struct {
	Clock     func() time.Duration // by default nothing is timed
	MostBytes int                  // of pushes; 0 for no limit
	Exact     bool                 // the laptop has no limit on marks. It then watches as the Go client does for undo, and reads only the text.
	MostTime  time.Duration        // that the laptop spends following; 0 for no limit
}

// A Result says what a plan cost.
type Result struct {
	Bytes   int               // of the pushes that the owner accepted
	Edits   int               // in them
	Refusal *protocol.Refusal // that ended the plan, if any
	Charged time.Duration     // for them, by Ledger.Cost

	Ordering  time.Duration // the owner's time
	Following time.Duration // the laptop's, to apply the pushes as they come and tell its watcher
	Reading   time.Duration // the laptop's, to read the text at the end, type a letter and comment on it
	Cutting   time.Duration // the service's, for a last cut
	Allocated uint64        // bytes, by all of them
	Held      uint64        // bytes that the owner, the laptop and its reading hold before that cut

	Shown delta.Delta // that reading
	Marks int         // that the laptop lists
}

// A writer is a hostile laptop. It has no copy of the text, and remembers only what it needs to forge edits.
type writer struct {
	link      *service.Link
	key       protocol.Key
	replica   uint64
	asks      uint64
	cut       uint32
	numbered  int          // characters of its cut
	typed     []text.Stamp // under its cut
	backwards bool         // it has typed at the start, so that its last character comes first
	marks     int
}

func (w *writer) nameable(byNumber bool) int {
	if byNumber {
		return w.numbered
	}
	return len(w.typed)
}

func (w *writer) name(byNumber bool, i int) text.Name {
	if byNumber {
		return text.Name{Number: uint32(i + 1)}
	}
	return text.Name{Stamp: w.typed[i]}
}

type game struct {
	Options
	Result
	random  *rand.Rand
	service *service.Service
	writers [Writers]*writer
	laptop  *replica.Manuscript
	link    *service.Link // the laptop's
}

var errStop = errors.New("the plan ends here")

// Play plays a plan on a new manuscript, which one honest laptop follows as a tab or the Go client would.
func Play(plan Plan, o Options) (Result, error) {
	if o.Clock == nil {
		o.Clock = func() time.Duration { return 0 }
	}
	before := memory()
	g := &game{Options: o, random: rand.New(rand.NewPCG(1, 1))}
	if err := g.begin(); err != nil {
		return g.Result, err
	}
	for i := range plan {
		if err := g.play(&plan[i]); err == errStop {
			break
		} else if err != nil {
			return g.Result, fmt.Errorf("phase %d: %w", i, err)
		}
	}
	g.writers = [Writers]*writer{}
	err := g.timed(&g.Reading, g.use)
	g.Held = max(memory().HeapAlloc, before.HeapAlloc) - before.HeapAlloc
	g.Marks = len(g.laptop.Doc().Marks())

	// The laptop compares its own digest of the cut with the service's.
	err = errors.Join(err, g.timed(&g.Cutting, g.service.Cut), g.converse())
	g.Allocated = memory().TotalAlloc - before.TotalAlloc
	return g.Result, err
}

func memory() (m runtime.MemStats) {
	runtime.GC()
	runtime.GC() // the first only empties the pools
	runtime.ReadMemStats(&m)
	return m
}

func (g *game) timed(total *time.Duration, f func() error) error {
	start := g.Clock()
	err := f()
	*total += g.Clock() - start
	return err
}

func (g *game) begin() (err error) {
	if g.service, err = service.New(text.Pinned, manuscriptlog.StoredLog{}, 1); err != nil {
		return err
	}
	options := replica.Options{Random: g.random.Uint64}
	if !g.Exact {
		options.MarkLimit = text.UsualMarkLimit
	}
	if g.laptop, err = replica.Open(nil, options); err != nil {
		return err
	}
	g.link = g.service.Connect(true)
	g.laptop.Doc().WatchLimited(text.UsualMarkLimit, func(delta.Delta) {})
	for i := range g.writers {
		w := &writer{key: protocol.Key{byte(i + 1)}}
		w.replica = protocol.ReplicaID(w.key.ID(), 0)
		g.writers[i] = w
		err = errors.Join(err, g.confirm(w))
	}
	return errors.Join(err, g.converse(), g.use(), g.converse())
}

// use does what the laptop's user might.
func (g *game) use() error {
	if g.Exact {
		g.Shown = delta.Delta{{Insert: g.laptop.Doc().Text()}}
	} else {
		g.Shown = g.laptop.Doc().Delta()
	}
	middle := g.laptop.Doc().Len() / 2
	_, errTyping := g.laptop.Insert(middle, "y")
	_, errMarking := g.laptop.Mark(middle, 1, delta.Attribute{Type: "comment", Name: "mine", Value: "true"})
	_, errAgain := g.laptop.Mark(middle, 1, delta.Attribute{Type: "comment", Name: "mine"})
	return errors.Join(errTyping, errMarking, errAgain)
}

// converse lets the laptop and the owner talk until both are quiet.
func (g *game) converse() error {
	for {
		if err := g.deliver(); err != nil {
			return err
		}
		if write, ok := g.laptop.Flush(); ok {
			g.laptop.Durable(write.Number)
		}
		out := g.laptop.Poll()
		if len(out) == 0 && !g.laptop.Urgent() {
			return nil
		}
		g.link.Send(out...)
	}
}

func (g *game) deliver() error {
	inbox := g.link.Inbox
	g.link.Inbox = nil
	for _, msg := range inbox {
		if err := g.laptop.Receive(msg); err != nil {
			return err
		}
	}
	return nil
}

// confirm has a writer take the newest cut.
func (g *game) confirm(w *writer) error {
	hello := protocol.Hello{Key: w.key}.Encode()
	asking := g.service.Connect(true)
	w.asks++
	ask := protocol.Ask{Number: w.asks, At: g.service.Ledger().Place(), Write: true, Holds: manuscriptlog.NoCut}
	asking.Send(hello, ask.Encode())
	asking.Close()

	w.link = g.service.Connect(true) // it does not follow the log
	w.link.Send(hello)
	w.cut, w.numbered, w.typed = g.service.Ledger().Newest().Cut, g.laptop.Doc().Len(), nil
	if _, refusal := g.push(w, manuscriptlog.Entry{Kind: manuscriptlog.Confirm, Cut: w.cut}); refusal != nil {
		return refusal
	}
	return nil
}

func (g *game) push(w *writer, e manuscriptlog.Entry) (bytes int, refusal *protocol.Refusal) {
	ledger := g.service.Ledger()
	count := ledger.Member(w.key.ID()).Count
	e.Replica = w.replica
	p := protocol.Push{At: ledger.Place(), Number: count + 1, Starts: count == 0, Entry: e}
	msg := p.Encode()
	_ = g.timed(&g.Ordering, func() error { w.link.Send(msg); return nil })
	for _, reply := range w.link.Inbox {
		if refusal == nil {
			refusal = protocol.DecodeRefusal(reply)
		}
	}
	w.link.Inbox = nil
	return len(msg), refusal
}

func (g *game) play(p *Phase) error {
	for done, turn := 0, 0; done < p.Count; turn++ {
		w := g.writers[(p.Writer+turn%(p.Turns+1))%Writers]
		edits := g.forge(p, w, done)
		if len(edits) == 0 {
			break
		}
		done += len(edits)
		e := manuscriptlog.Entry{Edits: edits}
		charge := g.service.Ledger().Cost(&e)
		bytes, refusal := g.push(w, e)
		if g.Refusal = refusal; refusal != nil {
			return errStop
		}
		g.Bytes, g.Edits, g.Charged = g.Bytes+bytes, g.Edits+len(edits), g.Charged+charge
		if err := g.timed(&g.Following, g.deliver); err != nil {
			return err
		}
		if g.MostBytes > 0 && g.Bytes > g.MostBytes || g.MostTime > 0 && g.Following > g.MostTime {
			return errStop
		}
	}
	if !p.CutAfter {
		return nil
	}
	err := errors.Join(g.service.Cut(), g.converse())
	for _, w := range g.writers[min(p.Stay, Writers):] {
		err = errors.Join(err, g.confirm(w))
	}
	return errors.Join(err, g.converse())
}

// forge returns the edits of a writer's next push, from the given one of the phase on.
func (g *game) forge(p *Phase, w *writer, from int) (edits []text.Edit) {
	ledger := g.service.Ledger()
	last, era := ledger.Member(w.key.ID()).Last, ledger.Pin(w.cut).Era
	for size := 0; from+len(edits) < p.Count && size < protocol.PushBytes && (p.PerPush == 0 || len(edits) < p.PerPush); {
		e, ok := p.edit(w, from+len(edits), g.random)
		if !ok {
			break
		}
		e.Stamp = text.NextStamp(w.cut, w.replica, last, last)
		if p.Rises {
			era++
			e.Stamp.Era = era
		}
		if e.Check() != nil { // a span runs past its own stamp
			break
		}
		for tick := range len(e.Text) {
			w.typed = append(w.typed, text.Name{Stamp: e.Stamp}.Plus(uint32(tick)).Stamp)
			w.backwards = p.Place == Start && p.Size == 0
		}
		last, edits = e.LastStamp(), append(edits, e)
		size += 8 + len(e.Text) + len(e.Value) + 6*len(e.Spans)
	}
	return edits
}
