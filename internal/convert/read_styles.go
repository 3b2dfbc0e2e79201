package convert

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/net/html"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/internal/convert/document"
)

// Word processors write formatting as CSS. Each declaration is read, or only lays out the page, or is listed.

var (
	undecorated  = regexp.MustCompile(`^text-decoration(-line)?:`) // which leaves the lines of the elements around it
	marksOfStyle = []struct {
		typ     string
		on, off *regexp.Regexp
	}{
		{"bold", regexp.MustCompile(`^font(-weight)?:(.* )?(bold|[6-9]00\b)`), regexp.MustCompile(`^font-weight:(normal|[1-5]00)`)},
		{"italic", regexp.MustCompile(`^font(-style)?:.*(italic|oblique)`), regexp.MustCompile(`^font-style:normal`)},
		{"strike", regexp.MustCompile(`^text-decoration[-a-z]*:.*line-through`), undecorated},
		{"underline", regexp.MustCompile(`^text-decoration[-a-z]*:.*underline`), undecorated},
		{"superscript", regexp.MustCompile(`^vertical-align:(super|\+?[.0]*[1-9])`), nil},
		{"subscript", regexp.MustCompile(`^vertical-align:(sub|-[.0]*[1-9])`), nil},
		{"smallCaps", regexp.MustCompile(`^font(-variant[-a-z]*)?:.*small-caps`), nil},
	}
	lossesOfStyle = []struct {
		loss    string
		pattern *regexp.Regexp
	}{
		{"", regexp.MustCompile(`^(-|mso-|margin|padding|border|(m..-)?(width|height)|line-height|text-(align|indent|decoration|autospace|rendering|justify)|` +
			`page|break-|orphans|widows|float|clear|overflow|hyphens|(letter|word)-|tab-|box-|flex|grid|gap|align-|justify-|column|table-|outline|cursor|` +
			`position|top|left|right|bottom|z-index|vertical-align|white-space|font-(weight|style|variant|kerning|stretch)|` +
			`list-style(-type)?:(disc|circle|square|decimal$)|display:(inline|table|list-item)|[^:]*:(inherit|initial|normal|visible|ltr|auto|transparent)$|` +
			`text-transform:none)`)},
		{document.LostHiding, regexp.MustCompile(`^(display:none|visibility:|opacity:0$)`)},
		{document.LostLooks, regexp.MustCompile(`^(color|background|font|opacity|text-shadow)`)},
		{document.LostDirection, regexp.MustCompile(`^(direction|unicode-bidi)`)},
		{document.LostCapitals, regexp.MustCompile(`^text-transform:uppercase`)},
	}
	keepsSpaces = regexp.MustCompile(`^white-space:(pre|break-spaces)`)
	startsLine  = regexp.MustCompile(`^display:(block|flex|grid|list-item|table)`)
	setsApart   = regexp.MustCompile(`^display:(inline-)?(flex|grid)`)
	offsets     = map[string]*regexp.Regexp{
		"superscript": regexp.MustCompile(`^(top:-|bottom:\+?)[.0]*[1-9]`), "subscript": regexp.MustCompile(`^(top:\+?|bottom:-)[.0]*[1-9]`),
		relativeKey: regexp.MustCompile(`^position:relative`),
	}
)

// A look has what some CSS turns on or off: types of mark, the keys below, and "lost " with each sentence to list.
type look map[string]setting

const (
	spacesKey   = "spaces"
	fontKey     = "font"
	lineKey     = "line"
	apartKey    = "apart"
	inlineKey   = "inline"
	lossKey     = "lost "
	relativeKey = "relative"
	offsetKey   = "offset " // with a key of offsets
)

type setting struct {
	on   bool
	rank int    // the highest wins
	font string // if it is one of symbols
}

// A declaration's rank is its rule's place in the page, plus each of these that applies.
const (
	namesElement = 1 << 28
	isOwnStyle   = 1 << 29
	isImportant  = 1 << 30
)

var cssImportant = regexp.MustCompile(`!\s*important\s*$`)

// maxLook bounds the unknown properties that one look lists.
const maxLook = 32

