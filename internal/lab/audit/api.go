//go:build linux

package audit

// The HTTP API, and undo, beside the faults of -operate. The manuscripts are their own, and what they must read is worked out here.

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/lab/rig"
)

// as calls one server after another until the answer is not "try again".
func (g *auditor) as(token, method, path, body string) (status int, answer []byte) {
	g.expect(method+" "+path, func() bool {
		status, answer = call(method, g.Servers[rand.IntN(3)].HTTP, path, token, body)
		return status != 0 && status != 503
	})
	return status, answer
}

func pathOf(doc string) string { return "/v1/manuscripts/" + url.PathEscape(doc) }

// A guest is a laptop in the audit's own process, whose traffic is not recorded.
type guest struct {
	*client.Laptop
	g       *auditor
	notices atomic.Int32
	inexact atomic.Int32 // those of the notices that are not about a refusal
}

func (g *auditor) guest(name string, o client.Options) *guest {
	l := &guest{g: g}
	if o.Name = name; o.Servers == nil {
		o.Servers = []string{g.Servers[0].HTTP, g.Servers[1].HTTP, g.Servers[2].HTTP}
	}
	notice := func(n client.Notice) {
		if l.notices.Add(1); n.Kind != client.Refused {
			l.inexact.Add(1)
		}
	}
	o.Hooks = func(string) client.Hooks { return client.Hooks{Notice: notice} }
	l.Laptop = must(client.Open(g.Dir+"/"+name, o))
	return l
}

func (l *guest) synced(doc string) *client.Manuscript {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	m := must(l.Manuscript(doc))
	l.SetOffline(false)
	l.g.probe("syncing "+doc, m.WaitSynced(ctx), "<nil>")
	return m
}

// same probes that two formatted texts are equal, and shows where they are not.
func (g *auditor) same(what string, got, want []Piece) bool {
	a, b := glyphsOf(got), glyphsOf(want)
	for len(a) > 0 && len(b) > 0 && a[0] == b[0] {
		a, b = a[1:], b[1:]
	}
	g.probe(what, fmt.Sprintf("%q", a[:min(len(a), 12)]), regexp.QuoteMeta(fmt.Sprintf("%q", b[:min(len(b), 12)])))
	return len(a)+len(b) == 0
}

// A word of an imported text, and what a laptop has added to it.
type word struct {
	text, typed   string
	bold, comment bool
}

// write spells words out, ten to a paragraph, as a body in some format and as what that must read as.
func write(words []word, format string) (body string, pieces []Piece) {
	for i, w := range words {
		marks, before := map[string]any{}, " "
		if w.bold {
			marks["bold"] = true
		}
		if w.comment {
			marks["comment"] = []any{"c"}
		}
		if i%10 == 0 {
			before = "\n" // a paragraph opens with its marker
		}
		pieces = append(pieces, Piece{Insert: before}, Piece{w.text[:3] + w.typed + w.text[3:], marks})
		body += strings.ReplaceAll(before, "\n", "\n\n") + fmt.Sprintf(map[bool]string{false: "%s", true: "**%s**"}[w.bold], pieces[2*i+1].Insert)
	}
	switch format {
	case "html":
		body = regexp.MustCompile(`\*\*(\w+)\*\*`).ReplaceAllString("<p>"+strings.ReplaceAll(strings.TrimSpace(body), "\n\n", "</p><p>")+"</p>", "<b>$1</b>")
	case "delta":
		body = asJSON(pieces)
	}
	return body, pieces
}

