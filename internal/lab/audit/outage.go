//go:build linux

package audit

// Outages of an archive in a directory. The nodes are given a symbolic link to it, which an outage turns into a loop.

import (
	"errors"
	"os"
	"path/filepath"
	"time"
)

// archiveFiles returns the directory that holds the archive, or "" if there is none.
func (g *auditor) archiveFiles() string {
	if !filepath.IsAbs(g.archive) {
		return ""
	}
	return g.archive + ".files"
}

func (g *auditor) pointArchive(at string) {
	sure(errors.Join(os.Symlink(at, g.archive+".new"), os.Rename(g.archive+".new", g.archive)))
}

// loseArchive makes every use of the archive fail, until end is called.
func (t troublemaker) loseArchive() (end func()) {
	t.note("the archive goes away")
	from := now()
	t.pointArchive(t.archive)
	return func() {
		t.pointArchive(t.archiveFiles())
		t.rec.add(Event{What: "unarchived", T: from, Until: now()})
	}
}

// archiveOutages takes the archive away again and again, each time for less than a deletion waits for it.
func (t troublemaker) archiveOutages(done func() bool) {
	for t.archiveFiles() != "" {
		for range 6 + t.IntN(10) {
			if t.linger(); done() {
				return
			}
		}
		end := t.loseArchive()
		time.Sleep(time.Duration(2000+t.IntN(6000)) * time.Millisecond)
		end()
	}
}
