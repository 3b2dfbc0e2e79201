package engine

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/text"
)

// A session is one page's view of a manuscript. The page edits its own copy without waiting, so patches cross on the
// way. Where they conflict the page's wins, on both sides, as it is the later one in the text.
type session struct {
	*manuscript
	sessionState
	id       string
	opened   bool
	dormant  bool // its page is told nothing for now
	withheld bool // the page has not been sent the last patch in Unseen
	undo     delta.Undo
	dropped  map[string]delta.Delta // the text that each verdict in undo has hidden, by the name of its mark

	saves      saves
	events     []event
	lastStatus status
	followed   bool   // the laptop had caught up at the last delivery
	blank      bool   // the page was given an empty text for want of the real one
	caughtUpAt uint64 // the checkpoint after which the page has all that the laptop had to catch up on
}

// An event waits, and holds back those behind it, until an action of the laptop's and a checkpoint are on disk.
type event struct {
	after      uint64 // the count of the laptop's actions that must be acknowledged first
	checkpoint uint64 // the one that must be durable first, or 0
	urgent     bool   // it does not wait for a disk that fails
	json       []byte
}

type status struct {
	Connected      bool   `json:"connected"`
	CaughtUp       bool   `json:"caughtUp"`
	Waiting        int    `json:"waiting"`
	Unwritten      bool   `json:"unwritten"`
	ReadOnly       bool   `json:"readOnly"`
	CommentOnly    bool   `json:"commentOnly"`
	Missing        bool   `json:"missing"`
	AwaitsOwnEdits bool   `json:"awaitsOwnEdits,omitempty"`
	PinExpires     bool   `json:"pinExpires"`
	MarksHidden    bool   `json:"marksHidden"`
	CanUndo        bool   `json:"canUndo"`
	CanRedo        bool   `json:"canRedo"`
	Cut            uint32 `json:"cut"`
	Away           int    `json:"away"`
	Error          string `json:"error,omitempty"`
	SavedCall      int    `json:"savedCall,omitempty"`
}

func (s *session) startOpening(r request) {
	if s.err != nil {
		s.fail(s.err)
	} else {
		s.startTask(func() { s.open(r) })
	}
}

func (s *session) open(r request) {
	s.publish(nil)
	reading, err := s.reading()
	if err != nil {
		s.fail(err)
		return
	}
	var old *session
	if i := slices.IndexFunc(s.attached, func(o *session) bool { return o.Tab == s.Tab && o.Page == s.Page }); i >= 0 {
		old = s.attached[i]
	}
	s.attach()
	if old != nil {
		old.close()
	}
	if r.Shown != nil {
		s.resume(r, old)
	} else if loaded := append(reading.AppendJSON([]byte(`{"type":"loaded","doc":`)), '}'); old == nil && s.diskFailing {
		s.queue(loaded)
	} else {
		s.hold(0, loaded)
		s.events[0].urgent = old == nil // or the disk has a session that the page never heard of
	}
	for _, n := range s.unheard {
		s.queue(noticeOf(n.Kind, n.Message))
	}
	s.forgetNotices(func(n notice) bool { return !n.isFallback() })
	s.peersChanged = true
	s.checkpointDue = s.checkpointDue || s.outlivesEngine()
}

func (s *session) attach() {
	m := s.manuscript
	s.opened = true
	m.attached = append(m.attached, s)
	m.watch()
}

func (s *session) fail(err error) {
	s.engine.host.Post(s.Tab, marshal(map[string]any{
		"session": s.id, "status": status{}, "events": []any{map[string]string{"type": "failed", "error": err.Error()}},
	}))
	s.close()
}

func (s *session) close() {
	delete(s.engine.sessions, sessionKey{s.Tab, s.id})
	s.attached = slices.DeleteFunc(s.attached, func(other *session) bool { return other == s })
	if s.opened && len(s.attached) == 0 {
		s.publish(nil)
		s.watch()
		s.presence = presence{}
		s.engine.Announce(s.name, []byte{})
	}
	if s.opened {
		s.usedAt, s.bytes = s.engine.now, 0
	}
	s.checkpointDue = s.checkpointDue || s.opened && s.storedSessions && s.outlivesEngine()
	s.opened = false
}

