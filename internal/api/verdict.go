package api

import (
	"fmt"
	"time"
)

// worstArchiveLag leaves room for a failover or a large import. The alert in docs/alerts.yml has the same.
const worstArchiveLag = 30 * time.Second

// A Problem is a reason why `stet status` fails. The operator's page shows the same.
type Problem struct {
	Part string `json:"part"` // "cluster", "recovery" or "archive"
	Text string `json:"text"`
}

// Judge gives the verdict on all that has been found out. The gravest problem comes first.
func (c *Cluster) Judge() {
	c.Problems = []Problem{}
	note := func(holds bool, part, format string, args ...any) {
		if holds {
			c.Problems = append(c.Problems, Problem{part, fmt.Sprintf(format, args...)})
		}
	}
	unowned := countOf(c.Partitions, func(p Partition) bool { return p.Owner == "" })
	unready := countOf(c.Store.Nodes, func(n Node) bool { return n.Error != "" })
	cutOff := countOf(c.Servers, func(s Server) bool { return s.Error != "" })
	note(unowned > 0, "cluster", "No owner answers for %d of %d partitions", unowned, len(c.Partitions))
	note(len(c.Stuck) > 0, "cluster", "%s stuck", counted(len(c.Stuck), "manuscript is", "manuscripts are"))
	note(unready > 0, "cluster", "%s not ready", counted(unready, "store node is", "store nodes are"))
	note(c.Store.Error != "", "cluster", "The store cannot be read")
	note(cutOff > 0, "cluster", "%s cannot reach every owner", counted(cutOff, "server", "servers"))
	note(c.Store.ZoneError != "", "cluster", "The zones are unsafe: %s", c.Store.ZoneError)
	c.Healthy = len(c.Problems) == 0

	for _, n := range c.Store.Nodes {
		note(n.ErasureLate > 0, "cluster", "Erasure is %.0f s late on %s, whose disk cannot keep up: add store nodes", n.ErasureLate, n.Address)
	}
	note(c.Loss != nil && len(c.Loss.Waiting) > 0, "recovery", "Edits wait for the laptops that hold what the store has lost")
	if a := c.Archive; a != nil {
		note(a.Error != "", "archive", "The archive is failing")
		note(a.Error == "" && a.Lag > worstArchiveLag.Seconds(), "archive", "The archive is %.0f s behind", a.Lag)
	}
}

func countOf[T any](all []T, counts func(T) bool) (n int) {
	for _, item := range all {
		if counts(item) {
			n++
		}
	}
	return n
}

func counted(n int, one, many string) string {
	if n == 1 {
		return "1 " + one
	}
	return fmt.Sprint(n, " ", many)
}
