package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stetsync/stet/internal/store"
)

// A mirror is what a shipper knows of its partition's place in the archive. It outlasts a pass that fails, so that nothing is
// read or uploaded twice.
type mirror struct {
	manifest // the next; with what the packer holds, it has all that its cursors have passed
	s        *shipper
	own      begun
	opened   time.Duration // the generation had been begun by then
	savedAge time.Duration // of the generation, as the setting has it
	key      indexKey
	packer   *packer

	settingEnd store.Pos     // of catalog.ArchiveLog, when the generation was last seen to be the store's
	verified   time.Duration // when that was
	isWhole    bool          // the generation is
	haveBegun  int           // so many of its first partitions are known to have a manifest

	published  []byte        // the last manifest, or nil
	readBackAt time.Duration // when the archive was last asked for that

	sealing       []byte       // the manifest, from when it may be in the partition's log until it has been published
	isUnreleased  bool         // what came before the published one is still held
	draft         atomic.Int32 // one of the states below
	wasChallenged bool         // and the challenge has yet to be deleted

	// See outage.go.
	leftOut  bool   // this pass has done without a group
	needsAll bool   // no pass may
	logKeep  uint64 // the partition's log has been trimmed to this record, and the packer has yet to be told; or 0

	tidying     *tidying // under way, or nil
	isRewritten bool     // by a tidying, since the published manifest
	tidyAt      time.Duration
	scrubbed    time.Time      // objects whose moments came before have been read back
	contents    map[ref][]byte // of chapters, so that tidying need not download them again

	mu      sync.Mutex           // for these, the cursors, logEnd and lastEntry, while logs are being copied
	isDirty bool                 // it has something that the published manifest lacks
	copied  map[store.Log]uint64 // the last record, of logs that have been copied further than the cursors say
}

const (
	draftGone   = iota
	draftStored // perhaps
	draftGoing
)

func (s *shipper) newMirror(own begun) *mirror {
	m := &mirror{s: s, own: own, opened: s.env.Now()}
	if m.place = (place{own.Generation, s.partition}); s.cfg.Lock != nil {
		m.key = own.Key
	}
	return m
}

// openMirror finds out where the last shipper left off.
func (s *shipper) openMirror() (*mirror, error) {
	var standing standing
	var last storedManifest
	err := s.call(func(ctx context.Context) (err error) {
		if standing, err = s.join(ctx); err == nil {
			g := standing.own.Generation
			last, err = place{g, s.partition}.requireManifest(ctx, s.objects, standing.whole[g])
		}
		return err
	})
	if errors.Is(err, errMustChallenge) {
		if err = ChallengeToTakeOver(s.env, s.host.Store, s.cfg, s.call); err == nil {
			return s.openMirror()
		}
	}
	if err != nil && (standing.own == nil || !errors.Is(err, ErrDamaged)) {
		return nil, err
	}
	m := s.newMirror(*standing.own)
	m.settingEnd, m.verified, m.isWhole = standing.end, s.env.Now(), standing.whole[m.generation]
	if sealed, _ := decodeManifest(s.points.Sealed()); err != nil {
		last, err = m.doWithoutManifest()
	} else if sealed.place != m.place {
		err = s.call(s.points.Release) // any seal is for a generation that the store has left
	} else if sealed.pass >= last.pass {
		last, err = sealed, m.putManifest(sealed.pass, sealed.bytes)
	}
	if err != nil {
		return nil, err
	}
	m.isUnreleased, m.published, m.readBackAt = last.bytes != nil, last.bytes, s.env.Now()
	if err := m.resume(last); err != nil {
		return nil, err
	}
	m.tidyAt = s.env.Now() + min(s.tidyEvery(), m.tidied.Add(s.tidyEvery()).Sub(s.env.Wall()))
	if m.tidied.After(s.env.Wall()) { // by a fast clock; each new owner must not begin the wait again
		m.tidyAt = s.env.Now()
	}
	m.scrubbed, m.savedAge = m.tidied, m.own.Age
	return m, nil
}

