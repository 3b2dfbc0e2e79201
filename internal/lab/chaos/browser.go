//go:build linux

package chaos

import (
	"cmp"
	_ "embed"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"

	"github.com/go-json-experiment/json"

	"github.com/stetsync/stet/internal/lab/script"
	"github.com/stetsync/stet/internal/protocol"
)

//go:embed browser.html
var browserPage string

// A browser is Chromium, with a profile on disk and one tab of the JavaScript package. The package tells no stamps, so
// its edits are recorded as they pass its gate. The tab reports each word that it has had acknowledged, so one that
// never passes the gate is missed too.
type browser struct {
	name        string
	manuscripts []string
	record      recorder

	mu       sync.Mutex
	order    string          // keepEditing; or else, once all is saved, report with that word
	reported map[string]bool // the manuscripts that have obeyed it
}

const (
	keepEditing = "edit"
	paused      = "paused"
)

// serve adds the page to a gate, and returns the browser's process, not yet started. The package is in web/lib.
func (b *browser) serve(c *cluster, g *gate, web, token string) (*node, error) {
	b.order, b.reported = paused, map[string]bool{}
	g.Handle("/lib/", http.StripPrefix("/lib/", http.FileServer(http.Dir(filepath.Join(web, "lib")))))
	g.HandleFunc("/{$}", func(w http.ResponseWriter, _ *http.Request) { io.WriteString(w, browserPage) })
	g.HandleFunc("/job", func(w http.ResponseWriter, _ *http.Request) {
		json.MarshalWrite(w, map[string]any{"Name": b.name, "Token": token, "Manuscripts": b.manuscripts})
	})
	g.HandleFunc("/order", func(w http.ResponseWriter, _ *http.Request) {
		b.mu.Lock()
		defer b.mu.Unlock()
		json.MarshalWrite(w, b.order)
	})
	g.HandleFunc("/report", func(w http.ResponseWriter, r *http.Request) {
		if e := (event{By: b.name}); json.UnmarshalRead(r.Body, &e) == nil { // or it was killed while it spoke
			b.note(e)
		}
		io.WriteString(w, "null")
	})

	chromium := os.Getenv("CHROMIUM")
	for _, name := range []string{"chromium", "chromium-browser", "google-chrome"} {
		path, _ := exec.LookPath(name)
		chromium = cmp.Or(chromium, path)
	}
	if chromium == "" {
		return nil, errors.New("install Chromium, or set CHROMIUM to its path")
	}
	command := append([]string{chromium}, strings.Fields(`--headless --disable-gpu --no-first-run --no-proxy-server
		--disable-background-networking --disable-component-update --disable-dev-shm-usage --remote-debugging-port=0`)...)
	if os.Getuid() == 0 {
		command = append(command, "--no-sandbox") // it will not start as root otherwise
	}
	command = append(command, "--user-data-dir="+c.Path(b.name), "http://"+g.address+"/")
	return &node{Name: b.name, Command: command, Env: []string{"TMPDIR=" + c.Dir}, Family: true}, nil
}

func (b *browser) note(e event) {
	if e.Is != paused {
		b.record.add(e)
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if e.Is == b.order {
		b.reported[e.Doc] = true
	}
}

// sent records the edits in a message from the browser.
func (b *browser) sent(manuscript string, message []byte) {
	push, err := protocol.DecodePush(message)
	for i := 0; err == nil && i < len(push.Entry.Edits); i++ {
		line := script.EditLine(manuscript, b.name, &push.Entry.Edits[i])
		b.record.add(event{Doc: manuscript, By: b.name, Is: pushed, Edit: &line})
	}
}

// tell gives an order, and waits until the tab has obeyed it in all its manuscripts.
func (b *browser) tell(c *cluster, order string) error {
	b.mu.Lock()
	if b.order != order {
		b.order = order
		clear(b.reported)
	}
	b.mu.Unlock()
	return eventually(c.ctx, func() error {
		b.mu.Lock()
		defer b.mu.Unlock()
		if order != keepEditing && len(b.reported) < len(b.manuscripts) {
			return fmt.Errorf("%s has saved only %v", b.name, b.reported)
		}
		return nil
	})
}
