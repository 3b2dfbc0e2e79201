package confine

import (
	"encoding/gob"
	"slices"
)

// Bulky is for a pointer to an argument or a result that may hold very many bytes. Gob would keep several copies of those,
// so they cross after the rest, in pieces.
type Bulky interface {
	Detach() [][]byte // must change nothing that a copy of the value shares
	Attach([][]byte)
}

const pieceBytes = 256 << 10

func send[T any](to *gob.Encoder, value T) error {
	var blobs [][]byte
	if bulky, ok := any(&value).(Bulky); ok {
		blobs = bulky.Detach()
	}
	var lengths []int
	for _, blob := range blobs {
		lengths = append(lengths, len(blob))
	}
	if err := to.Encode(value); err != nil {
		return err
	}
	if err := to.Encode(lengths); err != nil {
		return err
	}
	for _, blob := range blobs {
		for piece := range slices.Chunk(blob, pieceBytes) {
			if err := to.Encode(piece); err != nil {
				return err
			}
		}
	}
	return nil
}

func receive[T any](from *gob.Decoder, value *T) error {
	var lengths []int
	if err := from.Decode(value); err != nil {
		return err
	}
	if err := from.Decode(&lengths); err != nil {
		return err
	}
	blobs := make([][]byte, len(lengths))
	var piece []byte
	for i, length := range lengths {
		blobs[i] = slices.Grow(blobs[i], length)
		for len(blobs[i]) < length {
			if err := from.Decode(&piece); err != nil {
				return err
			}
			blobs[i] = append(blobs[i], piece...)
		}
	}
	if bulky, ok := any(value).(Bulky); ok {
		bulky.Attach(blobs)
	}
	return nil
}
