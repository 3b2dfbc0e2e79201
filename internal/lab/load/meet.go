package load

import (
	"context"
	"crypto/tls"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/internal/cluster"
)

// meetingNotice is how long after the last shard is ready they all start. It allows for clocks that differ a little.
const meetingNotice = 2 * time.Second

// Meet waits until every shard of a run is ready, and returns the time at which they all start. They meet in a
// manuscript on the cluster itself, where each writes a line with the time on its clock.
func Meet(ctx context.Context, info cluster.Info, config *tls.Config, manuscript string, shard Shard) (time.Time, error) {
	dir, err := os.MkdirTemp("", "stet-meet-")
	if err != nil {
		return time.Time{}, err
	}
	defer os.RemoveAll(dir)
	l, err := client.Open(dir, client.Options{Servers: info.Servers, Token: info.Token, TLS: config})
	if err != nil {
		return time.Time{}, err
	}
	defer l.Close()
	m, err := l.Manuscript(manuscript)
	if err == nil {
		err = m.WaitSynced(ctx)
	}
	if err == nil {
		err = m.Insert(0, fmt.Sprintln(shard, time.Now().UnixMilli()))
	}
	if err == nil {
		err = m.WaitSaved(ctx)
	}
	for ; err == nil; err = ctx.Err() {
		present, last := 0.0, int64(0)
		for line := range strings.Lines(m.Text()) {
			var other Shard
			var ready int64
			if _, err := fmt.Sscanf(line, "%d/%d %d", &other.Index, &other.Of, &ready); err != nil {
				return time.Time{}, fmt.Errorf("%s is not a list of shards: %w", manuscript, err)
			}
			present, last = present+1/float64(other.Of), max(last, ready)
		}
		if present > 1+1e-9 {
			return time.Time{}, fmt.Errorf("%s is from an earlier run: choose another --prefix", manuscript)
		} else if present > 1-1e-9 {
			return time.UnixMilli(last).Add(meetingNotice), nil
		}
		time.Sleep(50 * time.Millisecond)
	}
	return time.Time{}, err
}
