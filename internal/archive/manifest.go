package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"strconv"
	"time"

	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/wire"
)

// A place is one partition's part of a generation.
type place struct {
	generation Generation
	partition  int
}

const (
	passFormat = "%012d"
	draftName  = "draft"
)

func (p place) manifests() string { return fmt.Sprintf("%v/%d/manifests/", p.generation, p.partition) }
func (p place) copies() string    { return fmt.Sprintf("%v/%d/copies/", p.generation, p.partition) }
func (p place) packs() string     { return fmt.Sprintf("%v/%d/packs/", p.generation, p.partition) }

func (p place) manifestName(pass uint64) string { return p.manifests() + fmt.Sprintf(passFormat, pass) }

// twins returns the names of a pass's manifest and of its copy. Without either, a partition's packs do not even say whose they are.
func (p place) twins(pass uint64) []string {
	return []string{p.manifestName(pass), p.copies() + fmt.Sprintf(passFormat, pass)}
}

// highestPass returns the number of the highest manifest or copy, or 0.
func (p place) highestPass(ctx context.Context, objects Objects) (uint64, error) {
	names, err := objects.List(ctx, p.manifests())
	if err != nil {
		return 0, err
	}
	copies, err := objects.List(ctx, p.copies())
	return max(highestIn(names), highestIn(copies)), err
}

func highestIn(manifests []string) (highest uint64) {
	for _, name := range manifests {
		if pass, err := strconv.ParseUint(name, 10, 64); err == nil {
			highest = max(highest, pass)
		}
	}
	return highest
}

// A manifest describes a partition after one pass: all that a restore needs, and all that the next shipper does.
type manifest struct {
	place
	pass   uint64    // 1, 2, 3 and so on in each place
	time   time.Time // of its point
	tidied time.Time // when tidying last began

	cursors   []cursor // for the partition's own group, and then for each of the groups that hold files
	logEnd    uint64   // the last record that it has of the partition's log
	lastEntry uint64   // the last of those that may hold an entry; 0 once that has been trimmed

	lockID    string // "" if it is not encrypted
	lockedKey []byte // the indexKey

	// The index lists the packs. Most of it is in chapters, so that a manifest stays small.
	chapters []ref
	settled  int    // so many of the first chapters discard nothing that any pack still holds
	recent   []pack // those in no chapter
}

// A cursor says how far the changes of one of the store's groups have been copied.
type cursor struct {
	since, after uint64        // as in store.ChangeQuery
	seen         store.History // where the group stood when it last answered
}

// group returns the group that one of the cursors is for.
func (p place) group(cursor int) int {
	if cursor == 0 {
		return p.partition
	}
	return p.generation.Partitions + cursor - 1
}

func (m *manifest) encode(key indexKey) []byte {
	w := wire.Writer{wire.Version}
	w.Int(m.generation.Number)
	w.Fixed(m.generation.ID)
	w.Int(m.generation.Partitions)
	w.Int(m.partition)
	w.Uint(m.pass)
	w.Uint(uint64(max(0, m.time.UnixMilli())))
	w.Uint(uint64(max(0, m.tidied.UnixMilli())))
	w.Int(len(m.cursors))
	for _, c := range m.cursors {
		w.Uint(c.since)
		w.Uint(c.after)
		c.seen.Write(&w)
	}
	w.Uint(m.logEnd)
	w.Uint(m.lastEntry)
	w.Text(m.lockID)
	w.Bytes(m.lockedKey)
	w.Int(len(m.chapters))
	for _, chapter := range m.chapters {
		chapter.write(&w)
	}
	w.Int(m.settled)
	w.Bytes(encodeIndex(m.recent, key))
	return w.Sum()
}

// A storedManifest has been read as far as that is possible without a key: it lacks its recent packs.
type storedManifest struct {
	manifest
	index []byte
	bytes []byte // the whole object
}

