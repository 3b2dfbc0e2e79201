//go:build linux

package datanode

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/store"
)

// A lone node has the only copy. If its start finds damage, it must leave the sound files as they are.
func TestARefusedStartDeletesNothing(t *testing.T) {
	for name, harm := range map[string]func(dir string){
		"a bit flips in the manifest": func(dir string) {
			manifests := must(filepath.Glob(filepath.Join(dir, "MANIFEST-*")))
			newest := manifests[len(manifests)-1]
			flip(newest, len(must(os.ReadFile(newest)))-1)
		},
		"an empty marker file is missing": func(dir string) {
			must(0, os.Remove(must(filepath.Glob(filepath.Join(dir, "marker.manifest.*")))[0]))
		},
	} {
		t.Run(name, func(t *testing.T) {
			cfg := Config{Dir: t.TempDir(), Sweep: time.Hour}
			m := &model{log: logOf(store.Manuscript, "novel")}
			for range 2 { // the second start moves the first one's records to a table
				n := startNode(t, cfg)
				m.fill(t, n.Client(), 10, 3000)
				must(0, n.Close())
			}
			held := func() (n int) {
				for _, r := range m.records {
					if path, _ := locate(cfg.Dir, r.Data[:16]); path != "" {
						n++
					}
				}
				return n
			}
			harm(filepath.Join(cfg.Dir, liveDir, "bulk"))
			before := held()

			n, err := Start(patient(t), cfg)
			if err == nil { // it has done without the file
				defer n.Close()
				checkAll(t, []store.Store{n.Client()}, m)
			} else if !errors.Is(err, store.ErrDamaged) {
				t.Fatal(err)
			} else if after := held(); after < before {
				t.Errorf("the files held %d records intact, and hold %d after a start that failed with: %v", before, after, err)
			}
		})
	}
}
