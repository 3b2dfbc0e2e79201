package convert

import (
	"encoding/json"
	"slices"
	"strings"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/convert/document"
	"github.com/stetsync/stet/text"
)

// withSafeAddresses drops the links and the images' sources that might run a script. Every format passes through it,
// in both directions.
func withSafeAddresses(d delta.Delta, lost *document.Losses) delta.Delta {
	unsafe := func(a delta.Attribute) bool {
		switch a.Type {
		case "link":
			return a.Name != "" || !safeLink(stringOf(a.Value))
		case "link.href":
			return true
		case "atom.src", "block.src":
			return !safeSource(stringOf(a.Value))
		}
		return false
	}
	var out delta.Builder
	for _, op := range d {
		if slices.ContainsFunc(op.Attributes, unsafe) {
			lost.Add("addresses that are unsafe or too long were left out")
			op.Attributes = slices.DeleteFunc(slices.Clone(op.Attributes), unsafe)
		}
		out.Push(op)
	}
	return out.Delta()
}

// stringOf returns the string in a mark's value, or "".
func stringOf(value string) (s string) {
	if len(value) <= text.MaxValue {
		json.Unmarshal([]byte(value), &s)
	}
	return s
}

func safeLink(address string) bool {
	if address == "" || strings.ContainsFunc(address, isControl) { // browsers skip some of these, even inside a scheme
		return false
	}
	i := strings.IndexAny(address, ":/?#")
	relative := i < 0 || address[i] != ':'
	return relative || slices.Contains([]string{"http", "https", "mailto", "tel"}, strings.ToLower(address[:i]))
}

func safeSource(src string) bool {
	if _, embedded := embeddedImage(src); embedded {
		return true
	}
	return blocks.IsStoredImage(src) || safeLink(src)
}

// embeddedImage returns the base64 in a data URL of an image that cannot hold a script.
func embeddedImage(src string) (encoded string, ok bool) {
	header, encoded, _ := strings.Cut(src, ";base64,")
	typ, isImage := strings.CutPrefix(header, "data:image/")
	return encoded, isImage && slices.Contains([]string{"png", "jpeg", "jpg", "gif", "webp", "avif"}, typ)
}

func isControl(r rune) bool { return r < ' ' || r == 0x7f }

// printable turns control characters into spaces. A carriage return would end a line of Markdown, and with that a
// quote and the fence that keeps the code in it inert.
func printable(s string) string {
	return strings.Map(func(r rune) rune {
		if isControl(r) && r != '\n' && r != '\t' {
			return ' '
		}
		return r
	}, s)
}
