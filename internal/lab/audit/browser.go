//go:build linux

package audit

// Browsers: Chromium with a profile on disk, whose tabs run page/tab.js and report to a web server of their own.

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"log"
	"maps"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gorilla/websocket"
	"github.com/stetsync/stet/internal/lab/rig"
)

const (
	firstTabRun    = 1000
	firstTabLetter = 0xF0000 // above those of the first 121 runs of Go laptops
)

// A tab writes in one manuscript. One with none runs page/probes.js.
type tab struct {
	Doc            string
	Editor         bool
	id             string
	opened, alarms atomic.Int32
}

type browser struct {
	*browsers
	*process
	origin, devtools string
	tabs             []*tab
	engine           atomic.Int32 // the tab whose worker wrote last
	failing          atomic.Bool  // its disk
}

type browsers struct {
	*auditor
	all                       []*browser
	files                     map[string][]byte
	comeBack                  func()
	tabRuns, lettered, orders atomic.Int32
	order                     atomic.Pointer[tabOrder]
}

// A tabOrder ends the typing. With Texts, each tab waits until it shows its own, or too long, and reads for the last time.
type tabOrder struct {
	N     int
	Texts map[string]string
}

func (bs *browsers) prepare(web string) {
	bundle := exec.Command(must(filepath.Abs(web+"/node_modules/.bin/esbuild")), must(filepath.Abs("internal/lab/audit/page/tab.js")),
		"--bundle", "--format=esm", "--alias:@stetsync/stet=./lib/browser.js", "--alias:@stetsync/stet/tiptap=./lib/tiptap.js")
	bundle.Dir, bundle.Stderr, bundle.Env = web, os.Stderr, append(os.Environ(), "NODE_PATH=node_modules")
	bs.files = map[string][]byte{
		"tab.html":  []byte(`<meta charset=utf-8><body><script type=module src=tab.js></script>`),
		"tab.js":    must(bundle.Output()),
		"worker.js": append(must(os.ReadFile("internal/lab/audit/page/disk.js")), must(os.ReadFile(web+"/lib/worker.js"))...),
		"stet.wasm": must(os.ReadFile(web + "/lib/stet.wasm")),
	}
	bs.order.Store(&tabOrder{})
}

func (bs *browsers) add(name, token string, tabs ...*tab) *browser {
	l := must(net.Listen("tcp", "127.0.0.1:0"))
	b := &browser{browsers: bs, process: &process{Name: name, Family: true}, origin: "http://" + l.Addr().String(), tabs: tabs}
	bs.all = append(bs.all, b)
	var servers []string
	for _, s := range bs.Servers {
		servers = append(servers, s.HTTP)
	}
	url, mux := "http://"+bs.tap(name, servers...), http.NewServeMux()
	for path, content := range bs.files {
		mux.HandleFunc("/"+path, func(w http.ResponseWriter, r *http.Request) {
			http.ServeContent(w, r, path, time.Unix(1, 0), bytes.NewReader(content))
		})
	}
	answer := func(path string, f func(r *http.Request, tab int) any) {
		mux.HandleFunc(path, func(w http.ResponseWriter, r *http.Request) {
			tab, _ := strconv.Atoi(r.URL.Query().Get("tab"))
			json.NewEncoder(w).Encode(f(r, tab))
		})
	}
	var slots sync.Map // by run
	answer("/job", func(_ *http.Request, i int) any {
		run := firstTabRun + int(bs.tabRuns.Add(1))
		slots.Store(run, tabs[i])
		bs.rec.add(Event{What: "start", Run: run, Browser: name, Text: fmt.Sprint("tab ", i)})
		return map[string]any{"Run": run, "Seed": bs.seed, "Name": name, "URL": url, "Token": token,
			"Doc": tabs[i].Doc, "Editor": tabs[i].Editor, "Moves": !still(tabs[i].Doc), "First": tabs[i].opened.Load() == 0}
	})
	answer("/say", func(r *http.Request, _ int) any {
		if e := (Event{Browser: name}); json.NewDecoder(r.Body).Decode(&e) == nil { // or it was killed in mid-sentence
			bs.rec.add(e)
			if t, _ := slots.Load(e.Run); e.What == "opened" {
				t.(*tab).opened.Add(1)
			} else if e.Got == "alarm" {
				t.(*tab).alarms.Add(1)
			}
		}
		return nil
	})
	answer("/letters", func(*http.Request, int) any {
		letters := make([]rune, 100)
		for i, first := 0, firstTabLetter+bs.lettered.Add(100); i < 100; i++ {
			letters[i] = first + rune(i)
		}
		return string(letters)
	})
	answer("/order", func(*http.Request, int) any { return bs.order.Load() })
	answer("/disk", func(r *http.Request, tab int) any {
		b.engine.Store(int32(tab))
		bs.rec.add(Event{What: "write", Browser: name, Got: r.URL.Query().Get("durability")})
		return b.failing.Load()
	})
	for path, f := range map[string]func(args []string) string{ // for the probes
		"/token": func(a []string) string { return bs.token(a[0], a[1:]...) },
		"/api":   func(a []string) string { return string(bs.api(a[0], a[1], a[2])) },
		"/tap": func(a []string) string {
			bs.intercept.Store(a[0], func([]byte) bool { return false }) // which keeps it out of the record
			return "http://" + bs.tap(a[0], servers...)
		},
		"/offline": func(a []string) string {
			if heal := bs.Isolate(a[0], offline); a[1] == "false" {
				heal()
			}
			return ""
		},
	} {
		answer(path, func(r *http.Request, _ int) any {
			var args []string
			sure(json.NewDecoder(r.Body).Decode(&args))
			return f(args)
		})
	}
	go http.Serve(l, mux)
	return b
}

