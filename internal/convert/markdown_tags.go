package convert

import (
	"bytes"
	"regexp"
	"slices"
	"strings"

	"github.com/yuin/goldmark/ast"
	"github.com/yuin/goldmark/parser"
	"github.com/yuin/goldmark/text"
	"github.com/yuin/goldmark/util"
)

// Prose may have a placeholder such as <title>, or a stray "<!--". As HTML, that would run on and hide the rest of the
// book. So in Markdown it is HTML only if it also ends, and is otherwise text.

// blockParsers returns goldmark's own, except that a block of HTML must have its end.
func blockParsers() []util.PrioritizedValue {
	all := parser.DefaultBlockParsers()
	for i, p := range all {
		if block := p.Value.(parser.BlockParser); bytes.Equal(block.Trigger(), []byte("<")) {
			all[i].Value = endedHTML{block}
		}
	}
	return all
}

type endedHTML struct{ parser.BlockParser }

var (
	// runsOn matches the start of a block of HTML that no blank line ends. Each group has an entry in blockEnds.
	runsOn    = regexp.MustCompile(`(?i)^ {0,3}<(?:(script\b)|(pre\b)|(style\b)|(textarea\b)|(!--)|(\?)|(!\[CDATA\[)|(![A-Z]))`)
	blockEnds = []string{"</script>", "</pre>", "</style>", "</textarea>", "-->", "?>", "]]>", ">"}
	finderKey = parser.NewContextKey()
)

func (p endedHTML) Open(parent ast.Node, r text.Reader, pc parser.Context) (ast.Node, parser.State) {
	line, segment := r.PeekLine()
	if start := bytes.TrimLeft(line, " \t"); bytes.HasPrefix(start, []byte("<")) && isPhrase(tagAt(start)) {
		return nil, parser.NoChildren
	}
	if found := runsOn.FindSubmatch(line); found != nil {
		source := pc.ComputeIfAbsent(finderKey, func() any { return newFinder(r.Source()) }).(*finder)
		kind := slices.IndexFunc(found[1:], func(group []byte) bool { return group != nil })
		end := source.next(blockEnds[kind], segment.Start)
		isDeclaration := blockEnds[kind] == ">" // which any later tag or quotation would seem to end
		if end == len(r.Source()) || isDeclaration && end > source.next("\n\n", segment.Start) {
			return nil, parser.NoChildren
		}
	}
	return p.BlockParser.Open(parent, r, pc)
}

// switchAttributes need no value. Nor does a name with a hyphen, such as data-footnotes.
var switchAttributes = setOf("allowfullscreen async autoplay border checked compact controls defer disabled download hidden " +
	"itemscope loop markdown multiple muted noshade nowrap open playsinline readonly required reversed selected")

// isPhrase reports whether what tagAt has found is words in angle brackets, such as "<Figure 3 near here>".
func isPhrase(name, tag []byte, closing bool) bool {
	if closing || tag == nil || len(name) == 0 || name[0] < 'a' || name[0] > 'z' || bytes.Contains(tag, []byte("=")) {
		return false
	}
	words := strings.Fields(strings.ToLower(strings.TrimRight(string(tag), "/>")))
	return slices.ContainsFunc(words[1:], func(word string) bool { return !switchAttributes[word] && !strings.Contains(word, "-") })
}

// A finder searches a text from positions that never decrease, so that all searches for one string take linear time.
type finder struct {
	folded []byte // in lower case
	found  map[string]int
}

func newFinder(text []byte) *finder {
	folded := slices.Clone(text)
	for i, c := range folded {
		if 'A' <= c && c <= 'Z' {
			folded[i] += 'a' - 'A'
		}
	}
	return &finder{folded, map[string]int{}}
}

// next returns where a string next starts, or the text's length.
func (f *finder) next(s string, from int) int {
	at, known := f.found[s]
	if !known || at < from {
		at = len(f.folded)
		if i := bytes.Index(f.folded[from:], []byte(s)); i >= 0 {
			at = from + i
		}
		f.found[s] = at
	}
	return at
}

// hidesContent reports whether an element's content is left out, or is not read as HTML.
func hidesContent(name string) bool {
	return skipped[name] || leftOut[name] != "" && name != "embed" || name == "xmp" || name == "plaintext" || name == "pre"
}

// proseEnds are how the HTML that is made of Markdown ends a piece of prose.
var proseEnds = strings.Split("</p>\n,</li>\n,</td>\n,</th>\n,</h1>\n,</h2>\n,</h3>\n,</h4>\n,</h5>\n,</h6>\n", ",")

// escapeRunaways turns into text each comment, and each tag that hidesContent, which does not end within its own block.
// It does the same to each phrase.
func escapeRunaways(page []byte) []byte {
	f := newFinder(page)
	var out []byte
	done := 0
	escape := func(at int) {
		out = append(append(out, page[done:at]...), "&lt;"...)
		done = at + 1
	}
	for at := f.next("<", 0); at < len(page); at = f.next("<", at+1) {
		name, tag, closing := tagAt(page[at:])
		end, isComment := "</"+string(name), bytes.HasPrefix(name, []byte("!--"))
		isEmptyDrawing := (string(name) == "svg" || string(name) == "math") && bytes.HasSuffix(tag, []byte("/>"))
		if isPhrase(name, tag, closing) {
			escape(at)
			continue
		} else if isComment {
			end = "-->"
		} else if closing || !hidesContent(string(name)) || isEmptyDrawing {
			continue
		}
		ends := f.next(end, at)
		if ends == len(page) || slices.ContainsFunc(proseEnds, func(s string) bool { return f.next(s, at) < ends }) {
			escape(at)
		} else if isComment {
			at = ends
		}
	}
	return append(out, page[done:]...)
}
