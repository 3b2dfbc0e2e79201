package convert

import (
	"bytes"
	"strings"

	"golang.org/x/net/html"
)

// A page's formatting tags may all be closed although checkUnclosed cannot be sure of it. Only the parser can tell. So
// it is given the page with those tags renamed, which it does not copy, and with a sign before each of their end tags.
// If every such element ends with its own sign, nothing would have been copied, and the tree is the real one.
// Neither byte occurs in UTF-8, so both can be taken out again wherever a "<" turns out to be text.
const (
	renamed = "\xff"
	sign    = "\xfe"
)

var undisguise = func() *strings.Replacer {
	pairs := []string{renamed, ""}
	for name := range formatting {
		pairs = append(pairs, sign+name+sign, "")
	}
	return strings.NewReplacer(pairs...)
}()

// parseClosed parses UTF-8 in which each formatting element ends at its own end tag, and refuses any other.
// Either way it makes no more elements than it would for a page with no formatting.
func parseClosed(b []byte) (*html.Node, error) {
	root, err := html.Parse(disguise(b))
	if err != nil || !restore(root, false, false) { // unclosed ones may have nested too deeply
		return nil, errUnclosed
	}
	return root, nil
}

func disguise(b []byte) *bytes.Buffer {
	var out bytes.Buffer
	for i := bytes.IndexByte(b, '<'); i >= 0; i = bytes.IndexByte(b, '<') {
		out.Write(b[:i])
		switch name, _, closing := tagAt(b[i:]); {
		case !formatting[string(name)], runsIntoTag(b[i:], name, closing):
			out.WriteByte('<')
			b = b[i+1:]
		case closing:
			end := i + len("</") + len(name)
			out.WriteString(sign + string(name) + sign + string(b[i:end]) + renamed)
			b = b[end:]
		default:
			end := i + len("<") + len(name)
			out.WriteString(string(b[i:end]) + renamed)
			b = b[end:]
		}
	}
	out.Write(b)
	return &out
}

// runsIntoTag reports whether a "<" follows a tag's name. For the parser that is a part of the name, which is then unknown.
func runsIntoTag(tag, name []byte, closing bool) bool {
	end := len("<") + len(name)
	if closing {
		end++
	}
	return end < len(tag) && tag[end] == '<'
}

// restore undoes the disguise, and reports whether that gives what the parser would have made of the page itself.
func restore(n *html.Node, inLink, inNobr bool) bool {
	if n.Type == html.TextNode && strings.Count(n.Data, sign) != 2*strings.Count(n.Data, sign+"</") {
		return false // an end tag was out of place; in a script, say, it would still follow its sign
	}
	if name, disguised := strings.CutSuffix(n.Data, renamed); n.Type == html.ElementNode && disguised && formatting[name] {
		last, closed := n.LastChild, false
		if last != nil && last.Type == html.TextNode {
			last.Data, closed = strings.CutSuffix(last.Data, sign+name+sign)
		}
		switch {
		case n.Namespace != "" && name == "a": // a link in a drawing is never copied
		case !closed, n.Namespace != "", name == "a" && inLink, name == "nobr" && inNobr:
			return false // the last three would have closed the drawing, link or nobr around them
		}
		inLink = inLink || name == "a"
		inNobr = inNobr || name == "nobr"
	}
	n.Data = undisguise.Replace(n.Data)
	for i := range n.Attr {
		n.Attr[i].Val = undisguise.Replace(n.Attr[i].Val)
	}
	for child := range n.ChildNodes() {
		if !restore(child, inLink, inNobr) {
			return false
		}
	}
	return true
}
