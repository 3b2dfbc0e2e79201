package store

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
)

func rebuilt(messages []header) *index {
	x := newIndex()
	for _, h := range messages {
		x.see(h)
	}
	x.rebuild()
	return x
}

// Random histories, with rival appends, stale trims and late checkpoints. However much of the removable garbage is
// gone, the rest must mean the same; and if any other message is gone, that must be noticed.
func TestIndexRebuild(t *testing.T) {
	for seed := range uint64(300) {
		rng := rand.New(rand.NewPCG(seed, 0))
		x, follower := rebuilt(nil), rebuilt(nil)
		var stream []header
		var late [][]byte
		for range 120 {
			name, message := fmt.Sprint(rng.IntN(3)), encode(verbBarrier, "", 0, 0, nil)
			switch held, n := x.from(name, 0), rng.IntN(10); {
			case n < 5:
				message = encode(verbAppend, name, x.last(name).Number+1, x.last(name).Sum, []byte{byte(rng.IntN(2))})
			case n < 7 && len(held) > 0:
				message = encode(verbTrim, name, held[rng.IntN(len(held))].seq, 0, nil)
			case n < 8:
				message = encode(verbCheckpoint, "", x.seq, x.digest, nil)
			}
			if late = append(late, message); rng.IntN(3) == 0 {
				message = late[rng.IntN(len(late))]
			}
			h, _, _ := decode(x.seq+1, message)
			x.see(h)
			stream = append(stream, h)
			for _, g := range x.removable() {
				if rng.IntN(4) == 0 {
					stream = slices.DeleteFunc(stream, func(h header) bool { return h.seq == g.seq })
				}
			}
			copies := []*index{rebuilt(stream)}
			if rng.IntN(20) == 0 { // it catches up from time to time
				for _, h := range stream {
					if h.seq > follower.seq {
						follower.see(h)
					}
				}
				follower.rebuild()
				copies = append(copies, follower)
			}
			for _, y := range copies {
				if !y.sound || y.seq != x.seq || y.digest != x.digest || y.checkpoint != x.checkpoint || !reflect.DeepEqual(y.logs, x.logs) {
					t.Fatalf("seed %d: rebuilt %+v, want %+v", seed, y, x)
				}
			}
		}
		for i, h := range stream[:len(stream)-1] { // Raft guards the very end
			if y := rebuilt(slices.Delete(slices.Clone(stream), i, i+1)); y.sound && !reflect.DeepEqual(y.logs, x.logs) {
				t.Fatalf("seed %d: the loss of %+v went unnoticed", seed, h)
			}
		}
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(encode(verbAppend, "novel", 300, 7, []byte("text")), uint(0))
	f.Fuzz(func(t *testing.T, b []byte, bit uint) {
		if _, _, err := decode(1, b); err == nil {
			b = slices.Clone(b)
			b[bit/8%uint(len(b))] ^= 1 << (bit % 8)
			if _, _, err := decode(1, b); err == nil {
				t.Error("a flipped bit went unnoticed")
			}
		}
	})
}