func lookOf(css string, rank int) look {
	var plain, important []string
	for declaration := range strings.SplitSeq(strings.ToLower(css), ";") {
		if flag := cssImportant.FindStringIndex(declaration); flag != nil {
			important = append(important, declaration[:flag[0]])
		} else {
			plain = append(plain, declaration)
		}
	}
	return lookOfRank(plain, rank).and(lookOfRank(important, rank+isImportant))
}

func lookOfRank(declarations []string, rank int) look {
	found := look{}
declarations:
	for _, declaration := range declarations {
		name, value, ok := strings.Cut(declaration, ":")
		if !ok {
			continue
		}
		name, value = strings.TrimSpace(name), strings.TrimSpace(value)
		declaration = name + ":" + value
		for _, m := range marksOfStyle {
			if on := m.on.MatchString(declaration); on || m.off != nil && m.off.MatchString(declaration) {
				found[m.typ] = setting{on: on, rank: rank}
			}
		}
		for key, pattern := range offsets {
			if pattern.MatchString(declaration) {
				found[offsetKey+key] = setting{rank: rank}
			}
		}
		if name == "display" {
			found[inlineKey] = setting{on: strings.HasPrefix(value, "inline"), rank: rank}
		}
		if setsApart.MatchString(declaration) {
			found[apartKey] = setting{on: true, rank: rank}
		}
		switch {
		case name == "font-family":
			found[fontKey] = setting{rank: rank, font: symbolFontIn(value)}
		case keepsSpaces.MatchString(declaration):
			found[spacesKey] = setting{on: true, rank: rank}
		case startsLine.MatchString(declaration):
			found[lineKey] = setting{on: true, rank: rank}
			continue
		}
		for _, l := range lossesOfStyle {
			if l.pattern.MatchString(declaration) {
				if l.loss != "" {
					found[lossKey+l.loss] = setting{on: true, rank: rank}
				}
				continue declarations
			}
		}
		if len(found) < maxLook {
			found[lossKey+fmt.Sprintf("the style %.40q was left out", name)] = setting{on: true, rank: rank}
		}
	}
	return found
}

// symbolFontIn returns the first of a list of fonts, if that is one of symbols.
func symbolFontIn(list string) string {
	first, _, _ := strings.Cut(list, ",")
	if first = strings.Trim(first, `"' `); document.IsSymbolFont(first) {
		return first
	}
	return ""
}

func (l look) turnsOff(typ string) bool {
	s, said := l[typ]
	return said && !s.on
}

// isInline reports whether an element with this look stands within a line.
func (l look) isInline(n *html.Node) bool {
	if display, said := l[inlineKey]; said {
		return display.on
	}
	return !divisions[n.Data] && !headings[n.Data] && containerTypes[n.Data] == "" && !otherBlocks[n.Data]
}

var otherBlocks = setOf("html body p pre ul ol thead tbody tfoot caption")

// changesWords reports whether a look may bear on more than colours, fonts and layout.
func (l look) changesWords() bool {
	for key, s := range l {
		if s.font != "" || s.on && key != lossKey+document.LostLooks && key != spacesKey && key != lineKey && key != apartKey && key != inlineKey {
			return true
		}
	}
	return false
}

// and returns two looks together.
func (l look) and(other look) look {
	if len(l) == 0 {
		return other
	} else if len(other) == 0 {
		return l
	}
	both := maps.Clone(l)
	for key, s := range other {
		if s.rank > both[key].rank && (len(both) < 2*maxLook || !strings.HasPrefix(key, lossKey)) {
			both[key] = s
		}
	}
	return both
}

// A styleSheet has the look of each class. Google Docs and e-books write their italics so.
type styleSheet struct {
	looks   map[string]look   // by ".class" or "tag.class"
	unclear map[string]string // any other selector that changes words, by the last tag, class or id in it
	rules   int
}

var (
	cssComment  = regexp.MustCompile(`(?s)/\*.*?\*/|<!--|-->`)
	cssOfMedia  = regexp.MustCompile(`(?i)@media\s([^{};]*)\{([^{}]*\{[^{}]*\})*`)
	otherMedium = regexp.MustCompile(`(?i)^\s*((only\s+)?(print|speech|aural|braille|embossed|amzn-[\w-]+)|not\s+(screen|all)\s*$)`)
	cssRule     = regexp.MustCompile(`([^{};]*)\{([^{}]*)\}`)
	cssClass    = regexp.MustCompile(`^\w*\.[\w-]+$`)
	cssLastName = regexp.MustCompile(`([.#]?[\w-]+|\*)(\[[^\]]*\]|::?[\w-]+(\([^)]*\))?)*$`)
)

