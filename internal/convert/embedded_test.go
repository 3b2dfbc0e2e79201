package convert

import (
	"archive/zip"
	"bytes"
	"encoding/base64"
	"image"
	"image/png"
	"io"
	"strings"
	"testing"
)

// leastWordFile returns the least that is a Word file with some paragraphs. More parts are given as a name and its content.
func leastWordFile(body string, more ...string) []byte {
	const schemas = "http://schemas.openxmlformats.org/"
	parts := append(more,
		"_rels/.rels", `<Relationships xmlns="`+schemas+`package/2006/relationships"><Relationship Id="rId1" Type="`+schemas+
			`officeDocument/2006/relationships/officeDocument" Target="word/document.xml"/></Relationships>`,
		"word/document.xml", `<w:document xmlns:w="`+schemas+`wordprocessingml/2006/main" xmlns:mc="`+schemas+`markup-compatibility/2006"`+
			` xmlns:w16se="http://schemas.microsoft.com/office/word/2015/wordml/symex"><w:body>`+body+`</w:body></w:document>`)
	var file bytes.Buffer
	z := zip.NewWriter(&file)
	for i := 0; i < len(parts); i += 2 {
		io.WriteString(must(z.Create(parts[i])), parts[i+1])
	}
	z.Close()
	return file.Bytes()
}

// Since Word 2016 an emoji may be saved as a symbol, with the plain character as the fallback.
func TestAnEmojiInAWordFileIsKept(t *testing.T) {
	d := must(Word.Parse(leastWordFile(`<w:p><w:r><w:t xml:space="preserve">She texted back: </w:t></w:r>` +
		`<w:r><mc:AlternateContent><mc:Choice Requires="w16se"><w16se:symEx w16se:font="Segoe UI Emoji" w16se:char="1F60A"/></mc:Choice>` +
		`<mc:Fallback><w:t>😊</w:t></mc:Fallback></mc:AlternateContent></w:r></w:p>`)))
	if got := d.Tree.PlainText(); got != "She texted back: 😊" {
		t.Errorf("it reads %q, and the losses are %q", got, d.Lost.Lines())
	}
}

// Browsers show all of these images whole.
func TestAnEmbeddedImageIsKeptWholeOrReported(t *testing.T) {
	var picture bytes.Buffer
	for side := 60; picture.Len()%3 == 0; side++ { // so that its base64 is padded
		picture.Reset()
		pixels := image.NewGray(image.Rect(0, 0, side, side))
		for i := range pixels.Pix {
			pixels.Pix[i] = byte(i * i)
		}
		png.Encode(&picture, pixels)
	}
	encoded := base64.StdEncoding.EncodeToString(picture.Bytes())
	for name, written := range map[string]string{
		"wrapped, and indented with tabs": encoded[:76] + "\n\t" + encoded[76:],
		"wrapped, and percent-encoded":    encoded[:76] + "%0A" + encoded[76:],
		"not padded":                      strings.TrimRight(encoded, "="),
	} {
		d := must(HTML.Parse([]byte(`<p>A map: <img src="data:image/png;base64,` + written + `">`)))
		for _, kept := range d.Images {
			if !bytes.Equal(kept, picture.Bytes()) {
				t.Errorf("%s: %d of its %d bytes are stored as the image, and the losses are %q", name, len(kept), picture.Len(), d.Lost.Lines())
			}
		}
		if len(d.Images)+len(d.Lost) == 0 {
			t.Errorf("%s: it is left out, and nothing is said", name)
		}
	}
}
