package raftstore

import (
	"slices"
	"strings"
	"time"

	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/wire"
)

// Announcements bypass Raft. A client sends each to a few nodes, the hubs, and listens at all of them.
// While no hub answers, the removed nodes stand in, since they hold the groups until new ones are started.
const (
	hubs           = 3
	relistenEvery  = time.Second
	maxBroadcasts  = 2000 // messages of one topic that a node sends in one tick; it drops the rest
	maxAnnouncers  = 10_000
	maxListenQueue = 1 << 20
)

// hearing is a client's part in announcements.
type hearing struct {
	self      uint64            // a random id
	said      uint64            // announcements so far
	heard     map[uint64]uint64 // the last from each announcer, since each comes through every hub
	listeners []*listener
	listening bool     // a timer will repeat the topics
	news      []func() // for the listeners, in order
}

type listener struct {
	topic string
	hear  func(data []byte)
}

// A topic is a hub's record of who listens.
type topic struct {
	listeners  []*inbound
	tick, sent int
}

func (c *inbound) listen(names []string) {
	topics := c.n.topics
	if slices.Equal(names, c.topics) {
		return
	}
	for _, name := range c.topics {
		if t := topics[name]; t != nil {
			t.listeners = slices.DeleteFunc(t.listeners, func(other *inbound) bool { return other == c })
			if len(t.listeners) == 0 {
				delete(topics, name)
			}
		}
	}
	c.topics = names
	for _, name := range names {
		if topics[name] == nil {
			topics[name] = new(topic)
		}
		topics[name].listeners = append(topics[name].listeners, c)
	}
}

func (n *Node) broadcast(announcement []byte) {
	r := wire.Reader{Rest: announcement}
	name := r.Text()
	t := n.topics[name]
	if t == nil || t.tick == n.ticks && t.sent >= maxBroadcasts || strings.HasPrefix(name, store.EchoTopic) && n.isCutOff() {
		return
	}
	if t.tick != n.ticks {
		t.tick, t.sent = n.ticks, 0
	}
	t.sent += len(t.listeners)
	msg := frame(frameAnnounce, announcement)
	for _, c := range t.listeners {
		if c.conn.Queued() < maxListenQueue {
			c.conn.Send(msg)
		}
	}
}

// isCutOff reports whether a server that reaches only this node should send its laptops away.
func (n *Node) isCutOff() bool {
	if n.layout.Find(n.layout.Addr(n.ID)) != n.ID {
		return !slices.ContainsFunc(n.replicas, n.hearsMajority)
	}
	return n.zoneIsCutOff()
}

// zoneIsCutOff reports whether there are other zones, the node hears none of them, and its own can do nothing without them.
func (n *Node) zoneIsCutOff() (cutOff bool) {
	for _, p := range n.peers {
		if zone := n.layout.zoneOf(p.id); zone != "" && zone != n.layout.zoneOf(n.ID) {
			if p.alive() {
				return false
			}
			cutOff = true
		}
	}
	return cutOff && !slices.ContainsFunc(n.replicas, n.hearsMajority)
}

func (n *Node) hearsMajority(g *replica) bool {
	if g == nil {
		return false
	}
	heard := 0
	for _, id := range g.members.voters {
		if id == n.ID || slices.ContainsFunc(n.peers, func(p *peer) bool { return p.id == id && p.alive() }) {
			heard++
		}
	}
	return 2*heard > len(g.members.voters)
}

// hubsFirst returns the nodes' addresses, beginning with one in each zone. A server that hears no hub sends its laptops away.
func (l *Layout) hubsFirst() []string {
	var first, rest, zones []string
	for _, m := range l.Nodes {
		switch {
		case m.Removed || m.Absent:
		case m.Zone == "" || slices.Contains(zones, m.Zone):
			rest = append(rest, m.Addr)
		default:
			first, zones = append(first, m.Addr), append(zones, m.Zone)
		}
	}
	return append(first, rest...)
}

