//go:build linux

package calls

import (
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/stetsync/stet/internal/lab/rig"
	"github.com/stetsync/stet/internal/lab/storm"
)

// The run of fields checks small edits, the trash, the feed, authors, presence and overload. Each writer has a field of a
// book, such as <ann:words>, and takes it through states one at a time. So the record says what every reading may show.

var (
	fieldBooks   = []string{"book0", "book1", "book2", "book3"}
	trashedBooks = fieldBooks[2:]
	backends     = []string{"back0", "back1"}
	fieldLaptops = []string{"desk", "train", "ship", "cabin"}
)

const (
	streamer  = "stream"
	twin      = "-twin" // a backend's second field, which each of its calls changes too
	counter   = "count" // the field that racers raise
	heavyBook = "heavy"
)

type smallEdit map[string]any

func fieldStart(field string) string { return "<" + field + ":" }

// fieldOf returns what a field holds, and whether the text has it exactly once.
func fieldOf(text, field string) (string, bool) {
	_, rest, _ := strings.Cut(text, fieldStart(field))
	state, _, closed := strings.Cut(rest, ">")
	return state, closed && strings.Count(text, fieldStart(field)) == 1
}

// word is one that is written once. It is long, so that its deletion soon brings a cut.
func word(writer string, n int) string {
	return fmt.Sprintf("(%s.%06d.abcdefghijklmnopqrstuvwxyz)", writer, n)
}

func firstText() string {
	text := ""
	for i, laptop := range fieldLaptops { // neighbours, so that their edits meet
		text += fieldStart(laptop) + ">" + fieldStart(backends[i/2]+[]string{"", twin}[i%2]) + ">\n"
	}
	return text + fieldStart(streamer) + ">" + fieldStart(counter) + "0>\n"
}

// insist repeats a call until it succeeds, and records each attempt. It is often too impatient, so that repeats race.
func (s *trial) insist(kind, book, token, method, path, body string, keyed bool, about event) answer {
	header := []string{"Content-Type", "application/json"}
	if keyed {
		header = append(header, "Idempotency-Key", fmt.Sprint(rand.Uint64()))
	}
	for giveUp := time.Now().Add(3 * time.Minute); ; time.Sleep(100 * time.Millisecond) {
		a := call(pick(s.Servers), token, method, path, body, pick([]time.Duration{20 * time.Millisecond, time.Second, 5 * time.Second, 20 * time.Second}), header...)
		a.Key, a.Action, a.Text = about.Key, about.Action, about.Text
		var said struct{ Results []struct{ Status string } }
		json.Unmarshal([]byte(a.body), &said)
		for _, result := range said.Results {
			a.List = append(a.List, result.Status)
		}
		s.noteRevision(kind, book, a)
		if a.ok() {
			return a
		} else if time.Now().After(giveUp) {
			s.write(event{Kind: "stuck", Doc: book, Note: path + " has not succeeded in three minutes: " + a.Note})
			return a
		}
	}
}

// noteRevision records a call with its revision as Run, and whether it may be repeated after a pause as Through.
func (s *trial) noteRevision(kind, book string, a answer) {
	a.Run, _ = strconv.ParseInt(a.header.Get("Stet-Revision"), 10, 64)
	a.Through = a.header.Get("Retry-After") != ""
	s.note(kind, book, a)
}

func editsBody(suggest bool, edits ...smallEdit) string {
	return string(must(json.Marshal(map[string]any{"suggest": suggest, "edits": edits})))
}

// editByQuote keeps the newest words in a field and in its twin. Without the key, a repeat would double a word.
func (s *trial) editByQuote(book, name, token string) {
	var words []string
	for n := 1; !s.windingDown.Load(); n++ {
		var edits []smallEdit
		for _, field := range []string{name, name + twin} {
			edits = append(edits, smallEdit{"prefix": fieldStart(field), "replace": word(name, n)})
			if len(words) == 3 {
				edits = append(edits, smallEdit{"prefix": fieldStart(field) + words[0] + words[1], "quote": words[2], "replace": ""})
			}
		}
		words = append([]string{word(name, n)}, words[:min(2, len(words))]...)
		s.insist("step", book, token, "POST", path(book, "edits"), editsBody(false, edits...), true, event{Key: name, Action: uint64(n), Text: strings.Join(words, "")})
		time.Sleep(rand.N(400 * time.Millisecond))
	}
}

