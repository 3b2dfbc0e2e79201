package convert

import (
	"maps"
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

const (
	lostLooks  = "colours, fonts and sizes were left out"
	lostHiding = "hidden text is now shown"
)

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
	notItalic   = regexp.MustCompile(`font-style:\s*normal`)
	keepsSpaces = regexp.MustCompile(`white-space:\s*(pre-wrap|break-spaces)`)
	hides       = regexp.MustCompile(`display:\s*none|visibility:\s*hidden`)
	otherLooks  = regexp.MustCompile(`color:|font-family:|font-size:`)
)

// A look has the types of mark that some CSS turns on (true) or off (false), and "hidden" if it hides the text.
type look map[string]bool

func lookOf(css string) look {
	found := look{}
	for _, m := range marksOfStyle {
		if m.pattern.MatchString(css) {
			found[m.typ] = true
		}
	}
	if notBold.MatchString(css) {
		found["bold"] = false
	}
	if notItalic.MatchString(css) {
		found["italic"] = false
	}
	if hides.MatchString(css) {
		found["hidden"] = true
	}
	return found
}

// A styleSheet has the look of each selector. Google Docs and e-books write their italics as classes.
type styleSheet map[string]look

var (
	cssComment = regexp.MustCompile(`(?s)/\*.*?\*/`)
	cssRule    = regexp.MustCompile(`([^{};]*)\{([^{}]*)\}`)
)

func (s styleSheet) read(css string) {
	for _, rule := range cssRule.FindAllStringSubmatch(cssComment.ReplaceAllString(css, ""), -1) {
		found := lookOf(rule[2])
		for selector := range strings.SplitSeq(rule[1], ",") {
			if selector = strings.TrimSpace(selector); len(found) > 0 {
				s[selector] = s[selector].and(found)
			}
		}
	}
}

// and returns a look with a later one over it.
func (l look) and(later look) look {
	if len(l) == 0 {
		return later
	} else if len(later) == 0 {
		return l
	}
	both := maps.Clone(l)
	maps.Copy(both, later)
	return both
}

// styled returns the scope that an element's classes and style give.
func (r *htmlReader) styled(n *html.Node, in scope) scope {
	if in.inCode {
		return in
	}
	var all look
	for class := range strings.FieldsSeq(attribute(n, "class")) {
		if !headings[n.Data] { // whose class says only how headings look
			all = all.and(r.sheet["."+class]).and(r.sheet[n.Data+"."+class])
		}
	}
	css := attribute(n, "style")
	if css != "" {
		all = all.and(lookOf(css))
	}
	if all["hidden"] {
		r.Lost.Add(lostHiding)
	}
	for _, m := range marksOfStyle {
		if on, said := all[m.typ]; on {
			in = r.with(in, blocks.Mark{Type: m.typ})
		} else if said {
			in.marks = withoutMark(in.marks, m.typ)
			r.copied += len(in.marks)
		}
	}
	if css == "" {
		return in
	}
	if keepsSpaces.MatchString(css) {
		in.space = nil
	}
	if otherLooks.MatchString(css) {
		r.Lost.Add(lostLooks)
	}
	return in
}
