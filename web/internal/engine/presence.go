package engine

import (
	"bytes"
	"encoding/json"
	"maps"
	"slices"

	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/internal/replica"
	"github.com/stetsync/stet/text"
)

// An announcement is what a laptop tells its co-editors, beside its cursor. It has no name: the service adds the one in the laptop's token.
type announcement struct {
	State json.RawMessage `json:"state,omitempty"` // the application's own
}

// encode escapes no more than JSON needs, so that the state stays as short as the page found it.
func (g announcement) encode() []byte {
	var b bytes.Buffer
	encoder := json.NewEncoder(&b)
	encoder.SetEscapeHTML(false)
	_ = encoder.Encode(g) // the state has been decoded once
	return bytes.TrimSpace(b.Bytes())
}

// A peer is a replica.CoEditor as pages see it.
type peer struct {
	ID        string          `json:"id"`
	Subject   string          `json:"subject"`
	Name      string          `json:"name"`
	Selection *[2]int         `json:"selection,omitempty"` // as it was last sent
	State     json.RawMessage `json:"state,omitempty"`

	data    []byte             // from which State is
	cursors []*text.Cursor     // the anchor and the head, or none
	placed  protocol.Selection // from which those are; a cursor can arrive before the text that it is in
}

type presence struct {
	announced   json.RawMessage // the application's state,
	announcer   *session        // which lasts while this is open
	isAnnounced bool            // the laptop has been given that
	peers       map[uint64]*peer
	changes     uint64 // of the co-editors, when the peers were last complete; or 0
}

func (p *peer) dropCursors() {
	for _, cursor := range p.cursors {
		cursor.Close()
	}
	p.cursors, p.Selection = nil, nil
}

// update reports whether the peer has changed.
func (p *peer) update(other *replica.CoEditor, doc *text.Doc) (changed bool) {
	if !bytes.Equal(p.data, other.Data) || p.Subject != other.Subject || p.Name != other.Name {
		var g announcement
		_ = json.Unmarshal(other.Data, &g) // other applications may say other things
		p.Subject, p.Name, p.State, p.data, changed = other.Subject, other.Name, g.State, other.Data, true
	}
	selection := other.Cursor.Selection
	if selection == p.placed {
		return changed
	}
	anchor, head, ok := selection.Locate(doc)
	if !ok && selection.IsSet {
		return changed
	}
	if p.dropCursors(); ok {
		p.cursors = []*text.Cursor{doc.Cursor(anchor, text.Left), doc.Cursor(head, text.Left)}
	}
	p.placed = selection
	return true
}

// endPresence follows the last page that closes.
func (m *manuscript) endPresence() {
	for _, other := range m.peers {
		other.dropCursors()
	}
	m.presence = presence{}
	m.laptop.Deselect()
	m.engine.Announce(m.name, []byte{})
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

func (m *manuscript) exchangePresence() {
	if len(m.attached) == 0 {
		return
	}
	if m.announcer != nil && !slices.Contains(m.attached, m.announcer) {
		m.announced, m.announcer, m.isAnnounced = nil, nil, false
	}
	if !m.isAnnounced {
		m.engine.Announce(m.name, announcement{m.announced}.encode())
		m.isAnnounced = true
	}
	if m.updatePeers() {
		for _, s := range m.attached {
			s.peersDue = true
		}
	}
}

// updatePeers reports whether they have changed.
func (m *manuscript) updatePeers() (changed bool) {
	coEditors, changes := m.laptop.CoEditors()
	if !m.laptop.Status().Following {
		coEditors, changes = nil, 0
	} else if changes == m.presence.changes {
		return false
	}
	m.presence.changes = changes
	for id, p := range m.peers {
		if coEditors[id] == nil {
			p.dropCursors()
			delete(m.peers, id)
			changed = true
		}
	}
	for id, other := range coEditors {
		p := m.peers[id]
		if p == nil {
			if p = (&peer{ID: laptopID(id)}); m.peers == nil {
				m.peers = map[uint64]*peer{}
			}
			m.peers[id] = p
		}
		if changed = p.update(other, m.laptop.Doc()) || changed; p.placed != other.Cursor.Selection {
			m.presence.changes = 0
		}
	}
	return changed
}