func (s *session) handle(r request) {
	if s.opened {
		s.publish(nil) // which may end the session
	}
	if !s.opened {
		return
	}
	s.release()
	n := min(max(r.Seen-s.Seen, 0), len(s.Unseen))
	s.Unseen = slices.Delete(s.Unseen, 0, n)
	s.Seen += n
	switch r.Op {
	case "edit":
		s.engine.declare(r.Types)
		s.receive(r)
	case "undo":
		s.applyStep(s.undoStep)
	case "redo":
		s.applyStep(s.undo.Redo)
	case "carry":
		s.carryStray(r)
	case "dismiss":
		s.dismiss(r)
	case "heard":
		s.forgetNotices(func(n notice) bool { return n == r.Notice })
	case "saved":
		s.saves.waiting = append(s.saves.waiting, saveCall{r.Call, s.laptop.Status().Made})
	case "select":
		for _, patch := range s.Unseen {
			r.Selection = moved(r.Selection, patch)
		}
		s.selection, s.announceAt = &r.Selection, 0
	case "close":
		s.close()
	}
}

// receive makes a page's edit. The page made it without knowing of the patches in Unseen, so each is transformed over
// the other. Manuscript.#receivePatch, in web/src/manuscript.ts, is the mirror image.
func (s *session) receive(r request) {
	patch := r.Patch
	for i, theirs := range s.Unseen {
		s.Unseen[i], patch = delta.Transform(patch, theirs, true), delta.Transform(theirs, patch, false)
	}
	doc := s.laptop.Doc()
	before := doc.Exact()
	inverse, expected := delta.Invert(patch, before), formatted(patch, doc)
	err := s.edit(patch)
	s.publish(s)
	s.acknowledge(err)
	if err != nil {
		s.send(delta.Invert(patch, doc), false)
		return
	}
	s.record(patch, inverse, r)
	if before.GaveUp() {
		s.undo = delta.Undo{} // it could bring back only some of the marks
	}

	// The text may take a mark differently from the page, as with a paragraph's style on a letter.
	var fix delta.Delta
	for _, part := range expected {
		if got := doc.Range(part.at, part.text.Len()); !got.Equal(part.text) {
			fix = delta.Compose(fix, append(delta.Delta{{Retain: part.at}}, delta.Diff(part.text, got)...))
		}
	}
	if len(fix) > 0 {
		s.undo.Rebase(fix)
		s.send(fix, false)
	}
}

type passage struct {
	at   int
	text delta.Delta
}

// formatted returns the passages that a patch gives marks, as they should read after it.
func formatted(patch delta.Delta, doc *text.Doc) (parts []passage) {
	before, after := 0, 0
	for _, op := range patch {
		if len(op.Attributes) > 0 {
			parts = append(parts, passage{after, delta.Compose(doc.Range(before, op.Retain), delta.Delta{op})})
		}
		before, after = before+op.Retain+op.Delete, after+op.Len()-op.Delete
	}
	return parts
}

// applyStep takes a step that the page has yet to see, such as an undo, and reports whether it could.
func (s *session) applyStep(step func(delta.Source) delta.Delta) bool {
	before := s.laptop.Doc().Exact()
	err := s.edit(step(before))
	if made := s.publish(s); len(made) > 0 {
		s.send(made, true)
	}
	if err != nil || before.GaveUp() {
		s.undo = delta.Undo{}
	}
	s.acknowledge(err)
	return err == nil
}

func (m *manuscript) edit(patch delta.Delta) error {
	if len(patch) == 0 {
		return nil
	}
	_, err := m.laptop.Edit(patch)
	m.engine.Touch(m.name)
	return err
}

// publish gives the text's latest changes, as one patch, to every session but their author.
func (m *manuscript) publish(author *session) delta.Delta {
	patch := delta.ComposeAll(m.changes)
	m.changes = nil
	if len(patch) == 0 {
		return nil
	}
	m.noteChange(patch, author == nil)
	if author == nil && tooBulky(patch) {
		m.failSessions(errTooBulky)
		return nil
	}
	for _, s := range m.attached {
		if s != author {
			s.rebaseUndo(patch)
			s.relay(patch)
		}
	}
	m.presence.move(patch)
	return patch
}

