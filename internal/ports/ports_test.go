package ports

import (
	"net"
	"sync"
	"testing"
	"time"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// kept returns a block that other processes will leave alone, even once it is released.
func kept(t *testing.T) *Block {
	b := must(ReserveAny())
	keeping := must(Keep(b.First))
	t.Cleanup(func() { b.Release(); keeping.Close() })
	return b
}

func TestABlockStaysReservedWhileItsNodeRestarts(t *testing.T) {
	b := kept(t)
	for range 2 {
		if _, err := Reserve(b.First); err == nil {
			t.Fatal("it was reserved twice")
		}
		for i := range Size {
			must(net.Listen("tcp", b.Address(i))).Close()
		}
	}
}

func TestAKeptBlockIsNotPicked(t *testing.T) {
	b := kept(t)
	b.Release()
	if _, err := reserveAmong(b.First, 1); err == nil {
		t.Error("it was picked")
	}
	for start := time.Now(); ; time.Sleep(10 * time.Millisecond) { // another process may be looking at it
		if again, err := Reserve(b.First); err == nil {
			again.Release()
			return
		} else if time.Since(start) > time.Minute {
			t.Fatal(err)
		}
	}
}

func TestABlockInUseIsNotReserved(t *testing.T) {
	b := kept(t)
	defer must(net.Listen("tcp", b.Address(Size-1))).Close()
	b.Release()
	if _, err := Reserve(b.First); err == nil {
		t.Error("it was reserved")
	}
}

// Without reservations, two of 300 would pick the same block in all but one run of 400.
func TestManyAtOnceGetABlockEach(t *testing.T) {
	var taken sync.Map
	var all sync.WaitGroup
	for range 10 {
		all.Go(func() {
			for range 30 {
				b := must(ReserveAny())
				t.Cleanup(b.Release)
				if _, twice := taken.Swap(b.First, true); twice {
					t.Errorf("two have port %d", b.First)
				}
			}
		})
	}
	all.Wait()
}
