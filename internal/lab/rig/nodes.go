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
const (
	webPort  = "27380"
	linkPort = "27390"
)

var storePorts = []string{"27400", "27401"} // a store node is given the first, and uses the next too

const (
	TrustDisk        = "--trust-disk"  // lets a store node start while a peer is down
	StoreVersionFile = "store/version" // in a lone node's directory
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
	Link      string   // what other nodes dial, behind a proxy
	NodePorts []string // all that it listens on for other nodes
}

// place gives a node new addresses.
func (r *Rig) place(p *Process, ports ...string) {
	private, public := r.newHost(), r.newHost()
	p.Addresses = Addresses{HTTP: private + webPort, Public: public + webPort, Link: public + ports[0]}
	r.proxy(p.Public, p.HTTP, p.Name, func(net.Conn) string { return Outside })
	for _, port := range ports {
		p.NodePorts = append(p.NodePorts, private+port)
		r.proxy(public+port, private+port, p.Name, r.dialer)
	}
}

// NewStore returns the nodes of one more store, not yet started. Their names go on from those in r.Stores.
func (r *Rig) NewStore(size int) (nodes []*Process) {
	for i := range size {
		name := fmt.Sprint("store", len(r.Stores)+i)
		p := &Process{Name: name, Dir: r.Path(name)}
		r.place(p, storePorts...)
		nodes = append(nodes, p)
	}
	for i, p := range nodes {
		p.Command = []string{r.Stet, "store", "--secret-file", r.SecretFile(), "--data", p.Dir, "--peers", List(nodes),
			"--index", fmt.Sprint(i), "--listen", p.NodePorts[0], "--http", p.HTTP, "--sweep", (r.EraseWithin / 4).String()}
	}
	return nodes
}

// List returns the value of --stores for some stores.
func List(stores ...[]*Process) string {
	var lists []string
	for _, nodes := range stores {
		var links []string
		for _, p := range nodes {
			links = append(links, p.Link)
		}
		lists = append(lists, strings.Join(links, ","))
	}
	return strings.Join(lists, "/")
}

// Direct adds to a command the flags with which it uses a List of stores.
func (r *Rig) Direct(stores string, args ...string) []string {
	return append(slices.Clip(args), "--stores", stores, "--secret-file", r.SecretFile())
}

// NewServer returns an editing server for a List of stores, not yet started.
func (r *Rig) NewServer(name, stores string, flags ...string) *Process {
	p := &Process{Name: name}
	r.place(p, linkPort)
	p.Command = r.Direct(stores, r.Stet, "server", "--listen", p.HTTP, "--link", p.NodePorts[0], "--advertise", p.Link,
		"--erase-within", r.EraseWithin.String(), "--settle", r.Settle.String(), "--cut-min", fmt.Sprint(r.CutMin))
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
	r.place(store, storePorts...)
	moved := strings.NewReplacer(old.HTTP, store.HTTP, old.Link, store.Link, old.NodePorts[0], store.NodePorts[0])
	for _, p := range r.Nodes() {
		for i, arg := range p.Command {
			p.Command[i] = moved.Replace(arg)
		}
	}
}

// Leads reports whether a store node leads the partitions' logs.
func (p *Process) Leads() bool { return p.Metric(`stet_store_leader{kind="partition"}`) == 1 }

// LiveBytes returns the size of the manuscripts and logs that a store node holds. It is negative if the node is silent.
func (p *Process) LiveBytes() float64 {
	return p.Metric(`stet_store_live_bytes{kind="manuscript"}`) + p.Metric(`stet_store_live_bytes{kind="partition"}`)
}

// Repairs returns how often a store node has repaired its disk since it started.
func (p *Process) Repairs() float64 { return p.Metric("stet_store_repairs_total") }
