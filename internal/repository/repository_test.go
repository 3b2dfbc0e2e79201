package repository

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func writing(content string, err error) func(io.Writer) error {
	return func(w io.Writer) error {
		io.WriteString(w, content)
		return err
	}
}

// inEachKind runs a test in a directory, and on an S3 server in this process.
func inEachKind(t *testing.T, test func(t *testing.T, location string, r *Repository)) {
	backend := s3mem.New()
	backend.CreateBucket("books")
	s3 := httptest.NewServer(gofakes3.New(backend).Server())
	defer s3.Close()
	t.Setenv("AWS_ENDPOINT_URL_S3", s3.URL)
	t.Setenv("AWS_ACCESS_KEY_ID", "id")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	for kind, location := range map[string]string{"directory": t.TempDir() + "/new/", "prefix": "s3://books/nightly", "bucket": "s3://books"} {
		t.Run(kind, func(t *testing.T) { test(t, location, must(At(location))) })
	}
}

func TestTheNewestWholeBackupIsFound(t *testing.T) {
	inEachKind(t, func(t *testing.T, location string, r *Repository) {
		ctx := t.Context()
		if _, err := Resolve(ctx, location); err == nil {
			t.Error("an empty repository has a backup")
		}
		r.files.put(ctx, "stet-29990101T000000.000Z.backup", writing("made by a clock that was wrong", nil))
		newest := must(r.Add(ctx, false, writing("whole", nil)))
		if _, err := r.Add(ctx, false, writing("half", io.ErrUnexpectedEOF)); err == nil {
			t.Error("a failure was not reported")
		}
		for _, given := range []string{location, newest} {
			in := must(Open(ctx, must(Resolve(ctx, given))))
			if got := string(must(io.ReadAll(in))); got != "whole" {
				t.Errorf("%s has %q", given, got)
			}
			in.Close()
		}
	})
}

func TestRetention(t *testing.T) {
	inEachKind(t, func(t *testing.T, _ string, r *Repository) {
		ctx := t.Context()
		r.files.put(ctx, "notes.txt", writing("not a backup", nil))
		for day := 4; day <= 27; day++ { // from a Monday to a Wednesday
			date := time.Date(2027, time.January, day, 3, 0, 0, 0, time.UTC)
			r.files.put(ctx, "stet-"+date.Format(timeLayout)+".backup", writing("x", nil))
		}
		if deleted := must(r.Prune(ctx, Retention{})); len(deleted) > 0 {
			t.Errorf("with no rule, %v were deleted", deleted)
		}
		must(r.Prune(ctx, Retention{Last: 2, Weekly: 3}))
		var days []int
		for _, entry := range must(r.List(ctx)) {
			days = append(days, entry.Time.Day())
		}
		if !slices.Equal(days, []int{17, 24, 26, 27}) || !slices.Contains(must(r.files.list(ctx)), "notes.txt") {
			t.Errorf("left are %v", must(r.files.list(ctx)))
		}
	})
}

func TestAnHourlyScheduleKeepsItsHoursThroughRepeatsAndABackupThatCannotBeDeleted(t *testing.T) {
	ctx, dir := t.Context(), t.TempDir()
	r := must(At(dir))
	name := func(minute int) string {
		return "stet-" + time.Date(2027, time.January, 4, 0, minute, 0, 0, time.UTC).Format(timeLayout) + ".backup"
	}
	for _, minute := range []int{0, 60, 120, 180, 240, 241, 242, 243} {
		r.files.put(ctx, name(minute), writing("x", nil))
	}
	r.files = stuckFile{r.files, name(60)}
	deleted, err := r.Prune(ctx, Retention{Last: 3, Period: time.Hour})
	if !errors.Is(err, os.ErrPermission) || !slices.Equal(deleted, []string{name(240), name(0)}) {
		t.Errorf("%v were deleted (%v)", deleted, err)
	}
}

// stuckFile is storage from which one file cannot be removed.
type stuckFile struct {
	storage
	name string
}

func (s stuckFile) remove(ctx context.Context, name string) error {
	if name == s.name {
		return os.ErrPermission
	}
	return s.storage.remove(ctx, name)
}

