package repository

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

type directory string

const partialSuffix = ".partial"

func (d directory) put(ctx context.Context, name string, write func(io.Writer) error) error {
	if err := os.MkdirAll(string(d), 0o700); err != nil {
		return err
	}
	d.removePartials(ctx)
	path := filepath.Join(string(d), name)
	f, err := os.OpenFile(path+partialSuffix, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	defer os.Remove(f.Name())
	if err := errors.Join(write(f), f.Sync(), f.Close()); err != nil {
		return err
	}
	if err := os.Rename(f.Name(), path); err != nil {
		return err
	}
	for _, changed := range []string{string(d), filepath.Join(string(d), "..")} {
		if dir, err := os.Open(changed); err == nil {
			dir.Sync() // not every system can
			dir.Close()
		}
	}
	return nil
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
