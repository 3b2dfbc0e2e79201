//go:build linux

package audit

// "An import never undoes newer work" (docs/features.md). Every word here occurs once, so each can be followed.

import (
	"archive/zip"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/delta"
)

// transfer exports or imports a file, on any server. It returns the answer's status, body and ETag.
func (g *auditor) transfer(method, doc, query, ifMatch, body string) (int, string, string) {
	address := "http://" + g.Servers[rand.IntN(3)].HTTP + pathOf(doc) + "/content?" + query
	req := must(http.NewRequest(method, address, strings.NewReader(body)))
	req.Header.Set("Authorization", "Bearer "+g.admin)
	if ifMatch != "" {
		req.Header.Set("If-Match", ifMatch)
	}
	res := must((&http.Client{Timeout: patience}).Do(req))
	defer res.Body.Close()
	return res.StatusCode, string(must(io.ReadAll(res.Body))), res.Header.Get("ETag")
}

var wordPattern = regexp.MustCompile(`w\d{6}`)

func wordsIn(text string) []string { return wordPattern.FindAllString(text, -1) }

func without(words, others []string) []string {
	return slices.DeleteFunc(slices.Clone(words), func(w string) bool { return slices.Contains(others, w) })
}

// A wordEdit replaces one word by none, one or two.
type wordEdit struct{ old, new string }

// in makes the edit in a file, or in the parts of one that is a zip archive, as Word's are.
func (e wordEdit) in(file string) string {
	archive, err := zip.NewReader(strings.NewReader(file), int64(len(file)))
	if err != nil {
		return strings.Replace(file, e.old, e.new, 1)
	}
	var out strings.Builder
	w := zip.NewWriter(&out)
	for _, part := range archive.File {
		io.WriteString(must(w.Create(part.Name)), e.in(string(must(io.ReadAll(must(part.Open()))))))
	}
	sure(w.Close())
	return out.String()
}

// merges changes some words in an exported file while a laptop changes or comments on others, or on the same ones.
// The import must be refused and change nothing, or leave exactly the words that both sides' changes imply.
func (t troublemaker) merges() {
	used := t.Perm(900_000)
	fresh := func() string {
		used = used[1:]
		return fmt.Sprint("w", 100_000+used[0])
	}
	edit := func(old string) wordEdit {
		return wordEdit{old, []string{"", fresh(), old + " " + fresh(), fresh() + " " + old}[t.IntN(4)]}
	}
	l := t.guest("merger", client.Options{Token: t.admin})
	outcomes := map[int]int{}
	for round := range 200 {
		doc, query := fmt.Sprint("merged", round), "format="+[]string{"markdown", "html", "delta", "prosemirror", "docx"}[round%5]
		var text string
		for i := range 24 {
			text += map[bool]string{false: " ", true: "\n\n"}[i%6 == 0] + fresh()
		}
		t.transfer("PUT", doc, "format=markdown", "", text)
		_, file, tag := t.transfer("GET", doc, query+"&with_version=true", "", "")
		base := wordsIn(text)
		for _, i := range t.Perm(len(base))[:1+t.IntN(3)] {
			e := edit(base[i])
			file, text = e.in(file), e.in(text)
		}

		m, commented := l.synced(doc), ""
		for n, i := range t.Perm(len(base))[:2+t.IntN(3)] {
			e, at := edit(base[i]), strings.Index(m.Text(), base[i])
			if n == 0 {
				commented = e.old
				sure(m.Mark(at, len(e.old), anchor("c")))
			} else if before, after, kept := strings.Cut(e.new, e.old); kept {
				sure(m.Edit(new(delta.Builder).Retain(at, nil).Insert(before, nil).Retain(len(e.old), nil).Insert(after, nil).Delta()))
			} else {
				sure(m.Edit(new(delta.Builder).Retain(at, nil).Insert(e.new, nil).Delete(len(e.old)).Delta()))
			}
		}
		l.synced(doc)
		if t.IntN(2) == 0 {
			t.api("POST", pathOf(doc)+"/cut", "")
		}
		before := t.export(doc)
		tag = []string{tag, ""}[t.IntN(2)] // the file names its version too
		status, answer, _ := t.transfer("PUT", doc, query, tag, file)
		outcomes[status]++
		after := t.export(doc)
		what := fmt.Sprintf("an import of %q with %s over %q, which got %d %s", text, query, textOf(before), status, answer)
		if status != 200 {
			t.probe(what, status, "412")
			t.same(what, after, before)
			continue
		}
		mine, theirs := wordsIn(text), wordsIn(textOf(before))
		want := slices.Concat(without(theirs, without(base, mine)), without(mine, base))
		t.probe(what, slices.Sorted(slices.Values(strings.Fields(textOf(after)))), regexp.QuoteMeta(fmt.Sprint(slices.Sorted(slices.Values(want)))))
		t.probe("the comment after "+what, slices.ContainsFunc(after, func(p Piece) bool {
			return strings.Contains(p.Insert, commented) && p.Attributes["comment"] != nil
		}), "true")
		t.transfer("PUT", doc, query, tag, file)
		t.same("a repeat of "+what, t.export(doc), after)
	}
	t.probe(fmt.Sprint("imports were both merged and refused: ", outcomes), min(outcomes[200], outcomes[412]) > 0, "true")
	sure(l.Close())
}

