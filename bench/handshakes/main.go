// Command handshakes tries a server's TLS on Linux's loopback, with a flood of hellos or with a crowd of laptops.
//
//	taskset -c 0 stet serve --tls-cert cert.pem --tls-key key.pem &
//	go run ./bench/handshakes -flood 1000
//	go run ./bench/handshakes -crowd 5000 -token "$(cat data/token)"
package main

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"flag"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gorilla/websocket"

	"github.com/stetsync/stet/internal/release"
	"github.com/stetsync/stet/internal/replica"
)

var (
	server  = flag.String("server", "127.0.0.1:7380", "the server")
	rate    = flag.Int("flood", 0, "hellos a second, each on a connection that never finishes its handshake")
	sources = flag.Int("sources", 1, "addresses that they come from; 0 is that of the honest")
	fresh   = flag.Bool("fresh", false, "change each hello's random bytes, so that it is no replay")
	laptops = flag.Int("crowd", 0, "laptops that start within 2.5 s, in place of 100 single dials")
	token   = flag.String("token", "", "the laptops' token")

	trusting = &tls.Config{InsecureSkipVerify: true}
)

func main() {
	flag.Parse()
	if *laptops > 0 {
		go flood()
		crowd()
	} else {
		dials()
	}
}

func flood() {
	near, far := net.Pipe()
	go tls.Client(near, trusting).Handshake()
	hello := make([]byte, 4096)
	n, _ := far.Read(hello)
	for i, start := 0, time.Now(); *rate > 0; i++ {
		time.Sleep(time.Until(start.Add(time.Duration(i) * time.Second / time.Duration(*rate))))
		go func() {
			dialer, hello := net.Dialer{Timeout: 5 * time.Second}, bytes.Clone(hello[:n])
			if *sources > 0 {
				dialer.LocalAddr = &net.TCPAddr{IP: net.IPv4(127, 1, byte(i%*sources), 1)}
			}
			if *fresh {
				binary.BigEndian.PutUint64(hello[11:], rand.Uint64())
			}
			if conn, err := dialer.Dial("tcp", *server); err == nil {
				conn.SetDeadline(time.Now().Add(5 * time.Second))
				conn.Write(hello)
				conn.Read(hello)
				conn.(*net.TCPConn).SetLinger(0) // or the ports run out
				conn.Close()
			}
		}()
	}
}

// dials makes 100 honest dials in 10 s, from 3 s into the flood, and meanwhile times requests on an older connection.
func dials() {
	get := func(c *http.Client) (time.Duration, error) {
		start := time.Now()
		r, err := c.Get("https://" + *server + "/healthz")
		if err == nil {
			io.Copy(io.Discard, r.Body)
			r.Body.Close()
		}
		return time.Since(start), err
	}
	client := func() *http.Client {
		return &http.Client{Transport: &http.Transport{TLSClientConfig: trusting}, Timeout: 5 * time.Second}
	}
	older := client()
	if _, err := get(older); err != nil {
		log.Fatal(err)
	}
	go flood()
	time.Sleep(3 * time.Second)
	var in atomic.Int64
	var all sync.WaitGroup
	for i := range 100 {
		all.Go(func() {
			time.Sleep(time.Duration(i)*100*time.Millisecond + rand.N(100*time.Millisecond))
			if _, err := get(client()); err == nil {
				in.Add(1)
			}
		})
	}
	var waits []time.Duration
	for start := time.Now(); time.Since(start) < 10*time.Second; time.Sleep(20 * time.Millisecond) {
		wait, _ := get(older)
		waits = append(waits, wait.Round(100*time.Microsecond))
	}
	all.Wait()
	slices.Sort(waits)
	fmt.Printf("%d of 100 got in; the older connection waited %v at the median, and %v at most\n", in.Load(), waits[len(waits)/2], slices.Max(waits))
}

func crowd() {
	var online atomic.Int64
	start := time.Now()
	for range *laptops {
		time.AfterFunc(rand.N(2500*time.Millisecond), func() { laptop(start, &online) })
	}
	for online.Load() < int64(*laptops) && time.Since(start) < 100*time.Second {
		time.Sleep(100 * time.Millisecond)
	}
	fmt.Printf("%d of %d connected after %.0f s\n", online.Load(), *laptops, time.Since(start).Seconds())
}

// laptop runs a Replica with no manuscripts, for its timers.
func laptop(origin time.Time, online *atomic.Int64) {
	r, events := replica.NewLaptop(1, *token, rand.Uint64), make(chan func(now time.Duration))
	var conn *websocket.Conn
	hangup := func() {}
	for was := false; ; {
		ready := r.Poll(time.Since(origin))
		if ready.Dial && r.Online() { // it has only one socket
			hangup()
			r.Disconnected(time.Since(origin))
			ready.Send = nil
		}
		if ready.Hangup || ready.Abandon {
			hangup()
		}
		if ready.Dial {
			hangup()
			hangup = connect(r, &conn, events)
		}
		for _, msg := range ready.Send {
			conn.WriteMessage(websocket.BinaryMessage, msg)
		}
		if is := r.Online(); is != was {
			online.Add(map[bool]int64{true: 1, false: -1}[is])
			was = is
		}
		select {
		case event := <-events:
			event(time.Since(origin))
		case <-time.After(ready.Wake - time.Since(origin)):
		}
	}
}

func connect(r *replica.Laptop, conn **websocket.Conn, events chan<- func(time.Duration)) (hangup func()) {
	ctx, hangup := context.WithCancel(context.Background())
	report := func(f func(time.Duration)) {
		events <- func(now time.Duration) {
			if ctx.Err() == nil {
				f(now)
			}
		}
	}
	go func() {
		defer report(r.Disconnected)
		dialer := websocket.Dialer{TLSClientConfig: trusting, Subprotocols: release.Sync.Names()}
		ws, _, err := dialer.DialContext(ctx, "wss://"+*server+"/v1/sync", nil)
		if err != nil {
			return
		}
		context.AfterFunc(ctx, func() { ws.Close() })
		report(func(now time.Duration) { *conn = ws; r.Connected(now) })
		for {
			_, msg, err := ws.ReadMessage()
			if err != nil {
				return
			}
			report(func(now time.Duration) { r.Receive(msg, now) })
		}
	}()
	return hangup
}
