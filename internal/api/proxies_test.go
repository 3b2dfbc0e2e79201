package api_test

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"path"
	"strings"
	"testing"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/apicall"
	"github.com/stetsync/stet/internal/protocol"
)

// decodingProxy passes paths on decoded and cleaned, as nginx does if its proxy_pass has a path.
func decodingProxy(t *testing.T, s *apitest.Site) string {
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		r.URL.Path, r.URL.RawPath = path.Clean(r.URL.Path), ""
		if r.URL.Path != "/v1/sync" { // which needs the site's own listener
			s.Handler(0).ServeHTTP(w, r)
		}
	}))
	t.Cleanup(proxy.Close)
	return proxy.URL
}

func statusOf(req *http.Request) int {
	resp := apitest.Must(apicall.Do(http.DefaultClient, req))
	resp.Body.Close()
	return resp.StatusCode
}

func TestAProxyThatDecodesPathsChangesNoCall(t *testing.T) {
	s := startWithAVersion(t, "The whole book.")
	proxy := decodingProxy(t, s)
	deletion := func(name string) *http.Request {
		return apitest.Must(apicall.NewRequest(s.Ctx, "DELETE", proxy+"/v1/", "manuscripts/"+protocol.NameInPath(name), s.Admin, nil))
	}
	for name, want := range map[string]int{"book/versions": 204, "book/versions/1": 204, "x/../book": 400, "book/": 400} {
		chapter := "manuscripts/" + protocol.NameInPath(name)
		s.Do(201, s.Admin, "PUT", chapter, "")
		if got := statusOf(deletion(name)); got != want {
			t.Errorf("deleting %q gets %d, not %d", name, got, want)
		}
		s.Do(map[int]int{204: 404, 400: 200}[want], s.Admin, "GET", chapter, "")
	}

	s.Do(200, s.Admin, "PUT", "manuscripts/book%2Fversions%2F1/content", "A chapter.")
	file, err := s.Laptop(client.Options{Servers: []string{proxy}}).Fetch(s.Ctx, "book/versions/1", "text", "")
	if err != nil || string(file.Data) != "\nA chapter." {
		t.Errorf("the chapter reads %q (%v)", file.Data, err)
	}
	bare := deletion("book/versions/1")
	if bare.Header.Del(apicall.PathHeader); statusOf(bare) != 409 {
		t.Error("a deletion that may mean either was not refused")
	}
	s.Do(409, s.Admin, "GET", "manuscripts/book/versions/1/content", "")
	if list := s.Do(200, s.Admin, "GET", "manuscripts/book/versions", ""); !strings.Contains(list, "First") {
		t.Fatalf("the book's versions are %s", list)
	}

	meant := apitest.Must(apicall.NewRequest(s.Ctx, "DELETE", proxy+"/v1/", "manuscripts/book/versions/1", s.Admin, nil))
	if got := statusOf(meant); got != 204 {
		t.Errorf("erasing the version gets %d", got)
	}
	s.Do(200, s.Admin, "GET", "manuscripts/book%2Fversions%2F1", "")
}

// checkBareDeletion deletes the chapter book/versions through a proxy that decodes paths, as a program that sends no header for that does.
func checkBareDeletion(t *testing.T, s *apitest.Site) {
	req := apitest.Must(apicall.NewRequest(s.Ctx, "DELETE", decodingProxy(t, s)+"/v1/", "manuscripts/book%2Fversions", s.Admin, nil))
	req.Header.Del(apicall.PathHeader)
	if status := statusOf(req); !strings.Contains(s.Do(200, s.Admin, "GET", "manuscripts/book/versions", ""), "First") {
		t.Errorf("it gets %d, and has erased the book's versions", status)
	}
}

func TestDeletingAChapterAgainErasesNoVersions(t *testing.T) {
	s := startWithAVersion(t, "The whole book.")
	s.Do(201, s.Admin, "PUT", "manuscripts/book%2Fversions", "")
	s.Do(204, s.Admin, "DELETE", "manuscripts/book%2Fversions", "")
	checkBareDeletion(t, s)
}

func TestDeletingAChapterThatNeverExistedErasesNoVersions(t *testing.T) {
	s := startWithAVersion(t, "The whole book.")
	checkBareDeletion(t, s)
	for _, chapter := range []string{"book%2Fversions%2F1", "book%2Fanchors", "book%2Frecovery"} {
		req := apitest.Must(apicall.NewRequest(s.Ctx, "DELETE", decodingProxy(t, s)+"/v1/", "manuscripts/"+chapter, s.Admin, nil))
		if req.Header.Del(apicall.PathHeader); statusOf(req) != 409 {
			t.Errorf("deleting %s is taken for a call on the book", chapter)
		}
	}
	s.Do(200, s.Admin, "GET", "manuscripts/book/versions/1/content", "")
}

