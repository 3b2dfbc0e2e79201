package repository

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"os"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

const s3Scheme = "s3://"

func isS3(location string) bool { return strings.HasPrefix(location, s3Scheme) }

// A bucket is a prefix in S3-compatible storage.
type bucket struct {
	client       *minio.Client
	name, prefix string
}

// partSize is what an upload holds in memory. S3 allows 10,000 parts, so a backup may have 640 GiB.
const partSize = 64 << 20

// dialBucket takes the endpoint, the region and the credentials from where AWS's own tools do.
func dialBucket(location string) (*bucket, error) {
	address := cmp.Or(os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"), "https://s3.amazonaws.com")
	endpoint, err := url.Parse(address)
	if err != nil || endpoint.Host == "" {
		return nil, fmt.Errorf("AWS_ENDPOINT_URL must be like https://s3.example.org, not %q", address)
	}
	b := &bucket{}
	b.name, b.prefix, _ = strings.Cut(strings.TrimPrefix(location, s3Scheme), "/")
	b.client, err = minio.New(endpoint.Host, &minio.Options{
		Secure: endpoint.Scheme != "http",
		Region: os.Getenv("AWS_REGION"),
		Creds: credentials.NewChainCredentials([]credentials.Provider{
			&credentials.EnvAWS{}, &credentials.FileAWSCredentials{}, &credentials.IAM{},
		}),
	})
	return b, err
}

func (b *bucket) put(ctx context.Context, name string, write func(io.Writer) error) error {
	in, out := io.Pipe()
	written := make(chan error, 1)
	go func() {
		err := write(out)
		out.CloseWithError(failure(err))
		written <- err
	}()
	options := minio.PutObjectOptions{PartSize: partSize, SendContentMd5: true, DisableContentSha256: true}
	_, err := b.client.PutObject(ctx, b.name, b.prefix+name, in, -1, options)
	in.CloseWithError(err)
	return cmp.Or(err, <-written)
}

// failure hides an error's identity. The library takes io.ErrUnexpectedEOF for the end of the data, and would complete the upload.
func failure(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%v", err)
}

func (b *bucket) open(ctx context.Context, name string) (io.ReadCloser, error) {
	// Core gives the raw body. The client's own reader takes a break for the end, unless a length was sent.
	object, _, _, err := minio.Core{Client: b.client}.GetObject(ctx, b.name, b.prefix+name, minio.GetObjectOptions{})
	if err != nil {
		return nil, err
	}
	return download{object}, nil
}

// A download does not let a broken connection pass for an object that ends early, which would be a damaged backup.
type download struct{ io.ReadCloser }

func (d download) Read(p []byte) (int, error) {
	n, err := d.ReadCloser.Read(p)
	if errors.Is(err, io.ErrUnexpectedEOF) {
		err = fmt.Errorf("the download broke off: %w", failure(err))
	}
	return n, err
}

func (b *bucket) list(ctx context.Context) (names []string, err error) {
	for object := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: b.prefix}) {
		if object.Err != nil {
			return nil, object.Err
		}
		names = append(names, strings.TrimPrefix(object.Key, b.prefix))
	}
	return names, ctx.Err()
}

func (b *bucket) remove(ctx context.Context, name string) error {
	return b.client.RemoveObject(ctx, b.name, b.prefix+name, minio.RemoveObjectOptions{})
}
