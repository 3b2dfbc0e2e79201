package suggest

import (
	"cmp"
	"encoding/json"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/textdiff"
)

const (
	insertion = "insertion"
	deletion  = "deletion"
	restyle   = "block.restyle"
	rowStep   = "tableRow:" // and the row's id, in a path
	asJSON    = "json:"
)

// An Author is who suggests something, and when.
type Author struct {
	Name string
	Time time.Time

	// Trusted lets the patch's own tracked changes keep the authors that they name.
	Trusted bool
}

// A signer makes the marks of new suggestions.
type signer struct {
	Author
	own   string
	known map[origin]bool // in the text; a copy of such a suggestion is not its author's doing
}

// An origin is what a suggestion's mark says.
type origin struct {
	Author, Time string
	Joins        bool
}

func newSigner(by Author, text delta.Delta) *signer {
	s := &signer{Author: by, known: map[origin]bool{}}
	s.own = origin{Author: cmp.Or(by.Name, "Unknown"), Time: by.Time.UTC().Truncate(time.Minute).Format(time.RFC3339)}.spell()
	for _, op := range text {
		for _, a := range op.Attributes {
			if by.Trusted && blocks.IsSuggestion(a) {
				s.known[originOf(a, op.Attributes)] = true
			}
		}
	}
	return s
}

// maxAuthor is how many bytes of JSON an author may take in the name of a mark.
const maxAuthor = 150

// spell writes an origin as an editor does.
func (o origin) spell() string {
	spelled := `{"author":` + delta.Quote(fit(o.Author, maxAuthor))
	if at, err := time.Parse(time.RFC3339, o.Time); err == nil {
		spelled += `,"time":"` + at.Format(time.RFC3339) + `"`
	}
	return spelled + "}"
}

// fit cuts a name to so many bytes of JSON.
func fit(author string, bytes int) string {
	name := []rune(author)
	for name = name[:min(len(name), bytes)]; len(delta.Quote(string(name))) > bytes; {
		name = name[:len(name)-1]
	}
	return string(name)
}

// originOf reads one of some marks. Anybody can put anything in those, and what is not understood is left empty.
func originOf(a delta.Attribute, marks delta.Attributes) (o origin) {
	written := a.Name
	if a.Name == "" {
		json.Unmarshal([]byte(a.Value), &written)
	} else if long := marks.Get(a.Type+"."+a.Name, ""); long != "" {
		json.Unmarshal([]byte(long), &written)
	}
	json.Unmarshal([]byte(strings.TrimPrefix(written, asJSON)), &o)
	return o
}

// mark returns the one that suggests a piece's insertion or deletion, given the table rows that share its fate.
func (s *signer) mark(p piece, kind string, rows map[string]bool) delta.Attribute {
	spelled := s.own
	if i := find(p.now, kind); i >= 0 && s.Trusted {
		if o := originOf(p.now[i], p.now); o.Author != "" && !s.known[o] {
			spelled = o.spell()
		}
	}
	if !p.isMarker() {
		return delta.Attribute{Type: kind, Name: spelled, Value: "true"}
	}
	mark := delta.Attribute{Type: "block." + kind, Value: delta.Quote(asJSON + spelled)}
	for _, step := range pathOf(p.marks()) {
		id, isRow := strings.CutPrefix(step, rowStep)
		ofRow := delta.Attribute{Type: "in." + id + "." + kind, Value: mark.Value}
		if isRow && blocks.IsSuggestion(ofRow) && (rows[step] || p.fate == kept && p.now.Get(ofRow.Type, "") != "") {
			return ofRow
		}
	}
	return mark
}

// alwaysJoins reports whether a marker is struck, and has the note that its words then belong in the block before.
func alwaysJoins(marks delta.Attributes) bool {
	note := delta.Attribute{Type: restyle, Value: marks.Get(restyle, "")}
	return note.Value != "" && has(marks, deletion) && originOf(note, marks).Joins
}

// joining returns that note.
func (s *signer) joining() delta.Attribute {
	return delta.Attribute{Type: restyle, Value: delta.Quote(asJSON + strings.TrimSuffix(s.own, "}") + `,"was":{},"now":{},"joins":true}`)}
}

// meaningful leaves out the suggestions that mean nothing on some text: those of words on a marker, and the reverse.
func meaningful(text string, marks delta.Attributes) delta.Attributes {
	isStray := func(a delta.Attribute) bool {
		return blocks.IsSuggestion(a) && (a.Name == "") != (text == blocks.Marker)
	}
	if !slices.ContainsFunc(marks, isStray) {
		return marks
	}
	return slices.DeleteFunc(slices.Clone(marks), isStray)
}

func find(marks delta.Attributes, kind string) int {
	return slices.IndexFunc(marks, func(a delta.Attribute) bool { return strings.HasSuffix(a.Type, kind) && blocks.IsSuggestion(a) })
}

func has(marks delta.Attributes, kind string) bool { return find(marks, kind) >= 0 }

// isTracking reports whether a mark is part of a suggestion or of a verdict.
func isTracking(a delta.Attribute) bool {
	family := textdiff.Family(a.Type)
	return family == insertion || family == deletion || family == blocks.Dropped || a.Type == restyle ||
		blocks.IsSuggestion(delta.Attribute{Type: a.Type}) // an editor would read an author in the name of such a mark too
}

func isComment(a delta.Attribute) bool { return a.Type == "comment" && a.Name != "" }

func isEnd(marks delta.Attributes) bool { return marks.Get("end", "") != "" }

// pathOf returns a marker's containers, each as TYPE:ID. Like every reader, it skips those that are malformed or too deep.
func pathOf(marks delta.Attributes) (steps []string) {
	var path string
	json.Unmarshal([]byte(marks.Get("in", "")), &path)
	for step := range strings.SplitSeq(path, "/") {
		if plain, err := url.PathUnescape(step); err == nil && wellFormed.MatchString(step) && len(steps) < blocks.MaxDepth {
			cut := strings.LastIndexByte(plain, ':')
			steps = append(steps, url.QueryEscape(plain[:cut])+plain[cut:])
		}
	}
	return steps
}

var wellFormed = regexp.MustCompile(`^[^:]+:[A-Za-z0-9]+$`)

// cellOf returns the path to the table cell or footnote that a marker is in.
func cellOf(marks delta.Attributes) string {
	path := pathOf(marks)
	for i, step := range slices.Backward(path) {
		if typ, _, _ := strings.Cut(step, ":"); typ == "tableCell" || typ == "tableHeader" || typ == "footnote" {
			return strings.Join(path[:i+1], "/")
		}
	}
	return ""
}
