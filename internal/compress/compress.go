// Package compress packs the columns of snapshots, batches of edits and versions.
package compress

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"sync"

	kanzi "github.com/flanglet/kanzi-go/v2"
	"github.com/flanglet/kanzi-go/v2/bitstream"
	"github.com/flanglet/kanzi-go/v2/entropy"
	"github.com/flanglet/kanzi-go/v2/transform"
	"github.com/klauspost/compress/zstd"
)

// How a column is stored.
const (
	Stored = iota
	Zstandard
	BlockSorted
	Codecs = 4 // room in a column's header
)

var errCorrupt = errors.New("the compressed bytes are damaged")

// Block sorting does not pay on short columns. Very long ones are sorted in pieces, which bounds the memory that it needs.
// A column beyond maxColumn would hold up a cut for many seconds each time that it is written or read.
const (
	minSorted = 2 << 10
	maxSorted = 4<<20 - 4096
	maxColumn = 16 << 20
)

// A Func returns a column's stored form, which may use the memory of dst.
type Func func(dst, raw []byte) (_ []byte, codec int)

var (
	// The default level's tables miss the cache on nearly every byte of a short column, and gain it nothing.
	shortEncoders, longEncoders = zstdEncoders(zstd.SpeedFastest), zstdEncoders(zstd.SpeedDefault)

	zstdDecoder = sync.OnceValue(func() *zstd.Decoder {
		d, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecodeAllCapLimit(true), zstd.WithDecoderMaxWindow(8<<20))
		return d
	})
)

func zstdEncoders(level zstd.EncoderLevel) *sync.Pool {
	return &sync.Pool{New: func() any {
		e, _ := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithEncoderCRC(false), zstd.WithWindowSize(1<<20),
			zstd.WithAllLitEntropyCompression(true), zstd.WithLowerEncoderMem(true), zstd.WithEncoderLevel(level))
		return e
	}}
}

// Quickly compresses a column with Zstandard.
func Quickly(dst, raw []byte) ([]byte, int) {
	encoders := longEncoders
	if len(raw) < minSorted {
		encoders = shortEncoders
	}
	e := encoders.Get().(*zstd.Encoder)
	defer encoders.Put(e)
	return e.EncodeAll(raw, dst[:0]), Zstandard
}

// Tightly block-sorts a column if that is clearly smaller. What it writes may be the only copy, so it reads that back.
func Tightly(dst, raw []byte) ([]byte, int) {
	packed, codec := TightlyUnchecked(dst, raw)
	if codec == BlockSorted {
		if back, err := unsortPieces(packed, len(raw)); err != nil || !bytes.Equal(back, raw) {
			return Quickly(dst, raw)
		}
	}
	return packed, codec
}

// TightlyUnchecked is Tightly for a caller that reads it back itself.
func TightlyUnchecked(dst, raw []byte) ([]byte, int) {
	quick, codec := Quickly(dst, raw)
	if len(raw) < minSorted || len(raw) > maxColumn || len(quick) < 256 {
		return quick, codec
	}
	sorted, err := sortPieces(raw)
	if err != nil || len(sorted) > len(quick)-len(quick)/50 {
		return quick, codec
	}
	return sorted, BlockSorted
}

// Expand undoes a Func. It allocates in proportion to size, whatever the data says.
func Expand(data []byte, codec, size int) ([]byte, error) {
	switch {
	case codec == Stored:
		return data, nil
	case codec == Zstandard:
		return zstdDecoder().DecodeAll(data, make([]byte, 0, size+16)) // it is faster with a little room to overrun
	case codec == BlockSorted:
		return unsortPieces(data, size)
	}
	return nil, errCorrupt
}

// pieceSize divides a column into as few pieces as can be sorted, all of about one size.
func pieceSize(size int) int {
	pieces := (size + maxSorted - 1) / maxSorted
	return (size + pieces - 1) / pieces
}

// sortPieces returns one sorted block, or else several that each follow their length.
func sortPieces(raw []byte) (out []byte, _ error) {
	if len(raw) <= maxSorted {
		return sortBlock(raw)
	}
	for piece := range slices.Chunk(raw, pieceSize(len(raw))) {
		sorted, err := sortBlock(piece)
		if err != nil {
			return nil, err
		}
		out = append(binary.AppendUvarint(out, uint64(len(sorted))), sorted...)
	}
	return out, nil
}

func unsortPieces(data []byte, size int) ([]byte, error) {
	if size <= maxSorted {
		return unsortBlock(data, size)
	}
	raw := make([]byte, size)
	for piece := range slices.Chunk(raw, pieceSize(size)) {
		n, head := binary.Uvarint(data)
		if head <= 0 || n > uint64(len(data)-head) {
			return nil, errCorrupt
		}
		block, err := unsortBlock(data[head:][:n], len(piece))
		if err != nil || len(block) != len(piece) {
			return nil, errCorrupt
		}
		copy(piece, block)
		data = data[head:][n:]
	}
	if len(data) > 0 {
		return nil, errCorrupt
	}
	return raw, nil
}

// sortStages returns the Burrows-Wheeler transform, then sorted ranks, then runs of zeros.
func sortStages() *transform.ByteTransformSequence {
	bwt, _ := transform.NewBWTBlockCodec()
	ranks, _ := transform.NewSRT()
	zeros, _ := transform.NewZRLT()
	stages, _ := transform.NewByteTransformSequence([]kanzi.ByteTransform{bwt, ranks, zeros})
	return stages
}

// catch turns a panic, which is how kanzi reports some bad input, into an error.
func catch(err *error) {
	if recover() != nil {
		*err = errCorrupt
	}
}

type closingBuffer struct{ bytes.Buffer }

func (*closingBuffer) Close() error { return nil }

func sortBlock(raw []byte) (_ []byte, err error) {
	defer catch(&err)
	stages := sortStages()
	room := stages.MaxEncodedLen(len(raw))
	// The stages use their input as scratch space.
	in, mid := append(make([]byte, 0, room), raw...), make([]byte, room)
	_, n, err := stages.Forward(in, mid)
	if err != nil {
		return nil, err
	}
	var out closingBuffer
	out.Write(binary.AppendUvarint([]byte{stages.SkipFlags()}, uint64(n)))
	bits, _ := bitstream.NewDefaultOutputBitStream(&out, 4096)
	coder, _ := entropy.NewFPAQEncoder(bits)
	_, err = coder.Write(mid[:n])
	coder.Dispose()
	err = errors.Join(err, bits.Close())
	return out.Bytes(), err
}

func unsortBlock(data []byte, size int) (_ []byte, err error) {
	defer catch(&err)
	stages := sortStages()
	stages.SetSkipFlags(data[0])
	room := stages.MaxEncodedLen(size)
	n, head := binary.Uvarint(data[1:])
	if head <= 0 || n > uint64(room) {
		return nil, errCorrupt
	}
	bits, _ := bitstream.NewDefaultInputBitStream(io.NopCloser(bytes.NewReader(data[1+head:])), 4096)
	coder, _ := entropy.NewFPAQDecoder(bits)
	mid, raw := make([]byte, n, room), make([]byte, room)
	if _, err := coder.Read(mid); err != nil {
		return nil, err
	}
	_, m, err := stages.Inverse(mid, raw)
	return raw[:m], err
}
