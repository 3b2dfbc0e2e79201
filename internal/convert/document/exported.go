package document

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/delta"
)

// ExportedComments say which comments a file had when it was exported, as its Version does for the text. Only what differs from
// that is the file's own change. It holds none of their words. The zero value means that the file does not say.
type ExportedComments struct {
	Manuscript string        `json:"of"` // a hash of its name
	Threads    []ThreadState `json:"threads,omitempty"`
}

// A ThreadState is enough of a thread to know it by.
type ThreadState struct {
	ID       string        `json:"id"`
	Remarks  []RemarkState `json:"remarks"`
	Resolved bool          `json:"resolved,omitempty"`
	Reopened int64         `json:"reopened,omitempty"` // see Thread; in Unix milliseconds
}

// String is part of the hash by which a receipt knows a file, and so never changes.
func (t ThreadState) String() string { return fmt.Sprintf("{%s %v %t}", t.ID, t.Remarks, t.Resolved) }

// reopenedSince reports whether a thread is open because of something that an earlier state had not seen.
func (t ThreadState) reopenedSince(was ThreadState) bool {
	return !t.Resolved && (was.Resolved || len(was.Remarks) > 0 && t.Reopened != was.Reopened)
}

// A RemarkState is what a word processor keeps of a remark.
type RemarkState struct {
	Key    string `json:"key"` // a hash of its author and words
	Minute int64  `json:"at"`
}

// ExportedCommentsOf returns the ExportedComments of a file of a manuscript that has some threads.
func ExportedCommentsOf(manuscript string, threads []Thread) ExportedComments {
	return ExportedComments{NewID(manuscript), statesOf(threads)}
}

// IsOf reports whether the file was exported from a manuscript of some name.
func (b ExportedComments) IsOf(manuscript string) bool { return b.Manuscript == NewID(manuscript) }

// SharesAny reports whether the file was exported with any of some threads, as it is if those are in a copy of its manuscript.
func (b ExportedComments) SharesAny(known []Thread) bool {
	had := byID(b.Threads)
	return slices.ContainsFunc(known, func(t Thread) bool { return had[t.ID].ID != "" })
}

func statesOf(threads []Thread) (states []ThreadState) {
	for _, t := range threads {
		state := ThreadState{ID: t.ID, Resolved: t.Resolved}
		if !t.Reopened.IsZero() {
			state.Reopened = t.Reopened.UnixMilli()
		}
		for _, r := range t.Remarks {
			state.Remarks = append(state.Remarks, RemarkState{r.key(), r.At.Unix() / 60})
		}
		states = append(states, state)
	}
	return states
}

// Encode writes ExportedComments in letters and digits that any file can hold.
func (b ExportedComments) Encode() string {
	if b.Manuscript == "" {
		return ""
	}
	written, _ := json.Marshal(b)
	return base64.RawURLEncoding.EncodeToString(written)
}

// DecodeExportedComments is the inverse of Encode. What is damaged says nothing.
func DecodeExportedComments(encoded string) (b ExportedComments) {
	written, err := base64.RawURLEncoding.DecodeString(encoded)
	if err != nil || json.Unmarshal(written, &b) != nil {
		return ExportedComments{}
	}
	b.Threads = slices.DeleteFunc(b.Threads, func(t ThreadState) bool { return len(t.Remarks) == 0 })
	return b
}

// CommentsIn returns the ids of the comments that have an anchor in a text.
func CommentsIn(text delta.Delta) map[string]bool {
	ids := map[string]bool{}
	for _, op := range text {
		for _, a := range op.Attributes {
			if a.Type == "comment" {
				ids[a.Name] = true
			}
		}
	}
	return ids
}

// Anchored returns the threads that have an anchor in a text.
func Anchored(threads []Thread, text delta.Delta) []Thread {
	ids := CommentsIn(text)
	return slices.DeleteFunc(slices.Clone(threads), func(t Thread) bool { return !ids[t.ID] })
}

