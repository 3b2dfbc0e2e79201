package convert

import (
	"bytes"
	"errors"

	"golang.org/x/net/html"
)

// When a block ends inside a formatting element such as <b>, HTML's parser copies that element into each later block.
// With 400 of them, 23 kB takes 500 MB. The parser cannot be stopped part way, so the copies are bounded beforehand.

const maxCopies = 4 << 20 // in elements; a long tag counts as several

var (
	errUnclosed = errors.New("its formatting tags are left open or overlap, in too long a page; close each within the element that it starts in")

	formatting = setOf("a b big code em font i nobr s small strike strong tt u")
	harmless   = setOf("span o:p sub sup ins del br img") // within those
)

// checkUnclosed counts a formatting element as open for ever, unless it surely closes with only inline ones in it.
// It looks at every "<", even in a comment or script, since only the parser knows where those end.
func checkUnclosed(b []byte) error {
	type element struct{ name, tag []byte }
	var pending []element
	var copies, open, link int
	times := map[string]int{}
	for i := bytes.IndexByte(b, '<'); i >= 0; i = bytes.IndexByte(b, '<') {
		name, tag, closing := tagAt(b[i:])
		inline := formatting[string(name)] || harmless[string(name)]
		switch last := len(pending) - 1; {
		case tag != nil && closing && last >= 0 && bytes.Equal(pending[last].name, name):
			pending = pending[:last]
		case tag != nil && !closing && inline && last < 100:
			if string(name) == "a" || string(name) == "nobr" { // each closes the one before
				copies += open + link
			}
			if string(name) != "br" && string(name) != "img" {
				pending = append(pending, element{name, tag})
			}
		default:
			if formatting[string(name)] && !closing {
				z := html.NewTokenizer(bytes.NewReader(b[i:]))
				z.Next()
				pending, copies = append(pending, element{name, z.Raw()}), copies+32+len(z.Raw())
			}
			for _, e := range pending { // the parser keeps one link, and three of any other tag
				if size := 1 + len(e.tag)/8; string(e.name) == "a" {
					link = max(link, size)
				} else if formatting[string(e.name)] && times[string(e.tag)] < 3 {
					times[string(e.tag)]++
					open += size
				}
			}
			pending = pending[:0]
			copies = copies + open + link
		}
		b = b[i+1:]
		if copies > maxCopies {
			return errUnclosed
		}
	}
	return nil
}

// checkRoots refuses a page with very many <html> and <body> tags, and very many attributes on those. The parser looks
// at all of the attributes so far for each such tag.
func checkRoots(b []byte) error {
	var tags, length int64
	for i := bytes.IndexByte(b, '<'); i >= 0; i = bytes.IndexByte(b, '<') {
		if name, tag, closing := tagAt(b[i:]); !closing && (string(name) == "html" || string(name) == "body") {
			tags++
			length += int64(len(tag))
		}
		b = b[i+1:]
	}
	if tags*length > 1<<30 {
		return errors.New("it has too many <html> or <body> tags; a page needs one of each")
	}
	return nil
}

// tagAt returns the name after a "<", in lower case, and the whole tag if that surely ends at the next ">".
func tagAt(b []byte) (name, tag []byte, closing bool) {
	if next := bytes.IndexByte(b[1:], '<'); next >= 0 {
		b = b[:1+next]
	}
	name, closing = bytes.CutPrefix(b[1:], []byte("/"))
	if end := bytes.IndexAny(name, " \t\n\r\f/>"); end >= 0 {
		name = name[:end]
	}
	if !bytes.ContainsFunc(name, func(r rune) bool { return r > '~' }) { // the parser folds only ASCII
		name = bytes.ToLower(name)
	}
	end := bytes.IndexByte(b, '>')
	if end < 0 {
		return name, nil, closing
	}
	for _, quote := range []byte(`"'`) {
		if last := bytes.LastIndexByte(b[:end], quote); last >= 0 && bytes.HasSuffix(bytes.TrimSpace(b[:last]), []byte("=")) {
			return name, nil, closing // it may open a value
		}
	}
	return name, b[:end+1], closing
}
