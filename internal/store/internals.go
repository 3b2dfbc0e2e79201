package store

import (
	"errors"
	"fmt"
	"math"
	"net"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/nats-io/nats-server/v2/server"
)

// This file and files.go hold all that we use of NATS beyond its public interface. Both were written against the
// source of one version, and a node refuses to start with any other. docs/store.md says what to check on an upgrade.
const natsVersion = "2.15.3"

// tuneEngine shortens timers for which NATS has no options. They belong to the whole process.
var tuneEngine = sync.OnceValue(func() error {
	if server.VERSION != natsVersion {
		return fmt.Errorf("store: built with NATS %s, but written for %s", server.VERSION, natsVersion)
	}
	// These elections are only a backstop: watch.go notices a lost leader sooner, and a slow disk does not fool it.
	minElectionTimeout, maxElectionTimeout, hbInterval = 1500*time.Millisecond, 2500*time.Millisecond, 150*time.Millisecond
	minCampaignTimeout, maxCampaignTimeout = 10*time.Millisecond, 100*time.Millisecond
	lostQuorumInterval, lostQuorumCheck = 3*time.Second, 500*time.Millisecond
	routeConnectDelay, routeReconnectDelay = 100*time.Millisecond, 50*time.Millisecond
	streamCatchupStartInterval, streamCatchupActivityInterval = 2*time.Second, 8*time.Second
	return errLayout
})

var (
	//go:linkname minElectionTimeout github.com/nats-io/nats-server/v2/server.minElectionTimeout
	minElectionTimeout time.Duration
	//go:linkname maxElectionTimeout github.com/nats-io/nats-server/v2/server.maxElectionTimeout
	maxElectionTimeout time.Duration
	//go:linkname minCampaignTimeout github.com/nats-io/nats-server/v2/server.minCampaignTimeout
	minCampaignTimeout time.Duration
	//go:linkname maxCampaignTimeout github.com/nats-io/nats-server/v2/server.maxCampaignTimeout
	maxCampaignTimeout time.Duration
	//go:linkname hbInterval github.com/nats-io/nats-server/v2/server.hbInterval
	hbInterval time.Duration
	//go:linkname lostQuorumInterval github.com/nats-io/nats-server/v2/server.lostQuorumInterval
	lostQuorumInterval time.Duration
	//go:linkname lostQuorumCheck github.com/nats-io/nats-server/v2/server.lostQuorumCheck
	lostQuorumCheck time.Duration
	//go:linkname routeConnectDelay github.com/nats-io/nats-server/v2/server.routeConnectDelay
	routeConnectDelay time.Duration
	//go:linkname routeReconnectDelay github.com/nats-io/nats-server/v2/server.routeReconnectDelay
	routeReconnectDelay time.Duration
	//go:linkname streamCatchupStartInterval github.com/nats-io/nats-server/v2/server.streamCatchupStartInterval
	streamCatchupStartInterval time.Duration
	//go:linkname streamCatchupActivityInterval github.com/nats-io/nats-server/v2/server.streamCatchupActivityInterval
	streamCatchupActivityInterval time.Duration
)

// Pointers to NATS's private types.
type (
	natsStream struct{ _ unsafe.Pointer }
	fileStore  struct{ p unsafe.Pointer }
	msgBlock   struct{ p unsafe.Pointer }
)

//go:linkname lookupRaftNode github.com/nats-io/nats-server/v2/server.(*Server).lookupRaftNode
func lookupRaftNode(s *server.Server, group string) server.RaftNode

//go:linkname raftID github.com/nats-io/nats-server/v2/server.getHash
func raftID(serverName string) string

//go:linkname lookupStream github.com/nats-io/nats-server/v2/server.(*Account).lookupStream
func lookupStream(a *server.Account, name string) (natsStream, error)

//go:linkname streamRaftNode github.com/nats-io/nats-server/v2/server.(*stream).raftNode
func streamRaftNode(s natsStream) server.RaftNode

//go:linkname streamStore github.com/nats-io/nats-server/v2/server.(*stream).Store
func streamStore(s natsStream) server.StreamStore

//go:linkname streamWriteErr github.com/nats-io/nats-server/v2/server.(*stream).getWriteErr
func streamWriteErr(s natsStream) error

//go:linkname removeMsg github.com/nats-io/nats-server/v2/server.(*fileStore).removeMsg
func removeMsg(fs fileStore, seq uint64, secure, viaLimits, lock bool) (bool, error)

