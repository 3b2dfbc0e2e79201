//go:build linux

package e2e

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/api"
)

func TestAPinExpiresThoughNobodyEdits(t *testing.T) {
	t.Parallel()
	s := startLoneStore(t, "--pin-limit", "10s", "--settle", "1s")
	ann := s.writer("novel")
	ann.add(firstDraft)
	check(t, ann.laptop.Close())
	s.run("cut", "novel")
	for ctx := patient(t); ctx.Err() == nil; time.Sleep(time.Second) {
		var pins api.CostlyPins // which is read from the store, and wakes no manuscript
		check(t, json.Unmarshal([]byte(s.run("pins", "--json")), &pins))
		if len(pins.Holders) == 0 {
			return
		}
	}
	t.Error("her pin is still there")
}
