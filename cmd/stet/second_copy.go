package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/stetsync/stet/internal/archive"
	"github.com/stetsync/stet/internal/durable"
	"github.com/stetsync/stet/internal/host"
	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/witness"
)

// A secondCopy is the archive that `stet serve` keeps if it is given none; journal/second-copy.md has the reasons. Its value is DATA.
//
// It never keeps a sound store from serving, unless it has work that the store lacks. And such work is never deleted.
type secondCopy string

// copyMark tells the directory from one that an operator has made.
const copyMark = "second-copy.txt"

const copyMarkText = `This is a second copy of ../store, which "stet serve" keeps up to date. If the store is damaged, it says how to restore from here.
It is lost with this disk, so it does not take the place of --archive, or of backups.
`

func (c secondCopy) dir() string   { return filepath.Join(string(c), "archive") }
func (c secondCopy) store() string { return filepath.Join(string(c), "store") }

func isSecondCopy(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, copyMark))
	return err == nil
}

func isSameFile(a, b string) bool {
	first, err := os.Stat(a)
	second, err2 := os.Stat(b)
	return err == nil && err2 == nil && os.SameFile(first, second)
}

func (c secondCopy) config() (archive.Config, error) {
	cfg, err := archiveAt(c.dir(), nil)
	cfg.Location = archive.SecondCopy
	return cfg, err
}

// keepSecondCopy makes it the archive of a store that was given none. Call it once the store is ready.
func (o *serverOptions) keepSecondCopy(ctx context.Context, c secondCopy) error {
	isCurrent, err := o.examine(ctx, c)
	if err != nil {
		return err
	}
	if !isCurrent {
		if err := o.forgetSecondCopy(ctx); err != nil {
			return err
		} else if err := c.create(); err != nil {
			o.Logger.Warn("keeping no second copy, so damage to the store can be mended only from a backup", "why", err)
			return nil
		}
	}
	cfg, err := c.config()
	o.Archive, o.GaveUpArchive = &cfg, false
	return err
}

// dropSecondCopy is for a store that has an archive, does without, or has become a cluster's. Erasures would no longer reach the copy.
func (o *serverOptions) dropSecondCopy(ctx context.Context, c secondCopy) error {
	if o.Archive != nil && isSecondCopy(o.archive.location) { // the operator has made it the archive, here or on another disk
		if err := os.Remove(filepath.Join(o.archive.location, copyMark)); err != nil {
			return err
		}
	}
	if _, err := o.examine(ctx, c); errors.Is(err, errCopyIsAhead) {
		o.Logger.Warn("the second copy has work that the store lacks; no erasure reaches it, so restore it or delete it", "in", c.dir())
	} else if err != nil {
		return err
	} else if err := c.remove(); err != nil {
		return err
	}
	return o.forgetSecondCopy(ctx)
}

var errCopyIsAhead = errors.New("the store lacks work that its second copy has, so it is old, or empty")

// examine reports whether the store can go on with the copy. It sets one aside if it cannot tell that the store has all of that.
func (o *serverOptions) examine(ctx context.Context, c secondCopy) (isCurrent bool, _ error) {
	if !isSecondCopy(c.dir()) {
		return false, nil
	}
	cfg, err := c.config()
	if err != nil {
		return false, err
	}
	err = witness.Compare(ctx, &host.Host{Env: host.Real(nil), Store: o.Store}, cfg)
	switch {
	case err == nil:
		return true, nil
	case errors.Is(err, archive.ErrBehind), errors.Is(err, witness.ErrUnfilled):
		return false, errCopyIsAhead
	case !errors.Is(err, archive.ErrForeign) && !errors.Is(err, archive.ErrGone) && !errors.Is(err, archive.ErrDamaged):
		return false, fmt.Errorf("comparing the store with %s: %w; to do without that copy, delete it", c.dir(), err)
	}
	aside := filepath.Join(string(c), "kept-archive-"+time.Now().UTC().Format("20060102-150405.000"))
	o.Logger.Warn("setting the second copy aside, since it may have work that the store lacks; no erasure reaches it, so restore it or delete it", "in", aside, "why", err)
	return false, cmp.Or(os.Rename(c.dir(), aside), durable.SyncDir(string(c)))
}

// forgetSecondCopy also releases its pins, unless another archive takes them over.
func (o *serverOptions) forgetSecondCopy(ctx context.Context) error {
	hasHad, err := archive.ForgetSecondCopy(ctx, o.Store, o.Archive)
	o.GaveUpArchive = o.GaveUpArchive || hasHad && o.Archive == nil
	return err
}

// remove spares whatever else has been put in the directory.
func (c secondCopy) remove() error {
	if !isSecondCopy(c.dir()) {
		return nil
	}
	entries, err := os.ReadDir(c.dir())
	for _, entry := range entries {
		if archive.IsFolder(entry.Name()) {
			err = cmp.Or(err, os.RemoveAll(filepath.Join(c.dir(), entry.Name())))
		}
	}
	if err = cmp.Or(err, durable.SyncDir(c.dir())); err != nil {
		return err
	}
	err = os.Remove(filepath.Join(c.dir(), copyMark))
	_ = os.Remove(c.dir()) // if it is empty
	return err
}

// spareRoom is what a new copy must leave the store, besides as much again as that has.
const spareRoom = 64 << 20

func (c secondCopy) create() error {
	if entries, _ := os.ReadDir(c.dir()); len(entries) > 0 {
		return fmt.Errorf("%s holds something else", c.dir())
	}
	disk, err := vfs.Default.GetDiskUsage(string(c))
	if needed := 2*bytesIn(c.store()) + spareRoom; err == nil && disk.AvailBytes < needed {
		return fmt.Errorf("it needs %d MiB of free disk; make room, and start again", needed>>20)
	}
	if err := durable.MakeDir(c.dir()); err != nil {
		return err
	}
	return cmp.Or(os.WriteFile(filepath.Join(c.dir(), copyMark), []byte(copyMarkText), 0o600), durable.SyncDir(c.dir()))
}

// bytesIn passes over any file that goes meanwhile.
func bytesIn(dir string) (total uint64) {
	_ = filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error {
		if info, err := os.Lstat(path); err == nil {
			total += uint64(info.Size())
		}
		return nil
	})
	return total
}

// explain adds the way back to an error that has stopped `stet serve`, if the copy is one.
func (c secondCopy) explain(err error) error {
	isAhead := errors.Is(err, errCopyIsAhead)
	if !isAhead && !errors.Is(err, store.ErrDamaged) || !isSecondCopy(c.dir()) {
		return err
	}
	aside := filepath.Join(string(c), "kept-store-"+time.Now().UTC().Format("20060102-150405"))
	err = fmt.Errorf("%w.\nTo get everything back from the second copy, run these, and then start as before:\n\n  mv %s %s\n  stet restore %s --data %s\n\n"+
		"No erasure reaches the files that you have moved, so delete them once all is well", err, shellWord(c.store()), shellWord(aside), shellWord(c.dir()), shellWord(string(c)))
	if isAhead {
		return fmt.Errorf("%w. Or, to go on from the store as it is, move %s away", err, c.dir())
	}
	return err
}

var plainWord = regexp.MustCompile(`^[\w./][\w./-]*$`)

// shellWord returns a path as it must be typed.
func shellWord(path string) string {
	if plainWord.MatchString(path) {
		return path
	}
	return "'" + strings.ReplaceAll(path, "'", `'\''`) + "'"
}
