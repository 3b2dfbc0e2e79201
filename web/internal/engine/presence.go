package engine

import (
	"encoding/json"
	"maps"
	"slices"
	"time"

	"github.com/stetsync/stet/delta"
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
}

type peer struct {
	ID        string  `json:"id"`
	Subject   string  `json:"subject"`
	Name      string  `json:"name"`
	Selection *[2]int `json:"selection,omitempty"`

	unplaced *[2]text.Anchor // a cursor can arrive before the text that it is in
	heard    time.Duration
}

type presence struct {
	selection    *[2]int
	announceAt   time.Duration
	peers        map[uint64]*peer
	peersChanged bool
}

func moved(selection [2]int, patch delta.Delta) [2]int {
	return [2]int{delta.TransformPosition(patch, selection[0], true), delta.TransformPosition(patch, selection[1], true)}
}

func (p *presence) move(patch delta.Delta) {
	if p.selection != nil {
		*p.selection = moved(*p.selection, patch)
	}
	for _, other := range p.peers {
		if other.Selection != nil {
			*other.Selection = moved(*other.Selection, patch)
		}
	}
}

func (m *manuscript) receivePresence(p protocol.Presence) {
	if len(m.attached) == 0 {
		return
	}
	m.peersChanged = true
	if len(p.Data) == 0 {
		delete(m.peers, p.Laptop)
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
	other.Subject, other.Name = p.Subject, p.Name
	other.unplaced, other.heard = g.Selection, m.engine.now
}

func (m *manuscript) exchangePresence() {
	if len(m.attached) == 0 {
		return
	}
	e, doc, following := m.engine, m.laptop.Doc(), m.laptop.Status().Following
	if !following {
		m.announceAt = 0
	} else if e.now >= m.announceAt {
		var g announcement
		if m.selection != nil {
			g.Selection = &[2]text.Anchor{doc.Anchor(m.selection[0]), doc.Anchor(m.selection[1])}
		}
		e.Announce(m.name, marshal(g))
		m.announceAt = e.now + repeatEvery
	}
	for id, other := range m.peers {
		if !following || e.now > other.heard+forgetAfter {
			delete(m.peers, id)
			m.peersChanged = true
		} else if other.unplaced != nil {
			anchor, ok1 := doc.Locate(other.unplaced[0])
			head, ok2 := doc.Locate(other.unplaced[1])
			if ok1 && ok2 {
				other.Selection, other.unplaced, m.peersChanged = &[2]int{anchor, head}, nil, true
			}
		}
	}
	if m.peersChanged {
		peers := []*peer{}
		for _, id := range slices.Sorted(maps.Keys(m.peers)) {
			peers = append(peers, m.peers[id])
		}
		for _, s := range m.attached {
			if !s.dormant && !s.withheld {
				s.queue(marshal(map[string]any{"type": "peers", "peers": peers}))
			}
		}
		m.peersChanged = false
	}
}
