package main

import (
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stetsync/stet/client"
)

// This file has small edits, parts and the feed.

// repeat notes how long some calls take.
func (t *trial) repeat(row string, n int, f func()) {
	waits := make([]time.Duration, n)
	for i := range waits {
		waits[i] = timed(f)
	}
	t.spread(row, waits)
}

// quotes returns a source of corrections in the first nine tenths of a text. Each is of another place.
func quotes(text string) func() map[string]string {
	letters, places := []rune(text), []int(nil)
	for at := 100; at < len(letters)*9/10; at += max(len(letters)/4000, 12) {
		if letters[at] != '\n' {
			places = append(places, at)
		}
	}
	return func() map[string]string { // only what comes after a place is quoted, which no earlier one has changed
		at := places[0]
		places = places[1:]
		return map[string]string{"quote": string(letters[at]), "suffix": string(letters[at+1 : at+65]), "replace": "¤"}
	}
}

// keepTyping has a new laptop type ten keys a second at the end, until the function is called.
func (t *trial) keepTyping(who string) (stop func()) {
	m, done := t.join(who), make(chan bool)
	go func() {
		for tick := time.Tick(100 * time.Millisecond); ; {
			select {
			case <-done:
				return
			case <-tick:
				m.Insert(m.Len()-1, "x")
			}
		}
	}()
	return func() { done <- true }
}

func calls(t *trial) {
	text, made := t.plainText(), 0
	next, part := quotes(text), client.ReadOptions{From: len(text) / 2, To: len(text)/2 + 20_000}
	defer t.keepTyping("ann")()
	defer t.keepTyping("ben")()
	edit := func(edits ...any) []client.EditResult {
		results := post[client.Edited](t, "book/edits", map[string]any{"suggest": true, "edits": edits}).Results
		expect(strings.Count(fmt.Sprint(results), "applied") == len(edits), fmt.Sprint(results))
		return results
	}
	word := func() map[string]string { made++; return next() }
	t.time("HTTP: one tracked word, cold", func() { edit(word()) })
	t.repeat("HTTP: one tracked word", 40, func() { edit(word()) })
	t.time("HTTP: 50 tracked words", func() {
		var some []any
		for range 50 {
			some = append(some, word())
		}
		edit(some...)
	})
	stream, offset := edit(word())[0].Suggestion, 0
	t.repeat("HTTP: a chunk of a stream", 20, func() { offset++; edit(map[string]any{"suggestion": stream, "offset": offset, "append": "+"}) })
	for _, format := range []string{"text", "markdown"} {
		t.repeat("HTTP: 20,000 characters as "+format, 40, func() {
			expect(len(t.call("GET", fmt.Sprintf("book/content?format=%s&from=%d&to=%d", format, part.From, part.To), nil)) > min(len(text)/3, 19_000), "the part")
		})
	}
	t.repeat("HTTP: outline", 20, func() { t.call("GET", "book/outline", nil) })

	laptop := t.laptops["ann"]
	goEdit := func(e client.Edit) {
		expect(must(laptop.Edit(t.ctx, "book", []client.Edit{e}, client.EditOptions{Suggest: true})).Results[0].Status == "applied", "an edit from Go")
	}
	t.repeat("Go: one tracked word", 20, func() { e := word(); goEdit(client.Replace("", e["quote"], e["suffix"], "¤")) })
	t.repeat("Go: 20,000 characters as markdown", 20, func() { must(laptop.Read(t.ctx, "book", "markdown", part)) })
	t.repeat("command: one tracked word", 5, func() {
		check(os.WriteFile(t.path("edits.json"), must(json.Marshal([]any{word()})), 0o600))
		expect(strings.HasPrefix(t.command("edit", "book", t.path("edits.json"), "--suggest"), "applied"), "the command's edit")
	})
	t.time("command: outline", func() { t.command("outline", "book") })
	t.time("command: list the suggestions", func() { t.command("suggestions", "book") })
	t.time("command: the feed", func() { t.command("changes") })
	var open []client.Suggestion
	t.repeat("Go: list the suggestions", 20, func() { open = must(laptop.Suggestions(t.ctx, "book")) })
	expect(len(open) == made && strings.Count(t.plainText(), "¤") == made, "the suggestions")
	t.repeat("Go: a verdict", 20, func() { goEdit(client.Reject(open[0].ID)); open = open[1:] })
	cursor := must(laptop.Changes(t.ctx, "")).Cursor
	t.repeat("Go: poll the feed", 20, func() { must(laptop.Changes(t.ctx, cursor)) })
}

