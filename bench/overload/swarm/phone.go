//go:build linux

package main

import (
	"encoding/binary"
	"fmt"
	"log"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// A link is a phone's own way to the server, under the real TCP. The phone dials an address of its own on a TUN device.
// Each packet for that address comes back from it, late or not at all. This needs a network namespace of its own.
type link struct {
	RoundTrip, Loss, Kbit float64 // in ms; the share of packets, each way; each way
}

type direction struct {
	*link
	free  time.Time // when all that is queued will have been sent
	queue chan packet
}

type packet struct {
	due  time.Time
	data []byte
}

var (
	phones      [1 << 16]atomic.Pointer[[2]direction]
	phoneCount  atomic.Int32
	serverPorts [1 << 16]atomic.Bool
)

// attach returns what a new laptop dials in place of a server's address.
func (l *link) attach() func(address string) string {
	if l == nil {
		return func(address string) string { return address }
	}
	n, both := phoneCount.Add(1)+256, new([2]direction)
	for i := range both {
		both[i] = direction{link: l, queue: make(chan packet, 512)}
		go func() {
			for p := range both[i].queue {
				time.Sleep(time.Until(p.due))
				unix.Write(device(), p.data)
			}
		}()
	}
	device()
	phones[n].Store(both)
	return func(address string) string {
		_, port, _ := net.SplitHostPort(address)
		number, _ := strconv.Atoi(port)
		serverPorts[number].Store(true)
		return fmt.Sprintf("10.77.%d.%d:%s", n>>8, n&255, port)
	}
}

var device = sync.OnceValue(func() int {
	if os.Getenv("OWN_NETWORK") == "" {
		log.Fatal("phones need a network namespace of their own")
	}
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR, 0)
	request, _ := unix.NewIfreq("phones")
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	ip := exec.Command("ip", "-batch", "-")
	ip.Stdin = strings.NewReader("addr add 10.77.0.1/16 dev phones\nlink set phones mtu 1400 txqueuelen 10000 up\n")
	if err != nil || unix.IoctlIfreq(fd, unix.TUNSETIFF, request) != nil || ip.Run() != nil {
		log.Fatal("cannot make a TUN device")
	}
	go carry(fd)
	return fd
})

func carry(fd int) {
	for buf := make([]byte, 1500); ; {
		n, _ := unix.Read(fd, buf)
		if n < 40 || buf[0] != 0x45 {
			continue
		}
		both := phones[binary.BigEndian.Uint16(buf[18:])].Load()
		if both == nil {
			continue
		}
		d, now := &both[0], time.Now()
		if serverPorts[binary.BigEndian.Uint16(buf[20:])].Load() {
			d = &both[1]
		}
		if d.free.Before(now) {
			d.free = now
		}
		if rand.Float64() < d.Loss || d.free.Sub(now) > 500*time.Millisecond { // the mast's buffer
			continue
		}
		d.free = d.free.Add(time.Duration(float64(n) * 8e6 / d.Kbit))
		data := append([]byte(nil), buf[:n]...)
		copy(data[12:16], buf[16:20]) // swapping the addresses leaves the checksums right
		copy(data[16:20], buf[12:16])
		select {
		case d.queue <- packet{d.free.Add(time.Duration(d.RoundTrip * 5e5)), data}:
		default:
		}
	}
}
