package sim

import (
	"encoding/binary"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/internal/server"
	"github.com/stetsync/stet/internal/transport"
)

// These tests give a book an audience that is behind all at once. What its members are sent must not pile up at the owner, or
// hold up the writers.

const (
	audienceSize = 600
	mostPiledUp  = 2 << 20 // on a link
)

// An onlooker keeps no text, and only notes how far it has been sent the log. It asks again when it is told to.
type onlooker struct {
	out    *pipe
	key    protocol.Key
	asks   uint64
	answer []byte
	has    uint64
}

func (w *world) addOnlooker(h *host, level auth.Level, number int) *onlooker {
	m := &machine{name: "onlooker", rate: 1}
	m.process = &process{machine: m}
	o := new(onlooker)
	binary.LittleEndian.PutUint64(o.key[:], uint64(number+1))
	o.out = w.connect(m.process, o, h.machine, func(back *pipe) transport.Handler { return h.server.AcceptLaptop(back) })
	o.out.Send(protocol.Frame{Kind: protocol.FrameAuth, Data: []byte(token(level, epoch.Add(week)))}.Append(nil))
	o.open()
	return o
}

func (o *onlooker) say(msg []byte) { o.out.Send(protocol.Frame{Channel: 1, Data: msg}.Append(nil)) }

func (o *onlooker) open() {
	o.out.Send(protocol.Frame{Kind: protocol.FrameOpen, Channel: 1, Data: []byte("book")}.Append(nil))
	o.say(protocol.Hello{Key: o.key}.Encode())
	o.ask()
}

func (o *onlooker) ask() {
	o.asks, o.answer = o.asks+1, nil
	o.say(protocol.Ask{Number: o.asks, Holds: manuscriptlog.NoCut}.Encode())
}

func (o *onlooker) Closed() {}

func (o *onlooker) Receive(msg []byte) time.Duration {
	for _, f := range frames(msg) {
		if why := protocol.DecodeRefusal(f.Data); f.Kind == protocol.FrameClose && f.Channel == 1 {
			o.open()
		} else if why != nil && why.Code == protocol.AskAgain {
			o.ask()
		} else if part, err := protocol.DecodePart(f.Data); err == nil && part.Ask == o.asks {
			o.takePart(part)
		} else if entries, err := protocol.DecodeEntries(f.Data); err == nil {
			if entries.Segment.After != o.has {
				o.out.w.fail("an onlooker has entry %d, and is sent those after %d", o.has, entries.Segment.After)
			}
			o.has = entries.Segment.Last
		}
	}
	return 0
}

func (o *onlooker) takePart(part protocol.Part) {
	if o.answer = append(o.answer, part.Data...); part.Total > protocol.LongAnswer {
		o.say(protocol.More{Ask: part.Ask, Received: len(o.answer)}.Encode())
	}
	if len(o.answer) == part.Total {
		answer, err := protocol.DecodeAnswer(o.answer)
		if o.answer = nil; err != nil {
			o.out.w.fail("an onlooker cannot read its answer: %v", err)
		}
		o.has = answer.StoredLog.Last()
	}
}

// A theatre is a book with four writers, and with a server for its onlookers alone. The store nodes send 20 MB a second on each link.
type theatre struct {
	*site
	owner, server *host
	writers       []*book
	onlookers     []*onlooker
}

func runTheatre(t *testing.T, story func(*theatre)) {
	onFixedSeeds(t, func(seed uint64) error {
		cfg := server.Config{Partitions: 1, Verify: verify, CutMin: 1 << 30, Settle: time.Hour}
		return runOwnerChangeUnder(cfg, seed, func(s *site, owner *host, books []*book) {
			w := s.w
			w.addServer()
			th := &theatre{site: s, owner: owner, server: w.servers[2], writers: books}
			w.servers = w.servers[:2]
			w.others = append(w.others, th.server.machine)
			for _, h := range s.nodes {
				h.perByte = time.Second / 20e6
			}
			w.pass(2 * time.Second)
			story(th)
		})
	})
}

func (th *theatre) admit() {
	for i := range audienceSize {
		th.onlookers = append(th.onlookers, th.w.addOnlooker(th.server, auth.Read, i))
	}
}

func (th *theatre) paste(letters int) {
	c := th.writers[0]
	c.laptop.do(func() {
		edits, err := c.Insert(0, strings.Repeat("x", letters))
		if err != nil {
			th.w.fail("%v refuses a paste: %v", c, err)
		}
		c.made(edits, nil)
		c.laptop.replica.Touch(c.history.name)
	})
}

// mustCatchUp watches the store nodes' links until every onlooker has all that is saved.
func (th *theatre) mustCatchUp() {
	w, end := th.w, th.w.now+time.Minute
	isBehind := func(o *onlooker) bool { return o.has != th.writers[0].Ledger().Index }
	for ; th.writers[0].Status().Unsaved > 0 || slices.ContainsFunc(th.onlookers, isBehind); w.pass(5 * time.Millisecond) {
		for _, h := range th.nodes {
			if h.process == nil {
				continue
			}
			for _, out := range h.process.pipes {
				if out.queued > mostPiledUp {
					w.fail("%d kB wait on the link from %s to %s", out.queued>>10, h.name, out.to.name)
				}
			}
		}
		if w.now > end {
			w.fail("some onlookers are left behind")
		}
	}
}

func TestACrowdsShortAnswersTakeTurns(t *testing.T) {
	runTheatre(t, func(th *theatre) {
		th.paste(50_000)
		th.w.pass(time.Second)
		th.admit()
		th.w.after(300*time.Millisecond, nil, th.writers[1].editSoon) // which most of them then miss
		th.w.after(400*time.Millisecond, nil, func() {
			writer := th.w.addOnlooker(th.server, auth.Write, audienceSize)
			th.w.after(100*time.Millisecond, nil, func() {
				if writer.has == 0 {
					th.w.fail("a laptop that may write waits behind the readers")
				}
			})
		})
		th.mustCatchUp()
		if slices.ContainsFunc(th.onlookers, func(o *onlooker) bool { return o.asks > 1 }) {
			th.w.fail("an onlooker has had to ask again")
		}
	})
}

func TestAPasteDuringACrowdsLongAnswersIsSentInTurns(t *testing.T) {
	runTheatre(t, func(th *theatre) {
		th.paste(70_000)
		th.w.pass(time.Second)
		th.admit()
		th.w.after(300*time.Millisecond, nil, func() { th.paste(100_000) })
		th.mustCatchUp()
	})
}

func TestACrowdThatMissesAPasteInAFailoverGetsNoCopyEach(t *testing.T) {
	runTheatre(t, func(th *theatre) {
		th.admit()
		th.mustCatchUp()
		th.server.resumes = th.w.now + 3*time.Second
		th.exit(th.owner)
		th.paste(100_000)
		th.w.pass(2900 * time.Millisecond)
		th.mustCatchUp()
	})
}
