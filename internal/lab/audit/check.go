//go:build linux

package audit

import (
	"cmp"
	"fmt"
	"maps"
	"reflect"
	"regexp"
	"slices"
	"strings"
)

// A verdict lists the violations of each rule in audit/rules.md, and counts what was put to the test.
type verdict struct {
	broken map[string][]string
	tested map[string]int
}

func (v *verdict) fail(rule, format string, args ...any) {
	v.broken[rule] = append(v.broken[rule], fmt.Sprintf(format, args...))
}

// rough manuscripts are those on laptops that may have to take the paragraph fallback.
func rough(doc string) bool { return strings.HasPrefix(doc, "rough") }

// plan says which run a record is of.
func plan(events []Event) string {
	if i := slices.IndexFunc(events, func(e Event) bool { return e.What == "plan" }); i >= 0 {
		return events[i].Text
	}
	return ""
}

// check judges a record. It knows nothing else of the run.
func check(events []Event) *verdict {
	v := &verdict{map[string][]string{}, map[string]int{}}
	docs, shared := map[string]map[string][]Event{}, map[string][]Event{}
	for _, e := range events {
		switch {
		case e.What == "error":
			v.fail("refused", "%s, run %d: %s", e.Doc, e.Run, e.Text)
		case e.What == "probe":
			v.tested["probes"]++
			if !regexp.MustCompile("^(" + e.Want + ")$").MatchString(e.Got) {
				v.fail("probe", "%s: got %q, want %q", e.Text, e.Got, e.Want)
			}
		case e.What == "write":
			if v.tested["browsers' writes"]++; e.Got != "strict" {
				v.fail("durable", "%s wrote with durability %q", e.Browser, e.Got)
			}
		case e.Doc == "":
			shared[e.What] = append(shared[e.What], e)
		default:
			if docs[e.Doc] == nil {
				docs[e.Doc] = map[string][]Event{}
			}
			docs[e.Doc][e.What] = append(docs[e.Doc][e.What], e)
		}
	}
	for name, own := range docs {
		v.tested["mended ties"] += len(own["mended"])
		v.countThin(own)
		if len(own) == 1 && own["webhook"] != nil {
			continue // only a probe has written in it
		}
		maps.Copy(own, shared)
		m := newManuscript(v, name, own)
		switch plan(shared["plan"]) {
		case "restores":
			m.rollbacks()
			m.copies()
			m.tags()
		case "recovery", "loss":
			m.recovery()
		default:
			m.oneHistory()
		}
	}
	v.deeds(shared)
	v.tested["faults"], v.tested["repeated or late messages"] = len(shared["fault"]), len(shared["garbled"])
	browsers := slices.ContainsFunc(shared["start"], func(e Event) bool { return e.Browser != "" })
	v.demand(neededCases(plan(shared["plan"]), browsers)...)
	if v.tested["outages of the archive"] = len(shared["unarchived"]); shared["cold"] != nil {
		v.demand(neededColdCases(plan(shared["plan"]), browsers)...)
	}
	return v
}

func (v *verdict) demand(cases ...string) {
	for _, what := range cases {
		if v.tested[what] == 0 {
			v.fail("coverage", "the run had no %s", what)
		}
	}
}

// neededCases lists what a run must have met, or it has shown nothing.
func neededCases(plan string, browsers bool) []string {
	needed := []string{"acknowledged edits", "edits 3 or more cuts late", "edits acknowledged in an outage", "manuscripts in versions", "webhooks",
		"confirmations", "readings with unsent edits", "final readings", "fallbacks", "live text found on disk", "probes", "tagged letters",
		"moves 3 or more cuts late", "undos 3 or more cuts late", "pastes 3 or more cuts late", "verdicts 3 or more cuts late", "mended ties"}
	if browsers {
		for _, what := range []string{"writes", "acknowledged actions", "actions acknowledged in an outage", "actions on a failing disk",
			"alarms about a failing disk", "edits 3 or more cuts late", "links", "moves", "glances", "readings with unsent edits", "final readings", "fallbacks"} {
			needed = append(needed, "browsers' "+what)
		}
	}
	switch plan {
	case "operate":
		needed = append(needed, "manuscripts in backups", "edits on a full disk", "snapshots that are not of a cut", "copies", "repeated or late messages")
	case "loss":
		needed = []string{"acknowledged edits", "texts from the archive", "things found again", "final readings"}
	case "publisher":
		needed = []string{"probes"}
	case "restores":
		needed = []string{"acknowledged letters", "letters of a destroyed laptop that another had", "readings at the same position",
			"final readings", "fallbacks", "copies", "tagged letters", "probes"}
	case "recovery":
		needed = []string{"acknowledged edits", "adoptions", "adoptions over an earlier one", "edits logged again",
			"cuts that no writer had", "edits of a destroyed laptop that another had", "readings during the recovery",
			"readings of a writer's disk", "final readings", "manuscripts in versions", "probes"}
		if browsers {
			needed = append(needed, "browsers' acknowledged actions", "browsers' readings with unsent edits", "browsers' final readings", "browsers' offers", "browsers' moves")
		}
	}
	return needed
}

