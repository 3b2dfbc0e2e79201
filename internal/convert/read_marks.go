package convert

import (
	"regexp"
	"slices"
	"strings"

	"golang.org/x/net/html"

	"github.com/stetsync/stet/blocks"
)

var markOfTag = map[string]string{
	"b": "bold", "strong": "bold", "i": "italic", "em": "italic", "cite": "italic", "u": "underline", "ins": "underline",
	"s": "strike", "strike": "strike", "del": "strike", "code": "code", "tt": "code", "kbd": "code",
	"sup": "superscript", "sub": "subscript",
}

// marked returns the scope inside an inline element.
func (r *htmlReader) marked(n *html.Node, in scope) scope {
	typ := markOfTag[n.Data]
	switch tracked := attribute(n, "data-author") != ""; {
	case attribute(n, dataMarks) != "":
		in.marks = slices.Concat(in.marks, decodeAttribute[[]blocks.Mark](n, dataMarks))
		r.copied += len(in.marks)
		return in
	case in.inCode:
		return in
	case attribute(n, "data-comment") != "":
		typ = "comment"
	case n.Data == "ins" && tracked:
		typ = "insertion"
	case n.Data == "del" && tracked:
		typ = "deletion"
	case n.Data == "a" && attribute(n, "href") != "":
		typ = "link"
	case hasClass(n, "smallcaps"):
		typ = "smallCaps"
	case n.Data == "mark" || n.Data == "font":
		r.Lost.Add(lostLooks)
	}
	if typ == "" || typ == "bold" && notBold.MatchString(attribute(n, "style")) {
		return in
	}
	mark := blocks.Mark{Type: typ, Attrs: readAttrs(n, typ)}
	if typ == "link" {
		mark.Attrs["href"] = strings.TrimSpace(mark.Attrs.String("href"))
	}
	return r.with(in, mark)
}

func (r *htmlReader) with(in scope, mark blocks.Mark) scope {
	if mark.Type != "comment" && mark.Type != "insertion" && mark.Type != "deletion" {
		in.marks = withoutMark(in.marks, mark.Type)
	}
	in.marks = append(slices.Clip(in.marks), mark)
	r.copied += len(in.marks)
	return in
}

func withoutMark(marks []blocks.Mark, typ string) []blocks.Mark {
	isIt := func(m blocks.Mark) bool { return m.Type == typ }
	if !slices.ContainsFunc(marks, isIt) {
		return marks
	}
	return slices.DeleteFunc(slices.Clone(marks), isIt)
}

const lostLooks = "colours, fonts and sizes were left out"

// Word processors write formatting as styles.
var (
	marksOfStyle = []struct {
		typ     string
		pattern *regexp.Regexp
	}{
		{"bold", regexp.MustCompile(`font-weight:\s*(bold|[6-9]00)`)},
		{"italic", regexp.MustCompile(`font-style:\s*italic`)},
		{"strike", regexp.MustCompile(`text-decoration[-a-z]*:[^;]*line-through`)},
		{"underline", regexp.MustCompile(`text-decoration[-a-z]*:[^;]*underline`)},
		{"superscript", regexp.MustCompile(`vertical-align:\s*super`)},
		{"subscript", regexp.MustCompile(`vertical-align:\s*sub`)},
		{"smallCaps", regexp.MustCompile(`font-variant[-a-z]*:\s*small-caps`)},
	}
	notBold     = regexp.MustCompile(`font-weight:\s*(normal|[1-5]00)`)
	keepsSpaces = regexp.MustCompile(`white-space:\s*(pre-wrap|break-spaces)`)
	otherLooks  = regexp.MustCompile(`color:|font-family:|font-size:`)
)

// styled returns the scope that an element's style gives.
func (r *htmlReader) styled(n *html.Node, in scope) scope {
	css := attribute(n, "style")
	if css == "" || in.inCode {
		return in
	}
	for _, m := range marksOfStyle {
		if m.pattern.MatchString(css) {
			in = r.with(in, blocks.Mark{Type: m.typ})
		}
	}
	if notBold.MatchString(css) {
		in.marks = withoutMark(in.marks, "bold")
		r.copied += len(in.marks)
	}
	if keepsSpaces.MatchString(css) {
		in.space = nil
	}
	if otherLooks.MatchString(css) {
		r.Lost.Add(lostLooks)
	}
	return in
}
