package main

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"
	"github.com/spf13/cobra"

	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/backup"
	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/recovery"
	"github.com/stetsync/stet/internal/repository"
	"github.com/stetsync/stet/internal/server"
	"github.com/stetsync/stet/internal/store"
	"github.com/stetsync/stet/internal/store/datanode"
)

// someBackupHas reports whether the book can be read, with some words in it, from any of the files that match a pattern.
func someBackupHas(pattern, words string) bool {
	for _, file := range apitest.Must(filepath.Glob(pattern)) {
		if got := operate("extract " + file + " book"); !hasFailed(got) && strings.Contains(got, words) {
			return true
		}
	}
	return false
}

// The stores are lost, and the nodes are restarted empty before anybody restores. The scheduled backup then runs.
func TestABackupOfAnEmptiedClusterDoesNotDisplaceTheGoodOnes(t *testing.T) {
	d := newDesk(t)
	d.expect("backup nightly/ --keep 2", "Backed up 1")
	d.Stop()
	d.Start(server.Config{}) // the same address and secret, and a new store

	first := operate("backup nightly/ --keep 2")
	if got := operate("restore nightly/ --no-revocations --data new"); strings.HasPrefix(got, "Restored 0") {
		t.Errorf("the backup printed %q, and the restore then %q", first, got)
	}
	operate("backup nightly/ --keep 2")
	if !someBackupHas("nightly/*", "best of times") {
		t.Error("every backup that had the book has been deleted")
	}
}

func TestOnlyTheSameOrARestoredClusterContinuesASeries(t *testing.T) {
	d := newDesk(t)
	key := strings.TrimSpace(operate("backup-key key"))
	places := []string{"plain/", "plain.stet", "sealed/ --encrypt-to " + key, "sealed.stet --encrypt-to " + key}
	backUpAll := func(want string) {
		t.Helper()
		for _, place := range places {
			d.expect("backup "+place, want)
		}
	}
	backUpAll("Backed up 1")
	backUpAll("Backed up 1")

	d.Stop()
	d.Start(server.Config{})
	backUpAll("error: is of another cluster")
	d.expect("extract sealed.stet book --key-file key", "best of times")
	d.expect("extract sealed/ book --key-file key", "best of times")

	d.Stop()
	restored, file := new(store.Memory), apitest.Must(os.ReadFile("plain.stet"))
	apitest.Must(backup.Restore(d.Ctx, bytes.NewReader(file), backup.Target{Store: restored, Partitions: 2}, func(int, int) {}))
	d.Start(server.Config{Store: restored, Partitions: 2})
	backUpAll("Backed up 1")
}

// Release 1.0 wrote no note in an encrypted backup.
func TestAnEmptiedClusterDoesNotContinueAnEncryptedSeriesOfRelease1(t *testing.T) {
	d := newDesk(t)
	key := strings.TrimSpace(operate("backup-key key"))
	d.expect("backup plain.stet", "Backed up 1")
	recipients := apitest.Must(repository.ParseRecipients([]string{key}))
	for _, place := range []string{"first/", "second/"} {
		apitest.Must(apitest.Must(repository.At(place)).Add(d.Ctx, true, func(out io.Writer) error {
			return recipients.Encrypt(out, func(plain io.Writer) error {
				_, err := plain.Write(apitest.Must(os.ReadFile("plain.stet")))
				return err
			})
		}))
	}
	d.expect("backup first/ --keep 1 --encrypt-to "+key, "Backed up 1")

	d.Stop()
	d.Start(server.Config{})
	d.expect("backup second/ --keep 1 --encrypt-to "+key, "error: is of another cluster")
	d.expect("extract second/ book --key-file key", "best of times")

	// A cluster has no record of backups without pins, so it cannot be told from one that has only ever made those.
	old := apitest.Must(filepath.Glob("second/*"))[0]
	for range 2 {
		d.expect("backup second/ --no-pins --keep 1 --encrypt-to "+key, "Backed up 0")
	}
	d.expect("extract "+old+" book --key-file key", "best of times")
}

