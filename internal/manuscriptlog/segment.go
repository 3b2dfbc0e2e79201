package manuscriptlog

import (
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/stetsync/stet/internal/wire"
	"github.com/stetsync/stet/text"
)

// A Segment is consecutive entries of a log: in rows, which are quick to write and join, or packed in columns.
type Segment struct {
	After, Last uint64 // it holds the entries with After < index <= Last
	Packed      bool
	Data        []byte
}

// Append adds the segment's bytes to b.
func (s Segment) Append(b []byte) []byte {
	w := wire.Writer(b)
	w.Uint(s.After)
	w.Uint(s.Last - s.After)
	w.Bool(s.Packed)
	w.Bytes(s.Data)
	return w
}

// DecodeSegment is the inverse of Append. The segment shares b.
func DecodeSegment(b []byte) (Segment, error) {
	r := &wire.Reader{Rest: b}
	s := ReadSegment(r)
	return s, r.Done()
}

// ReadSegment reads what Append wrote.
func ReadSegment(r *wire.Reader) Segment {
	after := r.Upto(1 << 62)
	return Segment{after, after + uint64(r.Int()), r.Bool(), r.Bytes()}
}

// Each calls f on the entries after the given index, until it fails. The entry is only valid during the call.
func (s Segment) Each(after uint64, f func(index uint64, e *Entry) error) error {
	if after >= s.Last {
		return nil
	}
	r, edits, err := s.open()
	if err != nil {
		return err
	}
	var e Entry
	for index := s.After + 1; index <= s.Last; index++ {
		if !s.Packed {
			e.Read(&r)
		} else if n := e.readHead(&r); n <= len(edits) {
			e.Edits = edits[:n:n]
			edits = edits[n:]
		} else {
			r.Require(false)
		}
		if r.Err != nil {
			return r.Err
		}
		if index > after {
			if err := f(index, &e); err != nil {
				return err
			}
		}
	}
	return r.Done()
}

// Add appends an entry to a segment that is in rows.
func (s *Segment) Add(e *Entry) {
	e.Write((*wire.Writer)(&s.Data))
	s.Last++
}

// From returns the entries after an index within the segment, in rows.
func (s Segment) From(after uint64) (Segment, error) {
	if after == s.After && !s.Packed {
		return s, nil
	}
	var rows wire.Writer
	err := s.Each(after, func(_ uint64, e *Entry) error {
		e.Write(&rows)
		return nil
	})
	return Segment{After: after, Last: s.Last, Data: rows}, err
}

// packedHeads bounds the heads of one packed segment.
const packedHeads = 64 << 20

var (
	compressor = sync.OnceValue(func() *zstd.Encoder {
		z, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false),
			zstd.WithWindowSize(64<<10), zstd.WithEncoderConcurrency(4))
		return z
	})
	decompressor = sync.OnceValue(func() *zstd.Decoder {
		z, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(packedHeads))
		return z
	})
)

// open returns the rows, or else the entries' heads and all their edits.
func (s Segment) open() (rows wire.Reader, edits []text.Edit, err error) {
	r := wire.Reader{Rest: s.Data}
	if !s.Packed {
		return r, nil, nil
	}
	rows.Rest, err = decompressor().DecodeAll(r.Bytes(), nil)
	if err == nil {
		edits, err = text.DecodeBatch(r.Rest)
	}
	return rows, edits, err
}

// Pack returns the segment in whichever form is smaller.
func (s Segment) Pack() (Segment, error) {
	if s.Packed || len(s.Data) < 200 {
		return s, nil
	}
	var heads, w wire.Writer
	var edits []text.Edit
	err := s.Each(s.After, func(_ uint64, e *Entry) error {
		e.writeHead(&heads)
		if cap(edits)-len(edits) < len(e.Edits) { // append would grow a long list by only a quarter
			edits = slices.Grow(edits, max(len(edits), len(e.Edits)))
		}
		edits = append(edits, e.Edits...)
		return nil
	})
	if err != nil || len(heads) > packedHeads {
		return s, err
	}
	w.Bytes(compressor().EncodeAll(heads, nil))
	w.Raw(text.EncodeBatch(edits))
	if len(w) < len(s.Data) {
		s.Packed = true
		s.Data = w
	}
	return s, err
}
