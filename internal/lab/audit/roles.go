//go:build linux

package audit

// Stories in the run of --publisher: the role that may only comment, limits, and pins that expire.

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/lab/rig"
)

func anchor(name string) delta.Attribute {
	return delta.Attribute{Type: "comment", Name: name, Value: "true"}
}

// commenter gets past the client's own check: a laptop edits offline as a writer, and comes back as a commenter or a suggester.
func (g *auditor) commenter(level string) {
	write, comment := g.token("cora", "--write", "reviewed*"), g.token("cora", "--"+level, "reviewed*")
	mark := func(kind, name, value string) func(*client.Manuscript) error {
		return func(m *client.Manuscript) error {
			return m.Mark(0, 3, delta.Attribute{Type: kind, Name: name, Value: value})
		}
	}
	var attempts sync.WaitGroup
	for what, edit := range map[string]func(*client.Manuscript) error{
		"insertion":       func(m *client.Manuscript) error { return m.Insert(0, "x") },
		"deletion":        func(m *client.Manuscript) error { return m.Delete(0, 1) },
		"bold":            mark("bold", "", "true"),
		"link":            mark("link", "", `"https://example.org"`),
		"long deletion":   func(m *client.Manuscript) error { return m.Delete(0, 4) },
		"move":            func(m *client.Manuscript) error { return m.Move(0, 3, 7) },
		"block":           mark("block", "", `"heading"`),
		"comment's field": mark("comment.x", "", `"y"`),
		"hidden deletion": func(m *client.Manuscript) error {
			return errors.Join(m.Mark(0, 3, anchor("a")), m.Delete(4, 1), m.Mark(0, 2, anchor("b")))
		},
	} {
		attempts.Go(func() {
			doc := "reviewed " + level + " " + what
			g.api("PUT", importPath(doc), `[{"insert":"one two"}]`)
			l := g.guest(doc, client.Options{Token: write})
			m := l.synced(doc)
			l.SetOffline(true)
			sure(edit(m))
			l.SetToken(comment)
			l.SetOffline(false)
			g.expect("a commenter's "+what+" to be refused", func() bool { return m.Status().Refusal != nil || m.Status().Unsaved == 0 })
			pieces := g.export(doc)
			for _, p := range pieces {
				delete(p.Attributes, "comment")
			}
			g.same("the text after a commenter's "+what, pieces, []Piece{{Insert: "one two"}})
			want := piecesOf(m.Delta())
			l.SetToken(write)
			l.saves(doc)
			g.same("that "+what+", once she may write", g.export(doc), want)
			sure(l.Close())
		})
	}
	attempts.Wait()

	doc := "reviewed-" + level
	g.api("PUT", importPath(doc), `[{"insert":"one two"}]`)
	g.api("POST", pathOf(doc)+"/versions", `{"name":"first"}`)
	l := g.guest("cora-"+level, client.Options{Token: comment})
	sure(errors.Join(l.synced(doc).Mark(0, 3, anchor("c")), l.synced(doc+"/comments").Insert(0, "why?")))
	l.synced(doc)
	l.synced(doc + "/comments")
	sure(l.Close())
	for _, c := range [][3]string{{"PUT", "/content?force=true", "new"}, {"POST", "/versions", `{"name":"x"}`}, {"PATCH", "/versions/1", `{"name":"x"}`},
		{"POST", "/versions/1/restore", "{}"}, {"DELETE", "/versions", ""}, {"PUT", "/images/" + strings.Repeat("0", 64), "x"},
		{"POST", "/share", `{"level":"write"}`}, {"POST", "/cut", ""}, {"DELETE", "", ""}, {"DELETE", "%2Fcomments", ""}} {
		status, _ := g.as(comment, c[0], pathOf(doc)+c[1], c[2])
		g.probe("a commenter: "+c[0]+" "+c[1], status, "403")
	}
	g.probe("a commenter's link to write the comments, on the text", g.reach(g.share(comment, doc+"/comments", "write"), doc), keptOut)
	g.same("a commenter's anchor", g.export(doc), []Piece{{"one", fields{"comment": []any{"c"}}}, {Insert: " two"}})
	g.probe("and her remark", textOf(g.export(doc+"/comments")), `why\?`)
}

// retiredCommenter comments offline and loses her pin. Her fallback must save the comment, and change no text.
func (g *auditor) retiredCommenter() {
	const doc = "late review"
	g.api("PUT", importPath(doc), `[{"insert":"one two\nthree four\nfive six\nseven"}]`)
	l := g.guest("carl", client.Options{Token: g.token("carl", "--comment", doc)})
	m := l.synced(doc)
	l.SetOffline(true)
	sure(errors.Join(m.Mark(0, 3, anchor("a")), m.Mark(19, 4, anchor("b"))))
	g.probe("retiring a commenter", g.try(patience, "retire", "--everywhere", "carl/carl"), "ok: .*")
	const edited = "one two\nthree four\nfive and six\nseven"
	g.api("PUT", importPath(doc), asJSON([]Piece{{Insert: edited}}))
	g.api("POST", pathOf(doc)+"/cut", "")
	l.saves(doc)
	g.same("the text after a commenter's fallback", g.export(doc), []Piece{{"one", fields{"comment": []any{"a"}}},
		{Insert: edited[3:19]}, {"five", fields{"comment": []any{"b"}}}, {Insert: edited[23:]}})
	sure(l.Close())
}

