package importer

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stetsync/stet/internal/manuscriptlog"
)

func TestTheCacheKeepsTheLatestStatesWithinItsBytesAndTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := NewCache(1 << 20)
		use := func(name string) (wasWarm bool) {
			w, end := c.Take(t.Context(), name)
			defer end()
			wasWarm, w.state = w.take().Doc != nil, manuscriptlog.NewState()
			return wasWarm
		}
		for i := range 10 {
			if use(fmt.Sprint(i)); c.Bytes() > c.limit || use("busy") != (i > 0) {
				t.Fatalf("after %d it has %d bytes, or has lost the busy one", i, c.Bytes())
			}
		}
		if !use("9") || use("0") {
			t.Error("it has not kept the latest")
		}
		_, end := c.Take(t.Context(), "9")
		if use("9") {
			t.Error("two calls have one state")
		}
		end()
		time.Sleep(keepWarm)
		if synctest.Wait(); c.Bytes() != 0 || len(c.books) > 0 || c.idle.Len() > 0 {
			t.Errorf("%d bytes of %d books are left", c.Bytes(), len(c.books))
		}
	})
}
