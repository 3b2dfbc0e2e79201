package main

import (
	"bytes"
	"context"
	"encoding/base64"
	"image"
	"image/png"
	"io"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"
	"github.com/spf13/cobra"

	"github.com/stetsync/stet/internal/api"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/repository"
	"github.com/stetsync/stet/internal/server"
)

func TestScheduledEncryptedBackupsToS3(t *testing.T) {
	backend := s3mem.New()
	backend.CreateBucket("books")
	s3 := httptest.NewServer(gofakes3.New(backend).Server())
	defer s3.Close()
	t.Setenv("AWS_ENDPOINT_URL_S3", s3.URL)
	t.Setenv("AWS_ACCESS_KEY_ID", "id")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	t.Chdir(t.TempDir())
	const location = "s3://books/nightly"

	s := apitest.New(t, 1).Start(server.Config{})
	var picture bytes.Buffer
	png.Encode(&picture, image.NewGray(image.Rect(0, 0, 3, 3)))
	embedded := "data:image/png;base64," + base64.StdEncoding.EncodeToString(picture.Bytes())
	s.Do(200, s.Admin, "PUT", "manuscripts/novel/content?format=html", `<p>A map: <img src="`+embedded+`"></p>`)

	ctx, stop := context.WithCancel(s.Ctx)
	cmd := &cobra.Command{}
	cmd.SetContext(ctx)
	cmd.SetOut(io.Discard)
	options := backupOptions{every: 50 * time.Millisecond, keep: repository.Retention{Last: 2}, publicKeys: strings.Fields(operate("backup-key key"))}
	ended := make(chan error)
	go func() {
		ended <- options.run(&remote{Command: cmd, server: s.URLs[0], token: s.Admin}, []string{location})
	}()
	seen := map[string]bool{}
	s.Eventually("there have been five backups", func() bool {
		entries := apitest.Must(apitest.Must(repository.At(location)).List(s.Ctx))
		for _, entry := range entries {
			seen[entry.Name] = true
		}
		if len(entries) > 3 { // the oldest goes only once the newest is there
			t.Fatalf("the bucket has %v", entries)
		}
		return len(seen) >= 5
	})
	stop()
	if err := <-ended; err != nil {
		t.Fatal(err)
	}

	if apitest.JSON[api.Recovery](s.Do(200, s.Admin, "GET", "recovery", "")).NewestBackup.IsZero() {
		t.Error("no backup was confirmed")
	}
	if got := operate("extract " + location + " novel --format html --key-file key"); !strings.Contains(got, embedded) {
		t.Errorf("the manuscript reads %s", got)
	}
	if got := operate("restore " + location + " --no-revocations --data new --key-file key"); !strings.HasPrefix(got, "Restored 1") {
		t.Error(got)
	}
}
