//go:build linux

package audit

// The verdict on one restore, from which all must come back exactly.
//
// A manuscript then has several histories, but each is an ordinary log: the lost log up to some index, and then one
// stretch of the new log. Here the backup ends at 3, and the state of a laptop that had read up to 6 is adopted:
//
//	the lost log   1 2 3 4 5 6 7
//	the new log    1 2 3 Restore a b Adopt(6) a b c
//
//	history 0      1 2 3 4 5 6 7
//	history 1      1 2 3 Restore a b
//	history 2      1 2 3 4 5 6 Adopt a b c
//
// So the replay never loads an adopted state. Each reading must be the replay of its own history, and the last history
// must pass the rules of a log that never went back.

import (
	"cmp"
	"maps"
	"slices"
	"strings"
)

func (m *manuscript) recovery() {
	starts := slices.SortedFunc(slices.Values(m.events["history"]), func(a, b Event) int { return cmp.Compare(a.N, b.N) })
	if len(starts) == 0 {
		m.fail("recovery", "%s: nobody was told of the restore", m.name)
		return
	}
	shared := min(starts[0].N-1, starts[0].Reached) // the backup ends here, or before if nobody was sent its Restore
	histories := []*manuscript{m.lostLog(shared)}
	for i, start := range starts {
		end := never
		if i+1 < len(starts) {
			end = starts[i+1].N
		}
		if i > 0 && start.Reached <= starts[i-1].Reached {
			m.fail("recovery", "%s: entry %d adopts index %d, which is no further than the last", m.name, start.N, start.Reached)
		}
		if start.Reached >= uint64(len(histories[0].log)) {
			m.fail("recovery", "%s: entry %d adopts index %d, which nobody was sent", m.name, start.N, start.Reached)
			return
		}
		histories = append(histories, m.history(histories[0], start, end))
	}
	lost, earlier, final := histories[0], histories[:len(histories)-1], histories[len(histories)-1]
	for _, h := range histories {
		h.play()
	}
	lost.grants()
	if lost.countCold() > 0 {
		m.tested["manuscripts lost before a fold was sealed"]++
	}
	for i, h := range earlier {
		h.addLaterEditsOfBrowsers(final)
		if i > 0 {
			h.carriedInto(histories[i+1], starts[i-1].Reached)
		}
	}
	for _, h := range histories {
		h.playUnlogged()
		h.readings()
	}
	m.backups(histories...)
	m.archived(lost)
	final.forgiveDestroyed()
	final.survival()
	final.browsers(earlier...)
	m.disks(lost, starts[len(starts)-1].Reached)
	m.noCuts(shared)
	m.countAdoptions(lost, starts)
}

// part returns the manuscript with only some of its readings and of what was sent. Choose gives each its index there.
func (m *manuscript) part(choose func(e Event) (index uint64, ok bool)) *manuscript {
	h := newManuscript(m.verdict, m.name, maps.Clone(m.events))
	for _, what := range []string{"entry", "snapshot", "read"} {
		h.events[what] = nil
		for _, e := range m.events[what] {
			var ok bool
			if e.N, ok = choose(e); ok {
				h.events[what] = append(h.events[what], e)
			}
		}
	}
	return h
}

// lostLog is history 0. The restored cluster sends it too, as far as the two logs share it.
func (m *manuscript) lostLog(shared uint64) *manuscript {
	seen := map[string]bool{}
	h := m.part(func(e Event) (uint64, bool) {
		if e.What == "entry" && e.N <= shared {
			key := asJSON([]any{e.N, e.Entry})
			if seen[key] {
				return 0, false
			}
			seen[key] = true
		}
		return e.N, !e.Restored || e.N <= shared
	})
	h.events["export"], h.sealedLater = nil, map[uint64]bool{}
	for _, e := range m.events["entry"] {
		if e.Entry.Kind == kindSeal && e.Entry.Rest[0] <= shared {
			h.sealedLater[e.Entry.Rest[0]] = true
		}
	}
	h.assemble()
	return h
}

// history joins the lost log, as far as a Restore or an Adopt reaches, with the new log from that entry until end.
func (m *manuscript) history(lost *manuscript, start Event, end uint64) *manuscript {
	shift := func(index uint64) uint64 { return index - start.N + start.Reached + 1 }
	h := m.part(func(e Event) (uint64, bool) { return shift(e.N), e.Restored && start.N <= e.N && e.N < end })
	for i, e := range h.events["entry"] {
		if e.Entry.Kind == kindSeal { // which marks a snapshot as that of a cut, unless it is an adoption's
			h.events["entry"][i].Entry = &Entry{Kind: kindSeal, Rest: []uint64{never}}
			if sealed := e.Entry.Rest[0]; sealed > start.N {
				h.events["entry"][i].Entry.Rest[0] = shift(sealed)
			}
		}
	}
	h.events["snapshot"] = slices.DeleteFunc(h.events["snapshot"], func(e Event) bool { return e.N == shift(start.N) })
	h.events["entry"] = slices.Concat(lost.log[1:start.Reached+1], h.events["entry"])
	if end != never {
		h.events["export"] = nil
	}
	h.pushedAgain = map[Stamp]int64{}
	for _, e := range m.events["pushed again"] {
		for _, stamp := range e.Unsent {
			h.pushedAgain[stamp] = cmp.Or(h.pushedAgain[stamp], e.T)
		}
	}
	h.assemble()
	return h
}

