package partition

import (
	"slices"
	"time"

	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/compactor"
	"github.com/stetsync/stet/internal/host"
	"github.com/stetsync/stet/internal/manuscriptlog"
)

const (
	archiveRate = 64 << 20 // bytes a second, at most, are read from one file for laptops that are behind

	maxReadings = 16 // of files, at a time in one partition, since each is held whole in memory

	// A stored snapshot is small and slow to load, and the log since must be replayed. When several new laptops open a
	// long manuscript together, the owner does that once, and they all get a quick snapshot of the present.
	shortcutCrowd = 4
	shortcutFrom  = 32 << 10 // bytes in the file
	shortcutUpTo  = 16 << 20 // the text's weight
	shortcutFor   = 5 * time.Second
)

// catchUpState is a manuscript's reading of its file for laptops.
type catchUpState struct {
	reading      bool
	thawing      bool          // as part of that
	queued       bool          // it is in partition.readers
	notBefore    time.Duration // for the next reading
	newcomers    int           // new laptops that have lately been sent the file
	shortcutEnds time.Duration
	thawedEnds   time.Duration
}

// serveArchive reads the file for laptops that are further behind than the entries in memory.
func (m *manuscript) serveArchive() {
	s := m.partition.set
	if !m.owner.NeedsArchive() || m.catchUp.reading || s.Env.Now() < max(m.retryAt, m.catchUp.notBefore) {
		return
	}
	p := m.partition
	if p.readings >= maxReadings {
		if !m.catchUp.queued {
			m.catchUp.queued = true
			p.readers = append(p.readers, m)
		}
		return
	}
	p.readings++
	m.catchUp.reading = true
	base := m.owner.Tail(0).After
	m.background(func() func() {
		ctx, cancel := s.Env.Timeout(host.StoreTimeout)
		defer cancel()
		h, a, err := m.file.Read(ctx)
		p.endReading()
		return func() {
			m.catchUp.reading = false
			switch {
			case err != nil:
				m.fileFailed("read", err)
			case m.fileDiverged(h, base):
				m.reload(compactor.ErrDiverged)
			case m.owner.MustThaw(a):
				m.thaw(a)
			case m.wantsShortcut(a) && s.shortcutting.CompareAndSwap(false, true):
				m.makeShortcut(a)
			default:
				m.sendArchive(a)
			}
		}
	})
}

// endReading passes a reading's slot on. It takes the lock.
func (p *partition) endReading() {
	p.mu.Lock()
	defer p.unlock()
	p.readings--
	for len(p.readers) > 0 && p.readings < maxReadings && p.phase != stopped {
		m := p.readers[0]
		p.readers = slices.Delete(p.readers, 0, 1)
		m.catchUp.queued = false
		if m.owner != nil {
			m.serveArchive()
		}
	}
}

// fileDiverged reports whether a file is of another history than the owner's log. It had reached base when it was read.
func (m *manuscript) fileDiverged(h catalog.Head, base uint64) bool {
	return h.Ledger.Index < base || h.Ledger.Index > m.saved || m.owner.Ledger().Lacks(h.Ledger.Position())
}

func (m *manuscript) sendArchive(a manuscriptlog.Archive) {
	m.catchUp.notBefore = m.partition.set.Env.Now() + time.Duration(a.Size())*time.Second/archiveRate
	m.owner.Lend(a)
	m.serveArchive()
}

// wantsShortcut counts the new laptops that wait, with those of the last moment.
func (m *manuscript) wantsShortcut(a manuscriptlog.Archive) bool {
	l, now := m.owner.Ledger(), m.partition.set.Env.Now()
	if now > m.catchUp.notBefore+host.Tick {
		m.catchUp.newcomers = 0
	}
	waiting := m.owner.Newcomers()
	m.catchUp.newcomers += waiting
	return waiting > 0 && m.catchUp.newcomers >= shortcutCrowd && a.Size() >= shortcutFrom && l.Weight+l.Window.Weight <= shortcutUpTo
}

// makeShortcut holds the server's one slot for this work. If it fails, the laptops get the archive as it is.
func (m *manuscript) makeShortcut(a manuscriptlog.Archive) {
	s, whole := m.partition.set, a
	whole.Segments = append(slices.Clip(a.Segments), m.owner.Tail(a.Last()))
	m.catchUp.reading, m.catchUp.newcomers = true, 0
	m.background(func() func() {
		defer s.shortcutting.Store(false)
		var shortcut manuscriptlog.Archive
		err := host.Caught(func() error {
			state, err := whole.Follow(whole.Last())
			if err == nil {
				shortcut = manuscriptlog.Archive{Base: whole.Last(), Snapshot: state.Snapshot()}
			}
			return err
		})
		return func() {
			if m.catchUp.reading = false; err == nil {
				m.owner.Shortcut, m.catchUp.shortcutEnds = shortcut, s.Env.Now()+shortcutFor
			}
			m.sendArchive(a)
		}
	})
}
