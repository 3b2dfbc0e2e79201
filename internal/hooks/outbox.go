package hooks

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	mathrand "math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/wire"
)

// DefaultEvery is how long changes to a manuscript are gathered into one webhook.
const DefaultEvery = 10 * time.Second

const (
	deliverWithin = 15 * time.Second
	firstRetry    = time.Second
	longestRetry  = 5 * time.Minute
	storeWithin   = 10 * time.Second
	recordBytes   = 256 << 10
)

// Webhooks sends a node's webhooks.
type Webhooks struct {
	endpoint *Endpoint
	every    time.Duration
	log      *slog.Logger
	warn     rate.Sometimes
	sending  chan struct{} // holds one for each request under way
	resting  sync.Mutex
	restEnds time.Time // before which the backend wants no request, about any manuscript; under resting
	Calls    *prometheus.CounterVec
	Waiting  prometheus.Gauge
}

// NewWebhooks returns a sender which tells of each manuscript at most once in the given time.
func NewWebhooks(e *Endpoint, every time.Duration, log *slog.Logger) *Webhooks {
	return &Webhooks{
		endpoint: e, every: every, log: log, warn: rate.Sometimes{Interval: 10 * time.Second},
		sending: make(chan struct{}, connections),
		Calls:   newCalls("stet_webhook_calls_total", "Attempts to deliver a webhook."),
		Waiting: prometheus.NewGauge(prometheus.GaugeOpts{Name: "stet_webhooks_waiting", Help: "Manuscripts with a change that the backend has yet to hear of."}),
	}
}

// restFor holds back all requests for at least so long, and returns what is left of the rest.
func (w *Webhooks) restFor(atLeast time.Duration) time.Duration {
	w.resting.Lock()
	defer w.resting.Unlock()
	if ends := time.Now().Add(atLeast); ends.After(w.restEnds) {
		w.restEnds = ends
	}
	return time.Until(w.restEnds)
}

func (w *Webhooks) awaitRest(ctx context.Context) {
	for left := w.restFor(0); left > 0 && ctx.Err() == nil; left = w.restFor(0) {
		select {
		case <-time.After(left):
		case <-ctx.Done():
		}
	}
}

// An Outbox holds the manuscripts of one partition with a change that the backend has yet to hear of. It is a set and
// not a queue, so it stays small however long the backend is down, and need never give up.
//
// Every saved change has been delivered, or is in the partition's log, or is in the outbox's own log: the owner calls
// Save before each trim. So a new owner that reads the first log and then the second misses nothing. It may repeat some.
type Outbox struct {
	*Webhooks
	store   store.Store
	address store.Log
	ctx     context.Context
	stop    context.CancelFunc

	saving sync.Mutex
	end    store.Pos // of its log, as far as that has been read or written; under saving

	mu      sync.Mutex
	changes map[string]*change
	started bool // until it knows what the last owner left it sends nothing, or older news could follow newer
	unsaved bool // changes differs from its log
}

type change struct {
	revision uint64
	deletion uint64 // the revision of the last one that the backend has yet to hear of, or 0
	time     time.Time
	id       string // of its webhook, which retries repeat; empty until the first attempt
	failures int

	editors manuscriptlog.Editors // since the last delivery
	later   manuscriptlog.Editors // since the last attempt began
}

// Outbox returns the outbox of a partition that this node is taking over.
func (w *Webhooks) Outbox(s store.Store, address store.Log) *Outbox {
	o := &Outbox{Webhooks: w, store: s, address: address, changes: map[string]*change{}}
	o.ctx, o.stop = context.WithCancel(context.Background())
	return o
}

// Changed notes a saved change. The revision is its place in the manuscript's log.
func (o *Outbox) Changed(name string, revision uint64, deleted bool, by manuscriptlog.Editors) {
	o.mu.Lock()
	defer o.mu.Unlock()
	c := o.changes[name]
	if o.ctx.Err() != nil {
		return
	}
	if c == nil {
		c = new(change)
		o.changes[name] = c
		o.Waiting.Inc()
		if o.started {
			o.deliverAfter(o.every, name)
		}
	}
	if deleted = deleted && revision > c.deletion; deleted {
		c.deletion = revision
	}
	if revision > c.revision {
		c.revision, c.time = revision, time.Now()
	} else if by.IsEmpty() && !deleted {
		return
	}
	c.editors.Join(by)
	c.later.Join(by)
	c.id, o.unsaved = "", true
}

// Start reads what the last owner saved, and begins to deliver. It blocks until then, or until Stop.
func (o *Outbox) Start() {
	for o.ctx.Err() == nil {
		ctx, cancel := context.WithTimeout(o.ctx, storeWithin)
		o.saving.Lock()
		err := o.read(ctx)
		o.saving.Unlock()
		cancel()
		if err == nil {
			break
		}
		o.warn.Do(func() { o.log.Warn("cannot read the webhooks that are waiting", "error", err) })
		time.Sleep(firstRetry)
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	o.started = true
	for name := range o.changes {
		o.deliverAfter(mathrand.N(o.every), name)
	}
}

// Stop leaves what is undelivered to the partition's next owner.
func (o *Outbox) Stop() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.stop()
	o.Waiting.Sub(float64(len(o.changes)))
	clear(o.changes)
}