func (b *browser) boot() {
	chromium, profile := os.Getenv("CHROMIUM"), b.Path(b.Name)
	for _, name := range []string{"chromium", "chromium-browser", "google-chrome"} {
		path, _ := exec.LookPath(name)
		chromium = cmp.Or(chromium, path)
	}
	flags := strings.Fields(`--headless --disable-gpu --no-first-run --disable-background-networking --disable-component-update
		--disable-dev-shm-usage --disable-background-timer-throttling --disable-renderer-backgrounding --no-proxy-server
		--remote-debugging-port=0`)
	if os.Getuid() == 0 {
		flags = append(flags, "--no-sandbox") // it will not start as root otherwise
	}
	os.Remove(profile + "/DevToolsActivePort")
	b.Command = slices.Concat([]string{chromium}, flags, []string{"--user-data-dir=" + profile, "about:blank"})
	b.process.Env = []string{"TMPDIR=" + b.auditor.Dir} // a killed browser leaves files there
	b.Start(b.process)
	b.expect(b.Name+" to start", func() bool {
		file, _ := os.ReadFile(profile + "/DevToolsActivePort")
		port, _, whole := strings.Cut(string(file), "\n")
		b.devtools = "127.0.0.1:" + port
		return whole
	})
	b.load(b.open, b.tabs...)
}

func (b *browser) kill() { rig.Kill(b.process) }

// load does something to tabs, and waits until they have their manuscripts open again.
func (b *browser) load(how func(*tab), tabs ...*tab) {
	var loading sync.WaitGroup
	for _, t := range tabs {
		before := t.opened.Load()
		how(t)
		loading.Go(func() {
			b.expect(b.Name+" to open "+t.Doc, func() bool { return t.Doc == "" || t.opened.Load() > before })
		})
	}
	loading.Wait()
}

func (b *browser) open(t *tab) {
	_, answer := call("PUT", b.devtools, fmt.Sprint("/json/new?", b.origin, "/tab.html?tab=", slices.Index(b.tabs, t)), "", "")
	sure(json.Unmarshal(answer, &struct{ ID *string }{&t.id}))
}

func (b *browser) close(t *tab) { call("GET", b.devtools, "/json/close/"+t.id, "", "") }

// send gives a tab a command of the DevTools protocol, and waits for the first word back.
func (b *browser) send(t *tab, method string) {
	c, _, err := websocket.DefaultDialer.Dial("ws://"+b.devtools+"/devtools/page/"+t.id, nil)
	sure(err)
	defer c.Close()
	sure(c.WriteJSON(map[string]any{"id": 1, "method": method}))
	c.SetReadDeadline(time.Now().Add(5 * time.Second))
	c.ReadMessage()
}

