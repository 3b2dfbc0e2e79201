package engine

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/internal/replica"
)

// A stalledHost keeps an engine's disk in memory, and moves its clock. Its server answers pings and nothing else.
type stalledHost struct {
	*Engine
	t       *testing.T
	now     time.Duration
	logs    map[string][][]byte
	isFull  bool                 // the disk refuses every write
	onFrame func(protocol.Frame) // if set, is told what the engine sends
	due     []func()             // answers that the engine waits for

	answers    int // to pages' calls
	mostLoaded int
}

func newStalledHost(t *testing.T) *stalledHost {
	h := &stalledHost{t: t, logs: map[string][][]byte{}}
	h.Engine = New(h, Config{}, rand.New(rand.NewPCG(1, 2)).Uint64)
	return h
}

func (h *stalledHost) later(f func()) { h.due = append(h.due, f) }

func (h *stalledHost) Read(name string) {
	h.mostLoaded = max(h.mostLoaded, len(h.docs))
	h.later(func() { h.Loaded(name, h.logs[name], nil, Access{}, nil) })
}

func (h *stalledHost) Write(w replica.DocWrite) {
	if h.isFull {
		h.later(func() { h.DiskFailed(w.Name, "it is full", h.now) })
		return
	}
	if w.Replace {
		h.logs[w.Name] = nil
	}
	h.logs[w.Name] = append(h.logs[w.Name], w.Data)
	h.later(func() { h.Durable(w.Name, w.Number) })
}

func (h *stalledHost) Checkpoint(name string, number uint64, _ []byte) {
	if !h.isFull {
		h.later(func() { h.Checkpointed(name, number) })
	}
}

func (h *stalledHost) Dial() { h.later(func() { h.Connected(h.now) }) }

func (h *stalledHost) Send(message []byte) {
	for len(message) > 0 && h.onFrame != nil {
		var f protocol.Frame
		f, message, _ = protocol.NextFrame(message)
		h.onFrame(f)
	}
	h.later(func() { h.Receive(protocol.Frame{Kind: protocol.FramePong}.Append(nil), h.now) })
}

func (h *stalledHost) Post(_ string, message []byte) {
	if bytes.HasPrefix(message, []byte(`{"call":`)) {
		h.answers++
	}
}

func (h *stalledHost) Remove(name string, _ bool, _ []byte) { h.later(func() { h.Removed(name, "") }) }

func (*stalledHost) Copy(string, []byte)     {}
func (*stalledHost) Describe(string, []byte) {}
func (*stalledHost) KeepLeaveRecords([]byte) {}
func (*stalledHost) Abandon()                {}
func (*stalledHost) Hangup()                 {}

func (h *stalledHost) run(d time.Duration) {
	for end := h.now + d; h.now < end; h.now += 500 * time.Millisecond {
		for wake := h.Poll(h.now); len(h.due) > 0 || wake <= h.now && len(h.tasks) > 0; wake = h.Poll(h.now) {
			due := h.due
			h.due = nil
			for _, answer := range due {
				answer()
			}
		}
	}
}

// use opens a manuscript, types if there is anything to, and closes it.
func (h *stalledHost) use(name, typed string) {
	requests := []string{fmt.Sprintf(`{"op":"open","protocol":3,"session":%q,"name":%[1]q}`, name)}
	if typed != "" {
		requests = append(requests, fmt.Sprintf(`{"op":"edit","session":%q,"patch":[{"insert":%q}]}`, name, typed))
	}
	for _, r := range append(requests, fmt.Sprintf(`{"op":"close","session":%q}`, name)) {
		if err := h.Request("", []byte(r)); err != nil {
			h.t.Fatal(err)
		}
	}
	h.run(2 * time.Second)
}

// shelve writes a word in each of many manuscripts offline, and starts the engine again.
func shelve(t *testing.T) (h *stalledHost, names []string) {
	h = newStalledHost(t)
	h.goOffline()
	for i := range closedCount + 100 {
		names = append(names, fmt.Sprint("book", i))
		h.use(names[i], "word")
	}
	h.now, h.Engine = 0, New(h, Config{Stored: h.list()}, rand.New(rand.NewPCG(3, 4)).Uint64)
	return h, names
}

func (h *stalledHost) goOffline() {
	h.SetOffline(true, h.now)
	h.Disconnected(h.now)
}

func (h *stalledHost) expectLoadedAtMost(n int) {
	if h.t.Helper(); len(h.docs) > n {
		h.t.Errorf("%d manuscripts are in memory", len(h.docs))
	}
}