// New backups, one for each failure, would count for --keep.
func TestAScheduleRepeatsAFailedConfirmationAndNotTheBackup(t *testing.T) {
	d := newDesk(t)
	ctx, stop := context.WithCancel(d.Ctx)
	defer stop()
	var confirmations atomic.Int32
	cluster := httputil.NewSingleHostReverseProxy(apitest.Must(url.Parse(d.URLs[0])))
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !strings.HasSuffix(r.URL.Path, "/confirm") {
			cluster.ServeHTTP(w, r)
			return
		}
		if confirmations.Add(1) == 3 {
			stop()
		}
		w.WriteHeader(http.StatusBadGateway)
	}))
	defer proxy.Close()

	cmd := new(cobra.Command)
	cmd.SetContext(ctx)
	cmd.SetErr(io.Discard)
	options := backupOptions{every: 10 * time.Millisecond}
	err := options.run(&remote{Command: cmd, server: proxy.URL}, []string{"nightly/"})
	if files := apitest.Must(filepath.Glob("nightly/*")); err != nil || len(files) != 1 {
		t.Errorf("the backups are %v (%v)", files, err)
	}
}

// The job's output is on a full disk. It is stopped at its first complaint.
func TestAScheduleDoesNotRepeatABackupThatIsComplete(t *testing.T) {
	d := newDesk(t)
	ctx, stop := context.WithCancel(d.Ctx)
	defer stop()
	var logged string
	cmd := new(cobra.Command)
	cmd.SetContext(ctx)
	cmd.SetOut(writerFunc(func([]byte) (int, error) { return 0, syscall.ENOSPC }))
	cmd.SetErr(writerFunc(func(line []byte) (int, error) {
		if bytes.Contains(line, []byte("level=ERROR")) {
			logged = string(line)
			stop()
		}
		return len(line), nil
	}))
	options := backupOptions{every: 24 * time.Hour}
	err := options.run(&remote{Command: cmd, server: d.URLs[0], token: d.Admin}, []string{"nightly/"})
	if err != nil || !strings.Contains(logged, "as scheduled") || !strings.Contains(logged, syscall.ENOSPC.Error()) {
		t.Errorf("it logs %s (%v)", logged, err)
	}
}

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(p []byte) (int, error) { return f(p) }

// A supervisor starts the command again and again, whatever its exit status.
func TestABackupThatIsRepeatedInALoopLeavesTheDailyOnes(t *testing.T) {
	d := newDesk(t)
	d.expect("backup nightly/", "Backed up 1")
	first := apitest.Must(filepath.Glob("nightly/*"))[0]
	daysAgo := func(n int) string {
		return time.Now().UTC().AddDate(0, 0, -n).Format("nightly/stet-20060102T150405.000Z.backup")
	}
	expired, daily := daysAgo(9), []string{daysAgo(2), daysAgo(1)}
	for _, name := range append(daily, expired, daysAgo(8), daysAgo(7)) {
		apitest.Must(0, os.Link(first, name))
	}
	for range 6 {
		d.expect("backup nightly/ --keep 4", "Backed up 1")
	}
	files := apitest.Must(filepath.Glob("nightly/*"))
	if !slices.Contains(files, daily[0]) || !slices.Contains(files, daily[1]) || slices.Contains(files, expired) || len(files) > 7 {
		t.Errorf("the backups are %v", files)
	}
}

// spoilingStore is a store from which the book's file can be made to read with one letter changed.
type spoilingStore struct {
	store.Store
	on *atomic.Bool
}

func (s spoilingStore) Read(ctx context.Context, log store.Log, from uint64) ([]store.Record, error) {
	records, err := s.Store.Read(ctx, log, from)
	if !s.on.Load() || log.Kind != store.Manuscript {
		return records, err
	}
	var spoilt []store.Record
	for _, r := range records {
		spoilt = append(spoilt, store.Record{Pos: r.Pos, Data: bytes.ReplaceAll(r.Data, []byte("best"), []byte("rest"))})
	}
	return spoilt, err
}

// operating.md: a backup "can fail after the file is written, if a manuscript does not read back. Older backups are then kept."
func TestABackupThatDoesNotReadBackDoesNotReplaceTheGoodOne(t *testing.T) {
	spoilt := new(atomic.Bool)
	s := apitest.New(t, 1).Start(server.Config{Store: spoilingStore{new(store.Memory), spoilt}, Partitions: 1})
	t.Chdir(t.TempDir())
	t.Setenv("STET_SERVER", s.URLs[0])
	t.Setenv("STET_TOKEN", s.Admin)
	d := desk{Site: s, t: t}
	s.Do(200, s.Admin, "PUT", "manuscripts/book/content", "It was the best of times.")
	s.Do(200, s.Admin, "POST", "manuscripts/book/cut", "")
	d.expect("backup latest.stet", "Backed up 1")
	d.expect("backup nightly/", "Backed up 1")

	spoilt.Store(true)
	d.expect("backup latest.stet", "error: cannot be replayed")
	d.expect("backup nightly/", "error: cannot be replayed")

	if !someBackupHas("latest*", "best of times") {
		t.Error("the backup that failed has overwritten the good one")
	}
	var warnings bytes.Buffer
	root.SetErr(&warnings)
	defer root.SetErr(nil)
	got := operate("restore nightly/ --no-revocations --data new")
	taken := strings.Fields(got)[len(strings.Fields(got))-1]
	if !hasFailed(got) && !strings.Contains(got+warnings.String(), "book") && !someBackupHas(taken, "best of times") {
		t.Errorf("the restore took the backup in which the book cannot be read, and said only: %s", got)
	}
}

