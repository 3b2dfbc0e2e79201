package client

import (
	"errors"
	"math/rand/v2"
	"os"
	"testing"
)

// The disk fills up while the program is not running. The writer starts it, to read her book and go on.
func TestALaptopOpensOnAFullDisk(t *testing.T) {
	for _, after := range []string{"a clean end", "a crash", "a crash, shared"} {
		t.Run(after, func(t *testing.T) {
			fs := newFaultyFS()
			l := openOn(t, fs)
			m := must(l.Manuscript("doc"))
			check(t, m.Insert(0, "one"), m.WaitAcknowledged(t.Context()), m.Insert(3, " two"), m.WaitAcknowledged(t.Context()))
			if after == "a clean end" {
				check(t, closeAll(l))
			} else {
				running := fs
				running.set(func() { fs = running.crash(rand.New(rand.NewPCG(1, 2))) })
			}

			fs.set(func() { fs.full = true })
			d, err := openDisk(os.TempDir(), fs.name)
			if err != nil {
				t.Fatalf("she can neither read nor edit: %v", err)
			}
			l = must(d.Open("", Options{}))
			defer closeAll(l)
			shows(t, l, "doc", "one two")
			m = must(l.Manuscript("doc"))
			check(t, m.Insert(7, " three"))
			if err := m.WaitAcknowledged(t.Context()); err != nil && !errors.Is(err, ErrDisk) {
				t.Error(err)
			}
		})
	}
}