// trouble gives a browser each of its faults in turn, until it is told to stop. One that is away has no link to lose.
func (t troublemaker) trouble(b *browser, away bool, done func() bool) {
	engine, any := func() *tab { return b.tabs[b.engine.Load()] }, func() *tab { return b.tabs[t.IntN(len(b.tabs))] }
	reload := func(tab *tab) { b.send(tab, "Page.reload") }
	restart := func() { b.kill(); t.linger(); b.boot() }
	failing := func(meanwhile func()) {
		for _, tab := range b.tabs {
			tab.alarms.Store(0)
		}
		b.failing.Store(true)
		from := now()
		t.linger()
		t.expect("every tab of "+b.Name+" to say that the disk fails", func() bool {
			return !slices.ContainsFunc(b.tabs, func(tab *tab) bool { return tab.alarms.Load() == 0 })
		})
		meanwhile()
		t.rec.add(Event{What: "failing", Browser: b.Name, T: from, Until: now()})
		b.failing.Store(false)
	}
	faults := map[string]func(){
		"reload a tab":            func() { b.load(reload, any()) },
		"reload the engine's tab": func() { b.load(reload, engine()) },
		"close the engine's tab":  func() { b.load(func(tab *tab) { b.close(tab); t.linger(); b.open(tab) }, engine()) },
		"crash the engine's tab": func() {
			b.load(func(tab *tab) { b.send(tab, "Page.crash"); t.linger(); b.close(tab); b.open(tab) }, engine())
		},
		"kill":          restart,
		"pause":         func() { rig.Pause(b.process); t.linger(); rig.Resume(b.process) },
		"fail the disk": func() { failing(func() {}) },
		"fail the disk, and close the engine's tab": func() {
			b.load(func(tab *tab) { failing(func() { b.close(tab) }); b.open(tab) }, engine())
		},
	}
	if !away {
		faults["deafen"] = func() { defer t.Isolate(b.Name, rig.Deaf)(); t.linger() }
		faults["mute"] = func() { defer t.Isolate(b.Name, rig.Mute)(); t.linger() }
		faults["go offline for several cuts, and kill"] = func() {
			defer t.Isolate(b.Name, offline)()
			t.progress("entry", 4000)
			restart()
			t.linger()
		}
		if rough(b.tabs[0].Doc) {
			faults["retire"] = func() {
				defer t.Isolate(b.Name, offline)()
				t.linger()
				t.api("DELETE", "/v1/laptops/writers%2F"+b.Name, "")
				t.progress("entry", 3000)
			}
		}
	}
	for names := slices.Sorted(maps.Keys(faults)); ; {
		for _, i := range t.Perm(len(names)) {
			if t.linger(); done() {
				return
			}
			t.note(b.Name + ": " + names[i])
			faults[names[i]]()
		}
	}
}

// settle has every tab of some browsers stop typing, wait until all is saved, and read.
func (bs *browsers) settle(some []*browser, texts map[string]string) {
	goal := bs.rec.tally("settled")
	for _, b := range some {
		goal += len(b.tabs)
	}
	bs.order.Store(&tabOrder{int(bs.orders.Add(1)), texts})
	bs.expect("the tabs to settle", func() bool { return bs.rec.tally("settled") >= goal })
}

// start runs the probes in a browser of its own, and then the others. The first goes offline until reunite.
func (bs *browsers) start() {
	if len(bs.all) == 0 {
		return
	}
	log.Print("probing the JavaScript package")
	prober := bs.add("prober", "", &tab{})
	bs.all = bs.all[:len(bs.all)-1]
	prober.boot()
	for _, b := range bs.all {
		b.boot()
	}
	bs.expect("the probes", func() bool { return bs.rec.tally("probed") > 0 })
	prober.kill()
	bs.comeBack = bs.Isolate(bs.all[0].Name, offline)
}

func (bs *browsers) rest() {
	if len(bs.all) > 0 {
		bs.all[0].kill()
		bs.settle(bs.all[1:], nil)
	}
}

func (bs *browsers) reunite() {
	if len(bs.all) > 0 {
		goal := bs.rec.tally("settled") + len(bs.all[0].tabs)
		bs.all[0].boot()
		bs.comeBack()
		bs.expect("the last browser to settle", func() bool { return bs.rec.tally("settled") >= goal })
	}
}

func (bs *browsers) finish(texts map[string]string) {
	bs.settle(bs.all, texts)
	for _, b := range bs.all {
		b.kill()
	}
}