// As in: stet backup nightly/ --encrypt-to "$KEY", where the variable is not set.
func TestAnEmptyKeyDoesNotGiveAPlainBackup(t *testing.T) {
	newDesk(t)
	if got := operate("backup nightly/ --encrypt-to="); someBackupHas("nightly/*", "best of times") {
		t.Errorf("the backup can be read with no key. The command printed: %s", got)
	}
}

// Tuesday's backup may have the only copy of what was saved after Monday's.
func TestAClusterThatIsRestoredFromAnOlderBackupDoesNotDeleteTheNewer(t *testing.T) {
	d := newDesk(t)
	key := strings.TrimSpace(operate("backup-key key"))
	restore := func(file string) {
		d.Stop()
		restored := new(store.Memory)
		apitest.Must(backup.Restore(d.Ctx, bytes.NewReader(apitest.Must(os.ReadFile(file))), backup.Target{Store: restored, Partitions: 2}, func(int, int) {}))
		d.Start(server.Config{Store: restored, Partitions: 2})
	}
	backUpAll := func() {
		for _, place := range []string{"plain/ --keep 1", "file.stet", "sealed/ --keep 1 --encrypt-to " + key} {
			d.expect("backup "+place, "Backed up 1")
		}
	}
	d.expect("backup monday.stet", "Backed up 1")
	d.Do(200, d.Admin, "PUT", "manuscripts/book/content?force=true", "Written on Tuesday.")
	backUpAll()

	restore("monday.stet")
	backUpAll()
	backUpAll()
	for pattern, flags := range map[string]string{"plain/*.backup": "", "file.stet*": "", "sealed/*.age": " --key-file key"} {
		files := apitest.Must(filepath.Glob(pattern))
		if len(files) != 2 || !slices.ContainsFunc(files, func(file string) bool {
			return strings.Contains(operate("extract "+file+" book"+flags), "Tuesday")
		}) {
			t.Errorf("want Tuesday's backup and the newest, and there are %v", files)
		}
	}

	// The backup that a cluster was restored from goes as any other does.
	d.expect("backup usual/", "Backed up 1")
	restore(apitest.Must(filepath.Glob("usual/*"))[0])
	d.expect("backup usual/ --keep 1", "Backed up 1")
	if files := apitest.Must(filepath.Glob("usual/*")); len(files) != 1 {
		t.Errorf("the backups are %v", files)
	}
}

// The backup has the only copy of a version, which no laptop can bring back. The loss has spared the settings, and has come without an election.
func TestAClusterThatHasLostDataDoesNotDeleteTheBackupThatHasIt(t *testing.T) {
	st := new(store.Memory)
	d, places := deskOn(t, server.Config{Store: st, Partitions: 1})
	expectTuesdayKept(d, places, func() {
		if err := recovery.ReportLoss(d.Ctx, st, 7, time.Now()); err != nil {
			t.Fatal(err)
		}
		d.Do(200, d.Admin, "DELETE", "recovery", "")
	})
}

func TestASecondLossInOneRecoveryDoesNotDeleteTheBackupFromBetweenThem(t *testing.T) {
	st := new(store.Memory)
	apitest.Must(0, recovery.ReportLoss(t.Context(), st, 7, time.Now().Add(-time.Hour)))
	d, places := deskOn(t, server.Config{Store: st, Partitions: 1})
	expectTuesdayKept(d, places, func() {
		d.Stop()
		apitest.Must(0, recovery.ReportLoss(t.Context(), st, 9, time.Now()))
		d.Start(server.Config{Store: st, Partitions: 1})
	})
}

// An oldGroupStore can take some of a store's four groups back to when it was frozen. Each then begins another epoch.
type oldGroupStore struct {
	store.Store
	old     store.Memory
	frozen  atomic.Bool
	rewound atomic.Pointer[func(store.Log) bool]

	appends, oldAppends, shared [4]atomic.Uint64 // by group: to the first disks, to the old ones since, and to both
}

