package convert

import (
	"bytes"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/yuin/goldmark"
	"github.com/yuin/goldmark/ast"
	"github.com/yuin/goldmark/extension"
	"github.com/yuin/goldmark/parser"
	"github.com/yuin/goldmark/renderer/html"
	"github.com/yuin/goldmark/text"
	"github.com/yuin/goldmark/util"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/internal/convert/document"
)

// Markdown is read by way of HTML, which lets its raw HTML through to the one place where that is made harmless.
var commonMark = goldmark.New(
	goldmark.WithParser(parser.NewParser(
		parser.WithBlockParsers(blockParsers()...),
		parser.WithInlineParsers(parser.DefaultInlineParsers()...),
		parser.WithParagraphTransformers(parser.DefaultParagraphTransformers()...),
	)),
	goldmark.WithExtensions(extension.Strikethrough, extension.Table, extension.TaskList, footnotes{}),
	goldmark.WithRendererOptions(html.WithUnsafe()),
	goldmark.WithParserOptions(
		parser.WithBlockParsers(util.Prioritized(nesting{}, 0)),
		parser.WithInlineParsers(util.Prioritized(meter{}, 0)),
		parser.WithParagraphTransformers(util.Prioritized(meter{}, 0), util.Prioritized(extraCells{}, 1)),
	),
)

// A meter stops the parser before hostile input can keep it busy for long. Its time is quadratic within a paragraph:
// 100 kB of "_a* " takes seconds. So each marker is charged its paragraph's length, and so is each line.
type meter struct{}

const budget = 1 << 32 // some seconds at worst, and several times what a book with a mark on every word needs

const maxFilled = 1 << 20 // cells that the tables' rows leave out

var (
	spentKey   = parser.NewContextKey()
	filledKey  = parser.NewContextKey()
	errSwollen = errors.New("its links or tables would make it many times as long; import HTML")
	errTangled = errors.New("its paragraphs are too long for so many marks; break them up, or import HTML")
)

func (meter) charge(block ast.Node, times int, pc parser.Context) {
	if lines := block.Lines(); lines.Len() > 0 {
		spent := pc.ComputeIfAbsent(spentKey, func() any { return new(int64) }).(*int64)
		*spent += int64(times) * int64(lines.At(lines.Len()-1).Stop-lines.At(0).Start)
		if *spent > budget {
			panic(errTangled) // goldmark has no other way out
		}
	}
}

func (meter) Trigger() []byte { return []byte("*_~[]") }

func (m meter) Parse(block ast.Node, _ text.Reader, pc parser.Context) ast.Node {
	m.charge(block, 1, pc)
	return nil
}

func (m meter) Transform(p *ast.Paragraph, r text.Reader, pc parser.Context) {
	m.charge(p, p.Lines().Len(), pc)
	// If it is a table, each short row will be filled up with cells.
	widest, written := 0, 0
	for i := range p.Lines().Len() {
		line := p.Lines().At(i)
		bars := bytes.Count(line.Value(r.Source()), []byte("|"))
		widest = max(widest, bars)
		written += bars
	}
	filled := pc.ComputeIfAbsent(filledKey, func() any { return new(int) }).(*int)
	*filled += widest*p.Lines().Len() - written
	if *filled > maxFilled {
		panic(errSwollen)
	}
}

// extraCells reports the text in a table's row beyond the columns of its header, which GitHub's Markdown drops.
type extraCells struct{}

var (
	lostKey    = parser.NewContextKey()
	headerRule = regexp.MustCompile(`^[\s|:-]*-[\s|:-]*$`)
)

func (extraCells) Transform(p *ast.Paragraph, r text.Reader, pc parser.Context) {
	lost, _ := pc.Get(lostKey).(*document.Losses)
	cellsOf := func(line int) int {
		segment := p.Lines().At(line)
		row := bytes.ReplaceAll(segment.Value(r.Source()), []byte(`\|`), []byte("."))
		return 1 + bytes.Count(bytes.TrimPrefix(bytes.TrimSpace(bytes.TrimRight(row, "| \t\n")), []byte("|")), []byte("|"))
	}
	columns := 0
	for i := 1; i < p.Lines().Len() && lost != nil; i++ {
		if line := p.Lines().At(i); columns == 0 && headerRule.Match(line.Value(r.Source())) {
			columns = cellsOf(i)
		} else if columns > 0 && cellsOf(i) > columns {
			lost.Add("cells beyond the columns of a table's header were left out")
		}
	}
}

// A boundedBuffer stops the renderer, which repeats a link's address wherever the text refers to it.
type boundedBuffer struct {
	data []byte
	most int
}

func (b *boundedBuffer) Write(p []byte) (int, error) {
	b.data = append(b.data, p...)
	if len(b.data) > b.most {
		panic(errSwollen)
	}
	return len(p), nil
}

