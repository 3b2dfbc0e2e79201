package docx

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/internal/convert/document"
)

// In Word each remark is a comment with a range of its own. A further part says which are replies, and which are
// resolved; it names a comment by the id of its last paragraph.

// A comment is a thread that is being read.
type comment struct {
	document.Thread
	mark     blocks.Mark
	anchored bool // some text has its mark
	quote    strings.Builder
	places   []string // the tags where it starts
}

type comments struct {
	byID    map[string]*comment // without the replies
	inOrder []*comment
}

func (r *reader) readComments(root, extended *element) *comments {
	extras := map[string]*element{}
	for _, e := range extended.all() {
		extras[e.attr("paraId")] = e
	}
	all := &comments{byID: map[string]*comment{}}
	r.comments, r.RemarkTags = all, map[string][]string{}
	byParagraph := map[string]*comment{}
	for _, e := range root.all() {
		paragraph := ""
		for _, p := range e.children {
			paragraph = cmp.Or(p.attr("paraId"), paragraph)
		}
		remark := document.Remark{By: cmp.Or(document.ByAuthor(e.attr("author")), "Unknown"), Text: cmp.Or(r.plainText(e), "(empty)"), At: parseTime(e.attr("date"))}
		if len(e.outermost("drawing", "pict", "object", "hyperlink", "instrText")) > 0 {
			r.Lost.Add("the pictures and the addresses of links within comments were left out")
		}
		c := byParagraph[extras[paragraph].attr("paraIdParent")]
		if c == nil {
			c = &comment{}
			c.ID = document.NewID(remark.By, remark.Text, e.attr("date"), len(all.inOrder))
			c.mark = blocks.Mark{Type: "comment", Attrs: blocks.Attrs{"id": c.ID}}
			c.Resolved = extras[paragraph].attr("done") == "1" || extras[paragraph].attr("done") == "true"
			all.byID[e.attr("id")] = c
			all.inOrder = append(all.inOrder, c)
		}
		c.Remarks, r.RemarkTags[c.ID] = append(c.Remarks, remark), append(r.RemarkTags[c.ID], paragraph)
		if paragraph != "" {
			byParagraph[paragraph] = c
		}
	}
	return all
}

// plainText returns the text of a comment, with a line break between its paragraphs.
func (r *reader) plainText(comment *element) string {
	var out strings.Builder
	var walk func(e *element, font string)
	walk = func(e *element, font string) {
		switch e.name {
		case "p", "br", "cr":
			out.WriteString("\n")
		case "pPr", "del", "moveFrom":
			if id := e.child("numPr", "numId").val(); id != "" && id != "0" {
				r.Lost.Add("the numbers and bullets of lists within comments were left out")
			}
			return
		case "AlternateContent":
			e = cmp.Or(alternative(e), e)
		case "r":
			l := r.lookOf(e, style{})
			font = l.font()
			if l.get("strike").on() || strings.HasSuffix(l.get("vertAlign").val(), "script") {
				r.Lost.Add("struck, raised and lowered text within comments became plain text")
			}
		case "oMath":
			line := blocks.New("paragraph")
			(&story{reader: r, inNote: true}).formula(e, &inline{block: line})
			out.WriteString(line.PlainText())
			return
		}
		out.WriteString(r.characters(e, font))
		for _, c := range e.children {
			walk(c, font)
		}
	}
	walk(comment, "")
	return strings.TrimSpace(out.String())
}

func parseTime(s string) time.Time {
	t, err := time.Parse(time.RFC3339, s)
	if err != nil {
		t, _ = time.Parse("2006-01-02T15:04:05", s)
	}
	return t.UTC()
}

func (all *comments) threads() (threads []document.Thread, places map[string][]string) {
	places = map[string][]string{}
	for _, c := range all.inOrder {
		c.Quote, places[c.ID] = c.quote.String(), c.places
		threads = append(threads, c.Thread)
	}
	return threads, places
}

// commentMark reads the start, the end or the reference of a comment, and reports whether an element was one of those.
func (s *story) commentMark(e *element) bool {
	if tag, ok := strings.CutPrefix(e.attr("name"), placePrefix); ok && e.name == "bookmarkStart" && len(s.places) < maxLabels {
		s.places = append(s.places, tag)
	}
	if e.name != "commentRangeStart" && e.name != "commentRangeEnd" && e.name != "commentReference" {
		return false
	}
	c := s.comments.byID[e.attr("id")]
	if c == nil {
		return true
	}
	s.copied += len(s.open)
	if s.copied > maxCopied {
		s.fail(ErrTooLarge)
	}
	s.open = slices.DeleteFunc(s.open, func(other *comment) bool { return other == c })
	switch {
	case e.name == "commentRangeStart":
		s.open = append(s.open, c)
	case c.anchored:
	case s.last != nil && !s.blank: // it is at a point, but a mark needs some text
		c.coverNode(s.last)
	default:
		s.awaiting = append(s.awaiting, c)
	}
	return true
}

