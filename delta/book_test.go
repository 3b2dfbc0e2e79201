package delta

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
)

// book returns prose of about 600,000 characters with a small vocabulary, and a copy changed in 5,000 places.
func book() (a, b Delta, patch Delta) {
	r := rand.New(rand.NewPCG(3, 3))
	word := func() string {
		return fmt.Sprintf("%x%s", 1<<8+r.IntN(1+r.IntN(3000)), []string{" ", " ", " ", ". "}[r.IntN(4)])
	}
	var x, p Builder
	for range 140_000 {
		x.Insert(word(), Attributes(nil).Apply(randomChange(r)))
	}
	for range 5000 {
		p.Retain(r.IntN(190), nil).Insert(word(), nil).Delete(r.IntN(20)).Retain(r.IntN(9), randomChange(r))
	}
	a, patch = x.Delta(), p.Delta()
	return a, Compose(a, patch), patch
}

func TestDiffOfABookIsSmall(t *testing.T) {
	a, b, patch := book()
	d := Diff(a, b)
	if !Compose(a, d).Equal(b) || len(d.Text()) > len(patch.Text())*3/2 {
		t.Errorf("the diff is wrong, or inserts %d characters where %d were typed", len(d.Text()), len(patch.Text()))
	}
}

func BenchmarkBook(b *testing.B) {
	x, y, _ := book()
	data, same, other := x.AppendJSON(nil), plain(strings.Repeat("a b ", 150_000)), plain(strings.Repeat("a b b ", 100_000))
	for name, f := range map[string]func(){
		"diff":            func() { Diff(x, y) },
		"diff repetitive": func() { Diff(same, other) },
		"diff unrelated":  func() { Diff(x, other) },
		"marshal":         func() { x.AppendJSON(nil) },
		"unmarshal":       func() { new(Delta).UnmarshalJSON(data) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				f()
			}
		})
	}
}
