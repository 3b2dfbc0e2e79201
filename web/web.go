// Package web serves the browser editor and the operator's page. The editor's source is in this directory, and
// `make web` builds it into static/app. The operator's page, in static/operator, needs no building.
package web

import (
	"compress/gzip"
	"embed"
	"encoding/binary"
	"fmt"
	"io"
	"io/fs"
	"mime"
	"net/http"
	"path"
	"strings"
)

//go:embed static
var static embed.FS

// The page holds access tokens and shows text written by others, so it may run no script but its own.
const policy = "default-src 'self'; script-src 'self' 'wasm-unsafe-eval'; style-src 'self' 'unsafe-inline'; " +
	"img-src 'self' blob:; object-src 'none'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'"

// Handler serves the operator's page at /operator/. Elsewhere it serves the editor, or a page that says how to build it
// if this binary was made without it. To sign in, the editor may also connect to the origin that provider returns.
func Handler(provider func() string) http.Handler { return handler(static, provider) }

func handler(files fs.FS, provider func() string) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodGet && r.Method != http.MethodHead {
			http.Error(w, "method not allowed", http.StatusMethodNotAllowed)
			return
		}
		name := path.Clean("/" + r.URL.Path)
		if name == "/" {
			name = "/index.html"
		}
		h := w.Header()
		h.Set("Content-Security-Policy", strings.TrimSpace(policy+"; connect-src 'self' "+provider()))
		h.Set("X-Content-Type-Options", "nosniff")
		h.Set("Referrer-Policy", "no-referrer")
		h.Set("Cache-Control", "no-cache") // the service worker is the cache
		h.Set("Vary", "Accept-Encoding")

		if name == "/operator" || path.Dir(name) == "/operator" {
			http.ServeFileFS(w, r, files, "static"+name)
			return
		}

		if name == "/signed-in.html" { // where the editor sends a writer to pass a gateway
			h.Set("Cache-Control", "no-store")
			http.ServeFileFS(w, r, files, "static"+name)
			return
		}

		// The build leaves every file gzipped.
		file, err := files.Open("static/app" + name + ".gz")
		if err != nil {
			if name == "/index.html" {
				http.ServeFileFS(w, r, files, "static/unbuilt.html")
			} else {
				http.NotFound(w, r)
			}
			return
		}
		defer file.Close()

		// On a first visit both the page and its service worker ask for every file. The tag lets the browser download
		// each once.
		tag, sizes, err := describe(file.(io.ReadSeeker))
		if err != nil {
			http.Error(w, err.Error(), http.StatusInternalServerError)
			return
		}
		h.Set("ETag", tag)
		if r.Header.Get("If-None-Match") == tag {
			w.WriteHeader(http.StatusNotModified)
			return
		}

		var body io.Reader = file
		if strings.Contains(r.Header.Get("Accept-Encoding"), "gzip") {
			h.Set("Content-Encoding", "gzip")
			h.Set("Content-Length", fmt.Sprint(sizes.packed))
		} else if body, err = gzip.NewReader(body); err != nil {
			http.Error(w, err.Error(), http.StatusInternalServerError)
			return
		} else {
			h.Set("Content-Length", fmt.Sprint(sizes.unpacked))
		}
		if kind := mime.TypeByExtension(path.Ext(name)); kind != "" {
			h.Set("Content-Type", kind)
		} else {
			h.Set("Content-Type", "application/octet-stream")
		}
		io.Copy(w, body)
	})
}

// lengths are sent with a file, or the service worker could keep one that a proxy has broken off.
type lengths struct{ packed, unpacked int64 }

// describe returns an ETag for a gzip file, which ends with its content's checksum and length.
func describe(file io.ReadSeeker) (tag string, sizes lengths, _ error) {
	var trailer [8]byte
	at, err := file.Seek(-int64(len(trailer)), io.SeekEnd)
	if err != nil {
		return "", sizes, err
	}
	if _, err := io.ReadFull(file, trailer[:]); err != nil {
		return "", sizes, err
	}
	_, err = file.Seek(0, io.SeekStart)
	return fmt.Sprintf(`W/"%x"`, trailer), lengths{at + int64(len(trailer)), int64(binary.LittleEndian.Uint32(trailer[4:]))}, err
}
