package replica

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/protocol"
)

func TestAHurryIsRepeatedBeforeItLapsesAndOnEachConnection(t *testing.T) {
	c := NewConnection(1, "token", rand.Uint64)
	if c.Hurry(0) {
		t.Error("it is sent with no connection")
	}
	for range 2 {
		c.Connected(0)
		if !c.Hurry(0) || c.Hurry(time.Millisecond) {
			t.Error("a connection should get it once")
		}
	}
	if !c.Hurry(protocol.HurryFor / 2) {
		t.Error("it is not repeated")
	}
}
