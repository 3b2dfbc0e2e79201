//go:build linux

package calls

import (
	"bytes"
	crand "crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/delta"
)

// The clients here use the HTTP API, the commands, and laptops that live for one reading. No cut stands between them and
// a server, so a server that is cut off from the store still gets their calls.

const patience = 150 * time.Second // longer than any of the server's own limits

func pick[T any](all []T) T { return all[rand.IntN(len(all))] }

func (s *trial) ask(method, path, body string, header ...string) answer {
	return call(pick(s.Servers), s.token, method, path, body, patience, header...)
}

func (s *trial) note(kind, doc string, a answer) {
	if a.Kind, a.Doc = kind, doc; a.reached {
		s.write(a.event)
	}
}

// every starts f at a pace, with up to so many under way, until the run winds down.
func (s *trial) every(pace time.Duration, most int, f func()) {
	slots := make(chan struct{}, most)
	s.clients.Go(func() {
		for !s.windingDown.Load() {
			time.Sleep(pace/2 + rand.N(pace))
			select {
			case slots <- struct{}{}:
				s.clients.Go(func() { f(); <-slots })
			default:
			}
		}
	})
}

func (s *trial) reading(kind, doc, key string, a answer) {
	if a.Key = key; a.ok() {
		var err error
		if a.Pieces, err = piecesOfJSON(a.body); err != nil {
			a.Status, a.Note = 0, "unreadable: "+err.Error()
		} else if strings.HasPrefix(doc, "life") {
			a.Pieces = []piece{{Text: summary(textOf(a.Pieces))}}
		}
	}
	s.note(kind, doc, a)
}

func path(doc string, more ...string) string {
	return strings.Join(append([]string{"/v1/manuscripts", doc}, more...), "/")
}

func (s *trial) export(server *proc, doc string) {
	s.reading("export", doc, "", call(server, s.token, "GET", path(doc, "content?format=delta"), "", patience))
}

// visit reads with a new laptop, through one server.
func (s *trial) visit(server *proc, doc string) {
	dir := must(os.MkdirTemp(s.Dir, "visitor"))
	defer os.RemoveAll(dir)
	e, reads := event{Kind: "visit", Doc: doc, Who: server.Name, Start: now()}, rand.IntN(2) == 0 || s.o.restore
	l := must(client.Open(dir, client.Options{Servers: []string{server.HTTP}, Token: s.token, ReadOnly: func(string) bool { return reads }}))
	defer l.Close()
	m := must(l.Manuscript(doc))
	if m.WaitSynced(timeout(30*time.Second)) == nil {
		e.Status, e.Pieces = 200, piecesOf(m.Delta())
	}
	e.End = now()
	s.write(e)
	m.Leave(timeout(20 * time.Second))
}

type versionList struct {
	Versions []struct {
		ID           int
		Name, Reason string
	}
}

// listVersions returns the named versions, each as ID=NAME.
func (s *trial) listVersions(doc string) []string {
	a := s.ask("GET", path(doc, "versions"), "")
	var list versionList
	json.Unmarshal([]byte(a.body), &list)
	for _, v := range list.Versions {
		if v.Reason == "named" {
			a.List = append(a.List, fmt.Sprint(v.ID, "=", v.Name))
		}
	}
	s.note("versions", doc, a)
	return a.List
}

func idOf(version string) string { id, _, _ := strings.Cut(version, "="); return id }

func (s *trial) saveVersion(doc string) {
	name := fmt.Sprint("v", s.counter.Add(1))
	a := s.ask("POST", path(doc, "versions"), `{"name":"`+name+`"}`)
	var v struct{ ID int }
	json.Unmarshal([]byte(a.body), &v)
	a.Key, a.Text = fmt.Sprint(v.ID), name
	s.note("save-version", doc, a)
	if a.ok() && s.isShared(doc) {
		s.readVersion(doc, a.Key)
	}
}

func (s *trial) readVersion(doc, id string) {
	s.reading("read-version", doc, id, s.ask("GET", path(doc, "versions", id, "content?format=delta"), ""))
}

