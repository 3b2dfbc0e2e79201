package engine

import (
	"errors"
	"slices"
	"strconv"
	"time"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/internal/replica"
	"github.com/stetsync/stet/internal/view"
)

// A manuscript is one that the laptop holds, whether or not any page has it open.
type manuscript struct {
	engine       *Engine
	name         string
	laptop       *replica.Manuscript
	err          error // why there is no laptop
	access       Access
	ready        bool     // it can be shown, or has failed to load; this is never unset
	waiting      []func() // until it is ready and not busy
	discarded    bool     // it is to be removed at once, with any unsent edits
	onlyToLeave  bool     // it is being loaded for that, and so need not be fetched if the disk lacks it
	onLeft       []leaver
	onKept       []func(error)     // those who wait until the disk says that its pin is permanent
	onCaughtUp   []func(error)     // and until the service has answered a new ask
	staleRefusal *protocol.Refusal // a refusal that was for an earlier token or access, and is no longer reported
	wasDemoted   bool              // the service has made it a reader since it was loaded
	demotedIn    uint64            // the Laptop.Session in which the service last made it a reader

	busy         bool // it has a task, and must be left alone
	afterTask    []func()
	slowSinceCut bool // a task has needed more than one slice
	typingUntil  time.Duration

	lastWrite   uint64 // the number of the last write that the host was given
	lastWritten uint64 // that of the last that is on the disk
	writeFailed bool   // no write has succeeded since one failed
	logLost     bool   // nor since the disk lost what it had
	keptOffline bool   // a page has asked for that since it was loaded

	bytes    int // of memory, or 0 if that must be estimated again
	loadedAt time.Duration
	usedAt   time.Duration // when a page last had it open, or 0

	described  Summary       // as it is on the disk
	describeAt time.Duration // when to store a summary that has changed, or 0

	following    bool          // it had caught up at the last poll
	cut          uint32        // when it was loaded, or last following
	resnapshotAt time.Duration // when to replace the service's snapshot, or 0

	isCrowded bool // it has taken a limit on marks by itself; see reading

	generations view.Generations
	attached    []*session
	views       *view.Text    // nil while there is no session
	changes     []delta.Delta // that no session has been given yet
	unheard     []notice      // until a page says that a listener has had them; they are stored with the sessions
	presence
	absence
	checkpoints
}

// manuscript returns one by name, and starts to load it if need be.
func (e *Engine) manuscript(name string) *manuscript {
	m := e.docs[name]
	if m == nil {
		m = &manuscript{engine: e, name: name, loadedAt: e.now, onLeft: e.visits[name].onLeft}
		if m.err = protocol.CheckName(name); m.err != nil {
			m.ready = true
			return m
		}
		e.docs[name] = m
		delete(e.visits, name)
		e.host.Read(name)
	}
	return m
}

// Loaded answers Host.Read.
func (e *Engine) Loaded(name string, writes [][]byte, sessions []byte, access Access, err error) {
	m := e.docs[name]
	m.onlyToLeave = m.onlyToLeave && len(writes) == 0
	access.ReadOnly = access.ReadOnly || m.onlyToLeave // it has no pin to release
	m.access, m.err = access, err
	if err != nil {
		return
	}
	var opened *replica.Manuscript
	m.startTask(func() {
		opened, err = replica.Open(writes, replica.Options{
			Name: e.config.Name, ReadOnly: access.ReadOnly, Types: e.config.Types, OnNotice: m.notice,
			PinExpiry: time.Duration(e.config.PinExpiryDays * 24 * float64(time.Hour)),
			MarkLimit: e.config.MarkLimit, Cutting: m.cutting, CatchingUp: m.catchingUp, Random: e.random,
			Addresses: []string{e.config.URL},
		})
	})
	m.whenIdle(func() {
		m.laptop, m.err = opened, err
		if err == nil {
			m.startSyncing(sessions)
		}
	})
}

func (m *manuscript) startSyncing(sessions []byte) {
	e, name := m.engine, m.name
	e.Add(name, m.laptop)
	m.laptop.DoubtWriting(m.access.isDoubtful())
	m.restore(sessions)
	m.cut = m.laptop.Doc().Cut()
	if i := e.stored(name); i >= 0 {
		m.described = e.config.Stored[i]
	} else {
		e.config.Stored = append(e.config.Stored, m.summary())
	}
}

func (m *manuscript) whenLoaded(f func()) {
	if m.ready && !m.busy && len(m.waiting) == 0 {
		f()
	} else {
		m.waiting = append(m.waiting, f)
	}
}

// loaded reports whether the manuscript can be shown. One that this laptop has never seen is fetched first if that is
// possible, or the first keystrokes would be written into an empty text.
func (m *manuscript) loaded() bool {
	if m.laptop == nil {
		return m.err != nil
	}
	s := m.laptop.Status()
	hasText := m.laptop.Ledger().Index > 0 || s.Unsaved > 0 || s.Following
	isRefused := s.Refusal != nil || m.engine.Refusal() != nil
	return hasText || s.AwaitsOwnEdits || isRefused || m.engine.isUnreachable() || m.onlyToLeave || m.isPutOff()
}

// openingPatience is as long as a laptop ever waits for one dial.
const openingPatience = 20 * time.Second

