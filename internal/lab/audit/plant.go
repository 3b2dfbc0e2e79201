//go:build linux

package audit

import (
	"cmp"
	"encoding/json"
	"slices"
	"strings"
)

// A plant is a violation that the checker must find. It rewrites one event, or returns nil if that one will not do.
type plant struct {
	what, rule, in string
	rewrite        func(e Event) []Event
}

func when(ok bool, change func(), e *Event) []Event {
	if !ok {
		return nil
	}
	change()
	return []Event{*e}
}

var lostFormat = plant{"comments that a fallback does not bring back", "format", "rough export", func(e Event) []Event {
	return when(strings.Contains(asJSON(e), `"tag`), func() { e.Shows = []Piece{{Insert: textOf(e.Shows)}} }, &e)
}}

var doubledByFallback = plant{"a fallback that adds its paragraphs twice", "once", "rough notice", func(e Event) []Event {
	return when(e.Got == fellBack && len(count(e.Shows)) > 0, func() { e.Edits = append(e.Edits, Edit{Text: strings.Repeat(textOf(e.Shows), 2)}) }, &e)
}}

var plants = []plant{
	lostFormat,
	doubledByFallback,
	{"an acknowledged edit dropped from the log", "lost", "entry", func(e Event) []Event {
		return when(len(e.Entry.Edits) > 0, func() { e.Entry.Edits = nil }, &e)
	}},
	{"an edit logged twice", "once", "entry", func(e Event) []Event {
		return when(len(e.Entry.Edits) > 0, func() { e.Entry.Edits = append(e.Entry.Edits, e.Entry.Edits[0]) }, &e)
	}},
	{"an edit altered on its way", "unchanged", "made", func(e Event) []Event {
		return when(len(e.Edits) > 0, func() { e.Edits[0].Through = !e.Edits[0].Through }, &e)
	}},
	{"two entries at one index", "one-history", "entry", func(e Event) []Event {
		return []Event{e, {What: "entry", Doc: e.Doc, N: e.N, Entry: &Entry{Kind: kindRetire}}}
	}},
	{"a mark that covers one character too few", "reading", "read", func(e Event) []Event {
		i := slices.IndexFunc(e.Shows, func(p Piece) bool { return len(p.Attributes) > 0 })
		return when(i >= 0, func() {
			text := []rune(e.Shows[i].Insert)
			e.Shows[i].Insert = string(text[1:])
			e.Shows = slices.Insert(e.Shows, i, Piece{Insert: string(text[:1])})
		}, &e)
	}},
	{"two pieces of text swapped", "reading", "read", func(e Event) []Event {
		return when(len(e.Shows) > 1, func() { e.Shows[0], e.Shows[1] = e.Shows[1], e.Shows[0] }, &e)
	}},
	{"an edit relayed with the stores down", "saved", "outage", func(e Event) []Event {
		return when(true, func() { e.Until = forever }, &e)
	}},
	{"a grant that is never confirmed, and then another", "grants", "entry", func(e Event) []Event {
		more := e.Doc != "crowd" // which may have no later cut
		return when(more && e.Entry.Kind == kindConfirm && e.Entry.Cut == 5, func() { e.Entry = &Entry{Kind: kindTerm} }, &e)
	}},
	{"a laptop that falls back confirms a cut that it has released", "grants", "rough entry", func(e Event) []Event {
		return when(e.Entry.Kind == kindConfirm && e.Entry.Cut > 5, func() { e.Entry.Cut = 1 }, &e)
	}},
	{"deleted text on a disk", "erased", "made", func(e Event) []Event {
		if e.Got != "" || !slices.ContainsFunc([]rune(e.Deleted), marked) {
			return nil
		}
		return []Event{e, {What: "scan", T: forever, Typed: e.Deleted}}
	}},
	{"a version of a text that never was", "version", "version", func(e Event) []Event {
		return when(len(e.Shows) > 1, func() { e.Shows[0], e.Shows[1] = e.Shows[1], e.Shows[0] }, &e)
	}},
	{"a last edit that the backend never hears of", "webhook", "entry", func(e Event) []Event {
		return when(len(e.Entry.Edits) > 0, func() { e.N += 1000 }, &e)
	}},
	{"a move that leaves its passage where it was", "reading", "entry", func(e Event) []Event {
		i := slices.IndexFunc(e.Entry.Edits, func(x Edit) bool { return x.Op == opMove && x.Claim.Size > 30 })
		return when(i >= 0, func() { e.Entry.Edits[i].Ranges = nil }, &e)
	}},
	{"an undo that brings back other letters", "unchanged", "entry", func(e Event) []Event {
		i := slices.IndexFunc(e.Entry.Edits, func(x Edit) bool { return x.Undoes != 0 })
		return when(i >= 0, func() { e.Entry.Edits[i].Text = "?" }, &e)
	}},
	{"an undo that types anew what it could bring back", "undo", "made", func(e Event) []Event {
		return when(e.Typed != "", func() { e.Got, e.Edits[0].Text = undoing, "\U0010FFFD" }, &e)
	}},
	{"hidden text that is never closed", "small", "read", func(e Event) []Event { return when(e.Final, func() { e.Hidden++ }, &e) }},
	{"a tombstone at the end", "small", "read", func(e Event) []Event { return when(e.Final, func() { e.Dead++ }, &e) }},
	{"a forgery accepted", "probe", "probe", func(e Event) []Event { return when(true, func() { e.Got = "saved" }, &e) }},
}