// rivalImports sends three files from one export at once. Two change the same word, so only one of those may be taken.
func (t troublemaker) rivalImports() {
	for round := range 20 {
		doc := fmt.Sprint("rivals", round)
		t.transfer("PUT", doc, "", "", "The old man slept by the sea.")
		_, file, tag := t.transfer("GET", doc, "with_version=true", "", "")
		var imports sync.WaitGroup
		statuses := make([]int, 3)
		for i, e := range []wordEdit{{"old", "young"}, {"old", "tall"}, {"sea", "fire"}} {
			imports.Go(func() { statuses[i], _, _ = t.transfer("PUT", doc, "", tag, strings.Replace(file, e.old, e.new, 1)) })
		}
		imports.Wait()
		t.probe("rival imports", fmt.Sprint(statuses, textOf(t.export(doc))),
			`\[200 412 200\]\nThe young man slept by the fire.|\[412 200 200\]\nThe tall man slept by the fire.`)
	}
}

// refusedImports tries to get an old file past newer work.
func (g *auditor) refusedImports() {
	const doc, old, newer = "guarded", "The old man slept by the sea.", "The young man slept by the sea."
	g.transfer("PUT", doc, "", "", old)
	_, _, tag := g.transfer("GET", doc, "with_version=true", "", "")
	g.transfer("PUT", doc, "", tag, newer)
	for _, c := range []struct{ what, query, tag, body, want string }{
		{"no version", "", "", old, "428"},
		{"an unknown version", "", `"` + strings.Repeat("0", 32) + `"`, old, "412"},
		{"an unknown version, forced", "force=true", `"x"`, old, "412"},
		{"a conflict, forced", "force=true", tag, "The tall man slept by the sea.", "412"},
		{"nothing", "", "*", "", "422"},
		{"too little", "", "*", "The", "422"},
		{"no change since its version", "", tag, old, "200"},
		{"a star for its version", "format=delta", "", `{"stetVersion":"*","ops":[{"insert":"\nThe old man slept by the sea."}]}`, "4.."},
	} {
		status, _, _ := g.transfer("PUT", doc, c.query, c.tag, c.body)
		g.probe("an import with "+c.what, fmt.Sprint(status, textOf(g.export(doc))), c.want+"\n"+newer)
	}
}

// importsWhileTyping exports and imports again and again, with new first words, while a laptop types at the end.
func (g *auditor) importsWhileTyping() {
	const doc = "busy"
	g.transfer("PUT", doc, "", "", "start\n\nmiddle\n\nend")
	l := g.guest("busy", client.Options{Token: g.admin})
	m := l.synced(doc)
	var imported, typed string
	var done atomic.Bool
	var typist sync.WaitGroup
	typist.Go(func() {
		for ; !done.Load(); time.Sleep(5 * time.Millisecond) {
			word := fmt.Sprint(" t", len(typed))
			typed += word
			sure(m.Update(func(d delta.Delta) delta.Delta {
				return new(delta.Builder).Retain(d.Len(), nil).Insert(word, nil).Delta()
			}))
		}
	})
	for round := range 30 {
		_, file, tag := g.transfer("GET", doc, "with_version=true", "", "")
		word := fmt.Sprint("i", round, " ")
		imported += word
		status, _, _ := g.transfer("PUT", doc, "", tag, strings.Replace(file, "start", word+"start", 1))
		g.probe("an import while somebody types", status, "200")
	}
	done.Store(true)
	typist.Wait()
	l.synced(doc)
	g.same("the text after those imports", g.export(doc), []Piece{{Insert: "\n" + imported + "start\nmiddle\nend" + typed}})
	sure(l.Close())
}

// discard throws a text away for a version, as for a stuck manuscript, while a laptop has an unsent edit.
// That laptop limits the marks that it shows, and the text has too many nested comments for it to read whole.
func (g *auditor) discard() {
	const doc = "discarded"
	write := g.token("dora", "--write", doc)
	g.api("PUT", importPath(doc), `[{"insert":"one\ntwo\nthree"}]`)
	var version struct{ ID int }
	decode(g.api("POST", pathOf(doc)+"/versions", `{"name":"good"}`), &version)
	restore := fmt.Sprint(pathOf(doc), "/versions/", version.ID, "/restore")
	l := g.guest("dora", client.Options{Token: write, MarkLimit: 64})
	m := l.synced(doc)
	const comments = 6000
	sure(m.Insert(m.Len(), "\n"+strings.Repeat("xx", comments)))
	for i := range comments {
		sure(m.Mark(i, m.Len()-2*i, anchor(fmt.Sprint("c", i))))
	}
	l.synced(doc)
	l.SetOffline(true)
	sure(m.Insert(0, "unsent "))
	status, _ := g.as(write, "POST", restore, `{"discard":true}`)
	g.probe("a writer discards a text", status, "403")
	g.api("POST", restore, `{"discard":true}`)
	g.probe("a text that was discarded for a version", textOf(g.export(doc)), "one\ntwo\nthree")
	l.saves(doc)
	g.probe("and once a laptop is back, with its fallbacks", fmt.Sprint(textOf(g.export(doc)), " ", l.inexact.Load()), "(?s).*unsent one.* 1")
	g.same("that laptop's reading", piecesOf(m.Delta()), g.export(doc))
	sure(l.Close())
}
