package store

import (
	"encoding/binary"
	"fmt"
	"unicode/utf8"

	"github.com/cespare/xxhash/v2"
)

// Each Kind has one stream of messages. A message is laid out as
//
//	verb (1) | name's length (1) | name | number (uvarint) | ref (8) | data | sum (8)
//
// where sum is the XXH64 of all that precedes it. A new format would use new verbs.
type verb uint8

const (
	// verbAppend offers record number of a log. ref is the sum of the record before it.
	verbAppend verb = iota + 1
	// verbTrim discards the records of a log whose sequence is below number.
	verbTrim
	// verbCheckpoint says that the live messages at sequence number had the digest ref.
	verbCheckpoint
	// verbBarrier does nothing. Whoever has applied it has applied all that was committed before it was sent.
	verbBarrier
)

// A header is what is known of a message without its data.
type header struct {
	name             string
	number, ref, sum uint64
	seq              uint64 // its place in the stream
	size             uint32 // of the data
	verb             verb
}

func (h header) pos() Pos { return Pos{Number: h.number, Sum: h.sum, Seq: h.seq} }

// follows reports whether h is the record that comes after p.
func (h header) follows(p Pos) bool { return h.number == p.Number+1 && h.ref == p.Sum }

// is reports whether a message is sound, and the one that h describes.
func (h header) is(message []byte) bool {
	got, _, err := decode(h.seq, message)
	return err == nil && got.sum == h.sum
}

func encode(v verb, name string, number, ref uint64, data []byte) []byte {
	b := make([]byte, 0, len(name)+len(data)+28)
	b = append(append(b, byte(v), byte(len(name))), name...)
	b = binary.AppendUvarint(b, number)
	b = binary.LittleEndian.AppendUint64(b, ref)
	b = append(b, data...)
	return binary.LittleEndian.AppendUint64(b, xxhash.Sum64(b))
}

// decode checks a message, and returns its header and its data, which is part of b.
func decode(seq uint64, b []byte) (header, []byte, error) {
	if end := len(b) - 8; end > 2 && end > 2+int(b[1]) && sumOf(b) == xxhash.Sum64(b[:end]) {
		name, rest := b[2:2+int(b[1])], b[2+int(b[1]):end:end]
		if number, n := binary.Uvarint(rest); n > 0 && len(rest) >= n+8 {
			data := rest[n+8:]
			return header{
				verb: verb(b[0]), name: string(name), number: number, seq: seq, size: uint32(len(data)),
				ref: binary.LittleEndian.Uint64(rest[n:]), sum: sumOf(b),
			}, data, nil
		}
	}
	return header{}, nil, fmt.Errorf("%w: message %d fails its checksum", ErrDamaged, seq)
}

const kinds = int(Kinds)

var kindNames = [kinds]string{"partition", "manuscript", "setting", "version", "image"}

func (k Kind) String() string {
	if int(k) >= kinds {
		return fmt.Sprintf("kind(%d)", uint8(k))
	}
	return kindNames[k]
}

// Check returns an error if no log can have this address.
func (l Log) Check() error {
	if int(l.Kind) >= kinds || len(l.Name) > 255 || !utf8.ValidString(l.Name) {
		return fmt.Errorf("store: no log can be called %v %q", l.Kind, l.Name)
	}
	return nil
}

// encodeAppend returns the message that offers a record.
func encodeAppend(log Log, after Pos, data []byte) ([]byte, error) {
	if len(data) > MaxRecord {
		return nil, fmt.Errorf("store: a record of %d bytes is over the limit of %d", len(data), MaxRecord)
	}
	if err := log.Check(); err != nil {
		return nil, err
	}
	return encode(verbAppend, log.Name, after.Number+1, after.Sum, data), nil
}

// sumOf returns the checksum that ends a message.
func sumOf(message []byte) uint64 { return binary.LittleEndian.Uint64(message[len(message)-8:]) }
