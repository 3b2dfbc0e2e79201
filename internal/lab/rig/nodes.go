//go:build unix

package rig

// This file has all that the rig and its users know of the nodes' flags, ports, files and metrics.

import (
	"fmt"
	"net"
	"slices"
	"strings"
	"time"
)

// Every node has two hosts of its own, so the ports are the same on all. It listens on the private host. Other nodes
// are given the public one, where the rig's proxies listen.
const webPort = "27380"

// StorePorts are those on which a store node hears other nodes. It is given the first, and uses the next too.
var StorePorts = []string{"27400", "27401"}

const (
	TrustDisk    = "--trust-disk"    // lets a store node start while a peer is down
	Archive      = "--archive"       // is followed by where a store node ships what it saves
	NoArchive    = "--archive=none"  // a store node has it unless StoreFlags has an Archive
	ShelveAll    = "--shelve-from=1" // with an archive, lets pins go cold in manuscripts of any size
	OldStoreFile = "store/version"   // in a lone node's directory, it marks an earlier version's store
)

// A Policy says how soon the nodes discard things.
type Policy struct {
	EraseWithin, Settle time.Duration
	CutMin              int
}

// Addresses are those of a node.
type Addresses struct {
	HTTP      string   // for /readyz and /metrics, and a server's API. No cut affects it
	Public    string   // a server's HTTP again, behind a proxy
	Link      string   // a store node's address in the cluster, behind a proxy
	NodePorts []string // all that it listens on for other nodes
}

// place gives a node new addresses.
func (r *Rig) place(p *Process, ports ...string) {
	private, public := r.newHost(), r.newHost()
	if r.DropPackets {
		public = private
	}
	p.Addresses = Addresses{HTTP: private + webPort, Public: public + webPort}
	if len(ports) > 0 {
		p.Link = public + ports[0]
	}
	r.proxy(p.Public, p.HTTP, p.Name, func(net.Conn) string { return Outside })
	for _, port := range ports {
		p.NodePorts = append(p.NodePorts, private+port)
		r.proxy(public+port, private+port, p.Name, r.dialer)
	}
}

// NewStore returns the nodes that found a store, not yet started.
func (r *Rig) NewStore(size int) (nodes []*Process) {
	for i := range size {
		nodes = append(nodes, r.newStoreNode(i))
	}
	for i, p := range nodes {
		p.Command = append(p.Command, "--peers", List(nodes), "--index", fmt.Sprint(i))
	}
	return nodes
}

// NewZonedStore is NewStore with a replica in each zone. The nodes come zone by zone.
func (r *Rig) NewZonedStore(zones, nodesInEach int, healAfter time.Duration) []*Process {
	nodes := r.NewStore(zones * nodesInEach)
	for i, p := range nodes {
		p.Command = append(p.Command, "--replicas", fmt.Sprint(zones), "--zone", fmt.Sprint("zone", i/nodesInEach), "--heal-after", healAfter.String())
	}
	return nodes
}

// AddStoreNode puts one more node in r.Stores, not yet started. It joins once stet nodes add has been given its Link.
func (r *Rig) AddStoreNode() *Process {
	p := r.newStoreNode(r.storesMade)
	p.Command = append(p.Command, "--join", List(r.Stores), "--advertise", p.Link)
	r.Stores = append(r.Stores, p)
	return p
}

func (r *Rig) newStoreNode(number int) *Process {
	r.storesMade = max(r.storesMade, number+1)
	name := fmt.Sprint("store", number)
	p := &Process{Name: name, Dir: r.Path(name)}
	r.place(p, StorePorts...)
	p.Command = []string{r.Stet, "store", "--secret-file", r.SecretFile(), "--data", p.Dir, "--listen", p.NodePorts[0], "--http", p.HTTP,
		"--erase-within", r.EraseWithin.String(), "--settle", r.Settle.String(), "--cut-min", fmt.Sprint(r.CutMin)}
	if !slices.Contains(r.StoreFlags, Archive) {
		p.Command = append(p.Command, NoArchive)
	}
	p.Command = append(p.Command, r.StoreFlags...)
	return p
}

// List returns the value of --stores for some store nodes.
func List(nodes []*Process) string {
	var links []string
	for _, p := range nodes {
		links = append(links, p.Link)
	}
	return strings.Join(links, ",")
}

// Direct adds to a command the flags with which it uses a List of stores.
func (r *Rig) Direct(stores string, args ...string) []string {
	return append(slices.Clip(args), "--stores", stores, "--secret-file", r.SecretFile())
}

// NewServer returns an editing server for a List of stores, not yet started.
func (r *Rig) NewServer(name, stores string, flags ...string) *Process {
	p := &Process{Name: name}
	r.place(p)
	p.Command = r.Direct(stores, r.Stet, "server", "--listen", p.HTTP)
	p.Command = append(p.Command, flags...)
	return p
}

// NewLone returns a stet serve, not yet started. It listens on an address, or for "", on a new one.
func (r *Rig) NewLone(name, address string, flags ...string) *Process {
	if address == "" {
		address = r.newHost() + webPort
	}
	p := &Process{Name: name, Dir: r.Path(name), Addresses: Addresses{HTTP: address}}
	p.Command = append([]string{r.Stet, "serve", "--data", p.Dir, "--listen", address}, flags...)
	return p
}

// Move gives a store node new addresses, and puts them in every node's command. Nothing answers at the old ones.
func (r *Rig) Move(store *Process) {
	old := store.Addresses
	r.place(store, StorePorts...)
	moved := strings.NewReplacer(old.HTTP, store.HTTP, old.Link, store.Link, old.NodePorts[0], store.NodePorts[0])
	for _, p := range r.Nodes() {
		for i, arg := range p.Command {
			p.Command[i] = moved.Replace(arg)
		}
	}
}

// Repoint gives servers and joining store nodes the addresses of r.Stores, for their next start.
func (r *Rig) Repoint(nodes ...*Process) {
	for _, p := range nodes {
		others := slices.DeleteFunc(slices.Clone(r.Stores), func(s *Process) bool { return s == p })
		for i, arg := range p.Command {
			if arg == "--stores" || arg == "--join" {
				p.Command[i+1] = List(others)
			}
		}
	}
}

// Leads reports whether a store node leads any partition.
func (p *Process) Leads() bool { return p.Metric(`stet_store_leader{kind="partition"}`) >= 1 }

// LiveBytes returns the size of the manuscripts and logs that a store node holds. It is negative if the node is silent.
func (p *Process) LiveBytes() float64 {
	return p.Metric(`stet_store_live_bytes{kind="manuscript"}`) + p.Metric(`stet_store_live_bytes{kind="partition"}`)
}

// Repairs returns how often a store node has repaired its disk since it started.
func (p *Process) Repairs() float64 { return p.Metric("stet_store_repairs_total") }