// imports changes some words of a manuscript by importing all of it, while a laptop is offline and types inside others.
func (t troublemaker) imports(done func() bool) {
	fresh := func() string { return fmt.Sprint("w", 1e8+t.IntN(9e8)) }
	words, path := make([]word, 300), pathOf("imported")
	for i := range words {
		words[i].text = fresh()
	}
	type counts struct{ Inserted, Deleted, Formatted int }
	put := func(format string) (c counts) {
		body, _ := write(words, format)
		status, answer := t.as(t.admin, "PUT", path+"/content?force=true&format="+format, body)
		t.probe("an import", fmt.Sprint(status, json.Unmarshal(answer, &c)), "200 <nil>")
		return c
	}
	put("markdown")
	l := t.guest("importer", client.Options{Token: t.admin})
	for round := 0; round < 3 || !done(); round++ {
		m, format, picks := l.synced("imported"), []string{"markdown", "html", "delta"}[round%3], t.Perm(len(words))
		at := func(w word) int { return strings.Index(m.Text(), w.text) }
		comment := &words[picks[0]]
		sure(m.Mark(at(*comment), len(comment.text), delta.Attribute{Type: "comment", Name: "c", Value: "true"}))
		comment.comment = true
		l.synced("imported")
		l.SetOffline(true)
		for _, i := range picks[1:6] {
			sure(m.Insert(at(words[i])+3, "x"))
		}
		cursor, changed := m.Cursor(at(words[picks[16]])+5, 0), 0
		for n, i := range picks[6:16] {
			if w := &words[i]; n%2 == 1 {
				w.bold = !w.bold
			} else if !w.comment {
				changed, w.text = changed+len(w.text), fresh()
			}
		}
		c := put(format)
		t.probe(fmt.Sprint("an import of ", changed, " other characters edits no more: ", c), c.Inserted <= changed+5 && c.Deleted <= changed+50, "true")
		t.probe("an import of "+format+", repeated", put(format), "{0 0 0}")
		t.api("POST", path+"/cut", "")
		t.linger()
		for _, i := range picks[1:6] {
			words[i].typed = "x"
		}
		_, want := write(words, format)
		if !t.same("a laptop's edits, made offline during an import of "+format, piecesOf(l.synced("imported").Delta()), want) {
			break
		}
		t.probe("a cursor's place in its word after that", cursor.Pos()-at(words[picks[16]]), "5")
		cursor.Close()
		t.same("the export after that", t.export("imported"), want)
		for _, i := range picks[1:6] {
			words[i].text, words[i].typed = want[2*i+1].Insert, ""
		}
	}
	t.probe("fallbacks and alarms after imports", l.notices.Load(), "0")
	sure(l.Close())
}

// impatientImports sends one import to every server at once, as a caller does who gives up on a slow one and repeats it.
func (t troublemaker) impatientImports() {
	for i := range 5 {
		body, repeats := fmt.Sprintf("Draft %d.\n", i)+noise(t.Rand, 20)+"\n", sync.WaitGroup{}
		for range 3 {
			repeats.Go(func() { t.as(t.admin, "PUT", importPath("repeated"), asJSON([]Piece{{Insert: body}})) })
		}
		repeats.Wait()
		t.probe("an import that is repeated before it has been answered", textOf(t.export("repeated")), body)
		t.linger()
	}
}

// stalledImport pauses a server in the middle of a long import, repeats that elsewhere, and lets the first go on.
func (t troublemaker) stalledImport() {
	p := t.NewServer("stalled", t.peers)
	t.Start(p)
	defer rig.Kill(p)
	t.await(p)
	text, answered := noise(t.Rand, 1_000_000)+"\n", make(chan int)
	body := asJSON([]Piece{{Insert: text}})
	t.api("PUT", pathOf("stalled"), "")
	pinned := func() bool { // the service keeps pins of its own on what the newest backup or the archive lacks
		type pin struct{ Name string }
		var stat struct{ Pins []pin }
		decode(t.api("GET", pathOf("stalled"), ""), &stat)
		return slices.ContainsFunc(stat.Pins, func(p pin) bool { return !slices.Contains([]string{"backup", "backup/leavers", "archive"}, p.Name) })
	}
	go func() { status, _ := call("PUT", p.HTTP, importPath("stalled"), t.admin, body); answered <- status }()
	t.expect("an import to begin", func() bool { // it runs only in moments, so as not to end unseen
		rig.Resume(p)
		time.Sleep(5 * time.Millisecond)
		rig.Pause(p)
		return pinned()
	})
	t.api("PUT", importPath("stalled"), body)
	rig.Resume(p)
	t.probe("the answer to an import that was overtaken", <-answered, "200|503")
	t.probe("the characters that it leaves", len([]rune(textOf(t.export("stalled")))), "1000001")
	t.probe("and whether it leaves a pin", pinned(), "false")
	t.api("DELETE", pathOf("stalled"), "")
}

