//go:build linux

package store

import (
	"encoding/binary"
	"os"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// A high bit flips in a sequence number of the block being written, which NATS reads again before the next write.
func TestANodeThatHangsExitsAndIsRepaired(t *testing.T) {
	t.Parallel()
	c := startCluster(t, time.Hour, false)
	m := &model{log: Log{Manuscript, "novel"}}
	m.fill(t, c.client, 1+blockSize/20_000, 50_000) // past the first block, which stays in memory for longer
	m.fill(t, c.client, 5, 100)
	victim, last := c.leader(Manuscript), m.records[len(m.records)-1].Data
	c.awaitOnDisk(victim, last)
	time.Sleep(2 * time.Second) // for NATS to drop the block from memory
	path, _ := locate(c.disk(victim).streamDir(Manuscript), last)
	second := binary.LittleEndian.Uint32(must(os.ReadFile(path)))
	f := must(os.OpenFile(path, os.O_WRONLY, 0))
	must(f.WriteAt([]byte{4}, int64(second)+4+5)) // the second record's sequence number grows by 2^42
	must(0, f.Close())
	p := c.procs[victim]
	must(0, unix.Prlimit(p.Process.Pid, unix.RLIMIT_DATA, &unix.Rlimit{Cur: 6 << 30, Max: 6 << 30}, nil))
	go c.client.Append(c.ctx, Log{Manuscript, "note"}, Pos{}, []byte("more"))
	defer time.AfterFunc(time.Minute, func() { p.Process.Kill() }).Stop()
	p.Wait()
	c.procs[victim] = nil
	if p.ProcessState.ExitCode() != 1 {
		t.Fatal("the node did not exit by itself:", p.ProcessState)
	}
	t.Log("its peak memory in kB:", p.ProcessState.SysUsage().(*syscall.Rusage).Maxrss)
	c.start(victim)
	// It replays its Raft log or copies the others. Either way, its own files must hold everything again.
	c.awaitReady(victim)
	for _, r := range m.records {
		c.awaitOnDisk(victim, r.Data)
	}
	must(0, scanDir(c.disk(victim).streamDir(Manuscript), func(uint64, []byte) {}))
	m.fill(t, c.client, 1, 100)
	checkAll(t, c.everyNode(), m)
}

func TestAStallOnASoundDiskEndsNothing(t *testing.T) {
	t.Parallel()
	n := must(Start(t.Context(), NodeConfig{Dir: t.TempDir()}))
	defer n.Close()
	m := &model{log: Log{Manuscript, "novel"}}
	m.fill(t, n.Client(), 5, 100)
	files := must(filesOf(streamStore(must(lookupStream(n.engine.Load().server.GlobalAccount(), Manuscript.String())))))
	files.mu().Lock()
	time.Sleep((hangPatience + 3) * time.Second)
	files.mu().Unlock()
	checkAll(t, []Store{n.Client()}, m)
}