// addLaterEditsOfBrowsers ends a history with the browsers' edits that only a later one has, as if they were logged
// at the end of time. A tab may have been showing them as unsent.
func (m *manuscript) addLaterEditsOfBrowsers(final *manuscript) {
	ofBrowser := map[uint64]bool{}
	for _, p := range m.events["push"] {
		ofBrowser[p.Entry.Writer] = p.Browser != ""
	}
	for _, e := range final.log {
		for _, edit := range e.Entry.Edits {
			if _, has := m.logged[edit.Stamp]; has || !ofBrowser[edit.Stamp.Replica] {
				continue
			}
			later := Event{T: forever, N: uint64(len(m.log)), Entry: &Entry{}}
			if m.replay.add(edit, later.N) { // or it names what this history lacks, and no tab showed it here
				m.logged[edit.Stamp], later.Entry.Edits = later, []Edit{edit}
			}
			m.log = append(m.log, later)
		}
	}
}

// carriedInto demands that the next history has every edit that this one saved after the given index of the lost log.
func (m *manuscript) carriedInto(next *manuscript, reached uint64) {
	for _, e := range m.log[reached+1:] {
		for _, edit := range e.Entry.Edits {
			if e.T == forever {
				return
			}
			m.tested["edits logged again"]++
			if _, ok := next.logged[edit.Stamp]; !ok {
				m.fail("lost", "%s: %v was saved after the restore, and an adoption dropped it", m.name, edit.Stamp)
			}
		}
	}
}

// forgiveDestroyed demands nothing for what a destroyed laptop was told, as a restore may lose even its saved edits.
func (m *manuscript) forgiveDestroyed() {
	for _, w := range m.events["wiped"] {
		m.events["status"] = slices.DeleteFunc(slices.Clone(m.events["status"]), func(e Event) bool { return e.Run == w.Run })
		for _, e := range m.events["made"] {
			if e.Run == w.Run && m.logged[e.Edits[0].Stamp].Entry != nil {
				m.tested["edits of a destroyed laptop that another had"]++
			}
		}
	}
}

// disks demands that the state which was adopted last has all of the lost log that any surviving writer had on its
// disk, co-editors' edits included. A reading was on the disk if it came off it, or if its run acknowledged a later
// edit, or lived to the end. A tab shows a co-editor's edit only once that is on the disk.
func (m *manuscript) disks(lost *manuscript, reached uint64) {
	names, told := m.laptopsOf(), m.told()
	durableUntil := map[int]int64{} // by run
	for _, e := range slices.Concat(m.events["made"], m.events["read"]) {
		if e.Final || e.What == "read" && durableUntil[e.Run] == 0 || e.What == "made" && e.Browser == "" && told(e).acknowledged != 0 {
			durableUntil[e.Run] = max(durableUntil[e.Run], e.T)
		}
	}
	for _, e := range m.events["read"] {
		name := names[e.Run]
		if e.Restored || e.T > durableUntil[e.Run] || name == "doomed" || strings.HasPrefix(name, "reader") {
			continue
		}
		if m.tested["readings of a writer's disk"]++; e.N > reached {
			m.fail("lost", "%s: %s had the lost log up to %d, but only %d came back", m.name, name, e.N, reached)
		}
	}
	beyond := map[rune]bool{} // the letters of the destroyed laptop that did not come back
	for _, w := range m.events["wiped"] {
		for _, e := range m.events["made"] {
			if e.Run == w.Run && lost.logged[e.Edits[0].Stamp].N > reached {
				beyond[first(e.Typed)] = true
			}
		}
	}
	for _, e := range m.events["shown"] {
		for r := range count(e.Shows) {
			if beyond[r] {
				m.fail("lost", "%s: %s showed %U, which did not come back", m.name, e.Browser, r)
			}
		}
	}
}

// noCuts demands that the new log has no cut until the operator ends the recovery.
func (m *manuscript) noCuts(shared uint64) {
	ending := m.events["ending"][0].T
	for _, e := range m.events["entry"] {
		if e.Restored && e.N > shared && e.Entry.Kind == kindCut && e.T < ending {
			m.fail("recovery", "%s: entry %d is a cut during the recovery", m.name, e.N)
		}
	}
	for _, e := range m.events["read"] {
		if e.Restored && e.T < ending {
			m.tested["readings during the recovery"]++
		}
	}
}

func (m *manuscript) countAdoptions(lost *manuscript, starts []Event) {
	adoptions := len(starts)
	if slices.ContainsFunc(m.events["entry"], func(e Event) bool { return e.Entry.Kind == kindRestore }) {
		adoptions--
	}
	m.tested["adoptions"] += adoptions
	m.tested["adoptions over an earlier one"] += max(0, adoptions-1)
	for _, e := range lost.log[starts[len(starts)-1].Reached+1:] {
		if e.Entry.Kind == kindCut {
			m.tested["cuts that no writer had"]++
		}
	}
	for _, e := range m.events["offer"] {
		if e.Browser != "" {
			m.tested["browsers' offers"]++
		}
	}
}
