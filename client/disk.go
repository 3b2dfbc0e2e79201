package client

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/stetsync/stet/internal/batching"
	"github.com/stetsync/stet/internal/replica"
)

// A laptop that is alone on its disk puts each write straight into its manuscript's rows. On a shared disk, small writes
// go to one journal first (see schema in db.go). A manuscript's writes that are only there are its tail. Maintenance
// later folds the tail into the manuscript's rows, trims the journal, and scrubs the free pages from the file.
const (
	tailBytes = 16 << 10    // a tail is folded when it grows this long,
	tailAge   = time.Minute // or about this old

	pacePerUser = 40 * time.Microsecond // between commits, for each laptop but the first,
	slowestPace = 4 * time.Millisecond  // up to this,
	fullJobs    = 10_000                // once it has so many jobs in a second

	scrubAfter = 20 * time.Second // replaced data leaves the files at the first quiet moment after this

	// Maintenance holds commits up, so it is done in small steps.
	maintainEvery = 50 * time.Millisecond
	foldsPerStep  = 16
	pagesPerStep  = 128
)

// A Disk is a directory with one database in it. [Open] makes one for its laptop alone. A program that acts for many
// people can put several laptops on one, with [OpenDisk] and [Disk.Open], so that they share its files and its syncs.
type Disk struct {
	dbMu    sync.Mutex      // guards the fields down to mu, and every manuscriptLog
	db      *db             // nil once closed
	laptops map[string]bool // the prefixes of those that are open
	pace    time.Duration   // see SetPace

	tails     map[*manuscriptLog]bool // the logs that have a tail
	trimmedID int64                   // the journal is deleted up to here; every tail lies beyond it
	scrubAt   time.Duration           // when a scrub is due, or 0 if none is

	maintenance         *time.Timer
	maintenanceAt       time.Duration // when the timer fires, or 0 if it is not set
	commits             int64         // since the last step of maintenance
	journalIDAtLastStep int64

	mu    sync.Mutex // guards queue
	queue []job
	wake  chan struct{} // tells run that the queue has jobs
	quit  chan struct{}
}

// A manuscriptLog is the Disk's record of one manuscript's local log.
type manuscriptLog struct {
	saved  logEnd        // after the last commit
	staged logEnd        // within the commit under way
	broken bool          // a write failed, so only one that replaces everything may follow
	foldAt time.Duration // when its tail is due to be folded
	copies [][]byte      // fallbacks' copies that have not been committed
	placed []string      // likewise, the images that its edits have put in the text
}

// A job is a write or the removal of a manuscript. One with no manuscript only waits for the jobs before it, or
// only stores leave records.
type job struct {
	m      *Manuscript
	write  replica.Write
	placed []string // the images that the write's edits have put in the text
	remove bool
	done   chan error // if somebody waits for it
	active bool       // it is part of the commit under way

	leaveRecords []byte // if not nil, they replace those of the laptop with this prefix
	prefix       string
}

// OpenDisk opens or creates the database in dir, and locks it. It returns ErrLocked if somebody else has.
func OpenDisk(dir string) (*Disk, error) { return openDisk(dir, "") }

func openDisk(dir, vfs string) (*Disk, error) {
	db, err := openDB(dir, vfs)
	if err != nil {
		return nil, err
	}
	d := &Disk{
		db:      db,
		laptops: map[string]bool{},
		tails:   map[*manuscriptLog]bool{},
		wake:    make(chan struct{}, 1),
		quit:    make(chan struct{}),
	}
	d.maintenance = time.AfterFunc(math.MaxInt64, func() { _ = d.use(d.maintain) })
	go d.run()
	return d, nil
}

// SetPace sets the least time from one commit to the next. An edit may wait that much longer to be acknowledged. The
// default, 0, suits one Disk on a device: no wait for one laptop, and up to 4 ms for many that keep it busy. Many Disks on one device need
// more, or together they ask for more syncs than it can do.
func (d *Disk) SetPace(pace time.Duration) {
	_ = d.use(func(*db) error {
		d.pace = pace
		return nil
	})
}

