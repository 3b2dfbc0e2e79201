package raftstore

import (
	"encoding/binary"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/wire"
	"github.com/stetsync/stet/internal/wire/golden"
)

// sampleChanges returns what a node writes for its layout and for a group with one record.
func sampleChanges() []Change {
	layout, _ := NewLayout([]string{"a:1", "b:1", "c:1"}, 3, 4)
	n := &Node{Config: Config{ID: 2}, replicas: make([]*replica, layout.groups())}
	layout.Cluster = 12
	n.adopt(layout)
	g := n.createReplica(1, snapshotMeta{position: position{3, 7}, generation: 2, members: members{5, []uint64{1, 2}, []uint64{3}}, digest: 9})
	c := command{op: opAppend, log: store.Log{Kind: store.Partition, Name: "1"}, pos: store.Pos{Number: 4, Sum: 6}, data: []byte("data")}
	proposal := append(binary.LittleEndian.AppendUint64(nil, 11), c.encode()...)
	g.saveEntries([]*pb.Entry{{Index: new(uint64(8)), Term: new(uint64(3)), Data: proposal}})
	g.directory.add(summarize(6, c, 10))
	g.saveDirectory()
	return n.lanes[Urgent].changes
}

func TestFormatOfADisk(t *testing.T) {
	var w wire.Writer
	for _, c := range sampleChanges() {
		w.Bytes(c.Key)
		w.Bytes(c.Value)
	}
	// Which group holds a log is part of the format too.
	layout, _ := NewLayout([]string{"a:1"}, 1, 48)
	for _, name := range []string{"", "7", "book/1", "é😀"} {
		w.Int(layout.groupOf(store.Log{Kind: store.Partition, Name: name}))
		w.Int(layout.groupOf(store.Log{Kind: store.Manuscript, Name: name}))
	}
	golden.Same(t, "disk", w)
}

func TestFormatOfMessages(t *testing.T) {
	var r wire.Writer
	report{term: 1, end: position{2, 3}, applied: position{4, 5}, members: members{6, []uint64{7}, nil}, blank: true, proof: position{8, 9}}.write(&r)
	c := command{op: opTrim, log: store.Log{Kind: store.Image, Name: "a"}, pos: store.Pos{Number: 1, Sum: 2}, number: 3}
	golden.Same(t, "messages", append(frame(frameReport, r), frame(frameRequest, c.encode())...))
}

// A damaged disk can hold anything, and must be reported, not crash the node.
func FuzzDecoders(f *testing.F) {
	for _, c := range sampleChanges() {
		f.Add(c.Value)
	}
	f.Fuzz(func(_ *testing.T, data []byte) {
		readLayout(&wire.Reader{Rest: data})
		readSnapshotMeta(&wire.Reader{Rest: data})
		_, _, _, _ = readNode(data)
		readHello(&wire.Reader{Rest: data})
		readChanges(&wire.Reader{Rest: data})
		readHeartbeat(&wire.Reader{Rest: data})
		readReport(&wire.Reader{Rest: data})
		readChangeQuery(&wire.Reader{Rest: data})
		c := noContents()
		_ = c.restore(1, data)
		for s := range (directoryPage{1, data}).all {
			c.logs.add(s)
		}
		eachFrame(data, func(_ byte, body *wire.Reader) { _, _ = readCommand(body.Rest) })
	})
}