// hostileText goes in by import and by a laptop, and must come out harmless. What is refused must change nothing.
func (g *auditor) hostileText() {
	const harm = `(?i)alert|script|data:|onerror|<iframe|<style|color`
	exports := func(what, doc, harm string, formats ...string) {
		for _, format := range formats {
			_, out := g.as(g.admin, "GET", pathOf(doc)+"/content?format="+format, "")
			g.probe(what+", as "+format, fmt.Sprint(bytes.Contains(out, []byte("https://example.org/safe")), " ", regexp.MustCompile(harm).FindString(string(out))), "true ")
		}
	}
	links := []string{"https://example.org/safe", "javascript:alert(1)", " JaVa\tScRiPt:alert(1)", "\x01javascript:alert(1)", "vbscript:alert(1)", "data:text/html,alert"}
	html, markdown, pieces := `<script>alert(1)</script><style>p{color:red}</style><p onclick="alert(1)">a<img src=x onerror=alert(1)><iframe src="javascript:alert(1)"></iframe></p>`, "<script>alert(1)</script>\n\n", []Piece{}
	for _, link := range append(links, "&#106;avascript&colon;alert(1)") {
		html, markdown = html+`<a href="`+link+`">link</a> `, markdown+"[link](<"+link+">) "
	}
	l := g.guest("mallory", client.Options{Token: g.admin})
	m := l.synced("typed")
	sure(m.Insert(0, `0123456 <img src=x onerror=f()>`+"\n"))
	for i, link := range append(links, `https://example.org/"><img src=x>`) {
		pieces = append(pieces, Piece{"link", map[string]any{"link": link}})
		sure(m.Mark(i, 1, delta.Attribute{Type: "link", Value: asJSON(link)}))
	}
	l.synced("typed")
	exports("a laptop's hostile text", "typed", `(?i)alert|(^|[^\\])<img`, "html", "markdown")
	for format, body := range map[string]string{"html": html, "markdown": markdown, "delta": asJSON(pieces[:len(links)])} {
		g.api("PUT", pathOf("hostile-"+format)+"/content?format="+format, body)
		exports("hostile "+format, "hostile-"+format, harm, "delta", "html", "markdown")
	}

	names := make([]string, 1001)
	for i := range names {
		names[i] = fmt.Sprint("c", i)
	}
	before := g.export("typed")
	for _, c := range [][4]string{
		{"of over 16 MiB", "markdown", strings.Repeat("word ", 16<<20/5+1), "413"},
		{"with 1,001 marks on a character", "delta", asJSON([]Piece{{Insert: "new"}, {"text", map[string]any{"comment": names}}}), "413"},
		{"that swells", "markdown", "[a]: https://example.org/" + strings.Repeat("x", 100_000) + "\n\n" + strings.Repeat("[a] b ", 20_000), "400|413"},
		{"that is cut short", "delta", `[{"insert":"new"},{"insert":`, "400"},
		{"that is not of inserts", "delta", `[{"insert":"new"},{"delete":2}]`, "400"},
	} {
		for _, doc := range []string{"typed", "never-made"} {
			status, _ := g.as(g.admin, "PUT", pathOf(doc)+"/content?force=true&format="+c[1], c[2])
			g.probe("an import "+c[0], status, c[3])
		}
	}
	g.same("the text after refused imports", g.export("typed"), before)
	status, _ := g.as(g.admin, "GET", exportPath("never-made"), "")
	g.probe("a manuscript that only refused imports named", status, "404")

	// Only marks with the value true are comments' anchors, which a server can set aside.
	for _, c := range []struct{ doc, value, status string }{{"overlaps", "true", "200"}, {"buried", "1", "409"}} {
		m = l.synced(c.doc)
		sure(m.Insert(0, strings.Repeat("x\n", 10_000)))
		for _, name := range names[:900] {
			sure(m.Mark(0, m.Len(), delta.Attribute{Type: "comment", Name: name, Value: c.value}))
		}
		l.synced(c.doc)
		for _, call := range [][3]string{{"GET", "delta"}, {"GET", "html"}, {"GET", "markdown"}, {"PUT", "markdown&force=true", "new"}} {
			status, _ := g.as(g.admin, call[0], pathOf(c.doc)+"/content?format="+call[1], call[2])
			g.probe(call[0]+" of "+c.doc+", with 900 marks on 10,000 lines, as "+call[1], status, c.status)
		}
		l.synced(c.doc)
		sure(m.Delete(1, m.Len()-1))
		l.synced(c.doc)
		g.same(c.doc+", once its text is shorter", g.export(c.doc), piecesOf(m.Delta()))
	}
	sure(l.Close())
}

