package client

import (
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"time"

	"github.com/ncruces/go-sqlite3"

	"github.com/stetsync/stet/protocol"
)

// ErrLocked means that another process, or another part of this one, has the directory open.
var ErrLocked = errors.New("the laptop's data is in use")

// A write's row is its manuscript's id and its place in that manuscript's log, so each log is one range of keys.
// A manuscript without a name has been set aside by Recover.
const schema = `
	CREATE TABLE IF NOT EXISTS manuscripts (id INTEGER PRIMARY KEY, laptop TEXT NOT NULL, name TEXT, UNIQUE (laptop, name));
	CREATE TABLE IF NOT EXISTS writes (row INTEGER PRIMARY KEY, data BLOB NOT NULL);
	CREATE TABLE IF NOT EXISTS copies (id INTEGER PRIMARY KEY, laptop TEXT NOT NULL, name TEXT NOT NULL, time INTEGER NOT NULL, delta BLOB NOT NULL);
	PRAGMA user_version = 1;`

// Small pages keep a keystroke's commit small. The exclusive lock is held until Close.
const settings = `
	PRAGMA locking_mode = EXCLUSIVE; PRAGMA page_size = 1024; PRAGMA auto_vacuum = INCREMENTAL; PRAGMA journal_mode = WAL;
	PRAGMA synchronous = FULL; PRAGMA fullfsync = ON; PRAGMA secure_delete = FAST; PRAGMA temp_store = MEMORY;`

const placeBits = 32

// db is the SQLite database. It is not safe for concurrent use.
type db struct {
	conn                  *sqlite3.Conn
	begin, commit, insert *sqlite3.Stmt
	syncs                 bool // whether a commit does
	failed                bool // the last commit did, so unsynced ones before it may never reach the disk
}

// openDB opens the database in dir through the named SQLite file system; "" is the operating system's.
func openDB(dir, vfs string) (_ *db, err error) {
	if dir, err = filepath.Abs(dir); err != nil {
		return nil, err
	}
	if err := makeDir(dir); err != nil {
		return nil, err
	}
	name := url.URL{Scheme: "file", OmitHost: true, Path: filepath.ToSlash(filepath.Join(dir, "stet.db"))}
	if vfs != "" {
		name.RawQuery = "vfs=" + vfs
	}
	d := &db{syncs: true}
	if d.conn, err = sqlite3.Open(name.String()); err == nil {
		if err = d.prepare(); err != nil {
			d.close()
		}
	}
	if errors.Is(err, sqlite3.BUSY) {
		err = ErrLocked
	}
	if err != nil {
		return nil, fmt.Errorf("opening %s: %w", dir, err)
	}
	return d, nil
}