// resume goes on from the published manifest, or from a draft of the next.
func (m *mirror) resume(from storedManifest) (err error) {
	if from.lockID != "" && m.s.cfg.Lock == nil {
		return errNoLock
	}
	m.pass, m.cursors = from.pass+1, from.cursors
	if err := m.startAfresh(); err != nil {
		return err
	}
	data, err := m.s.get(m.manifests() + draftName)
	if err == nil {
		m.draft.Store(draftStored)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if draft, err := decodeManifest(data); err == nil && draft.place == m.place && draft.pass == m.pass && !m.s.draftIsAhead {
		from = draft
	}
	if from.bytes == nil || from.lockID != m.lockID {
		return nil
	}
	next := m.pass
	m.manifest, err = from.open(m.key)
	isDraft := from.pass == next
	m.pass, m.isDirty, m.needsAll = next, isDraft, isDraft
	return err
}

// startAfresh has the next pass upload everything. The store must still include all that has been read from it.
func (m *mirror) startAfresh() (err error) {
	fresh := manifest{place: m.place, pass: m.pass, tidied: m.s.env.Wall(), cursors: make([]cursor, 1+m.generation.Partitions)}
	for i, c := range m.cursors {
		fresh.cursors[i].seen = c.seen
	}
	if lock := m.s.cfg.Lock; lock != nil {
		fresh.lockID = lock.ID
		if fresh.lockedKey, err = lock.Encrypt(m.key); err != nil {
			return err
		}
	}
	m.manifest, m.isDirty, m.needsAll = fresh, true, true
	m.packer = &packer{s: m.s, place: m.place, pass: m.pass}
	m.copied, m.contents = map[store.Log]uint64{}, map[ref][]byte{}
	return nil
}

// How often a shipper looks whether its generation is still the archive's newest. Each look is a request.
const (
	verifyWhileBusy = 10 * time.Second
	verifyWhileIdle = time.Minute
)

var errSuperseded = fmt.Errorf("%w by a new generation", errOvertaken)

// verify fails if the store has begun another generation, or if the archive is no longer the store's.
func (m *mirror) verify(every time.Duration) error {
	if m.s.setting.isDown() {
		return nil // it writes only to its own generation, and tidies nothing meanwhile
	}
	if end, err := m.s.settingEnd(); err != nil || end == m.settingEnd && m.s.env.Now()-m.verified < every {
		return err
	}
	return m.s.call(func(ctx context.Context) error {
		standing, err := m.s.join(ctx)
		if err != nil {
			return err
		} else if standing.own.Generation != m.generation {
			return errSuperseded
		}
		if m.partition == 0 && m.isWhole && !standing.whole[m.generation] {
			if err := m.s.objects.Put(ctx, m.generation.wholeName(), magic); err != nil {
				return err
			}
		}
		m.settingEnd, m.verified = standing.end, m.s.env.Now()
		return nil
	})
}

// generationAge returns how long ago the generation was begun, at the least. Another node may have dated it, by a clock that is far
// ahead of this one's. So the time for which shippers have known it counts too.
func (m *mirror) generationAge() time.Duration {
	return max(m.s.host.SurelyNow().Sub(m.own.Time), m.knownFor())
}

func (m *mirror) knownFor() time.Duration { return m.own.Age + m.s.env.Now() - m.opened }

// ageSteps is how many times a generation's age is saved on its way to EraseWithin.
const ageSteps = 32

// saveAge lets the first partition's next owner go on with the wait to delete the generations before.
func (m *mirror) saveAge() error {
	age, limit := m.knownFor(), m.s.eraseWithin
	if m.partition != 0 || m.generation.Number == 1 || m.savedAge >= limit || age-m.savedAge < limit/ageSteps || m.s.setting.isDown() {
		return nil
	}
	m.savedAge = age
	return m.s.call(func(ctx context.Context) error {
		return changeSetting(ctx, m.s.host.Store, func(s *setting) {
			if own := s.last(func(b begun) bool { return b.Generation == m.generation }); own != nil {
				own.Age = max(own.Age, age)
			}
		})
	})
}

// checkWhole finds out whether every partition has a manifest by now. The first says so in the archive.
func (m *mirror) checkWhole() error {
	hasOne := make([]bool, m.generation.Partitions-m.haveBegun)
	errNotYet := errors.New("it has none")
	err := m.s.each(len(hasOne), askers, func(i int) error {
		names, err := m.s.list(place{m.generation, m.haveBegun + i}.manifests())
		if hasOne[i] = highestIn(names) > 0; !hasOne[i] {
			return cmp.Or(err, errNotYet)
		}
		return err
	})
	if m.haveBegun += slices.Index(append(hasOne, false), false); err == errNotYet {
		return nil
	} else if err == nil && m.partition == 0 {
		err = m.s.put(m.generation.wholeName(), magic)
	}
	m.isWhole = err == nil
	return err
}

// How many extents a manifest lists itself, and about the most that a chapter does.
const (
	recentExtents  = 512
	chapterExtents = 16 << 10
)

// flush uploads all that the packer holds, and puts it in the index.
func (m *mirror) flush() error {
	packs, err := m.packer.flush()
	if err != nil {
		return err
	}
	m.recent = append(m.recent, packs...)
	held := 0 // those that are being tidied must stay where they are
	if m.tidying != nil {
		held = len(m.tidying.before.recent)
	}
	if countExtents(m.recent[held:]) <= recentExtents {
		return nil
	}
	chapters, err := m.packer.putChapters(m.recent[held:], m.key, m.contents)
	if err == nil {
		m.chapters, m.recent = append(m.chapters, chapters...), slices.Clone(m.recent[:held])
	}
	return err
}

// saveDraft lets a successor go on with a long pass. No restore reads a draft.
func (m *mirror) saveDraft() error {
	if m.isRewritten { // a tidying's packs may bear an earlier pass, so a successor that missed the draft would delete them
		return nil
	}
	if err := m.flush(); err != nil {
		return err
	}
	for pause := m.s.newPause(); m.draft.Load() == draftGoing; {
		pause()
	}
	m.draft.Store(draftStored)
	return m.s.put(m.manifests()+draftName, m.encode(m.key))
}

// publish ends a pass. If it fails, it is repeated before anything else is done.
func (m *mirror) publish() error {
	if err := m.s.call(func(ctx context.Context) error { return m.s.points.Seal(ctx, m.sealing) }); err != nil {
		return err
	}
	var isSamePlace bool
	err := m.s.each(2, 2, func(i int) (err error) {
		if i == 0 {
			return m.putManifest(m.pass, m.sealing)
		}
		isSamePlace, err = m.readBack()
		return err
	})
	if err != nil {
		return err
	}
	m.pass++
	m.packer.pass, m.published, m.sealing = m.pass, m.sealing, nil
	m.isDirty, m.isRewritten, m.isUnreleased = m.packer.holdsAny(), false, true // see keepUpWithLog
	if !isSamePlace {
		return m.uploadAgain()
	}
	if m.draft.CompareAndSwap(draftStored, draftGoing) { // a versioned bucket takes two requests for each time that it was saved
		m.s.deleteLater(m.manifests()+draftName, func(err error) {
			if err != nil {
				m.draft.Store(draftStored)
			} else {
				m.draft.Store(draftGone)
			}
		})
	}
	return nil
}

// putManifest uploads one, and its copy.
func (m *mirror) putManifest(pass uint64, manifest []byte) error {
	names := m.twins(pass)
	return m.s.each(len(names), len(names), func(i int) error { return m.s.put(names[i], manifest) })
}

// release gives up what came before the published manifest. It leaves isUnreleased set while the generation is not whole, since
// a restore would still take the one before, and needs its pins.
func (m *mirror) release() error {
	if !m.isUnreleased {
		return nil
	}
	if !m.isWhole {
		if err := m.checkWhole(); err != nil || !m.isWhole {
			return err
		}
	}
	if err := m.s.call(m.s.points.Release); err != nil {
		return err
	}
	if m.isUnreleased = false; m.pass > 2 {
		for _, name := range m.twins(m.pass - 2) {
			m.s.deleteLater(name, func(error) {}) // so that it cannot stand in for a lost one
		}
	}
	return nil
}