func (s *trial) useVersions() {
	doc := pick(s.docs)
	if rand.IntN(2) == 0 {
		s.saveVersion(doc)
	} else if ids := s.listVersions(doc); len(ids) > 0 && rand.IntN(3) > 0 {
		s.readVersion(doc, idOf(pick(ids)))
	} else if len(ids) > 3 {
		id := idOf(pick(ids))
		a := s.ask("DELETE", path(doc, "versions", id), "")
		a.Key = id
		s.note("erase-version", doc, a)
	}
}

func image(key string) (data, hash string) {
	data = "GIF89a\x01\x00\x01\x00\x00\x00\x00" + strings.Repeat(key+" ", 300)
	if strings.HasSuffix(key, "17") { // several records long
		data = strings.Repeat(data, 1200)
	}
	return data, fmt.Sprintf("%x", sha256.Sum256([]byte(data)))
}

func (s *trial) imageCall(method, doc, key string) {
	data, hash := image(key)
	body := map[string]string{"PUT": data}[method]
	a := s.ask(method, path(doc, "images", hash), body)
	if a.Key = key; method == "GET" && a.ok() && a.body != data {
		a.Text = "wrong bytes"
	}
	s.note(strings.ToLower(method)+"-image", doc, a)
}

// Each image of a shared manuscript is put once, and erased at most once.
func (s *trial) useImages() {
	n := s.images.Load()
	switch dice := rand.IntN(10); {
	case dice < 4 || n == 0:
		n = s.images.Add(1)
		s.imageCall("PUT", s.docs[int(n)%len(s.docs)], fmt.Sprint(n))
	case dice < 9:
		n -= rand.Int64N(min(n, 1<<rand.IntN(8)))
		s.imageCall("GET", s.docs[int(n)%len(s.docs)], fmt.Sprint(n))
	default:
		n = 1 + rand.Int64N(n)
		s.imageCall("DELETE", s.docs[int(n)%len(s.docs)], fmt.Sprint(n))
	}
}

// importer exports a file, adds or deletes one word, and imports it. If that has no clear answer it does so again, as the documents advise.
func (s *trial) importer(doc string, seat int) func() {
	next := seatStart(seat)
	return func() {
		a := s.ask("GET", path(doc, "content?format=delta&with_version=true"), "")
		s.reading("export", doc, "", a)
		pieces, _ := piecesOfJSON(a.body)
		all := []rune(textOf(pieces))
		if !a.ok() || len(all) < 20 {
			return
		}
		at := rand.IntN(len(all))
		for at < len(all) && !unique(all[at]) {
			at++
		}
		kind, letter := "import-insert", next
		if at < len(all) && len(all) > 300 && rand.IntN(2) == 0 {
			kind, letter = "import-delete", all[at]
			all = slices.Delete(all, at, at+1)
		} else {
			next++
			all = slices.Insert(all, min(at+1, len(all)), ' ', letter)
		}
		time.Sleep(rand.N(600 * time.Millisecond))
		for range 3 {
			b := s.ask("PUT", path(doc, "content?format=delta"), string(must(json.Marshal([]map[string]string{{"insert": string(all)}}))), "If-Match", a.etag)
			b.Text = string(letter)
			if s.note(kind, doc, b); !b.unknown() {
				return
			}
		}
	}
}

// filler makes one import in 64 long enough to be pushed in parts, and to make its versions take several records.
func filler(letter string) string {
	c := []rune(letter)[0]
	if c%64 != 0 {
		return ""
	}
	random, text := rand.New(rand.NewPCG(uint64(c), 0)), make([]byte, 700_000)
	for i := range text {
		text[i] = "abcdefghijklmnopqrstuvwxyz      "[random.IntN(32)]
	}
	return string(text)
}

// summary leaves a text's filler out. It ends with "~" unless each letter was followed by just its own filler.
func summary(text string) (letters string) {
	whole := ""
	for _, c := range text {
		if unique(c) {
			letters, whole = letters+string(c), whole+string(c)+filler(string(c))
		}
	}
	if text != whole {
		letters += "~"
	}
	return letters
}

