package convert

import (
	"bytes"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"unicode/utf8"

	"golang.org/x/net/html"
	"golang.org/x/net/html/charset"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// decode returns a file as UTF-8. Its encoding is what its byte order mark says, or else what HTML declares, or else
// UTF-8. None is ever guessed.
func (f *Format) decode(file []byte) ([]byte, error) {
	declared, name := encoding.Nop, "UTF-8"
	if label := f.declaredEncoding(file); label != "" {
		e, canonical := charset.Lookup(label)
		if e == nil || canonical == "replacement" {
			return nil, fmt.Errorf("it declares the encoding %.40q, which is unknown; save it as UTF-8", label)
		} else if !strings.HasPrefix(canonical, "utf-") { // a declaration that could be read is not in UTF-16
			declared, name = e, canonical
		}
	}
	text, _, err := transform.Bytes(unicode.BOMOverride(declared.NewDecoder()), file)
	if err != nil {
		return nil, err
	} else if bytes.HasPrefix(text, []byte("PK\x03\x04")) {
		return nil, errors.New("it is a zip file, as a Word file is, and not text")
	}
	lineOf := func(at int) int { return 1 + bytes.Count(text[:at], []byte("\n")) }
	if at := bytes.IndexByte(text, 0); at >= 0 {
		return nil, fmt.Errorf("line %d has a zero byte, so it is not text, or is UTF-16 with no byte order mark; save it as UTF-8", lineOf(at))
	} else if at := bytes.IndexRune(text, utf8.RuneError); at >= 0 && (declared != encoding.Nop || !utf8.Valid(text)) {
		return nil, fmt.Errorf("it is not %s, from line %d on; save it as UTF-8", name, lineOf(at))
	}
	return text, nil
}

var encodingLabel = regexp.MustCompile(`(?i)\b(?:charset|encoding)\s*=\s*["']?([^\s"';>/]+)`)

// declaredEncoding returns the name in a page's XML declaration or <meta>, or "".
func (f *Format) declaredEncoding(page []byte) string {
	if f != HTML {
		return ""
	}
	const longestHead = 64 << 10
	for z := html.NewTokenizer(bytes.NewReader(page[:min(len(page), longestHead)])); z.Next() != html.ErrorToken; {
		tag := bytes.ToLower(z.Raw())
		declares := bytes.HasPrefix(tag, []byte("<?xml ")) || bytes.HasPrefix(tag, []byte("<meta")) && !bytes.Contains(tag, []byte("name="))
		if found := encodingLabel.FindSubmatch(tag); declares && found != nil {
			return string(found[1])
		}
	}
	return ""
}