// stands returns the disks that have a log's group, its history, and its present epoch.
func (s *oldGroupStore) stands(log store.Log) (store.Store, store.History, uint64) {
	group := log.Group(2)
	first, second := uint64(100+group), uint64(200+group)
	if isOld := s.rewound.Load(); isOld != nil && (*isOld)(log) {
		shared := s.shared[group].Load()
		return &s.old, store.History{first: shared, second: shared + s.oldAppends[group].Load()}, second
	}
	return s.Store, store.History{first: s.appends[group].Load()}, first
}

// answered notes an answer about a log. The disks themselves are given a read set of their own, which nobody reads.
func (s *oldGroupStore) answered(ctx context.Context, log store.Log) {
	_, history, epoch := s.stands(log)
	store.NoteAnswer(ctx, epoch, history[epoch])
}

func (s *oldGroupStore) holding(log store.Log) store.Store {
	disks, _, _ := s.stands(log)
	return disks
}

func unfollowed(ctx context.Context) context.Context { return new(store.ReadSet).Follow(ctx) }

func (s *oldGroupStore) History(ctx context.Context) (store.History, error) {
	all := store.History{}
	for _, log := range store.OnePerGroup("log ", 2) {
		_, history, _ := s.stands(log)
		maps.Copy(all, history)
		s.answered(ctx, log)
	}
	return all, nil
}

func (s *oldGroupStore) Append(ctx context.Context, log store.Log, after store.Pos, data []byte) (store.Pos, error) {
	defer s.answered(ctx, log)
	disks, group := s.holding(log), log.Group(2)
	end, err := disks.Append(unfollowed(ctx), log, after, data)
	if disks != s.Store {
		s.oldAppends[group].Add(1)
	} else if s.appends[group].Add(1); err == nil && !s.frozen.Load() {
		_, _ = s.old.Append(unfollowed(ctx), log, after, data)
		s.shared[group].Store(s.appends[group].Load())
	}
	return end, err
}

func (s *oldGroupStore) Last(ctx context.Context, log store.Log) (store.Record, error) {
	defer s.answered(ctx, log)
	return s.holding(log).Last(unfollowed(ctx), log)
}

func (s *oldGroupStore) Read(ctx context.Context, log store.Log, from uint64) ([]store.Record, error) {
	defer s.answered(ctx, log)
	return s.holding(log).Read(unfollowed(ctx), log, from)
}

func (s *oldGroupStore) Trim(ctx context.Context, log store.Log, keep uint64, end store.Pos) error {
	return s.holding(log).Trim(unfollowed(ctx), log, keep, end)
}

func (s *oldGroupStore) List(ctx context.Context, kind store.Kind) ([]string, error) {
	return s.Store.List(unfollowed(ctx), kind)
}

// heldBy returns the ids of the backups that a store has all of, by the header of one more.
func heldBy(t *testing.T, st store.Store) []string {
	var b bytes.Buffer
	if err := backup.Write(t.Context(), &b, st, nil); err != nil {
		t.Fatal(err)
	}
	return apitest.Must(backup.Identify(&b)).Holds
}

// expectTuesdayKept backs up twice more to each place. Each must then have its backup from before, and the newest.
func expectTuesdayKept(d desk, places map[string]string, lose func()) {
	d.t.Helper()
	tuesday := map[string][]byte{}
	for pattern, place := range places {
		d.expect("backup "+place, "Backed up")
		tuesday[pattern] = apitest.Must(os.ReadFile(apitest.Must(filepath.Glob(pattern))[0]))
	}
	lose()
	for pattern, place := range places {
		d.expect("backup "+place, "Backed up")
		d.expect("backup "+place, "Backed up")
		files := apitest.Must(filepath.Glob(pattern))
		if len(files) != 2 || !slices.ContainsFunc(files, func(file string) bool { return bytes.Equal(apitest.Must(os.ReadFile(file)), tuesday[pattern]) }) {
			d.t.Errorf("%s: want the backup from before the loss and the newest, and there are %v", place, files)
		}
	}
}

func deskOn(t *testing.T, cfg server.Config) (_ desk, places map[string]string) {
	d := desk{Site: apitest.New(t, 1).Start(cfg), t: t}
	t.Chdir(t.TempDir())
	t.Setenv("STET_SERVER", d.URLs[0])
	t.Setenv("STET_TOKEN", d.Admin)
	d.Do(200, d.Admin, "PUT", "manuscripts/book/content", "It was the best of times.")
	return d, map[string]string{
		"first/*.backup": "first/ --keep 1",
		"second.stet*":   "second.stet",
		"copy.stet*":     "copy.stet --no-pins",
		"sealed/*.age":   "sealed/ --no-pins --keep 1 --encrypt-to " + strings.TrimSpace(operate("backup-key key")),
	}
}

