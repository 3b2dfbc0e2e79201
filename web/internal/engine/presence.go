package engine

import (
	"bytes"
	"encoding/json"
	"maps"
	"slices"
	"time"

	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/text"
)

// Nothing stores presence, so each laptop repeats its own, and forgets a co-editor that falls silent.
const (
	repeatEvery = 20 * time.Second
	forgetAfter = 3 * repeatEvery
)

// An announcement is what a laptop tells its co-editors. It has no name: the service adds the one in the laptop's token.
type announcement struct {
	Selection *[2]text.Anchor `json:"selection,omitempty"`
	State     json.RawMessage `json:"state,omitempty"` // the application's own
}

// encode escapes no more than JSON needs, so that the state stays as short as the page found it.
func (g announcement) encode() []byte {
	var b bytes.Buffer
	encoder := json.NewEncoder(&b)
	encoder.SetEscapeHTML(false)
	_ = encoder.Encode(g) // the state has been decoded once
	return bytes.TrimSpace(b.Bytes())
}

type peer struct {
	ID        string          `json:"id"`
	Subject   string          `json:"subject"`
	Name      string          `json:"name"`
	Selection *[2]int         `json:"selection,omitempty"` // as it was last sent
	State     json.RawMessage `json:"state,omitempty"`

	cursors  cursors
	unplaced *[2]text.Anchor // a cursor can arrive before the text that it is in
	heard    time.Duration
}

type presence struct {
	selection    cursors
	announced    json.RawMessage // the application's state,
	announcer    *session        // which lasts while this is open
	announceAt   time.Duration
	peers        map[uint64]*peer
	peersChanged bool
}

// cursors are the anchor and the head of a selection, or none.
type cursors []*text.Cursor

func (c *cursors) set(doc *text.Doc, anchor, head int) {
	c.close()
	*c = cursors{doc.Cursor(anchor, text.Left), doc.Cursor(head, text.Left)}
}

func (c cursors) close() {
	for _, cursor := range c {
		cursor.Close()
	}
}

func (p *presence) forget(id uint64) {
	if other := p.peers[id]; other != nil {
		other.cursors.close()
		delete(p.peers, id)
		p.peersChanged = true
	}
}

func (p *presence) clear() {
	p.selection.close()
	for id := range p.peers {
		p.forget(id)
	}
	*p = presence{}
}

// selectAt notes where this laptop's writer is.
func (m *manuscript) selectAt(anchor, head int) {
	m.selection.set(m.laptop.Doc(), anchor, head)
	m.announceAt = 0
}

// peersNow lists the co-editors, with their positions in the text as it is.
func (p *presence) peersNow() []*peer {
	peers := []*peer{}
	for _, id := range slices.Sorted(maps.Keys(p.peers)) {
		other := p.peers[id]
		if other.cursors != nil {
			other.Selection = &[2]int{other.cursors[0].Pos(), other.cursors[1].Pos()}
		}
		peers = append(peers, other)
	}
	return peers
}

func (m *manuscript) receivePresence(p protocol.Presence) {
	if len(m.attached) == 0 {
		return
	}
	m.peersChanged = true
	if len(p.Data) == 0 {
		m.forget(p.Laptop)
		return
	}
	other := m.peers[p.Laptop]
	if other == nil {
		if m.peers == nil {
			m.peers = map[uint64]*peer{}
		}
		other = &peer{ID: laptopID(p.Laptop)}
		m.peers[p.Laptop], m.announceAt = other, 0 // the newcomer has not heard of us
	}
	var g announcement
	_ = json.Unmarshal(p.Data, &g) // other applications may say other things, and are shown without a cursor
	other.Subject, other.Name, other.State = p.Subject, p.Name, g.State
	other.unplaced, other.heard = g.Selection, m.engine.now
}

func (m *manuscript) exchangePresence() {
	if len(m.attached) == 0 {
		return
	}
	if m.announcer != nil && !slices.Contains(m.attached, m.announcer) {
		m.announced, m.announcer, m.announceAt = nil, nil, 0
	}
	e, doc, following := m.engine, m.laptop.Doc(), m.laptop.Status().Following
	if !following {
		m.announceAt = 0
	} else if e.now >= m.announceAt {
		g := announcement{State: m.announced}
		if m.selection != nil {
			g.Selection = &[2]text.Anchor{doc.Anchor(m.selection[0].Pos()), doc.Anchor(m.selection[1].Pos())}
		}
		e.Announce(m.name, g.encode())
		m.announceAt = e.now + repeatEvery
	}
	for id, other := range m.peers {
		if !following || e.now > other.heard+forgetAfter {
			m.forget(id)
		} else if other.unplaced != nil {
			anchor, ok1 := doc.Locate(other.unplaced[0])
			head, ok2 := doc.Locate(other.unplaced[1])
			if ok1 && ok2 {
				other.cursors.set(doc, anchor, head)
				other.unplaced, m.peersChanged = nil, true
			}
		}
	}
	for _, s := range m.attached {
		s.peersDue = s.peersDue || m.peersChanged
	}
	m.peersChanged = false
}
