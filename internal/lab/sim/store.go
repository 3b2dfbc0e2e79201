package sim

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/store"
)

// logs is what a store holds. Its slices are never changed in place, so a shallow copy is a backup.
type logs map[store.Log][]store.Record

func (l logs) from(log store.Log, number uint64) []store.Record {
	records := l[log]
	for len(records) > 0 && records[0].Number < number {
		records = records[1:]
	}
	return records
}

func (l logs) last(log store.Log) store.Record {
	if records := l[log]; len(records) > 0 {
		return records[len(records)-1]
	}
	return store.Record{}
}

// The cellar is an ideal store: each operation takes effect at one instant, and its logs can be set back in time.
// In a world with a real cluster, it only mirrors what that has committed, for the checks to read.
type cellar struct {
	*machine
	w *world
	cellarState
	epochs    uint64 // so far, in all groups
	started   uint64 // one of those that began when it last started
	withheld  bool   // it waits for the witness
	restores  int    // a request that was sent before one never arrives
	listeners []*listener
	leaders   map[int]*host // by partition
}

type listener struct {
	*env
	topic string
	hear  func([]byte)
}

func newCellar(w *world) *cellar {
	c := &cellar{machine: &machine{name: "store"}, w: w, leaders: map[int]*host{}}
	c.restore(nil)
	return c
}

// appoint stands in for an election. The last leader goes on believing in itself for a while.
func (c *cellar) appoint(partition int, h *host) {
	old := c.leaders[partition]
	if h.process == nil || h.draining {
		return
	}
	c.leaders[partition], h.leads[partition] = h, true
	c.beginEpoch(&c.groups[partition])
	c.beginEpoch(&c.groups[len(c.groups)/2+partition])
	if old != nil {
		c.w.after(c.w.between(0, time.Second), nil, func() { old.leads[partition] = c.leaders[partition] == old && old.leads[partition] })
	}
}

// replaceLostLeaders gives away the partitions whose leaders cannot work, now and from time to time.
func (c *cellar) replaceLostLeaders() {
	w := c.w
	for partition := range w.config.Partitions {
		h := c.leaders[partition]
		if h == nil || h.process == nil || !h.leads[partition] || h.draining || h.resumes > w.now || w.isCut(h.machine, c.machine) || w.isCut(c.machine, h.machine) {
			c.appoint(partition, oneOf(w, w.servers...))
		}
	}
	w.after(w.between(100*time.Millisecond, time.Second), nil, c.replaceLostLeaders)
}

// put appends a record for an operator.
func (c *cellar) put(log store.Log, data []byte) {
	_, _ = c.append(c.machine, log, c.logs.last(log).Pos, data)
}

func next(after store.Pos, data []byte) store.Pos {
	return store.Pos{Number: after.Number + 1, Sum: xxhash.Sum64(data) + 31*after.Sum}
}

func (c *cellar) append(by *machine, log store.Log, after store.Pos, data []byte) (store.Pos, error) {
	pos := next(after, data)
	if held := c.logs.from(log, pos.Number); len(held) > 0 && held[0].Pos == pos {
		return pos, nil
	}
	if last := c.logs.last(log).Pos; last != after && c.w.Plant == NoFencing && log.Kind == store.Partition {
		pos = next(last, data)
	} else if last != after {
		c.w.count(by, "an append to a "+kindName(log)+" is fenced")
		return store.Pos{}, store.ErrConflict
	}
	c.record(by, log, store.Record{Pos: pos, Data: data})
	return pos, nil
}

// record notes what has happened to a log: a record was appended, or, if it has no data, those before it were trimmed.
func (c *cellar) record(by *machine, log store.Log, r store.Record) {
	if c.w.mustRefuse && c.w.onOldDisks[r.Sum] {
		return
	} else if c.w.mustRefuse && log.Kind == store.Partition {
		c.w.fail("%s owns a partition of a store that is behind its archive", by.name)
	}
	if r.Data == nil {
		c.logs[log] = c.logs.from(log, r.Number)
		c.noteWrite(log, false)
		c.w.say(by, "trims %s %s to record %d", kindName(log), log.Name, r.Number)
		c.w.trimmed(log)
		return
	}
	c.logs[log] = append(slices.Clip(c.logs[log]), r)
	c.noteWrite(log, true)
	c.w.say(by, "appends record %d to %s %s: %d bytes", r.Number, kindName(log), log.Name, len(r.Data))
	for _, h := range c.w.histories {
		if log == h.partition {
			h.committed(c.logs[log])
		}
	}
}

func (c *cellar) trim(by *machine, log store.Log, keep uint64, end store.Pos) error {
	if held := c.logs.from(log, end.Number); keep > 0 && (keep > end.Number || len(held) == 0 || held[0].Number == end.Number && held[0].Pos != end) {
		return store.ErrConflict
	}
	if held := c.logs.from(log, keep); len(held) < len(c.logs[log]) {
		c.record(by, log, store.Record{Pos: store.Pos{Number: keep}})
	}
	return nil
}

func kindName(log store.Log) string {
	if log.Kind == store.Partition {
		return "partition"
	}
	return "file"
}

// A storeClient is one server's way to the store. Its calls suspend the thread that makes them.
type storeClient struct {
	*env
	restores int // the cellar's, when it was made
}

