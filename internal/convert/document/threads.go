package document

import (
	"cmp"
	"fmt"
	"hash/fnv"
	"math"
	"slices"
	"strings"
	"sync"
	"time"
	"unicode"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/threads"
)

// A Thread is what a file holds of what people have said about some text. The text has a comment mark with its ID.
type Thread struct {
	ID       string
	Quote    string // the text, in case it is deleted
	Remarks  []Remark
	Resolved bool
	Reopened time.Time // when that was last done without a reply
}

// A Remark starts a thread, or replies in it.
type Remark struct {
	By, Text string
	At       time.Time

	Unverified bool // the service does not vouch that By wrote it
}

// Author returns the name that a file gives as a remark's author.
func (r Remark) Author() string {
	if r.Unverified || strings.HasPrefix(r.By, threads.Unverified) {
		return threads.Unverified + r.By
	}
	return r.By
}

// ByAuthor is the inverse of Remark.Author.
func ByAuthor(author string) string { return strings.TrimPrefix(author, threads.Unverified) }

// ThreadsOf returns what a file can hold of a manuscript's comments.
func ThreadsOf(notes *threads.Notes) (all []Thread) {
	for _, t := range notes.Threads(nil) {
		thread := Thread{ID: t.ID, Quote: t.Quote, Resolved: t.Resolved, Reopened: t.Reopened}
		for _, r := range t.Remarks {
			thread.Remarks = append(thread.Remarks, Remark{By: r.Claimed(), Text: r.Text, At: r.Time, Unverified: !r.Verified})
		}
		all = append(all, thread)
	}
	return all
}

// ReadThreads is ThreadsOf for the text of a manuscript of comments, where no signature can be checked.
func ReadThreads(text string) []Thread { return ThreadsOf(new(threads.Notes).Read(text)) }

// NewLines returns the lines to add to a manuscript of comments, so that it has all that some threads from a file say.
// It takes nothing away, and does not resolve a thread that has a reply which the file lacks.
func NewLines(known, threads []Thread, importer string, now time.Time) string {
	return ExportedComments{}.NewLines(known, threads, importer, now)
}

// NewLines is the function of that name for only what the file has changed since its base.
func (b ExportedComments) NewLines(known, inFile []Thread, importer string, now time.Time) string {
	before, present := byID(b.Threads), byID(statesOf(known))
	var out strings.Builder
	for t, mine := range statesOf(inFile) {
		thread := inFile[t]
		was, is := before[thread.ID], present[thread.ID]
		inBase, inManuscript := tallyOf(was, mine), tallyOf(is, mine)
		exists, resolved, unseen := len(is.Remarks) > 0, is.Resolved, len(is.Remarks)
		id := thread.ID // a remark's follows from all that it answers, so that only a repeat has the same
		for i, remark := range thread.Remarks {
			id = NewID(id, mine.Remarks[i])
			if exported := inBase.take(mine.Remarks[i]); inManuscript.take(mine.Remarks[i]) {
				unseen--
				continue
			} else if exported { // it has been deleted since
				continue
			}
			added := threads.Action{Kind: threads.Reply, Thread: thread.ID, Remark: id, Time: remark.At, Text: remark.Text}
			if remark.At.IsZero() { // so somebody else may well have written the same
				added.Remark, added.Time = NewID(id, importer), now
			}
			if !exists {
				added.Quote = thread.Quote
			}
			out.WriteString(added.Unsigned(remark.By))
			exists, resolved = true, false
		}
		resolves := thread.Resolved && !resolved && exists && unseen == 0 && !is.reopenedSince(was)
		reopens := !thread.Resolved && resolved && was.Resolved
		if resolves || reopens {
			settling := threads.Action{Kind: threads.Reopen, Thread: thread.ID, Remark: NewID(thread.ID, now), Time: now}
			if resolves {
				settling.Kind = threads.Resolve
			}
			out.WriteString(settling.Unsigned(importer))
		}
	}
	return out.String()
}

func byID(threads []ThreadState) map[string]ThreadState {
	all := map[string]ThreadState{}
	for _, t := range threads {
		all[t.ID] = t
	}
	return all
}

// countsOf counts a thread's remarks by their keys.
func countsOf(t ThreadState) map[string]int {
	counts := map[string]int{}
	for _, r := range t.Remarks {
		counts[r.Key]++
	}
	return counts
}

// NewID returns an id that follows from some values, so that importing a file twice gives the same ones.
func NewID(values ...any) string {
	hash := fnv.New64a()
	fmt.Fprintln(hash, values...)
	return fmt.Sprintf("%012x", hash.Sum64()>>16)
}

// An anchor is where a thread is in a text.
type anchor struct {
	rank  int    // in the body and then the footnotes, from 1; 0 if there is none
	words string // that it starts with
}

// storiesOf returns a tree with the footnotes after the body.
func storiesOf(tree *blocks.Node) *blocks.Node {
	body, notes := SplitNotes(tree)
	stories := blocks.New("doc", body)
	for _, note := range notes {
		stories.Content = append(stories.Content, note.Node)
	}
	return stories
}

