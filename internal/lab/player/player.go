// Package player plays stepped scripts through the real protocol, with every message and every disk as bytes.
// bench/workloads.md says what each step does.
//
// Its tests are the proof that compaction never changes a reading: random and enumerated histories, and the stories
// in testdata, are played here and judged by package replay. CONTRIBUTING.md describes them.
package player

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"

	"github.com/stetsync/stet/internal/lab/script"
	"github.com/stetsync/stet/internal/owner"
	"github.com/stetsync/stet/replay"
	"github.com/stetsync/stet/text"
)

// A Player holds a service and its laptops. The same steps always give the same output.
// The service is as one whose archive is never behind.
type Player struct {
	policy  text.Policy
	out     io.Writer
	history io.Writer
	err     error // from writing the history
	random  *rand.Rand
	docs    map[string]*manuscript
	order   []*manuscript
}

// New returns a player that prints read and stats lines to out, and the history to history unless that is nil.
func New(policy text.Policy, out, history io.Writer) *Player {
	return &Player{policy: policy, out: out, history: history, random: rand.New(rand.NewPCG(1, 1)), docs: map[string]*manuscript{}}
}

// Do takes one step.
func (p *Player) Do(s script.Step) error {
	if s.Timed || s.Op == script.Offline || s.Op == script.Online {
		return errors.New("this step belongs to a timed script, which stetlab load plays")
	}
	m, err := p.manuscript(s.Doc)
	if err != nil {
		return err
	}
	switch s.Op {
	case script.Cut:
		err = m.service.Cut()
	case script.Stats:
		err = p.stats(m)
	default:
		err = p.act(m, s)
	}
	return errors.Join(err, p.err)
}

func (p *Player) manuscript(name string) (m *manuscript, err error) {
	if m = p.docs[name]; m != nil {
		return m, nil
	}
	if m, err = newManuscript(name, p.policy, p.random.Uint64); err != nil {
		return nil, err
	}
	m.service.Host.Shelves = owner.ShelfRule{From: owner.ShelveFrom, Archive: true}
	m.service.Archives = func() bool { return true }
	if p.history != nil {
		m.onLine = func(_ uint64, l replay.Line) { p.record(l) }
	}
	p.docs[name], p.order = m, append(p.order, m)
	return m, nil
}

func (p *Player) record(l replay.Line) {
	if p.err == nil {
		p.err = l.Write(p.history)
	}
}

func (p *Player) act(m *manuscript, s script.Step) (err error) {
	l := m.laptops[s.By]
	if l == nil {
		if l, err = m.open(s.By); err != nil {
			return err
		}
	}
	switch s.Op {
	case script.Restart:
		l.save()
		return l.start()
	case script.Push:
		return m.push(l)
	case script.Pull:
		return m.pull(l)
	case script.Sync:
		return m.sync(l)
	case script.Read:
		return script.Print(p.out, script.Reading{Op: script.Read, Doc: m.name, By: l.name, Has: m.has(l), Delta: l.Doc().Delta()})
	}
	_, err = l.edit(s)
	return err
}

func (p *Player) stats(m *manuscript) error {
	line := script.Storage{Op: script.Stats, Doc: m.name}
	if ledger := m.service.Ledger(); ledger.Index > 0 {
		s, err := m.stats()
		if err != nil {
			return err
		}
		if line.StoredBytes, err = m.service.StoredBytes(); err != nil {
			return err
		}
		line.Live, line.Tombstones, line.Roots, line.MarkRuns = s.Live, s.Tombstones, s.Roots, s.MarkRuns
		line.Pins, line.Cut = len(ledger.Held()), ledger.Newest().Cut
	}
	return script.Print(p.out, line)
}

// Finish ends the history with the edits that never reached a log.
func (p *Player) Finish() error {
	if p.history == nil {
		return nil
	}
	for _, m := range p.order {
		for _, l := range m.order {
			unsent := l.Unsent() // some of these may be logged, and not yet echoed
			for _, e := range unsent[len(unsent)-(l.made-l.loggedBy(m.service.Ledger().Index)):] {
				p.record(script.EditLine(m.name, l.name, &e))
			}
		}
	}
	return p.err
}

// Snapshot returns the snapshot that the service stores for a manuscript or, if it has never been cut, one made now.
func (p *Player) Snapshot(doc string) ([]byte, error) {
	m := p.docs[doc]
	if m == nil {
		return nil, fmt.Errorf("the script has no manuscript called %q", doc)
	}
	storedLog, err := m.service.StoredLog()
	if err != nil || len(storedLog.Snapshot) > 0 {
		return storedLog.Snapshot, err
	}
	state, err := m.state()
	if err != nil {
		return nil, err
	}
	return state.Snapshot(), nil
}
