// Package release says which release this build is, and which versions of the two protocols it speaks.
//
// Both ends of a connection speak a range of versions, and use the highest that they have in common.
//
// # Changing a format
//
// What one node writes, the others store and read, and laptops' messages pass through one server to another. So a new
// stored format, or a new version of the sync protocol, takes two releases:
//
//	release   reads     writes   node protocol
//	N         old       old      1
//	N+1       old, new  old      1 to 2     2 means "I can read the new format"
//	N+2       old, new  new      2          so it cannot join a node of N
//
// Then any release can share a cluster with the one before, and can be taken back to it. No node needs to know what the
// whole cluster runs. Reading of the old format is never dropped: testdata/releases holds every build to that.
//
// The same goes for the format of Pebble's files, for a laptop's database, and for anything that changes a cut's digest.
// A laptop of an old release must go on being sent what it can read, and must come to the same digests.
package release

import (
	"fmt"
	"slices"
)

// These are strings, so that the tests of upgrading can link a later release with go build -ldflags=-X.
var (
	// Version is the release's number. The npm package and the newest heading in CHANGELOG.md have the same.
	Version = "1.1.0"

	// The oldest never rises, since a laptop may come back with any release and unsent edits.
	syncVersions = "3-3"

	// The oldest rises in the release that first writes a stored format which the nodes of that version cannot read.
	nodeVersions = "1-1"
)

var (
	// Sync is the protocol between a laptop and a server. They agree on a version as a WebSocket subprotocol.
	Sync = newProtocol("stet.v", syncVersions)

	// Node is all that servers and store nodes say to each other. They agree on a version through TLS's ALPN.
	Node = newProtocol("stet.node.v", nodeVersions)
)

// A Protocol is the range of one protocol's versions that a build speaks.
type Protocol struct {
	prefix         string // of each version's name
	oldest, newest int
}

func newProtocol(prefix, versions string) Protocol {
	p := Protocol{prefix: prefix}
	if _, err := fmt.Sscanf(versions, "%d-%d", &p.oldest, &p.newest); err != nil {
		panic(err)
	}
	return p
}

// String returns the range, as "3" or "3 to 5".
func (p Protocol) String() string {
	if p.oldest == p.newest {
		return fmt.Sprint(p.oldest)
	}
	return fmt.Sprintf("%d to %d", p.oldest, p.newest)
}

// Names returns what to offer in a handshake, the newest first: "stet.v4", "stet.v3".
func (p Protocol) Names() (names []string) {
	for version := p.newest; version >= p.oldest; version-- {
		names = append(names, fmt.Sprint(p.prefix, version))
	}
	return names
}

// Choose returns the name of the newest version that the other end has offered too, or "" if there is none.
func (p Protocol) Choose(offered []string) string {
	for _, name := range p.Names() {
		if slices.Contains(offered, name) {
			return name
		}
	}
	return ""
}

// Parse returns the version that a name stands for, whether or not this build speaks it.
func (p Protocol) Parse(name string) (version int, ok bool) {
	_, err := fmt.Sscanf(name, p.prefix+"%d", &version)
	return version, err == nil && name == fmt.Sprint(p.prefix, version)
}

// Newest returns the highest version in the range.
func (p Protocol) Newest() int { return p.newest }
