package load

import (
	"context"
	"fmt"
	"math"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/stetsync/stet/client"
)

// meetingNotice is how long after the last shard is ready they all start. It allows for clocks that differ a little.
const meetingNotice = 2 * time.Second

// A Meeting is where the shards of a run agree on when to start: a manuscript on the cluster itself. Each writes a line when it
// begins to set its stage, and another when it is ready. Only its last line counts, so one that has failed can join again.
type Meeting struct {
	Tries int // how often this shard has joined

	cfg        Config
	name, dir  string
	laptop     *client.Laptop
	manuscript *client.Manuscript
}

// A notice is one line.
type notice struct {
	state string
	at    int64 // Unix milliseconds, on its shard's clock
}

const (
	shardStaging = "staging"
	shardReady   = "ready"
)

// Join tells the other shards to wait for this one. It fails if they have started.
func Join(ctx context.Context, cfg Config, manuscript string) (_ *Meeting, err error) {
	m := &Meeting{cfg: cfg, name: manuscript}
	defer func() {
		if err != nil {
			m.Close()
			err = fmt.Errorf("joining the other shards in %s: %w", manuscript, err)
		}
	}()
	if m.dir, err = os.MkdirTemp(cfg.Dir, "stet-meet-"); err != nil {
		return nil, err
	}
	if m.laptop, err = client.Open(m.dir, client.Options{Servers: cfg.Cluster.Servers, Token: cfg.Cluster.Token, TLS: cfg.TLS}); err != nil {
		return nil, err
	}
	if m.manuscript, err = m.laptop.Manuscript(manuscript); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, cfg.Patience)
	defer cancel()
	if err := m.manuscript.WaitSynced(ctx); err != nil {
		return nil, err
	}
	if start, _, err := m.read(); err != nil {
		return nil, err
	} else if !start.IsZero() {
		return nil, fmt.Errorf("that run started at %s: choose another --prefix", start.Format(time.DateTime))
	}
	m.Tries = 1 + strings.Count("\n"+m.manuscript.Text(), fmt.Sprint("\n", cfg.Shard, " ", shardStaging))
	return m, m.write(ctx, shardStaging)
}

// Close leaves the meeting.
func (m *Meeting) Close() {
	if m.laptop != nil {
		m.laptop.Close()
	}
	os.RemoveAll(m.dir)
}

func (m *Meeting) write(ctx context.Context, state string) error {
	if err := m.manuscript.Insert(0, fmt.Sprintln(m.cfg.Shard, state, time.Now().UnixMilli())); err != nil {
		return err
	}
	return m.manuscript.WaitSaved(ctx)
}

// read returns the time of the start if every shard is ready, and otherwise those that have joined and are not.
func (m *Meeting) read() (start time.Time, staging []string, _ error) {
	last := map[Shard]notice{}
	for _, line := range slices.Backward(slices.Collect(strings.Lines(m.manuscript.Text()))) {
		var s Shard
		var n notice
		if _, err := fmt.Sscanf(line, "%d/%d %s %d", &s.Index, &s.Of, &n.state, &n.at); err != nil || s.Of < 1 {
			return start, nil, fmt.Errorf("%s is not a list of shards: it has the line %q", m.name, line)
		}
		last[s] = n
	}
	share, latest := 0.0, int64(0)
	for s, n := range last {
		for other := range last {
			if other != s && other.overlaps(s) {
				return start, nil, fmt.Errorf("shards %v and %v overlap: choose another --prefix", s, other)
			}
		}
		if n.state == shardReady {
			share, latest = share+1/float64(s.Of), max(latest, n.at)
		} else {
			staging = append(staging, s.String())
		}
	}
	if math.Abs(share-1) < 1e-9 {
		start = time.UnixMilli(latest).Add(meetingNotice)
	}
	slices.Sort(staging)
	return start, staging, nil
}

// Wait says that this shard is ready, waits until all are, and returns the time at which they start.
func (m *Meeting) Wait(ctx context.Context) (time.Time, error) {
	const pause, sayEvery = 50 * time.Millisecond, 10 * time.Second
	say := func(format string, args ...any) {
		if m.cfg.Progress != nil {
			fmt.Fprintf(m.cfg.Progress, format+"\n", args...)
		}
	}
	err := ctx.Err()
	if err == nil {
		err = m.write(ctx, shardReady)
	}
	for waited := time.Duration(0); err == nil; waited, err = waited+pause, ctx.Err() {
		start, staging, err := m.read()
		if err != nil {
			return start, err
		} else if !start.IsZero() {
			say("the run starts at Unix time %.3f", float64(start.UnixMilli())/1000)
			return start, nil
		} else if waited%sayEvery == 0 {
			say("waiting for the shards %v, and any that have not joined", staging)
		}
		time.Sleep(pause)
	}
	return time.Time{}, err
}
