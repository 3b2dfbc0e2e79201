package datanode

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math/bits"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable/blob"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/stetsync/stet/internal/store"
)

// When a block's checksum fails, Pebble looks for a flipped bit by computing it 327,680 times more, and has no option against that.
// For a block with a large record, each reading would take half a minute. So those are checked before Pebble sees them.
const longBlock = 64 << 10

// A tableFile is one of Pebble's tables. Each long read of one is of a whole block, which ends with its checksum.
type tableFile struct{ vfs.File }

func (f tableFile) ReadAt(block []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(block, offset)
	if n == len(block) && n >= longBlock {
		if err := checkBlock(block, offset); err != nil {
			return 0, err
		}
	}
	return n, err
}

func checkBlock(block []byte, offset int64) error {
	if n := len(block); n < 4 || blockSum(block[:n-4]) != binary.LittleEndian.Uint32(block[n-4:]) {
		return fmt.Errorf("%w: the block of %d bytes at %d does not match its checksum", pebble.ErrCorruption, n, offset)
	}
	return nil
}

// blockSum is the masked CRC of the table format.
func blockSum(data []byte) uint32 {
	const mask = 0xa282ead8
	return bits.RotateLeft32(crc32.Checksum(data, crc32.MakeTable(crc32.Castagnoli)), 17) + mask
}

// A blobFile is checked at every read, since Pebble 2.1 panics if it finds damage in one itself. For the same reason its errors are
// none that Pebble would take for that. A read is of a whole block, or of the footer.
type blobFile struct {
	vfs.File
	size int64
	fail func(error) error
}

func (f *files) openBlob(name string, file vfs.File, err error) (vfs.File, error) {
	fail := func(err error) error {
		if !errors.Is(classify(err), store.ErrDamaged) {
			return err
		}
		if err = (tableError{fmt.Errorf("%w: %s: %v", store.ErrDamaged, name, err), name}); f.damaged != nil {
			f.damaged(err)
		}
		return err
	}
	if err != nil {
		return nil, fail(err)
	}
	info, err := file.Stat()
	if err == nil && info.Size() < largeValue {
		err = io.ErrUnexpectedEOF
	}
	if err != nil {
		return nil, errors.Join(fail(err), file.Close())
	}
	return blobFile{file, info.Size(), fail}, nil
}

func (f blobFile) ReadAt(block []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(block, offset)
	switch {
	case n < len(block):
	case offset+int64(n) == f.size:
		var footer objstorage.MemObj
		if err = footer.Write(bytes.Clone(block)); err == nil {
			_, err = blob.NewFileReader(context.Background(), &footer, blob.FileReaderOptions{})
		}
	default:
		err = checkBlock(block, offset)
	}
	if err != nil {
		return 0, f.fail(err)
	}
	return n, nil
}
