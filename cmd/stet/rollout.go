package main

import (
	"fmt"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"
)

// This file lets a supervisor replace nodes one by one without failing a request.

// finishWithin is how long a server that is told to stop waits for requests. Supervisors commonly allow 30 s in all.
const finishWithin = 20 * time.Second

// busyConns is the connections on which a request is being read or answered. Those of laptops have been hijacked, and do not count.
//
// http.Server.Shutdown would also wait 5 s for each connection that a browser has opened in advance.
type busyConns struct {
	mu    sync.Mutex
	conns map[net.Conn]bool
}

func (b *busyConns) note(c net.Conn, state http.ConnState) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if state == http.StateActive {
		b.conns[c] = true
	} else {
		delete(b.conns, c)
	}
}

func (b *busyConns) count() int {
	b.mu.Lock()
	defer b.mu.Unlock()
	return len(b.conns)
}

// await returns how many are still busy after finishWithin.
func (b *busyConns) await() int {
	for deadline := time.Now().Add(finishWithin); b.count() > 0 && time.Now().Before(deadline); {
		time.Sleep(10 * time.Millisecond)
	}
	return b.count()
}

// storeReadiness serves a store node's /readyz. With ?after=10s it fails until 10 s after it first found the node ready, which
// gives the node time to take its partitions back before the next one restarts.
func storeReadiness(health func() error) http.HandlerFunc {
	var since atomic.Pointer[time.Time]
	return func(w http.ResponseWriter, r *http.Request) {
		pause, err := time.ParseDuration(r.FormValue("after"))
		if err != nil && r.Form.Has("after") {
			http.Error(w, "after must be a duration, such as 10s", http.StatusBadRequest)
			return
		}
		if err := health(); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		since.CompareAndSwap(nil, new(time.Now()))
		if time.Since(*since.Load()) < pause {
			http.Error(w, "it has only just caught up", http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ok")
	}
}
