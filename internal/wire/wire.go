// Package wire reads and writes the few primitives that Stet's messages and records are made of.
package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math"
)

// ErrMalformed is what a Reader reports about any bytes that it cannot make sense of.
var ErrMalformed = errors.New("malformed or damaged bytes")

// Version is the format in which all is stored. There is only one, because entries and ledgers are inside nearly everything.
// Every format since OldestVersion, which is that of releases 1.0 and 1.1, is still read.
const (
	Version       = 7
	OldestVersion = 3
)

// ErrVersion means that stored data is sound, but not for this version to read.
var ErrVersion = errors.New("it was written by another version of Stet")

// CheckVersion returns an error unless this build reads a format.
func CheckVersion(v int) error {
	if v < OldestVersion || v > Version {
		return fmt.Errorf("%w: it is in format %d, and this one reads formats %d to %d", ErrVersion, v, OldestVersion, Version)
	}
	return nil
}

// A Writer appends values to itself.
type Writer []byte

func (w *Writer) Byte(v byte)     { *w = append(*w, v) }
func (w *Writer) Uint(v uint64)   { *w = binary.AppendUvarint(*w, v) }
func (w *Writer) Uint32(v uint32) { w.Uint(uint64(v)) }
func (w *Writer) Int(v int)       { w.Uint(uint64(v)) }
func (w *Writer) Fixed(v uint64)  { *w = binary.LittleEndian.AppendUint64(*w, v) }
func (w *Writer) Raw(v []byte)    { *w = append(*w, v...) }
func (w *Writer) Bytes(v []byte)  { w.Int(len(v)); w.Raw(v) }
func (w *Writer) Text(v string)   { w.Int(len(v)); *w = append(*w, v...) }

func (w *Writer) Bool(v bool) {
	if v {
		w.Byte(1)
	} else {
		w.Byte(0)
	}
}

// Flags writes booleans as one number, the first in its lowest bit. Up to seven take one byte.
func (w *Writer) Flags(flags ...bool) {
	var b uint64
	for i, set := range flags {
		if set {
			b |= 1 << i
		}
	}
	w.Uint(b)
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Sum returns the bytes written, followed by their checksum.
func (w Writer) Sum() []byte {
	return binary.LittleEndian.AppendUint32(w, crc32.Checksum(w, castagnoli))
}

// A Reader takes values off the front of Rest. After the first failure it returns zeros, so check Err once at the end.
type Reader struct {
	Rest   []byte
	Err    error
	Format byte // what Version has read, for a decoder that must tell the formats apart
}

// Checked returns a reader of what Sum returned, already failed if the checksum is wrong.
func Checked(b []byte) Reader {
	n := len(b) - 4
	if n < 0 || crc32.Checksum(b[:n], castagnoli) != binary.LittleEndian.Uint32(b[n:]) {
		return Reader{Err: ErrMalformed}
	}
	return Reader{Rest: b[:n]}
}

// Require fails the reader unless ok.
func (r *Reader) Require(ok bool) {
	if !ok {
		r.Rest, r.Err = nil, ErrMalformed
	}
}

// More reports whether anything is left.
func (r *Reader) More() bool { return len(r.Rest) > 0 }

// Done returns the reader's error, or one if anything is left.
func (r *Reader) Done() error {
	r.Require(!r.More())
	return r.Err
}

// Raw returns the next n bytes without copying them.
func (r *Reader) Raw(n int) []byte {
	if r.Require(n <= len(r.Rest)); r.Err != nil {
		return nil
	}
	v := r.Rest[:n:n]
	r.Rest = r.Rest[n:]
	return v
}

func (r *Reader) Byte() byte {
	if b := r.Raw(1); b != nil {
		return b[0]
	}
	return 0
}

// Version reads a byte. It returns the reader's error, or else CheckVersion's.
func (r *Reader) Version() error {
	if r.Format = r.Byte(); r.Err == nil {
		return CheckVersion(int(r.Format))
	}
	return r.Err
}

func (r *Reader) Fixed() uint64 {
	if b := r.Raw(8); b != nil {
		return binary.LittleEndian.Uint64(b)
	}
	return 0
}

func (r *Reader) Uint() uint64 {
	v, n := binary.Uvarint(r.Rest)
	if r.Require(n > 0); r.Err != nil {
		return 0
	}
	r.Rest = r.Rest[n:]
	return v
}

// Upto reads a number, and fails if it is over most.
func (r *Reader) Upto(most uint64) uint64 {
	v := r.Uint()
	if r.Require(v <= most); r.Err != nil {
		return 0
	}
	return v
}

// Count reads the length of a list whose items take at least a byte each, so that it is safe to allocate.
func (r *Reader) Count() int { return int(r.Upto(uint64(len(r.Rest)))) }

func (r *Reader) Uint32() uint32 { return uint32(r.Upto(math.MaxUint32)) }
func (r *Reader) Int() int       { return int(r.Upto(math.MaxInt32)) }
func (r *Reader) Bool() bool     { return r.Upto(1) == 1 }
func (r *Reader) Bytes() []byte  { return r.Raw(r.Count()) }
func (r *Reader) Text() string   { return string(r.Bytes()) }

// Flags reads what Writer.Flags wrote.
func (r *Reader) Flags(flags ...*bool) {
	b := r.Upto(1<<len(flags) - 1)
	for i, set := range flags {
		*set = b>>i&1 == 1
	}
}

// List reads a count and then that many items.
func List[T any](r *Reader, item func() T) (list []T) {
	for n := r.Count(); n > 0 && r.Err == nil; n-- {
		list = append(list, item())
	}
	return list
}
