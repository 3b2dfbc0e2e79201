package suggest

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/text"
)

// An Open suggestion is all that one edit through the API has suggested, or else all of one author's that touches, as in an editor.
type Open struct {
	ID       string `json:"id"`
	Author   string `json:"author"`
	Time     string `json:"time,omitempty"`
	At       int    `json:"at"`
	Inserted string `json:"inserted"`
	Deleted  string `json:"deleted"`

	spans  []span
	end    int
	isTied bool // to more than its own words and breaks, by rules that only web/src/suggestions has
}

// A span is one suggestion's mark on one marker, or on some text within a block.
type span struct {
	from, to int
	text     string
	kind     string
	mark     delta.Attribute
	claim
}

// A claim is all that a mark says of its suggestion.
type claim struct{ Author, Time, Move, ID string }

const (
	maxSuggested = 16 << 20 // bytes under suggestions, counted once for each
	idContext    = 16       // characters on each side

	sumBytes = 8 // of a hash, in a handle or an ID

	// idBytes is what an id takes of a mark's name.
	idBytes = len(`,"id":"0123456789ab"`)
)

// ErrTooMany is the error of Find.
var ErrTooMany = errors.New("the suggestions cover over 16 MiB of text; settle some in an editor")

// Signature returns the mark's name for a suggestion that is known by a number, and its handle.
func (by Author) Signature(number uint64) (name, handle string) {
	c := claim{Author: by.nameBesideID(), Time: by.Time.UTC().Truncate(time.Minute).Format(time.RFC3339), ID: fmt.Sprintf("%012x", number>>16)}
	return strings.TrimSuffix(origin{Author: c.Author, Time: c.Time}.spell(), "}") + `,"id":"` + c.ID + `"}`, c.handle()
}

func (by Author) nameBesideID() string { return fit(cmp.Or(by.Name, "Unknown"), maxAuthor-idBytes) }

// handle names a suggestion with a Signature, whatever its words, and starts its ID. It has the author in it, so that nobody's mark passes for a part of another's.
func (c claim) handle() string { return idOf(c.Author, c.ID) }

func idOf(parts ...string) string {
	sum := sha256.Sum256(fmt.Appendf(nil, "%q", parts))
	return fmt.Sprintf("%x", sum[:sumBytes])
}

// Insertion returns the mark that suggests inserting some text, or one marker, under a Signature.
func Insertion(name string, isMarker bool) delta.Attribute {
	if isMarker {
		return delta.Attribute{Type: "block." + insertion, Value: delta.Quote(asJSON + name)}
	}
	return delta.Attribute{Type: insertion, Name: name, Value: "true"}
}

// Deletion returns the mark that suggests deleting some text.
func Deletion(name string) delta.Attribute {
	return delta.Attribute{Type: deletion, Name: name, Value: "true"}
}

// IsStruck reports whether the deletion of text with some marks has been suggested.
func IsStruck(marks delta.Attributes) bool { return has(marks, deletion) }

// Untracked returns those of some marks that are no part of a suggestion.
func Untracked(marks delta.Attributes) delta.Attributes {
	return only(marks, func(a delta.Attribute) bool { return !isTracking(a) })
}

// HandleOf returns the start of an ID, which does not depend on the words.
func HandleOf(id string) string { return id[:min(len(id), 2*sumBytes)] }

// IsNamed reports whether the suggestion has an ID, or a handle.
func (o *Open) IsNamed(id string) bool {
	return id == o.ID || id == HandleOf(o.ID)
}

// A Stream says how a suggestion goes on.
type Stream struct {
	Signature string
	At        int
	Like      int // the character whose format its words have, or -1 if it has none yet
	Break     int // its last new marker, or -1
}

// Stream returns false unless the author has made the suggestion with a Signature.
func (o *Open) Stream(by Author) (Stream, bool) {
	stream := Stream{Signature: o.spans[0].written(nil), At: o.end, Like: -1, Break: -1}
	for _, s := range o.spans {
		if s.text == blocks.Marker && s.kind == insertion {
			stream.Break = s.from
		} else if s.text != blocks.Marker && s.kind == insertion {
			stream.Like = s.to - 1
		} else if s.text != blocks.Marker && stream.Like < 0 {
			stream.Like = s.from
		}
	}
	return stream, o.spans[0].ID != "" && o.spans[0].Author == by.nameBesideID()
}