func TestEncryption(t *testing.T) {
	var keyFiles, publicKeys []string
	for range 3 {
		file, public, _ := NewKey()
		path := filepath.Join(t.TempDir(), "key")
		os.WriteFile(path, []byte(file), 0o600)
		keyFiles, publicKeys = append(keyFiles, path), append(publicKeys, public)
	}
	var sealed bytes.Buffer
	if err := must(ParseRecipients(publicKeys[:2])).Encrypt(&sealed, writing("swordfish", nil)); err != nil {
		t.Fatal(err)
	}
	read := func(b []byte, keyFile string) string {
		in, err := Decrypt(bytes.NewReader(b), keyFile)
		if err == nil {
			b, err = io.ReadAll(in)
		}
		if err != nil {
			return "error: " + err.Error()
		}
		return string(b)
	}
	b := sealed.Bytes()
	for _, c := range []struct{ got, want string }{
		{read(b, keyFiles[0]), "swordfish"},
		{read(b, keyFiles[1]), "swordfish"},
		{read(b, keyFiles[2]), "error: the backup cannot be decrypted"},
		{read(b, ""), "error: the backup is encrypted"},
		{read(b[:len(b)-1], keyFiles[0]), "error"},
		{read([]byte("plain"), keyFiles[0]), "plain"},
	} {
		if !strings.HasPrefix(c.got, c.want) {
			t.Errorf("got %q, want %q", c.got, c.want)
		}
	}
	if bytes.Contains(b, []byte("swordfish")) {
		t.Error("it is not encrypted")
	}
}

func TestRetentionGoesOnAfterABackupThatIsDatedInTheFuture(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { // which starts on Saturday, 1 January 2000
		ctx, r := t.Context(), must(At(t.TempDir()))
		r.files.put(ctx, "stet-29990101T000000.000Z.backup", writing("made by a clock that was wrong", nil))
		for range 25 {
			r.Add(ctx, false, writing("half", io.ErrUnexpectedEOF))
			must(r.Add(ctx, false, writing(time.Now().UTC().Format("Jan 2"), nil)))
			must(r.Prune(ctx, Retention{Last: 2, Weekly: 3}))
			time.Sleep(24 * time.Hour)
		}
		var kept []string
		for _, entry := range must(r.List(ctx)) {
			kept = append(kept, string(must(os.ReadFile(r.Location(entry)))))
		}
		if want := []string{"Jan 16", "Jan 23", "Jan 24", "Jan 25"}; !slices.Equal(kept, want) {
			t.Errorf("it keeps %q, want %q", kept, want)
		}
		if names := must(r.files.list(ctx)); len(names) > 2*len(kept) {
			t.Errorf("it leaves %q", names)
		}
	})
}

func TestBackupsFromBeforeOneThatIsDatedInTheFutureAreDeletedInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, r := t.Context(), must(At(t.TempDir()))
		for _, day := range []string{"19991230", "19991231", "29990101"} {
			r.files.put(ctx, "stet-"+day+"T000000.000Z.backup", writing("old", nil))
		}
		for range 3 {
			must(r.Add(ctx, false, writing("new", nil)))
			must(r.Prune(ctx, Retention{Last: 3}))
			time.Sleep(24 * time.Hour)
		}
		var kept []string
		for _, entry := range must(r.List(ctx)) {
			kept = append(kept, string(must(os.ReadFile(r.Location(entry)))))
		}
		if !slices.Equal(kept, []string{"new", "new", "new"}) {
			t.Errorf("it keeps %q", kept)
		}
	})
}

type listsNothing struct{ storage }

func (listsNothing) list(context.Context) ([]string, error) { return nil, nil }

func TestABackupThatIsNotListedDoesNotCount(t *testing.T) {
	r := must(At(t.TempDir()))
	files := r.files
	r.files = listsNothing{files}
	if _, err := r.Add(t.Context(), false, writing("a backup", nil)); err == nil || !strings.Contains(err.Error(), "does not list it") {
		t.Errorf("adding it gives %v", err)
	}
	if left := must(files.list(t.Context())); len(left) > 0 {
		t.Errorf("%q stays, though nothing can prune it", left)
	}
}

// failsToList lists only an empty place.
type failsToList struct{ storage }

func (f failsToList) list(ctx context.Context) ([]string, error) {
	if names, err := f.storage.list(ctx); len(names) == 0 {
		return nil, err
	}
	return nil, errors.New("slow down")
}

func TestASoundBackupOutlastsAFailedListing(t *testing.T) {
	dir := t.TempDir()
	r := must(At(dir))
	r.files = failsToList{r.files}
	location, err := r.Add(t.Context(), false, writing("a backup", nil))
	if err == nil {
		t.Error("it counts")
	}
	if newest, err := Resolve(t.Context(), dir); newest != location {
		t.Errorf("a restore finds %q, %v", newest, err)
	}
}
