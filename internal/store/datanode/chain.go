package datanode

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/stetsync/stet/internal/store"
)

// The count of writes shows that the last one is there, but not that all before it are: Pebble starts without a word if an older
// write-ahead log is missing. So each write sets a key of its own, its link, and deletes that of the write before. Writes that are
// lost from the middle leave a link too many. If they are lost from the start, the origin is missing.
var (
	originKey = []byte{0xff, 0xfe, 0} // the links follow it; the count comes first, so no other read steps over deleted ones
	chainEnd  = []byte{0xff, 0xfe, 1}
)

// extendChain adds the link of the write that has just been counted.
func (d *disk) extendChain(batch *pebble.Batch) (err error) {
	if d.link == nil {
		err = errors.Join(batch.DeleteRange(originKey, chainEnd, nil), batch.Set(originKey, nil, nil))
	} else {
		err = batch.Delete(d.link, nil)
	}
	d.link = binary.BigEndian.AppendUint64(append(d.link[:0], originKey...), d.count)
	return errors.Join(err, batch.Set(d.link, nil, nil))
}

// readChain fails if some write is missing. A database that only releases before 1.3 have written has no chain.
func (d *disk) readChain() error {
	v := d.View()
	defer v.Close()
	var keys [][]byte
	err := v.Scan(originKey, chainEnd, func(key, _ []byte) bool {
		keys = append(keys, key)
		return len(keys) <= 2
	})
	if err != nil || len(keys) == 0 {
		return err
	}
	if len(keys) != 2 || !bytes.Equal(keys[0], originKey) {
		return fmt.Errorf("%w: %s has its last write, but lacks some before it", store.ErrDamaged, d.dir)
	}
	d.link = keys[1]
	return nil
}
