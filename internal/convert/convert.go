// Package convert reads and writes manuscripts as files: Markdown, HTML, Word, ProseMirror's JSON and Quill Deltas.
//
// Nothing is copied through. Input is reduced to a tree of blocks, and output is written afresh from one, so no script,
// style or unsafe link survives in either direction. What cannot be kept is counted in the document's Lost.
package convert

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/convert/document"
	"github.com/stetsync/stet/internal/convert/docx"
)

// A Format is one way to write a manuscript down.
type Format struct {
	Name, MediaType string
	Extensions      []string
	HoldsImages     bool // their bytes, and not only their addresses
	HoldsThreads    bool // what comments say, and not only their anchors
	Binary          bool

	parse     func(file []byte, into *document.Document) error // sets the Tree, or else the Text
	render    func(*document.Document) []byte
	version   func(file []byte) string
	endsNotes bool // it has the footnotes apart from the body
}

// The formats.
var (
	Markdown = &Format{
		Name: "markdown", MediaType: "text/markdown", Extensions: []string{".md", ".markdown"},
		parse: parseMarkdown, render: renderMarkdown, version: versionInComment, endsNotes: true,
	}
	// Text is Markdown in a file that may not be meant as that. It lists what that makes of it.
	Text = &Format{
		Name: "text", MediaType: Markdown.MediaType, Extensions: []string{".txt"},
		parse: parseText, render: renderMarkdown, version: versionInComment, endsNotes: true,
	}
	// Plain is what an export gives for Text: the characters alone. It cannot be imported, or it would take all formatting away.
	Plain = &Format{Name: Text.Name, MediaType: "text/plain"}
	HTML  = &Format{
		Name: "html", MediaType: "text/html", Extensions: []string{".html", ".htm"}, HoldsImages: true,
		parse: parseHTML, render: renderHTML, version: versionInComment, endsNotes: true,
	}
	Delta = &Format{
		Name: "delta", MediaType: "application/json", Extensions: []string{".json"},
		parse: parseDelta, render: renderDelta, version: versionInJSON,
	}
	ProseMirror = &Format{
		Name: "prosemirror", MediaType: "application/vnd.prosemirror+json",
		parse: parseProseMirror, render: renderProseMirror, version: versionInJSON,
	}
	Word = &Format{
		Name: "docx", MediaType: docx.MediaType, Extensions: []string{".docx"}, HoldsImages: true, HoldsThreads: true, Binary: true,
		parse: docx.Read, render: docx.Write, version: docx.Version, endsNotes: true,
	}

	formats = []*Format{Markdown, HTML, Delta, ProseMirror, Word}
)

// Names lists the formats, for a message.
const Names = "markdown, text, html, docx, prosemirror or delta"

// Find returns the format with a name, media type or file extension, or nil.
func Find(s string) *Format {
	for _, f := range append(slices.Clip(formats), Text) {
		if s == f.Name || s == f.MediaType || slices.Contains(f.Extensions, s) {
			return f
		}
	}
	return nil
}

// ForExport returns the format in which an export answers a request for f.
func (f *Format) ForExport() *Format {
	if f == Text {
		return Plain
	}
	return f
}

// Version returns the version of the manuscript that a file was exported from, or "" if it does not say.
func (f *Format) Version(file []byte) string {
	if !f.Binary {
		file, _ = f.decode(file) // Parse reports that
	}
	return f.versionIn(file)
}

func (f *Format) versionIn(file []byte) string {
	if version := f.version(file); wellFormedVersion.MatchString(version) {
		return version
	}
	return "" // or a file could say "*", and so replace newer work without anybody asking for that
}

// maxText bounds a file, apart from the images in it.
const maxText = 16 << 20

// ErrTooLong means that a file is too long to be read.
var ErrTooLong = errors.New("apart from its images, a file may have 16 MiB; split it into several manuscripts")

// embeddedBytes counts the base64 in a file, which costs little to parse.
func embeddedBytes(file []byte) (n int) {
	for _, rest, found := bytes.Cut(file, []byte(";base64,")); found; _, rest, found = bytes.Cut(rest, []byte(";base64,")) {
		after := bytes.TrimLeft(rest, "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/=")
		n = n + len(rest) - len(after)
		rest = after
	}
	return n
}

// Parse reads a file.
func (f *Format) Parse(file []byte) (*document.Document, error) {
	if f.Binary {
		return f.read(file)
	}
	file, err := f.decode(file)
	if err != nil {
		return nil, err
	}
	if len(file) > maxText && len(file)-embeddedBytes(file) > maxText {
		return nil, ErrTooLong
	}
	return f.read(file)
}

