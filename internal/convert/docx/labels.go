package docx

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/internal/textdiff"
)

// A paragraph's label is a bookmark around its text. Word processors keep that with the words, stretch it over a split, and
// leave it out of a copy. They do not show one whose name starts with an underscore.
const (
	labelPrefix  = "_stet_"
	firstLabelID = 1 << 25 // apart from those of comments and tracked changes
	maxLabels    = 64      // of one paragraph
)

// label returns the start and the end of the next paragraph's bookmark, if the file is to have labels.
func (w *writer) label() (start, end string) {
	if w.Tag == "" {
		return "", ""
	}
	w.labels++
	return fmt.Sprintf(`<w:bookmarkStart w:id="%d" w:name="%s%s_%d"/>`, firstLabelID+w.labels, labelPrefix, w.Tag, w.labels),
		fmt.Sprintf(`<w:bookmarkEnd w:id="%d"/>`, firstLabelID+w.labels)
}

// labels follows the bookmarks of a story.
type labels struct {
	open     []bookmark
	covering []string // some text of the paragraph that is being read
	started  []string // in it
}

type bookmark struct{ id, label string }

// mark reads the start or the end of a bookmark, and reports whether an element was one.
func (l *labels) mark(e *element) bool {
	if label, ok := strings.CutPrefix(e.attr("name"), labelPrefix); e.name == "bookmarkStart" && ok && len(l.open) < maxLabels {
		l.open, l.started = append(l.open, bookmark{e.attr("id"), label}), append(l.started, label)
	} else if e.name == "bookmarkEnd" {
		l.open = slices.DeleteFunc(l.open, func(b bookmark) bool { return b.id == e.attr("id") })
	}
	return e.name == "bookmarkStart" || e.name == "bookmarkEnd"
}

func (l *labels) cover() {
	for _, b := range l.open {
		if len(l.covering) < maxLabels && !slices.Contains(l.covering, b.label) {
			l.covering = append(l.covering, b.label)
		}
	}
}

// give labels a paragraph that has been read. A bookmark around no text is what a deleted paragraph leaves in its
// neighbour, so it counts only in a paragraph that has no other.
func (l *labels) give(block *blocks.Node) {
	if len(l.covering) == 0 && len(l.started) == 1 && len(l.open) == 0 {
		l.covering = l.started
	}
	if len(l.covering) > 0 {
		block.Set(textdiff.LabelAttr, strings.Join(l.covering, " "))
	}
	l.covering, l.started = nil, nil
}

var copiedLabel = regexp.MustCompile(`([0-9a-f]+_\d+)_\S*`)

// trimLabels is for a footnote. LibreOffice reads one by copying it, and adds a suffix such as "_Copy_1" to its bookmarks.
func trimLabels(note *blocks.Node) {
	for n := range note.All() {
		if labels := n.Attrs.String(textdiff.LabelAttr); labels != "" {
			n.Set(textdiff.LabelAttr, copiedLabel.ReplaceAllString(labels, "$1"))
		}
	}
}
