// Package engine is what runs in the JavaScript client's worker: a replica.Laptop, and a session for each manuscript
// that a page has open. It does no I/O. Its messages are described in web/src/messages.ts.
package engine

import (
	"encoding/json"
	"maps"
	"slices"
	"time"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/imagesync"
	"github.com/stetsync/stet/internal/replica"
	"github.com/stetsync/stet/internal/view"
	"github.com/stetsync/stet/text"
)

// A Host does an engine's I/O. None of its methods may call back before it returns.
type Host interface {
	Post(tab string, message []byte) // it must not keep the bytes
	Read(name string)                // answered by Loaded
	Write(replica.DocWrite)
	Checkpoint(name string, number uint64, sessions []byte) // in one commit with the writes just before it; answered by Checkpointed
	Copy(name string, doc []byte)                           // to be kept aside, likewise
	Describe(name string, summary []byte)                   // to be stored for the next engine's Config, likewise
	Remove(name string, copies bool, checkpoint []byte)     // with its copies or not, leaving any checkpoint; answered by Removed
	KeepLeaveRecords(notes []byte)                          // for the next engine's Config
	Dial()
	Abandon()
	Hangup()
	Send(message []byte)
}

// Config is what an engine starts with.
type Config struct {
	Token, Name, URL string
	Tab              string     // in a browser, the one that runs this engine
	Awaited          []string   // the tabs that are open now, and may have had sessions with the engine before
	Types            text.Types // those that do not behave as an undeclared type would
	MarkLimit        int        // on the marks that pages are shown on one character; 0 for none
	PinExpiryDays    float64    // for manuscripts that are only looked at; 0 for never
	Stored           []Summary  // the manuscripts on the disk
	LeaveRecords     []byte     // as Host.KeepLeaveRecords was last given
}

// An Engine is one laptop. After any call, its host calls Poll.
type Engine struct {
	*replica.Laptop
	host     Host
	config   Config
	now      time.Duration
	docs     map[string]*manuscript
	sessions map[sessionKey]*session
	cuts     []cut  // whose work is not done
	tasks    []task // that have not ended, the next to run first
	random   func() uint64
	removals []removal     // that the host has not answered, oldest first
	sealing  []removal     // those that are done, but wait for their notes
	offline  bool          // the last connection, or attempt at one, has ended
	isCutOff bool          // the last dial has failed, rather than been given up for another
	onlineAt time.Duration // when it last was, or 0
	visitor
	reporter
	sleeper
}

type sessionKey struct{ tab, id string }

// New returns an engine whose clock starts at 0.
func New(host Host, c Config, random func() uint64) *Engine {
	types := text.Types{"comment": {Overlaps: true}}
	maps.Copy(types, c.Types)
	c.Types = types
	e := &Engine{
		Laptop: replica.NewLaptop(1, c.Token, random), host: host, config: c, random: random,
		docs: map[string]*manuscript{}, sessions: map[sessionKey]*session{},
		visitor: visitor{nextLoad: backgroundPause, visits: map[string]visit{}},
	}
	e.UseTasks()
	e.LoadLeaveRecords(c.LeaveRecords)
	return e
}

type request struct {
	Op, Session, Page, Name, Token                string
	Call, Answered, Acknowledged, Edits, Protocol int
	view.Change
	view.Manner
	Taken, Later bool
	Retains      []int
	Erasures     []view.Erasure
	Again        []request
	Answer       *request
	Pending      []delta.Delta
	Shown, Base  *delta.Delta
	UnsentOn     string // see status
	Discard      bool
	Packed       bool // the page can read what pack makes
	Types        text.Types
	Selection    [2]int
	State        json.RawMessage `json:",omitzero"`
	Tree         treeCall        `json:",omitzero"`
	Changes      bool
	Strays       []int
	Notice       notice
	Query        query
	Round        imagesync.Round `json:",omitzero"`
	Anchor       *newAnchor
	Details      replica.DetailsChange `json:",omitzero"`
	Drop         []string
	Unhighlight  string // a thread
}

// Request takes a message from a tab.
func (e *Engine) Request(tab string, message []byte) error {
	var r request
	if err := json.Unmarshal(message, &r); err != nil {
		return err
	}
	switch r.Op {
	case "token", "retry": // either has the laptop ask again for whatever was refused
		if r.Op == "retry" {
			r.Token = e.config.Token
		}
		if r.Token != e.config.Token || r.Op == "retry" {
			e.config.Token = r.Token
			e.SetToken(r.Token)
			e.round++
			for _, m := range e.docs {
				if m.laptop != nil {
					m.staleRefusal = m.laptop.Status().Refusal
				}
			}
		}
	case "resumed":
		e.resumed(tab)
		e.reportNow(tab)
	case "list":
		if e.mustLoadToList(r.Name) {
			e.lists = append(e.lists, listCall{tab, r})
		} else {
			e.answerList(tab, r)
		}
	case "images":
		e.answer(tab, r.Call, r.Round.Next(), nil)
	case "tree":
		value, err := r.Tree.answer()
		e.answer(tab, r.Call, value, err)
	case "storage":
		e.answerWhenLoaded(tab, r, func(m *manuscript) any { return m.storage() })
	case "away":
		e.answerWhenLoaded(tab, r, func(m *manuscript) any { return m.viewReport() })
	case "keepOffline":
		m := e.manuscript(r.Name)
		m.whenLoaded(func() { m.keepOffline(func(err error) { e.answer(tab, r.Call, nil, err) }) })
	case "catchUp":
		m := e.manuscript(r.Name)
		m.whenLoaded(func() { m.catchUp(func(err error) { e.answer(tab, r.Call, nil, err) }) })
	case "leave":
		isLoaded := e.docs[r.Name] != nil
		m := e.manuscript(r.Name)
		m.onlyToLeave = m.onlyToLeave || !isLoaded
		e.answerWaitingLists() // while it is still there
		m.whenLoaded(func() { m.leave(r.Discard, func(kept bool, err error) { e.answer(tab, r.Call, kept, err) }) })
	case "open":
		s := &session{manuscript: e.manuscript(r.Name), sessionState: sessionState{Tab: tab, Page: r.Page}, id: r.Session}
		e.sessions[sessionKey{tab, r.Session}] = s
		s.whenLoaded(func() { s.startOpening(r) })
		e.reportNow(tab) // the page may just have left a manuscript with unsent edits
	default:
		if s := e.sessions[sessionKey{tab, r.Session}]; s != nil {
			s.typingUntil = e.now + typingPause
			s.whenLoaded(func() { s.handleIfRoom(r) })
		} else if r.Op == "query" {
			e.answer(tab, r.Call, nil, nil)
		}
	}
	return nil
}

