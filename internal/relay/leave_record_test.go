package relay_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/internal/server"
	"github.com/stetsync/stet/internal/server/servertest"
	"github.com/stetsync/stet/internal/store"
)

// Without an answer, the laptop would hold back its other notes.
func TestANoteIsPutOffWhileTheAccessHookIsDown(t *testing.T) {
	g := &servertest.Target{T: t, Server: server.Start(server.Config{
		Addr: "self", Store: new(store.Memory), Partitions: 1, Alone: true,
		Verify: func(string, time.Time) (claims auth.Claims, _ error) {
			claims.Expires = time.Now().Add(time.Hour)
			claims.Hook.Most = map[string]auth.Level{"*": auth.Write}
			return claims, nil
		},
		AskHook: func(string, string) (auth.Level, time.Duration, error) { return 0, 0, errors.New("it is down") },
	}, nil, nil)}
	defer g.Stop()
	g.Until("the server is ready", g.Ready)

	d, c := protocol.Departure{Manuscript: "novel", Key: protocol.Key{1}}, new(servertest.Tap)
	h := g.AcceptLaptop(c)
	h.Receive(slices.Concat(servertest.AuthFrame, protocol.LeaveRecord{Laptop: d.Key.ID(), Body: d.Encode()}.Frame().Append(nil)))
	g.Until("the note is answered", func() bool { return c.Size() > 0 })
	putOff := protocol.LeaveRecord{Laptop: d.Key.ID(), Epoch: 1}.Frame().Append(nil)
	if c.Count(string(putOff)) != 1 {
		t.Error("the answer does not put the note off")
	}
}
