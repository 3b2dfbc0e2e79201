package backup_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/backup"
	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/link"
	"github.com/stetsync/stet/internal/recovery"
	"github.com/stetsync/stet/internal/server"
	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/store/datanode"
)

func quiet(done, total int) {}

func memory() store.Store { return new(store.Memory) }

func take(s *apitest.Site) []byte { return []byte(s.Do(200, s.Admin, "POST", "backups", "")) }

func into(st store.Store, partitions int) backup.Target {
	return backup.Target{Store: st, Partitions: partitions, Recovery: time.Hour}
}

func restore(t *testing.T, b []byte, st store.Store, partitions int) backup.Summary {
	t.Helper()
	verify(t, b)
	return apitest.Must(backup.Restore(t.Context(), bytes.NewReader(b), into(st, partitions), quiet))
}

// texts reads every manuscript straight from the stores.
func texts(ctx context.Context, st store.Store) map[string]string {
	all, catalog := map[string]string{}, apitest.Must(catalog.Open(ctx, st))
	for _, name := range catalog.Names {
		c := apitest.Must(catalog.Read(ctx, name))
		all[name] = apitest.Must(c.StoredLog.At(c.Ledger.Index)).Doc.Text()
	}
	return all
}

// hooked is a store that calls a function before each read and each append.
type hooked struct {
	store.Store
	before func() error
}

func (h hooked) Read(ctx context.Context, log store.Log, from uint64) ([]store.Record, error) {
	if err := h.before(); err != nil {
		return nil, err
	}
	return h.Store.Read(ctx, log, from)
}

func (h hooked) Append(ctx context.Context, log store.Log, after store.Pos, data []byte) (store.Pos, error) {
	if err := h.before(); err != nil {
		return store.Pos{}, err
	}
	pos, err := h.Store.Append(ctx, log, after, data)
	return pos, errors.Join(err, h.before()) // or it happened, and the answer was lost
}

// lingering is a store that reads at once, but delivers a file only some rounds later.
type lingering struct{ store.Store }

func (l lingering) Read(ctx context.Context, log store.Log, from uint64) ([]store.Record, error) {
	if log.Kind == store.Manuscript {
		defer time.Sleep(150 * time.Millisecond)
	}
	return l.Store.Read(ctx, log, from)
}

// Each laptop appends numbers, so any state of its manuscript is a prefix of the next. Rounds last 25 ms, and each of
// the backup's reads is held up for a different time, so flushes, cuts and trims fall between any two of them.
func TestABackupHoldsEveryEditSavedBeforeIt(t *testing.T) {
	t.Parallel()
	st := memory()
	s := apitest.New(t, 2).Start(server.Config{Store: st, Partitions: 2, EraseWithin: 400 * time.Millisecond, CutMin: 100})
	var saved sync.Map
	var writers sync.WaitGroup
	writing, stop := context.WithCancel(s.Ctx)
	defer writers.Wait()
	defer stop()
	for w := range 4 {
		l := s.Laptop(client.Options{})
		writers.Go(func() {
			for i := 0; writing.Err() == nil; i++ {
				name := fmt.Sprint(w, "-", i/50)
				m := apitest.Must(l.Manuscript(name))
				m.Insert(m.Len(), fmt.Sprint(i, " x"))
				if m.Delete(m.Len()-1, 1); m.WaitSaved(writing) == nil {
					saved.Store(name, m.Text())
				}
				time.Sleep(4 * time.Millisecond)
			}
		})
	}
	for round := range 60 {
		var slow store.Store = lingering{st}
		var reads atomic.Int64
		if round >= 20 {
			slow = hooked{st, func() error {
				time.Sleep(time.Duration(round%4) * time.Duration(reads.Add(1)%3) * 12 * time.Millisecond)
				return nil
			}}
		}
		before := map[string]string{}
		saved.Range(func(name, text any) bool { before[name.(string)] = text.(string); return true })
		var b bytes.Buffer
		if err := backup.Write(s.Ctx, &b, slow, nil); err != nil {
			t.Fatal(err)
		}
		restored := memory()
		restore(t, b.Bytes(), restored, 3)
		got := texts(s.Ctx, restored)
		for name, want := range before {
			if !strings.HasPrefix(got[name], want) {
				t.Fatalf("backup %d has %q of %s, but %q was saved", round, got[name], name, want)
			}
		}
	}
	if apitest.Must(s.Servers[0].Call(s.Ctx, "0-0", link.Stat, 0)).Ledger.Sealed == 0 {
		t.Error("there were no cuts")
	}
}

