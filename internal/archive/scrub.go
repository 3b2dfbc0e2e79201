package archive

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"
)

// An object that has rotted would be found only by the restore that needs it. So tidying reads each back once in scrubEvery, at
// a moment that its hash gives. A successor needs no cursor for that, and no key, since the hash is of the encrypted bytes.
const scrubEvery = 7 * 24 * time.Hour

// A stretch is the moments after one time, up to another.
type stretch struct{ from, to time.Time }

func (s stretch) has(r ref) bool {
	const period = uint64(scrubEvery)
	moment := binary.LittleEndian.Uint64(r.sum[:]) % period
	ago := (uint64(s.to.UnixNano()) + period - moment) % period
	return time.Duration(ago) < s.to.Sub(s.from)
}

// inspect returns an error that names a pack or a chapter, if that is missing, or if its moment has come and it has rotted.
func (t *tidying) inspect(r ref, isStored bool) error {
	name := t.before.packs() + r.String()
	if !isStored {
		return t.noteDamage(missing(name))
	}
	if !t.scrubbing.has(r) {
		return nil
	}
	data, isRead := t.readBack(name)
	if t.s.pace(len(data)); isRead && refOf(r.pass, data) != r {
		return t.noteDamage(unreadable(name, nil))
	}
	return nil
}

// inspectManifest is done each time, since nothing of a partition can be restored without that. If a later one has replaced it,
// all is well.
func (t *tidying) inspectManifest(name string) error {
	data, isRead := t.readBack(name)
	if !isRead {
		return nil
	}
	if m, err := decodeManifest(data); err != nil || !slices.Contains(m.twins(m.pass), name) {
		return t.noteDamage(unreadable(name, nil))
	}
	return nil
}

// readBack keeps a failure for the tidying's report, since erasing must go on.
func (t *tidying) readBack(name string) (_ []byte, isRead bool) {
	data, err := t.s.get(name)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		t.unread = fmt.Errorf("reading %s back: %w", name, err)
	}
	return data, err == nil
}

func (t *tidying) noteDamage(err error) error {
	t.s.objects.damaged.Add(1)
	t.s.host.Log.Error("an object of the archive is being uploaded again", "archive", t.s.cfg.Location, "why", err)
	return err
}
