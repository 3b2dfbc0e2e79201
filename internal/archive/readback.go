package archive

import (
	"cmp"
	"errors"
	"path"
	"slices"
	"time"
)

// An upload that succeeds shows only that some place has taken it. So a pass counts only if that place still has the manifest
// before, and none after. An idle partition looks too.

const readBackWhileIdle = 15 * time.Second

var (
	errVanished    = errors.New("what had been archived has vanished, and is being uploaded again")
	errOtherWriter = errors.New("another store is writing to this archive, perhaps from copies of these disks. " +
		"Keep these disks, and restart the nodes with a new, empty place for --archive")
)

// readBack reports whether the archive has the manifest that was published last.
func (m *mirror) readBack() (isThere bool, _ error) {
	if m.published == nil {
		return true, nil
	}
	names, err := m.s.list(m.manifests())
	if err != nil {
		return false, err
	}
	own := m.pass - 1
	if m.sealing != nil {
		own++
	}
	if highestIn(names) > own {
		return false, errOtherWriter
	}
	m.readBackAt = m.s.env.Now()
	return slices.Contains(names, path.Base(m.manifestName(m.pass-1))), nil
}

func (m *mirror) readBackIfDue() error {
	if m.sealing != nil || m.s.env.Now()-m.readBackAt < readBackWhileIdle {
		return nil
	}
	if isThere, err := m.readBack(); err != nil || isThere {
		return err
	}
	// Release fails if a successor has replaced it. It must wait for a whole generation, but until then nothing is replaced.
	if m.isWhole {
		if err := m.s.call(m.s.points.Release); err != nil {
			m.readBackAt = 0
			return err
		}
	}
	vanished := m.uploadAgain()
	if !errors.Is(vanished, errVanished) {
		return vanished
	}
	return cmp.Or(m.putManifest(m.pass-1, m.published), vanished)
}

// uploadAgain trusts nothing that was uploaded before, and fails with errVanished. An empty draft keeps a successor from trusting it either.
func (m *mirror) uploadAgain() error {
	m.noteVanished()
	m.tidying = nil
	if err := m.startAfresh(); err != nil {
		return err
	}
	m.isRewritten = false
	return cmp.Or(m.saveDraft(), errVanished)
}

// doWithoutManifest is for a new owner that finds none which is sound. It returns an empty one, whose pass follows all that is left.
func (m *mirror) doWithoutManifest() (last storedManifest, _ error) {
	manifests, err := m.s.list(m.manifests())
	packs, err2 := m.s.list(m.packs())
	if err = cmp.Or(err, err2); err != nil {
		return last, err
	}
	for _, name := range slices.Concat(manifests, packs) {
		last.pass = max(last.pass, passIn(name))
	}
	m.noteVanished()
	return last, m.s.call(m.s.points.Release)
}

func (m *mirror) noteVanished() {
	s := m.s
	s.objects.damaged.Add(1)
	s.host.Log.Error(errVanished.Error(), "archive", s.cfg.Location, "partition", m.partition)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.unfinished = errVanished
}
