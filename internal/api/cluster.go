package api

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"maps"
	mathrand "math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/stetsync/stet/internal/limits"
	"github.com/stetsync/stet/internal/manuscript"
	"github.com/stetsync/stet/internal/recovery"
	"github.com/stetsync/stet/internal/release"
	"github.com/stetsync/stet/internal/server"
	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/store/raftstore"
)

// Servers keep no list of each other, so the one that is asked calls the roll. The call names a topic for the
// answers, which are spread out so that those of a thousand servers do not all come at once.
const (
	topicRollCall = "roll call"
	rollCallFor   = time.Second
	storePatience = 3 * time.Second
)

// A presence is a server's answer to the roll call.
type presence struct {
	server.State
	Saving  Saving
	Release string
	Zone    string
}

// observe watches a server for a while, and then says what it is doing.
func observe(s *server.Server, through store.Store, period time.Duration) presence {
	before, started := s.Work(), time.Now()
	time.Sleep(period)
	after := s.Work()
	saving := Saving{Edits: int(float64(after.Edits-before.Edits) / time.Since(started).Seconds()), Backlog: after.BacklogBytes}
	if commits := after.Commits - before.Commits; commits > 0 {
		saving.Commit = 1000 * (after.CommitSeconds - before.CommitSeconds) / float64(commits)
	}
	p := presence{State: s.State(), Saving: saving, Release: release.Version}
	if client, ok := through.(*raftstore.Client); ok {
		p.Zone = client.Zone()
	}
	return p
}

// AnswerRollCalls has a server say what it is doing whenever another asks, until stop is called.
func AnswerRollCalls(s *server.Server, through store.Store) (stop func()) {
	return through.Listen(topicRollCall, func(topic []byte) {
		replyTo := string(topic)
		go func() {
			answer, _ := json.Marshal(observe(s, through, rollCallFor/4+mathrand.N(rollCallFor/4)))
			through.Announce(replyTo, answer)
		}()
	})
}

func (a *API) callRoll() map[string]presence {
	var mu sync.Mutex
	heard, topic := map[string]presence{}, "present "+rand.Text()
	defer a.store.Listen(topic, func(data []byte) {
		mu.Lock()
		defer mu.Unlock()
		if p := (presence{}); json.Unmarshal(data, &p) == nil {
			heard[p.Addr] = p
		}
	})()
	a.store.Announce(topicRollCall, []byte(topic))
	own := observe(a.server, a.store, rollCallFor)
	mu.Lock()
	defer mu.Unlock()
	heard[own.Addr] = own
	return maps.Clone(heard)
}

// A Cluster is the state of the servers and the store.
type Cluster struct {
	Healthy    bool        `json:"healthy"`
	Problems   []Problem   `json:"problems"`
	Servers    []Server    `json:"servers"`
	Partitions []Partition `json:"partitions"`
	Store      Store       `json:"store"`
	Saving     Saving      `json:"saving"`

	Releases map[string][]string `json:"releases"` // for each, the addresses of the servers and store nodes that run it

	Stuck   []manuscript.Stuck `json:"stuck"`   // manuscripts; up to ten of each node
	Limited []limits.Encounter `json:"limited"` // subjects that have met a limit within the last minute, likewise

	Burdened int `json:"burdened,omitempty"` // open manuscripts whose laptops an archive would spare the absent ones' pins

	Loss *Loss `json:"loss,omitempty"`

	Archive      *Archive  `json:"archive,omitempty"`
	NewestBackup time.Time `json:"newest_backup,omitzero"`
}

// A Loss says that the store has lost saved edits, and is recovering them from laptops.
type Loss struct {
	Noticed time.Time         `json:"noticed"`
	Waiting []manuscript.Wait `json:"waiting"` // up to ten of each node
}

// Saving says how the owners kept up with the edits during the roll call.
type Saving struct {
	Edits   int     `json:"edits_per_second"`
	Commit  float64 `json:"commit_ms"` // the mean, on the slowest node; 0 if nothing was committed
	Backlog int     `json:"backlog_bytes"`
}

// A Server is one that answered the roll call.
type Server struct {
	Address    string `json:"address"`
	Laptops    int    `json:"laptops"`
	Partitions int    `json:"partitions"`
	Draining   bool   `json:"draining"`
	Zone       string `json:"zone,omitempty"`
	Error      string `json:"error,omitempty"` // it cannot reach some owners
}

// A Partition says who owns one.
type Partition struct {
	Number int    `json:"number"`
	Owner  string `json:"owner"`
}

// A Store says how the store answered.
type Store struct {
	Nodes  []Node  `json:"nodes"`
	Stored Stored  `json:"stored_bytes"`
	Read   float64 `json:"read_ms"`
	Error  string  `json:"error,omitempty"`

	LeaderZone string `json:"leader_zone,omitempty"`
	ZoneError  string `json:"zone_error,omitempty"` // it could not do without some zone
}

