// Package backup writes all that a cluster holds as one checksummed stream, and restores that into empty stores.
package backup

import (
	"context"
	"time"

	"github.com/stetsync/stet/internal/store"
)

// Revocations is the log, in the first store, of withdrawn tokens.
var Revocations = store.Log{Kind: store.Setting, Name: "revocations"}

// How many manuscripts are in flight. A backup shares the stores with edits; a restore has them to itself.
const (
	readers  = 32
	fetchers = 8 // of images and versions, among all the readers; each holds a whole log
	writers  = 64
	callers  = 512 // pins are tiny, and an owner saves all that are waiting in one commit
)

// A Summary describes a backup.
type Summary struct {
	Label
	Pinned      bool  `json:"pinned"`      // it took pins, which recovery needs to be exact
	Manuscripts int   `json:"manuscripts"` // with those of comments and deleted ones; once it is read, without deleted comments
	Revocations int   `json:"revocations"`
	Bytes       int64 `json:"bytes,omitempty"`
	Repeated    bool  `json:"repeated,omitempty"` // the stores had been restored from it already

	// PartitionTimes is only an archive's. It has all that each partition had saved by then, in Unix seconds.
	PartitionTimes []uint64 `json:"partition_times,omitempty"`
}

// wholeUntil returns the From of the recovery.Lapse that a restore leaves.
func (s Summary) wholeUntil() []uint64 {
	if len(s.PartitionTimes) > 0 {
		return s.PartitionTimes
	}
	return []uint64{uint64(max(0, s.Time.Unix()))}
}

// A header is a backup's first frame.
type header struct {
	Summary
	Holds []string `json:"holds"` // as in Identity
}

// Progress is told how many manuscripts are done, from any goroutine.
type Progress func(done, total int)

// step bounds one piece of work on the stores, so that a store that is down is an error and not a hang.
func step(ctx context.Context, work func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	return work(ctx)
}