// small makes a cluster with a little of everything, and returns its backup and a revoked token.
func small(t *testing.T) (s *apitest.Site, b []byte, revoked string) {
	t.Parallel()
	s = apitest.New(t, 1).Start(server.Config{})
	for i := range 6 {
		s.Do(200, s.Admin, "PUT", fmt.Sprintf("manuscripts/book%d/content?force=true", i), "A **first** draft, with a swordfish.")
	}
	s.Do(200, s.Admin, "POST", "manuscripts/book0/cut", "")
	for i := range 4 {
		s.Do(200, s.Admin, "PUT", fmt.Sprintf("manuscripts/book%d/content?force=true", i), "A **first** draft.")
	}
	s.Do(204, s.Admin, "DELETE", "manuscripts/book5", "")
	s.Do(201, s.Admin, "POST", "revocations", `{"subject":"ann"}`)
	b = take(s)
	s.Stop()
	return s, b, s.Token("ann", map[string]auth.Level{"*": auth.Read})
}

func TestRestoreIntoARealStoreWithAnotherLayout(t *testing.T) {
	s, b, revoked := small(t)
	node := apitest.Must(datanode.Start(s.Ctx, datanode.Config{Dir: t.TempDir(), Partitions: 5}))
	t.Cleanup(func() { node.Close() })
	st := node.Client()
	if _, err := backup.Restore(s.Ctx, bytes.NewReader(b[:len(b)-1]), into(st, 5), quiet); !errors.Is(err, backup.ErrDamaged) {
		t.Fatalf("restoring a short backup: %v", err)
	}
	restore(t, b, st, 5)
	s.Start(server.Config{Store: st, Partitions: 5})
	if got := s.Do(200, s.Admin, "GET", "manuscripts/book0/content", ""); got != "A **first** draft.\n" {
		t.Errorf("got %q", got)
	}
	s.Do(404, s.Admin, "GET", "manuscripts/book5", "")
	s.Do(401, revoked, "GET", "manuscripts", "")

	s.Do(200, s.Admin, "PUT", "manuscripts/book0/content?force=true", "Newer.")
	if !restore(t, b, st, 5).Repeated || s.Do(200, s.Admin, "GET", "manuscripts/book0/content", "") != "Newer.\n" {
		t.Error("restoring again did something")
	}
	for what, err := range map[string]error{
		"another backup": second(backup.Restore(s.Ctx, bytes.NewReader(take(s)), into(st, 5), quiet)),
		"another layout": second(backup.Restore(s.Ctx, bytes.NewReader(b), into(st, 6), quiet)),
	} {
		if !errors.Is(err, catalog.ErrNotEmpty) {
			t.Errorf("%s: %v", what, err)
		}
	}
	if err := backup.Write(s.Ctx, new(bytes.Buffer), memory(), nil); err == nil {
		t.Error("a store that no server has used was backed up")
	}
}

func TestSettingsAndAttachedLogsAreRestored(t *testing.T) {
	t.Parallel()
	ctx, old, restored := t.Context(), memory(), memory()
	if err := catalog.CheckLayout(ctx, old, 2); err != nil {
		t.Fatal(err)
	}
	var logs []store.Log
	for kind := store.Setting; kind < store.Kinds; kind++ {
		for i := range 10 {
			log := store.Log{Kind: kind, Name: fmt.Sprint("book", i/2, []string{"", "\x00more"}[i%2])}
			first := apitest.Must(old.Append(ctx, log, store.Pos{}, []byte(log.Name)))
			apitest.Must(old.Append(ctx, log, first, []byte("second")))
			logs = append(logs, log)
		}
	}
	var b bytes.Buffer
	if err := backup.Write(ctx, &b, old, nil); err != nil {
		t.Fatal(err)
	}
	restore(t, b.Bytes(), restored, 7)
	for _, log := range logs {
		got := apitest.Must(restored.Read(ctx, log, 0))
		if len(got) != 2 || string(got[0].Data) != log.Name || string(got[1].Data) != "second" {
			t.Errorf("%+v has %v", log, got)
		}
	}
}

