// Package docx reads and writes Word files (Office Open XML). docs/features.md says what is kept.
//
//	archive.go     the zip file and its XML, with the limits that stop a bomb
//	styles.go      styles and list numbering, as far as they bear on structure
//	read.go        paragraphs and tables, and how flat paragraphs become lists and quotes
//	properties.go  what each property means, or what its loss is listed as
//	formula.go     formulas, as one line of text
//	read_runs.go   text, images, fields, footnotes and tracked changes
//	comments.go    comments and their replies, both ways
//	labels.go      which paragraph is which, both ways
//	stamp.go       which version and comments the file was exported with
//	write*.go      the other direction
package docx

import (
	"archive/zip"
	"bytes"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"path"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/net/html/charset"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Limits on what a file may unpack to. A full-size manuscript with a mark on every word needs under half of each.
const (
	maxParts      = 20_000
	maxXMLBytes   = 128 << 20
	maxXMLItems   = 8 << 20 // elements and attributes
	maxXMLDepth   = 256
	maxImageBytes = 256 << 20
)

// ErrTooLarge means that a file would unpack to more than is reasonable, as a zip bomb does.
var ErrTooLarge = errors.New("unpacked, it would be far larger than any manuscript")

// An archive is a Word file that is being read.
type archive struct {
	parts                          map[string]*zip.File
	xmlBytes, xmlItems, imageBytes uint64 // so far
}

func openArchive(file []byte) (*archive, error) {
	if bytes.HasPrefix(file, []byte("\xd0\xcf\x11\xe0")) {
		return nil, errors.New("it is an old .doc file, or has a password; save it as .docx without one")
	}
	if bytes.Count(file, []byte("PK\x01\x02")) > maxParts { // before the directory is read into memory
		return nil, ErrTooLarge
	}
	z, err := zip.NewReader(bytes.NewReader(file), int64(len(file)))
	if err != nil && !errors.Is(err, zip.ErrInsecurePath) {
		return nil, fmt.Errorf("it is not a Word file, or is damaged (%w)", err)
	}
	a := &archive{parts: map[string]*zip.File{}}
	for _, f := range z.File {
		a.parts[strings.ToLower(f.Name)] = f
	}
	return a, nil
}

// unpack returns a part, or nil if there is none. The zip reader fails as soon as a part exceeds the size that it claims.
func (a *archive) unpack(name string, spent *uint64, limit uint64) ([]byte, error) {
	f := a.parts[strings.ToLower(name)]
	if f == nil {
		return nil, nil
	}
	if f.UncompressedSize64 > limit-*spent {
		return nil, ErrTooLarge
	}
	*spent += f.UncompressedSize64
	in, err := f.Open()
	if err != nil {
		return nil, damaged(name, err)
	}
	defer in.Close()
	data, err := io.ReadAll(in)
	if err != nil {
		return nil, damaged(name, err)
	}
	return data, nil
}

func damaged(part string, err error) error {
	return fmt.Errorf("its part %.80q is damaged (%w)", part, err)
}

// An element is one of XML. Names are without their namespaces, which differ between the standard's two flavours.
// Its methods take nil for an element that is absent.
type element struct {
	name     string
	attrs    []xml.Attr
	children []*element
	text     string
}

// parse returns the root of a part, or nil if there is no such part.
func (a *archive) parse(name string) (*element, error) {
	data, err := a.unpack(name, &a.xmlBytes, maxXMLBytes)
	if data == nil {
		return nil, err
	}
	a.xmlItems += uint64(bytes.Count(data, []byte("<")) - bytes.Count(data, []byte("</")) + bytes.Count(data, []byte("=")))
	if a.xmlItems > maxXMLItems {
		return nil, ErrTooLarge
	}
	decoder := xml.NewDecoder(transform.NewReader(bytes.NewReader(data), unicode.BOMOverride(transform.Nop))) // it expands no entities
	decoder.CharsetReader = func(label string, in io.Reader) (io.Reader, error) {
		if strings.HasPrefix(strings.ToLower(label), "utf-16") { // which its byte order mark has dealt with
			return in, nil
		}
		return charset.NewReaderLabel(label, in)
	}
	open := []*element{{}}
	var text []byte
	for {
		token, err := decoder.Token()
		if err == io.EOF && len(open[0].children) > 0 {
			return open[0].children[0], nil
		} else if err != nil {
			return nil, damaged(name, err)
		}
		switch top := open[len(open)-1]; t := token.(type) {
		case xml.StartElement:
			if len(open) > maxXMLDepth {
				return nil, damaged(name, errors.New("it nests too deeply"))
			}
			e := &element{name: t.Name.Local, attrs: t.Attr}
			top.children = append(top.children, e)
			open = append(open, e)
			text = text[:0]
		case xml.CharData:
			text = append(text, t...)
		case xml.EndElement:
			if len(top.children) == 0 {
				top.text = string(text)
			}
			open = open[:len(open)-1]
		}
	}
}

func (e *element) all() []*element {
	if e == nil {
		return nil
	}
	return e.children
}

// child follows a path of names.
func (e *element) child(names ...string) *element {
	if len(names) == 0 {
		return e
	}
	for _, c := range e.all() {
		if c.name == names[0] {
			return c.child(names[1:]...)
		}
	}
	return nil
}

// find returns the first element with a name, at any depth.
func (e *element) find(name string) *element {
	for _, c := range e.all() {
		if c.name == name {
			return c
		} else if found := c.find(name); found != nil {
			return found
		}
	}
	return nil
}

// outermost returns the elements with one of some names, at any depth, but not those within them.
func (e *element) outermost(names ...string) (found []*element) {
	for _, c := range e.all() {
		if slices.Contains(names, c.name) {
			found = append(found, c)
		} else if c.name != "Fallback" { // which repeats its Choice
			found = append(found, c.outermost(names...)...)
		}
	}
	return found
}

func (e *element) attr(name string) string {
	if e != nil {
		for _, a := range e.attrs {
			if a.Name.Local == name {
				return a.Value
			}
		}
	}
	return ""
}

func (e *element) val() string { return e.attr("val") }

func (e *element) number(attr string, fallback int) int {
	if n, err := strconv.ParseInt(e.attr(attr), 10, 32); err == nil {
		return int(n)
	}
	return fallback
}

// on reports whether a switch, such as <w:b/>, is there and not turned off.
func (e *element) on() bool {
	v := e.val()
	return e != nil && v != "0" && v != "false" && v != "off" && v != "none"
}

// A relation is a part's reference to another part, or to an address outside the file.
type relation struct {
	kind, target string
	external     bool
}

type relations map[string]relation

// relationsOf reads those of a part, by their ids. With "" it reads those of the whole file.
func (a *archive) relationsOf(part string) (relations, error) {
	dir, base := path.Split(part)
	root, err := a.parse(dir + "_rels/" + base + ".rels")
	all := relations{}
	for _, e := range root.all() {
		r := relation{path.Base(e.attr("Type")), e.attr("Target"), e.attr("TargetMode") == "External"}
		if absolute, ok := strings.CutPrefix(r.target, "/"); ok && !r.external {
			r.target = absolute
		} else if !r.external {
			r.target = path.Join(dir, r.target)
		}
		all[e.attr("Id")] = r
	}
	return all, err
}

// part returns the name of the part of a kind, such as "styles", or "".
func (all relations) part(kind string) (name string) {
	for _, r := range all {
		if r.kind == kind && !r.external {
			name = max(name, r.target)
		}
	}
	return name
}