// formerWriter has unsent edits when she is made a reader, and reads on through cuts. Later she may write again.
func (g *auditor) formerWriter() {
	const doc = "formerly"
	g.api("PUT", importPath(doc), `[{"insert":"one two three"}]`)
	write := client.Options{Token: g.token("fay", "--write", doc)}
	l := g.guest("fay", write)
	m := l.synced(doc)
	l.SetOffline(true)
	sure(errors.Join(m.Insert(6, "X"), l.Close()))

	l = g.guest("fay", client.Options{Token: g.token("fay", "--read", doc), ReadOnly: func(string) bool { return true }})
	m = must(l.Manuscript(doc))
	for _, text := range []string{"one three", "zero one three", "zero one three four"} {
		g.api("PUT", importPath(doc), asJSON([]Piece{{Insert: text}}))
		g.api("POST", pathOf(doc)+"/cut", "")
		time.Sleep(time.Second)
	}
	g.probe("a reader's old edit waits", fmt.Sprint(m.Status().Unsaved, " ", textOf(g.export(doc))), "1 zero one three four")
	sure(l.Close())

	l = g.guest("fay", write)
	l.saves(doc)
	g.probe("that edit in the end, and the fallbacks", fmt.Sprint(textOf(g.export(doc)), " ", l.inexact.Load()), "zero one( X|X )three four 0")
	sure(l.Close())
}

// othersImages knows an image's hash, and tries to get its bytes through a manuscript of its own.
func (g *auditor) othersImages() {
	const gif = "GIF89a\x01\x00\x01\x00\x00\x00\x00;"
	hash, ivy := fmt.Sprintf("%x", sha256.Sum256([]byte(gif))), g.token("ivy", "--admin", "album", "--admin", "album/*")
	g.api("PUT", importPath("album2"), `[{"insert":"private"}]`)
	g.api("PUT", pathOf("album2")+"/images/"+hash, gif)
	g.as(ivy, "PUT", importPath("album"), asJSON([]Piece{{"\ufffc", fields{"atom": "image", "atom.src": "stet:sha256:" + hash}}}))
	for _, path := range []string{pathOf("album"), pathOf("album2"), pathOf("album/../album2")} {
		status, _ := g.as(ivy, "GET", path+"/images/"+hash, "")
		g.probe("another's image at "+path, status, "40[34]")
	}
	_, page := g.as(ivy, "GET", pathOf("album")+"/content?format=html", "")
	g.probe("an export has another's image", strings.Contains(string(page), "base64"), "false")
}

// A lone is a `stet serve` with flags of its own.
type lone struct {
	*auditor
	*process
}

func (g *auditor) startLone(name string, flags ...string) lone {
	p := g.serve(name, "", "", flags...)
	g.Start(p)
	g.await(p)
	return lone{g, p}
}

func (n lone) guest(name string, o client.Options) *guest {
	o.Servers = []string{n.HTTP}
	return n.auditor.guest(name, o)
}

func (n lone) text(doc string) string {
	_, answer := call("GET", n.HTTP, exportPath(doc), n.admin, "")
	return textOf(exported(answer))
}

// quotas meets three limits. They must hurt nobody else, and lose no edit.
func (g *auditor) quotas() {
	limits := []string{"--limit-laptops", "2", "--limit-manuscripts", "3", "--limit-stored-mib", "1"}
	n := g.startLone("limited", limits...)
	defer rig.Kill(n.process)
	refusal := func(what string, m *client.Manuscript, flag string) {
		g.expect(what+" to be refused", func() bool { return m.Status().Refusal != nil || m.Status().Unsaved == 0 })
		g.probe(what, m.Status().Refusal, ".*"+flag+".*")
	}
	var laptops []*guest
	open := func(subject, doc, typed string) *client.Manuscript {
		l := n.guest(fmt.Sprint("limited", len(laptops)), client.Options{Token: g.token(subject, "--write", "*")})
		laptops = append(laptops, l)
		m := must(l.Manuscript(doc))
		sure(m.Insert(0, typed))
		return m
	}
	saved := func(m *client.Manuscript) { laptops[len(laptops)-1].saves(m.Name()) }

	saved(open("many", "crowded", "a"))
	saved(open("many", "crowded", "b"))
	refusal("a third laptop", open("many", "crowded", "c"), "limit-laptops")
	saved(open("other", "crowded", "d"))

	maker := g.token("maker", "--write", "*")
	create := func(doc string) int {
		status, _ := call("PUT", n.HTTP, pathOf(doc), maker, "")
		return status
	}
	g.probe("four new manuscripts", []int{create("m1"), create("m2"), create("m3"), create("m4")}, `\[201 201 201 429\]`)
	refusal("a laptop's new manuscript", open("maker", "m5", "kept"), "limit-manuscripts")

	t, typed := g.draw(42), ""
	m := open("hoarder", "hoard", "")
	for m.Status().Refusal == nil && len(typed) < 8<<20 {
		paste := noise(t.Rand, 100_000)
		typed += paste
		sure(m.Insert(m.Len(), paste))
		eventually(func() bool { return m.Status().Refusal != nil || m.Status().Unsaved == 0 })
	}
	refusal("more than may be stored", m, "limit-stored-mib")
	status, _ := call("PUT", n.HTTP, importPath("m1"), g.token("hoarder", "--write", "*"), `[{"insert":"more"}]`)
	g.probe("an import after that, and what it leaves", fmt.Sprint(status, " ", n.text("m1")), "429 ")

	rig.Terminate(n.process)
	g.Start(n.process)
	g.await(n.process)
	create("m6") // a node learns the cluster's total only when it next reports its own
	g.probe("more new manuscripts, after a restart", create("m7"), "429")

	rig.Kill(n.process)
	n.Command = n.Command[:len(n.Command)-len(limits)]
	g.Start(n.process)
	for _, l := range laptops {
		l.saves(l.Manuscripts()[0])
		g.probe("fallbacks after a limit", l.inexact.Load(), "0")
		sure(l.Close())
	}
	letters := []byte(n.text("crowded"))
	slices.Sort(letters)
	g.probe("the refused edits, once the limits are lifted", fmt.Sprint(string(letters), n.text("m5"), n.text("hoard") == typed), "abcdkepttrue")
}