// Stored counts the live bytes in one copy of a store's data.
type Stored struct {
	Manuscripts int `json:"manuscripts"`
	Versions    int `json:"versions"`
	Images      int `json:"images"`
	Logs        int `json:"logs"` // the partitions' recent edits, and the settings
}

// A Node is what one of a store's nodes says of itself. See raftstore.NodeState.
type Node struct {
	Address  string `json:"address"`
	Removed  bool   `json:"removed"`
	Replicas int    `json:"replicas"`
	Share    int    `json:"share"`
	Leads    int    `json:"leads"`
	Behind   int    `json:"behind"`
	Bytes    int    `json:"bytes"`
	Error    string `json:"error,omitempty"`
	Warning  string `json:"warning,omitempty"`
	Zone     string `json:"zone,omitempty"`

	ErasureLate float64 `json:"erasure_late_seconds,omitempty"`
}

func (a *API) cluster(r *request) error {
	c := Cluster{Releases: map[string][]string{}}
	var probing sync.WaitGroup
	probing.Go(func() { c.Store = probe(r.ctx, a.store) })
	probing.Go(func() { c.Loss = a.loss(r.ctx) })
	probing.Go(func() { c.NewestBackup, _ = a.newestBackup(r.ctx) })
	heard := a.callRoll()
	probing.Wait()
	c.Archive = archiveOf(heard)
	for _, addr := range slices.Sorted(maps.Keys(heard)) {
		s := heard[addr]
		c.Releases[s.Release] = append(c.Releases[s.Release], addr)
		if !s.OwnerOnly {
			c.Servers = append(c.Servers, Server{addr, s.Laptops, len(s.Epochs), s.Draining, s.Zone, s.Problem})
		}
		c.Saving.Edits += s.Saving.Edits
		c.Saving.Backlog += s.Saving.Backlog
		c.Saving.Commit = max(c.Saving.Commit, s.Saving.Commit)
	}
	c.addTroubles(heard)
	if !a.server.TrustsTokens() { // the caller's may have been revoked, so it learns of no manuscript or subject
		c.Stuck, c.Limited = c.Stuck[:0], c.Limited[:0]
	}
	for n := range a.partitions {
		p := Partition{Number: n}
		for addr, s := range heard {
			if s.Epochs[n] > heard[p.Owner].Epochs[n] {
				p.Owner = addr
			}
		}
		c.Partitions = append(c.Partitions, p)
	}
	c.Judge()
	return r.reply(http.StatusOK, c)
}

func (c *Cluster) addTroubles(heard map[string]presence) {
	c.Stuck, c.Limited = []manuscript.Stuck{}, []limits.Encounter{}
	for _, addr := range slices.Sorted(maps.Keys(heard)) {
		c.Stuck = append(c.Stuck, heard[addr].Stuck...)
		c.Burdened += heard[addr].Burdened
		if c.Loss != nil {
			c.Loss.Waiting = append(c.Loss.Waiting, heard[addr].Waiting...)
		}
		for _, e := range heard[addr].Limited {
			e = (limits.Encounter{Subject: e.Subject, Limit: e.Limit})
			if !slices.Contains(c.Limited, e) {
				c.Limited = append(c.Limited, e)
			}
		}
	}
}

// loss returns nil unless the cluster is recovering from one.
func (a *API) loss(ctx context.Context) *Loss {
	ctx, cancel := context.WithTimeout(ctx, storePatience)
	defer cancel()
	setting, _, err := recovery.Read(ctx, a.store)
	if err != nil || !setting.Loss || !setting.Open(time.Now()) {
		return nil
	}
	return &Loss{Noticed: setting.Began.UTC(), Waiting: []manuscript.Wait{}}
}

func probe(ctx context.Context, s store.Store) Store {
	ctx, cancel := context.WithTimeout(ctx, storePatience)
	defer cancel()
	state := Store{Nodes: []Node{}}
	if client, ok := s.(*raftstore.Client); ok {
		if layout, err := client.Layout(ctx); err == nil {
			nodes := client.Survey(ctx, layout)
			for _, n := range nodes {
				state.Nodes = append(state.Nodes, Node{
					Address: n.Addr, Removed: n.Removed, Replicas: n.Replicas, Share: n.Share, Leads: n.Leads,
					Behind: n.Behind, Bytes: n.Bytes, Error: n.Problem, Warning: n.Warning, Zone: n.Zone, ErasureLate: n.ErasureLate,
				})
			}
			state.LeaderZone, state.ZoneError = layout.LeaderZone, raftstore.ZoneProblem(layout, nodes)
			bytes := raftstore.StoredBytes(nodes)
			state.Stored = Stored{
				Manuscripts: bytes[store.Manuscript], Versions: bytes[store.Version], Images: bytes[store.Image],
				Logs: bytes[store.Partition] + bytes[store.Setting],
			}
		}
	}
	started := time.Now()
	if _, err := s.Last(ctx, store.Log{Kind: store.Partition, Name: "probe"}); err != nil {
		state.Error = err.Error()
	}
	state.Read = float64(time.Since(started).Microseconds()) / 1000
	return state
}
