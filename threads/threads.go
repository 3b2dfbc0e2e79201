// Package threads reads and changes what people have said about a manuscript. Programs use it through
// [github.com/stetsync/stet/client.Threads], the JavaScript package or the HTTP API, which all rest on it.
//
// A thread's place is a comment mark with its id, in the manuscript NAME. Its words are in the manuscript NAME/comments, as one
// line of JSON for each note, so they are stored, synced and merged like any other text. A note is a remark, or the resolving
// or reopening of its thread.
//
// Anybody who may comment can write any such line. So a note's name counts only if that person has signed it, with a key
// that the service has certified.
package threads

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/stetsync/stet/text"
)

// A Thread is what people have said about some words.
type Thread struct {
	ID       string   `json:"id"`
	Quote    string   `json:"quote"` // how the words began, in case they are deleted
	Remarks  []Remark `json:"remarks"`
	Resolved bool     `json:"resolved"`

	// Ranges are where the words are now, with one for each paragraph. There are none if they have been deleted.
	Ranges []text.Stretch `json:"ranges"`

	Reopened time.Time `json:"-"` // when that was last done without a reply
}

// A Remark starts a thread, or replies in it.
type Remark struct {
	ID     string    `json:"id"`
	Text   string    `json:"text"`
	Time   time.Time `json:"time"` // by its author's clock
	Edited bool      `json:"edited"`

	// Author is the name in its author's token. If the service does not vouch for that, it starts with [Unverified].
	Author   string `json:"author"`
	Verified bool   `json:"verified"`
	Subject  string `json:"subject,omitempty"` // that token's, if it is verified
	Own      bool   `json:"own"`               // the reader wrote it
}

// Unverified goes before a name that is only claimed, where no padding of the name can hide it.
const Unverified = "(unverified) "

// Claimed returns the name under which the remark was written, verified or not.
func (r Remark) Claimed() string {
	if r.Verified {
		return r.Author
	}
	return strings.TrimPrefix(r.Author, Unverified)
}

// A Signer is who has signed something, as their token said.
type Signer struct {
	Subject, Name string
	Own           bool // it is the reader
}

// A Vouch returns who has signed exactly this message, or nil if the service does not vouch for that.
type Vouch func(message, signature string) *Signer

// Notes is one manuscript of comments, as one person reads it.
type Notes struct {
	Name  string // NAME/comments
	ID    uint64 // tells it from others that have had that name
	Vouch Vouch  // if it is nil, nobody is verified

	text  string
	lines []*note
}

// Read takes the manuscript's present text. It parses only the lines that it has not just seen.
func (n *Notes) Read(text string) *Notes {
	if text == n.text {
		return n
	}
	known := make(map[string]*note, len(n.lines))
	for _, line := range n.lines {
		known[line.written] = line
	}
	n.text, n.lines = text, nil
	for written := range linesOf(text) {
		if known[written] == nil {
			known[written] = parse(n.Name, strings.Clone(written)) // or each line would keep a whole text
		}
		n.lines = append(n.lines, known[written])
	}
	return n
}

// Threads returns them in the order in which they were started, each with the ranges that are listed under its id.
// Notes count in the order of their lines, which is the same for everybody. A reply reopens its thread, and so does one that
// a resolving had not seen.
func (n *Notes) Threads(ranges map[string][]text.Stretch) []Thread {
	threads, index := []Thread{}, map[string]int{}
	seen, wordings := map[[4]string]bool{}, map[[4]string]string{}
	superseded, disowned := n.superseded(), n.disowned()
	for _, line := range n.lines {
		if line.Thread == "" || superseded[line] || disowned[line] || line.repeats(seen) {
			continue
		}
		remark := Remark{ID: line.ID, Text: line.Text, Time: line.time(), Edited: line.Edited, Author: Unverified + line.By}
		if by := n.authorOf(line); by != nil {
			// A remark has one wording. Anybody may have kept an earlier one, with its signature.
			which := [4]string{line.Thread, line.ID, by.Subject, by.Name}
			if wordings[which] == line.Text {
				continue // a request was repeated after a restore, and a laptop has brought the first back
			} else if wordings[which] == "" {
				wordings[which] = line.Text
				remark.Author, remark.Verified, remark.Subject, remark.Own = by.Name, true, by.Subject, by.Own
			}
		}
		if _, known := index[line.Thread]; !known {
			index[line.Thread] = len(threads)
			threads = append(threads, Thread{ID: line.Thread, Ranges: append([]text.Stretch{}, ranges[line.Thread]...)})
		}
		thread := &threads[index[line.Thread]]
		if thread.Resolved && !line.Resolved && line.Text == "" {
			thread.Reopened = line.time()
		}
		thread.Quote, thread.Resolved = cmp.Or(thread.Quote, line.Quote), line.Resolved && (thread.Resolved || line.hasSeen(thread.Remarks))
		if line.Text != "" {
			thread.Remarks = append(thread.Remarks, remark)
		}
	}
	return slices.DeleteFunc(threads, func(t Thread) bool { return len(t.Remarks) == 0 })
}

func (n *Notes) signerOf(line *note) *Signer {
	if n.Vouch == nil || line.Signature == "" {
		return nil
	}
	return n.Vouch(line.message, line.Signature)
}

// authorOf returns who has signed a remark under their own name, or nil.
func (n *Notes) authorOf(line *note) *Signer {
	if line.Text == "" {
		return nil
	} else if by := n.signerOf(line); by != nil && by.Name == line.By {
		return by
	}
	return nil
}

func (n *Notes) isOwn(line *note) bool {
	by := n.signerOf(line)
	return by != nil && by.Own
}
