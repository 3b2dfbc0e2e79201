//go:build linux

package main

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

var plants = []plant{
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
		return when(true, func() { e.Until = int64(never >> 1) }, &e)
	}},
	{"a grant that is never confirmed, and then another", "grants", "entry", func(e Event) []Event {
		return when(e.Entry.Kind == kindConfirm && e.Entry.Cut == 5, func() { e.Entry = &Entry{Kind: kindTerm} }, &e)
	}},
	{"a salvaging laptop confirms a cut that it has released", "grants", "rough entry", func(e Event) []Event {
		return when(e.Entry.Kind == kindConfirm && e.Entry.Cut > 5, func() { e.Entry.Cut = 1 }, &e)
	}},
	{"deleted text on a disk", "erased", "made", func(e Event) []Event {
		if !slices.ContainsFunc([]rune(e.Deleted), marked) {
			return nil
		}
		return []Event{e, {What: "scan", T: int64(never >> 1), Typed: e.Deleted}}
	}},
	{"a tombstone at the end", "small", "read", func(e Event) []Event { return when(e.Final, func() { e.Dead++ }, &e) }},
	{"a forgery accepted", "probe", "probe", func(e Event) []Event { return when(true, func() { e.Got = "saved" }, &e) }},
}

// caught plants the violation late in a record, and reports whether the checker finds it.
func (p plant) caught(events []Event) bool {
	for i, e := range slices.Backward(events) {
		if what, inRough := strings.CutPrefix(p.in, "rough "); e.What != what || rough(e.Doc) != inRough {
			continue
		}
		var own Event
		sure(json.Unmarshal([]byte(asJSON(e)), &own))
		if changed := p.rewrite(own); changed != nil {
			rest := slices.DeleteFunc(slices.Concat(events[:i], events[i+1:], changed), func(x Event) bool {
				return x.Doc != "" && x.Doc != cmp.Or(e.Doc, "one") || x.What == "read" && p.in != "read" // for speed
			})
			return len(check(rest).broken[p.rule]) > 0
		}
	}
	return false
}
