package socket

import (
	"crypto/tls"
	"hash/maphash"
	"net"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/stetsync/stet/internal/auth"
)

func TestHellosThatTheGateRefusesTakeNoPlaceAtTheDoor(t *testing.T) {
	e, g := newEndpoint(), newGate(0, 100)
	e.sideDoor.seed, e.sideDoor.all, g.repeats = maphash.MakeSeed(), rate.NewLimiter(0, 0), rate.NewLimiter(0, 0)
	addr := serveTLS(t, e, g, auth.NewSecret())
	near, far := net.Pipe()
	defer far.Close()
	go tls.Client(near, trusting).Handshake()
	hello := make([]byte, 4096)
	n, _ := far.Read(hello)

	e.shutDoor()
	defer e.cfg.Host.Door.Unguard()
	go visit(addr, 1) // a laptop
	e.awaitCallers(1)
	for range 10 { // turns, in each of which one source replays a hello 24 times
		for range 24 {
			conn, err := net.Dial("tcp", addr)
			if err != nil {
				t.Fatal(err)
			}
			defer conn.Close()
			ended, waiting := make(chan struct{}), e.cfg.Host.Door.Waiting()
			conn.Write(hello[:n])
			go func() { conn.Read(make([]byte, 1)); close(ended) }()
			for isOver := false; !isOver && e.cfg.Host.Door.Waiting() == waiting; {
				select {
				case <-ended:
					isOver = true
				case <-time.After(time.Millisecond):
				}
			}
		}
		if e.cfg.Host.Door.Turn(e.cfg.Host.Env.Now(), 0, 1); e.cfg.Host.Door.Waiting() == 0 {
			return
		}
	}
	t.Error("the laptop still waits, though the gate has refused all the others")
}