// No laptop shows the loss, so no recovery begins. Tuesday's backups have the only copies of a version.
func TestAnOldDiskThatNobodyHasNoticedReplacesNoBackup(t *testing.T) {
	disk, monday := t.TempDir(), t.TempDir()
	var node *datanode.Node
	start := func(dir string) server.Config {
		node = apitest.Must(datanode.Start(t.Context(), datanode.Config{Dir: dir, Partitions: 2, Logger: slog.New(slog.DiscardHandler)}))
		if err := node.Ready(t.Context()); err != nil {
			t.Fatal(err)
		}
		return server.Config{Store: node.Client(), Partitions: 2}
	}
	t.Cleanup(func() { node.Close() })
	d, places := deskOn(t, start(disk))
	d.Stop()
	node.Close()
	if err := os.CopyFS(monday, os.DirFS(disk)); err != nil {
		t.Fatal(err)
	}
	d.Start(start(disk))
	d.Do(201, d.Admin, "POST", "manuscripts/book/versions", `{"name": "Tuesday"}`)
	expectTuesdayKept(d, places, func() {
		d.Stop()
		node.Close()
		d.Start(start(monday))
	})
	d.Stop()
}

// With more nodes than replicas, old disks can take any group back, and spare the others.
func TestOneOldGroupReplacesNoBackup(t *testing.T) {
	const partitions = 2
	for group := range 2 * partitions {
		st := &oldGroupStore{Store: new(store.Memory)}
		cfg := server.Config{Store: st, Partitions: partitions}
		d, places := deskOn(t, cfg)
		d.Stop()
		st.frozen.Store(true)
		d.Start(cfg)
		d.Do(201, d.Admin, "POST", "manuscripts/book/versions", `{"name": "Tuesday"}`)
		for pattern, place := range places { // no pins, so that no owner has anything to notice
			places[pattern] = place + " --no-pins"
		}
		expectTuesdayKept(d, places, func() {
			d.Stop()
			isOld := func(log store.Log) bool { return log.Group(partitions) == group }
			st.rewound.Store(&isOld)
			d.Start(cfg)
		})
	}
}

// A readWatcher calls a function after each read.
type readWatcher struct {
	store.Store
	after func(store.Log)
}

func (s readWatcher) Read(ctx context.Context, log store.Log, from uint64) ([]store.Record, error) {
	defer s.after(log)
	return s.Store.Read(ctx, log, from)
}

// tuesdayOnNewDisks returns a store with one backup, and with a version that its old disks lack.
func tuesdayOnNewDisks(t *testing.T) *oldGroupStore {
	st := &oldGroupStore{Store: new(store.Memory)}
	cfg := server.Config{Store: st, Partitions: 1}
	d, _ := deskOn(t, cfg)
	d.expect("backup monday.stet --no-pins", "Backed up 1")
	d.Stop()
	st.frozen.Store(true)
	d.Start(cfg)
	d.Do(201, d.Admin, "POST", "manuscripts/book/versions", `{"name": "Tuesday"}`)
	d.Stop()
	return st
}

// goingBack returns a store that goes back to its old disks once the book's versions have been read, and then calls a function.
func (s *oldGroupStore) goingBack(then func()) store.Store {
	all := func(store.Log) bool { return true }
	return readWatcher{s, func(log store.Log) {
		if log == (store.Log{Kind: store.Version, Name: "book"}) && s.rewound.Swap(&all) == nil {
			then()
		}
	}}
}

// If it did not, the old disks would claim to hold a backup that has more than they do, and the next would replace it.
func TestABackupFailsIfTheStoreGoesBackWhileItRuns(t *testing.T) {
	failing := tuesdayOnNewDisks(t).goingBack(func() {})
	if err := backup.Write(t.Context(), io.Discard, failing, nil); !errors.Is(err, backup.ErrWentBack) {
		t.Errorf("the backup ended with %v", err)
	}
}

// The second backup's writes take the old disks further than the lost ones had got.
func TestABackupFailsIfTheStoreGoesBackAndAnotherBackupFollows(t *testing.T) {
	st := tuesdayOnNewDisks(t)
	failing := st.goingBack(func() {
		if err := backup.Write(t.Context(), io.Discard, st, nil); err != nil {
			t.Error(err)
		}
	})
	if err := backup.Write(t.Context(), io.Discard, failing, nil); !errors.Is(err, backup.ErrWentBack) {
		t.Errorf("the backup ended with %v", err)
	}
}