// declare adds types of mark that came with an edit. Every laptop shares the one map, and the first word on a type holds.
func (e *Engine) declare(types text.Types) {
	for name, t := range types {
		if _, declared := e.config.Types[name]; !declared {
			e.config.Types[name] = t
		}
	}
}

// Drop ends the sessions of a tab that has gone.
func (e *Engine) Drop(tab string) {
	e.tabs = slices.DeleteFunc(e.tabs, func(other string) bool { return other == tab })
	e.resumed(tab)
	for _, s := range e.sessions {
		if s.Tab == tab {
			s.whenLoaded(s.close)
		}
	}
}

func (e *Engine) answer(tab string, call int, value any, err error) {
	e.host.Post(tab, marshal(map[string]any{"call": call, "value": value, "error": reason(err)}))
}

// answerWhenLoaded answers a call about a manuscript with what f returns, or with why it could not be loaded.
func (e *Engine) answerWhenLoaded(tab string, r request, f func(*manuscript) any) {
	m := e.manuscript(r.Name)
	m.whenLoaded(func() {
		if m.err != nil {
			e.answer(tab, r.Call, nil, m.err)
		} else {
			e.answer(tab, r.Call, f(m), nil)
		}
	})
}

func reason(err error) string {
	if err == nil {
		return ""
	}
	return err.Error()
}

func marshal(v any) []byte {
	b, _ := json.Marshal(v) // only plain values are passed
	return b
}

// maxUnheard bounds the notices that wait for a page. A fallback's is never the one to go. Each waits until a page says that
// it has heard, since one may have no listener, or be frozen and never wake.
const maxUnheard = 10

// Connected reports that dialing has succeeded.
func (e *Engine) Connected(now time.Duration) {
	e.offline, e.isCutOff, e.justWoken = false, false, false
	e.round++
	e.Laptop.Connected(now)
}

// DialFailed reports that the dial has.
func (e *Engine) DialFailed(now time.Duration) {
	e.Laptop.DialFailed(now)
	e.offline, e.isCutOff = !e.Online(), !e.Online()
}

// Disconnected reports that the connection has broken.
func (e *Engine) Disconnected(now time.Duration) {
	e.offline = true
	e.Laptop.Disconnected(now)
}

// Poll has the host do all that is due, and returns when to call it again at the latest.
func (e *Engine) Poll(now time.Duration) (wake time.Duration) {
	e.noteSleep(now)
	e.now = now
	wake = e.poll(now)
	// Most tasks end within their first slice, and what follows from one need not wait for the host to call again.
	for started := time.Now(); e.stepTask(); {
		wake = e.poll(now)
		if time.Since(started) >= typingSlice {
			break
		}
	}
	if e.stepCut() || len(e.tasks) > 0 {
		return now
	}
	return wake
}

func (e *Engine) poll(now time.Duration) (wake time.Duration) {
	for _, m := range e.docs {
		m.advance()
	}
	for _, m := range e.docs {
		if m.laptop != nil {
			m.startLongOffer()
		}
	}
	e.unloadSurplus()
	e.answerWaitingLists()
	if now >= e.nextLoad {
		e.loadNext()
	}
	ready := e.Laptop.Poll(now)
	for _, w := range ready.Writes {
		e.docs[w.Name].write(w.Write)
	}
	wake = min(ready.Wake, e.nextLoad)
	for name, m := range e.docs {
		if m.laptop != nil && !m.busy {
			wrote := slices.ContainsFunc(ready.Writes, func(w replica.DocWrite) bool { return w.Name == name })
			m.offerUpdates()
			m.checkpoint(wrote)
			wake = min(wake, m.describe(wrote))
			e.hurryReport(m)
		}
	}
	if ready.LeaveRecords != nil {
		e.host.KeepLeaveRecords(ready.LeaveRecords)
	}
	wake = e.reportSealed(wake)
	if ready.Hangup {
		e.host.Hangup()
	}
	if ready.Abandon {
		e.host.Abandon()
	}
	if e.Online() {
		e.onlineAt = now
	}
	wasOffline := e.offline
	e.offline = !e.Online() && (e.offline || ready.Hangup || ready.Abandon)
	if ready.Dial {
		e.host.Dial()
	}
	for _, message := range ready.Send {
		e.host.Send(message)
	}
	wake = min(wake, e.report())
	for _, s := range e.sessions {
		if !s.busy {
			s.deliver()
		}
	}
	for _, t := range ready.Tasks {
		e.docs[t.Name].addTask(t)
	}
	if ready.Hangup || e.offline != wasOffline {
		return now
	}
	return wake
}
