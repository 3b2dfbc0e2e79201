package client

import (
	"errors"
	"fmt"
	"math"
	"net/url"
	"os"
	"path/filepath"
	"time"

	"github.com/ncruces/go-sqlite3"

	"github.com/stetsync/stet/internal/replica"
	"github.com/stetsync/stet/internal/wire"
)

// ErrLocked means that another process, or another part of this one, has the directory open.
var ErrLocked = errors.New("the laptop's data is in use")

// A row of writes holds one or more of a manuscript's, each after its length. Its key is the manuscript's id and the
// number of the last of them, so each log is one range of keys. A manuscript without a name was set aside by Recover.
//
// The journal is for a shared disk. There a commit has a small write for each of many manuscripts, and putting each
// in its place would cost a page apiece. So they go side by side in the journal, and are folded into writes later.
const schema = `
	CREATE TABLE IF NOT EXISTS manuscripts (id INTEGER PRIMARY KEY AUTOINCREMENT, laptop TEXT NOT NULL, name TEXT, UNIQUE (laptop, name));
	CREATE TABLE IF NOT EXISTS writes (row INTEGER PRIMARY KEY, data BLOB NOT NULL);
	CREATE TABLE IF NOT EXISTS journal (id INTEGER PRIMARY KEY, row INTEGER NOT NULL, data BLOB NOT NULL);
	CREATE TABLE IF NOT EXISTS copies (id INTEGER PRIMARY KEY, laptop TEXT NOT NULL, name TEXT NOT NULL, time INTEGER NOT NULL, delta BLOB NOT NULL);
	CREATE TABLE IF NOT EXISTS images (laptop TEXT, name TEXT, src TEXT, unsent INTEGER, shown INTEGER, data BLOB NOT NULL, UNIQUE (laptop, src, name));`

// After a crash, each manuscript takes from the journal what lies beyond its last row.
const recovery = `
	INSERT INTO writes SELECT row, data FROM journal j
		WHERE row > (SELECT max(row) FROM writes WHERE row BETWEEN j.row >> 32 << 32 AND j.row | 0xffffffff);
	DELETE FROM journal`

// Small pages keep a keystroke's commit small.
const settings = `
	PRAGMA page_size = 1024; PRAGMA auto_vacuum = INCREMENTAL; PRAGMA journal_mode = WAL;
	PRAGMA synchronous = FULL; PRAGMA fullfsync = ON; PRAGMA secure_delete = FAST; PRAGMA temp_store = MEMORY;`

// db is the SQLite database. It is not safe for concurrent use.
type db struct {
	conn                        *sqlite3.Conn
	begin, commit, insert, note *sqlite3.Stmt
	noted                       int64 // the journal's last id
	syncs                       bool  // whether a commit does
	failed                      bool  // the last commit did, so unsynced ones before it may never reach the disk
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
	if err := d.conn.Exec(`PRAGMA locking_mode = EXCLUSIVE`); err != nil { // held until Close
		return err
	}
	version, err := d.number(`PRAGMA user_version`) // before the settings, which write to the file
	switch {
	case err != nil:
	case version == 0:
		err = d.conn.Exec(fmt.Sprintf(`%s BEGIN; %s PRAGMA user_version = %d; COMMIT`, settings, schema, wire.Version))
	case version == wire.Version:
		err = d.conn.Exec(settings)
	default:
		err = wire.CheckVersion(int(version))
	}
	if err != nil {
		return err
	}
	for sql, s := range map[string]**sqlite3.Stmt{
		`BEGIN`: &d.begin, `COMMIT`: &d.commit, `INSERT INTO writes VALUES (?, ?)`: &d.insert, `INSERT INTO journal VALUES (?3, ?1, ?2)`: &d.note,
	} {
		if *s, _, err = d.conn.Prepare(sql); err != nil {
			return err
		}
	}
	if left, err := d.number(`SELECT EXISTS (SELECT 1 FROM journal)`); left == 0 {
		return err
	}
	return d.transact(true, func() error { return d.conn.Exec(recovery) })
}

// size fits the cache and the write-ahead log to the number of laptops that share them. A checkpoint holds up the
// next commit, so the log stays short.
func (d *db) size(laptops int) error {
	frames := min(128*laptops, 1024)
	return d.conn.Exec(fmt.Sprintf(`PRAGMA cache_size = %d; PRAGMA wal_autocheckpoint = %d; PRAGMA journal_size_limit = %d`,
		min(64*laptops, 4096), frames, 2048*frames))
}

func (d *db) close() error {
	return errors.Join(d.begin.Close(), d.commit.Close(), d.insert.Close(), d.note.Close(), d.conn.Close())
}

