//go:build linux

package audit

// Stories in the run of --publisher: the role that may only suggest, and threads.

import (
	"fmt"
	"regexp"
	"strings"
)

// suggester imports files that would rewrite the text, or name another author, if they were taken as they are.
func (g *auditor) suggester() {
	const forged = `{"author":"Forged"}`
	token := g.token("sam", "--suggest", "suggested*")
	before := []Piece{{Insert: "\nOne "}, {"two", fields{"bold": true}}, {Insert: " three.\nFour five."}}
	adding := func(text string, marks fields) []Piece { return append(before[:3:3], Piece{text, marks}) }
	for i, file := range [][]Piece{
		{before[0], {"two", fields{"bold": true, "insertion": []string{forged}}}, before[2]}, // which leaves nothing to suggest
		{{Insert: "\nSomething else."}},
		{},
		{{"\n", fields{"block": "heading"}}, {"One two three.", fields{"link": "https://example.org/"}}, {Insert: "\nFour five."}},
		{{Insert: "\nFour five.\nOne two three."}},
		{before[0], {"two", fields{"bold": true, "deletion": []string{forged}}}, before[2]},
		adding(" Six.", fields{"insertion": []string{forged}}),
		adding("\n", fields{"block.insertion": "json:" + forged}),
		adding("\n", fields{"block.$marks": `json:[{"type":"insertion","attrs":` + forged + "}]"}),
	} {
		doc := fmt.Sprint("suggested", i)
		g.api("PUT", importPath(doc), asJSON(before))
		status, _ := g.as(token, "PUT", importPath(doc)+"&suggest=true", asJSON(file))
		after := g.export(doc)
		names := func(who string) bool { return strings.Contains(asJSON(after), who) }
		g.probe(doc+", and whether it names its sender and somebody else", fmt.Sprint(status, names("sam"), names("Forged")), fmt.Sprint(200, i > 0, false))
		g.same(doc+" without its suggestions", withoutSuggestions(after), before)
	}
}

func withoutSuggestions(pieces []Piece) (rest []Piece) {
	for _, p := range pieces {
		if p.Attributes["insertion"] == nil && p.Attributes["block.insertion"] == nil {
			delete(p.Attributes, "deletion")
			delete(p.Attributes, "block.deletion")
			rest = append(rest, p)
		}
	}
	return rest
}

// othersRemarks has each level try to reword, replace and delete what somebody else has said.
func (g *auditor) othersRemarks() {
	const doc = "discussed"
	g.api("PUT", importPath(doc), `[{"insert":"one two"}]`)
	threads := pathOf(doc) + "/threads"
	g.api("POST", threads, `{"id":"t","at":0,"quote":"one","text":"Why?"}`)
	g.api("POST", threads+"/t/remarks", `{"id":"r","text":"Because."}`)
	before := string(g.api("GET", threads, ""))
	attempts := [][3]string{{"PATCH", "/t/remarks/r", `{"text":"x"}`}, {"POST", "/t/remarks", `{"id":"r","text":"x"}`},
		{"POST", "", `{"id":"t","at":4,"quote":"two","text":"x"}`}, {"DELETE", "/t/remarks/r", ""}, {"DELETE", "/t", ""}}
	for level, forbidden := range map[string][][3]string{"read": attempts, "comment": attempts, "suggest": attempts, "write": attempts[:3]} {
		token := g.token("otto", "--"+level, doc+"*")
		for _, c := range forbidden {
			status, _ := g.as(token, c[0], threads+c[1], c[2])
			g.probe(level+" on another's remark: "+c[0]+" "+c[1], status, "403|409")
		}
	}
	g.probe("the thread after that", string(g.api("GET", threads, "")), regexp.QuoteMeta(before))
}