// Close releases the disk. Its laptops must have been closed.
func (d *Disk) Close() error {
	return d.use(func(db *db) error {
		if len(d.laptops) > 0 {
			return errors.New("a laptop is still using the disk")
		}
		close(d.quit)
		defer d.maintenance.Stop()
		d.db = nil
		if d.trimmedID < db.journalID {
			_ = d.foldAndTrim(db, slices.Collect(maps.Keys(d.tails)), db.journalID) // this and the next only free space
		}
		if d.scrubAt != 0 {
			_, _ = db.scrub(0)
		}
		return db.close()
	})
}

// use calls f with the database, which nothing else uses meanwhile.
func (d *Disk) use(f func(*db) error) error {
	d.dbMu.Lock()
	defer d.dbMu.Unlock()
	if d.db == nil {
		return ErrClosed
	}
	return f(d.db)
}

// submit queues a job for the next commit. It never waits.
func (d *Disk) submit(j job) {
	d.mu.Lock()
	d.queue = append(d.queue, j)
	d.mu.Unlock()
	select {
	case d.wake <- struct{}{}:
	default:
	}
}

// drain waits until the jobs that are queued now are done.
func (d *Disk) drain() {
	done := make(chan error, 1)
	d.submit(job{done: done})
	select {
	case <-done:
	case <-d.quit:
	}
}

// run commits all that has queued up during the commit before.
func (d *Disk) run() {
	var jobs []job
	load := batching.Load{Full: fullJobs}
	for {
		select {
		case <-d.quit:
			return
		case <-d.wake:
		}
		d.mu.Lock()
		jobs, d.queue = d.queue, jobs[:0]
		d.mu.Unlock()

		next := clock()
		load.Count(len(jobs))
		err := d.use(func(db *db) error {
			next += cmp.Or(d.pace, load.Wait(next, min(time.Duration(len(d.laptops)-1)*pacePerUser, slowestPace)))
			return d.commit(db, jobs)
		})
		if err != nil {
			err = fmt.Errorf("%w: %w", ErrDisk, err)
		}
		for _, j := range jobs {
			switch {
			case j.done != nil:
				j.done <- err
			case j.active && (j.write.Sync || err != nil):
				go j.m.written(j.write.Number, j.placed != nil, err) // a busy laptop must not hold up the others
			}
		}
		clear(jobs)
		time.Sleep(next - clock())
	}
}

// commit does some jobs in one transaction. It skips the writes of a broken log, since those would leave a gap.
func (d *Disk) commit(db *db, jobs []job) error {
	var writes, sync, frees bool
	for i := range jobs {
		j := &jobs[i]
		if j.leaveRecords != nil {
			writes, frees = true, true
		}
		if j.m == nil {
			continue
		}
		l := j.m.log
		if j.write.Copy != nil {
			l.copies = append(l.copies, j.write.Copy)
		}
		l.placed = append(l.placed, j.placed...)
		l.staged = l.saved
		l.broken = l.broken && !j.write.Replace
		j.active = !l.broken || j.remove
		if j.active {
			j.placed = l.placed
			writes = true
			sync = sync || j.write.Sync || j.remove
			frees = frees || j.write.Replace || j.remove
		}
	}
	if !writes {
		return nil
	}
	kept := map[*manuscriptLog][][]byte{}
	room := 0
	if len(d.laptops) > 1 {
		room = tailBytes
	}
	err := db.transact(sync, func() error {
		for i := range jobs {
			j := &jobs[i]
			if j.leaveRecords != nil {
				if err := db.keepLeaveRecords(j.prefix, j.leaveRecords); err != nil {
					return err
				}
			}
			if j.active {
				if err := j.stage(db, kept, room); err != nil {
					return err
				}
			}
		}
		return nil
	})
	for i := range jobs {
		if !jobs[i].active {
			continue
		}
		l := jobs[i].m.log
		if err == nil {
			d.save(l)
			l.placed = nil
			continue
		}
		l.broken = true
		if kept[l] != nil {
			l.copies = kept[l] // they were rolled back, so the next write stores them
		}
	}
	d.commits++
	if err == nil && frees {
		d.scrubSoon()
	}
	if d.trimmedID < db.journalID {
		d.maintainIn(maintainEvery)
	}
	return err
}

