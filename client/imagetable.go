package client

import (
	"time"

	"github.com/ncruces/go-sqlite3"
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

// keepUnshown is how long a laptop keeps an image that the text no longer shows, in case of an undo.
const keepUnshown = 30 * 24 * time.Hour

func (t imageTable) change(sql string, args ...any) error {
	return t.db.query(nil, sql, append([]any{t.laptop, t.name}, args...)...)
}

func (t imageTable) put(src string, data []byte, unsent bool) error {
	flag := int64(0)
	if unsent {
		flag = unsentAdded
	}
	return t.db.transact(true, func() error {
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

func (t imageTable) unsent() (sources []string, err error) {
	err = t.db.query(func(s *sqlite3.Stmt) { sources = append(sources, s.ColumnText(0)) },
		`SELECT src FROM images WHERE laptop = ? AND name = ? AND unsent`, t.laptop, t.name)
	return sources, err
}

// markNeeded marks as unsent those of some images that any of the laptop's manuscripts has, within a transaction.
func (t imageTable) markNeeded(sources []string) error {
	for _, src := range sources {
		err := t.change(`INSERT INTO images SELECT laptop, ?2, src, ?4, ?5, data FROM images WHERE laptop = ?1 AND src = ?3 LIMIT 1
			ON CONFLICT DO UPDATE SET unsent = ?4, shown = ?5`, src, unsentNeeded, time.Now().Unix())
		if err != nil {
			return err
		}
	}
	return nil
}

// markSent notes that the service has some images, and has refused others which the text does not show. If those were
// taken out of the text, they stay only for an undo.
func (t imageTable) markSent(sent, refused []string) error {
	return t.db.transact(false, func() error {
		for _, src := range refused {
			if err := t.change(`UPDATE images SET unsent = 0 WHERE laptop = ? AND name = ? AND src = ? AND unsent = ?`, src, unsentNeeded); err != nil {
				return err
			}
		}
		for _, src := range sent {
			if err := t.change(`UPDATE images SET unsent = 0 WHERE laptop = ? AND name = ? AND src = ?`, src); err != nil {
				return err
			}
		}
		return nil
	})
}

// keepOnly notes which images the text shows, and deletes those that it has not shown for long. One that was pasted
// from another manuscript is copied, so that leaving that one does not take it away.
func (t imageTable) keepOnly(shown []string) error {
	now := time.Now()
	return t.db.transact(false, func() error {
		for _, src := range shown {
			err := t.change(`INSERT INTO images SELECT laptop, ?2, src, 0, ?4, data FROM images WHERE laptop = ?1 AND src = ?3 LIMIT 1
				ON CONFLICT DO UPDATE SET shown = ?4 WHERE shown < ?4 - 86400`, src, now.Unix())
			if err != nil {
				return err
			}
		}
		return t.change(`DELETE FROM images WHERE laptop = ? AND name = ? AND NOT unsent AND shown < ?`, now.Add(-keepUnshown).Unix())
	})
}

// removeAll is called within a transaction.
func (t imageTable) removeAll() error {
	return t.change(`DELETE FROM images WHERE laptop = ? AND name = ?`)
}

type imageCount struct{ unsent int }

// countImages counts a laptop's images by manuscript.
func (d *db) countImages(laptop string) (counts map[string]imageCount, err error) {
	counts = map[string]imageCount{}
	err = d.query(func(s *sqlite3.Stmt) { counts[s.ColumnText(0)] = imageCount{s.ColumnInt(1)} },
		`SELECT name, sum(unsent > 0) FROM images WHERE laptop = ? GROUP BY name`, laptop)
	return counts, err
}
