package web

import (
	"bytes"
	"compress/gzip"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/fstest"
)

func TestHandler(t *testing.T) {
	var zipped bytes.Buffer
	z := gzip.NewWriter(&zipped)
	z.Write([]byte("the editor"))
	z.Close()
	unbuilt, _ := static.ReadFile("static/unbuilt.html")
	files := fstest.MapFS{"static/unbuilt.html": {Data: unbuilt}}
	check := func(path, encoding string, code int, body string) {
		t.Helper()
		r, w := httptest.NewRequest("GET", path, nil), httptest.NewRecorder()
		r.Header.Set("Accept-Encoding", encoding)
		handler(files, func() string { return "" }).ServeHTTP(w, r)
		if w.Code != code || !strings.Contains(w.Body.String(), body) || w.Header().Get("Content-Security-Policy") == "" {
			t.Errorf("%s: got %d %q, want %d %q", path, w.Code, w.Body, code, body)
		}
	}
	check("/", "gzip", 200, "make web")
	files["static/app/index.html.gz"] = &fstest.MapFile{Data: zipped.Bytes()}
	check("/", "gzip", 200, zipped.String())
	check("/", "", 200, "the editor")
	check("/../unbuilt.html", "", 404, "")
}
