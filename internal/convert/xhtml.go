package convert

import (
	"bytes"

	"golang.org/x/net/html"

	"github.com/stetsync/stet/internal/convert/document"
)

var voidElements = setOf("area base br col embed hr img input link meta param source track wbr")

// fromXHTML spells out what only XML has: elements that close themselves, and CDATA. To HTML's parser, <script/> would
// start a script that takes in the rest of the book, and <b/> would make it bold.
func fromXHTML(page []byte, lost *document.Losses) []byte {
	out := make([]byte, 0, len(page))
	z := html.NewTokenizer(bytes.NewReader(page))
	z.AllowCDATA(true)
	for {
		token, start := z.Next(), len(out)
		out = append(out, z.Raw()...)
		switch raw := out[start:]; {
		case token == html.ErrorToken:
			return out
		case token == html.SelfClosingTagToken:
			z.NextIsNotRawText()
			if name, _ := z.TagName(); !voidElements[string(name)] {
				out = append(out[:len(out)-len("/>")], " ></"+string(name)+">"...)
			}
		case token == html.TextToken && bytes.HasPrefix(raw, []byte("<![CDATA[")) && bytes.HasSuffix(raw, []byte("]]>")):
			out = append(out[:start], html.EscapeString(string(raw[len("<![CDATA["):len(raw)-len("]]>")]))...)
		case token == html.CommentToken && bytes.HasPrefix(raw, []byte("<!--")) && !bytes.HasSuffix(raw, []byte("-->")):
			lost.Add("the text after a <!-- that never ends was left out")
		}
	}
}
