package client

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/replica"
	"github.com/stetsync/stet/text"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func check(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

// openOn opens a laptop that has a disk to itself, or in a test of the journal, shares it with an idle one.
func openOn(t *testing.T, fs *faultyFS) *Laptop {
	d := must(openDisk(os.TempDir(), fs.name))
	if strings.Contains(t.Name(), "shared") {
		d.laptops["other"] = true
	}
	l := must(d.Open("", Options{}))
	t.Cleanup(func() { closeAll(l) })
	return l
}

func closeAll(l *Laptop) error {
	err := l.Close()
	_ = l.disk.use(func(*db) error { clear(l.disk.laptops); return nil })
	return errors.Join(err, l.disk.Close())
}

func shows(t *testing.T, l *Laptop, name, want string) {
	t.Helper()
	if got := must(l.Manuscript(name)).Text(); got != want {
		t.Fatalf("%s shows %.80q, want %.80q", name, got, want)
	}
}

func TestRestartKeepsEveryManuscript(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "a b?", "c%20")
	l := must(Open(dir, Options{}))
	if _, err := Open(dir, Options{}); !errors.Is(err, ErrLocked) {
		t.Fatalf("opened twice: %v", err)
	}
	a := must(l.Manuscript("a"))
	check(t, a.Insert(0, "Hello"), a.Mark(0, 2, delta.Attribute{Type: "bold", Value: "true"}), must(l.Manuscript("b/c d")).Insert(0, "é"), l.Close())
	check(t, a.WaitAcknowledged(t.Context()))
	if err := a.Insert(0, "x"); !errors.Is(err, ErrClosed) {
		t.Fatalf("edited after Close: %v", err)
	}

	l = must(Open(dir, Options{}))
	defer l.Close()
	if _, err := Open(dir, Options{}); !errors.Is(err, ErrLocked) {
		t.Fatalf("opened twice: %v", err)
	}
	again := must(l.Manuscript("a"))
	if got := fmt.Sprint(l.Manuscripts(), again.Status().Unsaved); got != "[a b/c d] 2" || !again.Delta().Equal(a.Delta()) {
		t.Fatal(got, again.Delta())
	}
}

func TestLaptopsShareADisk(t *testing.T) {
	dir := t.TempDir()
	d := must(OpenDisk(dir))
	b := must(d.Open("b", Options{}))
	if _, err := d.Open("b", Options{}); !errors.Is(err, ErrLocked) || d.Close() == nil {
		t.Fatalf("opened twice, or closed in use: %v", err)
	}
	for typed := ""; len(typed) < 4; typed += "a" {
		a := must(d.Open("a", Options{}))
		shows(t, a, "doc", typed)
		check(t, must(a.Manuscript("doc")).Insert(0, "a"), must(b.Manuscript("doc")).Insert(0, "b"), a.Close())
	}
	check(t, b.Close(), d.Close())
	d = must(OpenDisk(dir))
	b = must(d.Open("b", Options{}))
	shows(t, b, "doc", "bbbb")
	check(t, b.Close(), d.Close())
}

// Power is lost after every single call to the file system, and any of the unsynced sectors survive.
func TestPowerLossKeepsWhatWasAcknowledged(t *testing.T) {
	t.Run("own", testPowerLoss)
	t.Run("shared", testPowerLoss)
}

func testPowerLoss(t *testing.T) {
	type crash struct {
		fs           *faultyFS
		acknowledged int
	}
	var (
		crashes      []crash
		acknowledged atomic.Int64
		typed        string
	)
	fs, rng := newFaultyFS(), rand.New(rand.NewPCG(1, 2))
	fs.onCall = func() { crashes = append(crashes, crash{fs.crash(rng), int(acknowledged.Load())}) }
	l := openOn(t, fs)
	m := must(l.Manuscript("doc"))
	for i := range map[bool]int{false: 90, true: 12}[testing.Short()] {
		word := strings.Repeat(fmt.Sprint(i, " "), 1+i%7*40)
		check(t, m.Insert(len(typed), word))
		typed += word
		if i%10 == 9 {
			check(t, m.do(func(c *replica.Manuscript) error { c.Resnapshot(); return nil }))
		}
		if i%7 == 6 {
			check(t, l.disk.use(func(db *db) error {
				m.log.foldAt, l.disk.scrubAt, l.disk.commits = 0, 1, 0
				return l.disk.maintain(db)
			}))
		}
		if i%3 > 0 {
			check(t, m.WaitAcknowledged(t.Context()))
			acknowledged.Store(int64(len(typed)))
		}
	}
	check(t, closeAll(l))
	for i, c := range crashes {
		l := openOn(t, c.fs)
		if got := must(l.Manuscript("doc")).Text(); len(got) < c.acknowledged || !strings.HasPrefix(typed, got) {
			t.Fatalf("crash %d of %d: %d characters, but %d were acknowledged", i, len(crashes), len(got), c.acknowledged)
		}
		check(t, closeAll(l))
		clear(c.fs.files)
	}
}

