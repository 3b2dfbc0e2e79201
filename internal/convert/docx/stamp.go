package docx

import (
	"archive/zip"
	"bytes"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/stetsync/stet/internal/convert/document"
)

// A file says what it was exported from in custom properties, which Word keeps.
const (
	versionProperty = "StetVersion"
	baseProperty    = "StetComments" // followed by 1, 2 and so on
	maxProperty     = 250            // Word cuts a value short after 255 characters
)

// properties returns the file's custom properties, and the name of their part.
func (a *archive) properties() (values map[string]string, part string) {
	top, _ := a.relationsOf("")
	part = top.part("custom-properties")
	root, _ := a.parse(part)
	values = map[string]string{}
	for _, p := range root.all() {
		if len(p.children) > 0 {
			values[p.attr("name")] = p.children[0].text
		}
	}
	return values, part
}

// Version returns the version of the manuscript that a file was exported from, or "".
func Version(file []byte) string {
	a, err := openArchive(file)
	if err != nil {
		return ""
	}
	values, _ := a.properties()
	return values[versionProperty]
}

func (a *archive) base() document.ExportedComments {
	values, _ := a.properties()
	var encoded strings.Builder
	for n := 1; values[baseProperty+strconv.Itoa(n)] != ""; n++ {
		encoded.WriteString(values[baseProperty+strconv.Itoa(n)])
	}
	return document.DecodeExportedComments(encoded.String())
}

// stampXML returns the properties for a version and an encoded base, with ids from some number on.
func stampXML(version, base string, id int) string {
	var out strings.Builder
	add := func(name, value string) {
		fmt.Fprintf(&out, `<property fmtid="{D5CDD505-2E9C-101B-9397-08002B2CF9AE}" pid="%d" name="%s"><vt:lpwstr>%s</vt:lpwstr></property>`,
			id, name, escape(value))
		id++
	}
	if version != "" {
		add(versionProperty, version)
	}
	for i, part := range slices.Collect(slices.Chunk([]byte(base), maxProperty)) {
		add(baseProperty+strconv.Itoa(i+1), string(part))
	}
	return out.String()
}

var (
	ownProperty = regexp.MustCompile(`(?s)<property\s[^>]*name="(?:` + versionProperty + `|` + baseProperty + `\d+)"[^>]*>.*?</property>`)
	propertyID  = regexp.MustCompile(`\spid="(\d{1,9})"`)
)

// Restamp returns a file with another version and encoded base, and all else as it was.
func Restamp(file []byte, version, base string) ([]byte, error) {
	a, err := openArchive(file)
	if err != nil {
		return nil, err
	}
	_, part := a.properties()
	old, err := a.unpack(part, &a.xmlBytes, maxXMLBytes)
	if err != nil {
		return nil, err
	}
	head, tail, found := strings.Cut(ownProperty.ReplaceAllString(string(old), ""), "</Properties>")
	if !found || !ownProperty.Match(old) || !strings.Contains(head, "xmlns:vt=") {
		return nil, errors.New("its properties are not written as Word writes them")
	}
	id := 2
	for _, found := range propertyID.FindAllStringSubmatch(head, -1) {
		taken, _ := strconv.Atoi(found[1])
		id = max(id, taken+1)
	}

	in, _ := zip.NewReader(bytes.NewReader(file), int64(len(file))) // it has been opened once
	var out bytes.Buffer
	z := zip.NewWriter(&out)
	for _, f := range in.File {
		if strings.EqualFold(f.Name, part) {
			w, _ := z.Create(f.Name) // writing to memory cannot fail
			io.WriteString(w, head+stampXML(version, base, id)+"</Properties>"+tail)
		} else if err := z.Copy(f); err != nil {
			return nil, damaged(f.Name, err)
		}
	}
	err = z.Close()
	return out.Bytes(), err
}
