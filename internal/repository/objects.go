package repository

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/minio/minio-go/v7"

	"github.com/stetsync/stet/internal/archive"
)

// Objects returns the place for an archive in a directory, or at s3://BUCKET/PREFIX. It does not try to reach that.
func Objects(location string) (archive.Objects, error) {
	if isS3(location) {
		b, err := dialBucket(strings.TrimSuffix(location, "/") + "/")
		return bucketObjects{b}, err
	}
	if err := checkIsPath(location); err != nil {
		return nil, err
	}
	return &directoryObjects{path: location}, nil
}

func writeAll(data []byte) func(io.Writer) error {
	return func(out io.Writer) error {
		_, err := out.Write(data)
		return err
	}
}

// directoryObjects lists the temporary files of uploads that were killed too. Their names start as the objects' would have, so
// the archive deletes them with whatever else it does not need.
//
// A share that is not mounted looks like a missing or an empty directory. So the directory is never made; once it has held
// an archive, it is out of reach whenever it holds none; and each call works within the very directory that it has checked.
type directoryObjects struct {
	path   string
	isUsed atomic.Bool // it has been seen to hold an archive
}

func (d *directoryObjects) within(ctx context.Context, written int, work func(*os.Root) error) error {
	return doOnFiles(ctx, written, func() error { return d.enter(work) })
}

func (d *directoryObjects) enter(work func(*os.Root) error) error {
	root, err := os.OpenRoot(d.path)
	if errors.Is(err, fs.ErrNotExist) { // which must not be wrapped: no object is known to be missing
		return fmt.Errorf("there is no directory %s: mount it, or for a new archive, make it", d.path)
	} else if err != nil {
		return err
	}
	defer root.Close()
	if holdsArchive(root) {
		d.isUsed.Store(true)
	} else if d.isUsed.Load() {
		return fmt.Errorf("%s no longer holds the archive: it may not be mounted", d.path)
	} else if awaitsMount(d.path) {
		return fmt.Errorf("%s or a mount unit lists %s, which is not mounted: mount it", fstab, d.path)
	}
	return work(root)
}

func holdsArchive(root *os.Root) bool {
	entries, _ := fs.ReadDir(root.FS(), ".")
	return slices.ContainsFunc(entries, func(e fs.DirEntry) bool { return archive.IsFolder(e.Name()) })
}

func (d *directoryObjects) Put(ctx context.Context, name string, data []byte) error {
	return d.within(ctx, len(data), func(root *os.Root) error {
		if !d.isUsed.Load() && isMountPoint(d.path) {
			return fmt.Errorf("%s is a mount point, which looks like a new archive whenever it is not mounted: make a directory inside it, and give that", d.path)
		}
		if err := makeFolder(root, path.Dir(name)); err != nil {
			return err
		}
		if !d.isUsed.Load() && holdsArchive(root) {
			d.isUsed.Store(true)
		}
		return putFile(context.WithValue(ctx, watchedKey{}, true), root, name+"."+rand.Text()+partialSuffix, name, writeAll(data))
	})
}

func (d *directoryObjects) Get(ctx context.Context, name string) ([]byte, error) {
	var data []byte
	err := d.within(ctx, 0, func(root *os.Root) (err error) {
		data, err = root.ReadFile(name)
		return err
	})
	if err != nil {
		return nil, err
	}
	return data, nil
}

func (d *directoryObjects) List(ctx context.Context, dir string) ([]string, error) {
	var names []string
	err := d.within(ctx, 0, func(root *os.Root) (err error) {
		names, err = namesIn(root.FS(), path.Clean(dir))
		return err
	})
	if err != nil {
		return nil, err
	}
	return names, nil
}

func (d *directoryObjects) Delete(ctx context.Context, name string) error {
	return d.within(ctx, 0, func(root *os.Root) error {
		if err := root.Remove(name); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	})
}

type bucketObjects struct{ *bucket }

func (b bucketObjects) Put(ctx context.Context, name string, data []byte) error {
	ctx, end := untilStalled(ctx)
	defer end(nil)
	options := minio.PutObjectOptions{DisableMultipart: true, SendContentMd5: true, DisableContentSha256: true}
	_, err := b.client.PutObject(ctx, b.name, b.prefix+name, bytes.NewReader(data), int64(len(data)), options)
	return err
}

func (b bucketObjects) Get(ctx context.Context, name string) ([]byte, error) {
	ctx, end := untilStalled(ctx)
	defer end(nil)
	object, err := b.open(ctx, name)
	if isNoSuchKey(err) {
		return nil, fs.ErrNotExist
	} else if err != nil {
		return nil, err
	}
	defer object.Close()
	return io.ReadAll(object)
}

func (b bucketObjects) List(ctx context.Context, dir string) ([]string, error) {
	ctx, end := untilStalled(ctx)
	defer end(nil)
	return (&bucket{b.client, b.name, b.prefix + dir}).list(ctx)
}

func (b bucketObjects) Delete(ctx context.Context, name string) error {
	ctx, end := untilStalled(ctx)
	defer end(nil)
	return b.remove(ctx, name)
}
