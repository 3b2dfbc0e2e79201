package text

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"math"
	"slices"
	"sync"

	"github.com/stetsync/stet/internal/compress"
)

// This file writes and reads all of a shelf but its cells. README.md describes the bytes.

const shelfV4 = 0xD4

// IsShelf reports whether some bytes are meant as a shelf, and not as a snapshot.
func IsShelf(b []byte) bool { return len(b) > 0 && b[0] == shelfV4 }

// Bytes returns the shelf for OpenShelf. The caller must not change them.
func (s *Shelf) Bytes() []byte { return s.bytes }

// Pieces returns Bytes in parts: the index, the top, and each layer from the oldest on. A layer that a cut does not touch
// keeps its bytes.
func (s *Shelf) Pieces() [][]byte { return s.pieces }

// A volume is one column of the words of some neighbouring cells, which are compressed together.
type volume struct {
	blocks, size, codec int
	packed              []byte

	once  sync.Once
	raw   []byte
	words [][]byte // by block; nil if it is damaged
}

// looseCodec is Zstandard, in a volume that may well be smaller if it is sorted.
const looseCodec = compress.Codecs - 1

func (v *volume) unpack() ([]byte, error) {
	if v.codec == looseCodec {
		return compress.Expand(v.packed, compress.Zstandard, v.size)
	}
	return compress.Expand(v.packed, v.codec, v.size)
}

// pack compresses a new volume, loosely if its codec says so, and reads it back.
func (v *volume) pack() {
	if v.codec == looseCodec {
		v.packed, _ = compress.Quickly(nil, v.raw)
	} else if v.size >= 32 {
		v.packed, v.codec = compress.TightlyUnchecked(nil, v.raw)
	}
	if back, err := v.unpack(); len(v.packed) >= v.size || err != nil || !bytes.Equal(back, v.raw) {
		v.packed, v.codec = v.raw, compress.Stored
	}
}

// IsLoose reports whether some of the shelf was written with Effort.Loose.
func (s *Shelf) IsLoose() bool {
	return slices.ContainsFunc(s.layers, func(l *layer) bool {
		return slices.ContainsFunc(l.cells, func(c cell) bool { return c.traits&isLoose != 0 }) ||
			slices.ContainsFunc(slices.Concat(l.volumes[:]...), func(v *volume) bool { return v.codec == looseCodec })
	})
}

func (v *volume) expand() error {
	v.once.Do(func() {
		raw, err := v.unpack()
		r := &reader{err: err}
		r.columns = []source{{rest: raw, reader: r}}
		all := make([][]byte, v.blocks)
		for i := range all {
			all[i] = r.at(0).bytes(int(r.at(0).uint(math.MaxInt32)))
		}
		if r.close() == nil && len(raw) == v.size {
			v.raw, v.words = raw, all
		}
	})
	if v.words == nil {
		return corrupt("some words of a shelf do not expand")
	}
	return nil
}

// wordsOf returns one column of a cell's words.
func (l *layer) wordsOf(column, block int) ([]byte, error) {
	for _, v := range l.volumes[column] {
		if block >= v.blocks {
			block -= v.blocks
		} else if err := v.expand(); err != nil {
			return nil, err
		} else {
			return v.words[block], nil
		}
	}
	return nil, nil
}

func (t *tally) fields() []*uint32 {
	return []*uint32{&t.records, &t.carried, &t.late, &t.roots, &t.strips, &t.writes, &t.marks, &t.labels}
}

func (s *summary) fields() []*uint32 {
	return []*uint32{&s.bytes, &s.hidden, &s.slots, &s.marks, &s.overlap, &s.depth}
}

// shelve writes a shelf that has the given blocks.
func (p *plan) shelve(blocks []stack) (*Shelf, error) {
	layers := make([]*layer, len(p.groups))
	var fresh []*volume
	for i, g := range p.groups {
		l := &layer{pins: g.pins, released: g.released, cells: make([]cell, len(blocks))}
		var old *layer // that may have some of the same volumes
		if p.from != nil && g.isTop() {
			old = p.from.top()
		} else if p.from != nil && g.from < len(p.from.layers)-1 {
			old = p.from.layers[g.from]
		}
		cells := make([]placed, len(blocks))
		for j := range blocks {
			cells[j], l.cells[j] = blocks[j].cells[i], blocks[j].cells[i].cell
		}
		for column := range l.volumes {
			var err error
			if l.volumes[column], err = bind(cells, column, old, p.effort.size().volume, p.effort.Loose && g.isTop()); err != nil {
				return nil, err
			}
			for _, v := range l.volumes[column] {
				if v.packed == nil {
					fresh = append(fresh, v)
				}
			}
		}
		layers[i] = l
	}
	_ = p.effort.each(len(fresh), func(i int) error {
		fresh[i].pack()
		return nil
	})
	s := Shelf{layers: layers, counted: p.groups[0].counted}
	for _, b := range blocks {
		s.blocks = append(s.blocks, b.summary)
	}
	return OpenShelf(s.encode())
}

