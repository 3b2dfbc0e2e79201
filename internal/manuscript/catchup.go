package manuscript

import (
	"errors"
	"slices"
	"time"

	"github.com/stetsync/stet/internal/host"
	"github.com/stetsync/stet/internal/owner"
)

// This file paces the jobs that read a manuscript's file for laptops; see reading.go in package owner.

const (
	storedLogRate = 64 << 20 // bytes a second, at most, are read from one file for laptops that are behind

	maxReadings = 16 // of files, at a time in one partition, since each is held whole in memory

	shortcutCrowd = 4 // new laptops that come together are worth a shortcut
	shortcutFor   = 5 * time.Second
	thawedFor     = 2 * time.Minute // a thawed snapshot is kept for the next laptop
)

// catchUpState is a manuscript's reading of its file for laptops.
type catchUpState struct {
	queued       bool          // it is in Table.readers
	notBefore    time.Duration // for the next reading
	newcomers    int           // new laptops that have lately been sent the file
	shortcutEnds time.Duration
	thawedEnds   time.Duration
}

// read starts a Read once the manuscript has rested, and the partition has a slot for it.
func (m *manuscript) read() {
	t := m.table
	switch {
	case t.node.Env.Now() < max(m.retryAt, m.catchUp.notBefore):
	case t.readings < maxReadings:
		t.readings++
		m.run(owner.Read, t.endReading, m.afterRead)
	case !m.catchUp.queued:
		m.catchUp.queued = true
		t.readers = append(t.readers, m)
	}
}

// endReading passes a reading's slot on. It takes the lock.
func (t *Table) endReading() {
	t.log.Lock()
	defer t.log.Unlock()
	t.readings--
	for len(t.readers) > 0 && t.readings < maxReadings && !t.released {
		m := t.readers[0]
		t.readers = slices.Delete(t.readers, 0, 1)
		m.catchUp.queued = false
		if m.owner != nil {
			m.startJobs(owner.Read)
		}
	}
}

// afterRead starts or skips its sequel.
func (m *manuscript) afterRead(j *owner.Job, err error) {
	node, ready := m.table.node, m.owner.Ready()
	if node.Env.Now() > m.catchUp.notBefore+host.Tick {
		m.catchUp.newcomers = 0
	}
	if ready.Has(owner.Shortcut) {
		m.catchUp.newcomers += m.owner.Newcomers()
	}
	switch {
	case err != nil:
		m.fileFailed("read", err)
	case m.job != nil && m.job.Cut > 0 && m.owner.IsFolding(): // a thaw would do all that work again, in as much memory
		m.owner.Skip()
		m.catchUp.notBefore = node.Env.Now() + retryFile
	case ready.Has(owner.Thaw):
		m.run(owner.Thaw, nil, m.afterThaw)
	case ready.Has(owner.Shortcut) && m.catchUp.newcomers >= shortcutCrowd && node.shortcutting.CompareAndSwap(false, true):
		m.catchUp.newcomers = 0
		m.run(owner.Shortcut, func() { node.shortcutting.Store(false) }, m.afterShortcut)
	default:
		m.owner.Skip()
		m.restAfterReading(j)
	}
}

func (m *manuscript) afterThaw(j *owner.Job, err error) {
	if err != nil {
		m.fileFailed("thaw", err)
		m.noteIfTooHeavy(err)
		return
	}
	now := m.table.node.Env.Now()
	m.catchUp.thawedEnds = now + thawedFor
	m.restAfterReading(j)
	m.maintain(now) // a cut that is due goes before the next thaw
}

// noteIfTooHeavy is given the outcome of a thaw or a graft. Whichever has refused a laptop, the operator is told.
func (m *manuscript) noteIfTooHeavy(err error) {
	if errors.Is(err, owner.ErrTooHeavy) {
		m.cuts.trouble = "laptops cannot open it: " + firstLine(err) // and a cut needs as much
	}
}

func (m *manuscript) afterShortcut(j *owner.Job, err error) {
	if err == nil {
		m.catchUp.shortcutEnds = m.table.node.Env.Now() + shortcutFor
	}
	m.restAfterReading(j)
}

func (m *manuscript) restAfterReading(j *owner.Job) {
	m.catchUp.notBefore = m.table.node.Env.Now() + time.Duration(j.FileSize)*time.Second/storedLogRate
	m.startJobs(owner.Read)
}
