package repository

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// behindProxy returns a new bucket's location. Its requests go to what is stored in instead, if anything is.
func behindProxy(t *testing.T) (location string, instead *atomic.Pointer[func(http.ResponseWriter, *http.Request, http.Handler)]) {
	location, _ = newBucket(t, false)
	instead = new(atomic.Pointer[func(http.ResponseWriter, *http.Request, http.Handler)])
	s3 := httputil.NewSingleHostReverseProxy(must(url.Parse(os.Getenv("AWS_ENDPOINT_URL"))))
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if f := instead.Load(); f != nil {
			(*f)(w, r, s3)
		} else {
			s3.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(proxy.Close)
	t.Setenv("AWS_ENDPOINT_URL", proxy.URL)
	return location, instead
}

func TestAPlaceThatIsOutOfReachIsNotAnEmptyOne(t *testing.T) {
	inBucket, instead := behindProxy(t)
	unmounted, missing := t.TempDir(), t.TempDir()
	for location, takeAway := range map[string]func(){
		unmounted: func() { check(t, os.Rename(unmounted, unmounted+".away"), os.Mkdir(unmounted, 0o700)) },
		missing:   func() { check(t, os.RemoveAll(missing)) },
		inBucket: func() {
			instead.Store(new(func(w http.ResponseWriter, r *http.Request, _ http.Handler) { http.NotFound(w, r) }))
		},
	} {
		ctx, objects := t.Context(), must(Objects(location))
		check(t, objects.Put(ctx, "generations/1", []byte("x")))
		takeAway()
		_, getting := objects.Get(ctx, "generations/1")
		_, listing := objects.List(ctx, "generations/")
		for i, err := range []error{getting, listing, objects.Put(ctx, "generations/2", []byte("x"))} {
			if err == nil || errors.Is(err, fs.ErrNotExist) {
				t.Errorf("at %s, call %d gives %v", location, i, err)
			}
		}
	}
	if err := must(Objects(missing)).Put(t.Context(), "generations/1", nil); err == nil || len(must(os.ReadDir(unmounted))) > 0 {
		t.Error("a directory was made, or something was written under the mount point")
	}
}

func TestABackupThatDoesNotReadBackIsNotKept(t *testing.T) {
	location, instead := behindProxy(t)
	r := must(At(location))
	good := must(r.Add(t.Context(), false, writeAll([]byte("Monday"))))
	instead.Store(new(func(w http.ResponseWriter, req *http.Request, s3 http.Handler) {
		if req.Method == http.MethodGet && strings.HasSuffix(req.URL.Path, ".backup") {
			http.ServeContent(w, req, "", time.Now(), strings.NewReader("Tue"))
		} else {
			s3.ServeHTTP(w, req)
		}
	}))
	if _, err := r.Add(t.Context(), false, writeAll([]byte("Tuesday"))); err == nil || must(Resolve(t.Context(), location)) != good {
		t.Errorf("storing gives %v, and leaves %v", err, must(r.List(t.Context())))
	}
}

func TestACallFailsOnceNothingMoves(t *testing.T) {
	location, instead := behindProxy(t)
	defer func(was time.Duration) { stallAfter = was }(stallAfter)
	stallAfter = 100 * time.Millisecond
	instead.Store(new(func(w http.ResponseWriter, req *http.Request, _ http.Handler) {
		w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
		fmt.Fprint(w, "the first bytes")
		w.(http.Flusher).Flush()
		<-req.Context().Done()
	}))
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if _, err := must(Objects(location)).Get(ctx, "pack"); err == nil || ctx.Err() != nil {
		t.Errorf("a download that stalls gives %v", err)
	}
	if err := doOnFiles(ctx, 0, func() error { <-ctx.Done(); return nil }); err != errStalled {
		t.Errorf("a file system that hangs gives %v", err)
	}
}

func TestUploadsThatShareASlowLinkAreNotCutOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const uploads, size, rate = 32, 512 << 10, 256 << 10
		ctx, cancel := context.WithCancelCause(t.Context())
		defer cancel(nil)
		for range uploads {
			startWatch(ctx, cancel).moved(size)
		}
		if time.Sleep(uploads * size / rate * time.Second); ctx.Err() != nil {
			t.Error(context.Cause(ctx))
		}
	})
}

func TestAProfilesEndpointForS3ComesFirst(t *testing.T) {
	settings := "[default]\nendpoint_url = http://127.0.0.1:1\nservices = own\n[services own]\ns3 =\n  endpoint_url = http://127.0.0.1:2\n"
	check(t, os.WriteFile(isolateAWS(t), []byte(settings), 0o600))
	if got := must(dialBucket("s3://books/")).client.EndpointURL().Host; got != "127.0.0.1:2" {
		t.Errorf("the endpoint is %s", got)
	}
}

func TestAURLIsNoDirectory(t *testing.T) {
	if _, err := At("gs://books/"); err == nil {
		t.Error("it is taken for one")
	}
}

func TestNoBackupIsChosenOverOneThatWasSetAside(t *testing.T) {
	ctx, dir := t.Context(), t.TempDir()
	r := must(At(dir))
	good := must(r.Add(ctx, false, writeAll(nil)))
	check(t, r.Keep(ctx, good, ""))
	must(r.Add(ctx, false, writeAll(nil)))
	if got, err := Resolve(ctx, dir); err == nil || !strings.Contains(err.Error(), good) {
		t.Errorf("it gives %s, %v", got, err)
	}
}