// life makes one call on a manuscript that is deleted and made again all the time.
func (s *trial) life(doc string) {
	switch dice := rand.IntN(100); {
	case dice < 12:
		s.note("create", doc, s.ask("PUT", path(doc), ""))
	case dice < 20:
		s.note("destroy", doc, s.ask("DELETE", path(doc), ""))
	case dice < 27:
		if versions := s.listVersions(doc); len(versions) > 0 {
			version, discard := pick(versions), rand.IntN(2) == 0
			a := s.ask("POST", path(doc, "versions", idOf(version), "restore"), fmt.Sprintf(`{"discard":%v}`, discard))
			a.Key, a.Through = version, discard
			s.note("restore", doc, a)
		}
	case dice < 42:
		letter := string(rune(firstRune + s.counter.Add(1)%0xfff0))
		a := s.ask("PUT", path(doc, "content?format=delta&force=true"), `[{"insert":"`+letter+filler(letter)+`"}]`, "If-Match", "*")
		a.Text = letter
		s.note("replace", doc, a)
	case dice < 62:
		s.export(pick(s.Servers), doc)
	case dice < 70:
		s.imageCall("PUT", doc, fmt.Sprint(rand.IntN(2)))
	case dice < 80:
		s.imageCall("GET", doc, fmt.Sprint(rand.IntN(2)))
	case dice < 86:
		s.saveVersion(doc)
	case dice < 94:
		s.listVersions(doc)
	default:
		s.list(doc)
	}
}

func (s *trial) list(prefix string) {
	a := s.ask("GET", "/v1/manuscripts?prefix="+prefix, "")
	var page struct{ Manuscripts []struct{ Name string } }
	json.Unmarshal([]byte(a.body), &page)
	for _, m := range page.Manuscripts {
		a.List = append(a.List, m.Name)
	}
	s.note("list", prefix, a)
}

// callsPerName keeps each history short enough to check.
const callsPerName = 60

// lives has so many clients share a name, and takes a new name every so often. The first calls on each name race,
// and the others take turns.
func (s *trial) lives(clients int, racing int64) {
	var calls atomic.Int64
	var turn sync.RWMutex
	lane := s.counter.Add(1)
	s.every(60*time.Millisecond/time.Duration(clients), clients, func() {
		n := calls.Add(1)
		if n%callsPerName < racing {
			turn.RLock()
			defer turn.RUnlock()
		} else {
			turn.Lock()
			defer turn.Unlock()
		}
		doc := fmt.Sprintf("life%d-%d-%d.", clients, lane, n/callsPerName)
		s.living.Store(lane, doc)
		s.life(doc)
	})
}

// revocation shares a manuscript, watches it with that token, revokes the token, and goes on trying it on every server.
func (s *trial) revocation() {
	doc := s.docs[0]
	var shared struct{ Token, ID string }
	if a := s.ask("POST", path(doc, "share"), `{"level":"read"}`); json.Unmarshal([]byte(a.body), &shared) != nil || !a.ok() {
		return
	}
	dir, server := must(os.MkdirTemp(s.Dir, "guest")), pick(s.Servers)
	defer os.RemoveAll(dir)
	l := must(client.Open(dir, client.Options{Servers: []string{server.HTTP}, Token: shared.Token, ReadOnly: func(string) bool { return true }}))
	var mu sync.Mutex
	var got []rune
	m := must(l.Manuscript(doc))
	m.Watch(func(patch delta.Delta) {
		mu.Lock()
		defer mu.Unlock()
		got = append(got, []rune(patch.Text())...)
	})
	m.WaitSynced(timeout(2 * time.Second))
	a := s.ask("POST", "/v1/revocations", `{"id":"`+shared.ID+`"}`)
	a.Key = shared.ID
	s.note("revoke", "", a)
	var probes sync.WaitGroup
	for range 10 {
		time.Sleep(rand.N(3 * time.Second))
		probes.Go(func() {
			what := pick([]string{"content?format=delta", "versions?stored_only=true"})
			a := call(pick(s.Servers), shared.Token, "GET", path(doc, what), "", patience)
			a.Key, a.Text = shared.ID, what
			s.note("revoked-export", doc, a)
		})
	}
	l.Close()
	s.write(event{Kind: "revoked-watch", Doc: doc, Who: server.Name, Key: shared.ID, Text: string(got[max(0, len(got)-200):])})
	probes.Wait()
	s.listRevocations()
}

