package store

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"
)

// A miss only costs memory, so no other test would notice one.
func TestFindMessage(t *testing.T) {
	n := startNode(t, NodeConfig{Dir: t.TempDir()})
	for i, size := range []int{0, 100, 70 << 10, 3, MaxRecord, 500} {
		log, data := Log{Manuscript, fmt.Sprint(i)}, bytes.Repeat([]byte{byte(i)}, size)
		pos := must(n.Client().Append(patient(t), log, Pos{}, data))
		path := n.engine.Load().replicas[Manuscript].Load().files.pathOf(pos.Seq)
		if !bytes.Equal(findMessage(path, pos.Seq), must(encodeAppend(log, Pos{}, data))) {
			t.Errorf("a record of %d bytes is not found in %q", size, path)
		}
		whole, torn := must(os.ReadFile(path)), filepath.Join(t.TempDir(), "torn")
		os.WriteFile(torn, whole[:len(whole)-1], 0o600)
		if findMessage(torn, pos.Seq) != nil || findMessage(path, pos.Seq+1) != nil {
			t.Errorf("what is not there is found, after a record of %d bytes", size)
		}
	}
}
