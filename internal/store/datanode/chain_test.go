package datanode

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/store/raftstore"
)

// Pebble begins with small memtables and flushes them only together, so the first writes are in several logs at once.
func TestAnyMissingWriteAheadLogIsNoticed(t *testing.T) {
	files, log := vfs.NewCrashableMem(), slog.New(slog.DiscardHandler)
	d := must(openDisk(files, "db", log, func(error) {}))
	defer d.close()
	d.alone = true
	for i := range 20 {
		d.writeNow(raftstore.Change{Key: []byte{byte(i)}, Value: make([]byte, 50_000)})
	}
	logs := slices.DeleteFunc(must(files.List("db")), func(name string) bool { return !strings.HasSuffix(name, ".log") })
	if len(logs) < 3 {
		t.Fatalf("there is no log in the middle of %v", logs)
	}
	for _, lost := range append(logs, "") {
		left := files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))})
		if lost != "" {
			must(0, left.Remove("db/"+lost))
		}
		read, err := readDisk(left, "db", log)
		if read != nil {
			read.db.Close()
		}
		if errors.Is(err, store.ErrDamaged) != (lost != "") {
			t.Errorf("without %q of %v: %v", lost, logs, err)
		}
	}
}

func TestALoneNodeDoesNotStartWithoutItsDatabase(t *testing.T) {
	cfg := Config{Dir: t.TempDir()}
	n := must(Start(t.Context(), cfg))
	eventually(t, "it has noted its identity", func() bool { return n.readIdentity() != nil })
	n.Close()
	must(0, os.RemoveAll(n.path(liveDir)))
	if again, err := Start(t.Context(), cfg); !errors.Is(err, store.ErrDamaged) || n.exists(liveDir) {
		t.Errorf("the start gives %v, or has made a database", err)
		if err == nil {
			again.Close()
		}
	}
}