func (s *trial) listRevocations() {
	a := s.ask("GET", "/v1/revocations", "")
	var list struct{ Revocations []struct{ ID string } }
	json.Unmarshal([]byte(a.body), &list)
	for _, r := range list.Revocations {
		a.List = append(a.List, r.ID)
	}
	s.note("revocations", "", a)
}

// backup goes by the command's exit status, and then reads each shared manuscript out of the file.
func (s *trial) backup() {
	if s.o.cold {
		s.write(event{Kind: "archive", Start: now()}) // so nobody may wait for this backup
	}
	s.backingUp.Lock()
	defer s.backingUp.Unlock()
	file, server := fmt.Sprint(s.Dir, "/backups/", s.counter.Add(1), ".stet"), pick(s.Servers)
	e := event{Kind: "backup", Who: server.Name, Key: file, Start: now(), Status: 200}
	_, err := s.stet("backup", file, "--server", "http://"+server.HTTP, "--token", s.token)
	if e.End = now(); err != nil {
		e.Status, e.Note = 0, err.Error()
	}
	s.write(e)
	if _, missing := os.Stat(file); missing == nil {
		if _, bad := s.stet("restore", file, "--check"); bad == nil {
			s.newestBackup = e // an operator's `stet restore DIRECTORY` would take it, whatever the exit status was
		}
	}
	if err != nil {
		return
	}
	docs := slices.Clone(s.docs)
	for _, doc := range s.living.Range {
		docs = append(docs, doc.(string))
	}
	for _, doc := range docs {
		a := answer{event: e, reached: true}
		if a.body, err = s.stet("extract", file, doc, "--format", "delta"); err != nil {
			a.Status, a.Note = 404, err.Error()
		}
		s.reading("extract", doc, file, a)
	}
}

// retire releases the pin of some laptop of a manuscript of words, so that it takes the fallback.
func (s *trial) retire() {
	doc := pick(s.docs[len(s.docs)-wordDocs:])
	var stat struct {
		Pins []struct{ Laptop, Name string }
	}
	if json.Unmarshal([]byte(s.ask("GET", path(doc), "").body), &stat); len(stat.Pins) > 0 {
		if pin := pick(stat.Pins); strings.Contains(pin.Name, "laptop") {
			a := s.ask("DELETE", path(doc, "laptops", pin.Laptop), "")
			a.Key = pin.Name
			s.note("retire", doc, a)
		}
	}
}

// hideSecret stores some random letters in a manuscript of their own, and gets rid of them in one of the documented ways.
// Some it keeps, to show that a search of the disks can find them.
func (s *trial) hideSecret() {
	secret := crand.Text()[:16]
	doc, way := fmt.Sprint("secret", s.counter.Add(1)), pick([]string{"kept", "deleted text", "deleted manuscript", "erased version", "erased image", "image of a deleted manuscript"})
	until := func(method, path, body string, header ...string) bool { // "it is safe to try again"
		for range 5 {
			if a := s.ask(method, path, body, header...); !a.unknown() {
				return a.ok() || method == "DELETE" && a.Status == 404
			}
		}
		return false
	}
	replace := func(text string) bool {
		return until("PUT", path(doc, "content?format=delta&force=true"), `[{"insert":"`+text+`"}]`, "If-Match", "*")
	}
	data := "GIF89a\x01\x00\x01\x00\x00\x00\x00" + secret
	picture := path(doc, "images", fmt.Sprintf("%x", sha256.Sum256([]byte(data))))
	wait := func() bool { time.Sleep(rand.N(3 * time.Second)); return true }
	var done bool
	switch way {
	case "kept":
		done = replace(secret)
	case "deleted text":
		done = replace(secret) && wait() && replace("-") && until("DELETE", path(doc, "versions"), "")
	case "deleted manuscript":
		done = replace(secret) && until("POST", path(doc, "versions"), `{"name":"v"}`) && wait() && until("DELETE", path(doc), "")
	case "erased version":
		done = replace(secret) && until("POST", path(doc, "versions"), `{"name":"v"}`) && replace("-") && wait() && until("DELETE", path(doc, "versions"), "")
	case "erased image":
		done = replace("-") && until("PUT", picture, data) && wait() && until("DELETE", picture, "")
	default:
		done = replace("-") && until("PUT", picture, data) && wait() && until("DELETE", path(doc), "")
	}
	if done {
		s.write(event{Kind: "secret", Doc: doc, Key: way, Text: secret})
	}
}

