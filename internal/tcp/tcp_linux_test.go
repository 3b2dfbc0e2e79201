package tcp

import (
	"crypto/tls"
	"net"
	"testing"

	"github.com/stetsync/stet/internal/ports"
	"golang.org/x/sys/unix"
)

func TestHurry(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	conn, err := net.Dial("tcp", l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	Hurry(tls.Client(conn, &tls.Config{}))
	raw, _ := conn.(*net.TCPConn).SyscallConn()
	var least int
	raw.Control(func(fd uintptr) { least, err = unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, optRTOMin) })
	if err != nil {
		t.Skip("this kernel has no such option:", err)
	} else if least > 2*int(leastTimeout.Microseconds()) { // it is rounded up to the kernel's tick
		t.Errorf("the least timeout is %d µs", least)
	}
}

func TestAClosedListenersPortIsFreeThoughAChildHasItsDescriptor(t *testing.T) {
	block, err := ports.ReserveAny()
	if err != nil {
		t.Fatal(err)
	}
	defer block.Release()
	for range 2 {
		l, err := Listen(block.Address(0))
		if err != nil {
			t.Fatal(err)
		}
		childs, err := l.(sparingListener).Listener.(*net.TCPListener).File()
		if err != nil {
			t.Fatal(err)
		}
		defer childs.Close()
		l.Close()
	}
}