func (c storeClient) group(log store.Log) int { return log.Group(c.w.config.Partitions) }

var errUnknown = errors.New("the store did not answer")

// call carries out an operation in one of the store's groups.
func call[T any](ctx context.Context, c storeClient, group int, op func() (T, error)) (T, error) {
	s := c.w.store
	return exchange(ctx, c.env, s.machine, func() (result T, err error) {
		if s.restores != c.restores || s.withheld && !store.IsUnwitnessed(ctx) {
			return result, errUnknown
		}
		result, err = op()
		store.NoteAnswer(ctx, s.groups[group].epoch, s.groups[group].index)
		return result, err
	})
}

// exchange carries out an operation on another machine. It may fail before or after that, or have the server crash there. An
// operation that has failed may still take effect, at any later time.
func exchange[T any](ctx context.Context, c *env, to *machine, op func() (T, error)) (result T, err error) {
	w, t, done := c.w, c.w.running, false
	finish := func(r T, e error) {
		if !done {
			result, err, done = r, e, true
			w.resume(t)
		}
	}
	giveUp := func() { finish(result, errUnknown) }
	timeout := w.after(ctx.Value(deadlineKey{}).(time.Duration)-w.now, c.process, giveUp)
	arrive := func() {
		r, e := op()
		if w.chance(w.luck.crash) && !c.process.ended() && c.host.server != nil {
			c.host.crash()
		}
		if done {
			w.count(c.host.machine, "the "+strings.TrimRight(to.name, "0123456789")+" carries out an operation that has failed")
		}
		w.travel(to, c.host.machine, func() { w.after(0, c.process, func() { finish(r, e) }) })
	}

	send := func() { w.travel(c.host.machine, to, arrive) }
	if !w.chance(w.luck.unknown) {
		send()
	} else if w.after(w.hop(), c.process, giveUp); w.chance(0.7) {
		w.after(oneOf(w, 0, w.while()), nil, send)
	}
	t.suspend()
	timeout.do = nil
	return result, err
}

func (c storeClient) Append(ctx context.Context, log store.Log, after store.Pos, data []byte) (store.Pos, error) {
	w, data := c.w, bytes.Clone(data)
	if len(data) > store.MaxRecord {
		w.fail("%s appends %d bytes at once", c.host.name, len(data))
	}
	w.mix(data)
	op := func() (store.Pos, error) { return w.store.append(c.host.machine, log, after, data) }
	if w.Plant == GrantBeforeLog && log.Kind == store.Partition && grants(data) {
		w.travel(c.host.machine, w.store.machine, func() { _, _ = op() })
		return next(after, data), nil
	}
	return call(ctx, c, c.group(log), op)
}

func grants(record []byte) (found bool) {
	_ = catalog.EachSection([]store.Record{{Data: record}}, func(_ uint64, n catalog.Section) error {
		return n.Entries.Each(0, func(_ uint64, e *manuscriptlog.Entry) error {
			found = found || e.Kind == manuscriptlog.Grant
			return nil
		})
	})
	return found
}

func (c storeClient) Last(ctx context.Context, log store.Log) (store.Record, error) {
	return call(ctx, c, c.group(log), func() (store.Record, error) { return c.w.store.logs.last(log), nil })
}

func (c storeClient) Peek(ctx context.Context, log store.Log) ([]byte, error) {
	last, err := c.Last(ctx, log)
	return last.Head(), err
}

func (c storeClient) Read(ctx context.Context, log store.Log, from uint64) ([]store.Record, error) {
	return call(ctx, c, c.group(log), func() ([]store.Record, error) { return slices.Clone(c.w.store.logs.from(log, from)), nil })
}

func (c storeClient) ReadPage(ctx context.Context, log store.Log, from uint64, bytes int) ([]store.Record, error) {
	records, err := c.Read(ctx, log, from)
	return store.FirstPage(records, bytes), err
}

func (c storeClient) Trim(ctx context.Context, log store.Log, keep uint64, end store.Pos) error {
	_, err := call(ctx, c, c.group(log), func() (struct{}, error) { return struct{}{}, c.w.store.trim(c.host.machine, log, keep, end) })
	return err
}

func (c storeClient) List(ctx context.Context, kind store.Kind) ([]string, error) {
	return call(ctx, c, 0, func() (names []string, _ error) {
		for log := range maps.Keys(c.w.store.logs) {
			if log.Kind == kind {
				names = append(names, log.Name)
			}
		}
		slices.Sort(names)
		return names, nil
	})
}

// Announce loses what meets a cut.
func (c storeClient) Announce(topic string, data []byte) {
	w, s := c.w, c.w.store
	if w.isCut(c.host.machine, s.machine) {
		return
	}
	data = bytes.Clone(data)
	s.listeners = slices.DeleteFunc(s.listeners, func(l *listener) bool { return l.hear == nil || l.process.ended() })
	for _, l := range s.listeners {
		if l.topic == topic && !w.isCut(s.machine, l.host.machine) {
			w.after(w.hop(), l.process, func() {
				if l.hear != nil {
					l.hear(data)
				}
			})
		}
	}
}

func (c storeClient) Listen(topic string, hear func([]byte)) (stop func()) {
	l := &listener{c.env, topic, hear}
	c.w.store.listeners = append(c.w.store.listeners, l)
	return func() { l.hear = nil }
}
