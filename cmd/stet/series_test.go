package main

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/spf13/cobra"

	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/backup"
	"github.com/stetsync/stet/internal/backup/repository"
	"github.com/stetsync/stet/internal/server"
	"github.com/stetsync/stet/internal/store"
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
	if got := operate("restore nightly/ --data new"); strings.HasPrefix(got, "Restored 0") {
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
	got := operate("restore nightly/ --data new")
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

// The backup has the only copy of a version, which no laptop can bring back.
func TestAClusterThatHasLostDataDoesNotDeleteTheBackupThatHasIt(t *testing.T) {
	for name, lose := range map[string]func(d desk, st store.Store, monday []byte){
		"a loss that spares the settings": func(d desk, st store.Store, _ []byte) {
			if err := server.ReportLoss(d.Ctx, st, 7, time.Now()); err != nil {
				d.t.Fatal(err)
			}
			d.Do(200, d.Admin, "DELETE", "recovery", "")
		},
		"old disks that nobody has noticed": func(d desk, st store.Store, monday []byte) {
			apitest.Must(st.Append(d.Ctx, server.BackupsLog, apitest.Must(st.Last(d.Ctx, server.BackupsLog)).Pos, monday))
		},
	} {
		t.Run(name, func(t *testing.T) {
			for pattern, place := range map[string]string{"plain/*.backup": "plain/ --keep 1", "file.stet*": "file.stet", "sealed/*.age": "sealed/ --keep 1"} {
				st := new(store.Memory)
				d := desk{Site: apitest.New(t, 1).Start(server.Config{Store: st, Partitions: 1}), t: t}
				t.Chdir(t.TempDir())
				t.Setenv("STET_SERVER", d.URLs[0])
				t.Setenv("STET_TOKEN", d.Admin)
				if strings.HasPrefix(place, "sealed") {
					place += " --encrypt-to " + strings.TrimSpace(operate("backup-key key"))
				}
				d.expect("backup "+place, "Backed up")
				tuesday := apitest.Must(os.ReadFile(apitest.Must(filepath.Glob(pattern))[0]))

				lose(d, st, []byte(`{"newest":{"id":"MONDAY","time":"2020-01-06T00:00:00Z"}}`))
				d.expect("backup "+place, "Backed up")
				d.expect("backup "+place, "Backed up")
				files := apitest.Must(filepath.Glob(pattern))
				if len(files) != 2 || !slices.ContainsFunc(files, func(file string) bool { return bytes.Equal(apitest.Must(os.ReadFile(file)), tuesday) }) {
					t.Errorf("want the backup from before the loss and the newest, and there are %v", files)
				}
			}
		})
	}
}
