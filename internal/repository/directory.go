package repository

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/stetsync/stet/internal/durable"
)

type directory string

const partialSuffix = ".partial"

func (d directory) put(ctx context.Context, name string, write func(io.Writer) error) error {
	d.removePartials(ctx)
	root, err := onFiles(ctx, 0, func() (*os.Root, error) {
		_ = durable.MakeDir(string(d)) // not every file system that backups go to can sync a directory
		if err := os.MkdirAll(string(d), 0o700); err != nil {
			return nil, err
		}
		return os.OpenRoot(string(d))
	})
	if err != nil {
		return err
	}
	defer root.Close()
	return putFile(ctx, root, name+partialSuffix, name, func(file io.Writer) error {
		out := bufio.NewWriterSize(file, fileBuffer)
		return cmp.Or(write(out), out.Flush())
	})
}

// checkIsPath fails for a URL, which would be taken for a folder in the working directory.
func checkIsPath(location string) error {
	if strings.Contains(location, "://") {
		return fmt.Errorf("give a directory or s3://BUCKET/PREFIX, not %q", location)
	}
	return nil
}

// A syncingFile is synced as it grows, so that no one sync has so much to do that it seems to have stalled.
type syncingFile struct {
	watchedFile
	unsynced int
}

func (f *syncingFile) Write(p []byte) (int, error) {
	n, err := f.watchedFile.Write(p)
	if f.unsynced += n; err == nil && f.unsynced >= 4*mostBuffered {
		err = f.sync()
	}
	return n, err
}

func (f *syncingFile) sync() error {
	defer func() { f.unsynced = 0 }()
	return doOnFiles(f.ctx, f.unsynced, f.file.Sync)
}

// putFile writes a file under a temporary name, and then renames it.
func putFile(ctx context.Context, root *os.Root, temporary, name string, write func(io.Writer) error) error {
	file, err := onFiles(ctx, 0, func() (*os.File, error) { return root.OpenFile(temporary, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600) })
	if err != nil {
		return err
	}
	f := &syncingFile{watchedFile: watchedFile{ctx, file}}
	if err = errors.Join(write(f), f.sync(), f.Close()); err == nil {
		err = doOnFiles(ctx, 0, func() error { return cmp.Or(root.Rename(temporary, name), syncFolder(root, path.Dir(name))) })
	}
	if err != nil {
		_ = doOnFiles(context.WithoutCancel(ctx), 0, func() error { return root.Remove(temporary) }) // or it is removed later
	}
	return err
}

// openFile leaves a pipe unwatched, since that may rightly be silent for long.
func openFile(ctx context.Context, name string) (io.ReadCloser, error) {
	if info, err := onFiles(ctx, 0, func() (fs.FileInfo, error) { return os.Stat(name) }); err != nil {
		return nil, err
	} else if !info.Mode().IsRegular() {
		return os.Open(name)
	}
	file, err := onFiles(ctx, 0, func() (*os.File, error) { return os.Open(name) })
	if err != nil {
		return nil, err
	}
	watched := watchedFile{ctx, file}
	return struct {
		io.Reader
		io.Closer
	}{bufio.NewReaderSize(watched, fileBuffer), watched}, nil
}

const fileBuffer = 256 << 10

// makeFolder makes a folder and its parents, durably.
func makeFolder(root *os.Root, name string) error {
	if _, err := root.Stat(name); !errors.Is(err, fs.ErrNotExist) || name == "." {
		return err
	}
	if err := makeFolder(root, path.Dir(name)); err != nil {
		return err
	}
	if err := root.Mkdir(name, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return syncFolder(root, path.Dir(name))
}

// syncFolder does nothing on a file system that cannot sync one.
func syncFolder(root *os.Root, name string) error {
	folder, err := root.Open(name)
	if err != nil {
		return err
	}
	defer folder.Close()
	err = folder.Sync()
	if errors.Is(err, errors.ErrUnsupported) || errors.Is(err, syscall.EINVAL) || errors.Is(err, fs.ErrPermission) {
		return nil
	}
	return err
}

// removePartials deletes what backups that were killed have left behind.
func (d directory) removePartials(ctx context.Context) {
	names, _ := d.list(ctx)
	for _, name := range names {
		if whole, partial := strings.CutSuffix(name, partialSuffix); partial && namePattern.MatchString(whole) {
			d.remove(ctx, name)
		}
	}
}

func (d directory) list(ctx context.Context) ([]string, error) {
	return onFiles(ctx, 0, func() ([]string, error) { return namesIn(os.DirFS(string(d)), ".") })
}

func namesIn(files fs.FS, folder string) (names []string, _ error) {
	entries, err := fs.ReadDir(files, folder)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	return names, err
}

func (d directory) remove(ctx context.Context, name string) error {
	return doOnFiles(ctx, 0, func() error { return os.Remove(filepath.Join(string(d), name)) })
}
