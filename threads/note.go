package threads

import (
	"encoding/json"
	"iter"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/stetsync/stet/delta"
)

// A note is one line of a manuscript of comments. One that cannot be read has no Thread.
type note struct {
	Thread    string  `json:"thread"` // first; see linesOf
	ID        string  `json:"id"`
	At        float64 `json:"at"` // Unix milliseconds
	By        string  `json:"by"`
	Text      string  `json:"text,omitempty"`
	Quote     string  `json:"quote,omitempty"`
	Resolved  bool    `json:"resolved,omitempty"`
	Edited    bool    `json:"edited,omitempty"`
	Reworded  float64 `json:"reworded,omitempty"`  // when, so that the later of two wordings counts
	Saw       string  `json:"saw,omitempty"`       // of a resolving: the remarks that it settles
	Desks     string  `json:"desks,omitempty"`     // see Person.Desks; none before release 1.3
	Signature string  `json:"signature,omitempty"` // an imported note has none
	Book      string  `json:"book,omitempty"`      // see book.go

	written string // with its line break
	length  int    // of that, in characters
	message string // what the signature covers
}

const noteStart = `{"thread":`

// StartsNote reports whether some inserted text does. A long note must be logged whole, or another could be added between its parts.
func StartsNote(text string) bool {
	return strings.HasPrefix(strings.TrimPrefix(text, "\n"), noteStart)
}

// linesOf divides a text, and leaves nothing out. A note that is added while a fallback appends another, with no line break
// after it, ends up on the same line. No string in JSON has a bare quotation mark, so the joint cannot be part of a remark.
func linesOf(text string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for rest := range strings.Lines(text) {
			for rest != "" {
				end := strings.Index(rest[1:], noteStart) + 1
				if end == 0 {
					end = len(rest)
				}
				if !yield(rest[:end]) {
					return
				}
				rest = rest[end:]
			}
		}
	}
}

// parse reads a line of the manuscript with a name. The signed message has that name and the thread, so that the note cannot be
// moved, and each value just as it was written.
func parse(name, written string) *note {
	n := &note{written: written, length: utf8.RuneCountInString(written)}
	var fields map[string]json.RawMessage // a struct would ignore the case of keys, and take "TEXT" for the "text" that was signed
	if json.Unmarshal([]byte(written), &fields) != nil {
		return n
	}
	malformed := false
	take := func(key string, into any) (value string) {
		if fields[key] == nil {
			return "null"
		}
		malformed = json.Unmarshal(fields[key], into) != nil && key != "id" && key != "book" && key != "saw" || malformed
		return string(fields[key])
	}
	n.message = "[" + strings.Join([]string{
		`"stet note"`, delta.Quote(name), take("thread", &n.Thread), take("id", &n.ID), take("at", &n.At),
		take("by", &n.By), take("text", &n.Text), take("quote", &n.Quote), take("resolved", &n.Resolved),
	}, ",")
	if fields["reworded"] != nil {
		n.message += "," + take("reworded", &n.Reworded)
	}
	if fields["desks"] != nil {
		n.message += "," + take("desks", &n.Desks)
	}
	n.message += "]"
	take("saw", &n.Saw)
	take("signature", &n.Signature)
	take("book", &n.Book)
	n.Edited = string(fields["edited"]) == "true"
	if malformed {
		n.Thread = ""
	}
	return n
}

// line returns the note as it is written, with its line break.
func (n *note) line() string {
	var line strings.Builder
	encoder := json.NewEncoder(&line)
	encoder.SetEscapeHTML(false) // as JavaScript writes it
	encoder.Encode(n)
	return line.String()
}

// repeats reports whether the note is a copy of one that has been seen, and adds it to those. A copy of a signed "Yes" must not
// pass as the answer to a later question. And an import that is repeated after a restore writes the same remarks, at another
// time, while a laptop may bring the first ones back.
func (n *note) repeats(seen map[[4]string]bool) bool {
	identity := [4]string{n.Thread, n.ID, n.By, n.Text}
	if n.Signature != "" {
		identity = [4]string{"", n.message, n.Signature}
	} else if n.ID == "" || n.Text == "" {
		return false
	}
	before := seen[identity]
	seen[identity] = true
	return before
}

// lastTime is the end of the year 9999, beyond which JSON has no time.
const lastTime = 253402300799999

func (n *note) time() time.Time {
	return time.UnixMilli(int64(max(-lastTime/5, min(n.At, lastTime)))).UTC()
}
