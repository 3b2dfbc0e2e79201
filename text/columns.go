package text

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"math"
	"slices"
	"sync"

	"github.com/stetsync/stet/internal/compress"
)

// This file is the container that snapshots and batches share. README.md describes its bytes.

// ErrCorrupt is wrapped by every error about bytes that are not a sound snapshot or batch.
var ErrCorrupt = errors.New("damaged or unknown encoding")

func corrupt(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrCorrupt, fmt.Sprintf(format, args...))
}

// The first byte says what follows, and in which version.
const (
	snapshotV2 = 0xD2
	snapshotV3 = 0xD3 // the same with fates; a text that has none is still written as V2
	batchV2    = 0xB2
)

// A decoder may allocate only in proportion to its input. An encoder pads the rare output that is denser than that.
const (
	freeMemory    = 1 << 20
	memoryPerByte = 1024
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// A column is one stream of values being written.
type column []byte

func (c *column) uint(v uint64) {
	if v < 0x80 {
		*c = append(*c, byte(v))
	} else {
		*c = binary.AppendUvarint(*c, v)
	}
}

func (c *column) int(v int64) { c.uint(uint64(v<<1 ^ v>>63)) }

func (c *column) string(s string) {
	c.uint(uint64(len(s)))
	*c = append(*c, s...)
}

// A table is the columns being written. If it has just one, all values go there in turn, which suits small things.
type table struct {
	columns []column
	memory  int64 // what the decoder will charge for, besides the columns

	// A digest's columns differ from a snapshot's only by what these say.
	digestAt    int           // in the header
	checksummed []groupedAttr // in order; nil unless it is wanted
}

func (t *table) at(i int) *column {
	if len(t.columns) == 1 {
		i = 0
	}
	return &t.columns[i]
}

// count writes how many things follow, each of which takes the decoder the given bytes of memory.
func (t *table) count(col, n, size int) {
	t.at(col).uint(uint64(n))
	t.memory += int64(n) * int64(size)
}

// A packedColumn is a column as it is stored.
type packedColumn struct {
	bytes []byte
	codec int
}

// pack compresses a column if that pays, perhaps into the memory of scratch.
func (t *table) pack(i int, pack compress.Func, scratch *[]byte) packedColumn {
	raw, codec := t.columns[i], compress.Stored
	if len(raw) >= 32 && (len(t.columns) > 1 || len(raw) >= 192) {
		*scratch, codec = pack(*scratch, raw)
	}
	if codec == compress.Stored || len(*scratch)+2 >= len(raw) {
		return packedColumn{raw, compress.Stored}
	}
	return packedColumn{*scratch, codec}
}

// seal returns the finished bytes.
func (t *table) seal(kind byte, pack compress.Func) []byte {
	var scratch []byte
	return t.sealPacked(kind, func(i int) packedColumn { return t.pack(i, pack, &scratch) })
}

// sealWith is seal on several cores.
func (t *table) sealWith(kind byte, pack compress.Func, effort Effort) []byte {
	if effort.Cores <= 1 {
		return t.seal(kind, pack)
	}
	all := make([]packedColumn, len(t.columns))
	_ = effort.each(len(all), func(i int) error {
		all[i] = t.pack(i, pack, new([]byte))
		return nil
	})
	return t.sealPacked(kind, func(i int) packedColumn { return all[i] })
}

func (t *table) sealPacked(kind byte, packed func(column int) packedColumn) []byte {
	out := append(make(column, 0, 16+min(len(t.columns[0]), 256)), kind, byte(len(t.columns)))
	memory := t.memory
	for i, raw := range t.columns {
		memory += int64(len(raw))
		c := packed(i)
		if out.uint(uint64(len(c.bytes))*compress.Codecs + uint64(c.codec)); c.codec != compress.Stored {
			out.uint(uint64(len(raw)))
		}
		out = append(out, c.bytes...)
	}
	if short := (memory-freeMemory)/memoryPerByte - int64(len(out)); short > 0 {
		out = append(out, make([]byte, short)...)
	}
	return binary.LittleEndian.AppendUint32(out, crc32.Checksum(out, castagnoli))
}

// A reader is a table being read. After its first error every value is zero.
type reader struct {
	columns []source
	memory  int64 // what may still be allocated
	err     error
}

type source struct {
	rest        []byte
	raw, stored int // its sizes
	codec       int // of rest
	*reader
}

// unseal checks and decompresses what seal wrote, which must have one column or the given number.
func unseal(b []byte, kind byte, columns int) (*reader, error) {
	r, err := findColumns(b, kind, columns, math.MaxInt64)
	if err != nil {
		return nil, err
	}
	return r, r.expand(func(int) bool { return true })
}

// findColumns is unseal for a reader that may allocate only about so many bytes. It leaves the columns compressed.
func findColumns(b []byte, kind byte, columns int, memory int64) (*reader, error) {
	if len(b) < 7 || crc32.Checksum(b[:len(b)-4], castagnoli) != binary.LittleEndian.Uint32(b[len(b)-4:]) {
		return nil, corrupt("the checksum does not match")
	}
	if b[0] != kind || b[1] != 1 && int(b[1]) != columns {
		return nil, corrupt("it starts %#x, which is another format or version", b[:2])
	}
	r := &reader{columns: make([]source, b[1]), memory: freeMemory + min(memory, memoryPerByte*int64(len(b)))}
	in := source{rest: b[2 : len(b)-4], reader: r}
	for i := range r.columns {
		left := len(in.rest)
		head := in.uint(math.MaxInt32)
		size := head / compress.Codecs
		codec := int(head % compress.Codecs)
		if codec != compress.Stored {
			size = in.uint(math.MaxInt32)
		}
		data := in.bytes(int(head / compress.Codecs))
		r.columns[i] = source{data, int(size), left - len(in.rest), codec, r}
		r.charge(int64(size))
		if codec == compress.BlockSorted && kind == batchV2 { // too slow to let any laptop ask for
			r.fail("column %d has the wrong codec", i)
		}
	}
	if slices.ContainsFunc(in.rest, func(pad byte) bool { return pad != 0 }) {
		r.fail("bytes follow the last column")
	}
	return r, r.err
}

// expand decompresses some of the columns, or the only one. The others are left empty.
func (r *reader) expand(wanted func(column int) bool) error {
	var slow sync.WaitGroup
	for i := range r.columns {
		switch c := &r.columns[i]; {
		case len(r.columns) > 1 && !wanted(i):
			*c = source{reader: r}
		case c.codec == compress.BlockSorted:
			slow.Go(c.expand)
		default:
			c.expand()
		}
	}
	slow.Wait()
	for i, c := range r.columns {
		if c.codec != compress.Stored || len(c.rest) != c.raw {
			return corrupt("column %d does not expand to %d bytes", i, c.raw)
		}
	}
	return nil
}

func (s *source) expand() {
	if raw, err := compress.Expand(s.rest, s.codec, s.raw); err == nil {
		s.rest = raw
		s.codec = compress.Stored
	}
}

func (r *reader) at(i int) *source {
	if len(r.columns) == 1 {
		i = 0
	}
	return &r.columns[i]
}

func (r *reader) fail(format string, args ...any) {
	if r.err == nil {
		r.err = corrupt(format, args...)
	}
	for i := range r.columns {
		r.columns[i].rest = nil
	}
}

func (r *reader) charge(bytes int64) {
	r.memory -= bytes
	if r.memory < 0 {
		r.fail("it claims to hold more than its size allows")
	}
}

func (r *reader) count(col, size int) int {
	n := r.at(col).uint(math.MaxInt32)
	r.charge(int64(n) * int64(size))
	if r.err != nil {
		return 0
	}
	return int(n)
}

// close returns the first error, if there was one or anything is left unread.
func (r *reader) close() error {
	for i := range r.columns {
		if len(r.columns[i].rest) > 0 {
			r.fail("column %d is too long", i)
		}
	}
	return r.err
}

// uint reads a value that must be at most limit.
func (s *source) uint(limit uint64) uint64 {
	if len(s.rest) > 0 && s.rest[0] < 0x80 && uint64(s.rest[0]) <= limit {
		v := s.rest[0]
		s.rest = s.rest[1:]
		return uint64(v)
	}
	v, n := binary.Uvarint(s.rest)
	if n <= 0 || v > limit {
		s.fail("a number is missing or out of range")
		return 0
	}
	s.rest = s.rest[n:]
	return v
}

func (s *source) uint32() uint32 { return uint32(s.uint(math.MaxUint32)) }

func (s *source) int() int64 {
	v := s.uint(math.MaxUint64)
	return int64(v>>1) ^ -int64(v&1)
}

func (s *source) bytes(n int) []byte {
	if n > len(s.rest) {
		s.fail("it ends too soon")
		return nil
	}
	b := s.rest[:n:n]
	s.rest = s.rest[n:]
	return b
}

func (s *source) string() string { return string(s.bytes(int(s.uint(math.MaxInt32)))) }

// A dictionary numbers values from 1 as they first appear. A 0 in the column means that a new value is spelled out.
type dictionary[T comparable] struct {
	values []T
	ids    map[T]int // only once there are too many values to scan
}

// maxScanned is how many of a dictionary's values are found by scanning.
const maxScanned = 8

// index returns a value's index, or for a new one the index that it would get.
func (d *dictionary[T]) index(v T) int {
	for i := range min(len(d.values), maxScanned) {
		if d.values[i] == v {
			return i
		}
	}
	if i, ok := d.ids[v]; ok {
		return i
	}
	return len(d.values)
}

func (d *dictionary[T]) add(v T) {
	if len(d.values) >= maxScanned {
		if d.ids == nil {
			d.ids = map[T]int{}
		}
		d.ids[v] = len(d.values)
	}
	d.values = append(d.values, v)
}

func (d *dictionary[T]) clone() dictionary[T] {
	return dictionary[T]{slices.Clone(d.values), maps.Clone(d.ids)}
}

// intern returns the dictionary's own copy of a value, which it adds if need be.
func (d *dictionary[T]) intern(v T) T {
	i := d.index(v)
	if i == len(d.values) {
		d.add(v)
	}
	return d.values[i]
}

// put writes the value's number and returns its index, and whether the caller must now spell it out.
func (d *dictionary[T]) put(c *column, v T) (index int, fresh bool) {
	index = d.index(v)
	if index < len(d.values) {
		c.uint(uint64(index + 1))
		return index, false
	}
	d.add(v)
	c.uint(0)
	return index, true
}

// get reads what put wrote, calling spell for a new value.
func (d *dictionary[T]) get(s *source, spell func() T) (_ T, index int) {
	index = int(s.uint(uint64(len(d.values)))) - 1
	if index < 0 {
		index = len(d.values)
		d.values = append(d.values, spell())
	}
	return d.values[index], index
}

// replicas is a dictionary of replica ids.
type replicas struct{ dictionary[uint64] }

func (d *replicas) write(c, spelled *column, id uint64) (index int) {
	index, fresh := d.put(c, id)
	if fresh {
		spelled.uint(id)
	}
	return index
}

func (d *replicas) read(s, spelled *source) (id uint64, index int) {
	return d.get(s, func() uint64 { return spelled.uint(math.MaxUint64) })
}
