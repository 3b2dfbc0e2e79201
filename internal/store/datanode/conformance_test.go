package datanode

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/ports"

	"github.com/stetsync/stet/internal/store"
)

// patient returns a context that outlasts any slow machine, but not a hang.
func patient(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), 90*time.Second)
	t.Cleanup(cancel)
	return ctx
}

func logOf(kind store.Kind, name string) store.Log { return store.Log{Kind: kind, Name: name} }

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func eventually(t testing.TB, what string, ok func() bool) {
	t.Helper()
	for ctx := patient(t); !ok(); {
		if !sleep(ctx, 20*time.Millisecond) {
			t.Fatal("gave up waiting until ", what)
		}
	}
}

// freeAddr returns the first of three ports that are the test's until it ends.
func freeAddr(t testing.TB) string {
	b := must(ports.ReserveAny())
	t.Cleanup(b.Release)
	return b.Address(0)
}

var logLevel = flag.Int("log-level", 0, "the nodes' log level; -4 shows what Pebble says")

func testLogger(t testing.TB) *slog.Logger {
	return slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{Level: slog.Level(*logLevel)}))
}

func startNode(t testing.TB, cfg Config) *Node {
	t.Helper()
	cfg.Logger = testLogger(t).With("store", cfg.Index)
	n, err := Start(patient(t), cfg)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		n.Close()
		<-n.stopped // Close gives up on a slow disk, and the directory cannot be removed while it is written
	})
	return n
}

func TestConformance(t *testing.T) {
	dial := func(t *testing.T, peers ...string) store.Store {
		secret := auth.NewSecret()
		for i := range peers {
			startNode(t, Config{Dir: t.TempDir(), Peers: peers, Index: i, Secret: secret, Sweep: time.Second})
		}
		eventually(t, "a client with the wrong secret is told so", func() bool {
			c, err := Dial(patient(t), peers, auth.NewSecret())
			if err == nil {
				c.Close()
			}
			return err != nil
		})
		c := must(Dial(patient(t), peers, secret))
		t.Cleanup(func() { c.Close() })
		return c
	}
	for name, open := range map[string]func(*testing.T) store.Store{
		"memory": func(*testing.T) store.Store { return new(store.Memory) },
		"in process": func(t *testing.T) store.Store {
			return startNode(t, Config{Dir: t.TempDir(), Sweep: time.Second}).Client()
		},
		"one node":    func(t *testing.T) store.Store { return dial(t, freeAddr(t)) },
		"three nodes": func(t *testing.T) store.Store { return dial(t, freeAddr(t), freeAddr(t), freeAddr(t)) },
		"four nodes, of which each log is on three": func(t *testing.T) store.Store {
			return dial(t, freeAddr(t), freeAddr(t), freeAddr(t), freeAddr(t))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := open(t)
			t.Run("a log's life", func(t *testing.T) { testLog(t, s) })
			t.Run("names and sizes", func(t *testing.T) { testLimits(t, s) })
			t.Run("rival writers", func(t *testing.T) { testRivals(t, s) })
			t.Run("announcements", func(t *testing.T) { testAnnounce(t, s) })
		})
	}
}

func sameRecords(a, b []store.Record) bool {
	return slices.EqualFunc(a, b, func(a, b store.Record) bool { return a.Pos == b.Pos && bytes.Equal(a.Data, b.Data) })
}

func testLog(t *testing.T, s store.Store) {
	ctx, log := patient(t), logOf(store.Manuscript, "novel")
	if last := must(s.Last(ctx, log)); last.Pos != (store.Pos{}) || len(must(s.Read(ctx, log, 0))) > 0 {
		t.Fatal("a new log is not empty")
	}
	var all []store.Record
	var end store.Pos
	for i := range 5 {
		data := fmt.Append(nil, "record ", i)
		pos := must(s.Append(ctx, log, end, data))
		if again := must(s.Append(ctx, log, end, data)); again != pos || pos.Number != uint64(i+1) {
			t.Fatalf("append %d gave %v, then %v", i, pos, again)
		}
		all, end = append(all, store.Record{Pos: pos, Data: data}), pos
	}
	check := func(from uint64, want []store.Record) {
		t.Helper()
		if got := must(s.Read(ctx, log, from)); !sameRecords(got, want) {
			t.Fatalf("from %d: got %v, want %v", from, got, want)
		}
		for _, after := range []store.Pos{{}, all[3].Pos, {Number: 5, Sum: end.Sum + 1}, {Number: 6, Sum: end.Sum}, {Number: 1<<64 - 1}} {
			if _, err := s.Append(ctx, log, after, []byte("stale")); err != store.ErrConflict {
				t.Fatalf("appending after %v: %v", after, err)
			}
		}
		if head := must(s.Peek(ctx, log)); !bytes.Equal(head, all[4].Head()) {
			t.Errorf("a peek gave %q", head)
		}
		if last := must(s.Last(ctx, log)); !sameRecords([]store.Record{last}, all[4:]) {
			t.Fatalf("last is %v", last)
		}
	}
	check(0, all)
	check(3, all[2:])
	check(6, nil)
	for _, keep := range []store.Pos{{Number: 6, Sum: end.Sum}, {Number: 5, Sum: end.Sum + 1}} {
		if err := s.Trim(ctx, log, keep.Number, keep); err != store.ErrConflict {
			t.Fatalf("trimming to %v, which is not in the log: %v", keep, err)
		}
		if err := s.Trim(ctx, log, 3, keep); err != store.ErrConflict {
			t.Fatalf("trimming for the sake of %v, which is not in the log: %v", keep, err)
		}
	}
	if err := s.Trim(ctx, log, 4, all[2].Pos); err != store.ErrConflict {
		t.Fatalf("trimming beyond the record that is relied on: %v", err)
	}
	check(0, all)
	if err := errors.Join(s.Trim(ctx, log, 3, end), s.Trim(ctx, log, 2, all[1].Pos), s.Trim(ctx, log, 0, store.Pos{})); err != nil {
		t.Fatal(err)
	}
	check(1, all[2:])
	if err := s.Trim(ctx, log, end.Number, end); err != nil {
		t.Fatal(err)
	}
	check(0, all[4:])
	if last := must(s.Last(ctx, logOf(store.Partition, "novel"))); last.Number != 0 {
		t.Fatal("kinds share names")
	}
}

