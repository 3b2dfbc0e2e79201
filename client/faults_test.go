package client

import (
	"errors"
	"io"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/ncruces/go-sqlite3"
	"github.com/ncruces/go-sqlite3/vfs"
)

// A faultyFS is a file system in memory that can fill up, fail to sync, and lose power.
type faultyFS struct {
	name string

	mu       sync.Mutex
	files    map[string]*faultyFile
	full     bool // files cannot grow
	failSync bool // as on Linux, what a failed sync did not write is never written
	onCall   func()
}

type faultyFile struct {
	fs           *faultyFS
	data, synced []byte
	dirty        []extent
}

type extent struct{ from, to int64 }

var fileSystems atomic.Int64

func newFaultyFS() *faultyFS {
	fs := &faultyFS{name: "faulty" + strconv.FormatInt(fileSystems.Add(1), 10), files: map[string]*faultyFile{}}
	vfs.Register(fs.name, fs)
	return fs
}

func (fs *faultyFS) set(f func()) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	f()
}

// crash returns what a loss of power now might leave: any of the unsynced sectors. The caller holds the lock.
func (fs *faultyFS) crash(rng *rand.Rand) *faultyFS {
	after := newFaultyFS()
	for name, f := range fs.files {
		data, share := slices.Clone(f.synced), rng.IntN(3)
		for _, e := range f.dirty {
			for at := e.from; at < e.to; at = (at/512 + 1) * 512 {
				if rng.IntN(2) < share {
					data = writeAt(data, f.data[at:min(e.to, (at/512+1)*512)], at)
				}
			}
		}
		after.files[name] = &faultyFile{fs: after, data: data, synced: slices.Clone(data)}
	}
	return after
}

func writeAt(file, b []byte, at int64) []byte {
	file = append(file, make([]byte, max(0, int(at)+len(b)-len(file)))...)
	copy(file[at:], b)
	return file
}

func (fs *faultyFS) Open(name string, flags vfs.OpenFlag) (vfs.File, vfs.OpenFlag, error) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	if fs.files[name] == nil {
		fs.files[name] = &faultyFile{fs: fs}
	}
	return fs.files[name], flags, nil
}

func (fs *faultyFS) Delete(name string, _ bool) error {
	fs.set(func() { delete(fs.files, name) })
	return nil
}

func (fs *faultyFS) Access(name string, _ vfs.AccessFlag) (exists bool, _ error) {
	fs.set(func() { exists = fs.files[name] != nil })
	return exists, nil
}

func (fs *faultyFS) FullPathname(name string) (string, error) { return filepath.Base(name), nil }

func (f *faultyFile) call(do func() error) (err error) {
	f.fs.set(func() {
		if err = do(); f.fs.onCall != nil {
			f.fs.onCall()
		}
	})
	return err
}

func (f *faultyFile) ReadAt(b []byte, at int64) (n int, err error) {
	f.fs.set(func() { n = copy(b, f.data[min(at, int64(len(f.data))):]) })
	if n < len(b) {
		err = io.EOF
	}
	return n, err
}

func (f *faultyFile) WriteAt(b []byte, at int64) (int, error) {
	return len(b), f.call(func() error {
		if f.fs.full && int(at)+len(b) > len(f.data) {
			return vfs.SystemError(syscall.ENOSPC, sqlite3.FULL)
		}
		f.data, f.dirty = writeAt(f.data, b, at), append(f.dirty, extent{at, at + int64(len(b))})
		return nil
	})
}

func (f *faultyFile) Truncate(size int64) error {
	return f.call(func() error {
		f.data = writeAt(f.data, nil, size)[:size]
		for i, e := range f.dirty {
			f.dirty[i].to = min(e.to, size)
		}
		return nil
	})
}

func (f *faultyFile) Sync(vfs.SyncFlag) error {
	return f.call(func() error {
		dirty := f.dirty
		if f.dirty = nil; f.fs.failSync {
			return errors.New("input/output error")
		}
		for _, e := range dirty {
			if e.from < e.to {
				f.synced = writeAt(f.synced, f.data[e.from:e.to], e.from)
			}
		}
		f.synced = writeAt(f.synced, nil, int64(len(f.data)))[:len(f.data)]
		return nil
	})
}

func (f *faultyFile) Size() (size int64, _ error) {
	f.fs.set(func() { size = int64(len(f.data)) })
	return size, nil
}

func (f *faultyFile) Close() error                     { return nil }
func (f *faultyFile) Lock(vfs.LockLevel) error         { return nil }
func (f *faultyFile) Unlock(vfs.LockLevel) error       { return nil }
func (f *faultyFile) CheckReservedLock() (bool, error) { return false, nil }
func (f *faultyFile) SectorSize() int                  { return 512 }
func (f *faultyFile) DeviceCharacteristics() vfs.DeviceCharacteristic {
	return vfs.IOCAP_POWERSAFE_OVERWRITE
}
