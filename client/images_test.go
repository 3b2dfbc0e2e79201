package client_test

import (
	"bytes"
	"context"
	"fmt"
	"image"
	"image/png"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/limits"
	"github.com/stetsync/stet/internal/server"
)

// distinctPicture returns an image that is like no other width's.
func distinctPicture(width int) []byte {
	var b bytes.Buffer
	png.Encode(&b, image.NewGray(image.Rect(0, 0, width, 1)))
	return b.Bytes()
}

func showPicture(src string) delta.Delta {
	return delta.Delta{{Insert: "\uFFFC", Attributes: delta.Attributes{{Type: "atom", Value: `"image"`}, {Type: "atom.src", Value: fmt.Sprintf("%q", src)}}}}
}

func (s *novelSite) hasImage(manuscript, src string) bool {
	address := s.URLs[0] + "/v1/manuscripts/" + manuscript + "/images/" + strings.TrimPrefix(src, blocks.ImagePrefix)
	request := apitest.Must(http.NewRequestWithContext(s.Ctx, "GET", address, nil))
	request.Header.Set("Authorization", "Bearer "+s.Admin)
	answer := apitest.Must(http.DefaultClient.Do(request))
	answer.Body.Close()
	return answer.StatusCode == http.StatusOK
}

// Ann adds 20 images after the backup. The cluster is lost, and she leaves the book while it is down.
func TestALeaverGivesBackItsImagesBeforeItDeletesThem(t *testing.T) {
	t.Parallel()
	s, ann := writtenNovel(t)
	monday := s.backUp()
	var sources []string
	for i := range 20 {
		sources = append(sources, apitest.Must(ann.AddImage(distinctPicture(1+i))))
		check(t, ann.Edit(showPicture(sources[i])))
	}
	check(t, ann.WaitSaved(s.Ctx))
	ann.goOffline()
	left := make(chan error, 1)
	go func() { left <- ann.Leave(s.Ctx) }()

	s.restore(monday)
	s.Do(200, s.Admin, "DELETE", "laptops/backup", "") // so that she need not wait for the next
	ann.laptop.SetOffline(false)
	check(t, <-left)
	time.Sleep(2 * time.Second) // for any upload that is under way

	missing := 0
	for _, src := range sources {
		if !s.hasImage("novel", src) {
			missing++
		}
	}
	if shown := strings.Count(s.read().Text(), "\uFFFC"); missing > 0 || shown != len(sources) {
		t.Errorf("the novel shows %d images, of which nobody has %d", shown, missing)
	}
}

// Offline, Ann copies an image from the novel into a second manuscript. Her program ends before she is online again.
func TestAnImageThatIsPastedOfflineIsSent(t *testing.T) {
	for _, restart := range []bool{false, true} { // the first is a control, which passes
		t.Run(fmt.Sprint("restart: ", restart), func(t *testing.T) {
			s, ann := writtenNovel(t)
			src := apitest.Must(ann.AddImage(distinctPicture(1)))
			check(t, ann.Edit(showPicture(src)), ann.WaitSaved(s.Ctx))
			sequel := s.Synced(ann.laptop, "sequel")
			ann.goOffline()
			check(t, sequel.Edit(showPicture(src)), sequel.WaitAcknowledged(s.Ctx))
			if restart {
				check(t, ann.laptop.Close())
				ann = s.open(ann.dir, client.Options{Token: s.token("ann", auth.Write)})
			}

			ann.sync()
			check(t, s.Synced(ann.laptop, "sequel").WaitSaved(s.Ctx))
			for end := time.Now().Add(10 * time.Second); !s.hasImage("sequel", src); time.Sleep(50 * time.Millisecond) {
				if time.Now().After(end) {
					t.Fatal("WaitSaved has succeeded, but the sequel's image never reaches the service")
				}
			}
		})
	}
}

