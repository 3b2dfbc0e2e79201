package engine

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/text"
)

// A session is one page's view of a manuscript. The page edits its own copy without waiting, so patches cross on the
// way. Where they conflict the page's wins, on both sides, as it is the later one in the text.
type session struct {
	*manuscript
	tab, id string
	opened  bool
	undo    delta.Undo

	unseen []delta.Delta // patches for the page that it had not applied when it last spoke, as they apply after its edits
	seen   int           // how many came before those

	events     []event
	lastStatus status
}

// An event waits, and holds back those behind it, until an action of the laptop's is on disk.
type event struct {
	after uint64
	json  []byte
}

type status struct {
	Connected bool   `json:"connected"`
	CaughtUp  bool   `json:"caughtUp"`
	Waiting   int    `json:"waiting"`
	ReadOnly  bool   `json:"readOnly"`
	CanUndo   bool   `json:"canUndo"`
	CanRedo   bool   `json:"canRedo"`
	Cut       uint32 `json:"cut"`
	Error     string `json:"error,omitempty"`
}

func (s *session) open(r request) {
	if s.err != nil {
		s.fail(s.err)
		return
	}
	m, doc := s.manuscript, s.laptop.Doc()
	if r.Base != nil && r.Shown != nil {
		// The engine before this one died, and may or may not have stored the page's last edits.
		s.acknowledge(s.edit(delta.Merge(*r.Base, *r.Shown, doc.Delta())))
	}
	m.publish(nil)
	if r.Shown != nil {
		s.send(delta.Diff(*r.Shown, doc.Delta()), false)
	} else {
		s.queue(0, append(doc.Delta().AppendJSON([]byte(`{"type":"loaded","doc":`)), '}'))
	}
	s.opened, m.attached, m.peersChanged = true, append(m.attached, s), true
	doc.Watch(func(patch delta.Delta) { m.changes = append(m.changes, patch) })
}

func (s *session) fail(err error) {
	s.engine.host.Post(s.tab, marshal(map[string]any{
		"session": s.id, "status": status{}, "events": []any{map[string]string{"type": "failed", "error": err.Error()}},
	}))
	s.close()
}

func (s *session) close() {
	delete(s.engine.sessions, [2]string{s.tab, s.id})
	s.attached = slices.DeleteFunc(s.attached, func(other *session) bool { return other == s })
	if s.opened && len(s.attached) == 0 {
		s.laptop.Doc().Watch(nil)
		s.changes, s.presence = nil, presence{}
		s.engine.Announce(s.name, []byte{})
	}
	s.opened = false
}

func (s *session) handle(r request) {
	if !s.opened {
		return
	}
	s.publish(nil)
	n := min(max(r.Seen-s.seen, 0), len(s.unseen))
	s.unseen, s.seen = slices.Delete(s.unseen, 0, n), s.seen+n
	switch doc := s.laptop.Doc(); r.Op {
	case "edit":
		s.receive(r.Patch, r.Group)
	case "undo":
		s.travel(s.undo.Undo(doc))
	case "redo":
		s.travel(s.undo.Redo(doc))
	case "select":
		for _, patch := range s.unseen {
			r.Selection = moved(r.Selection, patch)
		}
		s.selection, s.announceAt = &r.Selection, 0
	case "close":
		s.close()
	}
}

func (s *session) receive(patch delta.Delta, group bool) {
	for i, theirs := range s.unseen {
		s.unseen[i], patch = delta.Transform(patch, theirs, true), delta.Transform(theirs, patch, false)
	}
	doc := s.laptop.Doc()
	inverse, expected := delta.Invert(patch, doc), formatted(patch, doc)
	err := s.edit(patch)
	s.publish(s)
	s.acknowledge(err)
	if err != nil {
		s.send(inverse, false)
		return
	}
	s.undo.Record(inverse, group)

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

// travel applies the result of an undo or redo, which the page has yet to see.
func (s *session) travel(patch delta.Delta) {
	err := s.edit(patch)
	if made := s.publish(s); len(made) > 0 {
		s.send(made, true)
	}
	if err != nil {
		s.undo = delta.Undo{}
	}
	s.acknowledge(err)
}

func (m *manuscript) edit(patch delta.Delta) error {
	if len(patch) == 0 {
		return nil
	}
	// An application need not declare a plain mark, and an undo may bring back one that only a co-editor knows.
	for _, op := range patch {
		for _, a := range op.Attributes {
			if _, known := m.engine.config.Types[a.Type]; !known {
				m.engine.config.Types[a.Type] = text.MarkType{Overlaps: a.Name != ""}
			}
		}
	}
	_, err := m.laptop.Edit(patch)
	m.engine.Touch(m.name)
	return err
}

// publish gives the text's latest changes, as one patch, to every session but their author.
func (m *manuscript) publish(author *session) delta.Delta {
	patch := composeAll(m.changes)
	if m.changes = nil; len(patch) == 0 {
		return nil
	}
	for _, s := range m.attached {
		if s != author {
			s.undo.Rebase(patch)
			s.send(patch, false)
		}
	}
	m.presence.move(patch)
	return patch
}

// composeAll works by halves, so that a week's backlog does not take quadratic time.
func composeAll(patches []delta.Delta) delta.Delta {
	switch half := len(patches) / 2; len(patches) {
	case 0:
		return nil
	case 1:
		return patches[0]
	default:
		return delta.Compose(composeAll(patches[:half]), composeAll(patches[half:]))
	}
}

func (s *session) send(patch delta.Delta, undo bool) {
	s.unseen = append(s.unseen, patch)
	b := patch.AppendJSON([]byte(`{"type":"patch","patch":`))
	if undo {
		// If it were shown before it is on disk, and this engine died, the page would take it for somebody else's.
		s.queue(s.laptop.Status().Made, append(b, `,"undo":true}`...))
	} else {
		s.queue(0, append(b, '}'))
	}
}

func (s *session) acknowledge(err error) {
	s.queue(s.laptop.Status().Made, marshal(map[string]string{"type": "ack", "error": reason(err)}))
}

func (s *session) queue(after uint64, json []byte) { s.events = append(s.events, event{after, json}) }

// deliver posts the events that need wait no longer, with the status.
func (s *session) deliver() {
	if !s.opened {
		return
	}
	now := s.laptop.Status()
	var events [][]byte
	for ; len(s.events) > 0 && s.events[0].after <= now.Acknowledged; s.events = s.events[1:] {
		if len(events) > 0 {
			events = append(events, []byte(","))
		}
		events = append(events, s.events[0].json)
	}
	if len(s.events) == 0 {
		s.events = nil
	}
	status := status{
		Connected: s.engine.Online() && now.Refusal == nil, CaughtUp: now.Following, Waiting: now.Unsaved, ReadOnly: s.readOnly,
		CanUndo: s.undo.CanUndo(), CanRedo: s.undo.CanRedo(), Cut: s.laptop.Doc().Cut(),
	}
	if why := cmp.Or(s.engine.Refusal(), now.Refusal); why != nil && why != s.outdated {
		status.Error = why.Reason
	}
	if len(events) > 0 || status != s.lastStatus {
		s.lastStatus = status
		head := fmt.Appendf(nil, `{"session":%s,"status":%s,"events":[`, marshal(s.id), marshal(status))
		s.engine.host.Post(s.tab, slices.Concat(slices.Concat([][]byte{head}, events, [][]byte{[]byte("]}")})...))
	}
}
