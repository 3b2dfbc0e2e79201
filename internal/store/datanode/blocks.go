package datanode

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math/bits"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// When a block's checksum fails, Pebble looks for a flipped bit by computing it 327,680 times more, and has no option against that.
// For a block with a large record, each reading would take half a minute. So those are checked before Pebble sees them.
const longBlock = 64 << 10

// A tableFile is one of Pebble's tables. Each long read of one is of a whole block, which ends with its checksum.
type tableFile struct{ vfs.File }

func (f tableFile) ReadAt(block []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(block, offset)
	if n == len(block) && n >= longBlock && blockSum(block[:n-4]) != binary.LittleEndian.Uint32(block[n-4:]) {
		return 0, fmt.Errorf("%w: the block of %d bytes at %d does not match its checksum", pebble.ErrCorruption, n, offset)
	}
	return n, err
}

// blockSum is the masked CRC of the table format.
func blockSum(data []byte) uint32 {
	const mask = 0xa282ead8
	return bits.RotateLeft32(crc32.Checksum(data, crc32.MakeTable(crc32.Castagnoli)), 17) + mask
}