// A flickeringStore does all of this as the book's versions are first read: its disks are copied, a version is added, the read
// is made, the disks are put back, and a function is called. No other write comes between.
type flickeringStore struct {
	*oldGroupStore
	t    *testing.T
	then func(st store.Store, versions store.Log)
	mu   sync.Mutex
}

func copiedInMidRun(t *testing.T, then func(st store.Store, versions store.Log)) store.Store {
	st := &oldGroupStore{Store: new(store.Memory)}
	d, _ := deskOn(t, server.Config{Store: st, Partitions: 1})
	d.Do(201, d.Admin, "POST", "manuscripts/book/versions", `{"name": "Monday"}`)
	d.Stop()
	return &flickeringStore{oldGroupStore: st, t: t, then: then}
}

func (s *flickeringStore) Append(ctx context.Context, log store.Log, after store.Pos, data []byte) (store.Pos, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.oldGroupStore.Append(ctx, log, after, data)
}

func (s *flickeringStore) Read(ctx context.Context, log store.Log, from uint64) ([]store.Record, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if log == (store.Log{Kind: store.Version, Name: "book"}) && !s.frozen.Swap(true) {
		appendTo(s.t, s.oldGroupStore, log, "Tuesday")
	}
	return s.goingBack(func() { s.then(s.oldGroupStore, log) }).Read(ctx, log, from)
}

func appendTo(t *testing.T, st store.Store, log store.Log, data string) store.Pos {
	return apitest.Must(st.Append(t.Context(), log, apitest.Must(st.Last(t.Context(), log)).Pos, []byte(data)))
}

// Those disks have the backup's first writes.
func TestABackupFailsIfTheDisksAreCopiedAndPutBackWhileItRuns(t *testing.T) {
	for name, later := range map[string][]string{"shorter": nil, "as long": {"Wednesday"}, "longer": {"Wednesday", "Thursday"}} {
		t.Run(name, func(t *testing.T) {
			failing := copiedInMidRun(t, func(st store.Store, versions store.Log) {
				for _, data := range later {
					appendTo(t, st, versions, data)
				}
			})
			if err := backup.Write(t.Context(), io.Discard, failing, nil); !errors.Is(err, backup.ErrWentBack) {
				t.Errorf("the backup ended with %v", err)
			}
		})
	}
}

// The log goes on past the place that was read, and is trimmed, before the backup can look again.
func TestABackupFailsIfALogGoesBackAndIsTrimmedAtOnce(t *testing.T) {
	failing := copiedInMidRun(t, func(st store.Store, versions store.Log) {
		appendTo(t, st, versions, "Wednesday")
		end := appendTo(t, st, versions, "Thursday")
		if err := st.Trim(t.Context(), versions, end.Number, end); err != nil {
			t.Error(err)
		}
	})
	if err := backup.Write(t.Context(), io.Discard, failing, nil); !errors.Is(err, backup.ErrWentBack) {
		t.Errorf("the backup ended with %v", err)
	}
}

// The revocations are read first. The disks go back at once, before any pin is taken or manuscript is read.
func TestABackupFailsIfTheStoreGoesBackAsItBegins(t *testing.T) {
	st, all := &oldGroupStore{Store: new(store.Memory)}, func(store.Log) bool { return true }
	d, _ := deskOn(t, server.Config{Store: st, Partitions: 1})
	appendTo(t, st, backup.Revocations, "{}")
	var once sync.Once
	flickering := beforeRead{st, func(log store.Log) {
		if log == backup.Revocations {
			once.Do(func() {
				st.frozen.Store(true)
				appendTo(t, st, log, `{"subject": "lost"}`)
			})
		}
	}}
	goingBack := readWatcher{flickering, func(log store.Log) {
		if log == backup.Revocations {
			st.rewound.Store(&all)
		}
	}}
	if err := backup.Write(t.Context(), io.Discard, goingBack, d.Servers[0]); !errors.Is(err, backup.ErrWentBack) {
		t.Errorf("the backup ended with %v", err)
	}
}

// A beforeRead calls a function before each read.
type beforeRead struct {
	store.Store
	before func(store.Log)
}

func (s beforeRead) Read(ctx context.Context, log store.Log, from uint64) ([]store.Record, error) {
	s.before(log)
	return s.Store.Read(ctx, log, from)
}