func (l *link) answers() bool {
	return l.spoke && (l.owes == 0 || l.client.env.Now()-l.owes < firstPatience)
}

func (c *Client) hubs() []string {
	if c.layout == nil {
		return c.seeds[:min(len(c.seeds), hubs)]
	}
	addrs := c.layout.hubsFirst()
	addrs = addrs[:min(len(addrs), hubs)]
	if slices.ContainsFunc(addrs, func(addr string) bool { l := c.contact(addr).links[Urgent]; return l != nil && l.answers() }) {
		return addrs
	}
	for _, m := range c.layout.Nodes {
		if m.Removed && !slices.Contains(addrs, m.Addr) {
			addrs = append(addrs, m.Addr)
		}
	}
	return addrs
}

// tellHubs sends a frame to each hub. It releases the lock.
func (c *Client) tellHubs(msg []byte, isAnswered bool) {
	var links, untold []*link
	for _, addr := range c.hubs() {
		if l := c.link(addr, Urgent); l != nil && l.conn.Queued() < maxListenQueue {
			links = append(links, l)
			if isAnswered && l.owes == 0 {
				l.owes = c.env.Now()
			}
			if !l.spoke && msg[0] != frameListen {
				untold = append(untold, l)
			}
		}
	}
	// After an outage a relay refuses laptops until it hears itself, so a new connection does not wait for relistenEvery.
	// The topics also name the cluster, so a node of another ignores what follows.
	var topics []byte
	if len(untold) > 0 {
		topics = c.topics()
	}
	c.mu.Unlock()
	for _, l := range untold {
		l.conn.Send(topics)
	}
	for _, l := range links {
		l.conn.Send(msg)
	}
}

// Announce implements store.Store.
func (c *Client) Announce(topic string, data []byte) {
	c.mu.Lock()
	c.said++
	var w wire.Writer
	w.Text(topic)
	w.Fixed(c.self)
	w.Uint(c.said)
	w.Raw(data)
	c.tellHubs(frame(frameAnnounce, w), strings.HasPrefix(topic, store.EchoTopic))
}

// Listen implements store.Store.
func (c *Client) Listen(topic string, hear func(data []byte)) (stop func()) {
	l := &listener{topic, hear}
	c.mu.Lock()
	c.listeners = append(c.listeners, l)
	c.sendTopics()
	return func() {
		c.mu.Lock()
		c.listeners = slices.DeleteFunc(c.listeners, func(other *listener) bool { return other == l })
		c.sendTopics()
	}
}

// sendTopics tells the hubs what the client listens to, now and from time to time. It releases the lock.
func (c *Client) sendTopics() {
	if !c.listening && !c.closed && len(c.listeners) > 0 {
		c.listening = true
		c.env.After(relistenEvery, func() {
			c.mu.Lock()
			c.listening = false
			c.sendTopics()
		})
	}
	c.tellHubs(c.topics(), true)
}

func (c *Client) topics() []byte {
	var w wire.Writer
	c.writeLayout(&w)
	w.Int(len(c.listeners))
	for _, l := range c.listeners {
		w.Text(l.topic)
	}
	return frame(frameListen, w)
}

func (c *Client) hear(r *wire.Reader) {
	topic, announcer, number := r.Text(), r.Fixed(), r.Uint()
	if number <= c.heard[announcer] {
		return
	}
	if c.heard == nil || len(c.heard) > maxAnnouncers {
		c.heard = map[uint64]uint64{}
	}
	c.heard[announcer] = number
	for _, l := range c.listeners {
		if l.topic != topic {
			continue
		}
		if len(c.news) == 0 {
			c.env.Go(c.tellListeners)
		}
		data := r.Rest
		c.news = append(c.news, func() { l.hear(data) })
	}
}

// tellListeners runs without the lock, so that a listener may use the client.
func (c *Client) tellListeners() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for len(c.news) > 0 {
		tell := c.news[0]
		c.mu.Unlock()
		tell()
		c.mu.Lock()
		c.news = c.news[1:]
	}
}
