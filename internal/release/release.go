// Package release says which release this build is, and which versions of the two protocols it speaks.
//
// Both ends of a connection speak a range of versions, and use the highest that they have in common.
//
// # Changing a format
//
// Data outlives programs. Every release reads all that earlier ones have stored, on nodes, in backups and on laptops:
// testdata/releases holds each build to that. A release that changes what is stored raises the stored format, so that
// earlier ones refuse the disk rather than misread it. The same goes for the format of Pebble's files.
//
// What one node writes, the others store and read, and laptops must come to the same digests as the service. So such a
// release also raises the oldest version of each protocol that the change touches, and the programs that are then
// refused say what to upgrade. No code is kept only so that they can run.
package release

import (
	"fmt"
	"slices"
	"strings"
)

// These are strings, so that the tests of upgrading can link a later release with go build -ldflags=-X.
var (
	// Version is the release's number, with "-dev" until it is made. The npm package and the chart have the same.
	Version = "1.5.0-dev"

	// The changelog has the versions that each earlier release speaks.
	syncVersions = "6-6"
	nodeVersions = "5-5"
)

var (
	// Sync is the protocol between a laptop and a server. They agree on a version as a WebSocket subprotocol.
	Sync = newProtocol("stet.v", syncVersions)

	// Node is all that servers and store nodes say to each other. They agree on a version through TLS's ALPN.
	Node = newProtocol("stet.node.v", nodeVersions)
)

// Made reports whether this build is a release, rather than on the way to one.
func Made() bool { return !strings.HasSuffix(Version, "-dev") }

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
