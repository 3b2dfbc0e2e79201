//go:build linux

package store

import (
	"fmt"
	"sync"
	"testing"
	"time"
)

// The writers share waves, so most reads here bring no barrier of their own.
func TestEveryNodeReadsWhatAnotherHasJustAppended(t *testing.T) {
	c := startCluster(t, time.Minute, false)
	nodes := c.everyNode()
	var wg sync.WaitGroup
	for w := range 12 {
		wg.Go(func() {
			log, end := Log{Kind(w % 2), fmt.Sprint(w)}, Pos{}
			for i := range 30 {
				var err error
				if end, err = nodes[i%3].Append(c.ctx, log, end, []byte{byte(i)}); err != nil {
					t.Error(err)
					return
				}
				if last, err := nodes[(i+1+w/2%2)%3].Last(c.ctx, log); err != nil || last.Pos != end {
					t.Errorf("%v ends at %v after an append at %v: %v", log, last.Pos, end, err)
					return
				}
			}
		})
	}
	wg.Wait()
}