// searchDisks records which of the secrets are in the store nodes' files. It cannot see through compression.
func (s *trial) searchDisks() {
	e := event{Kind: "disks"}
	secrets := slices.DeleteFunc(readEvents(s.Dir+"/api.record"), func(e event) bool { return e.Kind != "secret" })
	for _, p := range s.Stores {
		filepath.WalkDir(p.Dir, func(file string, _ fs.DirEntry, _ error) error {
			data, _ := os.ReadFile(file)
			for _, secret := range secrets {
				if bytes.Contains(data, []byte(secret.Text)) {
					e.List = append(e.List, secret.Text+" "+strings.TrimPrefix(file, s.Dir))
				}
			}
			return nil
		})
	}
	s.write(e)
}

func (s *trial) takeWebhooks() {
	go http.ListenAndServe(webhookAddress, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var hook struct {
			Type string
			Data struct {
				Manuscript string
				Revision   uint64
			}
		}
		if body, _ := io.ReadAll(r.Body); json.Unmarshal(body, &hook) == nil {
			s.write(event{Kind: "webhook", Doc: hook.Data.Manuscript, Key: hook.Type, Action: hook.Data.Revision})
		}
	}))
}

func (s *trial) isShared(doc string) bool { return slices.Contains(s.docs, doc) }

func (s *trial) startClients() {
	for _, server := range s.Servers {
		s.every(200*time.Millisecond, 12, func() { s.export(server, pick(s.docs)) })
		s.every(time.Second, 4, func() { s.visit(server, pick(s.docs)) })
	}
	for _, doc := range s.docs[len(s.docs)-wordDocs:] {
		for seat := 18; seat < 21 && !s.o.retire; seat++ {
			s.every(300*time.Millisecond, 1, s.importer(doc, seat))
		}
	}
	s.every(200*time.Millisecond, 12, s.useVersions)
	s.every(100*time.Millisecond, 12, s.useImages)
	s.every(time.Second, 4, func() { s.list(pick([]string{"doc", "words"})) })
	s.every(time.Second, 20, s.revocation)
	s.every(5*time.Second, 1, s.backup)
	s.every(time.Second, 4, func() { doc := pick(s.docs); s.note("cut", doc, s.ask("POST", path(doc, "cut"), "")) })
	for i := 0; i < 6 && !s.o.restore; i++ {
		if s.o.race && i < 3 {
			s.lives(3, callsPerName)
		} else {
			s.lives(1, callsPerName)
		}
	}
	// Errors are planted only in calls that overlap no other. Clients that race all the time leave few of those, or none.
	for i := 0; i < 2 && s.o.race && !s.o.restore; i++ {
		s.lives(3, callsPerName/4)
	}
	if !s.o.restore {
		s.every(700*time.Millisecond, 8, s.hideSecret)
		s.every(500*time.Millisecond, 24, func() { s.tell(pick(slices.Collect(maps.Keys(stories)))) })
	}
	if s.o.retire {
		s.every(8*time.Second, 1, s.retire)
	}
}

// readAll asks for everything that has been stored.
func (s *trial) readAll() {
	for _, doc := range s.docs {
		s.export(pick(s.Servers), doc)
		for _, id := range s.listVersions(doc) {
			s.readVersion(doc, idOf(id))
		}
	}
	for n := range s.images.Load() {
		s.imageCall("GET", s.docs[int(n+1)%len(s.docs)], fmt.Sprint(n+1))
	}
	s.listRevocations()
}
