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

// A look has the types of mark that some CSS turns on or off, and "hidden" if it hides the text.
type look map[string]setting

type setting struct {
	on   bool
	rank int // the highest wins
}

// A rule's rank is its place in the page, plus one of these if it applies.
const (
	namesElement = 1 << 28
	isOwnStyle   = 1 << 29
)

func lookOf(css string, rank int) look {
	css, found := strings.ToLower(css), look{}
	for _, m := range marksOfStyle {
		if m.pattern.MatchString(css) {
			found[m.typ] = setting{true, rank}
		}
	}
	if notBold.MatchString(css) {
		found["bold"] = setting{false, rank}
	}
	if notItalic.MatchString(css) {
		found["italic"] = setting{false, rank}
	}
	if hides.MatchString(css) {
		found["hidden"] = setting{true, rank}
	}
	return found
}

// A styleSheet has the look of each selector. Google Docs and e-books write their italics as classes.
type styleSheet struct {
	looks map[string]look
	rules int
}

var (
	cssComment = regexp.MustCompile(`(?s)/\*.*?\*/|<!--|-->`)
	cssOfPaper = regexp.MustCompile(`@media\s+(only\s+)?print\s*\{([^{}]*\{[^{}]*\})*`)
	cssRule    = regexp.MustCompile(`([^{};]*)\{([^{}]*)\}`)
)

func (s *styleSheet) read(css string) {
	css = cssOfPaper.ReplaceAllString(cssComment.ReplaceAllString(css, ""), "")
	for _, rule := range cssRule.FindAllStringSubmatch(css, -1) {
		s.rules++
		ofClass, ofElement := lookOf(rule[2], s.rules), lookOf(rule[2], s.rules+namesElement)
		for selector := range strings.SplitSeq(rule[1], ",") {
			found := ofElement
			if selector = strings.TrimSpace(selector); strings.HasPrefix(selector, ".") {
				found = ofClass
			}
			if len(found) > 0 {
				s.looks[selector] = s.looks[selector].and(found)
			}
		}
	}
}

// and returns two looks together.
func (l look) and(other look) look {
	if len(l) == 0 {
		return other
	} else if len(other) == 0 {
		return l
	}
	both := maps.Clone(l)
	for typ, s := range other {
		if s.rank > both[typ].rank {
			both[typ] = s
		}
	}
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
			all = all.and(r.sheet.looks["."+class]).and(r.sheet.looks[n.Data+"."+class])
		}
	}
	css := attribute(n, "style")
	if css != "" {
		all = all.and(lookOf(css, isOwnStyle))
	}
	if all["hidden"].on {
		r.Lost.Add(lostHiding)
	}
	for _, m := range marksOfStyle {
		if s, said := all[m.typ]; s.on {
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
