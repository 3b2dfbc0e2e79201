package client_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"testing"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/server"
)

// Go reads the proxy's address from the environment only once, so this runs again in a process of its own.
func TestALaptopSyncsTextAndImagesThroughAProxy(t *testing.T) {
	if os.Getenv("STET_ALONE") == "" {
		t.Parallel()
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), "STET_ALONE=1", "NO_PROXY=", "no_proxy=")
		if said, err := child.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, said)
		}
		return
	}
	proxy := httptest.NewUnstartedServer(nil)
	t.Setenv("HTTP_PROXY", "http://"+proxy.Listener.Addr().String())
	s := apitest.New(t, 1).Start(server.Config{})
	proxy.Config.Handler = proxyTo(apitest.Must(url.Parse(s.URLs[0])))
	proxy.Start()
	defer proxy.Close()

	// Only the proxy knows this name, and the laptop can reach nothing else.
	laptop := apitest.Must(client.Open(t.TempDir(), client.Options{
		Servers: []string{"http://stet.invalid"}, Token: s.Admin,
		Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
			if address != proxy.Listener.Addr().String() {
				return nil, fmt.Errorf("%s cannot be reached", address)
			}
			return new(net.Dialer).DialContext(ctx, network, address)
		},
	}))
	defer laptop.Close()
	novel := s.Synced(laptop, "novel")
	src := apitest.Must(novel.AddImage(distinctPicture(1)))
	check(t, novel.Edit(showPicture(src)))
	check(t, novel.WaitSaved(s.Ctx))
	s.Eventually("the image is saved", func() bool { return (&novelSite{Site: s}).hasImage("novel", src) })
}

// proxyTo is an HTTP proxy that sends every request and tunnel to one server.
func proxyTo(target *url.URL) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodConnect {
			httputil.NewSingleHostReverseProxy(target).ServeHTTP(w, r)
			return
		}
		far := apitest.Must(net.Dial("tcp", target.Host))
		defer far.Close()
		near, _, err := http.NewResponseController(w).Hijack()
		if err != nil {
			return
		}
		defer near.Close()
		io.WriteString(near, "HTTP/1.1 200 OK\r\n\r\n")
		go io.Copy(near, far)
		io.Copy(far, near)
	}
}
