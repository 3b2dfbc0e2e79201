package replica

import (
	"testing"
	"time"

	"github.com/stetsync/stet/internal/protocol"
)

func TestOnlyACoEditorsEditsShortenTheSilenceBeforeAPing(t *testing.T) {
	for _, c := range []struct {
		what    string
		kind    byte
		expects bool
		silence time.Duration
	}{
		{"a receipt", protocol.MsgEntries, true, pingIdle},
		{"a cursor", protocol.MsgCursor, false, pingIdle},
		{"a co-editor's edit", protocol.MsgEntries, false, pingAfterNews},
		{"an answer", protocol.MsgPart, true, pingAfterNews},
	} {
		conn := NewConnection(1, "token", func() uint64 { return 0 })
		conn.Tick(1)
		conn.Connected(1)
		conn.Expect(c.expects, time.Second)
		conn.Heard(time.Second)
		conn.HeardNews([]byte{c.kind}, time.Second)
		conn.Expect(false, time.Second)
		if got := conn.pingDue() - time.Second; got != c.silence {
			t.Errorf("after %s it pings in %v, not %v", c.what, got, c.silence)
		}
	}
}
