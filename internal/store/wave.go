package store

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nats-io/nats.go"
)

// A wave is messages that go to NATS together, and so mostly cost each disk one sync. Followers sync once for each
// batch that the leader makes, so if it made them as fast as it could, they would never make up for a hiccup.
type wave struct {
	messages [][]byte
	callers  int // those who only want a barrier bring no message
	done     chan struct{}
	err      error
}

const (
	waveGap     = 2 * time.Millisecond  // between partitions' waves
	waveOverdue = 20 * time.Millisecond // other kinds wait for their last wave, but no longer, in case it was lost
)

// commit adds a message to the stream, and returns once the index has seen it.
func (r *replica) commit(ctx context.Context, message []byte) error {
	if r.raft == nil { // a lone node syncs each message by itself
		return r.send(ctx, message)
	}
	return r.board(ctx, message)
}

// barrier returns once the index has seen every message that was committed before the call. It takes a round of
// Raft, so neither a deposed leader nor a wrong clock can fool it.
func (r *replica) barrier(ctx context.Context) error {
	if r.raft == nil {
		return r.reach(ctx, lastSeq(r.store))
	}
	return r.board(ctx)
}

// board joins the wave that has not left yet, and waits for it.
func (r *replica) board(ctx context.Context, messages ...[]byte) error {
	r.waveMu.Lock()
	if r.boarding == nil {
		r.boarding = &wave{done: make(chan struct{})}
		poke(r.waiting)
	}
	w := r.boarding
	w.messages = append(w.messages, messages...)
	w.callers++
	r.waveMu.Unlock()
	select {
	case <-w.done:
		return w.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// sendWaves runs until the engine stops. On an idle store a wave leaves at once.
func (r *replica) sendWaves() {
	ctx := r.engine.ctx
	var wg sync.WaitGroup
	defer wg.Wait()
	for {
		select {
		case <-r.waiting:
		case <-ctx.Done():
			return
		}
		r.waveMu.Lock()
		w := r.boarding
		r.boarding = nil
		r.waveMu.Unlock()
		if len(w.messages) == 0 {
			w.messages = append(w.messages, encode(verbBarrier, "", 0, 0, nil))
		}
		if r.kind == Partition {
			r.engine.node.waves.Add(1)
		}
		next := time.Now().Add(r.gapAfter(w))
		wg.Go(func() {
			w.err = r.send(ctx, w.messages...)
			close(w.done)
		})
		if r.kind != Partition { // keystrokes do not wait for the round trip of the wave before
			select {
			case <-w.done:
			case <-time.After(waveOverdue):
			}
		}
		if rest := time.Until(next); rest > 0 {
			sleep(ctx, rest)
		}
	}
}

// gapAfter is the least time between a wave and the next. All kinds share a disk, so those that no keystroke waits for
// sync less often the more callers they have. A lone caller never waits.
func (r *replica) gapAfter(w *wave) time.Duration {
	others := time.Duration(min(w.callers-1, 10))
	switch r.kind {
	case Partition:
		return waveGap + time.Duration(r.engine.node.brake.delay.Load())
	case Manuscript:
		return min(4*others, 10) * time.Millisecond
	}
	return others * 10 * time.Millisecond // every server polls the settings
}

func (r *replica) send(ctx context.Context, messages ...[]byte) error {
	seq, err := r.publish(ctx, messages...)
	if err != nil {
		return err
	}
	return r.reach(ctx, seq)
}

var errNoLeader = errors.New("no leader")

// publish adds messages to the stream, and returns the highest of their sequences once all are committed.
func (r *replica) publish(ctx context.Context, messages ...[]byte) (seq uint64, err error) {
	if r.raft != nil {
		reign := r.engine.node.reigns[r.kind].Load()
		if reign.leader < 0 {
			return 0, errNoLeader
		}
		// What is sent before a new leader has begun to listen is lost in silence, as is what a route drops.
		patience := time.Since(reign.since) + 200*time.Millisecond
		if patience = min(patience, 30*time.Second); reign.leader != r.engine.node.cfg.Index {
			patience = min(patience, 3*time.Second)
		}
		var cancel func()
		ctx, cancel = context.WithTimeout(ctx, patience)
		defer cancel()
		defer context.AfterFunc(reign.ctx, cancel)()
	}
	acks := make(chan []byte, len(messages))
	subjects := r.inbox.expect(len(messages), acks)
	defer r.inbox.forget(subjects)
	for i, m := range messages {
		if err := r.conn.PublishRequest(r.kind.subject(), subjects[i], m); err != nil {
			return 0, err
		}
	}
	for range messages {
		select {
		case <-ctx.Done():
			return 0, ctx.Err()
		case data := <-acks:
			var ack struct {
				Seq   uint64
				Error any
			}
			if err := json.Unmarshal(data, &ack); err != nil || ack.Seq == 0 || ack.Error != nil {
				return 0, fmt.Errorf("the engine answered %q", data)
			}
			seq = max(seq, ack.Seq)
		}
	}
	return seq, nil
}

// An inbox takes NATS's first answer to each message.
type inbox struct {
	prefix string
	count  atomic.Uint64
	open   sync.Map // by subject, a chan []byte with room for the answer
}

func (in *inbox) expect(n int, acks chan []byte) []string {
	subjects := make([]string, n)
	for i := range subjects {
		subjects[i] = in.prefix + strconv.FormatUint(in.count.Add(1), 36)
		in.open.Store(subjects[i], acks)
	}
	return subjects
}

func (in *inbox) forget(subjects []string) {
	for _, s := range subjects {
		in.open.Delete(s)
	}
}

func (in *inbox) subscribe(conn *nats.Conn) error {
	in.prefix = nats.NewInbox() + "."
	_, err := conn.Subscribe(in.prefix+"*", func(m *nats.Msg) {
		if acks, ok := in.open.LoadAndDelete(m.Subject); ok {
			acks.(chan []byte) <- m.Data
		}
	})
	return err
}