// bind gathers one column of a layer's words into volumes. Those that are not the old layer's have yet to be packed.
// A loose one is small, so that the next cut need touch little.
func bind(cells []placed, column int, old *layer, size int, loose bool) (volumes []*volume, err error) {
	known := map[int]*volume{} // by its first block
	if old != nil {
		first := 0
		for _, v := range old.volumes[column] {
			if loose || v.codec != looseCodec {
				known[first] = v
			}
			first += v.blocks
		}
	}
	least, most := size/2, size+size/2
	if loose {
		least, most = 0, 1+size/32
	}
	same := func(v *volume, first int) bool {
		for i := first; i < first+v.blocks; i++ {
			switch {
			case i >= len(cells):
				return false
			case cells[i].layer == old && cells[i].block == i:
			case cells[i].layer != nil || v.expand() != nil || !bytes.Equal(v.words[i-first], cells[i].words[column]):
				return false
			}
		}
		return v.size >= least || first+v.blocks == len(cells)
	}
	for i := 0; i < len(cells); {
		if v := known[i]; v != nil && same(v, i) {
			volumes, i = append(volumes, v), i+v.blocks
			continue
		}
		var raw []byte
		first := i
		for ; i < len(cells) && len(raw) < most && (len(raw) <= least || known[i] == nil); i++ {
			c := &cells[i]
			words := c.words[column]
			if c.layer != nil {
				if words, err = c.layer.wordsOf(column, c.block); err != nil {
					return nil, err
				}
			}
			raw = append(binary.AppendUvarint(raw, uint64(len(words))), words...)
		}
		if len(raw) > i-first || i < len(cells) {
			volumes = append(volumes, &volume{blocks: i - first, size: len(raw), codec: looseCodec * int(one(loose)), raw: raw})
		}
	}
	return volumes, nil
}

func (l *layer) encode() (out column) {
	out.uint(uint64(2*len(l.pins)) + uint64(one(l.released)))
	previous := uint32(0)
	for _, pin := range l.pins {
		out.uint(uint64(pin - previous))
		previous = pin
	}
	for _, c := range l.cells {
		if out.string(string(c.bytes)); len(c.bytes) > 0 {
			for _, n := range c.fields() {
				out.uint(uint64(*n))
			}
			out.uint(uint64(c.inherited)*allTraits + uint64(c.traits))
		}
	}
	for _, volumes := range l.volumes {
		for _, v := range volumes {
			out.uint(uint64(v.blocks))
			out.uint(uint64(v.size)*compress.Codecs + uint64(v.codec))
			out.string(string(v.packed))
		}
		out.uint(0)
	}
	return out
}

func (s *Shelf) encode() []byte {
	index := column{shelfV4}
	index.uint(uint64(s.counted))
	index.uint(uint64(len(s.blocks)))
	for _, b := range s.blocks {
		index = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(index, b.text), b.fingerprint.marks)
		for _, n := range b.fields() {
			index.uint(uint64(*n))
		}
	}
	var body []byte
	index.uint(uint64(len(s.layers)))
	for _, l := range append([]*layer{s.top()}, s.layers[:len(s.layers)-1]...) {
		piece := l.encode()
		index.uint(uint64(len(piece)))
		body = append(body, piece...)
	}
	index.string(string(make([]byte, max(0, (s.cost()-freeMemory)/memoryPerByte-int64(len(index)+len(body))))))
	sum := crc32.Update(crc32.Checksum(index, castagnoli), castagnoli, body)
	return append(binary.LittleEndian.AppendUint32(index, sum), body...)
}

// About what reading allocates, in bytes, for each thing that a shelf counts.
const (
	cellMemory  = 64
	stripMemory = 96
	trackMemory = 24
	labelMemory = 8
)

// cost returns about what reading every cell allocates, which bounds the time too.
func (s *Shelf) cost() (bytes int64) {
	for _, l := range s.layers {
		for _, c := range l.cells {
			bytes += cellMemory + stripMemory*int64(c.strips) + trackMemory*(int64(c.writes)+int64(c.marks)) + labelMemory*int64(c.labels)
		}
		for _, v := range slices.Concat(l.volumes[:]...) {
			bytes += int64(v.size)
		}
	}
	return bytes
}