func decodeManifest(data []byte) (m storedManifest, _ error) {
	checked := wire.Checked(data)
	r := &checked
	if r.Err != nil {
		return m, r.Err
	}
	if err := r.Version(); err != nil {
		return m, err
	}
	readTime := func() time.Time { return time.UnixMilli(int64(r.Upto(1 << 50))).UTC() }
	m.place = place{Generation{r.Int(), r.Fixed(), r.Int()}, r.Int()}
	m.pass, m.time, m.tidied = r.Uint(), readTime(), readTime()
	m.cursors = wire.List(r, func() cursor { return cursor{r.Uint(), r.Uint(), store.ReadHistory(r)} })
	m.logEnd, m.lastEntry = r.Uint(), r.Uint()
	m.lockID, m.lockedKey = r.Text(), r.Bytes()
	m.chapters = wire.List(r, func() ref { return readRef(r) })
	m.settled, m.index, m.bytes = r.Int(), r.Bytes(), data
	r.Require(len(m.cursors) == 1+m.generation.Partitions && m.settled <= len(m.chapters))
	return m, r.Done()
}

// open returns the whole manifest.
func (m storedManifest) open(key indexKey) (_ manifest, err error) {
	if m.recent, err = decodeIndex(m.index, key); err != nil {
		return manifest{}, unreadable(m.manifestName(m.pass), err)
	}
	return m.manifest, nil
}

// readManifest returns the highest manifest, whose pass is 0 if there is none.
func (p place) readManifest(ctx context.Context, objects Objects) (storedManifest, error) {
	for tried := uint64(0); ; {
		pass, err := p.highestPass(ctx, objects)
		if err != nil || pass == 0 && tried == 0 {
			return storedManifest{}, err
		} else if pass <= tried {
			return storedManifest{}, missing(p.manifestName(tried))
		}
		m, err := p.readEither(ctx, objects, pass)
		if tried = pass; err != nil || m.pass > 0 { // or else the next may have just replaced it
			return m, err
		}
	}
}

// readEither returns a pass's manifest or its copy, whichever is sound. Its pass is 0 if neither is there.
func (p place) readEither(ctx context.Context, objects Objects, pass uint64) (_ storedManifest, damage error) {
	for _, name := range p.twins(pass) {
		data, err := objects.Get(ctx, name)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return storedManifest{}, err
		}
		m, err := decodeManifest(data)
		if err == nil && m.place == p && m.pass == pass {
			return m, nil
		}
		damage = cmp.Or(damage, unreadable(name, err))
	}
	return storedManifest{}, damage
}

// requireManifest is readManifest for a generation that may be known to be whole, and must then have one.
func (p place) requireManifest(ctx context.Context, objects Objects, isWhole bool) (storedManifest, error) {
	m, err := p.readManifest(ctx, objects)
	for tries := 1; err == nil && m.pass == 0 && isWhole; tries++ {
		if tries == 3 { // listing a directory is not atomic, and can miss both a manifest and the one that replaces it
			return m, missing("the manifest in " + p.manifests())
		}
		m, err = p.readManifest(ctx, objects)
	}
	return m, err
}

// A Head is what anybody can read of a partition's highest manifest.
type Head struct {
	Pass    uint64 // 0 if there has been none
	Time    time.Time
	History store.History // a store that includes it has all that the manifest has
}

// ReadHead returns the head of one partition of a generation. The zero Generation has none.
func ReadHead(ctx context.Context, objects Objects, g Generation, partition int) (Head, error) {
	if g == (Generation{}) {
		return Head{}, nil
	}
	p := place{g, partition}
	m, err := p.readManifest(ctx, objects)
	if err == nil && m.pass == 0 {
		var l listing
		if l, err = listGenerations(ctx, objects); err == nil {
			m, err = p.requireManifest(ctx, objects, l.whole[g])
		}
	}
	head := Head{m.pass, m.time, store.History{}}
	for _, c := range m.cursors {
		head.History = merged(head.History, c.seen)
	}
	if err == nil && partition == 0 {
		var answer store.History
		answer, err = readAnswer(ctx, objects, g)
		head.History = merged(head.History, answer)
	}
	return head, err
}

// merged returns the least history that includes two others. It changes neither.
func merged(a, b store.History) store.History {
	if a.Includes(b) {
		return a
	}
	both := maps.Clone(b)
	for epoch, index := range a {
		both[epoch] = max(both[epoch], index)
	}
	return both
}