// stream suggests words chunk by chunk, with no key, and then accepts or rejects them.
func (s *trial) stream(book, token string) {
	var n uint64
	step := func(state string, keyed, suggest bool, e smallEdit) answer {
		n++
		time.Sleep(rand.N(300 * time.Millisecond))
		return s.insist("step", book, token, "POST", path(book, "edits"), editsBody(suggest, e), keyed, event{Key: streamer, Action: n, Text: state})
	}
	for !s.windingDown.Load() {
		state := word(streamer, int(n))
		var made struct{ Results []struct{ Suggestion string } }
		json.Unmarshal([]byte(step(state, true, true, smallEdit{"prefix": fieldStart(streamer), "replace": state}).body), &made)
		if len(made.Results) == 0 {
			return // the record says why
		}
		id := made.Results[0].Suggestion
		for range 3 {
			chunk := word(streamer, int(n))
			step(state+chunk, false, false, smallEdit{"suggestion": id, "offset": len(state), "append": chunk})
			state += chunk
		}
		if rand.IntN(2) == 0 {
			step("", true, false, smallEdit{"suggestion": id, "verdict": "reject"})
		} else {
			step(state, true, false, smallEdit{"suggestion": id, "verdict": "accept"})
			step("", true, false, smallEdit{"quote": state, "replace": ""})
		}
	}
}

func (s *trial) readFields(server *proc, kind, book string) answer {
	a := call(server, s.token, "GET", path(book, "content?format=text"), "", 20*time.Second)
	if a.ok() {
		a.Text = a.body
	}
	s.noteRevision(kind, book, a)
	return a
}

// race raises the counter from what it has read. Of several that quote one value, one may succeed.
func (s *trial) race(book string) {
	if value, found := fieldOf(s.readFields(pick(s.Servers), "read", book).Text, counter); found {
		n, _ := strconv.Atoi(value)
		raise := smallEdit{"prefix": fieldStart(counter), "quote": value, "suffix": ">", "replace": fmt.Sprint(n + 1)}
		s.insist("raise", book, s.token, "POST", path(book, "edits"), editsBody(false, raise), true, event{Action: uint64(n + 1)})
	}
}

// trashAndUntrash leaves the book out of the trash. Action counts the calls, so it is odd for those that trash.
func (s *trial) trashAndUntrash(book string) {
	for n := uint64(1); !s.windingDown.Load(); n += 2 {
		time.Sleep(rand.N(8 * time.Second))
		s.insist("trash", book, s.token, "POST", path(book, "trash"), "", true, event{Action: n})
		time.Sleep(rand.N(3 * time.Second))
		s.insist("trash", book, s.token, "POST", path(book, "untrash"), "", true, event{Action: n + 1})
	}
}

// flood asks one server for far more than it can answer, and does not wait for its answers.
func (s *trial) flood() {
	server := pick(s.Servers)
	for range 300 {
		time.Sleep(20 * time.Millisecond)
		s.clients.Go(func() {
			s.noteRevision("flood", heavyBook, call(server, s.token, "GET", path(heavyBook, "content?format=docx"), "", 4*time.Second))
		})
		s.clients.Go(func() { s.readFields(server, "read", pick(fieldBooks)) })
	}
}

// poll reads the feed to its end. Its event lists each change as BOOK=REVISION.
func (s *trial) poll(cursor *string) {
	for more := true; more; {
		a := call(pick(s.Servers), s.token, "GET", "/v1/changes"+*cursor, "", 20*time.Second)
		var page struct {
			Changes []struct {
				Manuscript string
				Revision   int64
			}
			Cursor string
			More   bool `json:"has_more"`
		}
		json.Unmarshal([]byte(a.body), &page)
		for _, c := range page.Changes {
			a.List = append(a.List, fmt.Sprint(c.Manuscript, "=", c.Revision))
		}
		if more = page.More; a.ok() {
			*cursor, a.Through = "?cursor="+page.Cursor, !more
		}
		s.note("feed", "", a)
	}
}

