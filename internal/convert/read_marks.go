package convert

import (
	"slices"
	"strings"

	"golang.org/x/net/html"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/internal/convert/document"
)

var markOfTag = map[string]string{
	"b": "bold", "strong": "bold", "i": "italic", "em": "italic", "cite": "italic", "u": "underline", "ins": "underline",
	"s": "strike", "strike": "strike", "del": "strike", "code": "code", "tt": "code", "kbd": "code",
	"sup": "superscript", "sub": "subscript",
}

const lostInCode = "formats and links within preformatted text were left out"

// marked returns the scope inside an inline element.
func (r *htmlReader) marked(n *html.Node, in scope) scope {
	typ := markOfTag[n.Data]
	switch tracked := attribute(n, "data-author") != ""; {
	case attribute(n, dataMarks) != "":
		in.marks = slices.Concat(in.marks, decodeAttribute[[]blocks.Mark](n, dataMarks))
		r.copied += len(in.marks)
		return in
	case in.inCode:
		if address := attribute(n, "href"); typ != "" && typ != "code" || address != "" && address[0] != '#' {
			r.Lost.Add(lostInCode)
		}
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
		r.Lost.Add(document.LostLooks)
	}
	// A page may show deleted words in red, in place of a line. They are deleted all the same.
	if typ == "" || n.Data != "del" && lookOf(attribute(n, "style"), isOwnStyle).turnsOff(typ) {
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
