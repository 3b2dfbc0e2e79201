package player

import (
	"fmt"
	"math"
	"sort"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/lab/script"
	"github.com/stetsync/stet/internal/lab/service"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/owner"
	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/internal/replica"
	"github.com/stetsync/stet/internal/view"
	"github.com/stetsync/stet/replay"
	"github.com/stetsync/stet/text"
)

// A manuscript is one log's service, and the laptops that have opened it.
type manuscript struct {
	name    string
	service *service.Service
	random  func() uint64
	laptops map[string]*laptop
	order   []*laptop
	members map[uint64]*laptop // by id

	onLine    func(index uint64, l replay.Line)          // if set, is told the history as it is logged
	onEntry   func(index uint64, e *manuscriptlog.Entry) // if set, is told each entry after its lines
	onMessage func(l *laptop, msg []byte, sent bool)     // if set, is told what laptops send and receive
}

func newManuscript(name string, policy text.Policy, random func() uint64) (*manuscript, error) {
	m := &manuscript{name: name, random: random, laptops: map[string]*laptop{}, members: map[uint64]*laptop{}}
	return m, m.serve(policy, manuscriptlog.StoredLog{})
}

// serve starts the service from what it has stored.
func (m *manuscript) serve(policy text.Policy, stored manuscriptlog.StoredLog) (err error) {
	if m.service, err = service.New(policy, stored, m.random()|1); err == nil {
		m.service.OnEntry = func(index uint64, e *manuscriptlog.Entry) {
			m.logged(index, e)
			if m.onEntry != nil {
				m.onEntry(index, e)
			}
		}
	}
	return err
}

// byTheService is the author of the edits by which the owner merges a state that it cannot adopt.
const byTheService = "the service"

func (m *manuscript) logged(index uint64, e *manuscriptlog.Entry) {
	ledger := m.service.Ledger()
	if e.Kind == manuscriptlog.Cut && m.onLine != nil {
		m.onLine(index, script.LoggedCutLine(m.name, ledger.Newest().Cut, e))
	}
	if len(e.Edits) == 0 {
		return
	}
	by := byTheService
	if l := m.members[ledger.Members[e.Member].ID]; l != nil {
		by = l.name
		l.progress = append(l.progress, progress{index, l.loggedBy(index) + len(e.Edits)})
	}
	for i := 0; i < len(e.Edits) && m.onLine != nil; i++ {
		m.onLine(index, script.EditLine(m.name, by, &e.Edits[i]))
	}
}

// state returns what the service's stored bytes amount to.
func (m *manuscript) state() (manuscriptlog.State, error) {
	storedLog, err := m.service.StoredLog()
	if err != nil {
		return manuscriptlog.State{}, err
	}
	return storedLog.At(storedLog.Last())
}

// stats counts what that holds, cold pins included.
func (m *manuscript) stats() (text.Stats, error) {
	storedLog, err := m.service.StoredLog()
	if err != nil {
		return text.Stats{}, err
	}
	return storedLog.Stats()
}

// has counts the edits of each laptop that a reader holds.
func (m *manuscript) has(reader *laptop) map[string]int {
	has := map[string]int{}
	for _, l := range m.order {
		n := l.made
		if l != reader {
			n = l.loggedBy(reader.Ledger().Index)
		}
		if n > 0 {
			has[l.name] = n
		}
	}
	return has
}

// A laptop is the protocol's laptop with its disk.
type laptop struct {
	*replica.Manuscript
	name    string
	options replica.Options
	disk    [][]byte
	writer  *view.Writer // has its undo; nil until it edits

	made     int // edits
	progress []progress
	notices  []replica.Notice
	refusals int
	mustAsk  bool // the next round of a pull
}

// progress says how many of a laptop's edits the log held at an index.
type progress struct {
	index uint64
	edits int
}

// add makes a laptop that has not yet been online.
func (m *manuscript) add(name string) (*laptop, error) {
	l := &laptop{name: name}
	l.options = replica.Options{Name: name, Random: m.random, OnNotice: func(n replica.Notice) { l.notices = append(l.notices, n) }}
	l.options.OnMended = func(edits []text.Edit) { l.made += len(edits) }
	m.laptops[name], m.order = l, append(m.order, l)
	return l, l.start()
}

func (m *manuscript) open(name string) (*laptop, error) {
	l, err := m.add(name)
	if err != nil {
		return nil, err
	}
	return l, m.sync(l)
}

// start loads the laptop from its disk.
func (l *laptop) start() (err error) {
	l.writer = nil
	l.Manuscript, err = replica.Open(l.disk, l.options)
	return err
}

