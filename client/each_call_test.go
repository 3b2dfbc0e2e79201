package client

import (
	"context"
	"errors"
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/ncruces/go-sqlite3/vfs"
)

// A onceFailingFS is the operating system's, but for one call.
type onceFailingFS struct {
	vfs.VFS
	callsLeft atomic.Int64
}

func (fs *onceFailingFS) call(f func() error) error {
	if fs.callsLeft.Add(-1) == 0 {
		return syscall.EIO
	}
	return f()
}

func failingCall[T any](fs *onceFailingFS, f func() (T, error)) (result T, err error) {
	err = fs.call(func() error { result, err = f(); return err })
	return result, err
}

func (fs *onceFailingFS) OpenFilename(name *vfs.Filename, flags vfs.OpenFlag) (f vfs.File, _ vfs.OpenFlag, err error) {
	if err := fs.call(func() error { f, flags, err = fs.VFS.(vfs.VFSFilename).OpenFilename(name, flags); return err }); err != nil {
		return nil, flags, err
	}
	return onceFailingFile{f, fs}, flags, nil
}

func (fs *onceFailingFS) Delete(name string, syncDir bool) error {
	return fs.call(func() error { return fs.VFS.Delete(name, syncDir) })
}

func (fs *onceFailingFS) Access(name string, flags vfs.AccessFlag) (bool, error) {
	return failingCall(fs, func() (bool, error) { return fs.VFS.Access(name, flags) })
}

type onceFailingFile struct {
	vfs.File
	fs *onceFailingFS
}

func (f onceFailingFile) ReadAt(b []byte, at int64) (int, error) {
	return failingCall(f.fs, func() (int, error) { return f.File.ReadAt(b, at) })
}

func (f onceFailingFile) WriteAt(b []byte, at int64) (int, error) {
	return failingCall(f.fs, func() (int, error) { return f.File.WriteAt(b, at) })
}

func (f onceFailingFile) Size() (int64, error) { return failingCall(f.fs, f.File.Size) }

func (f onceFailingFile) Sync(flags vfs.SyncFlag) error {
	return f.fs.call(func() error { return f.File.Sync(flags) })
}

func (f onceFailingFile) Truncate(size int64) error {
	return f.fs.call(func() error { return f.File.Truncate(size) })
}

// typeAndClose returns the text, once some more words are acknowledged.
func typeAndClose(ctx context.Context, dir, fileSystem, words string) (string, error) {
	d, err := openDisk(dir, fileSystem)
	if err != nil {
		return "", err
	}
	defer d.Close()
	l, err := d.Open("", Options{})
	if err != nil {
		return "", err
	}
	defer l.Close()
	m, err := l.Manuscript("a")
	if err != nil {
		return "", err
	}
	err = errors.Join(m.Insert(m.Len(), words), m.WaitAcknowledged(ctx))
	return m.Text(), err
}

func TestNoOneFailedCallLosesAnEditOrPassesForDamage(t *testing.T) {
	t.Parallel()
	original := t.TempDir()
	if _, err := typeAndClose(t.Context(), original, "", "One."); err != nil {
		t.Fatal(err)
	}
	failEachCall(t, original, "One.")
}

func TestNoOneFailedCallOfAMigrationLosesAnEdit(t *testing.T) {
	t.Parallel()
	dirs := sampleDirs(t)
	for _, dir := range dirs[:len(dirs)-1] {
		failEachCall(t, dir, "one two")
	}
}

// failEachCall starts, writes to and closes copies of a laptop that has some text, with another call failing each time.
func failEachCall(t *testing.T, original, has string) {
	for n := int64(1); ; n++ {
		fs, name, dir := &onceFailingFS{VFS: vfs.Find("")}, t.Name()+strconv.FormatInt(n, 10), t.TempDir()
		fs.callsLeft.Store(n)
		vfs.Register(name, fs)
		if err := os.CopyFS(dir, os.DirFS(original)); err != nil {
			t.Fatal(err)
		}
		want := has + "Two."
		if _, err := typeAndClose(t.Context(), dir, name, "Two."); errors.Is(err, ErrDamaged) {
			t.Errorf("call %d: %v", n, err)
		} else if err != nil {
			want = has
		}
		if got, err := typeAndClose(t.Context(), dir, "", "!"); err != nil || !strings.HasPrefix(got, want) {
			t.Errorf("after call %d failed, it reads %q: %v", n, got, err)
		}
		if fs.callsLeft.Load() > 0 {
			if n < 20 {
				t.Errorf("there were only %d calls", n)
			}
			return
		}
	}
}