// undo takes back a deletion that cuts have since dropped, and not what a co-editor typed after it.
func (g *auditor) undo() {
	bold := map[string]any{"bold": true}
	g.api("PUT", importPath("undone"), asJSON([]Piece{{Insert: "one "}, {"two", bold}, {Insert: " three"}}))
	l, other := g.guest("undoer", client.Options{Token: g.admin}), g.guest("bystander", client.Options{Token: g.admin})
	m := l.synced("undone")
	sure(errors.Join(m.Delete(4, 4), other.synced("undone").Insert(0, "zero ")))
	for range 3 {
		l.synced("undone")
		other.synced("undone")
		g.api("POST", pathOf("undone")+"/cut", "")
	}
	must(m.Undo())
	l.synced("undone")
	g.same("an undo after cuts", g.export("undone"), []Piece{{Insert: "zero one "}, {"two", bold}, {Insert: " three"}})
	must(m.Redo())
	l.synced("undone")
	g.same("and its redo", g.export("undone"), []Piece{{Insert: "zero one three"}})
	sure(errors.Join(l.Close(), other.Close()))
}

// list follows the pages of a token's list.
func (g *auditor) list(token, query string) (all []string) {
	for after := ""; ; {
		var page struct {
			Manuscripts []struct{ Name, Level string }
			Next        string
		}
		_, answer := g.as(token, "GET", "/v1/manuscripts?limit=2&after="+url.QueryEscape(after)+query, "")
		sure(json.Unmarshal(answer, &page))
		for _, m := range page.Manuscripts {
			all = append(all, m.Name+":"+m.Level)
		}
		if after = page.Next; after == "" {
			return all
		}
		if !strings.HasPrefix(after, "shelf/") {
			all = append(all, "a page that ends at "+after)
		}
	}
}