type manuscript struct {
	*verdict
	name   string
	events map[string][]Event
	log    []Event // by index; where nobody was sent an entry, Text is "gap"
	made   map[Stamp]Edit
	logged map[Stamp]Event
	last   uint64 // the index of the last edit
	replay *replay

	pushedAgain map[Stamp]int64 // if the log is a restored one, when that cluster was first sent each edit
	sealedLater map[uint64]bool // if it is the lost one, the indexes of its cuts that the restored cluster has sealed
}

func newManuscript(v *verdict, name string, events map[string][]Event) *manuscript {
	return &manuscript{verdict: v, name: name, events: events, replay: newReplay(), logged: map[Stamp]Event{}}
}

// oneHistory applies every rule to a log that never went back in time.
func (m *manuscript) oneHistory() {
	m.assemble()
	m.findHiddenCuts()
	m.play()
	m.playUnlogged()
	m.countCold()
	m.grants()
	m.readings()
	m.survival()
	m.erasure()
	m.backups(m)
	m.fullDisks()
	m.copies()
	m.tags()
	m.webhooks()
	m.browsers()
}

// assemble makes one log of all that anybody was sent.
func (m *manuscript) assemble() {
	put := func(e Event) {
		for uint64(len(m.log)) <= e.N {
			m.log = append(m.log, Event{N: uint64(len(m.log)), Text: "gap", Entry: &Entry{Kind: kindTerm}})
		}
		if old := m.log[e.N]; old.Text != "gap" && old.What == e.What {
			m.fail("one-history", "%s: index %d was %s and then %s", m.name, e.N, asJSON(old.Entry), asJSON(e.Entry))
		} else if old.Text == "gap" {
			m.log[e.N] = e
		}
	}
	put(Event{Entry: &Entry{Kind: kindTerm}})
	sent, sealed := map[Stamp]bool{}, map[uint64]bool{}
	maps.Copy(sealed, m.sealedLater)
	for _, e := range m.events["entry"] {
		if put(e); e.Entry.Kind == kindSeal {
			sealed[e.Entry.Rest[0]] = true
		}
		for _, edit := range e.Entry.Edits {
			sent[edit.Stamp] = true
		}
	}
	// After an outage a snapshot can come before anybody has heard of the entries behind it. Those can only hold what had been
	// pushed by then, is nowhere else in the log, and fits its laptop's stream. If that were too much, the readings would differ.
	streams := streamsOf(m.events["push"], m.log)
	for _, s := range m.events["snapshot"] {
		if s.N < uint64(len(m.log)) && m.log[s.N].Text != "gap" {
			if m.log[s.N].Entry.Kind != kindCut {
				m.tested["snapshots that are not of a cut"]++
			}
			continue
		}
		s.Text, s.Entry = "guess", &Entry{Kind: kindCut}
		if sealed[s.N] {
			m.tested["cuts known only by their snapshot"]++
		} else { // newcomers may be lent a snapshot of the present
			m.tested["snapshots that are not of a cut"]++
			s.Entry.Kind = kindTerm
		}
		for _, p := range m.events["push"] {
			for i, edit := range p.Entry.Edits {
				if !m.canHave(s, p, edit.Stamp) || !streams[p.Entry.Laptop].skips(p.Entry.Rest[0]+uint64(i), s.N) {
					continue
				}
				if !sent[edit.Stamp] && s.N > 0 && m.log[min(s.N, uint64(len(m.log)))-1].Text == "gap" {
					sent[edit.Stamp], s.Entry.Edits = true, append(s.Entry.Edits, edit)
				}
			}
		}
		put(s)
	}
}

// canHave reports whether an edit was pushed in time for a snapshot, and to the cluster that logged what that holds.
func (m *manuscript) canHave(snapshot, push Event, edit Stamp) bool {
	switch losses := m.events["loss"]; {
	case m.pushedAgain != nil:
		return cmp.Or(m.pushedAgain[edit], forever) < snapshot.T
	case snapshot.Restored && len(losses) > 0: // the restored cluster has sent it, but it is of the lost log
		return push.T < losses[0].T
	}
	return push.T < snapshot.T
}

