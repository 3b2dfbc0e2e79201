package convert

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/convert/document"
	"github.com/stetsync/stet/internal/textdiff"
)

// Quill puts a line's format on the line break that ends it. A manuscript has it on the one that opens it, under other names.

var quillLineFormats = setOf("header list blockquote code-block align indent direction table")

var quillScripts = map[string]string{`"sub"`: "subscript", `"super"`: "superscript"}

// isQuills reports whether a Delta has Quill's formats of lines or its scripts, and none of a manuscript's own.
func isQuills(text delta.Delta) (found bool) {
	for _, op := range text {
		for _, a := range op.Attributes {
			if textdiff.IsStructure(a.Type) {
				return false
			}
			found = found || quillLineFormats[a.Type] && strings.Trim(op.Insert, "\n") == "" ||
				a.Type == "script" && quillScripts[a.Value] != "" && strings.HasSuffix(text[len(text)-1].Insert, "\n")
		}
	}
	return found
}

// fromQuill returns such a Delta as a manuscript's.
func fromQuill(text delta.Delta, lost *document.Losses) delta.Delta {
	var out delta.Builder
	var line delta.Delta
	q := quillLines{lost: lost}
	endLine := func(format delta.Attributes) {
		if marks, continues := q.next(format); continues {
			out.Insert(blocks.LineBreak, nil)
		} else {
			out.Insert(blocks.Marker, marks)
		}
		for _, op := range line {
			out.Push(op)
		}
		line = nil
	}
	for _, op := range text {
		marks := op.Attributes
		if script := quillScripts[marks.Get("script", "")]; script != "" {
			marks = marks.Apply(delta.Attributes{{Type: "script"}}).Apply(delta.Attributes{{Type: script, Value: "true"}})
		}
		for i, words := range strings.Split(op.Insert, "\n") {
			if i > 0 {
				endLine(marks)
			}
			if words != "" {
				line = append(line, delta.Op{Insert: words, Attributes: marks})
			}
		}
	}
	if line != nil {
		endLine(nil)
	}
	return out.Delta()
}

type quillLines struct {
	lost   *document.Losses
	count  int
	lists  [][2]string // that are open: the step of each one's path, and that of its last item
	inCode bool
}

var quillLists = map[string]string{`"bullet"`: "bulletList", `"ordered"`: "orderedList", `"checked"`: "taskList", `"unchecked"`: "taskList"}

// next returns the marks that open a line, unless it continues a block of code.
func (q *quillLines) next(format delta.Attributes) (marks delta.Attributes, continues bool) {
	q.count++
	set := func(typ, value string) { marks = marks.Apply(delta.Attributes{{Type: typ, Value: value}}) }
	list := quillLists[format.Get("list", "")]
	for _, a := range format {
		switch {
		case a.Type == "header":
			set("block", `"heading"`)
			set("block.level", a.Value)
		case a.Type == "code-block":
			set("block", `"codeBlock"`)
		case a.Type == "blockquote":
			set("in", `"blockquote:q"`)
		case a.Type == "align":
			set("block.textAlign", a.Value)
		case a.Type == "direction":
			q.lost.Add(document.LostDirection)
		case quillLineFormats[a.Type] && (list == "" || a.Type == "table"):
			q.lost.Add(fmt.Sprintf("Quill's format %q was left out", a.Type))
		}
	}
	continues, q.inCode = q.inCode && format.Get("code-block", "") != "", format.Get("code-block", "") != ""
	if list == "" {
		q.lists = nil
		return marks, continues
	}
	depth, _ := strconv.Atoi(format.Get("indent", ""))
	depth = min(max(depth, 0), len(q.lists), maxHTMLDepth/2)
	open, item := fmt.Sprintf("%s:l%d", list, q.count), fmt.Sprint("listItem:i", q.count)
	if depth < len(q.lists) && strings.HasPrefix(q.lists[depth][0], list) {
		open = q.lists[depth][0]
	}
	if list == "taskList" {
		item = fmt.Sprint("taskItem:i", q.count)
	}
	if format.Get("list", "") == `"checked"` {
		set(fmt.Sprintf("in.i%d.checked", q.count), "true")
	}
	q.lists = append(q.lists[:depth], [2]string{open, item})
	var path []string
	for _, steps := range q.lists {
		path = slices.Concat(path, steps[:])
	}
	set("in", delta.Quote(strings.Join(path, "/")))
	return marks, continues
}