// unevenLibrary has a few books that are far busier than the rest.
func unevenLibrary(t *trial) {
	library(t, "100 books, unevenly: ", func(random *rand.Rand) float64 { return random.Float64() * random.Float64() })
}

func evenLibrary(t *trial) { library(t, "100 books, evenly: ", (*rand.Rand).Float64) }

// library has many programs correct copies of the book as fast as the server answers.
func library(t *trial, row string, choose func(*rand.Rand) float64) {
	if t.name != "usual" {
		return
	}
	const books, programs, lasts = 100, 64, 20 * time.Second
	http.DefaultTransport.(*http.Transport).MaxIdleConnsPerHost = programs
	letters := []rune(t.plainText())
	for i := range books {
		post[any](t, "book/copy", map[string]string{"to": fmt.Sprint("copy", i)})
		t.call("POST", fmt.Sprint("copy", i, "/cut"), nil)
	}
	var mu sync.Mutex
	var waits []time.Duration
	var made [books]atomic.Int64
	var failed atomic.Int64
	var all sync.WaitGroup
	began, before := time.Now(), t.metric("process_cpu_seconds_total")
	for p := range uint64(programs) {
		all.Go(func() {
			for random := rand.New(rand.NewPCG(*seed, p)); time.Since(began) < lasts; {
				book, at := int(books*choose(random)), 1+random.IntN(len(letters)-50)
				body := must(json.Marshal(map[string]any{"suggest": true, "edits": []any{map[string]string{"suffix": string(letters[at : at+40]), "replace": "¤"}}}))
				wait := timed(func() {
					answer, err := t.tryCall("POST", fmt.Sprint("copy", book, "/edits"), body)
					if err != nil {
						failed.Add(1)
					}
					made[book].Add(int64(strings.Count(string(answer), "applied")))
				})
				mu.Lock()
				waits = append(waits, wait)
				mu.Unlock()
			}
		})
	}
	all.Wait()
	expect(failed.Load() == 0, "calls have failed")
	took, spent, memory, applied := time.Since(began), t.metric("process_cpu_seconds_total")-before, t.metric("process_resident_memory_bytes"), 0.0
	for i := range books {
		applied += float64(made[i].Load())
		expect(strings.Count(string(t.call("GET", fmt.Sprint("copy", i, "/content?format=text"), nil)), "¤") == int(made[i].Load()), "the corrections")
	}
	t.spread(row+"one tracked word", waits)
	t.results.put(row+"edits a second", t.name, fmt.Sprintf("%.0f", applied/took.Seconds()))
	t.results.put(row+"quotes that were skipped", t.name, fmt.Sprint(len(waits)-int(applied)))
	t.results.put(row+"the server's processor for each", t.name, fmt.Sprintf("%.1f", 1000*spent/float64(len(waits))))
	t.results.put(row+"the server's MB", t.name, fmt.Sprintf("%.0f", memory/1e6))
}

func (t *trial) metric(name string) float64 {
	answer := must(http.Get(t.url + "/metrics"))
	defer answer.Body.Close()
	return must(strconv.ParseFloat(string(regexp.MustCompile(`(?m)^` + name + ` (.*)`).FindSubmatch(must(io.ReadAll(answer.Body)))[1]), 64))
}