// findHiddenCuts fills in cuts of which nobody was sent an entry or a snapshot. The next grant shows how many there were. They can only
// be in gaps since the last grant of the newest cut, and nobody can have written under them.
func (m *manuscript) findHiddenCuts() {
	var cuts uint64
	var gaps []int
	for i, e := range m.log {
		switch {
		case e.Text == "gap":
			gaps = append(gaps, i)
		case e.Entry.Kind == kindCut:
			cuts++
		case e.Entry.Kind == kindGrant && e.Entry.Rest[2] > cuts: // that is its cut + 1
			for ; cuts < e.Entry.Rest[2]-1 && len(gaps) > 0; cuts++ {
				m.log[gaps[len(gaps)-1]].Entry.Kind = kindCut
				gaps = gaps[:len(gaps)-1]
				m.tested["cuts known only by a later grant"]++
			}
			gaps = nil
		}
	}
}

// dateHiddenCuts says which cuts were early, of those whose entry nobody was sent. A cut is early if it comes within 200 s of
// the last that was not. So one that is early after longer shows that a hidden one was not.
func (m *manuscript) dateHiddenCuts() {
	const step = 200
	var unseen []*Entry
	var last uint64
	for _, e := range m.log {
		switch cut := e.Entry; {
		case cut.Kind != kindCut:
		case e.Text != "":
			cut.Early, unseen = true, append(unseen, cut)
		case !cut.Early:
			unseen, last = nil, cut.Rest[1]
		case cut.Rest[1] >= last+step && len(unseen) > 0:
			unseen[0].Early, unseen, last = false, nil, cut.Rest[1]
		default:
			unseen = nil
		}
	}
}

// play feeds the replay with the log.
func (m *manuscript) play() {
	m.dateHiddenCuts()
	m.made = map[Stamp]Edit{}
	for _, e := range slices.Concat(m.events["made"], m.events["notice"], m.events["mended"]) {
		for _, edit := range e.Edits {
			if _, again := m.made[edit.Stamp]; again {
				m.fail("once", "%s: stamp %v was used twice", m.name, edit.Stamp)
			}
			m.made[edit.Stamp] = edit
		}
	}
	for _, e := range m.events["push"] { // a browser's edits are first seen there
		for _, edit := range e.Entry.Edits {
			if made, again := m.made[edit.Stamp]; e.Browser != "" && !again {
				m.made[edit.Stamp] = edit
			} else if e.Browser != "" && !reflect.DeepEqual(made, edit) {
				m.fail("once", "%s: stamp %v was used twice", m.name, edit.Stamp)
			}
		}
	}
	for _, e := range m.log {
		for _, edit := range e.Entry.Edits {
			if first, again := m.logged[edit.Stamp]; again {
				m.fail("once", "%s: %v is at both %d and %d", m.name, edit.Stamp, first.N, e.N)
				continue
			}
			m.logged[edit.Stamp], m.last = e, e.N
			if made := m.made[edit.Stamp]; !reflect.DeepEqual(made, edit) {
				m.fail("unchanged", "%s: logged %s, made %s", m.name, asJSON(edit), asJSON(made))
			}
			if !m.replay.add(edit, e.N) {
				m.fail("unchanged", "%s: %s at %d names what is not in the log", m.name, asJSON(edit), e.N)
			}
			if edit.Stamp.Cut+3 < uint64(len(m.replay.numbered)) {
				m.tested["edits 3 or more cuts late"]++
				m.tested[kindOf(edit)+" 3 or more cuts late"]++
			}
		}
		if e.Entry.Kind == kindCut {
			m.replay.cut(e.N, e.Entry.Early)
			m.tested["cuts"]++
		}
	}
}

func kindOf(e Edit) string {
	switch {
	case e.Claim.Verdict:
		return "verdicts"
	case e.Undoes != 0 && e.Claim.Size != 0 && e.Claim.Size < 1<<31-1:
		return "pastes"
	case e.Undoes != 0:
		return "undos"
	}
	return []string{"insertions", "deletions", "marks", "moves", "hides", "keeps"}[e.Op]
}

// playUnlogged adds the edits that never reached the log, as their laptops showed them.
func (m *manuscript) playUnlogged() {
	for _, s := range slices.SortedFunc(maps.Keys(m.made), Stamp.compare) {
		if _, ok := m.logged[s]; !ok {
			m.replay.add(m.made[s], never)
		}
	}
}