// RecallExported gives a file that has no ExportedComments, such as one from release 1.0 or from another program, the part of one that can
// be worked out from the tree that it stood for at some time: the threads that have been deleted, answered or reopened since.
// A deleted thread is known by an anchor in that tree which the current text lacks. Since that is less sure, it is listed.
// Call MatchThreads first.
func (d *Document) RecallExported(known []Thread, exported *blocks.Node, current delta.Delta, at time.Time) {
	present := map[string]Thread{}
	for _, t := range known {
		present[t.ID] = t
	}
	anchors, myAnchors := anchorsIn(exported), anchorsIn(d.Tree)
	remaining := CommentsIn(current)
	maps.DeleteFunc(anchors, func(id string, _ anchor) bool { return remaining[id] })
	deleted := map[string][]string{} // by their words
	for _, id := range slices.Sorted(maps.Keys(anchors)) {
		if _, ok := present[id]; !ok && myAnchors[id].rank == 0 {
			deleted[anchors[id].words] = append(deleted[anchors[id].words], id)
		}
	}
	renamed := map[string]string{}
	for _, t := range d.Threads {
		words := myAnchors[t.ID].words
		if now, ok := present[t.ID]; ok {
			if t.Resolved && now.Reopened.After(at) {
				d.Exported.Threads = append(d.Exported.Threads, statesOf([]Thread{t})...)
			}
			continue
		} else if anchors[t.ID].rank == 0 { // or it was imported under this id
			if len(deleted[words]) == 0 || t.Remarks[0].At.IsZero() || t.Remarks[0].At.After(at) {
				continue
			}
			renamed[t.ID], t.ID = deleted[words][0], deleted[words][0]
			deleted[words] = deleted[words][1:]
		}
		t.Remarks = slices.Concat(t.Remarks[:1], slices.DeleteFunc(slices.Clone(t.Remarks[1:]), func(r Remark) bool { return r.At.IsZero() || r.At.After(at) }))
		d.Exported.Threads = append(d.Exported.Threads, statesOf([]Thread{t})...)
		d.Lost.Add(fmt.Sprintf("a comment on %.40q was left out, since it has been deleted in the manuscript", words))
	}
	d.renameThreads(renamed)

	inFile := byID(statesOf(d.Threads))
	for _, t := range known { // see DeletedUnseen
		then := Thread{ID: t.ID, Resolved: t.Reopened.After(at)}
		then.Remarks = slices.DeleteFunc(slices.Clone(t.Remarks), func(r Remark) bool { return r.At.After(at) })
		if inFile[t.ID].ID == "" && len(then.Remarks) > 0 && (then.Resolved || len(then.Remarks) < len(t.Remarks)) {
			d.Exported.Threads = append(d.Exported.Threads, statesOf([]Thread{then})...)
		}
	}
}

// Shown returns a stand-in for each thread that the file has or had, given those that the manuscript has now. If the
// file lacks the anchor of any other, that is no change. Call MatchThreads first.
func (d *Document) Shown(known []Thread) (threads []Thread) {
	had := d.Exported.Threads
	if d.Exported.Manuscript == "" {
		// It is taken to have had them all, unless it has none of them.
		isKnown := map[string]bool{}
		for _, t := range known {
			isKnown[t.ID] = true
		}
		if slices.ContainsFunc(d.Threads, func(t Thread) bool { return isKnown[t.ID] }) {
			had = statesOf(known)
		}
	}
	kept := d.DeletedUnseen(known)
	for _, t := range withoutRepeats(slices.Concat(had, statesOf(d.Threads))) {
		if !kept[t.ID] {
			threads = append(threads, Thread{ID: t.ID, Remarks: []Remark{{By: "stand-in", Text: NewID(t.ID)}}})
		}
	}
	return threads
}

// DeletedUnseen returns the threads that the file has deleted, though they have had a reply or been reopened since its export.
// They keep their anchors. Call MatchThreads first.
func (d *Document) DeletedUnseen(known []Thread) map[string]bool {
	inFile, present := byID(statesOf(d.Threads)), byID(statesOf(known))
	ids := map[string]bool{}
	for _, was := range d.Exported.Threads {
		is, exists := present[was.ID]
		if _, kept := inFile[was.ID]; kept || !exists {
			continue
		}
		seen := countsOf(was)
		for key, n := range countsOf(is) {
			if n > seen[key] || is.reopenedSince(was) {
				ids[was.ID] = true
			}
		}
	}
	return ids
}

// withoutRepeats keeps the first thread with each id.
func withoutRepeats(threads []ThreadState) []ThreadState {
	seen := map[string]bool{}
	return slices.DeleteFunc(threads, func(t ThreadState) bool {
		repeats := seen[t.ID]
		seen[t.ID] = true
		return repeats
	})
}
