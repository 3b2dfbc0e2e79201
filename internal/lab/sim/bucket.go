package sim

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/stetsync/stet/internal/archive"
	stethost "github.com/stetsync/stet/internal/host"
	"github.com/stetsync/stet/internal/server"
	"github.com/stetsync/stet/internal/witness"
)

// A bucket is where the archive is kept. It does all that archive.Objects allows: a request that has failed may take effect at
// any later time, and so may a second copy of one that has not.
type bucket struct {
	*machine
	w        *world
	objects  *archive.Memory
	down     time.Duration // it refuses every request until then
	uploads  int
	readings int // by restores; a cluster's requests do not outlive it until then

	restored archive.Generation  // the last that was
	held     map[*history]*entry // what it had of each manuscript when it was last read
}

func (w *world) newBucket() *bucket {
	w.buckets++
	return &bucket{machine: &machine{name: fmt.Sprint("archive", w.buckets)}, w: w, objects: new(archive.Memory)}
}

// useArchive gives a server that is about to start what --archive does.
func (h *host) useArchive(e *env, cfg *server.Config, node witness.Node) {
	b := h.w.bucket
	if b == nil {
		return
	}
	cfg.Archive = &archive.Config{Objects: bucketClient{e, b}, Location: b.name}
	(&witness.Witness{
		Host: &stethost.Host{Env: e, Store: cfg.Store, Log: cfg.Logger}, Archive: *cfg.Archive,
		Node:      func() witness.Node { return node },
		Shipping:  func() []archive.Status { return h.server.Archiver.Status() },
		OnRefusal: func(err error) { h.w.refused(b, err) },
	}).Start()
}

// A bucketClient is one process's way to a bucket. Its calls suspend the thread that makes them.
type bucketClient struct {
	*env
	bucket *bucket
}

var errOutage = errors.New("the archive is out of order")

func request[T any](ctx context.Context, c bucketClient, op func() (T, error)) (T, error) {
	if stalled, _ := c.Timeout(stethost.StoreTimeout); stalled.Value(deadlineKey{}).(time.Duration) < ctx.Value(deadlineKey{}).(time.Duration) {
		ctx = stalled
	}
	return exchange(ctx, c.env, c.bucket.machine, func() (result T, _ error) {
		if c.w.now < c.bucket.down {
			return result, errOutage
		}
		return op()
	})
}

func (c bucketClient) change(ctx context.Context, verb, name string, op func()) error {
	w, readings := c.w, c.bucket.readings
	do := func() {
		if c.bucket.readings != readings {
			return
		}
		w.say(c.host.machine, "%s %s", verb, name)
		op()
		if verb == "deletes" && w.chance(0.3) || strings.Contains(name, "manifests") && w.chance(0.3) {
			c.bucket.check()
		}
	}
	_, err := request(ctx, c, func() (struct{}, error) {
		if do(); w.chance(w.luck.repeat) {
			w.count(c.host.machine, "a request to the archive is repeated")
			w.after(w.while(), nil, do)
		}
		return struct{}{}, nil
	})
	return err
}

func (c bucketClient) Put(ctx context.Context, name string, data []byte) error {
	data = bytes.Clone(data)
	c.w.mix(data)
	c.bucket.uploads++
	var partition int
	if _, rest, _ := strings.Cut(name, "/"); c.w.cluster == nil {
		if n, _ := fmt.Sscanf(rest, "%d/", &partition); n == 1 && strings.Contains(rest, "/") && c.w.store.leaders[partition] != c.host {
			c.w.count(c.host.machine, "a stale leader uploads")
		}
	}
	return c.change(ctx, "uploads", name, func() { _ = c.bucket.objects.Put(ctx, name, data) })
}

func (c bucketClient) Delete(ctx context.Context, name string) error {
	return c.change(ctx, "deletes", name, func() { _ = c.bucket.objects.Delete(ctx, name) })
}

func (c bucketClient) Get(ctx context.Context, name string) ([]byte, error) {
	return request(ctx, c, func() ([]byte, error) { return c.bucket.objects.Get(ctx, name) })
}

func (c bucketClient) List(ctx context.Context, dir string) ([]string, error) {
	return request(ctx, c, func() ([]string, error) {
		names, err := c.bucket.objects.List(ctx, dir)
		c.w.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
		return names, err
	})
}

// archiveFaults join the others in a world that has an archive.
var archiveFaults = []func(w *world, h *host, l *laptop){
	func(w *world, _ *host, _ *laptop) {
		w.count(nil, "the archive has an outage")
		w.bucket.down = w.now + max(w.while(), w.while())
	},
	func(w *world, _ *host, _ *laptop) { w.isolate(w.bucket.machine) },
	func(w *world, _ *host, _ *laptop) { w.partition(oneOf(w, w.hosts()...).machine, w.bucket.machine) },
	func(w *world, _ *host, _ *laptop) { w.awaitArchive(oneOf(w, w.histories...)) },
	func(w *world, _ *host, _ *laptop) {
		if w.cluster == nil && !w.restoring {
			w.backUp(func() {})
		}
	},
}