// The disks go back after the last manuscript has been read.
func TestABackupFailsIfTheStoreGoesBackJustAsItEnds(t *testing.T) {
	st, all := tuesdayOnNewDisks(t), func(store.Log) bool { return true }
	var hasRead atomic.Bool
	watched := readWatcher{st, func(log store.Log) { hasRead.CompareAndSwap(false, log.Kind == store.Version) }}
	failing := lastWatcher{watched, func(log store.Log) {
		if hasRead.Load() && log == catalog.BackupsMadeLog {
			st.rewound.Store(&all)
		}
	}}
	if err := backup.Write(t.Context(), io.Discard, failing, nil); !errors.Is(err, backup.ErrWentBack) {
		t.Errorf("the backup ended with %v", err)
	}
}

// A lastWatcher calls a function before each Last.
type lastWatcher struct {
	store.Store
	before func(store.Log)
}

func (s lastWatcher) Last(ctx context.Context, log store.Log) (store.Record, error) {
	s.before(log)
	return s.Store.Last(ctx, log)
}

// A sound store fails no backup and forgets none, though another runs meanwhile, and a log that was read is trimmed.
func TestBackupsThatOverlapAreBothHeld(t *testing.T) {
	st, overlapped := tuesdayOnNewDisks(t), new(atomic.Bool)
	busy := readWatcher{st, func(log store.Log) {
		if log.Kind == store.Version && !overlapped.Swap(true) {
			end := appendTo(t, st, log, "Wednesday")
			if err := errors.Join(st.Trim(t.Context(), log, end.Number, end), backup.Write(t.Context(), io.Discard, st, nil)); err != nil {
				t.Error(err)
			}
		}
	}}
	if err := backup.Write(t.Context(), io.Discard, busy, nil); err != nil {
		t.Fatal(err)
	}
	if held := heldBy(t, st); len(held) != 3 {
		t.Errorf("the store holds %v, and not Monday's and those two", held)
	}
}

// It cannot leave its id.
func TestABackupGoesOnIfTheStoreStopsTakingWrites(t *testing.T) {
	st, writable := tuesdayOnNewDisks(t), new(atomic.Bool)
	writable.Store(true)
	full := readWatcher{st, func(log store.Log) { writable.CompareAndSwap(log.Kind == store.Manuscript, false) }}
	if err := backup.Write(t.Context(), io.Discard, lateStore{full, writable}, nil); err != nil {
		t.Fatal(err)
	}
	if held := heldBy(t, st); len(held) != 1 {
		t.Errorf("the store claims to hold %d backups, and not just Monday's", len(held))
	}
}

// A lateStore takes no appends until it is writable.
type lateStore struct {
	store.Store
	writable *atomic.Bool
}

func (s lateStore) Append(ctx context.Context, log store.Log, after store.Pos, data []byte) (store.Pos, error) {
	if !s.writable.Load() {
		return store.Pos{}, errors.New("no room")
	}
	return s.Store.Append(ctx, log, after, data)
}

func TestOldDisksDoNotHoldABackupThatCouldNotWriteAtFirst(t *testing.T) {
	st, writable := tuesdayOnNewDisks(t), new(atomic.Bool)
	if err := backup.Write(t.Context(), io.Discard, lateStore{st.goingBack(func() { writable.Store(true) }), writable}, nil); !errors.Is(err, backup.ErrWentBack) {
		t.Errorf("the backup ended with %v", err)
	}
	if held := heldBy(t, st); len(held) != 1 {
		t.Errorf("the old disks claim to hold %d backups, and not just Monday's", len(held))
	}
}

func TestBackupsOfASoundClusterReplaceEachOther(t *testing.T) {
	d, places := deskOn(t, server.Config{})
	for range 3 {
		for _, place := range places {
			d.expect("backup "+place, "Backed up 1")
		}
	}
	for pattern := range places {
		if files := apitest.Must(filepath.Glob(pattern)); len(files) != 1 {
			t.Errorf("the backups are %v", files)
		}
	}
}

// That file is the newest copy of all the other manuscripts.
func TestABackupThatDoesNotReadBackIsNotReplacedAfterALoss(t *testing.T) {
	st, spoilt := &oldGroupStore{Store: new(store.Memory)}, new(atomic.Bool)
	cfg := server.Config{Store: spoilingStore{st, spoilt}, Partitions: 1}
	d, _ := deskOn(t, cfg)
	d.Do(200, d.Admin, "POST", "manuscripts/book/cut", "")
	d.expect("backup latest.stet --no-pins", "Backed up 1")
	d.Stop()
	st.frozen.Store(true)
	d.Start(cfg)
	d.Do(200, d.Admin, "PUT", "manuscripts/other/content", "Written on Tuesday.")
	spoilt.Store(true)
	d.expect("backup latest.stet --no-pins", "error: cannot be replayed")
	d.Stop()
	all := func(store.Log) bool { return true }
	st.rewound.Store(&all)
	d.Start(cfg)
	d.expect("backup latest.stet --no-pins", "error: cannot be replayed")
	d.expect("backup latest.stet --no-pins", "error: cannot be replayed")
	kept := apitest.Must(filepath.Glob("latest.stet.unreadable.*"))
	if len(kept) != 1 {
		t.Fatalf("%v have been set aside", kept)
	}
	d.expect("extract "+kept[0]+" other", "Tuesday")
}