func TestManuscriptsThatCannotSyncAreUnloadedWhileOthersAreOpened(t *testing.T) {
	h, names := shelve(t)
	for _, name := range names {
		h.use(name, "")
	}
	h.expectLoadedAtMost(closedCount + int(stuckVisit/(2*time.Second)) + 2)
}

func TestAVisitIsNotGivenUpWhileItsTransferIsUnderWay(t *testing.T) {
	h, names := shelve(t)
	slow, channel, starts := names[100], uint32(0), 0
	h.onFrame = func(f protocol.Frame) {
		switch ask, err := protocol.DecodeAsk(f.Data); {
		case f.Kind == protocol.FrameOpen && string(f.Data) == slow:
			channel = f.Channel
		case f.Channel == channel && err == nil && protocol.KindOf(f.Data) == protocol.MsgAsk:
			first := protocol.Part{Ask: ask.Number, Total: 2 * protocol.LongAnswer, Data: []byte{0}}
			h.later(func() { h.Receive(protocol.Frame{Channel: channel, Data: first.Encode()}.Append(nil), h.now) })
			starts++
		}
	}
	for _, name := range names {
		h.use(name, "")
	}
	if starts != 1 || !h.IsTransferring(slow) {
		t.Errorf("its transfer has been given up, and has started %d times", starts)
	}
}

func TestManuscriptsAreUnloadedWhileTheDiskIsFull(t *testing.T) {
	h, names := shelve(t)
	h.goOffline()
	h.isFull = true
	h.use(names[0], "Unwritten ")
	h.run(5 * time.Minute)
	h.expectLoadedAtMost(closedCount + 2)

	h.isFull = false
	h.run(time.Minute)
	for i, name := range names {
		want := "word"
		if i == 0 {
			want = "Unwritten word"
		}
		m, err := replica.Open(h.logs[name], replica.Options{Random: rand.Uint64})
		if err != nil || m.Doc().Text() != want {
			t.Fatalf("the disk does not have %q in %s (%v)", want, name, err)
		}
	}
}

func TestVisitsDoNotPileUpOnASlowMachine(t *testing.T) {
	h, names := shelve(t)
	h.goOffline()
	for ; h.now < time.Minute; h.now += time.Second {
		h.Poll(h.now) // and nothing is answered yet
	}
	h.expectLoadedAtMost(1)

	h.run(20 * time.Minute)
	for _, name := range names {
		if _, visited := h.visits[name]; !visited && h.docs[name] == nil {
			t.Fatalf("%s has had no turn", name)
		}
	}
}

func TestAnIdleManuscriptHasItsTurnAmongManyWhoseEditsCannotBeSent(t *testing.T) {
	h, _ := shelve(t)
	h.Engine = New(h, Config{Stored: append(h.list(), Summary{Name: "idle"})}, rand.New(rand.NewPCG(5, 6)).Uint64)
	h.run(2 * revisitAfter)
	if _, visited := h.visits["idle"]; !visited && h.docs["idle"] == nil {
		t.Error("it has had no turn")
	}
}

// At a start, a page asks for the images of each manuscript that has unsent ones.
func TestManuscriptsWhoseImagesAreAskedForAreLoadedInTurn(t *testing.T) {
	h, names := shelve(t)
	h.goOffline()
	h.callForEach("list", names)
	h.run(10 * time.Minute)
	if h.mostLoaded > closedCount+maxVisits || h.answers != len(names) {
		t.Errorf("%d manuscripts were in memory, and %d of %d calls are answered", h.mostLoaded, h.answers, len(names))
	}
}

func TestManuscriptsThatWaitToBeLeftAreUnloaded(t *testing.T) {
	h, names := shelve(t)
	h.goOffline()
	for i := range names {
		h.callForEach("leave", names[i:i+1])
		h.run(time.Second)
	}
	h.expectLoadedAtMost(closedCount + 2)
	if h.answers != 0 {
		t.Fatalf("%d are answered, though no edit is saved", h.answers)
	}

	// Each call still gets its answer.
	for _, name := range names {
		if err := h.Request("", fmt.Appendf(nil, `{"op":"leave","discard":true,"call":1,"name":%q}`, name)); err != nil {
			t.Fatal(err)
		}
		h.run(time.Second)
	}
	if h.answers != 2*len(names) {
		t.Errorf("%d of %d calls are answered", h.answers, 2*len(names))
	}
}

func (h *stalledHost) callForEach(op string, names []string) {
	for _, name := range names {
		if err := h.Request("", fmt.Appendf(nil, `{"op":%q,"call":1,"name":%q}`, op, name)); err != nil {
			h.t.Fatal(err)
		}
	}
}