func testLimits(t *testing.T, s store.Store) {
	ctx := patient(t)
	names := []string{"", " a.b > *\r\n", "..", strings.Repeat("é", 127) + "x"}
	for i, name := range names {
		data := bytes.Repeat([]byte{byte(i)}, []int{0, 1, 300, store.MaxRecord}[i])
		pos := must(s.Append(ctx, logOf(store.Setting, name), store.Pos{}, data))
		if head := must(s.Peek(ctx, logOf(store.Setting, name))); !bytes.Equal(head, data[:min(len(data), store.PeekBytes)]) {
			t.Errorf("%q: a peek gave %d bytes of %d", name, len(head), len(data))
		}
		if last := must(s.Last(ctx, logOf(store.Setting, name))); !sameRecords([]store.Record{last}, []store.Record{{Pos: pos, Data: data}}) {
			t.Errorf("%q did not read back", name)
		}
	}
	for _, log := range []store.Log{logOf(store.Setting, strings.Repeat("x", 256)), logOf(store.Setting, "\xff"), logOf(store.Kinds, "x")} {
		if _, err := s.Append(ctx, log, store.Pos{}, nil); err == nil {
			t.Errorf("%v was accepted", log)
		}
	}
	if _, err := s.Append(ctx, logOf(store.Setting, "big"), store.Pos{}, make([]byte, store.MaxRecord+1)); err == nil {
		t.Error("an oversized record was accepted")
	}
	if got := must(s.List(ctx, store.Setting)); !slices.Equal(got, names) {
		t.Errorf("listed %q", got)
	}
	largest := []store.Sized{{Name: names[3], Bytes: store.MaxRecord}, {Name: names[2], Bytes: 300}}
	if got := must(s.(store.Ranker).Largest(ctx, store.Setting, 2)); got.Total != len(names) || !slices.Equal(got.Logs, largest) {
		t.Errorf("the largest are %v", got)
	}
	dead, cancel := context.WithCancel(ctx)
	cancel()
	if _, err := s.Last(dead, store.Log{}); !errors.Is(err, context.Canceled) {
		t.Errorf("with a dead context: %v", err)
	}
}

func testRivals(t *testing.T, s store.Store) {
	ctx, log := patient(t), logOf(store.Partition, "contested")
	var winners sync.Map
	var highest atomic.Uint64
	var wg sync.WaitGroup
	for writer := range byte(6) {
		wg.Go(func() {
			for range 15 {
				known := highest.Load()
				last := must(s.Last(ctx, log))
				if last.Number < known {
					t.Errorf("last is %d, after %d was confirmed", last.Number, known)
				}
				if pos, err := s.Append(ctx, log, last.Pos, []byte{writer}); err == nil {
					highest.Store(pos.Number)
					if _, taken := winners.LoadOrStore(pos.Number, writer); taken {
						t.Errorf("two writers won number %d", pos.Number)
					}
				} else if err != store.ErrConflict {
					t.Error(err)
				}
			}
		})
	}
	wg.Wait()
	for _, r := range must(s.Read(ctx, log, 0)) {
		if winner, _ := winners.Load(r.Number); winner != r.Data[0] {
			t.Errorf("number %d is by %d, but %v was told so", r.Number, r.Data[0], winner)
		}
	}
}

func testAnnounce(t *testing.T, s store.Store) {
	var heard atomic.Int32
	last := -1
	defer s.Listen("beacons", func(data []byte) {
		n := 0
		if fmt.Sscan(string(data), &n); n <= last {
			t.Errorf("heard %q after %d", data, last)
		}
		last = n
		heard.Add(1)
	})()
	s.Listen("beacons", func([]byte) { t.Error("heard after stop") })()
	n := 0
	eventually(t, "announcements arrive", func() bool {
		n++
		s.Announce("other", []byte("0"))
		s.Announce("beacons", fmt.Append(nil, n))
		return heard.Load() >= 5
	})
}
