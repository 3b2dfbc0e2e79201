package client

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/stetsync/stet/protocol"
)

// scrubAfter is how long replaced data may stay in the database's files.
const scrubAfter = 20 * time.Second

// A Disk is a directory with one database in it. Open makes one for its laptop alone. A program that acts for many
// people can put several laptops on one, so that they share its files and its syncs.
type Disk struct {
	dbMu    sync.Mutex // guards the next group, and every log
	db      *db        // nil once closed
	laptops map[string]bool
	scrub   *time.Timer // set while a scrub is due

	mu    sync.Mutex
	queue []job
	wake  chan struct{}
	quit  chan struct{}
}

// A log is one manuscript's writes.
type log struct {
	saved, staged place    // after the last commit, and within the one under way
	broken        bool     // a write failed, so only one that replaces everything may follow
	copies        [][]byte // that have not been committed
}

// A job is a write, the removal of a manuscript, or with no manuscript only a place in the queue.
type job struct {
	m      *Manuscript
	write  protocol.Write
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
	go d.run()
	return d, nil
}

// Close releases the disk. Its laptops must have been closed.
func (d *Disk) Close() error {
	return d.use(func(db *db) error {
		if len(d.laptops) > 0 {
			return errors.New("a laptop is still using the disk")
		}
		close(d.quit)
		if d.db = nil; d.scrub != nil {
			d.scrub.Stop()
			_ = db.scrub() // it only frees space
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

		err := d.use(func(db *db) error { return d.commit(db, jobs) })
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
	kept := map[*log][][]byte{}
	err := db.transact(sync, func() error {
		for i := range jobs {
			if j := &jobs[i]; j.active {
				if err := j.stage(db, kept); err != nil {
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
			l.saved = l.staged
		} else if l.broken = true; kept[l] != nil {
			l.copies = kept[l]
		}
	}
	if err == nil && frees {
		d.scrubSoon()
	}
	return err
}

// stage does a job within a transaction. It moves the copies that it stores to kept.
func (j *job) stage(db *db, kept map[*log][][]byte) error {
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
		return db.remove(l.staged)
	}
	return db.append(laptop, j.m.name, &l.staged, &j.write)
}

func (d *Disk) scrubSoon() {
	if d.scrub != nil {
		return
	}
	d.scrub = time.AfterFunc(scrubAfter, func() {
		_ = d.use(func(db *db) error {
			if d.scrub = nil; db.scrub() != nil {
				d.scrubSoon()
			}
			return nil
		})
	})
}
