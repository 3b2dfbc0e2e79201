package store

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"testing"
)

func TestGatheredWritesArriveInOrder(t *testing.T) {
	near, far := net.Pipe()
	defer far.Close()
	want := make([]byte, 4<<20)
	rand.NewChaCha8([32]byte{}).Read(want)
	go func() {
		c := &gatherConn{Conn: near}
		for rest := want; len(rest) > 0; {
			n, _ := c.Write(rest[:min(len(rest), 1+rand.N(2<<rand.N(17)))])
			rest = rest[n:]
		}
	}()
	got := make([]byte, len(want))
	if _, err := io.ReadFull(far, got); err != nil || !bytes.Equal(got, want) {
		t.Fatalf("the bytes differ, or %v", err)
	}
}

func TestAFailedGatheredWriteEndsTheReader(t *testing.T) {
	near, far := net.Pipe()
	defer far.Close()
	near.SetWriteDeadline(started)
	c := &gatherConn{Conn: near}
	c.Write([]byte("late"))
	if _, err := c.Read(make([]byte, 1)); err == nil {
		t.Fatal("read from a broken connection")
	}
}