func second[T any](_ T, err error) error { return err }

func TestARestoreThatFailsAtAnyStepIsNotServedAndCanBeRepeated(t *testing.T) {
	s, b, _ := small(t)
	whole := memory()
	restore(t, b, whole, 4)
	want := fmt.Sprint(texts(s.Ctx, whole))
	for steps := int64(0); ; steps++ {
		var left atomic.Int64
		left.Store(steps)
		fail := func() error {
			if left.Add(-1) < 0 {
				return errors.New("the store is gone")
			}
			return nil
		}
		st := memory()
		if second(backup.Restore(s.Ctx, bytes.NewReader(b), into(hooked{st, fail}, 4), quiet)) == nil {
			return
		}
		touched := len(apitest.Must(st.List(s.Ctx, store.Setting))) > 0
		if touched && catalog.CheckLayout(s.Ctx, st, 4) == nil && fmt.Sprint(texts(s.Ctx, st)) != want {
			t.Fatalf("after %d steps a server would start on half of it", steps)
		}
		restore(t, b, st, 4)
		if err := catalog.CheckLayout(s.Ctx, st, 4); err != nil || fmt.Sprint(texts(s.Ctx, st)) != want {
			t.Fatalf("after %d steps and a second run: %v, %v", steps, err, texts(s.Ctx, st))
		}
	}
}

func TestAnyDamageIsFound(t *testing.T) {
	s, b, _ := small(t)
	damaged := [][]byte{append(slices.Clone(b), 0)}
	for i := range b {
		flipped := slices.Clone(b)
		flipped[i] ^= 1 << (i % 8)
		damaged = append(damaged, flipped, b[:i])
	}
	for i, d := range damaged {
		if _, _, err := backup.Check(s.Ctx, bytes.NewReader(d), false, quiet); !errors.Is(err, backup.ErrDamaged) {
			t.Fatalf("damage %d: %v", i, err)
		}
	}
}

// hookedReads is hooked, but for appends.
type hookedReads struct{ hooked }

func (h hookedReads) Append(ctx context.Context, log store.Log, after store.Pos, data []byte) (store.Pos, error) {
	return h.Store.Append(ctx, log, after, data)
}

func TestABackupThatFailsSaysSo(t *testing.T) {
	s, b, _ := small(t)
	st := memory()
	restore(t, b, st, 1)
	var reads atomic.Int64
	var out bytes.Buffer
	failing := hooked{st, func() error { return map[bool]error{true: store.ErrDamaged}[reads.Add(1) == 5] }}
	if err := backup.Write(s.Ctx, &out, hookedReads{failing}, nil); !errors.Is(err, store.ErrDamaged) {
		t.Errorf("writing: %v", err)
	}
	if _, _, err := backup.Check(s.Ctx, &out, false, quiet); err == nil || !strings.Contains(err.Error(), "damaged record") {
		t.Errorf("checking: %v", err)
	}
}

func TestOnceARecoveryEndsDeletedTextLeavesManuscriptsThatNobodyOpens(t *testing.T) {
	s, b, _ := small(t)
	st := memory()
	restore(t, b, st, 2)
	s.Start(server.Config{Store: st, Partitions: 2, EraseWithin: time.Second})
	time.Sleep(2 * time.Second) // owners may lose interest in a manuscript that they cannot cut
	s.Do(200, s.Admin, "DELETE", "recovery", "")
	s.Eventually("each has been cut since its deletion", func() bool {
		catalog := apitest.Must(catalog.Open(s.Ctx, st))
		return !slices.ContainsFunc(catalog.Names, func(name string) bool {
			l := apitest.Must(catalog.Ledger(s.Ctx, name))
			return l.Window.Deleted > 0 || l.Sealed < l.Newest().Index
		})
	})
}

