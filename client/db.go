package client

import (
	"errors"
	"fmt"
	"io"
	"math"
	"net/url"
	"os"
	"path/filepath"
	"slices"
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

// These are stored in a new file. Small pages keep a keystroke's commit small.
const fileSettings = `PRAGMA page_size = 1024; PRAGMA auto_vacuum = INCREMENTAL; PRAGMA journal_mode = WAL;`

// These write nothing, so that a database can be opened on a full disk.
const settings = `
	PRAGMA synchronous = FULL; PRAGMA fullfsync = ON; PRAGMA secure_delete = FAST; PRAGMA temp_store = MEMORY;`

// maxInline is the most bytes that a value is passed to SQLite with at once. That has only 256 MiB of memory, and panics
// when it runs out. A larger value is written and read in place.
const maxInline = 4 << 20

// db is the SQLite database. It is not safe for concurrent use.
type db struct {
	conn                                 *sqlite3.Conn
	begin, commit, insert, insertJournal *sqlite3.Stmt

	journalID int64 // the last id that the journal has used
	syncs     bool  // commits are set to sync
	failed    bool  // the last commit failed, so unsynced ones before it may never reach the disk
	crashed   bool  // the journal has rows of an earlier run, which the next commit moves to their place
}

// openDB opens the database in dir through the named SQLite file system; "" is the operating system's.
func openDB(dir, vfs string) (_ *db, err error) {
	dir, err = filepath.Abs(dir)
	if err != nil {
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
	d.conn, err = sqlite3.Open(name.String())
	if err == nil {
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
	version, err := d.queryInt(`PRAGMA user_version`) // before the settings, which write to the file
	switch {
	case err != nil:
	case version == 0:
		err = d.conn.Exec(fmt.Sprintf(`%s BEGIN; %s PRAGMA user_version = %d; COMMIT`, fileSettings+settings, schema, wire.Version))
	default:
		if err = wire.CheckVersion(int(version)); err == nil {
			err = d.conn.Exec(settings)
		}
		if err == nil && version < wire.Version {
			// On a full disk this fails, and the edits can still be sent. Each write names its own format too.
			_ = d.conn.Exec(fmt.Sprintf(`PRAGMA user_version = %d`, wire.Version))
		}
	}
	if err != nil {
		return err
	}
	for sql, s := range map[string]**sqlite3.Stmt{
		`BEGIN`: &d.begin, `COMMIT`: &d.commit, `INSERT INTO writes VALUES (?, ?)`: &d.insert, `INSERT INTO journal VALUES (?3, ?1, ?2)`: &d.insertJournal,
	} {
		*s, _, err = d.conn.Prepare(sql)
		if err != nil {
			return err
		}
	}
	left, err := d.queryInt(`SELECT EXISTS (SELECT 1 FROM journal)`)
	if d.crashed = left > 0; d.crashed {
		_ = d.transact(true, func() error { return nil }) // on a full disk, the journal is read where it is
	}
	return err
}

// resize fits the cache and the write-ahead log to the number of laptops that share them. A checkpoint holds up the
// next commit, so the log stays short.
func (d *db) resize(laptops int) error {
	frames := min(128*laptops, 1024)
	return d.conn.Exec(fmt.Sprintf(`PRAGMA cache_size = %d; PRAGMA wal_autocheckpoint = %d; PRAGMA journal_size_limit = %d`,
		min(64*laptops, 4096), frames, 2048*frames))
}

func (d *db) close() error {
	return errors.Join(d.begin.Close(), d.commit.Close(), d.insert.Close(), d.insertJournal.Close(), d.conn.Close())
}

func (d *db) queryInt(sql string) (n int64, err error) {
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
		d.failed = err != nil
		d.crashed = d.crashed && d.failed
		if d.failed && !d.conn.GetAutocommit() {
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
	if d.crashed {
		if err := d.conn.Exec(recovery); err != nil {
			return err
		}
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
	if free, err := d.queryInt(`PRAGMA freelist_count`); free > 0 || err != nil {
		return false, err
	}
	err = d.checkpoint()
	d.failed = err != nil
	return !d.failed, err
}

// wasteful reports whether much of the file is free.
func (d *db) wasteful() bool {
	free, _ := d.queryInt(`PRAGMA freelist_count`)
	all, _ := d.queryInt(`PRAGMA page_count`)
	return free > 1024+all/3
}

// A logEnd is where a manuscript's local log ends. The zero value is for one that has never been written.
type logEnd struct {
	row   int64  // the manuscript's id, in the high half, and the number of its last write
	tail  []byte // the writes that are only in the journal
	since int64  // the id there of the first of them
}

func (p logEnd) id() int64    { return p.row >> 32 }
func (p logEnd) first() int64 { return p.id() << 32 }
func (p logEnd) last() int64  { return p.row | math.MaxUint32 }

// list returns the ids of a laptop's manuscripts.
func (d *db) list(laptop string) (map[string]int64, error) {
	ids := map[string]int64{}
	return ids, d.query(func(s *sqlite3.Stmt) { ids[s.ColumnText(0)] = s.ColumnInt64(1) },
		`SELECT name, id FROM manuscripts WHERE laptop = ? AND name NOT NULL`, laptop)
}

// read returns a manuscript's writes: with an error, those before the damage.
func (d *db) read(id int64) (writes [][]byte, p logEnd, err error) {
	p.row = id << 32
	gap := false
	var unreadable error
	readRow := func(s *sqlite3.Stmt) {
		data, err := d.blob(s, 1, "writes", "data")
		unreadable = errors.Join(unreadable, err)
		var row [][]byte
		for r := (wire.Reader{Rest: data}); r.More(); {
			row = append(row, r.Bytes())
		}
		gap = gap || err != nil || len(writes) > 0 && s.ColumnInt64(0) != p.row+int64(len(row))
		if !gap {
			writes = append(writes, row...)
			p.row = s.ColumnInt64(0)
		}
	}
	err = d.query(readRow, `SELECT row, `+ifInline("data")+` FROM writes WHERE row BETWEEN ? AND ?`, p.first(), p.last())
	if err == nil && d.crashed && len(writes) > 0 {
		err = d.query(readRow, `SELECT row, data FROM journal WHERE row > ? AND row <= ? ORDER BY row`, p.row, p.last())
	}
	if err = errors.Join(err, unreadable); err == nil && (gap || len(writes) == 0) {
		err = errors.New("a write is missing")
	}
	if err != nil && !errors.Is(err, sqlite3.IOERR) { // which may pass
		err = fmt.Errorf("%w: %w", replica.ErrDamagedDisk, err)
	}
	return writes, p, err
}

// append adds a write to a manuscript's log, within a transaction. It goes in the journal if it leaves the tail
// shorter than room.
func (d *db) append(laptop, name string, p *logEnd, w *replica.Write, room int) (err error) {
	switch {
	case p.row == 0:
		// The name is taken only if Recover is replacing a damaged copy, which is kept.
		if err := d.query(nil, `UPDATE manuscripts SET name = NULL WHERE laptop = ? AND name = ?`, laptop, name); err != nil {
			return err
		}
		err = d.query(nil, `INSERT INTO manuscripts (laptop, name) VALUES (?, ?)`, laptop, name)
		p.row = d.conn.LastInsertRowID() << 32
		room = 0
	case w.Replace:
		err = d.clear(*p)
		p.tail = nil
		room = 0
	}
	if err != nil {
		return err
	}
	before := len(p.tail)
	(*wire.Writer)(&p.tail).Bytes(w.Data)
	p.row++
	if len(p.tail) >= room || len(w.Data) >= room/8 {
		return d.fold(p)
	}
	d.journalID++
	if before == 0 {
		p.since = d.journalID
	}
	return errors.Join(d.insertJournal.BindInt64(3, d.journalID), put(d.insertJournal, p.row, p.tail[before:]))
}

// fold moves a manuscript's tail to its place, within a transaction.
func (d *db) fold(p *logEnd) error {
	tail := p.tail
	p.tail = nil
	if tail == nil {
		return nil
	}
	if len(tail) <= maxInline {
		return put(d.insert, p.row, tail)
	}
	if err := d.query(nil, `INSERT INTO writes VALUES (?, zeroblob(?))`, p.row, int64(len(tail))); err != nil {
		return err
	}
	return d.fillBlob("writes", "data", p.row, tail)
}

// fillBlob writes a value over the zeros that a row has for it, within a transaction.
func (d *db) fillBlob(table, column string, row int64, data []byte) error {
	blob, err := d.conn.OpenBlob("main", table, column, row, true)
	if err != nil {
		return err
	}
	for piece := range slices.Chunk(data, maxInline) {
		if _, err = blob.Write(piece); err != nil {
			break
		}
	}
	return errors.Join(err, blob.Close())
}

// ifInline selects a column for blob: its value, or NULL if that is too large.
func ifInline(column string) string {
	return fmt.Sprintf(`iif(length(%[1]s) <= %[2]d, %[1]s, NULL)`, column, maxInline)
}

// blob returns the value that ifInline has selected as the nth of a result, whose first is the row's id.
func (d *db) blob(s *sqlite3.Stmt, n int, table, column string) ([]byte, error) {
	if s.ColumnType(n) != sqlite3.NULL {
		return s.ColumnBlob(n, nil), nil
	}
	blob, err := d.conn.OpenBlob("main", table, column, s.ColumnInt64(0), false)
	if err != nil {
		return nil, err
	}
	data := make([]byte, blob.Size())
	for piece := range slices.Chunk(data, maxInline) {
		if _, err = io.ReadFull(blob, piece); err != nil {
			break
		}
	}
	return data, errors.Join(err, blob.Close())
}

func put(s *sqlite3.Stmt, row int64, data []byte) error {
	if err := errors.Join(s.BindInt64(1, row), s.BindBlob(2, data)); err != nil {
		return err
	}
	return errors.Join(s.Exec(), s.ClearBindings())
}

// trimJournal deletes the journal up to an id, within a transaction.
func (d *db) trimJournal(last int64) error {
	return d.query(nil, `DELETE FROM journal WHERE id <= ?`, last)
}

func (d *db) clear(p logEnd) error {
	return d.query(nil, `DELETE FROM writes WHERE row BETWEEN ? AND ?`, p.first(), p.last())
}

// remove deletes a manuscript, within a transaction.
func (d *db) remove(p logEnd) error {
	if err := d.clear(p); err != nil {
		return err
	}
	return d.query(nil, `DELETE FROM manuscripts WHERE id = ?`, p.id())
}

// keepCopy stores a fallback's copy, within a transaction.
func (d *db) keepCopy(laptop, name string, delta []byte) error {
	err := d.query(nil, `INSERT INTO copies (laptop, name, time, delta) VALUES (?, ?, ?, zeroblob(?))`,
		laptop, name, time.Now().Unix(), int64(len(delta)))
	if err != nil {
		return err
	}
	return d.fillBlob("copies", "delta", d.conn.LastInsertRowID(), delta)
}

func (d *db) copies(laptop string) (copies []Copy, err error) {
	var bad error
	err = d.query(func(s *sqlite3.Stmt) {
		c := Copy{ID: s.ColumnInt64(0), Manuscript: s.ColumnText(1), Time: time.Unix(s.ColumnInt64(2), 0)}
		data, err := d.blob(s, 3, "copies", "delta")
		bad = errors.Join(bad, err, c.Delta.UnmarshalJSON(data))
		copies = append(copies, c)
	}, `SELECT id, name, time, `+ifInline("delta")+` FROM copies WHERE laptop = ? ORDER BY id`, laptop)
	return copies, errors.Join(err, bad)
}

func (d *db) deleteCopy(laptop string, id int64) error {
	return d.transact(true, func() error { return d.query(nil, `DELETE FROM copies WHERE laptop = ? AND id = ?`, laptop, id) })
}