// written returns the JSON of a span's mark, given the marks that hold long names.
func (s span) written(holders map[string]string) string {
	written := s.mark.Name
	if written == "" {
		json.Unmarshal([]byte(s.mark.Value), &written)
	} else if long := holders[s.mark.Type+"."+written]; long != "" {
		json.Unmarshal([]byte(long), &written)
	}
	return strings.TrimPrefix(written, asJSON)
}

// Find returns a text's suggestions, in order. An ID follows from the words, so a verdict settles only what was listed.
// Without a Signature it follows from those around them too.
func Find(doc *text.Doc) ([]*Open, error) {
	spans, err := spansIn(doc)
	if err != nil {
		return nil, err
	}
	all, latest := []*Open{}, map[[2]string]*Open{}
	for _, s := range spans {
		key := [2]string{s.Author, s.ID}
		o := latest[key]
		if o != nil && s.kind == restyle && o.end < s.from && o.spans[len(o.spans)-1].Time == s.Time {
			o.isTied = true // an edit can restyle blocks some way after it
			continue
		} else if o == nil || s.ID == "" && o.end < s.from {
			o = &Open{Author: s.Author, Time: s.Time, At: s.from}
			all, latest[key] = append(all, o), o
		}
		o.spans, o.end = append(o.spans, s), max(o.end, s.to)
	}
	twins := map[string][]*Open{}
	for _, o := range all {
		o.Inserted, o.Deleted = o.wording(insertion), o.wording(deletion)
		if o.ID = o.spans[0].handle() + idOf(o.Inserted, o.Deleted); o.spans[0].ID == "" {
			before := min(o.At, idContext)
			o.ID = idOf(o.Author, o.Time, o.Inserted, o.Deleted, doc.TextAt(o.At-before, before), doc.TextAt(o.end, idContext))
			twins[o.ID] = append(twins[o.ID], o)
		}
	}
	for id, alike := range twins {
		for i := 0; i < len(alike) && len(alike) > 1; i++ {
			alike[i].ID = idOf(id, fmt.Sprint(i, " of ", len(alike)))
		}
	}
	return all, nil
}

func (o *Open) wording(kind string) string {
	var words strings.Builder
	counted := 0
	for _, s := range o.spans {
		if s.kind == kind && s.to > counted {
			words.WriteString(string([]rune(s.text)[max(counted-s.from, 0):]))
			counted = s.to
		}
	}
	return words.String()
}

// spansIn returns them in order of their starts. It leaves out the marks of words that are on a marker, and the reverse.
func spansIn(doc *text.Doc) (spans []span, _ error) {
	isHolder := func(a delta.Attribute) bool {
		return strings.HasPrefix(a.Type, insertion+".#") || strings.HasPrefix(a.Type, deletion+".#")
	}
	marks := doc.MarksWhere(func(a delta.Attribute) bool { return blocks.IsSuggestion(a) || a.Type == restyle || isHolder(a) })
	holders, claims, size := map[string]string{}, map[delta.Attribute]claim{}, 0
	for _, m := range marks {
		if isHolder(m.Attribute) {
			holders[m.Type] = m.Value
		}
	}
	for _, m := range marks {
		if isHolder(m.Attribute) {
			continue
		}
		s, known := span{to: m.At, mark: m.Attribute, kind: restyle}, false
		if m.Type != restyle {
			s.kind = m.Type[strings.LastIndexByte(m.Type, '.')+1:]
		}
		if s.claim, known = claims[m.Attribute]; !known {
			json.Unmarshal([]byte(s.written(holders)), &s.claim) // anybody can put anything in a mark
			s.Author = cmp.Or(s.Author, "Unknown")
			claims[m.Attribute] = s.claim
		}
		for rest := doc.TextAt(m.At, m.Len); rest != ""; rest = rest[len(s.text):] {
			s.text = firstPiece(rest, len(rest))
			s.from, s.to = s.to, s.to+utf8.RuneCountInString(s.text)
			if size += len(s.text) + 64; size > maxSuggested {
				return nil, ErrTooMany
			} else if (m.Name == "") == (s.text == blocks.Marker) {
				spans = append(spans, s)
			}
		}
	}
	slices.SortStableFunc(spans, func(a, b span) int { return a.from - b.from })
	return spans, nil
}
