package convert

import (
	"encoding/json"
	"slices"
	"strings"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/convert/document"
	"github.com/stetsync/stet/internal/links"
	"github.com/stetsync/stet/text"
)

// withSafeAddresses drops the links and the images' sources that might run a script. Every format passes through it,
// in both directions. It looks at every attribute called href or src, of any mark or node, at any depth: a site that
// shows an export may have any schema.
func withSafeAddresses(d delta.Delta, lost *document.Losses) delta.Delta {
	type verdict struct {
		safe delta.Attribute
		keep bool
	}
	verdicts := map[delta.Attribute]verdict{} // of those that hold JSON, which may be on very many pieces
	judge := func(a delta.Attribute) (delta.Attribute, bool) {
		if !isSafe(a.Type, a.Name, a.Value) {
			return a, false
		} else if !links.MayHoldObject(a) {
			return a, true
		}
		v, known := verdicts[a]
		if !known {
			v.safe, v.keep = links.WithSafeJSON(a, isSafeAttribute)
			verdicts[a] = v
		}
		return v.safe, v.keep
	}
	var out delta.Builder
	for _, op := range d {
		if slices.ContainsFunc(op.Attributes, func(a delta.Attribute) bool { safe, keep := judge(a); return !keep || safe != a }) {
			lost.Add("addresses that are unsafe or too long were left out")
			var kept delta.Attributes
			for _, a := range op.Attributes {
				if safe, keep := judge(a); keep {
					kept = append(kept, safe)
				}
			}
			op.Attributes = kept
		}
		out.Push(op)
	}
	return out.Delta()
}

// isSafe judges a stored mark that is itself an address.
func isSafe(typ, name, value string) bool {
	switch {
	case typ == "link":
		return name == "" && safeLink(stringOf(value))
	case typ == "link.href":
		return false
	case typ == "atom.src", typ == "block.src":
		return safeSource(stringOf(value))
	case strings.HasSuffix(typ, ".href"), strings.HasSuffix(typ, ".src"):
		decoded, isJSON := links.JSONIn(typ, value)
		if !isJSON {
			decoded = stringOf(value)
		}
		return len(value) <= text.MaxValue && isSafeAttribute(typ[strings.LastIndexByte(typ, '.')+1:], decoded)
	}
	return true
}

// isSafeAttribute judges one attribute of a node or a mark.
func isSafeAttribute(name string, value any) bool {
	address, isString := value.(string)
	switch {
	case name != "href" && name != "src", value == nil, isString && address == "":
		return true
	case name == "href":
		return safeLink(address)
	}
	return safeSource(address)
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
