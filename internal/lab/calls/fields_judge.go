//go:build linux

package calls

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

const feedLag = 40 * second // what the feed may lack

func isBusy(e *event) bool  { return e.Status == 503 && strings.Contains(e.Note, `"busy"`) }
func inTrash(e *event) bool { return e.Status == 404 && strings.Contains(e.Note, `"in_trash"`) }

// mayHaveActed is false for a call that was plainly refused.
func mayHaveActed(e *event) bool { return e.Status/100 != 4 && !isBusy(e) }

// A state is one that a field or the trash goes through: from when it may be there, and by when it was surely saved.
type state struct {
	text         string
	tried, known int64
}

type states []state

func (all *states) at(n uint64) *state {
	for uint64(len(*all)) <= n {
		*all = append(*all, state{tried: never, known: never})
	}
	return &(*all)[n]
}

func (all *states) attempt(e *event) {
	s := all.at(e.Action)
	if s.text = e.Text; mayHaveActed(e) {
		s.tried = min(s.tried, e.Start)
	}
	if e.ok() {
		s.known = min(s.known, e.End)
	}
}

// during returns the first and the last state that may have been the present one between two times.
func (all states) during(start, end int64) (first, last int) {
	for n, s := range all {
		if s.known < start {
			first = n
		}
		if s.tried <= end {
			last = n
		}
	}
	return first, last
}

// A fieldBook is all that the record says of one book.
type fieldBook struct {
	*verdict
	fields map[string]*states
	trash  states
	raised map[uint64]*event
	final  *event
}

func (b *fieldBook) learn(e *event) {
	switch e.Kind {
	case "step":
		b.fields[e.Key].attempt(e)
		if e.ok() && (len(e.List) == 0 || slices.ContainsFunc(e.List, func(s string) bool { return s != "applied" })) {
			b.fail("an edit that fits is skipped", e, "%s %d: %v", e.Key, e.Action, e.List)
		}
	case "typed":
		s := b.fields[e.Key].at(e.Action)
		s.text, s.tried = e.Text, e.Start
	case "saved":
		b.fields[e.Key].at(e.Action).known = e.Start
	case "trash":
		b.trash.attempt(e)
	case "raise":
		s := b.fields[counter].at(e.Action)
		s.text, s.tried = fmt.Sprint(e.Action), min(s.tried, e.Start)
		if slices.Equal(e.List, []string{"applied"}) {
			if s.known = min(s.known, e.End); b.raised[e.Action] != nil {
				b.fail("two racing edits of one quote are both applied", e, "%d", e.Action)
			}
			b.raised[e.Action] = e
		} else if e.ok() {
			b.counts["races that were lost"]++
		}
	case "final":
		b.final = e
	}
}

// judgeText checks one text. A laptop's view may be behind, but for its own field; whatever the service shows counts as saved.
func (b *fieldBook) judgeText(e *event) {
	b.counts["texts judged"]++
	frame := e.Text
	for name, all := range b.fields {
		shown, found := fieldOf(e.Text, name)
		frame = strings.Replace(frame, fieldStart(name)+shown+">", fieldStart(name)+(*all)[0].text+">", 1)
		first, last := all.during(e.Start, max(e.Start, e.End))
		if e.Kind == "final" || e.Kind == "last view" || e.Who == name {
			first = last
		} else if e.Kind == "view" {
			first = 0
		}
		i := slices.IndexFunc((*all)[first:max(first, last+1)], func(s state) bool { return s.text == shown })
		switch {
		case found && i >= 0 && e.Who != name && shown != "":
			s := all.at(uint64(first + i))
			s.known = min(s.known, max(e.Start, e.End))
		case found && i >= 0:
		case found && slices.ContainsFunc((*all)[:first], func(s state) bool { return s.text == shown }):
			b.fail("a text lacks a saved edit", e, "%s is %q, and not in states %d to %d", name, shown, first, last)
		default:
			b.fail("a text has what nobody had written", e, "%s is %q, and not in states %d to %d", name, shown, first, last)
		}
		if slices.Contains(backends, name) {
			other, _ := fieldOf(e.Text, name+twin)
			if frame = strings.Replace(frame, fieldStart(name+twin)+other+">", fieldStart(name+twin)+">", 1); other != shown {
				b.fail("a call's edits are not saved together", e, "%s is %q, and its twin %q", name, shown, other)
			}
		}
	}
	if frame != firstText() {
		b.fail("text that nobody edits has changed", e, "%q", frame)
	}
}

// judgeTrash checks that an answer fits where the book was.
func (b *fieldBook) judgeTrash(e *event) {
	first, last := b.trash.during(e.Start, max(e.Start, e.End))
	isIn, isOut := first == last && first%2 == 1, first == last && first%2 == 0
	switch e.Kind {
	case "read", "final", "step", "raise":
		if inTrash(e) {
			b.counts["calls refused in the trash"]++
		}
		if isIn && e.ok() || isOut && inTrash(e) {
			b.fail("an answer does not fit the trash", e, "%d %s, after call %d", e.Status, e.Note, first)
		} else if !e.ok() && !e.unknown() && !inTrash(e) {
			b.fail("a sound call is refused", e, "%d %s", e.Status, e.Note)
		}
	case "trash":
		if !e.ok() && !e.unknown() {
			b.fail("a sound call is refused", e, "%d %s", e.Status, e.Note)
		}
	case "notice": // the user is told of the trash, and of nothing else
		if last == 0 || e.Note != "refused: the manuscript is in the trash" {
			b.fail("a laptop has a notice", e, "%s", e.Note)
		}
	case "create":
		if !e.unknown() && e.Status != 409 {
			b.fail("a book's name is not kept for it", e, "%d %s", e.Status, e.Note)
		}
	case "typed":
		saved := b.fields[e.Key].at(e.Action).known
		if n, m := b.trash.during(e.Start, saved); saved != never && n == m && n%2 == 1 {
			b.fail("a laptop saves in the trash", e, "action %d", e.Action)
		} else if n%2 == 1 {
			b.counts["laptops' edits made in the trash"]++
		}
	}
}

