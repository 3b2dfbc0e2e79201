//go:build linux

package e2e

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/internal/lab/rig"
)

var (
	losses   = flag.Int("losses", 3, "how many clusters are lost after a fault of their archive")
	lossSeed = flag.Int("loss-seed", 0, "the seed of the first of those")
)

// Once `stet status` has succeeded, a restore works. With no laptop's help, it has each write that was confirmed as archived.
func TestLossesAfterFaultsOfTheArchive(t *testing.T) {
	t.Parallel()
	for seed := *lossSeed; seed < *lossSeed+*losses; seed++ {
		fault := []string{"unmounted", "failing", "slow"}[seed%3]
		t.Run(fmt.Sprint(seed, " ", fault), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(uint64(seed), 0))
			pause := func(most time.Duration) { time.Sleep(time.Duration(random.Int64N(int64(most)))) }
			s := startDoomed(t, fault)
			eventually(t, "the status succeeds", func() bool {
				_, err := s.Run(patience, nil, s.through("status")...)
				return err == nil
			})
			load, stop := context.WithCancel(t.Context())
			var writers sync.WaitGroup
			defer writers.Wait()
			defer stop()
			for writer := range 4 {
				writers.Go(func() { s.keepWriting(load, writer) })
			}
			eventually(t, "some writes are archived", func() bool { return s.count.Load() >= 50 })
			s.setFault(true)
			if pause(12 * time.Second); random.IntN(3) > 0 {
				s.setFault(false)
				pause(4 * time.Second)
			}
			rig.Kill(s.Nodes()...)
			stop()
			writers.Wait()
			s.setFault(false)
			s.restoreAndCheck()
		})
	}
}

// A doomedSite has an archive with a fault that can be switched on.
type doomedSite struct {
	*twoServerSite
	archive  string
	env      []string
	setFault func(isOn bool)

	confirmed sync.Map // for a path of the API, what its answer must contain
	count     atomic.Int64
}

func startDoomed(t *testing.T, fault string) *doomedSite {
	s := &doomedSite{twoServerSite: &twoServerSite{Rig: newRig(t), t: t}}
	if fault == "unmounted" {
		s.useShare()
	} else {
		s.useBucket(fault == "slow")
	}
	s.StoreFlags = []string{"--partitions", "4", "--archive", s.archive}
	s.Stores = s.NewStore(3)
	for _, p := range s.Stores {
		p.Env = append(p.Env, s.env...)
	}
	s.Servers = append(s.Servers, s.NewServer("server", rig.List(s.Stores)))
	s.Start(s.Nodes()...)
	check(t, s.Ready(s.Nodes()...))
	s.token = strings.TrimSpace(must(s.Run(patience, nil, "token", "--secret-file", s.SecretFile(), "--subject", "ops", "--admin", "*")))
	return s
}

// useShare has a link stand for a mount point.
func (s *doomedSite) useShare() {
	s.archive = s.Path("mount/archive")
	check(s.t, os.MkdirAll(s.Path("share/archive"), 0o700), os.Mkdir(s.Path("bare"), 0o700))
	s.setFault = func(isOn bool) {
		check(s.t, os.Symlink(map[bool]string{false: "share", true: "bare"}[isOn], s.Path("next")), os.Rename(s.Path("next"), s.Path("mount")))
	}
	s.setFault(false)
}

// useBucket has a bucket that is slow; or that fails, after it has carried out every other request.
func (s *doomedSite) useBucket(isSlow bool) {
	backend := s3mem.New()
	check(s.t, backend.CreateBucket("books"))
	bucket := gofakes3.New(backend).Server()
	var isFaulty atomic.Bool
	var requests atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch n := requests.Add(1); {
		case !isFaulty.Load():
			bucket.ServeHTTP(w, r)
		case isSlow:
			bucket.ServeHTTP(w, r)
			time.Sleep(time.Duration(n%8) * 200 * time.Millisecond)
		default:
			if n%2 == 0 {
				bucket.ServeHTTP(httptest.NewRecorder(), r)
			}
			w.WriteHeader(http.StatusServiceUnavailable)
		}
	}))
	s.t.Cleanup(server.Close)
	s.archive, s.setFault = "s3://books/archive", isFaulty.Store
	s.env = []string{"AWS_ENDPOINT_URL=" + server.URL, "AWS_ENDPOINT_URL_S3=" + server.URL, "AWS_REGION=us-east-1", "AWS_ACCESS_KEY_ID=dummy", "AWS_SECRET_ACCESS_KEY=dummy"}
}

// keepWriting gives one book after another a text, a version and an image, and deletes every third.
func (s *doomedSite) keepWriting(ctx context.Context, writer int) {
	for n := 0; ctx.Err() == nil; n++ {
		name := fmt.Sprintf("book-%d-%d", writer, n)
		book, image := manuscriptPath(name), "GIF89a"+name
		write := func(method, path, body, want string) {
			if s.isArchived(ctx, method, path, body) {
				s.confirmed.Store(strings.TrimSuffix(path, "?force=true"), want)
				s.count.Add(1)
			}
		}
		if write("PUT", book+"/content?force=true", name, name); n%3 == 2 && writer > 1 {
			s.confirmed.Delete(book + "/content")
			write("DELETE", book, "", "there is no manuscript")
			continue
		}
		write("POST", book+"/versions", `{"name":"Proofs"}`, "Proofs")
		write("PUT", book+"/images/"+strings.TrimPrefix(blocks.ImageSource([]byte(image)), blocks.ImagePrefix), image, image)
		time.Sleep(100 * time.Millisecond)
	}
}

func (s *doomedSite) isArchived(ctx context.Context, method, path, body string) bool {
	r := must(http.NewRequestWithContext(ctx, method, "http://"+s.Servers[0].HTTP+path, strings.NewReader(body)))
	r.Header.Set("Authorization", "Bearer "+s.token)
	response, err := http.DefaultClient.Do(r)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	return response.StatusCode/100 == 2 && response.Header.Get("Stet-Archived") != "false"
}

func (s *doomedSite) restoreAndCheck() {
	for _, p := range s.Stores {
		check(s.t, p.SwapDisk(""))
	}
	s.Start(s.Stores...)
	if said, err := s.Run(patience, s.env, s.Direct(rig.List(s.Stores), "restore", s.archive, "--take-over")...); err != nil {
		s.t.Fatalf("%v: %s", err, said)
	}
	s.Start(s.Servers...)
	check(s.t, s.Ready(s.Servers...))
	for path, want := range s.confirmed.Range {
		var got siteAnswer
		eventually(s.t, "the server answers", func() bool {
			got = s.call(0, "GET", path.(string), "")
			return got.status == http.StatusOK || got.status == http.StatusNotFound
		})
		if !strings.Contains(got.body, want.(string)) {
			s.t.Errorf("%s gives %d %s, and not %s", path, got.status, got.body, want)
		}
	}
	s.t.Log(s.count.Load(), "writes were confirmed as archived")
}
