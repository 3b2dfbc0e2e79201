package repository

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/stetsync/stet/internal/durable"
)

type directory string

const partialSuffix = ".partial"

func (d directory) put(ctx context.Context, name string, write func(io.Writer) error) error {
	d.removePartials(ctx)
	return d.putVia(name+partialSuffix, name, write)
}

// putVia writes a file under a temporary name, and then renames it.
func (d directory) putVia(temporary, name string, write func(io.Writer) error) error {
	if err := d.make(); err != nil {
		return err
	}
	f, err := os.OpenFile(filepath.Join(string(d), temporary), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	defer os.Remove(f.Name())
	if err := errors.Join(write(f), f.Sync(), f.Close()); err != nil {
		return err
	}
	if err := os.Rename(f.Name(), filepath.Join(string(d), name)); err != nil {
		return err
	}
	_ = durable.SyncDir(string(d)) // not every file system that backups go to can
	return nil
}

func (d directory) make() error {
	_ = durable.MakeDir(string(d)) // likewise
	return os.MkdirAll(string(d), 0o700)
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

func (d directory) list(context.Context) (names []string, err error) {
	entries, err := os.ReadDir(string(d))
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
