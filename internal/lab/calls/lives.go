//go:build linux

package calls

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/anishathalye/porcupine"
)

// A life is the state of a manuscript that is deleted and made again. The calls on it must be linearizable, with the
// allowances that audit/calls.md lists.
type life struct {
	exists   bool
	text     string   // its letter; or "?" and some letters, if it may be any mixture of their texts
	images   [2]int   // 0 absent, 1 present, 2 either
	versions string   // those that must be listed, each as NAME=TEXT and a space
	maybe    string   // those that may be
	lingers  [3]int64 // until when each image, and the name in a list, may outlast a deletion
	doomed   int64    // a write got 404 by this time, so a deletion must have come by then
}

// A step is a call, or one of an import's two halves.
type step struct {
	*event
	kind     string
	deleting bool     // a deletion was under way
	writes   []*event // the other imports and restores that were under way
}

func (e *event) onlyReads() bool {
	return slices.Contains([]string{"export", "get-image", "versions", "list"}, e.Kind)
}

// mixture is the text that a discarding restore may leave. It has no letters but these, and none of them twice.
func mixture(texts ...string) string {
	letters := []rune("?" + strings.Join(texts, ""))
	slices.Sort(letters)
	return string(slices.Compact(letters))
}

// canBe reports whether a reading, as summary gives it, can be of a text.
func canBe(got, text string) bool {
	return got == text || strings.HasPrefix(text, "?") && !slices.ContainsFunc([]rune(got), func(c rune) bool {
		return unique(c) && (!strings.ContainsRune(text, c) || strings.Count(got, string(c)) > 1)
	})
}

// written returns the text that an import or a restore is to make, and whether there is one.
func (l life) written(e *event) (text string, found bool) {
	if e.Kind == "replace" {
		return e.Text, true
	}
	_, name, _ := strings.Cut(e.Key, "=")
	_, rest, found := strings.Cut(l.versions+l.maybe, name+"=")
	text, _, _ = strings.Cut(rest, " ")
	return text, found
}

// during returns the text as a call may find it. Only a discarding restore is made in steps, between which others may write.
func (l life) during(s step) string {
	text := l.text
	if !slices.ContainsFunc(s.writes, func(w *event) bool { return w.Through }) {
		return text
	}
	for _, w := range s.writes {
		more, _ := l.written(w)
		text = mixture(text, more)
	}
	return text
}

func (l life) after(s step) (next []any) {
	e, same := s.event, []any{l}
	if l.doomed != 0 && e.Start > l.doomed {
		return nil
	} else if e.unknown() {
		next = same
	}
	did, overtaken := e.ok() || e.unknown(), e.Status == 404 && s.deleting
	if overtaken && slices.Contains([]string{"create", "ensure", "replace", "restore"}, s.kind) {
		l.doomed = min(cmp.Or(l.doomed, never), e.End) // if it changes anything
	}
	switch s.kind {
	case "create":
		if !l.exists && did {
			l.exists = true
			return append(next, l)
		} else if l.exists && e.Status == 409 {
			return same
		} else if !l.exists && overtaken { // it was deleted before the answer was written
			l.exists = true
			return append(same, l)
		}
	case "ensure": // a refused import may have made the manuscript too
		if l.exists = true; !e.ok() {
			return append(same, l)
		}
		return []any{l}
	case "replace", "restore":
		text, found := l.written(e)
		switch old := l.text; {
		case e.Status == 404 && s.kind == "restore" && (!found || !strings.Contains(l.versions, e.Key[strings.Index(e.Key, "=")+1:]+"=")):
			return same
		case !l.exists && overtaken:
			return same
		case !l.exists || !found:
		case e.ok():
			l.text = text
			if next = []any{l}; e.Through && len(s.writes) > 0 { // a discarding restore keeps what others write meanwhile
				l.text = mixture(text, old)
				next = append(next, l)
			}
		case e.unknown() || overtaken:
			if l.text = text; e.Through {
				l.text = mixture(text, old)
			}
			next = append(next, l)
		}
	case "destroy":
		gone := life{lingers: l.lingers}
		for i, there := range l.images { // they go a little later than the text
			if there != 0 && e.unknown() {
				gone.images[i] = 2
			} else if there != 0 {
				gone.lingers[i] = e.End
			}
		}
		if l.exists {
			gone.lingers[2] = e.End
		}
		if did {
			return append(next, gone)
		} else if !l.exists {
			return same
		}
	case "export", "extract":
		got, text := textOf(e.Pieces), l.text
		if utf8.RuneCountInString(got) != 1 || got == "~" { // a whole text is no part of another, and gets no allowance
			text = l.during(s)
		}
		if e.ok() && l.exists && canBe(got, text) || e.Status == 404 && !l.exists {
			return same
		}
	case "put-image":
		if i := e.Key[0] - '0'; l.exists && did {
			l.images[i] = 1
			return append(next, l)
		} else if !l.exists && e.Status == 404 {
			return same
		}
	case "get-image":
		if i := e.Key[0] - '0'; e.ok() && (l.images[i] != 0 || e.Start < l.lingers[i]) || e.Status == 404 && l.images[i] != 1 {
			return same
		}
	case "save-version":
		if l.exists && e.ok() {
			l.versions += e.Text + "=" + l.during(s) + " "
			return []any{l}
		} else if l.exists && e.unknown() {
			l.maybe += e.Text + "=" + l.during(s) + " "
			return append(next, l)
		} else if !l.exists && e.Status == 404 {
			return same
		}
	case "versions":
		var names []string
		for _, entry := range e.List {
			_, name, _ := strings.Cut(entry, "=")
			if names = append(names, name); !strings.Contains(l.versions+l.maybe, name+"=") {
				return nil
			}
		}
		for version := range strings.FieldsSeq(l.versions) {
			if name := idOf(version); !slices.Contains(names, name) {
				return nil
			}
		}
		if e.ok() == l.exists || e.ok() && len(names) == 0 && s.deleting { // it found the text, and then the deletion came
			return same
		}
	case "list": // openapi.yaml lets it lack what was made in the last few seconds
		if len(e.List) == 0 || l.exists || e.Start < l.lingers[2] {
			return same
		}
	}
	return next
}