// isForScreen reports whether a list of media queries may hold on one.
func isForScreen(media string) bool {
	return slices.ContainsFunc(strings.Split(media, ","), func(query string) bool { return !otherMedium.MatchString(query) })
}

func (s *styleSheet) read(css string) {
	css = cssOfMedia.ReplaceAllStringFunc(cssComment.ReplaceAllString(css, ""), func(rules string) string {
		if isForScreen(cssOfMedia.FindStringSubmatch(rules)[1]) {
			return rules
		}
		return ""
	})
	for _, rule := range cssRule.FindAllStringSubmatch(css, -1) {
		s.rules++
		ofClass, ofElement := lookOf(rule[2], s.rules), lookOf(rule[2], s.rules+namesElement)
		for selector := range strings.SplitSeq(rule[1], ",") {
			switch selector = strings.TrimSpace(selector); {
			case cssClass.MatchString(selector) && selector[0] == '.':
				s.looks[selector] = s.looks[selector].and(ofClass)
			case cssClass.MatchString(selector):
				s.looks[selector] = s.looks[selector].and(ofElement)
			case ofClass.changesWords() && !strings.HasPrefix(selector, "@"):
				if last := cssLastName.FindStringSubmatch(selector); last != nil {
					s.unclear[last[1]] = selector
				}
			}
		}
	}
}

// styled returns the scope that an element's classes and style give, and whether it stands on lines of its own.
func (r *htmlReader) styled(n *html.Node, in scope) (_ scope, ownLines bool) {
	noteUnclear := func(name string) {
		if selector := r.sheet.unclear[name]; selector != "" && !in.inCode {
			r.Lost.Add(fmt.Sprintf("the style sheet's rule for %.40q was not applied", selector))
		}
	}
	var all look
	if !headings[n.Data] { // whose rules say only how headings look
		for class := range strings.FieldsSeq(attribute(n, "class")) {
			all = all.and(r.sheet.looks["."+class]).and(r.sheet.looks[n.Data+"."+class])
			noteUnclear("." + class)
		}
		noteUnclear("#" + attribute(n, "id"))
		if markOfTag[n.Data] == "" && n.Data != "a" && n.Data != "th" && n.Data != "q" { // likewise
			noteUnclear(n.Data)
		}
	} else if slices.ContainsFunc(strings.Fields(attribute(n, "class")), func(class string) bool {
		return r.sheet.looks["."+class].and(r.sheet.looks[n.Data+"."+class])[lossKey+document.LostHiding].on
	}) {
		r.Lost.Add(document.LostHiding)
	}
	if css := attribute(n, "style"); css != "" {
		all = all.and(lookOf(css, isOwnStyle))
	}
	if in.inCode { // where colours, bold and italics only highlight the syntax
		if all["strike"].on || all["superscript"].on || all["subscript"].on {
			r.Lost.Add(lostInCode)
		}
		if all[lossKey+document.LostHiding].on {
			r.Lost.Add(document.LostHiding)
		}
		return in, all[lineKey].on
	} else if all[apartKey].on {
		in.apart = n
	}
	if face := attribute(n, "face"); n.Data == "font" && face != "" {
		in.font = symbolFontIn(face)
	}
	for _, m := range marksOfStyle {
		if _, raises := offsets[m.typ]; raises && !all.isInline(n) {
			continue // a browser aligns only what stands within a line
		}
		isOffset := n.Data == "span" && all[offsetKey+relativeKey].rank > 0 && all[offsetKey+m.typ].rank > 0
		if all[m.typ].on || isOffset {
			in = r.with(in, blocks.Mark{Type: m.typ})
		} else if all.turnsOff(m.typ) && m.off != undecorated {
			in.marks = withoutMark(in.marks, m.typ)
			r.copied += len(in.marks)
		}
	}
	for key, s := range all {
		if loss, ok := strings.CutPrefix(key, lossKey); ok {
			r.Lost.Add(loss)
		} else if key == fontKey {
			in.font = s.font
		} else if key == spacesKey {
			in.space = nil
		}
	}
	return in, all[lineKey].on
}
