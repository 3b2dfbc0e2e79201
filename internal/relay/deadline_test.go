package relay_test

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/host"
	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/internal/server"
	"github.com/stetsync/stet/internal/server/servertest"
	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/transport"
)

// A drowsyEnv runs none of the long timers that are set while it is drowsy, as a server that has just woken has not.
type drowsyEnv struct {
	host.Env
	drowsy atomic.Bool
}

const briefAccess = 8 * time.Second

func (e *drowsyEnv) After(d time.Duration, f func()) (cancel func()) {
	if e.drowsy.Load() && d >= briefAccess/2 {
		return func() {}
	}
	return e.Env.After(d, f)
}

func TestAccessEndsOnTimeThoughItsTimerIsLate(t *testing.T) {
	t.Parallel()
	for _, what := range []string{"token", "permit"} {
		t.Run(what, func(t *testing.T) {
			t.Parallel()
			env, dialer := new(drowsyEnv), transport.NewDialer("self", nil)
			env.Env = host.Real(dialer)
			g := &servertest.Target{T: t, Server: server.New(env, server.Config{
				Addr: "self", Store: new(store.Memory), Partitions: 1, Alone: true,
				AskHook: func(string, string) (auth.Level, time.Duration, error) { return auth.Read, briefAccess, nil },
				Verify: func(token string, now time.Time) (auth.Claims, error) {
					claims := auth.Claims{Expires: now.Add(time.Hour), Grants: map[string]auth.Level{"*": auth.Read}}
					switch {
					case token != "brief":
					case what == "permit":
						claims.Grants, claims.Hook = nil, auth.LeaveToHook("ann")
					case env.drowsy.Load():
						claims.Expires = now.Add(briefAccess)
					default:
						return auth.Claims{}, auth.ErrExpired
					}
					return claims, nil
				},
			})}
			dialer.Serve(nil, g.AcceptLink)
			defer g.Stop()
			g.Until("the server is ready", g.Ready)
			witness, _ := g.Follow(1, "book")
			_, speaker := g.Follow(2, "book")
			followBriefly := func(key byte) (*servertest.Tap, transport.Handler) {
				c := new(servertest.Tap)
				h := g.AcceptLaptop(c)
				h.Receive(slices.Concat(protocol.Frame{Kind: protocol.FrameAuth, Data: []byte("brief")}.Append(nil), servertest.OpenFrame(1, "book"),
					servertest.DataFrame(servertest.Hello(key)), servertest.DataFrame(servertest.AskToRead(1))))
				g.Until("the reader is answered", func() bool { return c.Size() > 0 })
				return c, h
			}
			env.drowsy.Store(true)
			listener, _ := followBriefly(3)
			_, lateSpeaker := followBriefly(4)
			env.drowsy.Store(false)
			time.Sleep(briefAccess)

			lateSpeaker.Receive(servertest.DataFrame(servertest.Presence("too late")))
			speaker.Receive(servertest.DataFrame(servertest.Presence("a secret")))
			g.Until("the others hear", func() bool { return witness.Count("a secret") > 0 })
			g.Until("the listener hears something", func() bool {
				return listener.Count("a secret")+listener.Count("expired")+listener.Count("did not say") > 0
			})
			if in, out := witness.Count("too late"), listener.Count("a secret"); in+out > 0 {
				t.Errorf("after access had ended, %d messages came in and %d went out", in, out)
			}
		})
	}
}