var lifeModel = (&porcupine.NondeterministicModel{
	Init:  func() []any { return []any{life{}} },
	Step:  func(state, input, _ any) []any { return state.(life).after(input.(step)) },
	Equal: func(a, b any) bool { return a == b },
}).ToModel()

// linearizable judges the calls that began by some time. A call that got an error may take effect at any later time, unless strict is set.
func linearizable(calls []*event, by int64, strict bool) porcupine.CheckResult {
	var ops []porcupine.Operation
	for _, e := range calls {
		if e.Start > by {
			continue
		} else if e.End > by { // it was still under way
			pending := *e
			pending.Status, e = 0, &pending
		}
		end := e.End
		if e.unknown() && e.onlyReads() {
			continue
		} else if e.unknown() && !(strict && e.Status != 0) {
			end = never
		}
		s := step{event: e, kind: e.Kind}
		for _, d := range calls {
			if d.Start == e.Start || d.Start > e.End {
				continue
			} else if d.Kind == "destroy" && (d.End > e.Start || d.Status == 0) && (d.ok() || d.unknown()) {
				s.deleting = true
			} else if (d.Kind == "replace" || d.Kind == "restore") && d.End > e.Start {
				s.writes = append(s.writes, d)
			}
		}
		ops = append(ops, porcupine.Operation{Input: s, Call: e.Start, Return: end})
		if s.kind = "ensure"; e.Kind == "replace" {
			ops = append(ops, porcupine.Operation{Input: s, Call: e.Start, Return: end})
		}
	}
	return porcupine.CheckOperationsTimeout(lifeModel, ops, 5*time.Second)
}

func (v *verdict) judgeLives() {
	lives := map[string][]*event{}
	for i := range v.api {
		if e := &v.api[i]; strings.HasPrefix(e.Doc, "life") && e.Kind != "webhook" {
			lives[e.Doc] = append(lives[e.Doc], e) // in the order in which they ended, or nearly
		}
	}
	for _, doc := range slices.Sorted(maps.Keys(lives)) {
		calls := lives[doc]
		slices.SortFunc(calls, func(a, b *event) int { return int(a.End - b.End) })
		v.counts["histories of deleting and making again"]++
		switch linearizable(calls, never, true) {
		case porcupine.Unknown:
			v.counts["histories that took too long to check"]++
		case porcupine.Illegal:
			who := map[bool]string{true: "one client", false: "several clients"}[strings.HasPrefix(doc, "life1-")]
			if linearizable(calls, never, false) == porcupine.Ok {
				who += ", and a call took effect after its error"
			}
			e := calls[slices.IndexFunc(calls, func(e *event) bool {
				return linearizable(calls, e.End, true) == porcupine.Illegal || e == calls[len(calls)-1]
			})]
			v.fail(fmt.Sprintf("no order of the calls explains: %s %d (%s)", e.Kind, e.Status, who), e, "%s", e.Note)
		}
	}
}
