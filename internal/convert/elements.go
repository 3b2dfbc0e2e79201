package convert

import (
	"encoding/json"
	"maps"
	"regexp"
	"strconv"
	"strings"

	"golang.org/x/net/html"

	"github.com/stetsync/stet/blocks"
)

// What HTML has no way to say is written in these attributes, so that our own HTML comes back whole.
const (
	dataBlock     = "data-stet-block"     // the type of a block
	dataContainer = "data-stet-container" // of a container
	dataInline    = "data-stet-inline"    // of an inline node
	dataAttrs     = "data-stet-attrs"     // attributes, as a JSON object
	dataMarks     = "data-stet-marks"     // marks, as a JSON array
	dataContent   = "data-stet-content"   // an inline node's children, as a JSON array
	dataLabel     = "data-stet-label"     // which block it is; see labels.go
	dataReference = "data-footnote-id"    // on a footnote's reference
	dataNote      = "data-footnote-text"  // on the footnote, with the same value
)

// A property is an attribute of a node or mark that HTML has an attribute for.
type property struct {
	name, html string
	kind       propertyKind
}

type propertyKind int

const (
	words propertyKind = iota
	number
	alignment // in the style
	truth
)

var cellProperties = []property{{"colspan", "colspan", number}, {"rowspan", "rowspan", number}, {"align", "style", alignment}}

var changeProperties = []property{{"author", "data-author", words}, {"time", "datetime", words}}

var properties = map[string][]property{
	"paragraph":         {{"textAlign", "style", alignment}},
	"heading":           {{"textAlign", "style", alignment}},
	"orderedList":       {{"start", "start", number}, {"type", "type", words}},
	"taskItem":          {{"checked", "data-checked", truth}},
	"tableCell":         cellProperties,
	"tableHeader":       cellProperties,
	"image":             {{"src", "src", words}, {"alt", "alt", words}, {"title", "title", words}, {"width", "width", number}, {"height", "height", number}},
	"mention":           {{"id", "data-id", words}, {"label", "data-label", words}},
	"footnoteReference": {{"id", dataReference, words}},
	"footnote":          {{"id", dataNote, words}},
	"link":              {{"href", "href", words}, {"title", "title", words}},
	"comment":           {{"id", "data-comment", words}},
	"insertion":         changeProperties,
	"deletion":          changeProperties,
}

var (
	alignments = setOf("left center right justify")
	textAlign  = regexp.MustCompile(`text-align:\s*([a-z]+)`)
)

// write returns an attribute as HTML has it, or "" if HTML cannot say it exactly.
func (p property) write(attrs blocks.Attrs) string {
	s := attrs.String(p.name)
	switch n := attrs.Int(p.name, -1); {
	case p.kind == words && !strings.ContainsFunc(s, isControl):
		return s
	case p.kind == number && n >= 0:
		return strconv.Itoa(n)
	case p.kind == alignment && alignments[s]:
		return "text-align: " + s
	case p.kind == truth && attrs[p.name] == true:
		return "true"
	}
	return ""
}

// read returns an element's value for the attribute, or nil.
func (p property) read(element *html.Node) any {
	s := attribute(element, p.html)
	switch p.kind {
	case words:
		if s != "" {
			return s
		}
	case number:
		if n, err := strconv.ParseInt(strings.TrimSuffix(s, "px"), 10, 32); err == nil && n >= 0 {
			return float64(n)
		}
	case alignment:
		if side := alignmentOf(element); side != "" {
			return side
		}
	case truth:
		if s == "true" {
			return true
		}
	}
	return nil
}

func alignmentOf(element *html.Node) string {
	side := strings.ToLower(attribute(element, "align"))
	if found := textAlign.FindStringSubmatch(attribute(element, "style")); found != nil {
		side = found[1]
	}
	if alignments[side] {
		return side
	}
	return ""
}

// readAttrs returns the attributes that an element gives a node or mark of a type.
func readAttrs(element *html.Node, typ string) blocks.Attrs {
	attrs := blocks.Attrs{}
	for _, p := range properties[typ] {
		if value := p.read(element); value != nil {
			attrs[p.name] = value
		}
	}
	maps.Copy(attrs, decodeAttribute[blocks.Attrs](element, dataAttrs))
	if len(attrs) == 0 {
		return nil
	}
	return attrs
}

// decodeAttribute returns the JSON in an attribute, or the zero T.
func decodeAttribute[T any](element *html.Node, key string) (zero T) {
	var decoded T
	if s := attribute(element, key); s == "" || json.Unmarshal([]byte(s), &decoded) != nil {
		return zero
	}
	return decoded
}

func attribute(element *html.Node, key string) string {
	value, _ := lookUp(element, key)
	return value
}

func lookUp(element *html.Node, key string) (value string, ok bool) {
	for _, a := range element.Attr {
		if a.Key == key {
			return a.Val, true
		}
	}
	return "", false
}

// A tag is a start tag that is being written.
type tag struct {
	name  string
	attrs []html.Attribute
}

// tagFor returns a tag with the attributes of a node or mark. Those that are no property of the type go in dataAttrs.
func tagFor(name, typ string, attrs blocks.Attrs) *tag {
	t := &tag{name: name}
	left := maps.Clone(attrs)
	for _, p := range properties[typ] {
		if value := p.write(attrs); value != "" {
			t.set(p.html, value)
			delete(left, p.name)
		}
	}
	if len(left) > 0 {
		t.set(dataAttrs, string(marshal(left)))
	}
	return t
}

// set sets an attribute, or adds to the style.
func (t *tag) set(key, value string) *tag {
	for i := range t.attrs {
		if t.attrs[i].Key == key {
			if key == "style" {
				value = t.attrs[i].Val + "; " + value
			}
			t.attrs[i].Val = value
			return t
		}
	}
	t.attrs = append(t.attrs, html.Attribute{Key: key, Val: value})
	return t
}

// attributeEscapes keeps a tag on one line, and within one cell of a table in Markdown.
var attributeEscapes = strings.NewReplacer("\n", "&#10;", "|", "&#124;")

func (t *tag) start() string {
	var out strings.Builder
	out.WriteString("<" + t.name)
	for _, a := range t.attrs {
		out.WriteString(" " + a.Key + `="` + attributeEscapes.Replace(html.EscapeString(printable(a.Val))) + `"`)
	}
	return out.String() + ">"
}

func (t *tag) end() string { return "</" + t.name + ">" }