// makeDir makes a directory and its parents so that they survive a loss of power.
func makeDir(dir string) error {
	if _, err := os.Stat(dir); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	if err := makeDir(filepath.Dir(dir)); err != nil {
		return err
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	parent, err := os.Open(filepath.Dir(dir))
	if err != nil {
		return err
	}
	_ = parent.Sync() // some systems neither need nor allow it
	return parent.Close()
}

func (d *db) prepare() (err error) {
	if err := d.conn.Exec(settings); err != nil {
		return err
	}
	var version int
	if err := d.query(func(s *sqlite3.Stmt) { version = s.ColumnInt(0) }, `PRAGMA user_version`); err != nil {
		return err
	}
	switch version {
	case 0:
		err = d.conn.Exec(`BEGIN;` + schema + `COMMIT`)
	case 1:
	default:
		err = errors.New("it was written by a newer version of Stet")
	}
	for sql, s := range map[string]**sqlite3.Stmt{`BEGIN`: &d.begin, `COMMIT`: &d.commit, `INSERT INTO writes VALUES (?, ?)`: &d.insert} {
		if err == nil {
			*s, _, err = d.conn.Prepare(sql)
		}
	}
	return err
}

// size fits the cache and the write-ahead log to the number of laptops that share them.
func (d *db) size(laptops int) error {
	pages := min(64*laptops, 4096)
	return d.conn.Exec(fmt.Sprintf(`PRAGMA cache_size = %d; PRAGMA wal_autocheckpoint = %d; PRAGMA journal_size_limit = %d`, pages, 2*pages, 4096*pages))
}

func (d *db) close() error {
	return errors.Join(d.begin.Close(), d.commit.Close(), d.insert.Close(), d.conn.Close())
}

// query runs a statement, and calls row, which may be nil, at each row of its result.
func (d *db) query(row func(*sqlite3.Stmt), sql string, args ...any) error {
	s, _, err := d.conn.Prepare(sql)
	if err != nil {
		return err
	}
	defer s.Close()
	for i, arg := range args {
		switch v := arg.(type) {
		case int64:
			err = s.BindInt64(i+1, v)
		case string:
			err = s.BindText(i+1, v)
		case []byte:
			err = s.BindBlob(i+1, v)
		}
		if err != nil {
			return err
		}
	}
	for s.Step() {
		if row != nil {
			row(s)
		}
	}
	return s.Err()
}

// transact runs f and commits what it did, or else none of it.
func (d *db) transact(sync bool, f func() error) (err error) {
	defer func() {
		if d.failed = err != nil; d.failed && !d.conn.GetAutocommit() {
			_ = d.conn.Exec(`ROLLBACK`) // it writes nothing
		}
	}()
	if d.failed {
		// After a failed sync the system may call pages clean that it never wrote. Write them again, elsewhere.
		if err := d.checkpoint(); err != nil {
			return err
		}
	}
	if sync != d.syncs {
		pragma := `PRAGMA synchronous = NORMAL`
		if sync {
			pragma = `PRAGMA synchronous = FULL`
		}
		if err := d.conn.Exec(pragma); err != nil {
			return err
		}
		d.syncs = sync
	}
	if err := d.begin.Exec(); err != nil {
		return err
	}
	if err := f(); err != nil {
		return err
	}
	return d.commit.Exec()
}

func (d *db) checkpoint() error {
	_, _, err := d.conn.WALCheckpoint("main", sqlite3.CHECKPOINT_TRUNCATE)
	return err
}

// scrub gives free pages back to the system and empties the write-ahead log, so that what was replaced is gone.
func (d *db) scrub() error {
	err := d.transact(false, func() error { return d.conn.Exec(`PRAGMA incremental_vacuum`) })
	if err == nil {
		err = d.checkpoint()
	}
	d.failed = err != nil
	return err
}

// A place is where a manuscript's log stands. The zero place is that of one that has never been written.
type place struct{ id, next int64 }

func (p place) first() int64 { return p.id << placeBits }
func (p place) last() int64  { return (p.id+1)<<placeBits - 1 }

// list returns the ids of a laptop's manuscripts.
func (d *db) list(laptop string) (map[string]int64, error) {
	ids := map[string]int64{}
	return ids, d.query(func(s *sqlite3.Stmt) { ids[s.ColumnText(0)] = s.ColumnInt64(1) },
		`SELECT name, id FROM manuscripts WHERE laptop = ? AND name NOT NULL`, laptop)
}

// read returns a manuscript's writes: with an error, those before the damage.
func (d *db) read(id int64) (writes [][]byte, err error) {
	p, gap := place{id: id}, false
	err = d.query(func(s *sqlite3.Stmt) {
		if gap = gap || s.ColumnInt64(0) != p.first()+int64(len(writes)); !gap {
			writes = append(writes, s.ColumnBlob(1, nil))
		}
	}, `SELECT row, data FROM writes WHERE row BETWEEN ? AND ?`, p.first(), p.last())
	if err == nil && (gap || len(writes) == 0) {
		err = errors.New("a write is missing")
	}
	if err != nil {
		err = fmt.Errorf("%w: %w", protocol.ErrDamagedDisk, err)
	}
	return writes, err
}

// append adds a write to a manuscript's log, within a transaction.
func (d *db) append(laptop, name string, p *place, w *protocol.Write) (err error) {
	switch {
	case p.id == 0:
		// The name is taken only if Recover is replacing a damaged copy, which is kept.
		if err := d.query(nil, `UPDATE manuscripts SET name = NULL WHERE laptop = ? AND name = ?`, laptop, name); err != nil {
			return err
		}
		err = d.query(nil, `INSERT INTO manuscripts (laptop, name) VALUES (?, ?)`, laptop, name)
		p.id = d.conn.LastInsertRowID()
	case w.Replace:
		err, p.next = d.clear(*p), 0
	}
	if err != nil {
		return err
	}
	if err := errors.Join(d.insert.BindInt64(1, p.first()+p.next), d.insert.BindBlob(2, w.Data)); err != nil {
		return err
	}
	p.next++
	return errors.Join(d.insert.Exec(), d.insert.ClearBindings())
}

func (d *db) clear(p place) error {
	return d.query(nil, `DELETE FROM writes WHERE row BETWEEN ? AND ?`, p.first(), p.last())
}

// remove deletes a manuscript, within a transaction.
func (d *db) remove(p place) error {
	if err := d.clear(p); err != nil {
		return err
	}
	return d.query(nil, `DELETE FROM manuscripts WHERE id = ?`, p.id)
}

// keep stores a salvage's copy, within a transaction.
func (d *db) keep(laptop, name string, delta []byte) error {
	return d.query(nil, `INSERT INTO copies (laptop, name, time, delta) VALUES (?, ?, ?, ?)`, laptop, name, time.Now().Unix(), delta)
}

func (d *db) copies(laptop string) (copies []Copy, err error) {
	var bad error
	err = d.query(func(s *sqlite3.Stmt) {
		c := Copy{ID: s.ColumnInt64(0), Manuscript: s.ColumnText(1), Time: time.Unix(s.ColumnInt64(2), 0)}
		bad = errors.Join(bad, c.Delta.UnmarshalJSON(s.ColumnBlob(3, nil)))
		copies = append(copies, c)
	}, `SELECT id, name, time, delta FROM copies WHERE laptop = ? ORDER BY id`, laptop)
	return copies, errors.Join(err, bad)
}

func (d *db) deleteCopy(laptop string, id int64) error {
	return d.transact(true, func() error { return d.query(nil, `DELETE FROM copies WHERE laptop = ? AND id = ?`, laptop, id) })
}
