package limits

import (
	"testing"
	"time"

	"github.com/stetsync/stet/internal/protocol"
)

func TestTheSmallestLimitHoldsAWholePush(t *testing.T) {
	ann := New(Config{BufferedMiB: 1}, Host{Now: func() time.Duration { return 0 }, Met: func(Limit) {}}).Open("ann", false)
	for held := 0; held < protocol.MaxWhole+protocol.PushWindow; held += protocol.PieceBytes {
		if err := ann.Hold(Pushes, protocol.PieceBytes); err != nil {
			t.Fatalf("after %d bytes: %v", held, err)
		}
	}
}
