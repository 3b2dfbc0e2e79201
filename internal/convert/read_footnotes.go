package convert

import (
	"fmt"
	"regexp"
	"strings"

	"github.com/yuin/goldmark"
	"github.com/yuin/goldmark/ast"
	"github.com/yuin/goldmark/extension"
	east "github.com/yuin/goldmark/extension/ast"
	"github.com/yuin/goldmark/parser"
	"github.com/yuin/goldmark/renderer"
	"github.com/yuin/goldmark/text"
	"github.com/yuin/goldmark/util"
	"golang.org/x/net/html"
)

// footnotes reads "[^label]" and "[^label]: text" in Markdown. It takes only the parser of definitions from goldmark,
// whose own extension replaces the labels with numbers and drops a footnote that nothing refers to.
type footnotes struct{}

const labelPattern = `[^\s\[\]]{1,100}`

var (
	noteLabel      = regexp.MustCompile(`^[\w-]{1,100}$`) // what we write
	noteDefinition = regexp.MustCompile(`(?m)^[ >]*\[\^(` + labelPattern + `)\]:`)
	noteReference  = regexp.MustCompile(`^\[\^(` + labelPattern + `)\]`)
	notesKey       = parser.NewContextKey()
	foldedKey      = parser.NewContextKey()
)

// definedNotes counts the definitions of each label.
func definedNotes(file []byte) map[string]int {
	labels := map[string]int{}
	for _, found := range noteDefinition.FindAllSubmatch(file, -1) {
		labels[string(found[1])]++
	}
	return labels
}

func byLowerCase(defined map[string]int) map[string]string {
	labels := map[string]string{}
	for label := range defined {
		labels[strings.ToLower(label)] = max(labels[strings.ToLower(label)], label)
	}
	return labels
}

func (f footnotes) Extend(m goldmark.Markdown) {
	m.Parser().AddOptions(
		parser.WithBlockParsers(util.Prioritized(extension.NewFootnoteBlockParser(), 999)),
		parser.WithInlineParsers(util.Prioritized(f, 101)),
	)
	m.Renderer().AddOptions(renderer.WithNodeRenderers(util.Prioritized(f, 500)))
}

func (footnotes) Trigger() []byte { return []byte("![") }

// Parse reads a reference. It looks at "!" too, or "Stop![^1]" would be taken for the start of an image.
func (footnotes) Parse(_ ast.Node, block text.Reader, pc parser.Context) ast.Node {
	line, _ := block.PeekLine()
	before := ""
	if line[0] == '!' {
		before, line = "!", line[1:]
	}
	defined, _ := pc.Get(notesKey).(map[string]int)
	found := noteReference.FindSubmatch(line[:min(len(line), 512)])
	if found == nil {
		return nil
	}
	label := string(found[1])
	if defined[label] == 0 { // GitHub and Pandoc ignore the case
		label = pc.ComputeIfAbsent(foldedKey, func() any { return byLowerCase(defined) }).(map[string]string)[strings.ToLower(label)]
	}
	if label == "" {
		return nil
	}
	block.Advance(len(before) + len(found[0]))
	reference := ast.NewString(fmt.Appendf(nil, `%s<sup %s="%s"></sup>`, before, dataReference, html.EscapeString(label)))
	reference.SetCode(true) // which is written as it is
	return reference
}

func (footnotes) RegisterFuncs(r renderer.NodeRendererFuncRegisterer) {
	r.Register(east.KindFootnoteList, func(util.BufWriter, []byte, ast.Node, bool) (ast.WalkStatus, error) {
		return ast.WalkContinue, nil
	})
	r.Register(east.KindFootnote, func(w util.BufWriter, _ []byte, n ast.Node, entering bool) (ast.WalkStatus, error) {
		if entering {
			fmt.Fprintf(w, `<aside %s="%s">`, dataNote, html.EscapeString(string(n.(*east.Footnote).Ref)))
		} else {
			w.WriteString("</aside>\n")
		}
		return ast.WalkContinue, nil
	})
}
