package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nats-io/nats-server/v2/server"
	"github.com/nats-io/nats.go"
)

// A replica is one node's copy of one kind's stream. Any sound replica can serve any request, since NATS carries
// its messages to the leader; the leader's is the quickest.
type replica struct {
	engine *engine
	kind   Kind
	conn   *nats.Conn
	stream natsStream
	store  server.StreamStore
	files  fileStore
	raft   server.RaftNode // nil on a lone node
	opened time.Time

	// For those who must not wait for mu.
	seq       atomic.Uint64
	liveBytes atomic.Int64
	sound     atomic.Bool
	current   atomic.Bool // it has passed a barrier, and not fallen behind since

	mu     sync.Mutex
	index  *index
	buffer server.StoreMsg

	peeked sync.Map // by log, the newest *peek

	inbox    inbox
	waveMu   sync.Mutex
	boarding *wave         // the one that has not left yet
	waiting  chan struct{} // poked when there is one
}

var errNotReady = errors.New("the node is catching up")

// openReplica returns nil while NATS is still winding the stream back to replay its Raft log.
func openReplica(e *engine, k Kind, s natsStream, conn *nats.Conn) (*replica, error) {
	r := &replica{engine: e, kind: k, conn: conn, stream: s, store: streamStore(s), raft: streamRaftNode(s), index: newIndex(), opened: time.Now()}
	if r.store == nil {
		return nil, nil
	}
	var err error
	if r.files, err = filesOf(r.store); err != nil {
		return nil, err
	}
	r.files.shapeBlocks(blockSize, 200*time.Millisecond)
	if e.node.replicated() {
		if r.raft == nil {
			return nil, nil
		}
		if _, _, applied := r.raft.Progress(); applied == 0 {
			return nil, nil
		}
	}
	r.waiting = make(chan struct{}, 1)
	return r, r.inbox.subscribe(conn)
}

// blockSize is what NATS reads to get one cold message, and what a sweep rewrites to drop one.
const blockSize = 512 << 10

// run keeps the index up to date and the files swept, until the engine fails.
func (r *replica) run() error {
	e := r.engine
	var wg sync.WaitGroup
	defer wg.Wait()
	wg.Go(func() { e.fail(r.sweepForever()) })
	wg.Go(r.prove)
	if r.raft != nil {
		wg.Go(r.sendWaves)
	}
	if r.raft != nil && r.kind != Setting {
		wg.Go(r.syncAhead)
		wg.Go(r.freeRaftBlocks)
	}
	for nap(e.ctx) {
		for r.advance() && e.ctx.Err() == nil {
		}
		if err := streamWriteErr(r.stream); err != nil {
			e.fail(err)
		} else if r.conn.IsClosed() || r.raft != nil && r.raft.State() == server.Closed {
			e.fail(fmt.Errorf("the engine has closed the %v stream", r.kind))
		}
	}
	return nil
}

// advance gives the index some of the messages that the stream has gained, and reports whether there may be more.
func (r *replica) advance() (more bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	x := r.index
	defer func() {
		r.sound.Store(x.sound)
		r.seq.Store(x.seq)
		r.liveBytes.Store(x.liveBytes)
	}()
	x.now = r.now()
	next := x.seq + 1
	for range 256 {
		m, _, err := r.store.LoadNextMsg(">", true, next, &r.buffer)
		if err == server.ErrStoreEOF {
			x.rebuild()
		}
		if err != nil {
			return false
		}
		seq, body := messageOf(m)
		if h, _, err := decode(seq, body); err == nil {
			x.see(h)
		} // else it leaves a gap
		next = seq + 1
	}
	return true
}

func lastSeq(s server.StreamStore) uint64 {
	var state server.StreamState
	s.FastState(&state)
	return state.LastSeq
}

// now is the clock that dates garbage. Its zero, the date of what a rebuild finds, is always overdue.
func (r *replica) now() time.Duration { return time.Since(r.opened) + r.engine.node.cfg.Sweep }

// prove finds out whether the replica is current, at the start and after every gap. A copy made while the stream
// changed can be short of a checkpoint that is yet to arrive, so one is called damaged only after several barriers.
func (r *replica) prove() {
	ctx := r.engine.ctx
	for failures := 0; nap(ctx); {
		if r.sound.Load() && r.current.Load() {
			failures = 0
			continue
		}
		r.current.Store(false)
		goal := lastSeq(r.store)
		if r.raft != nil {
			var err error
			if goal, err = r.publish(ctx, encode(verbBarrier, "", 0, 0, nil)); err != nil {
				continue
			}
		}
		for r.reach(ctx, goal) != nil && ctx.Err() == nil { // however slow the disk
		}
		for r.advance() && ctx.Err() == nil {
		}
		if r.sound.Load() {
			r.current.Store(true)
		} else if failures++; failures >= 4 && ctx.Err() == nil {
			r.engine.node.foundDamage(fmt.Errorf("%w: the %v stream does not match its checkpoint", ErrDamaged, r.kind))
			sleep(ctx, r.engine.node.cfg.Sweep)
		}
	}
}