func TestImagesAreRestored(t *testing.T) {
	s := apitest.New(t, 1).Start(server.Config{})
	image := "GIF89a" + strings.Repeat("several chunks ", 100_000)
	path := "manuscripts/book/images/" + strings.TrimPrefix(blocks.ImageSource([]byte(image)), blocks.ImagePrefix)
	s.Do(201, s.Admin, "PUT", "manuscripts/book", "")
	s.Do(204, s.Admin, "PUT", path, image)
	s.Do(204, s.Admin, "DELETE", path, "") // so that its log does not start at 1
	s.Do(204, s.Admin, "PUT", path, image)
	b, st := take(s), memory()
	s.Stop()
	restore(t, b, st, 4)
	if s.Start(server.Config{Store: st, Partitions: 4}).Do(200, s.Admin, "GET", path, "") != image {
		t.Error("the image has changed")
	}
}

// verify fails the test if anything at all is wrong with a backup.
func verify(t *testing.T, b []byte) backup.Summary {
	t.Helper()
	summary, found, err := backup.Check(t.Context(), bytes.NewReader(b), true, quiet)
	if err != nil || len(found.Unreadable)+len(found.Unpinned) > 0 {
		t.Fatal(found, err)
	}
	return summary
}

// The operator's new machine believes that it is the year 2000, as everything in a synctest bubble does.
func TestARestoreByAClockThatWasNeverSetBeginsARecovery(t *testing.T) {
	_, b, _ := small(t)
	var setting recovery.Setting
	synctest.Test(t, func(t *testing.T) {
		st := memory()
		apitest.Must(backup.Restore(t.Context(), bytes.NewReader(b), into(st, 1), quiet))
		setting, _, _ = recovery.Read(t.Context(), st)
	})
	if !setting.Open(time.Now()) {
		t.Errorf("the recovery lasts from %v to %v", setting.Began, setting.Until)
	}
}

func TestARecoveryThatAFastClockHasDatedCanBeEnded(t *testing.T) {
	st, nextYear := memory(), time.Now().AddDate(1, 0, 0)
	s := apitest.New(t, 1).Start(server.Config{Store: st, Partitions: 1})
	apitest.Must(0, recovery.ReportLoss(s.Ctx, st, 1, nextYear))
	s.Do(200, s.Admin, "DELETE", "recovery", "")
	if setting, _, err := recovery.Read(s.Ctx, st); err != nil || setting.Open(time.Now()) {
		t.Errorf("it goes on until %v (%v)", setting.Until, err)
	}
}

func TestRevocationsThatAreRestoredLateSpareTheTokensIssuedSince(t *testing.T) {
	s, b, _ := small(t)
	st := memory()
	restore(t, b, st, 1)
	s.Start(server.Config{Store: st, Partitions: 1})
	now, grants := time.Now(), map[string]auth.Level{"*": auth.Read}
	old := s.Secret.Mint(auth.Claims{Subject: "ben", IssuedAt: now.Add(-time.Hour), Expires: now.Add(time.Hour), Grants: grants})
	fresh := s.Token("ben", grants)
	s.Do(200, fresh, "GET", "manuscripts", "")
	s.Do(201, s.Admin, "POST", "revocations", `{"subject":"cyd"}`) // so that the server has read them since

	target := into(st, 1)
	target.Revoke = []auth.Revocation{{Subject: "ben", Time: now.Add(-10 * time.Minute)}}
	apitest.Must(backup.Restore(s.Ctx, bytes.NewReader(b), target, quiet))
	s.Do(201, s.Admin, "POST", "revocations", `{"subject":"dee"}`)
	s.Do(401, old, "GET", "manuscripts", "")
	s.Do(200, fresh, "GET", "manuscripts", "")
}
