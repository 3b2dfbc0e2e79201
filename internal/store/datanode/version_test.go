package datanode

import (
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/stetsync/stet/internal/store/raftstore"
	"github.com/stetsync/stet/internal/wire"
)

func TestADirectoryOfAnEarlierStoreIsRefused(t *testing.T) {
	dir := t.TempDir()
	must(0, os.WriteFile(filepath.Join(dir, oldFile), []byte("1\n"), 0o600))
	if _, err := Start(patient(t), Config{Dir: dir}); !errors.Is(err, wire.ErrVersion) || len(must(os.ReadDir(dir))) != 1 {
		t.Errorf("it gave %v, and left %v", err, must(os.ReadDir(dir)))
	}
}

// The node has peers, so it would repair a disk that it took for damaged.
func TestADiskInANewerFormatIsRefusedAndLeftAsItIs(t *testing.T) {
	for name, renew := range map[string]func(dir string){
		"Pebble's": func(dir string) {
			marker := must(filepath.Glob(filepath.Join(dir, liveDir, "bulk", "marker.format-version.*")))[0]
			must(0, os.Rename(marker, strings.TrimSuffix(marker, filepath.Ext(marker))+".999"))
		},
		"Stet's": func(dir string) {
			d := must(openDisk(vfs.Default, filepath.Join(dir, liveDir, "urgent"), slog.New(slog.DiscardHandler), nil))
			d.Write([]raftstore.Change{{Key: []byte{0xff, 0xff}, Value: []byte{wire.Version + 1}}}, func() {})
			must(0, d.close())
		},
	} {
		t.Run(name, func(t *testing.T) {
			cfg := Config{Dir: t.TempDir()}
			n := startNode(t, cfg)
			must(0, n.Ready(patient(t)))
			must(0, n.Close())
			renew(cfg.Dir)
			before := contentsOf(cfg.Dir)
			cfg.Peers = []string{"127.0.0.1:0", "127.0.0.2:0", "127.0.0.3:0"}
			if _, err := Start(patient(t), cfg); !errors.Is(err, wire.ErrVersion) {
				t.Errorf("it gave %v", err)
			}
			if !maps.Equal(before, contentsOf(cfg.Dir)) {
				t.Error("the files have changed")
			}
		})
	}
}

func contentsOf(dir string) map[string]string {
	files := map[string]string{}
	must(0, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			files[path] = string(must(os.ReadFile(path)))
		}
		return err
	}))
	return files
}
