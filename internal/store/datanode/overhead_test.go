//go:build linux

package datanode

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/stetsync/stet/internal/store/raftstore"
)

func TestManySweepsLeaveLittleBehind(t *testing.T) {
	t.Parallel()
	files := vfs.NewMem()
	withBulkDisk(files, "node", func(d *disk) {
		for sweeps := range 400 {
			d.writeNow(raftstore.Change{Key: numbered(0), Value: noise(10)})
			must(0, d.sweep(t.Context()))
			var size int64
			for _, name := range must(files.List(d.dir)) {
				if info, err := files.Stat(files.PathJoin(d.dir, name)); err == nil {
					size = max(size, info.Size())
				}
			}
			if size > 10_000 {
				t.Errorf("after %d sweeps of ten bytes, a file has %d", sweeps, size)
				return
			}
		}
	})
}