func TestADownloadThatBreaksOffIsNotTakenForADamagedBackup(t *testing.T) {
	d := newDesk(t)
	key := strings.TrimSpace(operate("backup-key key"))
	d.expect("backup plain.stet", "Backed up 1")
	d.expect("backup sealed.stet --encrypt-to "+key, "Backed up 1")
	var object atomic.Pointer[[]byte]
	var promised atomic.Int64
	const noLength = -1 // the object comes in chunks, and the last is missing
	s3 := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
		size := promised.Load()
		if size != noLength {
			w.Header().Set("Content-Length", strconv.FormatInt(size, 10))
		}
		w.Write(*object.Load())
		if size == noLength {
			w.(http.Flusher).Flush()
			panic(http.ErrAbortHandler)
		}
	}))
	defer s3.Close()
	t.Setenv("AWS_ENDPOINT_URL_S3", s3.URL)
	t.Setenv("AWS_REGION", "us-east-1")
	t.Setenv("AWS_ACCESS_KEY_ID", "id")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	identifyFrom := func(sent []byte, size int) (backup.Identity, error) {
		object.Store(&sent)
		promised.Store(int64(size))
		return identify(t.Context(), "s3://books/last")
	}
	for _, file := range []string{"plain.stet", "sealed.stet"} {
		whole := apitest.Must(os.ReadFile(file))
		want := apitest.Must(identifyFrom(whole, len(whole)))
		for n := range min(len(whole), 400) {
			for _, size := range []int{len(whole), noLength} {
				got, err := identifyFrom(whole[:n], size)
				if errors.Is(err, backup.ErrDamaged) || errors.Is(err, errAnonymous) || err == nil && got.Cluster != want.Cluster {
					t.Fatalf("%s, broken off after %d bytes of %d: %+v, %v", file, n, size, got, err)
				}
			}
		}
	}
	if _, err := identifyFrom(apitest.Must(os.ReadFile("plain.stet"))[:30], 30); !errors.Is(err, backup.ErrDamaged) {
		t.Errorf("an object that does end early: %v", err)
	}
}

// A download that is framed only by closing the connection can end anywhere, and look just like a damaged backup.
func TestABackupThatIsPassedOverIsNeverPruned(t *testing.T) {
	d := newDesk(t)
	backend := s3mem.New()
	if err := backend.CreateBucket("books"); err != nil {
		t.Fatal(err)
	}
	bucket := gofakes3.New(backend).Server()
	var sent atomic.Int64
	var readBack sync.Map
	s3 := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodGet || !strings.Contains(r.URL.Path, ".backup") {
			bucket.ServeHTTP(w, r)
			return
		}
		if _, isLater := readBack.LoadOrStore(r.URL.Path, true); !isLater { // or it would not count as stored
			bucket.ServeHTTP(w, r)
			return
		}
		whole := httptest.NewRecorder()
		bucket.ServeHTTP(whole, r)
		w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
		w.Header().Set("Transfer-Encoding", "identity") // neither a length nor chunks
		w.Write(whole.Body.Next(int(sent.Load())))
	}))
	defer s3.Close()
	t.Setenv("AWS_ENDPOINT_URL_S3", s3.URL)
	t.Setenv("AWS_REGION", "us-east-1")
	t.Setenv("AWS_ACCESS_KEY_ID", "id")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	for prefix, flags := range map[string]string{"plain": "", "sealed": " --encrypt-to " + strings.TrimSpace(operate("backup-key key"))} {
		series := apitest.Must(repository.At("s3://books/" + prefix))
		backUp := func(length int64) []repository.Entry {
			sent.Store(length)
			d.expect("backup s3://books/"+prefix+" --keep 1"+flags, "Backed up 1")
			return apitest.Must(series.List(t.Context()))
		}
		backUp(0)
		for n, length := range []int64{0, 10, 30, 100} {
			if entries := backUp(length); len(entries) != n+2 {
				t.Fatalf("after a download of %d bytes, the backups are %v", length, entries)
			}
		}
		if entries := backUp(1 << 20); len(entries) != 5 {
			t.Errorf("a backup that was read whole is not pruned: %v", entries)
		}
	}
}