func anchorsIn(tree *blocks.Node) map[string]anchor {
	const longest = 200
	anchors, seen := map[string]anchor{}, 0
	for n := range storiesOf(tree).All() {
		seen++
		for _, m := range n.Marks {
			if m.Type == "comment" {
				id := m.Attrs.String("id")
				a := anchors[id]
				anchors[id] = anchor{cmp.Or(a.rank, seen), a.words + n.Text[:min(len(n.Text), longest-len(a.words))]}
			}
		}
	}
	return anchors
}

// A span is from a thread's first character in a plain text to after its last.
type span struct{ from, to int }

func spansIn(tree *blocks.Node) (plain delta.Delta, spans map[string]span) {
	var text []rune
	spans = map[string]span{}
	for n := range storiesOf(tree).All() {
		from := len(text)
		if len(n.Content) > 0 {
			text = append(text, '\n')
			continue
		}
		text = append(text, []rune(cmp.Or(n.Text, blocks.Placeholder))...)
		for _, m := range n.Marks {
			if m.Type == "comment" {
				id := m.Attrs.String("id")
				spans[id] = span{cmp.Or(spans[id].from, from), len(text)}
			}
		}
	}
	return delta.Delta{{Insert: string(text)}}, spans
}

// A placing compares where the threads of a file are with where those of a manuscript are.
type placing struct {
	spans    map[string]span // the file's
	expected map[string]span // where the file has the words of each of the manuscript's, or what has replaced them
	intact   map[string]bool // those words are unchanged there
	chars    []rune          // the file's text
	isNew    []bool          // for each of those characters: the manuscript lacks it
}

func placingOf(file, manuscript *blocks.Node) placing {
	oldText, oldSpans := spansIn(manuscript)
	text, spans := spansIn(file)
	patch := blocks.DiffTexts(oldText, text)
	old, chars := []rune(oldText.Text()), []rune(text.Text())
	p := placing{spans, map[string]span{}, map[string]bool{}, chars, nil}
	for _, op := range patch {
		p.isNew = append(p.isNew, slices.Repeat([]bool{op.Insert != ""}, op.Len()-op.Delete)...)
	}
	p.isNew = append(p.isNew, make([]bool, len(chars)-len(p.isNew))...)
	for id, was := range oldSpans {
		is := span{delta.TransformPosition(patch, was.from, true), delta.TransformPosition(patch, was.to, true)}
		p.expected[id] = is
		p.intact[id] = slices.Equal(old[was.from:was.to], chars[is.from:is.to])
	}
	return p
}

// overlap reports whether a thread of the file is on any of the words that one of the manuscript is, or on what has replaced them.
func (p placing) overlap(id, oldID string) bool {
	is, expected := p.spans[id], p.expected[oldID]
	return max(is.from, expected.from) < min(is.to, expected.to)
}

// apart reports whether the file still has the words that a thread of the manuscript is on, and its own thread is on others.
// Words that were added just beside those do not count, since either "Jon" of "Jon woke, and Jon left" may be the old one.
func (p placing) apart(id, oldID string) bool {
	is, anchored := p.spans[id]
	if !anchored || !p.intact[oldID] || p.overlap(id, oldID) {
		return false
	}
	expected := p.expected[oldID]
	for i := min(is.from, expected.to); i < max(is.to, expected.from); i++ { // its words, and those between
		if !p.isNew[i] && (unicode.IsLetter(p.chars[i]) || unicode.IsDigit(p.chars[i])) {
			return true
		}
	}
	return false
}

// inOrderOfText sorts threads by their anchors. Those with none come last.
func inOrderOfText(threads []ThreadState, anchors map[string]anchor) []ThreadState {
	return slices.SortedStableFunc(slices.Values(threads), func(a, b ThreadState) int {
		return cmp.Compare(cmp.Or(anchors[a.ID].rank, math.MaxInt), cmp.Or(anchors[b.ID].rank, math.MaxInt))
	})
}

