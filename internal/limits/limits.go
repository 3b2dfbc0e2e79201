// Package limits keeps account of what each subject uses, so that none can take the service from the others. A subject
// is whoever a token says that its holder is. The operating guide lists the limits and their flags.
//
// The package does no I/O, and what a keystroke calls takes no lock.
//
//	limits.go   the settings
//	account.go  one subject's use of one node
//	quota.go    what a subject has added to the whole cluster
//	meter.go    what an owner asks and tells of one session
package limits

import (
	"cmp"
	"time"
)

// Config holds the limits. Zero values mean the defaults.
type Config struct {
	// For each subject, in the whole cluster.
	Laptops     int // that hold a pin in one manuscript
	Manuscripts int // created in a Period
	StoredMiB   int // of edits, images and named versions added in a Period

	// For each subject, on each node.
	Work        float64 // the share of a core that its edits to one manuscript may cost each replica; twice that in all
	RateMiB     int     // sent in a second
	Connections int     // WebSockets, and API requests that are under way
	BufferedMiB int     // of unfinished messages, and of those that it has not read

	// For each editing server.
	Anonymous int // connections that have shown no token yet
}

// Period is the time in which an empty quota fills up again.
const Period = 30 * 24 * time.Hour

// Defaults are far above what one person, or everybody on a link that one person has shared, can need.
var Defaults = Config{
	Laptops: 500, Manuscripts: 10_000, StoredMiB: 10 << 10,
	Work: 0.2, RateMiB: 32, Connections: 1000, BufferedMiB: 128,
	Anonymous: 10_000,
}

// none is for operators' tokens. They go through the same accounting as any other.
var none = Config{
	Laptops: 1 << 30, Manuscripts: 1 << 30, StoredMiB: 1 << 30,
	Work: 1e6, RateMiB: 1 << 20, Connections: 1 << 30, BufferedMiB: 1 << 20,
}

// WithDefaults fills in what is not set.
func (c Config) WithDefaults() Config {
	d := Defaults
	return Config{
		Laptops:     cmp.Or(c.Laptops, d.Laptops),
		Manuscripts: cmp.Or(c.Manuscripts, d.Manuscripts),
		StoredMiB:   cmp.Or(c.StoredMiB, d.StoredMiB),
		Work:        cmp.Or(c.Work, d.Work),
		RateMiB:     cmp.Or(c.RateMiB, d.RateMiB),
		Connections: cmp.Or(c.Connections, d.Connections),
		BufferedMiB: cmp.Or(c.BufferedMiB, d.BufferedMiB),
		Anonymous:   cmp.Or(c.Anonymous, d.Anonymous),
	}
}

// A Limit names one of the limits. It is also the end of the flag that sets it: --limit-laptops.
type Limit string

const (
	Laptops     Limit = "laptops"
	Manuscripts Limit = "manuscripts"
	Stored      Limit = "stored-mib"
	Work        Limit = "work"
	Rate        Limit = "rate-mib"
	Connections Limit = "connections"
	Buffered    Limit = "buffered-mib"
	Anonymous   Limit = "anonymous"
)

// All lists the limits.
var All = []Limit{Laptops, Manuscripts, Stored, Work, Rate, Connections, Buffered, Anonymous}

// An Error says which limit a subject has met, for a person to read.
type Error struct {
	Limit  Limit
	Reason string
}

func (e *Error) Error() string { return e.Reason + " (the service's --limit-" + string(e.Limit) + ")" }