func (d *db) number(sql string) (n int64, err error) {
	err = d.query(func(s *sqlite3.Stmt) { n = s.ColumnInt64(0) }, sql)
	return n, err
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

// scrub gives so many free pages back to the system, or with 0 all of them. Once there are no more it empties the
// write-ahead log, so that what was replaced is in no file, and reports that it is done.
func (d *db) scrub(pages int) (done bool, err error) {
	if err := d.transact(false, func() error { return d.conn.Exec(fmt.Sprintf(`PRAGMA incremental_vacuum(%d)`, pages)) }); err != nil {
		return false, err
	}
	if free, err := d.number(`PRAGMA freelist_count`); free > 0 || err != nil {
		return false, err
	}
	err = d.checkpoint()
	d.failed = err != nil
	return !d.failed, err
}

// wasteful reports whether much of the file is free.
func (d *db) wasteful() bool {
	free, _ := d.number(`PRAGMA freelist_count`)
	all, _ := d.number(`PRAGMA page_count`)
	return free > 1024+all/3
}

// A place is where a manuscript's log stands. The zero place is that of one that has never been written.
type place struct {
	row   int64  // the manuscript's id, in the high half, and the number of its last write
	tail  []byte // the writes that are only in the journal
	since int64  // the id there of the first of them
}

func (p place) id() int64    { return p.row >> 32 }
func (p place) first() int64 { return p.id() << 32 }
func (p place) last() int64  { return p.row | math.MaxUint32 }

// list returns the ids of a laptop's manuscripts.
func (d *db) list(laptop string) (map[string]int64, error) {
	ids := map[string]int64{}
	return ids, d.query(func(s *sqlite3.Stmt) { ids[s.ColumnText(0)] = s.ColumnInt64(1) },
		`SELECT name, id FROM manuscripts WHERE laptop = ? AND name NOT NULL`, laptop)
}

// read returns a manuscript's writes: with an error, those before the damage.
func (d *db) read(id int64) (writes [][]byte, p place, err error) {
	p.row = id << 32
	gap := false
	err = d.query(func(s *sqlite3.Stmt) {
		var row [][]byte
		for r := (wire.Reader{Rest: s.ColumnBlob(1, nil)}); r.More(); {
			row = append(row, r.Bytes())
		}
		if gap = gap || len(writes) > 0 && s.ColumnInt64(0) != p.row+int64(len(row)); !gap {
			writes, p.row = append(writes, row...), s.ColumnInt64(0)
		}
	}, `SELECT row, data FROM writes WHERE row BETWEEN ? AND ?`, p.first(), p.last())
	if err == nil && (gap || len(writes) == 0) {
		err = errors.New("a write is missing")
	}
	if err != nil {
		err = fmt.Errorf("%w: %w", replica.ErrDamagedDisk, err)
	}
	return writes, p, err
}

// append adds a write to a manuscript's log, within a transaction. It goes in the journal if it leaves the tail
// shorter than room.
func (d *db) append(laptop, name string, p *place, w *replica.Write, room int) (err error) {
	switch {
	case p.row == 0:
		// The name is taken only if Recover is replacing a damaged copy, which is kept.
		if err := d.query(nil, `UPDATE manuscripts SET name = NULL WHERE laptop = ? AND name = ?`, laptop, name); err != nil {
			return err
		}
		err = d.query(nil, `INSERT INTO manuscripts (laptop, name) VALUES (?, ?)`, laptop, name)
		p.row, room = d.conn.LastInsertRowID()<<32, 0
	case w.Replace:
		err, p.tail, room = d.clear(*p), nil, 0
	}
	if err != nil {
		return err
	}
	before := len(p.tail)
	(*wire.Writer)(&p.tail).Bytes(w.Data)
	if p.row++; len(p.tail) >= room || len(w.Data) >= room/8 {
		return d.fold(p)
	}
	if d.noted++; before == 0 {
		p.since = d.noted
	}
	return errors.Join(d.note.BindInt64(3, d.noted), put(d.note, p.row, p.tail[before:]))
}

// fold moves a manuscript's tail to its place, within a transaction.
func (d *db) fold(p *place) error {
	tail := p.tail
	if p.tail = nil; tail == nil {
		return nil
	}
	return put(d.insert, p.row, tail)
}

func put(s *sqlite3.Stmt, row int64, data []byte) error {
	if err := errors.Join(s.BindInt64(1, row), s.BindBlob(2, data)); err != nil {
		return err
	}
	return errors.Join(s.Exec(), s.ClearBindings())
}

// forget deletes the journal up to an id, within a transaction.
func (d *db) forget(last int64) error { return d.query(nil, `DELETE FROM journal WHERE id <= ?`, last) }

func (d *db) clear(p place) error {
	return d.query(nil, `DELETE FROM writes WHERE row BETWEEN ? AND ?`, p.first(), p.last())
}

// remove deletes a manuscript, within a transaction.
func (d *db) remove(p place) error {
	if err := d.clear(p); err != nil {
		return err
	}
	return d.query(nil, `DELETE FROM manuscripts WHERE id = ?`, p.id())
}

// keep stores a fallback's copy, within a transaction.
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
