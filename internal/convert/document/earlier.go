package document

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"

	"github.com/stetsync/stet/delta"
)

// A file that is edited further after its import may still have the ExportedComments of its export. Its earlier changes to the comments
// then look new, though people may have undone them since. So each import leaves Traces, which bring those ExportedComments up to date.

// A Trace is one thing that a file has changed in the comments since its ExportedComments. Both numbers have 48 bits.
//
//	Key is a hash of                            Value
//	a new thread's first remark, and its quote  the thread's id
//	that remark alone, if it has a date         the same
//	if not, it and the text before its quote    the same
//	and it and the text after that              the same
//	a thread's id and a remark                  how often the thread has that remark
//	a thread's id and whether it is resolved    1
type Trace struct{ Key, Value uint64 }

// traceKey is salted with the file's version, so that a remark cannot be guessed without that.
func (d *Document) traceKey(of ...any) uint64 {
	sum := sha256.Sum256(fmt.Appendln([]byte(d.Version), of...))
	return binary.BigEndian.Uint64(sum[:]) >> 16
}

// threadKeys returns the keys that a thread is known by, the surest first.
func (d *Document) threadKeys(t Thread, around surroundings) []uint64 {
	first := t.Remarks[0]
	keys := []uint64{d.traceKey("thread", first.key(), first.At.Unix()/60, t.Quote)}
	if !first.At.IsZero() {
		keys = append(keys, d.traceKey("thread", first.key(), first.At.Unix()/60))
	} else if around != (surroundings{}) {
		keys = append(keys, d.traceKey("before", first.key(), around.before), d.traceKey("after", first.key(), around.after))
	}
	return keys
}

// Surroundings are the characters on either side of a thread's anchor. They tell a comment whose words have been changed from
// the same remark in another place.
type surroundings struct{ before, after string }

// surroundingsIn returns those of each anchor in a text, by its thread's id.
func surroundingsIn(text delta.Delta) map[string]surroundings {
	const length = 40 // in bytes; about a clause, which few places share
	type span struct{ from, to int }
	spans, at := map[string]span{}, 0
	for _, op := range text {
		for _, a := range op.Attributes {
			if a.Type == "comment" {
				s, known := spans[a.Name]
				if !known {
					s.from = at
				}
				s.to = at + len(op.Insert)
				spans[a.Name] = s
			}
		}
		at += len(op.Insert)
	}
	all, around := text.Text(), map[string]surroundings{}
	for id, s := range spans {
		around[id] = surroundings{all[max(0, s.from-length):s.from], all[s.to:min(len(all), s.to+length)]}
	}
	return around
}

func (d *Document) earlierValues() map[uint64][]uint64 {
	values := map[uint64][]uint64{}
	for _, trace := range d.Earlier {
		values[trace.Key] = append(values[trace.Key], trace.Value)
	}
	return values
}

// NewTraces returns what the file has changed since a base, apart from what Earlier has.
func (d *Document) NewTraces(base ExportedComments) (traces []Trace) {
	left := map[Trace]bool{}
	for _, trace := range d.Earlier {
		left[trace] = true
	}
	leave := func(key, value uint64) {
		if trace := (Trace{key, value}); !left[trace] {
			left[trace] = true
			traces = append(traces, trace)
		}
	}
	before, around := byID(base.Threads), surroundingsIn(d.Text)
	for i, is := range statesOf(d.Threads) {
		was, wasExported := before[is.ID]
		if id, err := strconv.ParseUint(is.ID, 16, 48); err == nil && idOf(id) == is.ID && !wasExported {
			for _, key := range d.threadKeys(d.Threads[i], around[is.ID]) {
				leave(key, id)
			}
		}
		had, has := countsOf(was), countsOf(is)
		for _, remark := range is.Remarks {
			if has[remark.Key] > had[remark.Key] {
				leave(d.traceKey("remark", is.ID, remark.Key), uint64(has[remark.Key]))
			}
		}
		if is.Resolved != was.Resolved {
			leave(d.traceKey("resolved", is.ID, is.Resolved), 1)
		}
	}
	return traces
}

// idOf writes a number as NewID does.
func idOf(number uint64) string { return fmt.Sprintf("%012x", number) }

// MatchEarlier gives the threads that an earlier file has added, and that have been deleted since, the ids that they had.
// Call MatchThreads first, and bring the Text up to date.
func (d *Document) MatchEarlier(known []Thread) {
	values := d.earlierValues()
	taken := map[string]bool{}
	for _, t := range slices.Concat(d.Exported.Threads, statesOf(known)) {
		taken[t.ID] = true
	}
	unmatched := slices.DeleteFunc(slices.Clone(d.Threads), func(t Thread) bool { return taken[t.ID] })
	renamed, around := map[string]string{}, surroundingsIn(d.Text)
	for rank := range 3 {
		for _, t := range unmatched {
			keys := d.threadKeys(t, around[t.ID])
			for rank < len(keys) && renamed[t.ID] == "" && len(values[keys[rank]]) > 0 {
				id := idOf(values[keys[rank]][0])
				values[keys[rank]] = values[keys[rank]][1:]
				if !taken[id] {
					renamed[t.ID], taken[id] = id, true
				}
			}
		}
	}
	for _, t := range unmatched {
		if renamed[t.ID] != "" {
			continue
		}
		id := t.ID // which follows from its place in the file, so a deleted thread may have had it
		for taken[id] || len(values[d.traceKey("remark", id, t.Remarks[0].key())]) > 0 {
			id = NewID(id)
		}
		renamed[t.ID], taken[id] = id, true
	}
	d.renameThreads(renamed)
}

// WithEarlier returns a base that also has those of the file's changes which an earlier file has made. It lists the
// ones that the known threads have lost since.
func (d *Document) WithEarlier(base ExportedComments, known []Thread) ExportedComments {
	values := d.earlierValues()
	before, present := byID(base.Threads), byID(statesOf(known))
	updated := ExportedComments{Manuscript: base.Manuscript}
	for i, mine := range statesOf(d.Threads) {
		was, now := before[mine.ID], present[mine.ID]
		was.ID, was.Remarks = mine.ID, slices.Clone(was.Remarks)
		had, has, seen := countsOf(was), countsOf(now), map[string]int{}
		takenBack := false
		for _, remark := range mine.Remarks {
			seen[remark.Key]++
			n := seen[remark.Key]
			counts := values[d.traceKey("remark", mine.ID, remark.Key)]
			if n > had[remark.Key] && len(counts) > 0 && uint64(n) <= slices.Max(counts) {
				was.Remarks = append(was.Remarks, remark)
				takenBack = takenBack || n > has[remark.Key]
			}
		}
		if mine.Resolved != was.Resolved && len(values[d.traceKey("resolved", mine.ID, mine.Resolved)]) > 0 {
			was.Resolved = mine.Resolved
			takenBack = takenBack || now.Resolved != mine.Resolved
		}
		if takenBack {
			d.Lost.Add(fmt.Sprintf("a change to the comment on %.40q was imported before, and the manuscript no longer has it; it was not made again", d.Threads[i].Quote))
		}
		updated.Threads = append(updated.Threads, was)
	}
	return updated
}