//go:linkname selectMsgBlock github.com/nats-io/nats-server/v2/server.(*fileStore).selectMsgBlock
func selectMsgBlock(fs fileStore, seq uint64) msgBlock

//go:linkname newMsgBlockForWrite github.com/nats-io/nats-server/v2/server.(*fileStore).newMsgBlockForWrite
func newMsgBlockForWrite(fs fileStore) (msgBlock, error)

//go:linkname removeMsgBlock github.com/nats-io/nats-server/v2/server.(*fileStore).removeMsgBlock
func removeMsgBlock(fs fileStore, mb msgBlock) error

//go:linkname compactWithFloor github.com/nats-io/nats-server/v2/server.(*msgBlock).compactWithFloor
func compactWithFloor(mb msgBlock, floor uint64, deleted unsafe.Pointer) error

// A field is the offset of a private field of type T.
type field[T any] uintptr

func (f field[T]) of(p unsafe.Pointer) *T { return (*T)(unsafe.Add(p, f)) }

// errLayout says which fields were not as expected.
var errLayout error

// find returns the type and the offset of a field, or of a field's field. It does not follow pointers.
func find(t reflect.Type, path ...string) (_ reflect.Type, offset uintptr) {
	for _, name := range path {
		f, ok := t.FieldByName(name)
		if !ok {
			errLayout = errors.Join(errLayout, fmt.Errorf("store: NATS's %v has no field %s", t, name))
			return t, 0
		}
		t, offset = f.Type, offset+f.Offset
	}
	return t, offset
}

func fieldOf[T any](t reflect.Type, path ...string) field[T] {
	got, offset := find(t, path...)
	if want := reflect.TypeFor[T](); got.Size() != want.Size() {
		errLayout = errors.Join(errLayout, fmt.Errorf("store: NATS's %v%v is a %v, not a %v", t, path, got, want))
	}
	return field[T](offset)
}

var (
	serverMu         = fieldOf[sync.RWMutex](reflect.TypeFor[server.Server](), "mu")
	serverLameDuck   = fieldOf[bool](reflect.TypeFor[server.Server](), "ldm")
	serverPortClosed = fieldOf[chan bool](reflect.TypeFor[server.Server](), "ldmCh")
	serverListener   = fieldOf[net.Listener](reflect.TypeFor[server.Server](), "listener")
)

// setLameDuck borrows a mode in which Raft groups start as observers, who follow and vote but never stand for
// election. It is the only way to have that from their first instant. The server takes no clients meanwhile.
func setLameDuck(s *server.Server, on bool) {
	p := unsafe.Pointer(s)
	serverMu.of(p).Lock()
	defer serverMu.of(p).Unlock()
	*serverLameDuck.of(p) = on
}

// closeClientPort does what NATS does on entering that mode, in which the server must be if it has such a port.
func closeClientPort(s *server.Server) {
	p, closed := unsafe.Pointer(s), make(chan bool, 1)
	serverMu.of(p).Lock()
	l := *serverListener.of(p)
	*serverListener.of(p), *serverPortClosed.of(p) = nil, closed
	serverMu.of(p).Unlock()
	if l != nil {
		l.Close()
		<-closed
	}
}

// layout is where a file store and its blocks keep things.
var layout struct {
	once                      sync.Once
	mu, blockMu               field[sync.RWMutex]
	blockSize                 field[uint64]
	cacheExpire               field[time.Duration]
	blocks                    field[[]msgBlock]
	lastBlock                 field[msgBlock]
	closed                    field[atomic.Bool]
	lastSeq, msgs, live, size field[uint64]
	blockClosed               field[bool]
	blockPath                 field[string]
}

// filesOf takes the file store behind a stream's store or a Raft log.
func filesOf(store any) (fileStore, error) {
	v := reflect.ValueOf(store)
	if v.Type().String() != "*server.fileStore" {
		return fileStore{}, fmt.Errorf("store: NATS keeps messages in a %T", store)
	}
	layout.once.Do(func() {
		l, fs := &layout, v.Type().Elem()
		l.mu, l.blockSize = fieldOf[sync.RWMutex](fs, "mu"), fieldOf[uint64](fs, "fcfg", "BlockSize")
		l.blocks, l.lastBlock = fieldOf[[]msgBlock](fs, "blks"), fieldOf[msgBlock](fs, "lmb")
		l.closed, l.cacheExpire = fieldOf[atomic.Bool](fs, "closed"), fieldOf[time.Duration](fs, "fcfg", "CacheExpire")
		mb, _ := find(fs, "lmb")
		mb = mb.Elem()
		l.blockMu, l.blockClosed = fieldOf[sync.RWMutex](mb, "mu"), fieldOf[bool](mb, "closed")
		l.blockPath = fieldOf[string](mb, "mfn")
		l.lastSeq, l.msgs = fieldOf[uint64](mb, "last", "seq"), fieldOf[uint64](mb, "msgs")
		l.live, l.size = fieldOf[uint64](mb, "bytes"), fieldOf[uint64](mb, "rbytes")
	})
	return fileStore{v.UnsafePointer()}, errLayout
}

