package server

import (
	"context"
	"errors"
	"time"

	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/internal/wire"
)

// An Op is something that an operator asks of a manuscript's owner.
type Op uint8

const (
	Stat   Op = iota
	Create    // make it, empty
	Cut       // take a cut now, and answer when its snapshot is saved
	Retire    // release a laptop's pins
	Erase     // delete it, and answer when its file is gone

	BackupBegin // pin its newest cut for a backup that is about to read it
	BackupEnd   // the backup that pinned the given cut is complete, so release the pin of the one before
	EndRecovery // adopt no more states for this manuscript, and cut it again
	Reset       // erase it and make it again, empty, in one commit
)

// A Report is the owner's answer, once what was asked is saved.
type Report struct {
	Done      bool // false if there was nothing to do: it exists already, is not there, the laptop or backup holds no pin, or a recovery forbids cuts
	Ledger    *manuscriptlog.Ledger
	Stored    int // bytes in its file, and in the partition's log beyond that
	Connected int // laptops
}

type call struct {
	link   *downlink
	number uint64
	op     Op
	id     uint64
	done   bool
	seal   uint64 // it waits until a cut at this index or later is sealed
}

// Ask sends a request to a manuscript's owner. The id is a laptop's for Retire, and a cut for BackupEnd. It calls reply once.
func (s *Server) Ask(name string, op Op, id uint64, reply func(Report, error)) {
	w := wire.Writer{byte(op)}
	w.Uint(id)
	w.Text(name)
	c := &channel{route: s.routeOf(name), reply: func(data []byte, why *protocol.Refusal) {
		if why != nil {
			reply(Report{}, why)
			return
		}
		r := &wire.Reader{Rest: data}
		report := Report{Done: r.Bool(), Stored: int(r.Uint()), Connected: r.Int()}
		var err error
		report.Ledger, err = manuscriptlog.DecodeLedger(r.Rest)
		reply(report, err)
	}}
	c.route.open(c, linkCall, w)
}

// Call is Ask for real goroutines. It waits, and tries again while the owner is changing.
func (s *Server) Call(ctx context.Context, name string, op Op, id uint64) (Report, error) {
	type result struct {
		Report
		err error
	}
	for {
		done := make(chan result, 1)
		s.Ask(name, op, id, func(r Report, err error) { done <- result{r, err} })
		select {
		case r := <-done:
			if why := new(protocol.Refusal); !errors.As(r.err, &why) || s.stopped.Load() {
				return r.Report, r.err
			}
			time.Sleep(tick)
		case <-ctx.Done():
			return Report{}, ctx.Err()
		}
	}
}

func (c call) refuse(why *protocol.Refusal) { c.link.put(linkClose, c.number, why.Encode()) }

func (m *manuscript) call(c call) {
	m.load()
	if m.owner == nil {
		m.early = append(m.early, func() {
			if m.owner == nil {
				c.refuse(refuseMoved)
			} else {
				m.call(c)
			}
		})
		return
	}
	l := m.owner.Ledger()
	switch exists := l.Index > 0 && !l.Erased; {
	case c.op == Create:
		c.done = m.owner.Create()
	case c.op == EndRecovery:
		c.done = m.owner.EndRecovery()
	case !exists:
	case c.op == BackupBegin:
		m.owner.BeginBackup(uint64(m.partition.server.env.Wall().Unix()))
		c.done = true
	case c.op == BackupEnd:
		c.done = m.owner.EndBackup(uint32(c.id))
	case c.op == Cut && m.owner.Recovering():
	case c.op == Cut:
		c.done, c.seal = true, l.Index+1
		m.cuts.requested, m.clean = true, false
		if m.cuts.trouble == "" {
			m.cuts.notBefore = 0 // somebody is waiting, so a book that is merely slow does not rest first
		}
	case c.op == Retire:
		c.done = m.owner.Retire(c.id)
	case c.op == Erase || c.op == Reset:
		m.abandonJob() // a cut may take any time
		m.owner.Erase()
		c.done, c.seal = true, l.Index
		m.cuts.eraseBy, m.cuts.requested = 0, false
		if c.op == Reset {
			m.owner.Create()
		}
	default:
		c.done = true
	}
	m.calls = append(m.calls, c)
	m.partition.commitSoon(m)
}

// answer replies to the calls whose work is saved. Those that wait for a cut go round again.
func (m *manuscript) answer() {
	l := m.owner.Ledger()
	for _, c := range m.answering {
		if l.Sealed < c.seal {
			m.calls = append(m.calls, c)
			continue
		}
		stored := m.unflushedBytes()
		if m.head != nil {
			stored += m.head.stored
		} else if n := len(l.Samples); n > 0 {
			stored += int(l.Samples[n-1].Stored)
		}
		var w wire.Writer
		w.Bool(c.done)
		w.Int(stored)
		w.Int(len(m.sessions))
		w.Raw(l.Encode())
		c.link.put(linkData, c.number, w)
	}
	m.answering = nil
}