// MatchThreads gives the threads of a file the ids of those in its ExportedComments or in a manuscript. It knows them by their
// tags. Some programs drop those, and a thread is then known by its first remark. Several that start alike are told apart by the
// words that they are on, then by where those are, and only then by their order. That may be wrong, and is listed.
//
// One with no date is new unless it is in a known one's place. So is any whose like was
// not in the file's ExportedComments, and is on words that the file still has elsewhere: two readers may well make one remark.
// It changes the Threads and the Tree.
func (d *Document) MatchThreads(known []Thread, manuscript *blocks.Node) {
	theirAnchors, myAnchors := anchorsIn(manuscript), anchorsIn(d.Tree)
	theirs := inOrderOfText(withoutRepeats(slices.Concat(d.Exported.Threads, statesOf(known))), theirAnchors)
	mine := inOrderOfText(statesOf(d.Threads), myAnchors)
	renamed, taken := map[string]string{}, map[string]bool{}
	where := sync.OnceValue(func() placing { return placingOf(d.Tree, manuscript) })
	exported := byID(d.Exported.Threads)
	mayBe := func(id, oldID string) bool { return exported[oldID].ID != "" || !where().apart(id, oldID) }
	type likeness struct {
		RemarkState
		words string
	}
	match := func(like func(RemarkState, anchor) likeness, remarksOf func(ThreadState) []RemarkState) {
		candidates := map[likeness][]string{}
		for _, thread := range theirs {
			for _, remark := range remarksOf(thread) {
				k := like(remark, theirAnchors[thread.ID])
				candidates[k] = append(candidates[k], thread.ID)
			}
		}
		likenessOf := func(thread ThreadState) likeness { return like(thread.Remarks[0], myAnchors[thread.ID]) }
		claimants := map[likeness]int{}
		for _, thread := range mine {
			claimants[likenessOf(thread)]++
		}
		for _, mustOverlap := range []bool{true, false} {
			for _, thread := range mine {
				k := likenessOf(thread)
				ids := candidates[k]
				if renamed[thread.ID] != "" || mustOverlap && len(ids) == 1 && claimants[k] == 1 {
					continue
				}
				fits := func(id string) bool { return mayBe(thread.ID, id) && (!mustOverlap || where().overlap(thread.ID, id)) }
				if i := slices.IndexFunc(ids, fits); i >= 0 {
					renamed[thread.ID], taken[ids[i]] = ids[i], true
					candidates[k] = slices.Delete(ids, i, i+1)
				}
			}
		}
	}
	byTimeAndPlace := func(r RemarkState, a anchor) likeness { return likeness{r, a.words} }
	byTime := func(r RemarkState, _ anchor) likeness { return likeness{RemarkState: r} }
	byPlace := func(r RemarkState, a anchor) likeness { return likeness{RemarkState{Key: r.Key}, a.words} }
	first := func(t ThreadState) []RemarkState {
		if taken[t.ID] {
			return nil
		}
		return t.Remarks[:1]
	}
	d.matchTagged(known, renamed, taken)
	d.matchPlaced(renamed, taken)
	alike := map[RemarkState]int{}
	for _, thread := range d.Exported.Threads {
		for _, remark := range first(thread) {
			alike[remark]++
		}
	}
	for _, thread := range mine {
		if renamed[thread.ID] == "" && alike[thread.Remarks[0]] > 1 {
			d.Lost.Add(fmt.Sprintf("the file does not say which of some like comments is the one on %.40q, so check its replies", myAnchors[thread.ID].words))
		}
	}
	match(byTimeAndPlace, first)
	match(byTime, first)
	match(byTime, func(t ThreadState) []RemarkState { return t.Remarks[1:] }) // some programs make each reply a comment of its own
	match(byPlace, first)                                                     // and some change the dates
	d.matchUndated(known, renamed, taken,
		func(mine, theirs Thread) bool { return where().overlap(mine.ID, theirs.ID) },
		func(mine, theirs Thread) bool { return mine.Quote == theirs.Quote && mayBe(mine.ID, theirs.ID) })
	present := byID(statesOf(known))
	for _, thread := range d.Threads { // a new one's id follows from its place in the file, which an older one may have had
		if id := thread.ID; renamed[id] == "" {
			for taken[id] || present[id].ID != "" && (thread.Remarks[0].At.IsZero() || !mayBe(thread.ID, id)) {
				id = NewID(id)
			}
			renamed[thread.ID], taken[id] = id, true
		}
	}
	d.renameThreads(renamed)
	for i, thread := range d.Threads { // the next base has seen what this one has
		if was := exported[thread.ID]; was.Reopened != 0 {
			d.Threads[i].Reopened = time.UnixMilli(was.Reopened)
		}
	}
}

// matchUndated matches the threads that have no date, and whose words the file or the manuscript has changed.
// It tries each of some tests in turn.
func (d *Document) matchUndated(known []Thread, renamed map[string]string, taken map[string]bool, tests ...func(mine, theirs Thread) bool) {
	left := map[string][]Thread{} // by their first remarks, and by their ids, since that remark may have been deleted
	for _, t := range known {
		if !taken[t.ID] {
			left[t.Remarks[0].key()] = append(left[t.Remarks[0].key()], t)
			left[t.ID] = append(left[t.ID], t)
		}
	}
	for _, same := range tests {
		for _, mine := range d.Threads {
			for _, theirs := range slices.Concat(left[mine.ID], left[mine.Remarks[0].key()]) {
				if mine.Remarks[0].At.IsZero() && renamed[mine.ID] == "" && !taken[theirs.ID] && same(mine, theirs) {
					renamed[mine.ID], taken[theirs.ID] = theirs.ID, true
				}
			}
		}
	}
}

func (d *Document) renameThreads(renamed map[string]string) {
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