// pinned waits until some pins are old, cuts, and returns the names of the laptops that still have one.
func (n lone) pinned(doc string) []string {
	var stat struct{ Pins []struct{ Name string } }
	for round := range 3 {
		time.Sleep(3 * time.Second)
		call("PUT", n.HTTP, importPath(doc), n.admin, asJSON([]Piece{{Insert: n.text(doc) + fmt.Sprint("\n", round)}}))
		_, answer := call("POST", n.HTTP, pathOf(doc)+"/cut", n.admin, "")
		decode(answer, &stat)
	}
	var names []string
	for _, pin := range stat.Pins {
		names = append(names, regexp.MustCompile(`.*/`).ReplaceAllString(pin.Name, ""))
	}
	slices.Sort(names)
	return names
}

// expiringPins has laptops ask for a pin of two seconds. It may expire only for those that have only looked, and are away.
func (g *auditor) expiringPins() {
	const doc = "browsed"
	n := g.startLone("expiring")
	defer rig.Kill(n.process)
	call("PUT", n.HTTP, importPath(doc), g.admin, `[{"insert":"one\ntwo\nthree\nfour\nfive\nsix\nseven\neight"}]`)
	laptops := map[string]*guest{}
	for _, name := range []string{"looker", "typist", "keeper", "stayer", "latecomer", "plain"} {
		o := client.Options{Token: g.admin, PinExpiry: 2 * time.Second}
		if name == "plain" {
			o.PinExpiry = 0
		}
		l := n.guest(name, o)
		laptops[name] = l
		switch m := l.synced(doc); name {
		case "typist":
			sure(m.Insert(0, "typed "))
		case "keeper":
			sure(m.KeepOffline())
			g.expect("a pin to be made permanent", func() bool { return !m.Status().PinExpires })
		}
		l.synced(doc)
		l.SetOffline(name != "stayer")
	}
	late := must(laptops["latecomer"].Manuscript(doc))
	sure(late.Insert(strings.Index(late.Text(), "four"), "late "))
	g.probe("the pins that have not expired", n.pinned(doc), `\[keeper plain stayer typist\]`)
	for name, l := range laptops {
		l.saves(doc)
		g.probe("the notices of the "+name, l.notices.Load(), map[bool]string{false: "0", true: "1"}[name == "latecomer"])
		sure(l.Close())
	}
	g.probe("an edit made under an expired pin", n.text(doc), "typed one\ntwo\nthree\nlate four\nfive\nsix\nseven\neight\n0\n1\n2")
}

// pinLimit has the service expire a writer's pin. Its edits must arrive all the same.
func (g *auditor) pinLimit() {
	const doc = "neglected"
	n := g.startLone("impatient", "--pin-limit", "2s")
	defer rig.Kill(n.process)
	away, here := n.guest("absent", client.Options{Token: g.admin}), n.guest("present", client.Options{Token: g.admin})
	m := away.synced(doc)
	sure(m.Insert(0, "one\ntwo\nthree"))
	away.synced(doc)
	here.synced(doc)
	away.SetOffline(true)
	sure(m.Insert(0, "late "))
	g.probe("the pins within --pin-limit", n.pinned(doc), `\[present\]`)
	away.saves(doc)
	g.probe("the text after that, and the notices", fmt.Sprint(n.text(doc), " ", away.notices.Load(), here.notices.Load()), "late one\ntwo\nthree\n0\n1\n2 1 0")
	sure(errors.Join(away.Close(), here.Close()))
}
