//go:build linux

package chaos

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/stetsync/stet/internal/lab/rig"
)

// A node is a store, a server or a process of laptops.
type node = rig.Process

// A cluster is three stores, some servers and the processes of a fleet, in a rig.
type cluster struct {
	*rig.Rig
	ctx     context.Context // ends if the rig fails
	self    string          // this program
	laptops []*node

	mu     sync.Mutex
	pulses []pulse
	acked  map[*node]int // edits, by process of laptops
}

// start starts the stores and the servers, and tells the fleet where they are.
func (c *cluster) start(o *options) (err error) {
	f := &o.fleet
	f.secretFile, f.data, f.record, f.prefix = c.SecretFile(), c.Path("laptops"), c.Path("record"), "chaos"
	c.Stores = c.NewStore(3)
	for i := range o.serverCount {
		server := c.NewServer(fmt.Sprint("server", i), rig.List(c.Stores))
		c.Servers = append(c.Servers, server)
		f.servers = append(f.servers, server.Public)
	}
	if c.self, err = os.Executable(); err != nil {
		return err
	}
	for i := range f.processes {
		c.laptops = append(c.laptops, c.newLaptops(f, i, f.servers))
	}
	c.Start(c.Stores...)
	if err := c.Ready(c.Stores...); err != nil {
		return err
	}
	c.Start(c.Servers...)
	return c.Ready(c.Servers...)
}

func (c *cluster) newLaptops(f *fleet, process int, servers []string) *node {
	n := &node{Name: fmt.Sprint(f.prefix, "-laptops", process), Command: []string{
		c.self, "chaos", "laptops", fmt.Sprint(process), "--servers", strings.Join(servers, ","), "--secret-file", f.secretFile,
		"--data", f.data, "--record", f.record, "--manuscripts", fmt.Sprint(f.manuscripts), "--processes", fmt.Sprint(f.processes),
		"--rate", fmt.Sprint(f.rate), "--away", f.away.String(), "--seed", fmt.Sprint(f.seed), "--prefix", f.prefix, "--filled", fmt.Sprint(f.filled),
	}}
	n.OnLine = func(line []byte) {
		var p pulse
		c.Must(json.Unmarshal(line, &p))
		c.mu.Lock()
		defer c.mu.Unlock()
		c.pulses = append(c.pulses, p)
		c.acked[n] += p.Acked
	}
	return n
}

// patience bounds every wait for something that must happen in the end. It is no promise of speed.
const patience = 3 * time.Minute

func eventually(ctx context.Context, try func() error) error {
	return rig.Eventually(ctx, patience, try)
}
