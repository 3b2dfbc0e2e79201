package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/recovery"
	"github.com/stetsync/stet/internal/store"
)

// A pass leaves the archive with each manuscript exactly as it was at a backup point in the partition's log. So the cut that the point
// keeps is the archive's newest, and no manuscript need be looked at or pinned by itself. The logs cannot be read at one moment,
// so that rests on the order:
//
//  1. The partition's log. What has been trimmed from it was in the files by then.
//  2. All other logs that have changed. So the files have what the log lacks, and nothing from after the point, which comes next.
//  3. The point.
//  4. The partition's log again, up to the point and no further. If a trim has left a gap, the pass starts over.
//  5. Images, versions and settings again, since an entry before the point may refer to one that step 2 was too early for.
//     If a deletion after the point may have cleared any of those, the pass starts over.
//
// Starting over keeps all that has been copied, so each try has less to do. outage.go has the rule for a group that is down.

var errOvertaken = errors.New("the pass was overtaken")

const (
	pageBytes  = 1 << 20 // of one log are read at a time, and one record more
	copiers    = 8       // logs are read and uploaded at a time, at least; see copiersFor
	askers     = 128     // groups are asked for their changes at a time
	draftEvery = 5       // times Config.Every
)

// catchUp makes one pass. If nothing has changed, it neither logs nor uploads anything.
func (m *mirror) catchUp() error {
	if err := m.verify(verifyWhileIdle); err != nil {
		return err
	}
	if err := m.readBackIfDue(); err != nil {
		return err
	}
	if err := m.saveAge(); err != nil {
		return err
	}
	if m.sealing != nil {
		if err := m.publish(); err != nil {
			return err
		}
	}
	if err := m.release(); err != nil || m.isUnreleased {
		return err
	}
	if err := m.packer.uploadFull(); err != nil { // in an outage, a pass gets no further
		return err
	}
	isTidied := m.tidying != nil && m.tidying.isOver.Load()
	m.leftOut = false
	if _, err := m.copyChanges([]int{0}, beforePoint); err != nil {
		return err
	}
	if _, err := m.copyOtherLogs(beforePoint); err != nil {
		return err
	}
	if err := m.followTrim(); err != nil {
		return err
	}
	if isTidied && !m.leftOut {
		if err := m.finishTidying(); err != nil {
			return err
		} else if m.needsAll { // it has started afresh
			return m.catchUp()
		}
	}
	if err := m.listen(); err != nil {
		return err
	}
	if m.isDirty {
		if err := m.copyToPoint(); err != nil {
			return err
		}
		m.sealing = m.encode(m.key)
		if err := m.publish(); err != nil {
			return err
		}
	}
	if m.leftOut {
		return cmp.Or(m.release(), errGroupDown)
	}
	m.startTidying()
	return m.release()
}

// copyToPoint takes steps 3 to 5, and uploads what is left.
func (m *mirror) copyToPoint() error {
	if err := m.verify(verifyWhileBusy); err != nil {
		return err
	}
	var point store.Pos
	m.time = m.s.env.Wall()
	err := m.s.call(func(ctx context.Context) (err error) {
		point, err = m.s.points.LogPoint(ctx)
		return err
	})
	if err != nil {
		return err
	}
	log := catalog.PartitionLog(m.partition)
	err = m.read(0, log, m.logEnd+1, point.Number+1, func(records []store.Record) error {
		if records[0].Number != m.logEnd+1 {
			return errOvertaken
		}
		return m.add(log, 0, records)
	})
	if err != nil {
		return err
	} else if m.logEnd != point.Number {
		return errOvertaken
	}
	late, err := m.copyOtherLogs(afterPoint)
	if err != nil {
		return err
	}
	if err := m.checkNotErased(late, point); err != nil {
		return err
	}
	return m.flush()
}

// checkNotErased fails if the partition's log erases any of some manuscripts after the point.
func (m *mirror) checkNotErased(manuscripts map[string]bool, point store.Pos) error {
	if len(manuscripts) == 0 {
		return nil
	}
	return m.s.call(func(ctx context.Context) error {
		records, err := m.s.host.Store.Read(ctx, catalog.PartitionLog(m.partition), point.Number+1)
		if err != nil {
			return err
		} else if len(records) > 0 && records[0].Number != point.Number+1 {
			return errOvertaken
		}
		return catalog.EachSection(records, func(_ uint64, n catalog.Section) error {
			if !manuscripts[n.Name] {
				return nil
			}
			return n.Entries.Each(0, func(_ uint64, e *manuscriptlog.Entry) error {
				if e.Kind == manuscriptlog.Erase {
					return errOvertaken
				}
				return nil
			})
		})
	})
}

