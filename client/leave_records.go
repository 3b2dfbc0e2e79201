package client

import (
	"context"
	"time"

	"github.com/ncruces/go-sqlite3"
)

// A laptop's records of the manuscripts that it has left are one value; see replica.Laptop.LeaveRecords. The table is made when
// it is first needed, so that a database of release 1.0 can still be opened on a full disk.

// keepLeaveRecords replaces them, within a transaction.
func (d *db) keepLeaveRecords(laptop string, notes []byte) error {
	if err := d.conn.Exec(`CREATE TABLE IF NOT EXISTS farewells (laptop TEXT PRIMARY KEY, notes BLOB NOT NULL)`); err != nil {
		return err
	}
	return d.query(nil, `INSERT OR REPLACE INTO farewells VALUES (?, ?)`, laptop, notes)
}

func (d *db) leaveRecords(laptop string) (notes []byte, err error) {
	if tables, err := d.queryInt(`SELECT count(*) FROM sqlite_schema WHERE name = 'farewells'`); tables == 0 || err != nil {
		return nil, err
	}
	err = d.query(func(s *sqlite3.Stmt) { notes = s.ColumnBlob(0, nil) }, `SELECT notes FROM farewells WHERE laptop = ?`, laptop)
	return notes, err
}

// awaitSeal waits for the service to seal the record of a leaving; see replica.Laptop.AwaitsSeal.
func (l *Laptop) awaitSeal(ctx context.Context, id uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for leftAt := clock(); ctx.Err() == nil && !l.closed; {
		until, awaits := l.replica.AwaitsSeal(id, leftAt, clock())
		if !awaits {
			return
		}
		if l.polled == nil {
			l.polled = make(chan struct{})
		}
		polled := l.polled
		l.mu.Unlock()
		select {
		case <-polled:
		case <-time.After(until - clock()):
		case <-ctx.Done():
		}
		l.mu.Lock()
	}
}
