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

// AnswerRollCalls has a server say what it is doing whenever another asks, until stop is called.
func AnswerRollCalls(s *server.Server, through store.Store) (stop func()) {
	return through.Listen(topicRollCall, func(topic []byte) {
		time.AfterFunc(mathrand.N(rollCallFor/2), func() {
			state, _ := json.Marshal(s.State())
			through.Announce(string(topic), state)
		})
	})
}

func (a *API) callRoll() map[string]server.State {
	var mu sync.Mutex
	own, topic := a.server.State(), "present "+rand.Text()
	heard := map[string]server.State{own.Addr: own}
	defer a.store.Listen(topic, func(data []byte) {
		mu.Lock()
		defer mu.Unlock()
		if s := (server.State{}); json.Unmarshal(data, &s) == nil {
			heard[s.Addr] = s
		}
	})()
	a.store.Announce(topicRollCall, []byte(topic))
	time.Sleep(rollCallFor)
	mu.Lock()
	defer mu.Unlock()
	return maps.Clone(heard)
}

// A Cluster is the state of the servers and the store.
type Cluster struct {
	Healthy    bool        `json:"healthy"`
	Servers    []Server    `json:"servers"`
	Partitions []Partition `json:"partitions"`
	Store      Store       `json:"store"`

	Stuck   []server.Stuck     `json:"stuck"`   // manuscripts; up to ten of each node
	Limited []limits.Encounter `json:"limited"` // subjects that have met a limit within the last minute, likewise
}

// A Server is one that answered the roll call.
type Server struct {
	Address    string `json:"address"`
	Laptops    int    `json:"laptops"`
	Partitions int    `json:"partitions"`
	Draining   bool   `json:"draining"`
}

// A Partition says who owns one.
type Partition struct {
	Number int    `json:"number"`
	Owner  string `json:"owner"`
}

// A Store says how the store answered.
type Store struct {
	Nodes []Node  `json:"nodes"`
	Read  float64 `json:"read_ms"`
	Error string  `json:"error,omitempty"`
}

// A Node says whether one of a store's nodes answered.
type Node struct {
	Address string `json:"address"`
	Error   string `json:"error,omitempty"`
}

func (a *API) cluster(r *request) error {
	var c Cluster
	var probing sync.WaitGroup
	probing.Go(func() { c.Store = probe(r.ctx, a.store) })
	heard := a.callRoll()
	probing.Wait()
	c.Healthy = c.Store.Error == "" && !slices.ContainsFunc(c.Store.Nodes, func(n Node) bool { return n.Error != "" })
	for _, addr := range slices.Sorted(maps.Keys(heard)) {
		if s := heard[addr]; !s.OwnerOnly {
			c.Servers = append(c.Servers, Server{addr, s.Laptops, len(s.Epochs), s.Draining})
		}
	}
	c.addTroubles(heard)
	for n := range a.partitions {
		p := Partition{Number: n}
		for addr, s := range heard {
			if s.Epochs[n] > heard[p.Owner].Epochs[n] {
				p.Owner = addr
			}
		}
		c.Partitions, c.Healthy = append(c.Partitions, p), c.Healthy && p.Owner != ""
	}
	return r.reply(http.StatusOK, c)
}

func (c *Cluster) addTroubles(heard map[string]server.State) {
	c.Stuck, c.Limited = []server.Stuck{}, []limits.Encounter{}
	for _, addr := range slices.Sorted(maps.Keys(heard)) {
		c.Stuck = append(c.Stuck, heard[addr].Stuck...)
		for _, e := range heard[addr].Limited {
			if e = (limits.Encounter{Subject: e.Subject, Limit: e.Limit}); !slices.Contains(c.Limited, e) {
				c.Limited = append(c.Limited, e)
			}
		}
	}
	c.Healthy = c.Healthy && len(c.Stuck) == 0
}

func probe(ctx context.Context, s store.Store) Store {
	ctx, cancel := context.WithTimeout(ctx, storePatience)
	defer cancel()
	state := Store{Nodes: []Node{}}
	if client, ok := s.(*raftstore.Client); ok {
		if layout, err := client.Layout(ctx); err == nil {
			for _, n := range client.Survey(ctx, layout) {
				state.Nodes = append(state.Nodes, Node{n.Addr, n.Problem})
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