// The service refuses two images. One is taken out of the text again, and the other was never put in it.
func TestARefusedImageWaitsUntilItIsTakenOutOfTheText(t *testing.T) {
	s := &novelSite{Site: apitest.New(t, 1).Start(server.Config{Limits: limits.Config{StoredMiB: 1}}), t: t}
	ann := s.join("ann")
	check(t, ann.Insert(0, "See "), ann.WaitSaved(s.Ctx))
	apitest.Must(ann.AddImage(append(distinctPicture(1), make([]byte, 2<<20)...))) // which uses the quota up
	check(t, ann.WaitSaved(s.Ctx))

	ann.goOffline()
	apitest.Must(ann.AddImage(distinctPicture(2)))
	check(t, ann.Edit(showPicture(apitest.Must(ann.AddImage(distinctPicture(3))))), ann.WaitAcknowledged(s.Ctx))
	ann.laptop.SetOffline(false)
	s.Eventually("both are refused", func() bool { return ann.Status().ImageError != nil && ann.Status().UnsentImages == 2 })
	check(t, ann.Delete(0, 1))
	s.Eventually("only the one that was just added waits", func() bool { return ann.Status().UnsentImages == 1 })
	if ann.WaitSaved(s.Ctx) == nil {
		t.Error("WaitSaved succeeds without an image that was added")
	}
}

// The service has let Ann go, and the novel is deleted before she has asked whether it has her image.
func TestLeaveEndsThoughTheManuscriptIsDeletedMeanwhile(t *testing.T) {
	for _, unsent := range []bool{false, true} {
		s := startNovelSite(t)
		var held atomic.Bool
		service := httputil.NewSingleHostReverseProxy(apitest.Must(url.Parse(s.URLs[0])))
		proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if held.Load() && strings.Contains(r.URL.Path, "/images") {
				w.WriteHeader(http.StatusBadGateway)
				return
			}
			service.ServeHTTP(w, r)
		}))
		t.Cleanup(proxy.Close)
		ann := s.Synced(s.Laptop(client.Options{Servers: []string{proxy.URL}}), "novel")
		check(t, ann.Edit(showPicture(apitest.Must(ann.AddImage(distinctPicture(1))))), ann.WaitSaved(s.Ctx))
		held.Store(true)
		if unsent {
			check(t, ann.Edit(showPicture(apitest.Must(ann.AddImage(distinctPicture(2))))))
		}

		ctx, cancel := context.WithTimeout(s.Ctx, syncPatience)
		defer cancel()
		left := make(chan error, 1)
		go func() { left <- ann.Leave(ctx) }()
		s.Eventually("the service lets her go", func() bool { return ann.Status().Left })
		s.Do(204, s.Admin, "DELETE", "manuscripts/novel", "")
		held.Store(false)
		if err := <-left; ctx.Err() != nil || (err != nil) != unsent {
			t.Errorf("with an unsent image: %v; Leave gives %v", unsent, err)
		} else if unsent {
			if n := ann.Status().UnsentImages; n != 1 {
				t.Errorf("%d images are unsent", n)
			}
			check(t, ann.Discard())
		}
	}
}

// Ann puts an image in the text while the service is making up its mind to refuse it.
func TestAnImageThatIsShownWhileItIsRefusedStaysUnsent(t *testing.T) {
	s := startNovelSite(t)
	uploads, refuse := make(chan struct{}), make(chan struct{})
	service := httputil.NewSingleHostReverseProxy(apitest.Must(url.Parse(s.URLs[0])))
	var asked atomic.Int32
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.Method == http.MethodPut:
			close(uploads)
			<-refuse
			w.WriteHeader(http.StatusTooManyRequests)
		case r.Method == http.MethodPost && asked.Add(1) > 1: // so that no later round mends the first
			w.WriteHeader(http.StatusBadGateway)
		default:
			service.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(proxy.Close)
	ann := s.Synced(s.Laptop(client.Options{Servers: []string{proxy.URL}}), "novel")
	check(t, ann.Insert(0, "See "), ann.WaitSaved(s.Ctx))
	src := apitest.Must(ann.AddImage(distinctPicture(1)))
	<-uploads
	check(t, ann.Edit(showPicture(src)), ann.WaitAcknowledged(s.Ctx))
	close(refuse)
	s.Eventually("the first round ends", func() bool { return asked.Load() > 1 })
	if n := ann.Status().UnsentImages; n != 1 {
		t.Errorf("%d images are unsent, though the text shows one that the service has refused", n)
	}
}
