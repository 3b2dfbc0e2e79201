package client

import (
	"errors"
	"time"

	"github.com/ncruces/go-sqlite3"

	"github.com/stetsync/stet/internal/imagesync"
)

// An imageTable is one manuscript's rows of the table images.
type imageTable struct {
	db           *db
	laptop, name string
}

// The column unsent is 0 for an image that the service has, or need not have. Otherwise it says why it must be sent.
const (
	unsentAdded  int64 = 1 // AddImage was called
	unsentNeeded int64 = 2 // the text has been made to show it
)

// countingIndex keeps countImages from reading a page for each image. It comes with an image, since older disks lack it.
const countingIndex = `CREATE INDEX IF NOT EXISTS image_counts ON images (laptop, name, unsent)`

func (t imageTable) change(sql string, args ...any) error {
	return t.db.query(nil, sql, append([]any{t.laptop, t.name}, args...)...)
}

func (t imageTable) put(src string, data []byte, unsent bool) error {
	flag := int64(0)
	if unsent {
		flag = unsentAdded
	}
	return t.db.transact(true, func() error {
		if err := t.db.query(nil, countingIndex); err != nil {
			return err
		}
		return t.change(`INSERT INTO images VALUES (?, ?, ?, ?, ?, ?)
			ON CONFLICT DO UPDATE SET unsent = max(unsent, excluded.unsent), shown = excluded.shown`, src, flag, time.Now().Unix(), data)
	})
}

// get returns an image that any of the laptop's manuscripts has, or nil.
func (t imageTable) get(src string) (data []byte, err error) {
	err = t.db.query(func(s *sqlite3.Stmt) { data = s.ColumnBlob(0, nil) },
		`SELECT data FROM images WHERE laptop = ? AND src = ? LIMIT 1`, t.laptop, src)
	return data, err
}

func (t imageTable) held() (map[string]imagesync.Held, error) {
	held := map[string]imagesync.Held{}
	return held, t.db.query(func(s *sqlite3.Stmt) {
		held[s.ColumnText(0)] = imagesync.Held{Unsent: s.ColumnBool(1), Added: s.ColumnInt64(1) == unsentAdded, Shown: 1000 * s.ColumnInt64(2)}
	}, `SELECT src, unsent, shown FROM images WHERE laptop = ? AND name = ?`, t.laptop, t.name)
}

// changeEach runs a statement for each image, whose src is ?3.
func (t imageTable) changeEach(sources []string, sql string, args ...any) error {
	for _, src := range sources {
		if err := t.change(sql, append([]any{src}, args...)...); err != nil {
			return err
		}
	}
	return nil
}

// markShown notes that the text shows some images, and raises their column unsent. One that was pasted from another
// manuscript is copied, so that leaving that one does not take it away. It is called within a transaction.
func (t imageTable) markShown(sources []string, unsent int64) error {
	return t.changeEach(sources, `INSERT INTO images SELECT laptop, ?2, src, ?4, ?5, data FROM images WHERE laptop = ?1 AND src = ?3 LIMIT 1
		ON CONFLICT DO UPDATE SET unsent = max(unsent, ?4), shown = ?5`, unsent, time.Now().Unix())
}

// apply makes a step's changes to the disk.
func (t imageTable) apply(step imagesync.Step, placed bool) error {
	if !placed {
		step.Sent = append(step.Sent, step.GivenUp...)
	}
	return t.db.transact(false, func() error {
		return errors.Join(t.markShown(step.Keep, 0), t.markShown(step.Lost, unsentNeeded),
			t.changeEach(step.Expired, `DELETE FROM images WHERE laptop = ? AND name = ? AND src = ? AND NOT unsent`),
			t.changeEach(step.Sent, `UPDATE images SET unsent = 0 WHERE laptop = ? AND name = ? AND src = ?`))
	})
}

// removeAll is called within a transaction.
func (t imageTable) removeAll() error {
	return t.change(`DELETE FROM images WHERE laptop = ? AND name = ?`)
}

// countImages counts a laptop's unsent images, for each manuscript that holds any image.
func (d *db) countImages(laptop string) (counts map[string]int, err error) {
	counts = map[string]int{}
	err = d.query(func(s *sqlite3.Stmt) { counts[s.ColumnText(0)] = s.ColumnInt(1) },
		`SELECT name, sum(unsent > 0) FROM images WHERE laptop = ? GROUP BY name`, laptop)
	return counts, err
}
