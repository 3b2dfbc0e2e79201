package engine

import (
	"encoding/json"
	"time"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/protocol"
)

// A page in another tab outlives this engine. So its session is stored with every write, and it hears of nothing that is
// not on disk. The next engine then goes on with that session exactly: the page sends again what was not acknowledged.

const (
	awaitPages = 10 * time.Second // for which stored sessions are kept up to date, until their pages speak
	mostUnseen = 1000             // beyond this a page is taken to be frozen, and its session is not stored
)

// A thread is what it takes to go on with a session.
type thread struct {
	Tab, Page string
	Unseen    []delta.Delta  // patches for the page that it had not applied when it last spoke, as they apply after its edits
	Seen      int            // how many came before those
	Received  int            // the page's edits, undos and redos
	Refused   map[int]string // why some of those were taken back, by their number
}

// A keeper stores a manuscript's sessions, in keeps that are numbered from 1.
type keeper struct {
	issued, kept uint64
	wanted       bool // an event waits for the next
	any          bool // the last one had a session
	failing      bool // nothing can be stored until the laptop tries the disk again
	giveUpAt     time.Duration
}

func (s *session) outlivesEngine() bool { return s.Tab != s.engine.config.Tab }

// keep stores the sessions, together with all that has changed the text.
func (m *manuscript) keep(wrote bool) {
	if m.failing = m.failing && !wrote; m.failing || !wrote && !m.wanted {
		return
	}
	m.publish(nil)
	var threads []thread
	for _, s := range m.attached {
		if s.outlivesEngine() && len(s.Unseen) <= mostUnseen {
			threads = append(threads, s.thread)
		}
	}
	if len(threads) == 0 && !m.any && !m.wanted {
		return
	}
	if w, ok := m.laptop.Flush(); ok {
		m.engine.host.Write(protocol.DocWrite{Name: m.name, Write: w})
	}
	m.issued, m.wanted, m.any = m.issued+1, false, len(threads) > 0
	m.engine.host.Keep(m.name, m.issued, marshal(threads))
}

// Kept reports that what Host.Keep was given is on disk.
func (e *Engine) Kept(name string, number uint64) {
	if m := e.docs[name]; m != nil {
		m.kept = number
	}
}

// restore takes up the sessions of the engine before this one.
func (m *manuscript) restore(stored []byte) {
	var threads []thread
	if json.Unmarshal(stored, &threads) != nil {
		return
	}
	for _, t := range threads {
		(&session{manuscript: m, thread: t, dormant: true}).attach()
	}
	m.any, m.giveUpAt = len(threads) > 0, m.engine.now+awaitPages
}

func (m *manuscript) giveUp() {
	for i := len(m.attached) - 1; i >= 0; i-- {
		if s := m.attached[i]; s.dormant {
			s.close()
		}
	}
}

// resume goes on with the session that a page had before, if that is known, and otherwise compares texts.
func (s *session) resume(r request, old *session) {
	last := r.Acknowledged + len(r.Again)
	if old != nil && old.Received >= r.Acknowledged && old.Received <= last && r.Seen >= old.Seen && r.Seen <= old.Seen+len(old.Unseen) {
		s.thread, s.dormant = old.thread, true
		for _, again := range r.Again[old.Received-r.Acknowledged:] {
			s.handle(again)
		}
		s.handle(request{Seen: r.Seen})
		s.dormant = false
	} else {
		s.Seen, s.Received, s.Refused = r.Seen, last, map[int]string{}
		if r.Base != nil {
			err := s.edit(delta.Merge(*r.Base, *r.Shown, s.laptop.Doc().Delta()))
			for n := r.Acknowledged + 1; err != nil && n <= last; n++ {
				s.Refused[n] = err.Error()
			}
			s.publish(s)
		}
		s.Unseen = nil
	}
	if now := s.laptop.Doc().Delta(); !delta.Compose(*r.Shown, composeAll(s.Unseen)).Equal(now) {
		s.Unseen = []delta.Delta{delta.Diff(*r.Shown, now)}
	}
	for n := r.Acknowledged + 1; n <= last; n++ {
		s.answer(s.Refused[n])
	}
	for _, patch := range s.Unseen {
		s.show(patch, false)
	}
}