// OpenShelf returns the shelf that has the given Bytes, and keeps them. It checks their checksum and reads the index, but no
// cell. Bad bytes give an error that wraps ErrCorrupt, here or when a cell is read.
func OpenShelf(b []byte) (*Shelf, error) {
	if !IsShelf(b) {
		return nil, corrupt("it is not a shelf")
	}
	r := &reader{memory: freeMemory + memoryPerByte*int64(len(b))}
	r.columns = []source{{rest: b[1:], reader: r}}
	in, s := r.at(0), &Shelf{bytes: b}
	s.counted = uint32(in.uint(math.MaxInt32 + Grace))
	s.blocks = make([]summary, in.uint(uint64(len(b)/16)))
	for i := 0; i < len(s.blocks) && r.err == nil; i++ {
		if sums := in.bytes(16); sums != nil {
			s.blocks[i].text = binary.LittleEndian.Uint64(sums) % hashPrime
			s.blocks[i].fingerprint.marks = binary.LittleEndian.Uint64(sums[8:]) % hashPrime
		}
		for _, n := range s.blocks[i].fields() {
			*n = in.uint32()
		}
	}
	sizes := make([]int, in.uint(uint64(len(b)/(5+len(s.blocks)))))
	for i := range sizes {
		sizes[i] = int(in.uint(uint64(len(b))))
	}
	in.bytes(int(in.uint(uint64(len(b))))) // padding
	index := b[:len(b)-len(in.rest)]
	if sum := in.bytes(4); sum == nil || binary.LittleEndian.Uint32(sum) != crc32.Update(crc32.Checksum(index, castagnoli), castagnoli, in.rest) {
		return nil, corrupt("the checksum does not match")
	}
	if len(sizes) == 0 || len(s.blocks) == 0 || s.counted < Grace {
		return nil, corrupt("the index of a shelf is impossible")
	}
	s.pieces = [][]byte{b[:len(index)+4]}
	for _, size := range sizes {
		rest := in.rest
		l := readLayer(in, len(s.blocks))
		if r.err != nil || len(rest)-len(in.rest) != size {
			return nil, corrupt("a layer is malformed")
		}
		l.bytes = rest[:size:size]
		s.layers, s.pieces = append(s.layers, l), append(s.pieces, l.bytes)
	}
	s.layers = append(s.layers[1:], s.layers[0])
	if r.charge(s.cost()); !s.link() {
		r.fail("the layers do not fit together")
	}
	if err := r.close(); err != nil {
		return nil, err
	}
	return s, nil
}

func readLayer(in *source, blocks int) *layer {
	head := in.uint(uint64(2 * len(in.rest)))
	l := &layer{pins: make(pins, head/2), released: head%2 == 1, cells: make([]cell, blocks)}
	if len(l.pins) == 0 {
		in.fail("a layer has no pin")
	}
	pin := uint32(0)
	for i := range l.pins {
		pin += uint32(in.uint(uint64(maxCut - pin)))
		l.pins[i] = pin
	}
	for i := range l.cells {
		c := &l.cells[i]
		if c.bytes = in.bytes(int(in.uint(math.MaxInt32))); len(c.bytes) > 0 {
			for _, n := range c.fields() {
				*n = uint32(in.uint(maxRecords))
			}
			both := in.uint(uint64(c.labels+1)*allTraits - 1)
			c.inherited, c.traits = uint32(both/allTraits), uint32(both%allTraits)
		}
	}
	for column := range l.volumes {
		for left := blocks; ; {
			v := &volume{blocks: int(in.uint(uint64(left)))}
			if v.blocks == 0 {
				break
			}
			head := in.uint(math.MaxInt32)
			v.size, v.codec, v.packed = int(head/compress.Codecs), int(head%compress.Codecs), in.bytes(int(in.uint(math.MaxInt32)))
			l.volumes[column], left = append(l.volumes[column], v), left-v.blocks
		}
	}
	return l
}

// link tells each cell how many of its records live, and reports whether the counts and the pins are possible.
func (s *Shelf) link() bool {
	all, records := s.boundaries(), 0
	for i := range s.blocks {
		living := s.top().cells[i].records
		s.blocks[i].records, records = living, records+int(living)
		for _, l := range slices.Backward(s.layers) {
			c := &l.cells[i]
			if len(c.bytes) == 0 {
				*c = idleCell(living)
			}
			if max(c.carried, living+c.roots) > c.records {
				return false
			}
			c.living, living, records = living, c.carried, records+int(c.records-living)
		}
	}
	return records <= maxRecords && len(s.top().pins) == 1 && !s.top().released && slices.IsSorted(all) && len(slices.Compact(all)) == len(all)
}
