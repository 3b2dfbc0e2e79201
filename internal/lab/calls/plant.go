//go:build linux

package calls

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// plant shows that the judge can fail. It spoils a real record in one way at a time, and returns how many of those went unnoticed.
func plant(clean *run) (missed int) {
	// Only one manuscript of each kind is judged, for speed.
	small := &run{laptops: maps.Clone(clean.laptops)}
	for i, e := range clean.api {
		if e.Kind != "export" || !exact(e.Doc) || i%10 == 0 {
			small.api = append(small.api, e)
		}
	}
	before := judge(small, "doc0", "words0")
	raced := slices.ContainsFunc(small.api, func(e event) bool { return strings.HasPrefix(e.Doc, "life3") })
	try := func(what, rule, kind, doc string, spoil func(e *event, r *run) bool) {
		if kind == "import-insert" && before.retiring || doc == "life3" && !raced { // the run has no such calls
			return
		}
		r := &run{api: slices.Clone(small.api), laptops: maps.Clone(small.laptops)}
		for i := len(r.api) - 1; i >= 0; i-- {
			e := r.api[i]
			e.Pieces, e.List = slices.Clone(e.Pieces), slices.Clone(e.List)
			if e.Kind == kind && strings.HasPrefix(e.Doc, doc) && spoil(&e, r) {
				r.api[i] = e
				var docs []string
				if slices.Contains([]string{"doc0", "words0"}, doc) {
					docs = []string{doc}
				}
				// Only a new complaint counts. The judge makes one for each rule and reading, so an old one can hide it.
				hidden := false
				for found, examples := range judge(r, docs...).wrong {
					if !strings.Contains(found, rule) {
						continue
					} else if slices.ContainsFunc(examples, func(x string) bool { return !slices.Contains(before.wrong[found], x) }) {
						fmt.Printf("planted %s: caught as %q\n", what, found)
						return
					}
					hidden = hidden || slices.ContainsFunc(examples, func(x string) bool { return strings.HasPrefix(x, before.where(&e)) })
				}
				if hidden {
					fmt.Printf("planted %s: not tried, since that reading breaks the rule already\n", what)
					return
				}
				fmt.Printf("planted %s: MISSED\n", what)
				missed++
				return
			}
		}
		fmt.Printf("planted %s: MISSED, for want of a place to plant it\n", what)
		missed++
	}
	inText := func(f func(p []piece) []piece) func(*event, *run) bool {
		return func(e *event, _ *run) bool { e.Pieces = f(e.Pieces); return true }
	}
	// An earlier text is wrong only if a letter that it lacks was shown before the reading began, and is still there.
	earlier := func(kind string, by int64) func(e *event, r *run) bool {
		return func(e *event, r *run) bool {
			present, confirmed := textOf(e.Pieces), ""
			for _, old := range slices.Backward(r.api) {
				if !e.ok() || !old.ok() || old.Kind != kind || old.Doc != e.Doc || old.End >= e.Start {
					continue
				}
				stale := textOf(old.Pieces)
				confirmed = cmp.Or(confirmed, stale)
				lacks := func(c rune) bool {
					return unique(c) && strings.ContainsRune(present, c) && !strings.ContainsRune(stale, c)
				}
				if old.End < e.Start-by && strings.ContainsFunc(confirmed, lacks) {
					e.Pieces = old.Pieces
					return true
				}
			}
			return false
		}
	}
	status := func(from, to int) func(*event, *run) bool {
		return func(e *event, _ *run) bool { was := e.Status; e.Status = to; return was == from }
	}
	// A wrong answer is planted only where nothing could make it right: in a sound history, with every earlier write answered,
	// and no other call under way. A write with no answer may take effect at any later time.
	settled := func(spoil func(e *event, history []event) bool) func(*event, *run) bool {
		return func(e *event, r *run) bool {
			var history []event
			for _, o := range r.api {
				if o.Doc != e.Doc || o.Kind == "webhook" || o.Start == e.Start || o.Start > e.End || o.unknown() && o.onlyReads() {
					continue
				} else if o.unknown() || o.Start < e.End && e.Start < o.End {
					return false
				} else if o.End < e.Start {
					history = append(history, o)
				}
			}
			for _, examples := range before.wrong {
				if slices.ContainsFunc(examples, func(x string) bool { return strings.Contains(x, " "+e.Doc+" ") }) {
					return false
				}
			}
			slices.SortFunc(history, func(a, b event) int { return int(b.End - a.End) })
			return len(history) > 0 && spoil(e, history) // the latest first
		}
	}
	// alone reports whether a history's latest call is of a kind, succeeded, and overlapped no other.
	alone := func(history []event, kinds ...string) bool {
		return len(history) > 1 && history[0].ok() && slices.Contains(kinds, history[0].Kind) && history[1].End < history[0].Start
	}
	after := func(from, to int, kinds ...string) func(*event, *run) bool {
		return settled(func(e *event, history []event) bool { return alone(history, kinds...) && status(from, to)(e, nil) })
	}
	try("a missing piece", "is lost", "final", "doc0", inText(func(p []piece) []piece { return p[1:] }))
	try("a doubled piece", "doubled", "final", "doc0", inText(func(p []piece) []piece { return append(p[:1:1], p...) }))
	try("two swapped pieces", "order", "final", "doc0", inText(func(p []piece) []piece { p[3], p[4] = p[4], p[3]; return p }))
	try("a changed format", "formatting", "final", "doc0", inText(func(p []piece) []piece { p[5].Format += " x/=1"; return p }))
	try("all formats gone", "formatting", "final", "doc0", inText(func(p []piece) []piece { return []piece{{Text: textOf(p)}} }))
	try("deleted text back", "come back", "final", "doc0", earlier("export", 20*second))
	try("a laptop that differs", "diverged", "final", "words0", inText(func(p []piece) []piece { return append(p, piece{Text: " "}) }))
	try("a stale export", "before it began", "export", "words0", earlier("export", second))
	try("a stale first sync", "before it began", "visit", "doc0", earlier("export", second))
	try("a stale backup", "before it began", "extract", "doc0", earlier("export", second))
	try("an import that said 200 and did nothing", "is lost", "import-insert", "words0", func(e *event, r *run) bool {
		e.Text, e.Status = string(seatStart(23)), 200
		return true
	})
	try("an import that said 412 and took effect", "refused import", "import-insert", "words0", func(e *event, r *run) bool {
		repeated := slices.ContainsFunc(r.api, func(o event) bool {
			return o.Doc == e.Doc && o.Text == e.Text && o.Kind == e.Kind && o.Start != e.Start
		})
		shown := slices.ContainsFunc(r.api, func(o event) bool { return o.Doc == e.Doc && strings.Contains(textOf(o.Pieces), e.Text) })
		return !repeated && shown && status(200, 412)(e, r)
	})
	try("a lost version", "version is missing", "versions", "doc1", func(e *event, r *run) bool {
		mustBeListed := slices.ContainsFunc(e.List, func(version string) bool {
			called := func(kind string, when func(o event) bool) bool {
				return slices.ContainsFunc(r.api, func(o event) bool { return o.Kind == kind && o.Doc == e.Doc && o.Key == idOf(version) && when(o) })
			}
			return called("save-version", func(o event) bool { return o.ok() && o.End < e.Start }) &&
				!called("erase-version", func(o event) bool { return o.Start < e.End })
		})
		e.List = nil
		return mustBeListed
	})
	try("a lost image", "image is missing", "get-image", "doc1", func(e *event, r *run) bool {
		calls := func(kind string, ok bool) bool {
			return slices.ContainsFunc(r.api, func(o event) bool { return o.Kind == kind && o.Doc == e.Doc && o.Key == e.Key && (!ok || o.ok()) })
		}
		return calls("put-image", true) && !calls("delete-image", false) && status(200, 404)(e, r)
	})
	try("a lost revocation", "revocation is missing", "revocations", "", func(e *event, _ *run) bool { e.List = nil; return e.ok() })
	try("a revoked token that works", "revoked token", "revoked-export", "doc", func(e *event, r *run) bool {
		e.Start, e.End = e.End+20*second, e.End+20*second
		confirmed := slices.ContainsFunc(r.api, func(o event) bool { return o.Kind == "revoke" && o.Key == e.Key && o.ok() })
		return confirmed && status(401, 200)(e, r)
	})
	try("an erased image on a disk", "erase time: erased image", "secret", "secret", func(e *event, r *run) bool {
		if e.Key == "erased image" {
			r.api = append(r.api, event{Kind: "disks", List: []string{e.Text}})
		}
		return e.Key == "erased image"
	})
	for _, doc := range []string{"life1", "life3"} {
		try := func(what, kind string, spoil func(*event, *run) bool) {
			try(what+map[string]string{"life3": ", in a shared name"}[doc], "no order", kind, doc, spoil)
		}
		try("a deleted manuscript that reads", "export", after(404, 200, "destroy"))
		try("a manuscript that has gone", "export", after(200, 404, "create", "replace", "export", "versions", "save-version"))
		try("an import that got 404 with no deletion", "replace", after(200, 404, "create", "replace", "export", "versions", "save-version"))
		try("an image that outlives its manuscript", "get-image", after(404, 200, "destroy"))
		try("a doubled text", "export", settled(func(e *event, _ []event) bool {
			e.Pieces = append(e.Pieces, e.Pieces...)
			return e.ok() && textOf(e.Pieces) != ""
		}))
		try("a part of an import", "export", settled(func(e *event, _ []event) bool {
			whole := textOf(e.Pieces)
			e.Pieces = []piece{{Text: whole + "~"}}
			return e.ok() && whole != ""
		}))
		try("a text that has been replaced", "export", settled(func(e *event, history []event) bool {
			old := slices.IndexFunc(history[1:], func(o event) bool { return o.Kind == "replace" })
			if !e.ok() || !alone(history, "replace") || old < 0 {
				return false
			}
			e.Pieces = []piece{{Text: history[1+old].Text}}
			return true
		}))
	}
	return missed
}