// These rewrite only what browsers recorded.
var browserPlants = []plant{
	{"a tab's acknowledged letter that is never sent", "lost", "tab made", func(e Event) []Event {
		return when(e.Typed != "", func() { e.Typed += "\U0010FFFD" }, &e)
	}},
	{"a letter that a browser logs once more than it was typed", "once", "tab made", func(e Event) []Event {
		return when(marked(first(e.Typed)), func() { e.Typed = "" }, &e)
	}},
	{"a browser deletes what it was not asked to", "unchanged", "tab made", func(e Event) []Event {
		return when(marked(first(e.Deleted)), func() { e.Deleted = "" }, &e)
	}},
	{"a tab's text lands in the wrong place", "unchanged", "tab made", func(e Event) []Event {
		return when(marked(first(e.Typed)), func() { e.Left, e.Right = e.Right, e.Left }, &e)
	}},
	{"a tab's acknowledged link that is never sent", "lost", "tab made", func(e Event) []Event {
		return when(marked(first(e.Linked)), func() { e.Text += "/other" }, &e)
	}},
	{"a tab shows a mark that nobody made", "reading", "tab shown", func(e Event) []Event {
		return when(!e.Final && e.Got != glance && len(e.Shows) > 0 && e.Browser != "browser-away", func() { e.Shows[0].Attributes = map[string]any{"code": true} }, &e)
	}},
	{"a tab shows its text twice for a moment", "once", "tab shown", func(e Event) []Event {
		return when(e.Got == glance, func() { e.Shows = append(e.Shows, e.Shows...) }, &e)
	}},
	{"a tab ends without the whole text", "reading", "tab shown", func(e Event) []Event {
		return when(e.Final, func() { e.Shows = e.Shows[1:] }, &e)
	}},
	{"a tab says saved before it has sent", "saved", "tab push", func(e Event) []Event {
		told := e.Browser != "browser-away" // whose tabs end before anything is saved
		return when(told && len(e.Entry.Edits) > 0 && marked(first(e.Entry.Edits[0].Text)), func() { e.T = forever }, &e)
	}},
	{"a tab acknowledges while its disk fails", "durable", "tab failing", func(e Event) []Event {
		return when(e.Browser == "browser2", func() { e.Until = forever }, &e) // which writes in "one"
	}},
	{"a write that is not strict", "durable", "tab write", func(e Event) []Event { return when(true, func() { e.Got = "default" }, &e) }},
	{"a tab falls back for no reason", "exact", "tab told", func(e Event) []Event { return when(true, func() { e.Got = fellBack }, &e) }},
}

var operatingPlants = []plant{
	{"a backup that lacks what was saved before it began", "backup", "backup", func(e Event) []Event {
		return when(true, func() { e.T += int64(patience); e.Until += int64(patience) }, &e)
	}},
	{"a backup of a text that never was", "backup", "backup", func(e Event) []Event {
		return when(len(e.Shows) > 1, func() { e.Shows[0], e.Shows[1] = e.Shows[1], e.Shows[0] }, &e)
	}},
	{"a laptop acknowledges while its disk is full", "durable", "full", func(e Event) []Event {
		return when(true, func() { e.Until = forever }, &e)
	}},
}

var restorePlants = []plant{
	lostFormat,
	doubledByFallback,
	{"an acknowledged letter that no restore brings back", "lost", "rough made", func(e Event) []Event {
		return when(e.Typed != "", func() { e.Typed, e.N = "\U0010FFFD", 1 }, &e)
	}},
	{"a laptop that ends with another text", "reading", "rough read", func(e Event) []Event {
		return when(e.Final, func() { e.Shows = e.Shows[1:] }, &e)
	}},
	{"a fallback that is not announced", "exact", "rough notice", func(e Event) []Event {
		return when(len(e.Edits) > 0, func() { e.What = "nothing" }, &e)
	}},
	{"a copy that is not on the disk", "copy", "rough notice", func(e Event) []Event {
		return when(true, func() { e.Shows = append(e.Shows, Piece{Insert: "!"}) }, &e)
	}},
}