// noteAuthors records the runs of a book's authors as pieces, each with its subject as the format.
func (s *trial) noteAuthors(book string) {
	a := s.ask("GET", path(book, "authors"), "")
	var said struct {
		Runs []struct{ Text, Subject string }
	}
	json.Unmarshal([]byte(a.body), &said)
	for _, run := range said.Runs {
		a.Pieces = append(a.Pieces, piece{run.Text, run.Subject})
	}
	s.note("authors", book, a)
}

func (s *trial) startFieldClients() {
	for _, book := range fieldBooks {
		for _, name := range backends {
			token := s.mint(name, "--write", "*")
			s.clients.Go(func() { s.editByQuote(book, name, token) })
		}
		token := s.mint(streamer, "--write", "*")
		s.clients.Go(func() { s.stream(book, token) })
		s.every(150*time.Millisecond, 20, func() { s.readFields(pick(s.Servers), "read", book) })
		s.every(6*time.Second, 1, func() { s.note("cut", book, s.ask("POST", path(book, "cut"), "")) })
		s.every(2*time.Second, 1, func() {
			for range 2 {
				s.clients.Go(func() { s.race(book) })
			}
		})
	}
	for _, book := range trashedBooks {
		s.clients.Go(func() { s.trashAndUntrash(book) })
		s.every(time.Second, 4, func() { s.note("create", book, s.ask("PUT", path(book), "")) })
	}
	s.every(30*time.Second, 1, s.flood)
}

// runFields makes the run of fields, and exits with its verdict.
func runFields(args []string) {
	enterPrivateNetwork()
	var o options
	f := flag.NewFlagSet("fields", flag.ExitOnError)
	dir, seed, length := f.String("dir", "", "a new directory"), f.Uint64("seed", 1, "decides the faults"), f.Duration("for", 3*time.Minute, "")
	f.BoolVar(&o.cold, "cold", false, "have an archive, and pins that go cold almost at once")
	f.StringVar(&o.only, "only", "", "a regular expression for the names of the faults")
	f.Parse(args)
	*dir = must(filepath.Abs(*dir))
	check(os.Mkdir(*dir, 0o700))
	flags := []string{"--cut-share", "0.05", "--partitions", "6"}
	if o.cold {
		check(os.Mkdir(*dir+"/archive", 0o700))
		flags = append(flags, rig.Archive, *dir+"/archive", rig.ShelveAll)
	}
	s := &trial{cluster: newCluster(*dir, 3, 3, flags...), o: o}
	for _, server := range s.Servers {
		server.Command = append(server.Command, "--keep-authors", "--keep-history", "24h")
	}
	s.storm = &storm.Storm{Rig: s.Rig, Rand: rand.New(rand.NewPCG(*seed, 0)), Work: func() { s.storm.Wait(2500, 3500) }}
	if !s.mend("the start") {
		os.Exit(2)
	}
	texts := map[string]string{heavyBook: strings.Repeat("A line of a long book, which is slow to convert.\n", 12_000)}
	for _, book := range append([]string{heavyBook}, fieldBooks...) {
		body := must(json.Marshal(map[string]any{"ops": []any{map[string]string{"insert": cmp.Or(texts[book], firstText())}}}))
		if a := s.ask("PUT", path(book, "content"), string(body), "Content-Type", "application/json"); !a.ok() {
			check(fmt.Errorf("cannot import %s: %s", book, a.Note))
		}
		s.note("fields", book, s.ask("POST", path(book, "versions"), `{"name":"first"}`))
	}
	finishLaptops := s.startFieldLaptops()
	s.startFieldClients()
	var cursor string
	s.every(time.Second, 1, func() { s.poll(&cursor) })
	time.Sleep(3 * time.Second)
	storm.CopyDisk(s.storm, s.Stores)
	s.rage(*length)
	s.windingDown.Store(true)
	s.clients.Wait()
	feedIsWhole := time.After(time.Duration(feedLag+second) * time.Microsecond)
	finishLaptops()
	rig.Kill(s.Nodes()...) // the last readings are of what is on the disks
	if s.mend("the last kill") {
		<-feedIsWhole
		s.poll(&cursor)
		for _, book := range fieldBooks {
			s.readFields(pick(s.Servers), "final", book)
			s.noteAuthors(book)
			s.listVersions(book)
		}
	}
	s.Close()
	os.Exit(judgeRun(*dir))
}
