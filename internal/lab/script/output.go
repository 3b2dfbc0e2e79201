package script

import (
	"encoding/json"
	"io"

	"github.com/stetsync/stet/delta"
)

// A Reading is a read line: what a laptop shows.
type Reading struct {
	Op    Op             `json:"op"` // Read
	Doc   string         `json:"doc"`
	By    string         `json:"by"`
	Has   map[string]int `json:"has"` // how many edits of each laptop it holds, if any
	Delta delta.Delta    `json:"delta"`
}

// A Storage is a stats line: what the service stores for a manuscript.
type Storage struct {
	Op          Op     `json:"op"` // Stats
	Doc         string `json:"doc"`
	StoredBytes int    `json:"stored_bytes"`
	Live        int    `json:"live"`
	Tombstones  int    `json:"tombstones"`
	Roots       int    `json:"roots"`
	MarkRuns    int    `json:"mark_runs"`
	Pins        int    `json:"pins"` // distinct cuts that laptops hold
	Cut         uint32 `json:"cut"`  // the newest
}

// Print writes one line of a player's output.
func Print[Line Reading | Storage](w io.Writer, line Line) error {
	enc := json.NewEncoder(w)
	enc.SetEscapeHTML(false)
	return enc.Encode(line)
}