// save notes that what was staged for a log has been committed.
func (d *Disk) save(l *manuscriptLog) {
	switch {
	case l.staged.tail == nil:
		delete(d.tails, l)
	case l.saved.tail == nil || l.saved.since != l.staged.since:
		d.tails[l] = true
		l.foldAt = clock() + tailAge/2 + rand.N(tailAge)
	}
	l.saved = l.staged
}

// stage does a job within a transaction. It moves the copies that it stores to kept.
func (j *job) stage(db *db, kept map[*manuscriptLog][][]byte, room int) error {
	l, laptop := j.m.log, j.m.laptop.prefix
	if l.copies != nil {
		kept[l] = l.copies
		l.copies = nil
		for _, c := range kept[l] {
			if err := db.keepCopy(laptop, j.m.name, c); err != nil {
				return err
			}
		}
	}
	if j.remove {
		gone := l.staged
		l.staged = logEnd{}
		return errors.Join(db.remove(gone), imageTable{db, laptop, j.m.name}.removeAll())
	}
	if err := (imageTable{db, laptop, j.m.name}).markShown(j.placed, unsentNeeded); err != nil {
		return err
	}
	return db.append(laptop, j.m.name, &l.staged, &j.write, room)
}

func (d *Disk) scrubSoon() {
	if d.scrubAt == 0 {
		d.scrubAt = clock() + scrubAfter
		d.maintainIn(scrubAfter)
	}
}

func (d *Disk) maintainIn(wait time.Duration) {
	if at := clock() + wait; d.maintenanceAt == 0 || at < d.maintenanceAt {
		d.maintenanceAt = at
		d.maintenance.Reset(wait)
	}
}

// maintain takes the next small step towards an empty journal and no free pages.
func (d *Disk) maintain(db *db) (err error) {
	now := clock()
	var due []*manuscriptLog
	// A step trims at most twice what has been added since the last, and a little more. So it is short, and still keeps up.
	added := db.journalID - d.journalIDAtLastStep
	unneeded := min(db.journalID, d.trimmedID+2*added+pagesPerStep)
	for l := range d.tails {
		if l.foldAt <= now && len(due) < foldsPerStep {
			due = append(due, l)
		} else {
			unneeded = min(unneeded, l.saved.since-1)
		}
	}
	if len(due) > 0 || unneeded > d.trimmedID {
		err = d.foldAndTrim(db, due, unneeded)
	}
	// A busy disk soon uses its free pages again, so it is scrubbed only if it has very many.
	scrubDue := d.scrubAt != 0 && d.scrubAt <= now
	quiet := d.commits == 0 && len(d.tails) == 0
	if err == nil && scrubDue && (quiet || db.wasteful()) {
		var done bool
		done, err = db.scrub(pagesPerStep)
		if done {
			d.scrubAt = 0
		}
	}
	d.commits = 0
	d.journalIDAtLastStep = db.journalID
	d.maintenanceAt = 0
	switch {
	case err != nil:
		d.maintainIn(scrubAfter)
	case d.trimmedID < db.journalID:
		d.maintainIn(maintainEvery)
	case d.scrubAt != 0:
		d.maintainIn(max(maintainEvery, d.scrubAt-now))
	}
	return err
}

// foldAndTrim folds some tails, and deletes the journal up to an id.
func (d *Disk) foldAndTrim(db *db, logs []*manuscriptLog, unneeded int64) error {
	err := db.transact(false, func() error {
		for _, l := range logs {
			l.staged = l.saved
			if err := db.fold(&l.staged); err != nil {
				return err
			}
		}
		return db.trimJournal(unneeded)
	})
	if err != nil {
		return err
	}
	for _, l := range logs {
		d.save(l)
	}
	if unneeded > d.trimmedID {
		d.trimmedID = unneeded
		d.scrubSoon()
	}
	return nil
}

// foldTailsOf folds the tails that a laptop left when it was closed, so that it can be read again.
func (d *Disk) foldTailsOf(db *db, ids map[string]int64) error {
	var logs []*manuscriptLog
	for _, id := range ids {
		for l := range d.tails {
			if l.saved.id() == id {
				logs = append(logs, l)
			}
		}
	}
	if logs == nil {
		return nil
	}
	return d.foldAndTrim(db, logs, 0)
}