func TestACarelessPathInTheHeaderChangesNoCall(t *testing.T) {
	s := start(t, 1)
	const book, chapter = "manuscripts/my%20caf%C3%A9", "manuscripts/my%20caf%C3%A9%2Fversions"
	s.Do(200, s.Admin, "PUT", book+"/content", "The whole book.")
	s.Do(201, s.Admin, "POST", book+"/versions", `{"name":"First"}`)
	for _, c := range []struct {
		address, header string
		want            int
	}{
		{s.URLs[0], "manuscripts/my café%2Fversions", 204},
		{decodingProxy(t, s), "manuscripts/my café%2fversions", 204},
		{s.URLs[0], "manuscripts/my%20caf%C3%A9/versions", 400},
		{s.URLs[0], "manuscripts/my%20caf%C3%A9%2Fversions%", 400},
	} {
		s.Do(201, s.Admin, "PUT", chapter, "")
		req := apitest.Must(apicall.NewRequest(s.Ctx, "DELETE", c.address+"/v1/", chapter, s.Admin, nil))
		req.Header.Set(apicall.PathHeader, c.header)
		if got := statusOf(req); got != c.want || !strings.Contains(s.Do(200, s.Admin, "GET", book+"/versions", ""), "First") {
			t.Fatalf("with %q it gets %d, or has erased the book's versions", c.header, got)
		}
		s.Do(map[int]int{204: 404, 400: 204}[c.want], s.Admin, map[int]string{204: "GET", 400: "DELETE"}[c.want], chapter, "")
	}

	// So may the address itself be careless.
	s.Do(201, s.Admin, "PUT", chapter, "")
	req, w := httptest.NewRequest("DELETE", "/v1/manuscripts/my%20café%2Fversions", nil), httptest.NewRecorder()
	req.Header.Set("Authorization", "Bearer "+s.Admin)
	if s.Handler(0).ServeHTTP(w, req); w.Code != 204 {
		t.Errorf("with a raw letter it gets %d: %s", w.Code, w.Body)
	}
	s.Do(404, s.Admin, "GET", chapter, "")
}

func TestAGatewaysAnswerIsNotTakenForTheServices(t *testing.T) {
	s := startWith(t, "The old man.")
	for status, want := range map[int]int{200: 502, 204: 502, 302: 502, 304: 502, 404: 502, 413: 413, 503: 503} {
		gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Location", s.URLs[0]+r.URL.RequestURI())
			w.WriteHeader(status)
			io.WriteString(w, "{}")
		}))
		defer gateway.Close()
		l := s.Laptop(client.Options{Servers: []string{gateway.URL}})
		_, fetching := l.Fetch(s.Ctx, "book", "text", "")
		_, importing := l.Import(s.Ctx, "book", client.File{Format: "markdown", Data: []byte("The sea."), Version: "*"}, client.ImportOptions{})
		for _, err := range []error{fetching, importing} {
			if refusal, ok := errors.AsType[*client.FileError](err); !ok || refusal.Status != want || refusal.Code != "not_stet" {
				t.Errorf("a gateway's %d gives %v", status, err)
			}
		}
	}
}

// Without a length, an answer in HTTP/1.0 ends wherever its connection does.
func TestEveryFileSaysHowLongItIs(t *testing.T) {
	s := startWithAVersion(t, strings.Repeat("The old man and the sea. ", 2000))
	for _, file := range []string{"content", "content?format=docx&with_version=true", "versions/1/content", "versions/1/changes", "versions"} {
		conn := apitest.Must(net.Dial("tcp", strings.TrimPrefix(s.URLs[0], "http://")))
		defer conn.Close()
		fmt.Fprintf(conn, "GET /v1/manuscripts/book/%s HTTP/1.0\r\nAuthorization: Bearer %s\r\n\r\n", file, s.Admin)
		resp := apitest.Must(http.ReadResponse(bufio.NewReader(conn), nil))
		if body := apitest.Must(io.ReadAll(resp.Body)); resp.StatusCode != 200 || resp.ContentLength != int64(len(body)) {
			t.Errorf("%s: %s, with %d bytes and the length %d", file, resp.Status, len(body), resp.ContentLength)
		}
	}
}

func TestNoPartOfARequestIsIgnored(t *testing.T) {
	s := startWithAVersion(t, "The old man.")
	for _, c := range [][3]string{
		{"GET", content + "text&when=2020-01-01T00:00:00Z"},
		{"GET", content + "text&format=html"},
		{"GET", "manuscripts?q=sea"},
		{"GET", "manuscripts?prefix=100%"},
		{"GET", "manuscripts?prefix=a;b"},
		{"GET", "manuscripts/book/versions/1/content?with_version=true"},
		{"DELETE", "manuscripts/book?dry_run=true"},
		{"DELETE", "manuscripts/book/versions?id=2"},
		{"DELETE", "manuscripts/book/versions", `{"ids": [2]}`},
		{"PUT", "manuscripts/other", "Its first words."},
	} {
		s.Do(400, s.Admin, c[0], c[1], c[2])
	}
	for method, condition := range map[string]string{"DELETE manuscripts/book": "If-Match", "PUT " + content + "text&force=true": "If-None-Match"} {
		method, path, _ := strings.Cut(method, " ")
		req := apitest.Must(apicall.NewRequest(s.Ctx, method, s.URLs[0]+"/v1/", path, s.Admin, nil))
		if req.Header.Set(condition, `"old"`); statusOf(req) != 400 {
			t.Errorf("%s ignores %s", method, condition)
		}
	}
	s.Do(201, s.Admin, "PUT", "manuscripts/other", "{}")
	s.Do(200, s.Admin, "GET", content+"text&force=true&suggest=true", "")
	if text := s.Do(200, s.Admin, "GET", "manuscripts/book/versions/1/content?format=text&format=text", ""); text != "\nThe old man." {
		t.Errorf("the version reads %q", text)
	}
}