// grants follows each laptop's pins through the log, forgetting what it knows at a gap.
func (m *manuscript) grants() {
	laptopOf, placed := map[uint64]uint64{}, map[uint64]uint64{} // by writer, and by place among the members
	for _, p := range m.events["push"] {
		laptopOf[p.Entry.Writer] = p.Entry.Laptop
	}
	held, granted, cut := map[uint64]uint64{}, map[uint64]uint64{}, uint64(0)
	released, regranted := map[uint64]bool{}, map[uint64]bool{} // the second: granted the cut that it holds
	heard := map[uint64]bool{}                                  // the writers that have logged anything
	unseen := uint64(0)                                         // the newest cut that can have been confirmed in a gap
	for _, event := range m.log {
		e := event.Entry
		if event.Text != "" {
			unseen = cut + 1
			clear(held)
			clear(granted)
		}
		laptop := laptopOf[e.Writer]
		if e.Kind <= kindFallback {
			if placed[e.Member] = cmp.Or(placed[e.Member], laptop); placed[e.Member] != laptop || laptop == 0 {
				m.fail("grants", "%s: entry %d was not pushed by its member", m.name, event.N)
			}
		}
		switch e.Kind {
		case kindGrant:
			granted[e.Laptop] = cut // which voids the one before
			regranted[e.Laptop] = held[e.Laptop] == cut
		case kindCut:
			cut++
			for _, member := range e.Members {
				l := placed[member]
				h, known := held[l]
				if !known {
					h = unseen
				}
				if (known || l != 0) && granted[l] > h {
					m.fail("grants", "%s: cut %d is granted to %x, which has not confirmed %d", m.name, cut, l, granted[l])
				}
				granted[l] = cut
			}
		case kindConfirm:
			m.tested["confirmations"]++
			// A restored laptop starts a new writer, which confirms anew the cut that the log says the laptop holds.
			h, holds := held[laptop]
			again := holds && h == e.Cut && rough(m.name) && !heard[e.Writer] && regranted[laptop] && !released[laptop]
			if g, known := granted[laptop]; known && g != e.Cut && !again {
				m.fail("grants", "%s: %x confirms cut %d at %d, but its one grant is of %d", m.name, laptop, e.Cut, event.N, g)
			}
			held[laptop], released[laptop], regranted[laptop] = e.Cut, false, false
		case kindLeave, kindRetire:
			released[placed[e.Member]], granted[placed[e.Member]] = true, never
		case kindEdits:
			if h, known := held[laptop]; known && slices.ContainsFunc(e.Edits, func(x Edit) bool { return x.Stamp.Cut != h || released[laptop] }) {
				m.fail("grants", "%s: entry %d is not under cut %d, which its laptop holds", m.name, event.N, h)
			}
		}
		heard[e.Writer] = true
	}
}

func (m *manuscript) readings() {
	all := slices.Concat(m.events["read"], m.events["export"])
	for i := range m.events["export"] {
		all[len(all)-1-i].N = m.last
	}
	slices.SortStableFunc(all, func(a, b Event) int { return cmp.Compare(a.N, b.N) })
	for near := range slices.Chunk(all, 32) {
		var unsent []Stamp
		for _, e := range near {
			unsent = append(unsent, e.Unsent...)
		}
		m.readingsBy(m.replay.between(upTo(near[0].N), holding(near[len(near)-1].N, unsent)), near)
	}
}

func (m *manuscript) readingsBy(narrow *replay, readings []Event) {
	for _, e := range readings {
		got, want := glyphsOf(e.Shows), narrow.read(e.N, e.Unsent)
		if !slices.Equal(got, want) {
			i := 0
			for i < min(len(got), len(want)) && got[i] == want[i] {
				i++
			}
			m.fail("reading", "%s: run %d at index %d with %d unsent shows %+q from character %d, not %+q",
				m.name, e.Run, e.N, len(e.Unsent), got[i:min(i+3, len(got))], i, want[i:min(i+3, len(want))])
		}
		m.tested["readings"]++
		if len(e.Unsent) > 0 {
			m.tested["readings with unsent edits"]++
		}
		if e.Final {
			m.tested["final readings"]++
			if e.N < m.last || len(e.Unsent) > 0 {
				m.fail("lost", "%s: run %d ends at %d of %d, with %d unsent", m.name, e.Run, e.N, m.last, len(e.Unsent))
			}
			if e.Dead > 0 && !rough(m.name) {
				m.fail("small", "%s: run %d ends with %d tombstones and roots", m.name, e.Run, e.Dead)
			}
			if open := m.replay.stillOpen(e.N); e.Hidden != open {
				m.fail("small", "%s: run %d ends with %d hidden characters that can be undone, not %d", m.name, e.Run, e.Hidden, open)
			}
		}
	}
}
