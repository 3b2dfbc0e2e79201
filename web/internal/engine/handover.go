package engine

import (
	"encoding/json"
	"slices"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/recovered"
	"github.com/stetsync/stet/internal/replica"
	"github.com/stetsync/stet/web/internal/away"
)

// A page in another tab outlives this engine. So its session is stored with every write, and it hears of nothing that is
// not on disk. The next engine then goes on with that session exactly: the page sends again what was not acknowledged.

// A page with this many unseen patches may be frozen. Further ones are joined into one, which it gets when it speaks.
const mostUnseen = 100

// A thread is what it takes to go on with a session.
type thread struct {
	Tab, Page string
	Unseen    []delta.Delta  // patches for the page that it had not applied when it last spoke, as they apply after its edits
	Seen      int            // how many came before those
	Received  int            // the page's edits, undos and redos
	Refused   map[int]string // why some of those were taken back, by their number
	Compared  int            // the last that was merged by paragraphs
}

// kept is what one keep holds.
type kept struct {
	Threads []thread     `json:",omitempty"`
	Report  *away.Report `json:",omitempty"`
}

// A keeper stores a manuscript's sessions and its report, in keeps that are numbered from 1.
type keeper struct {
	issued, kept uint64
	wanted       bool // an event waits for the next
	any          bool // the last one had a session
	failing      bool // nothing can be stored until the laptop tries the disk again
}

func (s *session) outlivesEngine() bool { return s.Tab != s.engine.config.Tab }

// keep stores the sessions, together with all that has changed the text.
func (m *manuscript) keep(wrote bool) {
	m.failing = m.failing && !wrote
	if m.failing || !wrote && !m.wanted {
		return
	}
	m.publish(nil)
	var threads []thread
	for _, s := range m.attached {
		if s.outlivesEngine() {
			threads = append(threads, s.thread)
		}
	}
	if len(threads) == 0 && !m.any && !m.wanted && m.report == nil {
		return
	}
	if w, ok := m.laptop.Flush(); ok {
		m.engine.host.Write(replica.DocWrite{Name: m.name, Write: w})
	}
	m.issued++
	m.wanted = false
	m.any = len(threads) > 0
	m.engine.host.Keep(m.name, m.issued, marshal(kept{threads, m.report}))
}

// Kept reports that what Host.Keep was given is on disk.
func (e *Engine) Kept(name string, number uint64) {
	if m := e.docs[name]; m != nil {
		m.kept = number
	}
}

// restore takes up the sessions of the engine before this one.
func (m *manuscript) restore(stored []byte) {
	var k kept
	if json.Unmarshal(stored, &k) != nil {
		return
	}
	m.report = k.Report
	m.watch()
	for _, t := range k.Threads {
		(&session{manuscript: m, thread: t, dormant: true}).attach()
	}
	m.any = len(k.Threads) > 0
}

// resumed notes that a tab has asked for all the sessions that it wants from this engine, or has gone.
func (e *Engine) resumed(tab string) {
	e.config.Awaited = slices.DeleteFunc(e.config.Awaited, func(other string) bool { return other == tab })
}

// giveUp ends the stored sessions that no page will ask for. A frozen tab's are kept for as long as it lives.
func (m *manuscript) giveUp() {
	for i := len(m.attached) - 1; i >= 0; i-- {
		if s := m.attached[i]; s.dormant && !m.engine.expects(s.thread) {
			s.close()
		}
	}
}

func (e *Engine) expects(t thread) bool {
	for _, s := range e.sessions {
		if s.Tab == t.Tab && s.Page == t.Page {
			return true
		}
	}
	return slices.Contains(e.config.Awaited, t.Tab)
}

// resume goes on with the session that a page had before.
func (s *session) resume(r request, old *session) {
	last := r.Acknowledged + len(r.Again)
	if old != nil && old.Received >= r.Acknowledged && old.Received <= last && r.Seen >= old.Seen && r.Seen <= old.Seen+len(old.Unseen) {
		s.thread, s.dormant = old.thread, true
		for _, again := range r.Again[old.Received-r.Acknowledged:] {
			s.handle(again)
		}
		s.handle(request{Seen: r.Seen})
		s.dormant, s.withheld = false, false
	} else {
		s.Seen, s.Received, s.Refused = r.Seen, last, map[int]string{}
		if err := s.carry(r); err != nil {
			for n := r.Acknowledged + 1; n <= last; n++ {
				s.Refused[n] = err.Error()
			}
		}
	}
	if now := s.laptop.Doc().Delta(); !delta.Compose(*r.Shown, composeAll(s.Unseen)).Equal(now) {
		s.Unseen = []delta.Delta{delta.Diff(*r.Shown, now)}
	}
	if s.Compared > r.Acknowledged {
		s.hold(0, noticeOf("fallback", "another tab closed before this one's edits were on disk, so they were merged by paragraphs"))
	}
	for n := r.Acknowledged + 1; n <= last; n++ {
		s.answer(s.Refused[n])
	}
	for _, patch := range s.Unseen {
		s.show(patch, false)
	}
}

// carry makes the edits of a page whose session is not on disk, as when it was opened while the disk was failing. If the
// text is no longer the one that it edited, they take the paragraph fallback, with its copy and notice.
func (s *session) carry(r request) error {
	patch := composeAll(r.Pending)
	if r.Base == nil || len(patch) == 0 {
		return nil
	}
	if now := s.laptop.Doc().Delta(); !now.Equal(*r.Base) {
		patch = recovered.Merge(*r.Base, delta.Compose(*r.Base, patch), now)
		s.engine.host.Copy(s.name, r.Shown.AppendJSON(nil))
		s.Compared = s.Received
	}
	err := s.edit(patch)
	s.publish(s)
	return err
}