func (f *Format) read(file []byte) (_ *document.Document, err error) {
	d := &document.Document{Version: f.versionIn(file)}
	if err := f.parse(file, d); err != nil {
		return nil, err
	}
	if d.Tree != nil {
		blocks.TakeIDs(d.Tree)
		if d.Text, err = blocks.Write(d.Tree); err != nil {
			return nil, err
		}
		for n := range d.Tree.All() {
			if (n.Type == "image" || n.Type == "horizontalRule") && !n.Inline && len(n.Content) > 0 {
				d.Lost.Add("text within an image or a rule, such as a caption, became a paragraph after it")
			}
		}
	}
	if err := CheckSize(d.Text); err != nil {
		return nil, err
	}
	d.Text = withSafeAddresses(d.Text, &d.Lost)
	d.Tree = blocks.Read(d.Text)
	if f != Delta && f != ProseMirror {
		takeLabels(d)
	}
	for n := range d.Tree.All() {
		if src := n.Attrs.String("src"); n.Type == "image" && !blocks.IsStoredImage(src) && f != Delta && f != ProseMirror {
			d.Lost.Add("images that are not within the file were kept only as addresses")
		}
	}
	return d, nil
}

const (
	maxNodes       = 2 << 20
	maxCopiedBytes = 256 << 20 // each node has its own copy of its attributes
)

// ErrTooHeavy is like ErrTooManyNodes.
var ErrTooHeavy = errors.New("repeated on each of its blocks and inline nodes, its marks would take over 256 MiB")

// ErrTooManyNodes means that a text's tree would take too much memory.
var ErrTooManyNodes = errors.New("it has over two million blocks, containers and inline nodes")

// CheckSize reports whether a text from a stranger can be made into a tree.
func CheckSize(text delta.Delta) error {
	nodes, copied := 0, int64(0)
	for _, op := range text {
		containers := strings.Count(op.Attributes.Get("in", ""), ":")
		markers := strings.Count(op.Insert, blocks.Marker)
		inline := strings.Count(op.Insert, blocks.LineBreak) + strings.Count(op.Insert, blocks.Placeholder)
		nodes += (1+containers)*markers + inline
		for _, a := range op.Attributes {
			copied += int64(markers+inline) * int64(len(a.Name)+len(a.Value))
		}
	}
	if nodes > maxNodes {
		return ErrTooManyNodes
	} else if copied > maxCopiedBytes {
		return ErrTooHeavy
	}
	return nil
}

// Render writes the Text of a document as a file, with its Version and Images if it has them. It adds to its Lost.
func (f *Format) Render(d *document.Document) []byte {
	d.Text = withSafeAddresses(d.Text, &d.Lost)
	if f != Delta {
		d.Text, _ = blocks.WithoutDropped(d.Text)
		if f == Plain {
			return []byte(d.Text.Text())
		}
		shown := d.Text
		if f == Word {
			shown = withCopiesInserted(shown)
		}
		d.Tree = blocks.Read(shown)
		if d.Version != "" {
			d.Tag = tagOf(d.Tree)
		}
		if f == Markdown || f == Text || f == Word {
			for typ := range dropValues(d.Tree) {
				d.Lost.Add(fmt.Sprintf("the values of %.40q marks were left out", typ))
			}
		}
		if f != ProseMirror {
			blocks.Conform(d.Tree)
		}
		if f == Word {
			document.JoinTwinNotes(d.Tree)
		}
		if f.endsNotes {
			document.SeparateNotes(d.Tree)
		}
		if f != Word { // which cannot hold a suggested change of style
			blocks.ShowIDs(d.Tree)
		}
		// Paragraphs that a laptop has recovered are for the manuscript's own editors to settle.
		document.DropMarks(d.Tree, func(m blocks.Mark) bool { return m.Type == "recovered" })
	}
	return f.render(d)
}

// dropValues takes the values off a tree's marks, and returns the types that had any.
func dropValues(tree *blocks.Node) map[string]bool {
	types := map[string]bool{}
	for n := range tree.All() {
		if slices.ContainsFunc(n.Marks, hasValue) {
			n.Marks = slices.Clone(n.Marks) // nodes share their marks
		}
		for i, m := range n.Marks {
			if hasValue(m) {
				types[m.Type], n.Marks[i].Value = true, nil
			}
		}
	}
	return types
}

func hasValue(m blocks.Mark) bool { return len(m.Value) > 0 }

// IsBlank reports whether a tree shows nothing but white space.
func IsBlank(tree *blocks.Node) bool {
	for n := range tree.All() {
		if !slices.Contains([]string{"doc", "paragraph", "text", "hardBreak"}, n.Type) || strings.TrimSpace(n.Text) != "" {
			return false
		}
	}
	return true
}

// isEmpty reports whether a tree is that of a manuscript with no text.
func isEmpty(tree *blocks.Node) bool {
	if len(tree.Content) != 1 {
		return len(tree.Content) == 0
	}
	only := tree.Content[0]
	return only.Type == "paragraph" && len(only.Content)+len(only.Attrs)+len(only.Marks) == 0
}

func setOf(words string) map[string]bool {
	set := map[string]bool{}
	for word := range strings.FieldsSeq(words) {
		set[word] = true
	}
	return set
}
