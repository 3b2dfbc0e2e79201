package engine

import (
	"fmt"
	"hash/crc32"
	"strconv"
	"time"

	"github.com/stetsync/stet/delta"
)

// A page can open a manuscript before any engine has loaded, from a kept reading: the packed text as it once was, and the
// patch of each commit since then. The checkpoint counts those, so a page uses them only if they make the text that the log does.
// Such a page is like one whose engine has died. It sends its edits when there is one, and that goes on with a session
// which began at the very text that the page read. The page merges nothing. See web/src/kept.ts.
//
// That session is always there. A page opens early only from a reading that was stored before its tab joined, and only if no
// engine was running then. So every later engine has the tab in Config.Early, and makes the session before the text can change.

const (
	// With more patches than these the text is packed anew, since a page must apply them all.
	maxPatches    = 1000
	maxPatchBytes = 64 << 10
	// keepAfter lets a page that has just opened have its first keys written first.
	keepAfter = 2 * time.Second
)

// A storedReading is what a checkpoint says of the kept reading.
type storedReading struct {
	ID             string // starts the packed text too
	Patches, Bytes int
	Sum            uint32 // the CRC-32 of the packed text and its patches
	Cut            uint32 // when it was packed
	Length         int
	Limit          int      // on marks
	TooNewFor      []string `json:",omitempty"` // the early tabs of the engine that has stored it

	// What a page must know before the engine can tell it.
	ReadOnly, CommentOnly bool
	Title                 string
	Metadata              map[string]string
}

type keptReading struct {
	id             string // empty if there is none
	patches, bytes int
	sum, cut       uint32
	dueAt          time.Duration // when to pack the text, or 0

	// These wait for the next checkpoint.
	packed  []byte // empty but not nil, to erase the last
	changes []delta.Delta
}

// page is the id of a page that has opened from the reading as it is now.
func (k *keptReading) page() string { return fmt.Sprintf("kept %s %d", k.id, k.patches) }

func (m *manuscript) keepSoon() {
	if m.kept.dueAt == 0 {
		m.kept.dueAt = m.engine.now + keepAfter
	}
}

func (m *manuscript) dropKept() {
	if m.kept.id != "" {
		m.kept = keptReading{packed: []byte{}, dueAt: m.kept.dueAt}
		m.checkpointDue = true
	}
}

// outgrow has the text packed anew, in place of more patches.
func (m *manuscript) outgrow() {
	m.dropKept()
	m.keepSoon()
}

// noteForKept follows a change of the text.
func (m *manuscript) noteForKept(patch delta.Delta) {
	switch k := &m.kept; {
	case k.id == "":
	case len(patch) > maxPatchBytes/16 || len(k.changes) >= maxPatches || tooBulky(patch):
		m.outgrow()
	default:
		k.changes = append(k.changes, patch)
	}
}

// keepIfDue packs the text in a task. It does so after a cut too, so that no deleted word outlasts the log's copy.
func (m *manuscript) keepIfDue() {
	k, doc := &m.kept, m.laptop.Doc()
	if k.patches > 0 && k.cut != doc.Cut() {
		m.keepSoon()
	}
	if k.dueAt == 0 || m.engine.now < k.dueAt || m.busy {
		return
	}
	m.startTask(func() {
		m.publish(nil)
		m.dropKept()
		m.kept.dueAt = 0
		id := strconv.FormatUint(m.engine.random(), 36)
		packed := marshal(id)
		parts := pack(m.laptop.Doc(), nil)
		if parts == nil || m.missing() {
			return
		}
		for _, part := range parts {
			packed = append(packed, part...)
		}
		m.kept = keptReading{id: id, packed: packed, sum: crc32.ChecksumIEEE(packed), cut: m.laptop.Doc().Cut()}
		m.checkpointDue = true
		m.watch()
	})
}

// storeKept has the reading brought up to date or erased, and returns its part of the checkpoint that must follow at once.
func (m *manuscript) storeKept() *storedReading {
	k, doc := &m.kept, m.laptop.Doc()
	if doc.MarksHidden() { // the next engine may hide others
		m.dropKept()
	}
	var patch []byte
	if len(k.changes) > 0 {
		patch, k.changes = shallow(delta.ComposeAll(k.changes)).AppendJSON(nil), nil
		k.patches++
		k.sum = crc32.Update(k.sum, crc32.IEEETable, patch)
		if k.bytes += len(patch); k.bytes > maxPatchBytes || k.patches > maxPatches {
			m.outgrow()
		}
	}
	if k.packed != nil {
		m.engine.host.Keep(m.name, "reading", 0, k.packed)
		k.packed = nil
	}
	if k.id == "" {
		return nil
	}
	if patch != nil {
		m.engine.host.Keep(m.name, "reading", k.patches, patch)
	}
	details := m.laptop.Details()
	return &storedReading{
		ID: k.id, Patches: k.patches, Bytes: k.bytes, Sum: k.sum, Cut: k.cut, Length: doc.Len(),
		Limit: m.engine.config.MarkLimit, TooNewFor: m.engine.config.Early,
		ReadOnly: m.access.ReadOnly || !m.laptop.CanEdit(), CommentOnly: m.laptop.Status().CommentOnly,
		Title: details.Title(), Metadata: details.Metadata(),
	}
}

// restoreKept takes up a kept reading. The text may change before a page that has read it can be served. So there is a
// session from now on for each early tab, until that has asked for all it wants.
func (m *manuscript) restoreKept(stored *storedReading) {
	if stored == nil {
		return
	}
	e, doc := m.engine, m.laptop.Doc()
	m.kept = keptReading{id: stored.ID, patches: stored.Patches, bytes: stored.Bytes, sum: stored.Sum, cut: stored.Cut}
	if stored.Length != doc.Len() || stored.Limit != e.config.MarkLimit {
		m.dropKept()
		return
	}
	m.watch()
	for _, tab := range e.config.Early {
		if state := (sessionState{Tab: tab, Page: m.kept.page()}); e.expects(state) && m.sessionOf(state) == nil {
			s := &session{manuscript: m, sessionState: state, dormant: true, isUnclaimed: true}
			s.attach()
			s.page = m.views.NewPage()
		}
	}
}

// openEarly opens a session for a page that has read a kept reading. Unless this engine has made one for it, the page is
// asked to open it again with its text, as after any change of engine.
func (s *session) openEarly(r request) {
	old := s.sessionOf(s.sessionState)
	if old == nil || !old.isUnclaimed || !old.canResume(r) {
		s.engine.host.Post(s.Tab, marshal(map[string]any{"session": s.id, "unknown": true}))
		if old == nil { // otherwise this keeps the stored one until the page asks again, under the same id
			s.close()
		}
		return
	}
	s.attach()
	s.resume(r, old)
	s.finishOpening(old, true)
}