// cover gives a new inline node the marks of the comments on it.
func (s *story) cover(n *blocks.Node) {
	n.Marks = slices.Grow(n.Marks, len(s.open))
	for _, c := range s.open {
		if !c.anchored {
			c.places = s.places
		}
		c.coverNode(n)
	}
	s.places = nil
	s.coverAwaited(n)
}

func (s *story) coverAwaited(n *blocks.Node) {
	for _, c := range s.awaiting {
		if !c.anchored {
			c.coverNode(n)
		}
	}
	s.awaiting = nil
}

func (c *comment) coverNode(n *blocks.Node) {
	const longestQuote = 200
	n.Marks = append(n.Marks, c.mark)
	c.anchored = true
	if c.quote.Len() < longestQuote {
		fmt.Fprintf(&c.quote, "%.*s", longestQuote, n.Text)
	}
}

// ranges says at which inline nodes the comments start and end. A thread's numbers are those of its remarks.
type ranges struct {
	starts, ends map[*blocks.Node][]int
	xml, extras  strings.Builder           // the two parts
	places       map[*blocks.Node][]string // the bookmarks before each
	tagged       map[string]bool           // the paragraphs' ids so far
}

// placePrefix starts the name of a bookmark that has a thread's tag. LibreOffice keeps those, but not the ids of paragraphs.
const placePrefix = "_thread_"

// firstCommentID is for a file with footnotes. LibreOffice 7.4 loses or shifts those if a comment has the id of one, or of their separator.
const firstCommentID = 1 << 23

// tag returns the id of a remark's last paragraph.
func (r *ranges) tag(thread string, i int) string {
	tag := document.RemarkTag(thread, i)
	for r.tagged[tag] {
		tag = document.RemarkTag(tag, len(r.tagged))
	}
	r.tagged[tag] = true
	return tag
}

// findRanges numbers the threads that have an anchor in some stories. Each range lies within one story, and has no gaps.
func findRanges(stories []*blocks.Node, d *document.Document) *ranges {
	type extent struct {
		story, first, last *blocks.Node
		order              int
	}
	extents := map[string]*extent{}
	seen := 0
	for _, story := range stories {
		for n := range story.All() {
			seen++
			for _, m := range n.Marks {
				if id := m.Attrs.String("id"); m.Type != "comment" || n.IsContainer() {
					continue
				} else if extents[id] == nil {
					extents[id] = &extent{story, n, n, seen}
				} else if extents[id].story == story {
					extents[id].last = n
				}
			}
		}
	}
	r := &ranges{starts: map[*blocks.Node][]int{}, ends: map[*blocks.Node][]int{}, tagged: map[string]bool{}, places: map[*blocks.Node][]string{}}
	threads := slices.DeleteFunc(slices.Clone(d.Threads), func(t document.Thread) bool { return extents[t.ID] == nil })
	for range len(d.Threads) - len(threads) {
		d.Lost.Add("comments on text that has been deleted were left out")
	}
	slices.SortStableFunc(threads, func(a, b document.Thread) int { return extents[a.ID].order - extents[b.ID].order })
	number := 0
	if len(stories) > 1 {
		number = firstCommentID
	}
	confusable := document.Confusable(threads)
	for _, thread := range threads {
		e, firstTag := extents[thread.ID], r.tag(thread.ID, 0)
		if confusable[thread.ID] {
			r.places[e.first] = append(r.places[e.first], fmt.Sprintf(`<w:bookmarkStart w:id="%d" w:name="%s%s"/><w:bookmarkEnd w:id="%[1]d"/>`, 2*firstLabelID+number, placePrefix, firstTag))
		}
		for i := range thread.Remarks {
			r.starts[e.first] = append(r.starts[e.first], number+i)
			r.ends[e.last] = append(r.ends[e.last], number+i)
			r.writeRemark(thread, number, i, firstTag)
		}
		number += len(thread.Remarks)
	}
	return r
}

func (r *ranges) writeRemark(thread document.Thread, first, i int, firstTag string) {
	remark, tag := thread.Remarks[i], firstTag
	if i > 0 {
		tag = r.tag(thread.ID, i)
	}
	fmt.Fprintf(&r.xml, `<w:comment w:id="%d" w:author="%s" w:date="%s">`, first+i, escape(remark.Author()), remark.At.UTC().Format(time.RFC3339))
	lines := strings.Split(remark.Wording(), "\n")
	for j, line := range lines {
		if j < len(lines)-1 {
			r.xml.WriteString(`<w:p>`)
		} else {
			fmt.Fprintf(&r.xml, `<w:p w14:paraId="%s">`, tag)
		}
		r.xml.WriteString(`<w:r>` + textXML(line, "w:t") + `</w:r></w:p>`)
	}
	r.xml.WriteString(`</w:comment>`)

	fmt.Fprintf(&r.extras, `<w15:commentEx w15:paraId="%s"`, tag)
	if i > 0 {
		fmt.Fprintf(&r.extras, ` w15:paraIdParent="%s"`, firstTag)
	}
	if thread.Resolved {
		r.extras.WriteString(` w15:done="1"/>`)
	} else {
		r.extras.WriteString(` w15:done="0"/>`)
	}
}
