package raftstore

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestLayoutsStayEvenAndMoveLittle(t *testing.T) {
	for seed := range uint64(200) {
		r := rand.New(rand.NewPCG(seed, 0))
		replicas := []int{1, 3, 5}[r.IntN(3)]
		var founders []string
		for i := range replicas + r.IntN(4) {
			founders = append(founders, fmt.Sprint("founder", i))
		}
		l, err := NewLayout(founders, replicas, 1+r.IntN(48))
		for step := 0; err == nil && step < 8; step++ {
			checkEven(t, seed, l)
			before, active := l, l.Active()
			if len(active) > replicas && r.IntN(3) == 0 {
				l, err = l.changed(nil, []string{l.Addr(active[r.IntN(len(active))])})
			} else {
				l, err = l.changed([]string{fmt.Sprint("node", step)}, nil)
			}
			// A node's share must move. Twice that is slack enough for evening out the leaders too.
			if moved, share := moves(before, l), 1+len(l.Homes)*replicas/min(len(active), len(l.Active())); moved > 2*share {
				t.Errorf("seed %d: %d replicas moved, and a node has %d", seed, moved, share)
			}
		}
		if err != nil {
			t.Fatal(err)
		}
	}
}

func checkEven(t *testing.T, seed uint64, l *Layout) {
	for _, homes := range l.Homes {
		if len(slices.Compact(slices.Sorted(slices.Values(homes)))) != l.Replicas() {
			t.Fatalf("seed %d: a partition lives on %v", seed, homes)
		}
	}
	for first, slack := range map[int]int{1: 1, l.Replicas(): 2} {
		var counts []int
		for _, id := range l.Active() {
			counts = append(counts, l.plan().Count(id, first))
		}
		if slices.Max(counts) > slices.Min(counts)+slack {
			t.Errorf("seed %d: the nodes have %v in %v", seed, counts, l.Homes)
		}
	}
}

func moves(from, to *Layout) (n int) {
	for p, homes := range to.Homes {
		for _, id := range homes {
			if !slices.Contains(from.Homes[p], id) {
				n++
			}
		}
	}
	return n
}
