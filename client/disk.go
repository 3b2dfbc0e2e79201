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

	"github.com/stetsync/stet/internal/replica"
)

const (
	// On a shared disk:
	tailBytes   = 16 << 10              // of one manuscript may be only in the journal,
	tailAge     = time.Minute           // for about so long
	pacePerUser = 40 * time.Microsecond // between commits, for each laptop but the first,
	slowestPace = 4 * time.Millisecond  // up to this

	scrubAfter = 20 * time.Second // replaced data leaves the files at the first quiet moment after this

	// Housework holds commits up, so it is done in small steps.
	choreEvery = 50 * time.Millisecond
	choreFolds = 16
	chorePages = 128
)

// A Disk is a directory with one database in it. Open makes one for its laptop alone. A program that acts for many
// people can put several laptops on one, so that they share its files and its syncs.
type Disk struct {
	dbMu           sync.Mutex // guards the next group, and every log
	db             *db        // nil once closed
	laptops        map[string]bool
	pace           time.Duration // see SetPace
	tails          map[*log]bool // those with writes that are only in the journal
	forgotten      int64         // the journal's last id that has been deleted
	scrubAt        time.Duration // or 0
	commits, noted int64         // since the last chore; and the journal's last id then
	chores         *time.Timer
	choresAt       time.Duration // or 0

	mu    sync.Mutex
	queue []job
	wake  chan struct{}
	quit  chan struct{}
}

// A log is one manuscript's writes.
type log struct {
	saved, staged place // after the last commit, and within the one under way
	broken        bool  // a write failed, so only one that replaces everything may follow
	foldAt        time.Duration
	copies        [][]byte // that have not been committed
}

// A job is a write or the removal of a manuscript. With neither, it is only a place in the queue.
type job struct {
	m      *Manuscript
	write  replica.Write
	remove bool
	done   chan error // if somebody waits for it
	active bool       // it is part of the commit under way
}

// OpenDisk opens or creates the database in dir, and locks it. It returns ErrLocked if somebody else has.
func OpenDisk(dir string) (*Disk, error) { return openDisk(dir, "") }

func openDisk(dir, vfs string) (*Disk, error) {
	db, err := openDB(dir, vfs)
	if err != nil {
		return nil, err
	}
	d := &Disk{db: db, laptops: map[string]bool{}, wake: make(chan struct{}, 1), quit: make(chan struct{})}
	d.tails, d.chores = map[*log]bool{}, time.AfterFunc(math.MaxInt64, func() { _ = d.use(d.doChores) })
	go d.run()
	return d, nil
}

// SetPace sets the least time from one commit to the next. An edit may wait that much longer to be acknowledged. The
// default, 0, suits one Disk on a device: no wait for one laptop, and up to 4 ms for many. Many Disks on one device need
// more, or together they ask for more syncs than it can do.
func (d *Disk) SetPace(pace time.Duration) {
	_ = d.use(func(*db) error { d.pace = pace; return nil })
}

// Close releases the disk. Its laptops must have been closed.
func (d *Disk) Close() error {
	return d.use(func(db *db) error {
		if len(d.laptops) > 0 {
			return errors.New("a laptop is still using the disk")
		}
		close(d.quit)
		defer d.chores.Stop()
		if d.db = nil; d.forgotten < db.noted {
			_ = d.tidy(db, slices.Collect(maps.Keys(d.tails)), db.noted) // this and the next only free space
		}
		if d.scrubAt != 0 {
			_, _ = db.scrub(0)
		}
		return db.close()
	})
}

func (d *Disk) use(f func(*db) error) error {
	d.dbMu.Lock()
	defer d.dbMu.Unlock()
	if d.db == nil {
		return ErrClosed
	}
	return f(d.db)
}

func (d *Disk) submit(j job) {
	d.mu.Lock()
	d.queue = append(d.queue, j)
	d.mu.Unlock()
	select {
	case d.wake <- struct{}{}:
	default:
	}
}

// run commits all that has queued up during the commit before.
func (d *Disk) run() {
	var jobs []job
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
		err := d.use(func(db *db) error {
			next += cmp.Or(d.pace, min(time.Duration(len(d.laptops)-1)*pacePerUser, slowestPace))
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
				go j.m.written(j.write.Number, err) // a busy laptop must not hold up the others
			}
		}
		clear(jobs)
		time.Sleep(next - clock())
	}
}