// isUnreachable reports whether a dial has failed. A slow server is not that, but a network that drops everything must be too.
func (e *Engine) isUnreachable() bool {
	return e.isCutOff || e.offline && e.now-e.onlineAt > openingPatience
}

// isPutOff reports whether the service keeps having the laptop ask again, for far longer than a change of owner takes.
func (m *manuscript) isPutOff() bool {
	return m.laptop.Asks() > 8 && m.engine.now-m.loadedAt > openingPatience
}

// A notice is something that the writer should be told.
type notice struct {
	Kind    string `json:"kind"`
	Message string `json:"message"`
}

func (m *manuscript) notice(n replica.Notice) {
	// A refusal is part of the status.
	kind, ok := map[replica.NoticeKind]string{replica.FellBack: "fallback", replica.Alarm: "alarm", replica.Dropped: "dropped"}[n.Kind]
	if !ok {
		return
	}
	for _, s := range m.attached {
		s.queue(noticeOf(kind, n.Reason))
	}
	if news := (notice{kind, n.Reason}); !slices.Contains(m.unheard, news) {
		if len(m.unheard) >= maxUnheard {
			oldest := max(0, slices.IndexFunc(m.unheard, func(n notice) bool { return !n.isFallback() }))
			m.unheard = slices.Delete(m.unheard, oldest, oldest+1)
		}
		m.unheard = append(m.unheard, news)
		m.checkpointDue = true
	}
}

// forgetNotice drops one that a listener has had.
func (m *manuscript) forgetNotice(heard notice) {
	if i := slices.Index(m.unheard, heard); i >= 0 {
		m.unheard, m.checkpointDue = slices.Delete(m.unheard, i, i+1), true
	}
}

func (n notice) isFallback() bool { return n.Kind == "fallback" }

func noticeOf(kind, message string) []byte {
	return marshal(map[string]any{"type": "notice", "notice": notice{kind, message}})
}

func (m *manuscript) storage() map[string]any {
	ledger := m.laptop.Ledger()
	samples, pins := []map[string]uint64{}, []map[string]any{}
	for _, s := range ledger.Samples {
		samples = append(samples, map[string]uint64{"time": s.Time, "stored": s.Stored, "uncompacted": s.Uncompacted})
	}
	for _, member := range ledger.Members {
		if !member.Gone() {
			pins = append(pins, map[string]any{
				"id": laptopID(member.ID), "name": member.Name, "mine": member.ID == m.laptop.ID(),
				"cut": min(member.Held, member.Granted), "since": member.Seen,
			})
		}
	}
	return map[string]any{"cut": ledger.Newest().Cut, "samples": samples, "pins": pins}
}

func laptopID(id uint64) string { return strconv.FormatUint(id, 16) }

// catchUp calls back once the laptop has all that the service has saved by now. Following does not show that, since the
// connection may have died in silence.
func (m *manuscript) catchUp(done func(error)) {
	if m.err != nil {
		done(m.err)
		return
	}
	m.laptop.Reset()
	m.engine.Touch(m.name)
	m.onCaughtUp = append(m.onCaughtUp, done)
}

func (m *manuscript) answerCatchingUp() {
	var err error
	if len(m.onCaughtUp) == 0 {
		return
	} else if why := m.refusal(); why != nil {
		err = errors.New(why.Reason)
	} else if !m.laptop.Status().Following {
		return
	}
	for _, done := range m.onCaughtUp {
		done(err)
	}
	m.onCaughtUp = nil
}

// afterCatchingUp does what is due once the laptop follows again. A snapshot from the service is soon replaced, since it
// is packed for size, and takes twice as long to open as the laptop's own.
func (m *manuscript) afterCatchingUp() {
	e, cut, following := m.engine, m.laptop.Doc().Cut(), m.laptop.Status().Following
	if following && !m.following && cut != m.cut {
		m.resnapshotAt = e.now + backgroundPause/2
	}
	if following && !m.following {
		m.bytes = 0
		m.reportCaughtUp()
	}
	m.following = following
	if following {
		m.cut = cut
	}
	if m.resnapshotAt > 0 && e.now >= m.resnapshotAt {
		m.resnapshotAt = 0
		m.startTask(m.laptop.Resnapshot)
	}
}

// advance does whatever the manuscript has become ready for. Every poll calls it.
func (m *manuscript) advance() {
	m.ready = m.ready || !m.busy && m.loaded()
	for m.ready && !m.busy && len(m.waiting) > 0 {
		f := m.waiting[0]
		m.waiting = m.waiting[1:]
		f()
	}
	switch {
	case m.busy:
	case m.discarded || m.laptop != nil && m.laptop.Status().Left:
		m.remove()
	case m.err != nil:
		m.failLeavers(m.err)
		m.unload() // so that it is read again when it is next asked for
	case m.laptop != nil:
		m.reportRefusedLeave()
		m.reportKept()
		m.answerCatchingUp()
		m.closeAbandoned()
		m.fallBackToReading()
		m.askToWriteAgain()
		m.publish(nil)
		m.trackAbsence()
		m.exchangePresence()
		m.estimateMemory()
		m.afterCatchingUp()
	}
}
