package client

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/lab/knownbug"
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

func TestADiscardThatFailedCanBeRepeated(t *testing.T) {
	for _, disk := range []string{"own", "shared"} {
		t.Run(disk, func(t *testing.T) {
			fs := newFaultyFS()
			l := openOn(t, fs)
			m := must(l.Manuscript("doc"))
			check(t, m.Insert(0, "one"), m.WaitAcknowledged(t.Context()), m.Insert(3, " two"), m.WaitAcknowledged(t.Context()))
			fs.set(func() { fs.full = true })
			for range 2 {
				if err := must(l.Manuscript("doc")).Discard(); !errors.Is(err, ErrDisk) || fmt.Sprint(l.Manuscripts()) != "[doc]" {
					t.Fatalf("on a full disk it gives %v, and the laptop lists %v", err, l.Manuscripts())
				}
			}
			fs.set(func() { fs.full = false })
			check(t, must(l.Manuscript("doc")).Discard())
			check(t, l.disk.use(func(db *db) error {
				rows, err := db.queryInt(`SELECT (SELECT count(*) FROM manuscripts) + (SELECT count(*) FROM writes)`)
				if rows > 0 || len(l.disk.tails) > 0 {
					t.Errorf("%d rows and %d tails are left", rows, len(l.disk.tails))
				}
				return err
			}))
			if names := l.Manuscripts(); len(names) > 0 {
				t.Errorf("the laptop lists %v", names)
			}
			check(t, must(l.Manuscript("doc")).Insert(0, "new"), closeAll(l))
			shows(t, openOn(t, fs), "doc", "new")
		})
	}
}

func TestAKeyNeedsNoRoomForTheWholeBookAfterAFailedWrite(t *testing.T) {
	knownbug.Open(t, "CL6", "there is room for the key, but")
	fs, rng := newFaultyFS(), rand.New(rand.NewPCG(1, 2))
	l := openOn(t, fs)
	m, book := must(l.Manuscript("doc")), make([]byte, 500_000)
	for i := range book {
		book[i] = 'a' + byte(rng.IntN(26))
	}
	check(t, m.Insert(0, string(book)), m.WaitAcknowledged(t.Context()), l.disk.use((*db).checkpoint))
	used := func() (n int) {
		for _, f := range fs.files {
			n += len(f.data)
		}
		return n
	}
	leave := func(room int) {
		fs.set(func() {
			size := used() + room
			fs.onCall = func() { fs.full = used() >= size }
			fs.onCall()
		})
	}
	leave(100_000)
	check(t, m.Insert(0, "x"), m.WaitAcknowledged(t.Context()), l.disk.use((*db).checkpoint))

	leave(0)
	if check(t, m.Insert(0, "y")); !errors.Is(m.WaitAcknowledged(t.Context()), ErrDisk) {
		t.Fatal("the full disk has taken a key")
	}
	leave(100_000)
	failedAt := func() uint64 { return locked(m, func() uint64 { return m.failedAt }) }
	// The next write to fail may have begun before there was room.
	for last, failures := failedAt(), 0; m.WaitAcknowledged(t.Context()) != nil; time.Sleep(10 * time.Millisecond) {
		if at := failedAt(); at > last {
			last, failures = at, failures+1
		}
		if failures == 2 {
			t.Fatal("there is room for the key, but: ", m.Status().DiskError)
		}
	}
}
