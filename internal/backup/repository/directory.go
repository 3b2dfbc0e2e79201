package repository

import (
	"context"
	"errors"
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
	_ = durable.MakeDir(string(d)) // not every file system that backups go to can sync a directory
	if err := os.MkdirAll(string(d), 0o700); err != nil {
		return err
	}
	root, err := os.OpenRoot(string(d))
	if err != nil {
		return err
	}
	defer root.Close()
	return putFile(root, name+partialSuffix, name, write)
}

// putFile writes a file under a temporary name, and then renames it.
func putFile(root *os.Root, temporary, name string, write func(io.Writer) error) error {
	f, err := root.OpenFile(temporary, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	defer root.Remove(temporary)
	if err := errors.Join(write(f), f.Sync(), f.Close()); err != nil {
		return err
	}
	if err := root.Rename(temporary, name); err != nil {
		return err
	}
	return syncFolder(root, path.Dir(name))
}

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

func (d directory) list(context.Context) ([]string, error) { return namesIn(os.DirFS(string(d)), ".") }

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

func (d directory) remove(_ context.Context, name string) error {
	return os.Remove(filepath.Join(string(d), name))
}
