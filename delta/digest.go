package delta

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"math"
)

// Digest identifies a document by its text and formatting, however it is split into ops. It is 32 hexadecimal digits.
func (d Delta) Digest() string {
	hash := sha256.New()
	var buffer []byte
	add := func(s string) {
		buffer = binary.AppendUvarint(buffer, uint64(len(s)))
		buffer = append(buffer, s...)
	}
	if !d.isJoined() {
		d = d.Slice(0, math.MaxInt)
	}
	for _, op := range d {
		buffer = binary.AppendUvarint(buffer[:0], uint64(len(op.Attributes)))
		for _, a := range op.Attributes {
			add(a.Type)
			add(a.Name)
			add(a.Value)
		}
		add(op.Insert)
		hash.Write(buffer)
	}
	return hex.EncodeToString(hash.Sum(nil)[:16])
}

// isJoined reports whether a delta is a document as a Builder makes it, with no neighbours of one format.
func (d Delta) isJoined() bool {
	for i, op := range d {
		if op.Insert == "" || i > 0 && op.Attributes.Equal(d[i-1].Attributes) {
			return false
		}
	}
	return true
}