// nesting stops the parser where blocks nest too deeply, since each costs it another look at its line. It is a parser of
// blocks that is asked first, and never opens one.
type nesting struct{ parser.BlockParser }

const maxNesting = 200 // a list and its item are two

var errNested = fmt.Errorf("quotes, lists or footnotes nest more than %d deep", maxNesting/2)

func (nesting) Trigger() []byte             { return []byte(">-+*0123456789[") }
func (nesting) CanInterruptParagraph() bool { return true }
func (nesting) CanAcceptIndentedLine() bool { return false }

func (nesting) Open(parent ast.Node, _ text.Reader, _ parser.Context) (ast.Node, parser.State) {
	for depth := 0; parent != nil; parent = parent.Parent() {
		if depth++; depth > maxNesting {
			panic(errNested)
		}
	}
	return nil, parser.NoChildren
}

func parseMarkdown(file []byte, d *document.Document) error {
	file, _ = cutVersionComment(file)
	file = []byte(lineEnds.Replace(string(file)))
	if found := frontMatter.Find(file); found != nil {
		d.Lost.Add("the front matter, such as a title between two lines of ---, was left out")
		file = file[len(found):]
	}
	if err := readMarkdown(file, definedNotes(file), d); err != nil || d.Version != "" {
		return err
	}
	for n := range d.Tree.All() { // GitHub links these, but an export's plain text must read back as that
		if n.Type != "codeBlock" && slices.ContainsFunc(n.Content, func(c *blocks.Node) bool {
			return !document.Has(c, "link") && !document.Has(c, "code") && bareAddress.MatchString(c.Text)
		}) {
			d.Lost.Add("web addresses without < and > around them did not become links")
		}
	}
	return nil
}

var (
	bareAddress = regexp.MustCompile(`https?://\w`)
	lineEnds    = strings.NewReplacer("\r\n", "\n", "\r", "\n")
	frontMatter = regexp.MustCompile(`^\s*(?:---[ \t]*\n(?:#.*\n)*[\w"'-][^:\n]*:(?s:.*?)\n(?:---|\.\.\.)|\+\+\+\n(?s:.*?)\n\+\+\+)[ \t]*(?:\n|$)`)
)

// parseText lists it if a file that was not exported reads otherwise as Markdown than it does line by line.
func parseText(file []byte, d *document.Document) error {
	if err := parseMarkdown(file, d); err != nil || d.Version != "" {
		return err
	}
	rest := d.Tree.Content
	for line := range strings.Lines(lineEnds.Replace(string(file))) {
		if line = strings.TrimSpace(line); line == "" {
			continue
		} else if len(rest) == 0 || rest[0].Type != "paragraph" || strings.TrimSpace(rest[0].PlainText()) != line {
			d.Lost.Add(fmt.Sprintf("the text was read as Markdown, which joins lines and takes signs such as * for formats, first at %.40q", line))
			break
		}
		rest = rest[1:]
	}
	return nil
}

// readMarkdown reads Markdown in which some footnotes are defined.
func readMarkdown(b []byte, notes map[string]int, d *document.Document) (err error) {
	defer func() {
		if p := recover(); p != nil {
			err = fmt.Errorf("%v", p)
		}
	}()
	out := boundedBuffer{most: 16<<20 + 16*len(b)}
	context := parser.NewContext()
	context.Set(notesKey, notes)
	context.Set(lostKey, &d.Lost)
	root := commonMark.Parser().Parse(text.NewReader(b), parser.WithContext(context))
	if err := commonMark.Renderer().Render(&out, b, root); err != nil {
		return err
	}
	noteDefinitions(root, &d.Lost)
	return readHTML(escapeRunaways(out.data), wrappedSpace, d)
}

var likeAddress = regexp.MustCompile(`[/:#]|\.\w`)

// noteDefinitions reports the lines, such as "[Mom]: Okay.", that were taken to define a link, and may not be meant to.
func noteDefinitions(root ast.Node, lost *document.Losses) {
	var definitions []*ast.LinkReferenceDefinition
	used := map[string]bool{}
	ast.Walk(root, func(n ast.Node, entering bool) (ast.WalkStatus, error) {
		if definition, ok := n.(*ast.LinkReferenceDefinition); ok && entering {
			definitions = append(definitions, definition)
		} else if link, ok := n.(*ast.Link); ok {
			used[string(link.Destination)] = true
		} else if image, ok := n.(*ast.Image); ok {
			used[string(image.Destination)] = true
		}
		return ast.WalkContinue, nil
	})
	for _, definition := range definitions {
		if !used[string(definition.Destination)] || !likeAddress.Match(definition.Destination) {
			lost.Add(fmt.Sprintf("lines that start with [%.40s]: were taken for the addresses of links, and left out", definition.Label))
		}
	}
}