// copyOtherLogs is copyChanges for the groups that hold all but the partitions' logs. A manuscript's file, its versions and each
// of its images may be in any of those.
func (m *mirror) copyOtherLogs(at stage) (manuscripts map[string]bool, _ error) {
	m.s.poller.refresh(m.s)
	var asking []int
	for i := 1; i < len(m.cursors); i++ {
		if !m.leavesOut(i) {
			asking = append(asking, i)
		}
	}
	return m.copyChanges(asking, at)
}

// A stage says which side of the point changes are copied on. After it, files are left out, so the cursors must not move.
type stage bool

const beforePoint, afterPoint stage = false, true

type change struct {
	store.Change
	cursor int
	isBulk bool // it is part of a first upload
}

// copyChanges copies what has changed in the groups of some cursors, a page of each at a time. After the point, it returns the
// manuscripts whose images or versions it has copied.
func (m *mirror) copyChanges(asking []int, at stage) (manuscripts map[string]bool, _ error) {
	manuscripts = map[string]bool{}
	cursors, drafted := slices.Clone(m.cursors), m.s.env.Now()
	for len(asking) > 0 {
		pages := make([]store.Changes, len(cursors))
		err := m.s.each(len(asking), askers, func(i int) (err error) {
			pages[asking[i]], err = m.ask(asking[i], cursors[asking[i]])
			return err
		})
		if err != nil {
			return nil, err
		}
		changes := m.wanted(pages, at)
		if err := m.s.each(len(changes), copiersFor(changes), func(i int) error { return m.copyLog(changes[i]) }); err != nil {
			return nil, err
		}
		for _, c := range changes {
			if at == afterPoint && c.Kind > store.Setting {
				manuscript, _, _ := strings.Cut(c.Name, "\x00")
				manuscripts[manuscript] = true
			} else if at == beforePoint && m.copied[c.Log] <= c.End {
				delete(m.copied, c.Log)
			}
		}
		for _, i := range asking {
			if cursors[i].after = pages[i].Upto; !pages[i].More {
				cursors[i].since = pages[i].Upto
			}
			if at == beforePoint {
				m.cursors[i].since, m.cursors[i].after = cursors[i].since, cursors[i].after
			}
		}
		asking = slices.DeleteFunc(asking, func(i int) bool { return !pages[i].More })
		if at == beforePoint && m.isDirty && len(asking) > 0 && m.s.env.Now()-drafted >= draftEvery*m.s.cfg.Every {
			if err := m.saveDraft(); err != nil {
				return nil, err
			}
			drafted = m.s.env.Now()
		}
	}
	return manuscripts, nil
}

// copiersFor returns how many of some changes are copied at a time. Each takes a trip to the store, however small it is. So with a fixed
// number, a slow node could not copy a second's changes in a second, and each pass would find more.
func copiersFor(changes []change) int {
	const trips, most, mostBytes = 4, 256, 2 * copiers * pageBytes
	var sizes []int
	for _, c := range changes {
		sizes = append(sizes, min(c.Bytes, pageBytes))
	}
	slices.Sort(sizes)
	n := 0
	for bytes := 0; n < min(len(sizes)/trips, most); n++ {
		if bytes += sizes[len(sizes)-1-n]; bytes > mostBytes { // the largest may all be read at once
			break
		}
	}
	return max(copiers, n)
}

// wanted returns those changes, in a page for each cursor, that are to be copied.
func (m *mirror) wanted(pages []store.Changes, at stage) (changes []change) {
	for i, page := range pages {
		for _, c := range page.Logs {
			switch {
			case c.Kind == store.Partition && c.Log != catalog.PartitionLog(m.partition):
			case c.Kind == store.Setting && !catalog.IsPortable(c.Log) && !recovery.IsCopyOfKey(c.Log):
			case c.Kind == store.Manuscript && at == afterPoint:
			default:
				changes = append(changes, change{c, i, m.cursors[i].since == 0})
			}
		}
	}
	return changes
}

// ask returns the next page of a group's changes. It fails unless the group still has all that has been read from it.
func (m *mirror) ask(i int, from cursor) (store.Changes, error) {
	from.seen = m.cursors[i].seen
	if upto, seen, isKnown := m.s.poller.skip(m.group(i), m.partition, from); isKnown {
		m.cursors[i].seen = seen
		return store.Changes{Upto: upto}, nil
	}
	page, seen, err := m.s.changes(store.ChangeQuery{
		Group: m.group(i), Partition: m.partition, Partitions: m.generation.Partitions, Since: from.since, After: from.after, Seen: from.seen,
	})
	if errors.Is(err, store.ErrConflict) {
		return page, fmt.Errorf("%w: group %d has lost what it had", ErrBehind, m.group(i))
	} else if err == nil {
		m.cursors[i].seen = seen
	}
	return page, err
}