var recoveryPlants = []plant{
	{"an edit logged twice", "once", "entry", func(e Event) []Event {
		return when(len(e.Entry.Edits) > 0, func() { e.Entry.Edits = append(e.Entry.Edits, e.Entry.Edits[0]) }, &e)
	}},
	{"an adopted state that lacks its last edits", "reading", "history", func(e Event) []Event {
		return when(e.Reached > 50, func() { e.Reached -= 50 }, &e)
	}},
	{"a laptop whose disk is further than what was adopted", "lost", "read", func(e Event) []Event {
		return when(len(e.Unsent) > 0, func() { e.Restored, e.Final, e.Unsent, e.N = false, true, nil, never>>1 }, &e)
	}},
	{"an acknowledged edit dropped from the log", "lost", "entry", func(e Event) []Event {
		return when(len(e.Entry.Edits) > 0, func() { e.Entry.Edits = nil }, &e)
	}},
	{"a format that is wrong during the recovery", "reading", "read", func(e Event) []Event {
		return when(e.Restored && len(e.Unsent) > 0 && len(e.Shows) > 0, func() { e.Shows[0].Attributes = map[string]any{"code": true} }, &e)
	}},
	{"a laptop that falls back", "exact", "read", func(e Event) []Event {
		return []Event{{What: "notice", Doc: e.Doc, Got: fellBack}}
	}},
	{"a cut during the recovery", "recovery", "ending", func(e Event) []Event { return when(true, func() { e.T = forever }, &e) }},
}

var lossPlants = []plant{
	{"a restored text that never was", "archived", "archived", func(e Event) []Event {
		return when(true, func() { e.Shows = append(e.Shows, Piece{Insert: "!"}) }, &e)
	}},
	{"a restored text from before the first edit", "archived", "archived", func(e Event) []Event {
		return when(true, func() { e.Shows = nil }, &e)
	}},
	{"an old import that is lost", "archived", "found", func(e Event) []Event {
		return []Event{e, {What: "deed", Text: e.Text, Want: "another text", Until: 1}}
	}},
	{"a revocation that is lost just after it was confirmed", "archived", "loss", func(e Event) []Event {
		return []Event{e, {What: "deed", Text: "link", Want: revoked, Until: e.T}, {What: "found", Text: "link", Got: absent}}
	}},
	{"a thing that only the second loss takes", "archived", "found", func(e Event) []Event {
		return when(e.Got != absent, func() { e.Got = absent }, &e)
	}},
	{"an acknowledged edit that never comes back", "lost", "entry", func(e Event) []Event {
		return when(len(e.Entry.Edits) > 0, func() { e.Entry.Edits = nil }, &e)
	}},
}

// caught plants the violation late in a record, and reports whether the checker finds it. A tab's action may have had no
// effect, if a co-editor had just deleted its text, a deletion may have been undone, a grant voided, a moved passage deleted, and a manuscript may end with no comment
// that a rule is about, so several of those are tried.
func (p plant) caught(events []Event) bool {
	what, inRough := strings.CutPrefix(p.in, "rough ")
	what, inTab := strings.CutPrefix(what, "tab ")
	tries := 1
	if inTab || what == "export" || p.rule == "erased" || !inRough && what == "entry" && (p.rule == "grants" || p.rule == "reading") {
		tries = 5
	}
	for i, e := range slices.Backward(events) {
		if e.What != what || rough(e.Doc) != inRough || inTab != (e.Browser != "") {
			continue
		}
		var own Event
		sure(json.Unmarshal([]byte(asJSON(e)), &own))
		if changed := p.rewrite(own); changed != nil {
			rest := slices.DeleteFunc(slices.Concat(events[:i], events[i+1:], changed), func(x Event) bool {
				needed := x.What == what || p.rule == "copy" && x.Final                                                   // only that shows that a reader has lasted
				return x.Doc != "" && x.Doc != cmp.Or(e.Doc, "one") || (x.What == "read" || x.What == "shown") && !needed // for speed
			})
			caught := len(check(rest).broken[p.rule]) > 0
			if tries--; caught || tries == 0 {
				return caught
			}
		}
	}
	return false
}