func TestFailingDiskAcknowledgesNothingAndRecovers(t *testing.T) {
	for _, fault := range []string{"full", "sync", "full, shared", "sync, shared"} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			fs, fault := newFaultyFS(), fault[:4]
			fail := func(on bool) { fs.set(func() { fs.full, fs.failSync = on && fault == "full", on && fault == "sync" }) }
			afterCrash := func() (l *Laptop) {
				var left *faultyFS
				fs.set(func() { left = fs.crash(rand.New(rand.NewPCG(3, 4))) })
				return openOn(t, left)
			}
			l := openOn(t, fs)
			m := must(l.Manuscript("doc"))
			check(t, m.Insert(0, "one"), m.WaitAcknowledged(t.Context()))

			fail(true)
			check(t, m.Insert(3, " two"))
			err := m.WaitAcknowledged(t.Context())
			if !errors.Is(err, ErrDisk) || fault == "full" && !strings.Contains(err.Error(), "disk is full") {
				t.Fatalf("the error is %v", err)
			}
			check(t, m.Insert(7, " three"), must(l.Manuscript("new")).Insert(0, "made meanwhile"))
			time.Sleep(1200 * time.Millisecond) // through a retry
			if s := m.Status(); s.Acknowledged != 1 || s.DiskError == nil {
				t.Fatalf("status %+v", s)
			}
			shows(t, afterCrash(), "doc", "one")

			fail(false)
			for _, name := range l.Manuscripts() {
				for must(l.Manuscript(name)).WaitAcknowledged(t.Context()) != nil {
					time.Sleep(20 * time.Millisecond)
				}
			}
			crashed := afterCrash()
			shows(t, crashed, "doc", "one two three")
			shows(t, crashed, "new", "made meanwhile")

			fail(true)
			check(t, m.Insert(0, strings.Repeat("unwritten ", 10_000)))
			if err := l.Close(); !errors.Is(err, ErrDisk) {
				t.Fatalf("Close returned %v", err)
			}
		})
	}
}

func TestDamageStaysInItsManuscript(t *testing.T) {
	dir := t.TempDir()
	l := must(Open(dir, Options{}))
	for _, name := range []string{"a", "b", "c"} {
		m := must(l.Manuscript(name))
		check(t, m.Insert(0, "early "), m.WaitAcknowledged(t.Context()), m.Insert(6, "later in "+name), m.WaitAcknowledged(t.Context()))
	}
	check(t, l.Close())
	file := filepath.Join(dir, "stet.db")
	check(t, os.WriteFile(file, bytes.ReplaceAll(must(os.ReadFile(file)), []byte("later in b"), []byte("lXter in b")), 0o600))

	l = must(Open(dir, Options{}))
	shows(t, l, "a", "early later in a")
	shows(t, l, "c", "early later in c")
	if _, err := l.Manuscript("b"); !errors.Is(err, replica.ErrDamagedDisk) {
		t.Fatalf("the damaged manuscript gave %v", err)
	}
	check(t, must(l.Recover("b")).Insert(6, "again"), l.Close())
	l = must(Open(dir, Options{}))
	defer l.Close()
	shows(t, l, "b", "early again")
}

func TestUndoWatchAndCursors(t *testing.T) {
	l := must(Open(t.TempDir(), Options{}))
	defer l.Close()
	m := must(l.Manuscript("doc"))
	other := func(at int, s string) error {
		return m.do(func(c *replica.Manuscript) error { _, err := c.Insert(at, s); return err })
	}
	check(t, other(0, "one two"))
	var mirror delta.Delta
	defer m.Watch(func(patch delta.Delta) { mirror = delta.Compose(mirror, patch) })()
	cursor := m.Cursor(7, text.Left)
	check(t, m.Delete(0, 4), m.Mark(0, 3, delta.Attribute{Type: "bold", Value: "true"}), other(0, "> "))
	for m.Text() != "> one two" && must(m.Undo()) {
	}
	if got := m.Delta().String(); got != `[{"insert":"> one two"}]` && got != `[{"insert":"one > two"}]` || cursor.Pos() != 9 {
		t.Fatal(got, cursor.Pos())
	}
	for must(m.Redo()) {
	}
	if m.Text() != "> two" || !mirror.Equal(m.Delta()) {
		t.Fatal(m.Delta(), mirror)
	}
	for _, err := range []error{m.Insert(-1, "x"), m.Delete(2, 99), m.Mark(0, -1, delta.Attribute{Type: "bold"}), m.Edit(delta.Delta{{Retain: -4}, {Delete: 99}})} {
		if err == nil {
			t.Error("a bad edit was taken")
		}
	}
}