func (b *fieldBook) judgeAuthors(e *event) {
	text := textOf(e.Pieces)
	var subjects []string
	for _, p := range e.Pieces {
		subjects = append(subjects, slices.Repeat([]string{p.Format}, len(p.Text))...)
	}
	if b.final == nil || text != b.final.Text {
		b.fail("the authors' runs are not the text", e, "%d %s", e.Status, e.Note)
		return
	}
	for _, name := range slices.Concat(backends, fieldLaptops) {
		words, _ := fieldOf(text, name)
		at := strings.Index(text, fieldStart(name)) + len(fieldStart(name))
		b.counts["characters whose author is judged"] += len(words)
		if by := slices.Compact(slices.Clone(subjects[at : at+len(words)])); len(by) > 0 && !slices.Equal(by, []string{name}) {
			b.fail("words have the wrong author", e, "%s's are by %q", name, by)
		}
	}
}

// judgeRevisions checks that no answer has an older revision than one before it, and that the feed tells of each in time.
func (b *fieldBook) judgeRevisions(book string, events []*event) {
	var seen []*event // in the order of their ends, with rising revisions
	newestBefore := func(t int64) int64 {
		if i, _ := slices.BinarySearchFunc(seen, t, func(e *event, t int64) int { return cmp.Compare(e.End, t) }); i > 0 {
			return seen[i-1].Run
		}
		return 0
	}
	var told, pollBegan int64
	for _, e := range events {
		switch {
		case e.Kind == "feed" && e.ok():
			for _, change := range e.List {
				if name, revision, _ := strings.Cut(change, "="); name == book {
					told = max(told, must(strconv.ParseInt(revision, 10, 64)))
				}
			}
			if pollBegan = cmp.Or(pollBegan, e.Start); e.Through {
				if due := newestBefore(pollBegan - feedLag); told < due {
					b.fail("the feed lacks a change of over 40 s ago", e, "%s is at %d, not %d", book, told, due)
				}
				pollBegan = 0
			}
		case e.Doc == book && e.ok() && e.Run > 0:
			if due := newestBefore(e.Start); e.Kind == "read" && e.Run < due {
				b.fail("a revision has gone back", e, "%d after %d", e.Run, due)
			} else if e.Run > newestBefore(never) {
				seen = append(seen, e)
			}
		}
	}
}

func (v *verdict) judgeFieldBook(book string, events []*event) {
	b := &fieldBook{verdict: v, fields: map[string]*states{counter: {{text: "0"}}}, trash: states{{}}, raised: map[uint64]*event{}}
	for _, name := range slices.Concat(backends, fieldLaptops, []string{streamer}) {
		b.fields[name] = &states{{}}
	}
	own := slices.DeleteFunc(slices.Clone(events), func(e *event) bool { return e.Doc != book })
	for _, e := range own {
		b.learn(e)
	}
	for _, e := range own {
		b.judgeTrash(e)
		switch {
		case e.Kind == "view", e.Kind == "last view", e.ok() && (e.Kind == "read" || e.Kind == "final"):
			b.judgeText(e)
		case e.Kind == "authors":
			b.judgeAuthors(e)
		case e.Kind == "presence" && len(e.List) != len(fieldLaptops)-1:
			b.fail("a laptop lacks a co-editor's presence", e, "it has %v", e.List)
		case e.Kind == "versions" && len(e.List) != 1:
			b.fail("a named version is gone", e, "%d %v", e.Status, e.List)
		}
	}
	if b.final == nil || !b.final.ok() {
		b.fail("a book cannot be read in the end", &event{Doc: book}, "")
	}
	for n := 1; n < len(*b.fields[counter]); n++ {
		if b.raised[uint64(n)] == nil {
			b.fail("none of the racing edits is said to be applied", &event{Doc: book}, "%d", n)
		}
	}
	b.judgeRevisions(book, events)
}

// judgeFields gives the verdict on a run of fields.
func judgeFields(r *run, books ...string) *verdict {
	v := &verdict{run: r, wrong: map[string][]string{}, counts: map[string]int{}, zero: r.api[0].Start}
	var events []*event
	for i := range r.api {
		e := &r.api[i]
		events = append(events, e)
		if e.Status > 0 || e.Kind == "step" {
			v.counts[fmt.Sprint(e.Kind, " ", e.Status)]++
		} else if e.Kind == "fault" || e.Kind == "typed" {
			v.counts[e.Kind]++
		}
		if isBusy(e) && e.Kind != "feed" {
			v.counts[e.Kind+" refused as busy"]++
			if slices.Contains([]string{"flood", "read", "step"}, e.Kind) && !e.Through {
				v.fail("a busy server does not say when to ask again", e, "")
			}
		}
		if slices.Contains([]string{"stuck", "crash", "refused"}, e.Kind) {
			v.fail(e.Kind, e, "%s", e.Note)
		}
	}
	slices.SortStableFunc(events, func(a, b *event) int { return cmp.Compare(max(a.Start, a.End), max(b.Start, b.End)) })
	for _, book := range books {
		v.judgeFieldBook(book, events)
	}
	return v
}
