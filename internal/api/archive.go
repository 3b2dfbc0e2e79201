package api

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/errgroup"

	"github.com/stetsync/stet/internal/archive"
	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/backup"
	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/internal/problem"
	"github.com/stetsync/stet/internal/store"
)

type handler = func(*API, *request) error

// destroying is for a call that no laptop would repeat after a restore. It takes effect at once, but is confirmed only when the
// archive has it. With no manuscript in its path, it may have touched any.
func destroying(handle handler) handler {
	return archived(handle, func(a *API, r *request) []string {
		if r.name != "" {
			return []string{r.name, r.name + auth.CommentsSuffix}
		}
		return a.nameInEachPartition()
	})
}

func (a *API) nameInEachPartition() []string {
	names := map[int]string{}
	for n := 0; len(names) < a.partitions; n++ {
		names[store.PartitionOf(strconv.Itoa(n), a.partitions)] = strconv.Itoa(n)
	}
	return slices.Collect(maps.Values(names))
}

// ArchivedHeader is "false" on the answer to a write that is saved, but that the cluster's archive is not known to have.
const ArchivedHeader = "Stet-Archived"

// confirming returns a route's handler. If that writes to a manuscript, no laptop need hold what it has written, so its answer waits
// for the archive. That also keeps writers from outrunning the archive. It does not wait for one that is failing.
func confirming(route route) handler {
	method, rest, isOfManuscript := strings.Cut(route.pattern, " /v1/manuscripts/{name}")
	if !isOfManuscript || method == http.MethodGet || slices.Contains([]string{"/share", "/anchors/find", "/images", "/cut"}, rest) {
		return route.handle
	}
	return func(a *API, r *request) error {
		held := &heldAnswer{ResponseWriter: r.w, header: r.w.Header(), status: http.StatusOK}
		r.w = held
		err := route.handle(a, r)
		if r.w = held.ResponseWriter; err != nil {
			return err
		}
		names := []string{r.name, r.name + auth.CommentsSuffix}
		if rest == "/copy" {
			names = a.nameInEachPartition()
		} else if rest == "/images/{hash}" {
			names = names[:1]
		}
		if !held.isArchived && a.awaitArchive(names, link.UnlessFailing) != nil {
			r.w.Header().Set(ArchivedHeader, "false")
		}
		held.send()
		return nil
	}
}

// revoking is destroying for a call that changes only the revocations.
func revoking(handle handler) handler {
	return archived(handle, func(*API, *request) []string { return []string{backup.Revocations.Name} })
}

// archived holds a call's answer back until the archive has the partitions of some names. That goes for a 404 too, which is how
// a repeated deletion says that it is done.
func archived(handle handler, names func(*API, *request) []string) handler {
	return func(a *API, r *request) error {
		held := &heldAnswer{ResponseWriter: r.w, header: http.Header{}, status: http.StatusOK}
		r.w = held
		err := handle(a, r)
		r.w = held.ResponseWriter
		if e, ok := errors.AsType[*Error](err); err != nil && (!ok || e.Status != http.StatusNotFound) {
			return err
		}
		if err := cmp.Or(a.awaitArchive(names(a, r), 0), err); err != nil {
			return err
		}
		maps.Copy(r.w.Header(), held.header)
		if outer, isHeld := r.w.(*heldAnswer); isHeld {
			outer.isArchived = true
		}
		held.send()
		return nil
	}
}

type heldAnswer struct {
	http.ResponseWriter
	header http.Header
	status int
	body   bytes.Buffer

	isArchived bool // the handler has seen to that itself
}

func (h *heldAnswer) send() {
	h.ResponseWriter.WriteHeader(h.status)
	(&stream{w: h.ResponseWriter}).Write(h.body.Bytes())
}

func (h *heldAnswer) Header() http.Header            { return h.header }
func (h *heldAnswer) WriteHeader(status int)         { h.status = status }
func (h *heldAnswer) Write(data []byte) (int, error) { return h.body.Write(data) }
func (h *heldAnswer) Unwrap() http.ResponseWriter    { return h.ResponseWriter }

// Flush does nothing, or the real writer would send a status of its own.
func (h *heldAnswer) Flush() {}

var errNotArchived = &Error{
	Status: http.StatusServiceUnavailable, Code: problem.NotArchived,
	Message: "this has taken effect, but the archive is not known to have it, so losing the cluster now could undo it. " +
		"It need not be repeated: `stet status` shows why the archive is behind, and when it has caught up",
}

// awaitArchive has a context of its own, since a call may have revoked its caller's token.
func (a *API) awaitArchive(names []string, how uint64) error {
	ctx, cancel := context.WithTimeout(context.Background(), stepTimeout)
	defer cancel()
	var all errgroup.Group
	for _, name := range names {
		all.Go(func() error {
			if report, err := a.server.Call(ctx, name, link.AwaitArchive, how); err != nil || !report.Done {
				return errNotArchived
			}
			return nil
		})
	}
	return all.Wait()
}

// An Archive says how the cluster's is doing, in the partition that is furthest behind.
type Archive struct {
	Location string  `json:"location"`
	Lag      float64 `json:"lag_seconds"`
	Error    string  `json:"error,omitempty"`
}

// recentBackup leaves a daily backup time to fail once and be repeated.
const recentBackup = 36 * time.Hour

// Unprotected reports whether the cluster has neither an archive on another disk nor a recent backup.
func (c Cluster) Unprotected() bool {
	return (c.Archive == nil || c.Archive.Location == archive.SecondCopy) && time.Since(c.NewestBackup) > recentBackup
}

func archiveOf(heard map[string]presence) (all *Archive) {
	var without string // an owner that has none
	for _, addr := range slices.Sorted(maps.Keys(heard)) {
		if s := heard[addr].Archive; s != nil {
			all = cmp.Or(all, &Archive{Location: s.Location})
			all.Lag, all.Error = max(all.Lag, s.Lag.Round(time.Millisecond).Seconds()), cmp.Or(all.Error, s.Error)
		} else if len(heard[addr].Epochs) > 0 {
			without = addr
		}
	}
	if all != nil && without != "" {
		all.Error = without + " has no --archive, so its partitions are not being copied"
	}
	return all
}

func (a *API) newestBackup(ctx context.Context) (time.Time, error) {
	ctx, cancel := context.WithTimeout(ctx, storePatience)
	defer cancel()
	newest, err := backup.Newest(ctx, a.store)
	return newest.Time, err
}

// watchBackups keeps a metric current, so that a scrape, which needs no token, costs the store nothing.
func (a *API) watchBackups(ctx context.Context) {
	made := promauto.With(a.server.Metrics()).NewGauge(prometheus.GaugeOpts{
		Name: "stet_backup_timestamp_seconds", Help: "When the newest backup that holds pins was made, or 0.",
	})
	go func() {
		for ctx.Err() == nil {
			if at, err := a.newestBackup(ctx); err == nil {
				made.Set(float64(max(0, at.Unix())))
			}
			select {
			case <-ctx.Done():
			case <-time.After(time.Minute):
			}
		}
	}()
}
