package engine

import (
	"encoding/json"
	"slices"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/fallback"
	"github.com/stetsync/stet/web/internal/away"
)

// A page in another tab outlives this engine. So its session is stored with every write, and it hears of nothing that is
// not on disk. The next engine then goes on with that session exactly: the page sends again what was not acknowledged.

// A page with this many unseen patches may be frozen. Further ones are joined into one, which it gets when it speaks.
const maxUnseen = 100

// A sessionState is what it takes to go on with a session.
type sessionState struct {
	Tab, Page string
	Unseen    []delta.Delta  // patches for the page that it had not applied when it last spoke, as they apply after its edits
	Seen      int            // how many came before those
	Received  int            // the page's edits, undos and redos
	Refused   map[int]string // why some of those were taken back, by their number
	Compared  int            // the last that was merged by paragraphs
	Skipped   string         `json:",omitempty"` // what could not be made of it, for the notice
}

// A checkpoint is what is stored beside a manuscript's log, for the next engine.
type checkpoint struct {
	Sessions []sessionState `json:"Threads,omitempty"`
	Report   *away.Report   `json:",omitempty"`
	Unheard  []notice       `json:",omitempty"`
}

// checkpoints tracks a manuscript's checkpoints, which are numbered from 1.
type checkpoints struct {
	lastIssued     uint64 // the last that was given to the host
	lastDurable    uint64 // the last that is on disk; at most lastIssued
	checkpointDue  bool   // an event waits for the next one
	storedSessions bool   // the last one had a session, so another must follow even if there is none now
	diskFailing    bool   // nothing can be stored until the laptop tries the disk again
}

// outlivesEngine reports whether the page is in another tab than the engine.
func (s *session) outlivesEngine() bool { return s.Tab != s.engine.config.Tab }

// checkpoint stores the sessions, together with all that has changed the text. wrote says whether the manuscript's log
// has just been written to.
func (m *manuscript) checkpoint(wrote bool) {
	m.diskFailing = m.diskFailing && !wrote
	if m.diskFailing || !wrote && !m.checkpointDue {
		return
	}
	m.publish(nil)
	var states []sessionState
	for _, s := range m.attached {
		if s.outlivesEngine() {
			states = append(states, s.sessionState)
		}
	}
	if len(states) == 0 && !m.storedSessions && !m.checkpointDue && m.report == nil && len(m.unheard) == 0 {
		return
	}
	m.flush()
	m.lastIssued++
	m.checkpointDue = false
	m.storedSessions = len(states) > 0
	m.engine.host.Checkpoint(m.name, m.lastIssued, marshal(checkpoint{states, m.report, m.unheard}))
}

// Checkpointed reports that what Host.Checkpoint was given is on disk.
func (e *Engine) Checkpointed(name string, number uint64) {
	if m := e.docs[name]; m != nil && m.laptop != nil {
		m.lastDurable = number
	}
}

// restore takes up the sessions of the engine before this one.
func (m *manuscript) restore(stored []byte) {
	var last checkpoint
	if json.Unmarshal(stored, &last) != nil {
		return
	}
	m.report = last.Report
	m.unheard = append(last.Unheard, m.unheard...)
	m.watch()
	for _, t := range last.Sessions {
		(&session{manuscript: m, sessionState: t, dormant: true}).attach()
	}
	m.storedSessions = len(last.Sessions) > 0
}

// resumed notes that a tab has asked for all the sessions that it wants from this engine, or has gone.
func (e *Engine) resumed(tab string) {
	e.config.Awaited = slices.DeleteFunc(e.config.Awaited, func(other string) bool { return other == tab })
}

// closeAbandoned ends the stored sessions that no page will ask for. A frozen tab's are kept for as long as it lives.
func (m *manuscript) closeAbandoned() {
	for i := len(m.attached) - 1; i >= 0; i-- {
		if s := m.attached[i]; s.dormant && !m.engine.expects(s.sessionState) {
			s.close()
		}
	}
}

func (e *Engine) expects(t sessionState) bool {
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
	if old != nil && old.canResume(r) {
		s.sessionState = old.sessionState
		s.dormant = true // the page is answered below, for all of its edits in order
		for _, again := range r.Again[old.Received-r.Acknowledged:] {
			s.handle(again)
		}
		s.handle(request{Seen: r.Seen})
		s.dormant, s.withheld = false, false
	} else {
		s.Seen, s.Received, s.Refused = r.Seen, last, map[int]string{}
		if err := s.mergePending(r); err != nil {
			for n := r.Acknowledged + 1; n <= last; n++ {
				s.Refused[n] = err.Error()
			}
		}
	}
	if now := s.laptop.Doc().Delta(); !delta.Compose(*r.Shown, delta.ComposeAll(s.Unseen)).Equal(now) {
		s.Unseen = []delta.Delta{delta.Diff(*r.Shown, now)}
	}
	if s.Compared > r.Acknowledged {
		why := "another tab closed before this one's edits were on disk, so they were merged by paragraphs"
		if s.Skipped != "" {
			why += "; " + s.Skipped
		}
		s.hold(0, noticeOf("fallback", why))
	}
	for n := r.Acknowledged + 1; n <= last; n++ {
		s.answer(s.Refused[n])
	}
	for _, patch := range s.Unseen {
		s.show(patch, false)
	}
}

// canResume reports whether a page's counts fit a stored session. If the page has had 3 edits acknowledged and sends 2
// again, the session must have received 3, 4 or 5. And the page must have seen no patch that the session does not know of.
func (s sessionState) canResume(r request) bool {
	editsFit := r.Acknowledged <= s.Received && s.Received <= r.Acknowledged+len(r.Again)
	patchesFit := s.Seen <= r.Seen && r.Seen <= s.Seen+len(s.Unseen)
	return editsFit && patchesFit
}

// mergePending makes the edits of a page whose session is not on disk, as when it was opened while the disk was failing. If the
// text is no longer the one that it edited, they take the paragraph fallback, with its copy and notice.
func (s *session) mergePending(r request) error {
	patch := delta.ComposeAll(r.Pending)
	if r.Base == nil || len(patch) == 0 {
		return nil
	}
	if now := s.laptop.Doc().Delta(); !now.Equal(*r.Base) {
		var skipped []fallback.Skipped
		patch, skipped = fallback.Complete(*r.Base, patch, now)
		s.Skipped = fallback.Describe(patch, skipped)
		s.engine.host.Copy(s.name, r.Shown.AppendJSON(nil))
		s.Compared = s.Received
	}
	err := s.edit(patch)
	s.publish(s)
	return err
}