// relay sends somebody else's patch, or withholds it from a page that is not listening.
func (s *session) relay(patch delta.Delta) {
	switch last := len(s.Unseen) - 1; {
	case s.withheld:
		s.Unseen[last] = delta.Compose(s.Unseen[last], patch)
	case s.dormant || len(s.Unseen) >= maxUnseen:
		s.Unseen = append(s.Unseen, patch)
		s.withheld = true
	default:
		s.send(patch, false)
	}
}

// release sends the patch that was withheld, now that the page has spoken.
func (s *session) release() {
	if s.withheld {
		s.withheld, s.peersChanged = false, true
		s.show(s.Unseen[len(s.Unseen)-1], false)
		s.caughtUpAt = max(s.caughtUpAt, s.awaitedCheckpoint())
	}
}

// awaitedCheckpoint returns the last checkpoint that some event waits for.
func (s *session) awaitedCheckpoint() (last uint64) {
	for _, e := range s.events {
		last = max(last, e.checkpoint)
	}
	return last
}

func (s *session) send(patch delta.Delta, undo bool) {
	s.Unseen = append(s.Unseen, patch)
	s.show(patch, undo)
}

func (s *session) show(patch delta.Delta, undo bool) {
	b := patch.AppendJSON([]byte(`{"type":"patch","patch":`))
	if undo {
		// If it were shown before it is on disk, and this engine died, the page would take it for somebody else's.
		s.hold(s.laptop.Status().Made, append(b, `,"undo":true}`...))
	} else {
		s.hold(0, append(b, '}'))
	}
}

func (s *session) acknowledge(err error) {
	s.Received++
	if err != nil {
		if s.Refused == nil {
			s.Refused = map[int]string{}
		}
		s.Refused[s.Received] = err.Error()
	}
	s.answer(reason(err))
}

func (s *session) answer(refusal string) {
	s.saves.awaited = s.laptop.Status().Made
	s.hold(s.laptop.Status().Made, marshal(map[string]string{"type": "ack", "error": refusal}))
}

// hold queues an event that changes what the page has.
func (s *session) hold(after uint64, json []byte) {
	if s.dormant {
		return
	}
	e := event{after: after, json: json}
	if s.outlivesEngine() {
		e.checkpoint = s.lastIssued + 1
		s.checkpointDue = true
	}
	s.events = append(s.events, e)
}

func (s *session) queue(json []byte) { s.events = append(s.events, event{json: json}) }

// deliver posts the events that need wait no longer, with the status.
func (s *session) deliver() {
	if !s.opened {
		return
	}
	now := s.laptop.Status()
	var events [][]byte
	for len(s.events) > 0 {
		next := s.events[0]
		if next.after > now.Acknowledged || next.checkpoint > s.lastDurable {
			break
		}
		events = append(events, next.json)
		s.events = s.events[1:]
	}
	if len(s.events) == 0 {
		s.events = nil
	}
	if now.Following && !s.followed {
		s.caughtUpAt = max(s.caughtUpAt, s.awaitedCheckpoint())
		s.saves.awaited = now.Made // a restored service may have lost what it had saved
	}
	s.followed = now.Following
	s.blank = s.missing() || s.blank && len(s.events) > 0
	status := status{
		Connected: s.engine.Online() && now.Refusal == nil, CaughtUp: now.Following && s.lastDurable >= s.caughtUpAt && !s.withheld,
		Waiting: now.Unsaved, ReadOnly: s.access.ReadOnly || !s.laptop.CanEdit(), Missing: s.blank, AwaitsOwnEdits: now.AwaitsOwnEdits,
		Unwritten: s.unwritten(), PinExpires: now.PinExpires, CommentOnly: now.CommentOnly, MarksHidden: s.laptop.Doc().MarksHidden(),
		CanUndo: s.undo.CanUndo(), CanRedo: s.undo.CanRedo(), Cut: s.laptop.Doc().Cut(), Away: s.reportRevision(),
		SavedCall: s.saves.lastSaved(now),
	}
	if why := s.refusal(); why != nil {
		status.Error = why.Reason
	}
	if len(events) > 0 || status != s.lastStatus {
		s.lastStatus = status
		head := fmt.Appendf(nil, `{"session":%s,"status":%s,"events":[`, marshal(s.id), marshal(status))
		s.engine.host.Post(s.Tab, slices.Concat(head, bytes.Join(events, []byte(",")), []byte("]}")))
	}
}
