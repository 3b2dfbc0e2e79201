package manuscript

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
	queued       bool          // it is in Table.readers
	notBefore    time.Duration // for the next reading
	newcomers    int           // new laptops that have lately been sent the file
	shortcutEnds time.Duration
	thawedEnds   time.Duration
}

// serveArchive reads the file for laptops that are further behind than the entries in memory.
func (m *manuscript) serveArchive() {
	node := m.table.node
	if !m.owner.NeedsArchive() || m.catchUp.reading || node.Env.Now() < max(m.retryAt, m.catchUp.notBefore) {
		return
	}
	t := m.table
	if t.readings >= maxReadings {
		if !m.catchUp.queued {
			m.catchUp.queued = true
			t.readers = append(t.readers, m)
		}
		return
	}
	t.readings++
	m.catchUp.reading = true
	base := m.owner.Tail(0).After
	m.background(func() func() {
		ctx, cancel := node.Env.Timeout(host.StoreTimeout)
		defer cancel()
		h, a, err := m.file.Read(ctx)
		t.endReading()
		return func() {
			m.catchUp.reading = false
			switch {
			case err != nil:
				m.fileFailed("read", err)
			case m.fileDiverged(h, base):
				m.reload(compactor.ErrDiverged)
			case m.owner.MustThaw(a):
				m.thaw(a)
			case m.wantsShortcut(a) && node.shortcutting.CompareAndSwap(false, true):
				m.makeShortcut(a)
			default:
				m.sendArchive(a)
			}
		}
	})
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
			m.serveArchive()
		}
	}
}

// fileDiverged reports whether a file is of another history than the owner's log. It had reached base when it was read.
func (m *manuscript) fileDiverged(h catalog.Head, base uint64) bool {
	return h.Ledger.Index < base || h.Ledger.Index > m.saved || m.owner.Ledger().Lacks(h.Ledger.Position())
}

func (m *manuscript) sendArchive(a manuscriptlog.Archive) {
	m.catchUp.notBefore = m.table.node.Env.Now() + time.Duration(a.Size())*time.Second/archiveRate
	m.owner.Lend(a)
	m.serveArchive()
}

// wantsShortcut counts the new laptops that wait, with those of the last moment.
func (m *manuscript) wantsShortcut(a manuscriptlog.Archive) bool {
	l, now := m.owner.Ledger(), m.table.node.Env.Now()
	if now > m.catchUp.notBefore+host.Tick {
		m.catchUp.newcomers = 0
	}
	waiting := m.owner.Newcomers()
	m.catchUp.newcomers += waiting
	return waiting > 0 && m.catchUp.newcomers >= shortcutCrowd && a.Size() >= shortcutFrom && l.Weight+l.Window.Weight <= shortcutUpTo
}

// makeShortcut holds the server's one slot for this work. If it fails, the laptops get the archive as it is.
func (m *manuscript) makeShortcut(a manuscriptlog.Archive) {
	node, whole := m.table.node, a
	whole.Segments = append(slices.Clip(a.Segments), m.owner.Tail(a.Last()))
	m.catchUp.reading, m.catchUp.newcomers = true, 0
	m.background(func() func() {
		defer node.shortcutting.Store(false)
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
				m.owner.Shortcut, m.catchUp.shortcutEnds = shortcut, node.Env.Now()+shortcutFor
			}
			m.sendArchive(a)
		}
	})
}