// read takes in the records that other owners have written.
func (o *Outbox) read(ctx context.Context) error {
	records, err := o.store.Read(ctx, o.address, 0)
	if err != nil {
		return err
	}
	var end store.Pos
	for _, record := range records {
		r := wire.Reader{Rest: record.Data}
		if err := r.Version(); err != nil {
			return err
		}
		for r.More() {
			name, by := r.Text(), manuscriptlog.Editors{Others: true} // format 3 names nobody
			if name == "" {
				by, name = manuscriptlog.ReadEditors(&r), r.Text()
			}
			revision, deleted := r.Uint(), r.Bool()
			if r.Err != nil {
				return r.Err
			}
			o.Changed(name, revision, deleted, by)
		}
		end = record.Pos
	}
	o.end = end
	return nil
}

// Save stores the changes that are still undelivered, in place of those that were stored before.
func (o *Outbox) Save(ctx context.Context) error {
	o.saving.Lock()
	defer o.saving.Unlock()
	records, err := o.encode()
	if err != nil || records == nil {
		return err
	}
	if err = o.write(ctx, records); err == nil {
		return nil
	}
	o.mu.Lock()
	o.unsaved = true
	o.mu.Unlock()
	if errors.Is(err, store.ErrConflict) { // another owner has written, and the next Save must keep that too
		err = errors.Join(err, o.read(ctx))
	}
	return err
}

// encode returns no records if those that are stored will do.
func (o *Outbox) encode() ([]wire.Writer, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if err := o.ctx.Err(); err != nil || !o.unsaved {
		return nil, err
	}
	o.unsaved = false
	records := []wire.Writer{{wire.Version}}
	for name, c := range o.changes {
		if len(records[len(records)-1]) > recordBytes {
			records = append(records, wire.Writer{wire.Version})
		}
		w := &records[len(records)-1]
		for _, revision := range slices.Compact([]uint64{cmp.Or(c.deletion, c.revision), c.revision}) {
			w.Text("")
			c.editors.Write(w)
			w.Text(name)
			w.Uint(revision)
			w.Bool(revision == c.deletion)
		}
	}
	return records, nil
}

func (o *Outbox) write(ctx context.Context, records []wire.Writer) error {
	first := o.end.Number + 1
	for _, record := range records {
		end, err := o.store.Append(ctx, o.address, o.end, record)
		if err != nil {
			return err
		}
		o.end = end
	}
	return o.store.Trim(ctx, o.address, first, o.end)
}

// deliverAfter sets a manuscript's timer. Each one in a started outbox has either that or a delivery under way.
func (o *Outbox) deliverAfter(wait time.Duration, name string) {
	time.AfterFunc(wait, func() {
		select {
		case o.sending <- struct{}{}:
			o.awaitRest(o.ctx)
			o.deliver(name)
			<-o.sending
		case <-o.ctx.Done():
		}
	})
}

func (o *Outbox) deliver(name string) {
	o.mu.Lock()
	c := o.changes[name]
	if c == nil { // the outbox has stopped
		o.mu.Unlock()
		return
	}
	if c.id == "" {
		c.id = "msg_" + rand.Text()
	}
	c.later = manuscriptlog.Editors{}
	sent := *c
	precedes := 0 < c.deletion && c.deletion < c.revision // the next manuscript of that name
	if precedes {
		sent.revision, sent.editors = c.deletion, manuscriptlog.Editors{}
	}
	o.mu.Unlock()

	err := o.send(name, sent)

	o.mu.Lock()
	defer o.mu.Unlock()
	switch {
	case o.ctx.Err() != nil:
	case err != nil:
		pause := min(firstRetry<<min(c.failures, 20), longestRetry)
		c.failures++
		o.deliverAfter(pause/2+mathrand.N(pause/2), name)
	case c.revision != sent.revision || !c.later.IsEmpty():
		if c.failures, c.id = 0, ""; c.deletion == sent.deletion && 0 < c.deletion && c.deletion < c.revision {
			c.deletion, o.unsaved = 0, true
		}
		if !precedes {
			c.editors = c.later
		}
		o.deliverAfter(o.every, name)
	default:
		delete(o.changes, name)
		o.Waiting.Dec()
		o.unsaved = true
	}
}

func (o *Outbox) send(name string, c change) error {
	message := Message{ManuscriptChanged, c.time.UTC(), Data{Manuscript: name, Revision: c.revision, Editors: c.editors}}
	if c.deletion == c.revision {
		message.Type = ManuscriptDeleted
	}
	ctx, cancel := context.WithTimeout(o.ctx, deliverWithin)
	defer cancel()
	_, err := o.endpoint.post(ctx, c.id, message)
	if refused, ok := errors.AsType[refusal](err); ok {
		o.restFor(refused.rest())
	}
	if err == nil {
		o.Calls.WithLabelValues("ok").Inc()
	} else if o.ctx.Err() == nil {
		o.Calls.WithLabelValues("failed").Inc()
		o.warn.Do(func() { o.log.Warn("a webhook has failed, and will be sent again", "error", err) })
	}
	return err
}