// copyLog copies a log's new records, and notes how far it has been trimmed. If a trim has come since the change was listed, it
// goes on to the log's very end, which has what took the trimmed records' place.
func (m *mirror) copyLog(c change) error {
	if c.isBulk {
		m.s.pace(c.Bytes)
	}
	m.mu.Lock()
	next, keep := max(c.From, m.copied[c.Log]+1), c.First
	if c.Kind == store.Partition {
		next = max(next, m.logEnd+1)
	}
	m.mu.Unlock()
	add := func(records []store.Record) error {
		if c.Kind == store.Partition && keep <= m.logEnd+1 {
			m.logKeep = max(m.logKeep, keep) // see followTrim
			return m.add(c.Log, 0, records)
		} else if c.Kind == store.Partition {
			m.needsAll = true
		}
		return m.add(c.Log, keep, records)
	}
	if next > c.End {
		return add(nil)
	}
	// A log of several pages is packed apart. If its group fails halfway, the pass can then go on without any of it.
	var apart *packer
	var unsent error
	err := m.read(c.cursor, c.Log, next, math.MaxUint64, func(records []store.Record) error {
		if records[0].Number != next {
			keep = records[0].Number
		}
		next = records[len(records)-1].Number + 1
		if c.Kind == store.Partition || apart == nil && sizeOf(records) < pageBytes {
			return add(records)
		}
		apart = cmp.Or(apart, &packer{s: m.s, place: m.place, pass: m.pass})
		unsent = apart.add(extentOf(c.Log, keep, records), records)
		return unsent
	})
	if apart == nil || err != nil && unsent == nil {
		return err
	}
	m.mu.Lock()
	m.isDirty, m.copied[c.Log], m.needsAll = true, next-1, m.needsAll || unsent != nil
	m.mu.Unlock()
	if m.packer.absorb(apart); err != nil {
		return err
	}
	return m.packer.uploadBeyond(queuedBytes)
}

// read is readLog, and notes in a cursor where its group stood.
func (m *mirror) read(cursor int, log store.Log, from, to uint64, take func([]store.Record) error) error {
	var reads store.ReadSet
	call := func(f func(context.Context) error) error { return m.s.callGroup(m.group(cursor), f) }
	err := m.s.readLog(call, &reads, log, from, to, take)
	m.mu.Lock()
	defer m.mu.Unlock()
	m.cursors[cursor].seen = merged(m.cursors[cursor].seen, reads.Seen())
	return err
}

// readLog calls take with each page of the records that a log still has between two numbers, the second left out.
func (s *shipper) readLog(call caller, reads *store.ReadSet, log store.Log, from, to uint64, take func([]store.Record) error) error {
	for more := true; more && from < to; {
		var page []store.Record
		err := call(func(ctx context.Context) (err error) {
			page, err = s.host.Store.ReadPage(reads.Follow(ctx), log, from, pageBytes)
			return err
		})
		if err != nil {
			return fmt.Errorf("reading %v %q: %w", log.Kind, log.Name, err)
		} else if len(page) == 0 || page[0].Number >= to {
			return nil
		}
		from, more = page[len(page)-1].Number+1, sizeOf(page) >= pageBytes
		if err := take(page[:min(from, to)-page[0].Number]); err != nil {
			return err
		}
	}
	return nil
}

// add gives the packer some consecutive records of a log, perhaps none, whose records before keep have been trimmed.
func (m *mirror) add(log store.Log, keep uint64, records []store.Record) error {
	if len(records) == 0 && keep <= 1 {
		return nil
	}
	e := extentOf(log, keep, records)
	m.mu.Lock()
	switch {
	case log.Kind != store.Partition:
		m.isDirty = true
		if len(records) > 0 {
			m.copied[log] = e.to - 1
		}
	case !e.wordless:
		m.isDirty, m.lastEntry = true, e.to-1
	case m.lastEntry > 0 && keep > m.lastEntry: // the archive must learn that the last entries have been trimmed
		m.isDirty, m.lastEntry = true, 0
	}
	if log.Kind == store.Partition && len(records) > 0 {
		m.logEnd = e.to - 1
	}
	m.mu.Unlock()
	return m.packer.add(e, records)
}

func extentOf(log store.Log, keep uint64, records []store.Record) extent {
	e := extent{Log: log, keep: keep, wordless: log.Kind == store.Partition && !catalog.MayHoldEntries(records)}
	if len(records) > 0 {
		e.from, e.to = records[0].Number, records[len(records)-1].Number+1
	}
	return e
}
