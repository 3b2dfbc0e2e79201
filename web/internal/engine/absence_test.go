package engine

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/lab/service"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/text"
)

// servedHost returns an engine that has the manuscript "book" open, and gets answers from a service.
func servedHost(t *testing.T, s *service.Service, seed uint64) *stalledHost {
	h := newStalledHost(t)
	h.Engine = New(h, Config{}, rand.New(rand.NewPCG(seed, 0)).Uint64)
	var link *service.Link
	h.onFrame = func(f protocol.Frame) {
		switch f.Kind {
		case protocol.FrameOpen:
			link = s.Connect(true)
		case protocol.FrameData:
			link.Send(f.Data)
			for _, answer := range link.Inbox {
				h.later(func() { h.Receive(protocol.Frame{Channel: f.Channel, Data: answer}.Append(nil), h.now) })
			}
			link.Inbox = nil
		}
	}
	h.ask(`{"op":"open","protocol":3,"session":"1","name":"book"}`)
	return h
}

func (h *stalledHost) ask(request string) {
	if err := h.Request("", []byte(request)); err != nil {
		h.t.Fatal(err)
	}
	h.run(3 * time.Second)
}

func TestWhatChangesDuringASleepIsReported(t *testing.T) {
	for name, c := range map[string]struct {
		steady, wall time.Duration // how far each clock jumps
		isReported   bool
	}{
		"a brief break":                    {0, 0, false},
		"a pause":                          {time.Minute, time.Minute, true},
		"a sleep that stops steady clocks": {0, time.Minute, true},
	} {
		t.Run(name, func(t *testing.T) {
			s, err := service.New(text.Pinned, manuscriptlog.StoredLog{}, 1)
			if err != nil {
				t.Fatal(err)
			}
			const insert = `{"op":"edit","session":"1","patch":[{"insert":%q}]}`
			ann := servedHost(t, s, 1)
			ann.ask(fmt.Sprintf(insert, "guilty"))
			ann.ask(`{"op":"away","call":1,"name":"book"}`)
			servedHost(t, s, 2).ask(fmt.Sprintf(insert, "not "))

			ann.now += c.steady
			ann.polledAt = time.Now().Add(-c.wall)
			ann.Poll(ann.now)
			ann.Disconnected(ann.now)
			ann.run(3 * time.Second)
			book := ann.docs["book"]
			if got := book.laptop.Doc().Text(); got != "not guilty" || book.report.Empty() == c.isReported {
				t.Errorf("it reads %q, and its report is %+v", got, book.report)
			}
		})
	}
}

func TestAnEditFollowsAMoveWhoseAnswerWasLost(t *testing.T) {
	s, err := service.New(text.Pinned, manuscriptlog.StoredLog{}, 1)
	if err != nil {
		t.Fatal(err)
	}
	const edit = `{"op":"edit","session":"1","patch":[%s]}`
	ann := servedHost(t, s, 1)
	ann.ask(fmt.Sprintf(edit, `{"insert":"The old cat sat. It rained."}`))
	ann.ask(`{"op":"away","call":1,"name":"book"}`)
	servedHost(t, s, 2).ask(fmt.Sprintf(edit, `{"retain":8},{"insert":"grey "}`))

	// Her move reaches the service, but she hears nothing back.
	relay := ann.onFrame
	ann.onFrame = func(f protocol.Frame) {
		due := ann.due
		relay(f)
		ann.due = due
	}
	ann.ask(`{"op":"edit","session":"1","patch":[{"delete":17},{"retain":10},{"insert":"The old cat sat. "}],"moves":[{"from":0,"to":10,"length":17}]}`)
	ann.onFrame = relay
	ann.Disconnected(ann.now)
	ann.run(3 * time.Second)
	book := ann.docs["book"]
	if got := book.laptop.Doc().Text(); got != "It rained.The old grey cat sat. " || book.report.Empty() {
		t.Errorf("it reads %q, and its report is %+v", got, book.report)
	}
}

func TestTypingInADeletedParagraphIsNoLongerPointedOutOnceThatIsBack(t *testing.T) {
	s, err := service.New(text.Pinned, manuscriptlog.StoredLog{}, 1)
	if err != nil {
		t.Fatal(err)
	}
	const edit = `{"op":"edit","session":"1","patch":[%s]}`
	ann := servedHost(t, s, 1)
	ann.ask(fmt.Sprintf(edit, `{"insert":"Alpha here.\nBravo secnd para there.\nCharlie gone."}`))
	ben := servedHost(t, s, 2)
	ben.ask(`{"op":"away","call":1,"name":"book"}`)
	ben.goOffline()
	ben.ask(fmt.Sprintf(edit, `{"retain":12},{"insert":"Oh "},{"retain":9},{"insert":"o"},{"retain":14},{"insert":" End."}`))
	ann.ask(fmt.Sprintf(edit, `{"retain":11},{"delete":24}`))
	ben.SetOffline(false, ben.now)
	ben.run(10 * time.Second)
	m := ben.docs["book"]
	ben.ask(fmt.Sprintf(edit, `{"insert":"So. "}`))
	revision := m.reportRevision()
	if len(m.viewReport().Strays) == 0 {
		t.Fatalf("nothing is pointed out in %q", m.laptop.Doc().Text())
	}

	ann.ask(`{"op":"undo","session":"1"}`)
	ben.Disconnected(ben.now) // this service answers only when it is asked
	ben.run(10 * time.Second)
	if strays := m.viewReport().Strays; len(strays) > 0 || m.reportRevision() == revision {
		t.Errorf("%q still has the strays %v", m.laptop.Doc().Text(), strays)
	}
}
