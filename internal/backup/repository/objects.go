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
	"path/filepath"
	"strings"

	"github.com/minio/minio-go/v7"

	"github.com/stetsync/stet/internal/archive"
)

// Objects returns the place for an archive in a directory, or at s3://BUCKET/PREFIX. It does not try to reach that.
func Objects(location string) (archive.Objects, error) {
	if isS3(location) {
		b, err := dialBucket(strings.TrimSuffix(location, "/") + "/")
		return bucketObjects{b}, err
	}
	if strings.Contains(location, "://") {
		return nil, fmt.Errorf("an archive is a directory or s3://BUCKET/PREFIX, not %q", location)
	}
	return directoryObjects(location), nil
}

func writeAll(data []byte) func(io.Writer) error {
	return func(out io.Writer) error {
		_, err := out.Write(data)
		return err
	}
}

// directoryObjects lists the temporary files of uploads that were killed too. Their names start as the objects' would have, so
// the archive deletes them with whatever else it does not need.
type directoryObjects string

func (d directoryObjects) path(name string) string {
	return filepath.Join(string(d), filepath.FromSlash(name))
}

func (d directoryObjects) Put(_ context.Context, name string, data []byte) error {
	dir, file := filepath.Split(d.path(name))
	return directory(dir).putVia(file+"."+rand.Text()+partialSuffix, file, writeAll(data))
}

func (d directoryObjects) Get(_ context.Context, name string) ([]byte, error) {
	return os.ReadFile(d.path(name))
}

func (d directoryObjects) List(ctx context.Context, dir string) ([]string, error) {
	return directory(d.path(dir)).list(ctx)
}

func (d directoryObjects) Delete(_ context.Context, name string) error {
	if err := os.Remove(d.path(name)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

type bucketObjects struct{ *bucket }

func (b bucketObjects) Put(ctx context.Context, name string, data []byte) error {
	options := minio.PutObjectOptions{DisableMultipart: true, SendContentMd5: true, DisableContentSha256: true}
	_, err := b.client.PutObject(ctx, b.name, b.prefix+name, bytes.NewReader(data), int64(len(data)), options)
	return err
}

func (b bucketObjects) Get(ctx context.Context, name string) ([]byte, error) {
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
	return (&bucket{b.client, b.name, b.prefix + dir}).list(ctx)
}

func (b bucketObjects) Delete(ctx context.Context, name string) error { return b.remove(ctx, name) }