func (d *Disk) commit(db *db, jobs []job) error {
	var writes, sync, frees bool
	for i := range jobs {
		j := &jobs[i]
		if j.m == nil {
			continue
		}
		l := &j.m.log
		if j.write.Copy != nil {
			l.copies = append(l.copies, j.write.Copy)
		}
		l.staged, l.broken = l.saved, l.broken && !j.write.Replace
		if j.active = !l.broken || j.remove; j.active {
			writes, sync, frees = true, sync || j.write.Sync || j.remove, frees || j.write.Replace || j.remove
		}
	}
	if !writes {
		return nil
	}
	kept, room := map[*log][][]byte{}, 0
	if len(d.laptops) > 1 {
		room = tailBytes
	}
	err := db.transact(sync, func() error {
		for i := range jobs {
			if j := &jobs[i]; j.active {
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
		if l := &jobs[i].m.log; err == nil {
			d.save(l)
		} else if l.broken = true; kept[l] != nil {
			l.copies = kept[l]
		}
	}
	if d.commits++; err == nil && frees {
		d.scrubSoon()
	}
	if d.forgotten < db.noted {
		d.choresIn(choreEvery)
	}
	return err
}

// save notes that what was staged for a log has been committed.
func (d *Disk) save(l *log) {
	switch {
	case l.staged.tail == nil:
		delete(d.tails, l)
	case l.saved.tail == nil || l.saved.since != l.staged.since:
		d.tails[l], l.foldAt = true, clock()+tailAge/2+rand.N(tailAge)
	}
	l.saved = l.staged
}

// stage does a job within a transaction. It moves the copies that it stores to kept.
func (j *job) stage(db *db, kept map[*log][][]byte, room int) error {
	l, laptop := &j.m.log, j.m.laptop.prefix
	if l.copies != nil {
		kept[l], l.copies = l.copies, nil
		for _, c := range kept[l] {
			if err := db.keep(laptop, j.m.name, c); err != nil {
				return err
			}
		}
	}
	if j.remove {
		l.staged.tail = nil
		return errors.Join(db.remove(l.staged), imageTable{db, laptop, j.m.name}.removeAll())
	}
	return db.append(laptop, j.m.name, &l.staged, &j.write, room)
}

func (d *Disk) scrubSoon() {
	if d.scrubAt == 0 {
		d.scrubAt = clock() + scrubAfter
		d.choresIn(scrubAfter)
	}
}

func (d *Disk) choresIn(wait time.Duration) {
	if at := clock() + wait; d.choresAt == 0 || at < d.choresAt {
		d.choresAt = at
		d.chores.Reset(wait)
	}
}

// doChores takes the next small step towards an empty journal and no free pages.
func (d *Disk) doChores(db *db) (err error) {
	now := clock()
	var due []*log
	unneeded := min(db.noted, d.forgotten+2*(db.noted-d.noted)+chorePages) // so the journal goes about as fast as it comes
	for l := range d.tails {
		if l.foldAt <= now && len(due) < choreFolds {
			due = append(due, l)
		} else {
			unneeded = min(unneeded, l.saved.since-1)
		}
	}
	if len(due) > 0 || unneeded > d.forgotten {
		err = d.tidy(db, due, unneeded)
	}
	// A busy disk soon uses its free pages again.
	if err == nil && d.scrubAt != 0 && d.scrubAt <= now && (d.commits == 0 && len(d.tails) == 0 || db.wasteful()) {
		var done bool
		if done, err = db.scrub(chorePages); done {
			d.scrubAt = 0
		}
	}
	switch d.commits, d.noted, d.choresAt = 0, db.noted, 0; {
	case err != nil:
		d.choresIn(scrubAfter)
	case d.forgotten < db.noted:
		d.choresIn(choreEvery)
	case d.scrubAt != 0:
		d.choresIn(max(choreEvery, d.scrubAt-now))
	}
	return err
}

// tidy folds some tails, and deletes the journal up to an id.
func (d *Disk) tidy(db *db, logs []*log, unneeded int64) error {
	err := db.transact(false, func() error {
		for _, l := range logs {
			l.staged = l.saved
			if err := db.fold(&l.staged); err != nil {
				return err
			}
		}
		return db.forget(unneeded)
	})
	if err != nil {
		return err
	}
	for _, l := range logs {
		d.save(l)
	}
	if unneeded > d.forgotten {
		d.forgotten = unneeded
		d.scrubSoon()
	}
	return nil
}

// adopt folds the tails that a laptop left when it was closed, so that it can be read again.
func (d *Disk) adopt(db *db, ids map[string]int64) error {
	var logs []*log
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
	return d.tidy(db, logs, 0)
}