// save writes and syncs all that has changed.
func (l *laptop) save() {
	if w, ok := l.Flush(); ok {
		l.store(w)
	}
}

func (l *laptop) store(w replica.Write) {
	if w.Replace {
		l.disk = nil
	}
	l.disk = append(l.disk, w.Data)
	l.Durable(w.Number)
}

// loggedBy returns how many of the laptop's edits the log held at an index.
func (l *laptop) loggedBy(index uint64) int {
	if i := sort.Search(len(l.progress), func(i int) bool { return l.progress[i].index > index }); i > 0 {
		return l.progress[i-1].edits
	}
	return 0
}

// byHand returns what makes the laptop's edits as a client does.
func (l *laptop) byHand() *view.Writer {
	if l.writer == nil {
		l.writer = view.NewWriter(l.Manuscript)
	}
	return l.writer
}

// edit takes an editing step of a script.
func (l *laptop) edit(s script.Step) (edits []text.Edit, err error) {
	switch w := l.byHand(); {
	case s.Op == script.Undo:
		edits, err = w.Undo()
	case !s.Clamp(l.Doc().Len()):
	case s.Op == script.Insert:
		edits, err = w.Insert(s.At, s.Text, view.Manner{})
	case s.Op == script.Delete:
		edits, err = w.Delete(s.At, s.Len, view.Manner{})
	case s.Op == script.Move:
		edits, err = w.Move(s.At, s.Len, s.To, view.Manner{})
	default:
		name, value := s.MarkValue()
		edits, err = w.Mark(s.At, s.Len, delta.Attribute{Type: s.Type, Name: name, Value: value}, view.Manner{})
	}
	l.made += len(edits)
	return edits, err
}

// push sends the outbox, unless it is refused. The laptop does not ask, so it only hears what was saved.
func (m *manuscript) push(l *laptop) error {
	refusals := l.refusals
	return m.converse(l, func() [][]byte {
		if l.refusals > refusals {
			return nil
		}
		return l.Push(math.MaxInt)
	})
}

// pull asks once, and again if it is challenged or needs a snapshot. From then on it sends only receipts for the answer's parts.
func (m *manuscript) pull(l *laptop) error {
	l.mustAsk = true
	return m.converse(l, func() [][]byte {
		if !l.mustAsk {
			return l.Push(0)
		}
		out := l.Ask()
		l.mustAsk = len(out) == 0 && l.Urgent()
		return out
	})
}

func (m *manuscript) sync(l *laptop) error {
	if err := m.converse(l, l.Poll); err != nil {
		return err
	}
	if departure, ok := l.Departure(m.name); ok {
		m.service.RepeatLeave(departure)
	}
	s := l.Status()
	waitsForRecovery := s.Refusal != nil && s.Refusal.Code == protocol.OfferFirst
	if !s.Settled && !s.Left && !waitsForRecovery {
		return fmt.Errorf("%s cannot finish syncing: %+v", l.name, s)
	}
	return nil
}

// maxRounds is far more than any conversation takes, unless the two ends are going round in circles.
const maxRounds = 100_000

// converse connects the laptop until it has nothing more to say.
func (m *manuscript) converse(l *laptop, say func() [][]byte) error {
	link := m.service.Connect(true)
	defer link.Close()
	l.Reset()
	for range maxRounds {
		l.save()
		out := say()
		if len(out) == 0 && !l.Urgent() {
			return nil
		}
		m.send(l, link, out...)
		m.service.StopWaiting()
		for _, msg := range link.Inbox {
			if err := m.receive(l, msg); err != nil {
				return err
			}
		}
		link.Inbox = nil
	}
	return fmt.Errorf("%s and the service never stop talking", l.name)
}

func (m *manuscript) send(from *laptop, link *service.Link, msgs ...[]byte) {
	m.members[from.ID()] = from
	for _, msg := range msgs {
		if m.onMessage != nil {
			m.onMessage(from, msg, true)
		}
		link.Send(msg)
	}
}

func (m *manuscript) receive(l *laptop, msg []byte) error {
	if m.onMessage != nil {
		m.onMessage(l, msg, false)
	}
	if refusal := protocol.DecodeRefusal(msg); refusal != nil {
		l.refusals++
		l.mustAsk = refusal.Reason == owner.Challenged
	}
	lacked := l.LacksColdPins()
	if err := l.Receive(msg); err != nil {
		return fmt.Errorf("%s: %w", l.name, err)
	}
	l.mustAsk = l.mustAsk || l.LacksColdPins() && !lacked
	return nil
}
