package document

import (
	"cmp"
	"encoding/json"
	"fmt"
	"hash/fnv"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/stetsync/stet/blocks"
)

// A Thread is what people have said about some text. The text has a comment mark with its ID.
type Thread struct {
	ID       string
	Quote    string // the text, in case it is deleted
	Remarks  []Remark
	Resolved bool
}

// A Remark starts a thread, or replies in it.
type Remark struct {
	By, Text string
	At       time.Time
}

// A line is one of the manuscript NAME/comments: a remark, or the resolving of a thread. The editor writes the same.
type line struct {
	Thread   string  `json:"thread"`
	ID       string  `json:"id"`
	At       float64 `json:"at"` // Unix milliseconds
	By       string  `json:"by"`
	Text     string  `json:"text,omitempty"`
	Quote    string  `json:"quote,omitempty"`
	Resolved bool    `json:"resolved,omitempty"`
}

// ReadThreads reads the text of a manuscript of comments. A reply reopens its thread.
func ReadThreads(text string) (threads []Thread) {
	index := map[string]int{}
	// A note that is added while a fallback appends another, with no line break after it, ends up on the same line.
	text = strings.ReplaceAll(text, `}{"thread":`, "}\n"+`{"thread":`)
	for written := range strings.Lines(text) {
		var l line
		if json.Unmarshal([]byte(written), &l) != nil || l.Thread == "" {
			continue
		}
		if _, known := index[l.Thread]; !known {
			index[l.Thread] = len(threads)
			threads = append(threads, Thread{ID: l.Thread, Quote: l.Quote})
		}
		thread := &threads[index[l.Thread]]
		thread.Resolved = l.Resolved
		if l.Text != "" {
			thread.Remarks = append(thread.Remarks, Remark{l.By, l.Text, time.UnixMilli(int64(l.At)).UTC()})
		}
	}
	return slices.DeleteFunc(threads, func(t Thread) bool { return len(t.Remarks) == 0 })
}

// key is what a word processor keeps of a remark.
func (r Remark) key() string { return r.By + "\x00" + strings.Join(strings.Fields(r.Text), " ") }

// NewLines returns the lines to add to a manuscript of comments, so that it has all that some threads from a file say.
// It takes nothing away, and does not resolve a thread that has a reply which the file lacks.
func NewLines(known, threads []Thread, importer string, now time.Time) string {
	byID := map[string]Thread{}
	for _, thread := range known {
		byID[thread.ID] = thread
	}
	var out strings.Builder
	encoder := json.NewEncoder(&out)
	for _, thread := range threads {
		had := byID[thread.ID]
		unmatched := map[string]int{}
		for _, remark := range had.Remarks {
			unmatched[remark.key()]++
		}
		matched, resolved, quote := 0, had.Resolved, thread.Quote
		for i, remark := range thread.Remarks {
			if unmatched[remark.key()] > 0 {
				unmatched[remark.key()]--
				matched++
				quote = ""
				continue
			}
			if remark.At.IsZero() {
				remark.At = now
			}
			encoder.Encode(line{thread.ID, NewID(thread.ID, remark.key(), i), float64(remark.At.UnixMilli()), remark.By, remark.Text, quote, false})
			resolved, quote = false, ""
		}
		if thread.Resolved && !resolved && matched == len(had.Remarks) {
			encoder.Encode(line{Thread: thread.ID, ID: NewID(thread.ID, now), At: float64(now.UnixMilli()), By: importer, Resolved: true})
		}
	}
	return out.String()
}

// NewID returns an id that follows from some values, so that importing a file twice gives the same ones.
func NewID(values ...any) string {
	hash := fnv.New64a()
	fmt.Fprintln(hash, values...)
	return fmt.Sprintf("%012x", hash.Sum64()>>16)
}

// inOrderOfText returns threads as their anchors come in the body and then the footnotes. Those with none come last.
func inOrderOfText(threads []Thread, tree *blocks.Node) []Thread {
	body, notes := SplitNotes(tree)
	stories := blocks.New("doc", body)
	for _, note := range notes {
		stories.Content = append(stories.Content, note.Node)
	}
	rank, seen := map[string]int{}, 0
	for n := range stories.All() {
		seen++
		for _, m := range n.Marks {
			if id := m.Attrs.String("id"); m.Type == "comment" && rank[id] == 0 {
				rank[id] = seen
			}
		}
	}
	return slices.SortedStableFunc(slices.Values(threads), func(a, b Thread) int {
		return cmp.Compare(cmp.Or(rank[a.ID], math.MaxInt), cmp.Or(rank[b.ID], math.MaxInt))
	})
}

// MatchThreads gives the threads of a file the ids of those in a manuscript that start with the same remark, since a
// word processor does not keep ids. Several that start alike are matched in order. It changes the Threads and the Tree.
func (d *Document) MatchThreads(known []Thread, manuscript *blocks.Node) {
	known, found := inOrderOfText(known, manuscript), inOrderOfText(d.Threads, d.Tree)
	renamed, taken := map[string]string{}, map[string]bool{}
	match := func(key func(Remark) string, remarksOf func(Thread) []Remark) {
		candidates := map[string][]string{}
		for _, thread := range known {
			for _, remark := range remarksOf(thread) {
				candidates[key(remark)] = append(candidates[key(remark)], thread.ID)
			}
		}
		for _, thread := range found {
			k := key(thread.Remarks[0])
			if ids := candidates[k]; len(ids) > 0 && renamed[thread.ID] == "" {
				renamed[thread.ID], taken[ids[0]] = ids[0], true
				candidates[k] = ids[1:]
			}
		}
	}
	withMinute := func(r Remark) string { return r.key() + r.At.Format("2006-01-02 15:04") }
	first := func(t Thread) []Remark {
		if taken[t.ID] {
			return nil
		}
		return t.Remarks[:1]
	}
	match(withMinute, first)
	match(withMinute, func(t Thread) []Remark { return t.Remarks[1:] }) // some programs make each reply a comment of its own
	match(Remark.key, first)

	for i, thread := range d.Threads {
		if id := renamed[thread.ID]; id != "" {
			d.Threads[i].ID = id
		}
	}
	for n := range d.Tree.All() {
		if Has(n, "comment") {
			n.Marks = slices.Clone(n.Marks)
			for i, m := range n.Marks {
				if id := renamed[m.Attrs.String("id")]; id != "" && m.Type == "comment" {
					n.Marks[i] = blocks.Mark{Type: m.Type, Attrs: blocks.Attrs{"id": id}}
				}
			}
		}
	}
}