// sharing tries lists, links, comments and retiring everywhere, with tokens that reach only part of a shelf.
func (g *auditor) sharing() {
	ann := g.token("ann2", "--admin", "shelf/a*", "--read", "shelf/b", "--ttl", "1h")
	docs := []string{"shelf/a1", "shelf/a1/comments", "shelf/a1/notes", "shelf/a2", "shelf/b", "shelf/b/comments", "shelf/c", "shelves"}
	lost, kept := g.guest("lost", client.Options{Token: g.token("lou", "--write", "*")}), g.guest("kept", client.Options{Token: g.token("lou", "--write", "*")})
	for _, doc := range docs {
		sure(lost.synced(doc).Insert(0, "saved "))
		lost.synced(doc)
		kept.synced(doc)
	}
	lost.SetOffline(true)
	lists := func(what, token, query, want string) {
		var got string
		eventually(func() bool { got = strings.Join(g.list(token, query), " "); return got == want })
		g.probe("the list of "+what, got, want)
	}
	lists("a part of the shelf", ann, "", "shelf/a1:admin shelf/a1/notes:admin shelf/a2:admin shelf/b:read")
	lists("a prefix", g.admin, "&prefix=shelf/a2", "shelf/a2:admin")
	lists("another's prefix", ann, "&prefix=shelf/c", "")

	share := func(token, doc, body string) string {
		var link struct{ Token string }
		_, answer := g.as(token, "POST", pathOf(doc)+"/share", body)
		sure(json.Unmarshal(answer, &link))
		return link.Token
	}
	reach := func(token, method, suffix string) (reached []string) {
		for _, doc := range docs {
			if status, _ := g.as(token, method, pathOf(doc)+suffix, ""); status != 401 && status != 403 {
				reached = append(reached, doc)
			}
		}
		return reached
	}
	link := share(ann, "shelf/a1", `{"level":"write"}`)
	lists("a link", link, "", "shelf/a1:write")
	g.probe("what a link reads", reach(link, "GET", "/content"), `\[shelf/a1 shelf/a1/comments\]`)
	g.probe("what a link writes", reach(link, "PUT", ""), `\[shelf/a1 shelf/a1/comments\]`)
	g.probe("what a link cuts", reach(link, "POST", "/cut"), `\[\]`)
	g.probe("what a link reads whose sharer cannot read the comments", reach(share(ann, "shelf/b", `{"level":"read"}`), "GET", "/content"), `\[shelf/b\]`)
	g.probe("what a link to a name with a star reads", reach(share(ann, "shelf/a*", `{"level":"read"}`), "GET", "/content"), `\[\]`)
	expiry := func(token string) float64 {
		var claims struct{ Exp float64 }
		sure(json.Unmarshal(must(base64.RawURLEncoding.DecodeString(strings.Split(token, ".")[1])), &claims))
		return claims.Exp
	}
	for _, token := range []string{link, share(link, "shelf/a1", `{"level":"read","seconds":99999}`)} {
		g.probe("a link expires no later than its sharer's token", expiry(token) > 0 && expiry(token) <= expiry(ann), "true")
	}

	pinned := func(name string) []string {
		return slices.DeleteFunc(slices.Clone(docs), func(doc string) bool { return !bytes.Contains(g.api("GET", pathOf(doc), ""), []byte(name)) })
	}
	status, _ := g.as(link, "DELETE", "/v1/laptops/lou%2Flost", "")
	g.probe("a writer retires everywhere", status, "403")
	g.expect("retiring everywhere to finish", func() bool {
		_, answer := g.as(ann, "DELETE", "/v1/laptops/lou%2Flost", "")
		return regexp.MustCompile(`"finished": ?true`).Match(answer)
	})
	g.probe("the pins that are left of a laptop retired everywhere", pinned("lou/lost"), `\[shelf/b shelf/b/comments shelf/c shelves\]`)
	g.probe("the pins of its owner's other laptop", len(pinned("lou/kept")), fmt.Sprint(len(docs)))
	sure(errors.Join(must(lost.Manuscript("shelf/a2")).Insert(0, "unsent "), kept.Close()))
	lost.synced("shelf/a2")
	g.probe("its edits when it returns", textOf(g.export("shelf/a2")), "unsent saved ")
	sure(lost.Close())

	g.as(ann, "DELETE", pathOf("shelf/a1"), "")
	for doc, want := range map[string]string{"shelf/a1": "404", "shelf/a1/comments": "404", "shelf/a1/notes": "200"} {
		status, _ := g.as(g.admin, "GET", exportPath(doc), "")
		g.probe(doc+", once shelf/a1 is deleted", status, want)
	}
	lists("what is left", ann, "", "shelf/a1/notes:admin shelf/a2:admin shelf/b:read")
}