// walOf returns the files of a Raft group's log.
func walOf(n server.RaftNode) (fileStore, error) {
	v := reflect.ValueOf(n)
	return filesOf(*fieldOf[server.WAL](v.Type().Elem(), "wal").of(v.UnsafePointer()))
}

func (fs fileStore) mu() *sync.RWMutex { return layout.mu.of(fs.p) }
func (mb msgBlock) mu() *sync.RWMutex  { return layout.blockMu.of(mb.p) }

// shapeBlocks sets the size of the blocks to come, and how long an unused one stays in memory.
func (fs fileStore) shapeBlocks(size uint64, cached time.Duration) {
	fs.mu().Lock()
	defer fs.mu().Unlock()
	*layout.blockSize.of(fs.p), *layout.cacheExpire.of(fs.p) = size, cached
}

// A block is one file of a file store.
type block struct {
	msgBlock
	lastSeq    uint64
	msgs       uint64 // how many messages it holds
	live, size uint64 // the bytes of those messages, and of the file
}

func (fs fileStore) blocks() []block {
	fs.mu().RLock()
	mbs := slices.Clone(*layout.blocks.of(fs.p))
	fs.mu().RUnlock()
	blocks := make([]block, len(mbs))
	for i, mb := range mbs {
		mb.mu().RLock()
		blocks[i] = block{mb, atomic.LoadUint64(layout.lastSeq.of(mb.p)), *layout.msgs.of(mb.p), *layout.live.of(mb.p), *layout.size.of(mb.p)}
		mb.mu().RUnlock()
	}
	return blocks
}

// pathOf returns the file that should hold a message, or "".
func (fs fileStore) pathOf(seq uint64) string {
	fs.mu().RLock()
	mb := selectMsgBlock(fs, seq)
	fs.mu().RUnlock()
	if mb.p == nil {
		return ""
	}
	mb.mu().RLock()
	defer mb.mu().RUnlock()
	return *layout.blockPath.of(mb.p)
}

// seal starts a new block if mb is the one being written.
func (fs fileStore) seal(mb msgBlock) (err error) {
	fs.mu().Lock()
	defer fs.mu().Unlock()
	if !layout.closed.of(fs.p).Load() && *layout.lastBlock.of(fs.p) == mb {
		_, err = newMsgBlockForWrite(fs)
	}
	return err
}

// remove drops a message from this replica alone. It writes no tombstone: garbage that a crash brings back is still
// garbage.
func (fs fileStore) remove(seq uint64) error {
	_, err := removeMsg(fs, seq, false, true, true)
	if err == server.ErrStoreMsgNotFound {
		return nil
	}
	return err
}

// compact rewrites a sealed block with only the messages that it still holds, and deletes it if there are none.
// NATS does the same by itself only once half of a block is dead.
func (fs fileStore) compact(mb msgBlock) (err error) {
	usable := func() bool {
		return !layout.closed.of(fs.p).Load() && !*layout.blockClosed.of(mb.p) && *layout.lastBlock.of(fs.p) != mb
	}
	fs.mu().RLock()
	mb.mu().Lock()
	if usable() && *layout.live.of(mb.p) < *layout.size.of(mb.p) {
		err = compactWithFloor(mb, math.MaxUint64, nil)
	}
	empty := *layout.size.of(mb.p) == 0
	mb.mu().Unlock()
	fs.mu().RUnlock()
	if err != nil || !empty {
		return err
	}
	fs.mu().Lock()
	defer fs.mu().Unlock()
	mb.mu().Lock()
	defer mb.mu().Unlock()
	if !usable() {
		return nil
	}
	return removeMsgBlock(fs, mb)
}

var (
	messageSeq  = fieldOf[uint64](reflect.TypeFor[server.StoreMsg](), "seq")
	messageBody = fieldOf[[]byte](reflect.TypeFor[server.StoreMsg](), "msg")
)

func messageOf(m *server.StoreMsg) (seq uint64, body []byte) {
	return *messageSeq.of(unsafe.Pointer(m)), *messageBody.of(unsafe.Pointer(m))
}
