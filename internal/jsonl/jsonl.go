// Package jsonl reads and writes files of JSON lines, plain or gzipped.
package jsonl

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"unicode/utf8"

	"github.com/klauspost/compress/gzip"
)

// maxLine bounds the memory that one line can take.
const maxLine = 256 << 20

// Each calls f with every line that is not blank, unzipping r if it is gzipped. The line is only valid during the
// call. It stops at the first error, which it returns with the number of the line.
func Each(r io.Reader, f func(line []byte) error) error {
	buffered := bufio.NewReaderSize(r, 64<<10)
	r = buffered
	if magic, _ := buffered.Peek(2); bytes.Equal(magic, []byte{0x1f, 0x8b}) {
		unzipped, err := gzip.NewReader(buffered)
		if err != nil {
			return fmt.Errorf("unzipping: %w", err)
		}
		r = unzipped
	}
	lines := bufio.NewScanner(r)
	lines.Buffer(make([]byte, 64<<10), maxLine)
	n := 1
	for ; lines.Scan(); n++ {
		line := bytes.TrimSpace(lines.Bytes())
		if !utf8.Valid(line) {
			return fmt.Errorf("line %d: invalid UTF-8", n)
		}
		if len(line) == 0 {
			continue
		}
		if err := f(line); err != nil {
			return fmt.Errorf("line %d: %w", n, err)
		}
	}
	if err := lines.Err(); err != nil {
		return fmt.Errorf("line %d: %w", n, err)
	}
	return nil
}

// Open opens a file for reading. The name "-" is standard input.
func Open(name string) (io.ReadCloser, error) {
	if name == "-" {
		return io.NopCloser(os.Stdin), nil
	}
	return os.Open(name)
}

// Create makes a buffered file, gzipped if its name ends in ".gz". The name "-" is standard output.
// Close reports any write that failed.
func Create(name string) (io.WriteCloser, error) {
	if name == "-" {
		return &file{Writer: bufio.NewWriterSize(os.Stdout, 64<<10)}, nil
	}
	f, err := os.Create(name)
	if err != nil {
		return nil, err
	}
	if !strings.HasSuffix(name, ".gz") {
		return &file{bufio.NewWriterSize(f, 64<<10), []io.Closer{f}}, nil
	}
	zipped := gzip.NewWriter(f)
	return &file{bufio.NewWriterSize(zipped, 64<<10), []io.Closer{zipped, f}}, nil
}

type file struct {
	*bufio.Writer
	layers []io.Closer
}

func (f *file) Close() error {
	err := f.Flush()
	for _, layer := range f.layers {
		err = errors.Join(err, layer.Close())
	}
	return err
}