// reach waits until the index has seen a message. A follower gets it a little later than the leader, unless it is
// catching up: then the caller is better off elsewhere.
func (r *replica) reach(ctx context.Context, goal uint64) error {
	for seq, pause := r.seq.Load(), 100*time.Microsecond; r.seq.Load() < goal; {
		if r.advance() || r.seq.Load() >= goal {
			continue
		}
		if pause += pause / 2; r.seq.Load() > seq {
			seq, pause = r.seq.Load(), time.Millisecond
		}
		if pause > beat || !sleep(ctx, pause) {
			return errNotReady
		}
	}
	return nil
}

// view calls look with the index as it stands, which may be behind but is never wrong.
func (r *replica) view(look func(*index)) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.index.sound {
		return errNotReady
	}
	look(r.index)
	return nil
}

// viewCurrent is view after a barrier.
func (r *replica) viewCurrent(ctx context.Context, look func(*index)) error {
	if err := r.barrier(ctx); err != nil {
		return err
	}
	return r.view(look)
}

// append offers a record, and returns its sequence. Offering it again is harmless.
func (r *replica) append(ctx context.Context, message []byte) (seq uint64, err error) {
	h, _, err := decode(0, message)
	if err != nil || h.verb != verbAppend || h.size > MaxRecord {
		return 0, errors.New("a garbled request")
	}
	settled := false
	judge := func(x *index) {
		settled = x.last(h.name).Number >= h.number
		if held, ok := x.record(h.name, h.number); ok && held.sum == h.sum {
			seq = held.seq
		}
	}
	if err = r.view(judge); err == nil && !settled {
		if err = r.commit(ctx, message); err == nil {
			err = r.view(judge)
		}
	}
	if err == nil && seq == 0 {
		err = ErrConflict
	}
	return seq, err
}

func (r *replica) trim(ctx context.Context, name string, keep uint64, end Pos) error {
	var held []header
	var behind, other, done bool
	look := func(x *index) {
		last, ok := x.record(name, end.Number)
		held, behind, other = x.from(name, keep), x.last(name).Number < end.Number, ok && last.sum != end.Sum
		done = !behind && len(held) == len(x.from(name, 0))
	}
	err := r.view(look)
	if err == nil && behind {
		err = r.viewCurrent(ctx, look)
	}
	switch {
	case err != nil:
		return err
	case behind || other || keep > end.Number:
		return ErrConflict
	case done:
		return nil
	}
	return r.commit(ctx, encode(verbTrim, name, held[0].seq, 0, nil))
}

// read returns a log's records from a number on, or only the last.
func (r *replica) read(ctx context.Context, name string, from uint64, onlyLast bool) ([]stored, error) {
	var held []header
	err := r.viewCurrent(ctx, func(x *index) {
		if onlyLast {
			from = x.last(name).Number
		}
		held = x.from(name, from)
	})
	if err != nil {
		return nil, err
	}
	records := make([]stored, len(held))
	for i, h := range held {
		message, err := r.load(ctx, h)
		if err != nil {
			return nil, err
		}
		records[i] = stored{h.seq, message}
	}
	return records, nil
}

// A peek loads one record, once for all who ask.
type peek struct {
	sum  uint64
	head func() ([]byte, error)
}

func (r *replica) peek(ctx context.Context, name string) ([]byte, error) {
	var held []header
	if err := r.viewCurrent(ctx, func(x *index) { held = x.from(name, x.last(name).Number) }); err != nil || len(held) == 0 {
		return nil, err
	}
	h := held[0]
	if p, ok := r.peeked.Load(name); ok && p.(*peek).sum == h.sum {
		return p.(*peek).head()
	}
	p := &peek{h.sum, sync.OnceValues(func() ([]byte, error) {
		message, err := r.load(ctx, h)
		if err != nil {
			r.peeked.Delete(name)
			return nil, err
		}
		_, data, err := decode(h.seq, message)
		return Record{Data: data}.Head(), err
	})}
	r.peeked.Store(name, p)
	return p.head()
}

// load returns a message that was live a moment ago. If it is unreadable and still live, the replica is damaged.
func (r *replica) load(ctx context.Context, h header) ([]byte, error) {
	// A manuscript's records are each in another block, for which NATS would hold on to a megabyte.
	if r.kind == Manuscript {
		if body := findMessage(r.files.pathOf(h.seq), h.seq); h.is(body) {
			return body, nil
		}
	}
	for try := 0; ; try++ {
		m, err := r.store.LoadMsg(h.seq, nil)
		if err == nil {
			if _, body := messageOf(m); h.is(body) {
				return body, nil
			}
		}
		live := false
		if err := r.viewCurrent(ctx, func(x *index) { live = x.isLive(h) }); err != nil {
			return nil, err
		}
		if !live || r.engine.ctx.Err() != nil || err == server.ErrStoreClosed {
			return nil, errors.New("the log changed during the read")
		}
		if try == 1 {
			err = fmt.Errorf("%w: number %d of the %v log %q (%v)", ErrDamaged, h.number, r.kind, h.name, err)
			r.engine.node.foundDamage(err)
			return nil, err
		}
	}
}

func (r *replica) list(ctx context.Context) (names []string, err error) {
	err = r.viewCurrent(ctx, func(x *index) { names = x.names() })
	slices.Sort(names)
	return names, err
}
