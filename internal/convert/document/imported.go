package document

import (
	"fmt"
	"slices"

	"github.com/stetsync/stet/blocks"
)

// A file that is edited further after its import may still have the ExportedComments of its export. Its earlier changes to the comments
// then look new, though people may have undone them since. So it is compared with the files that were imported before it.

// MatchEarlier gives the threads that an earlier file had too, and that the manuscript lacks, the ids that they had there. It
// is given the earlier file's ExportedComments and tree, as they were imported. Call MatchThreads first. It changes the Threads and the Tree.
//
// A thread is the same if it starts with the same remark, on the same words or on what has replaced them. If it has a date,
// those may have been moved and changed too.
func (d *Document) MatchEarlier(known []Thread, earlier ExportedComments, tree *blocks.Node) {
	taken := byID(slices.Concat(d.Exported.Threads, statesOf(known)))
	gone := slices.DeleteFunc(slices.Clone(earlier.Threads), func(t ThreadState) bool { return taken[t.ID].ID != "" })
	mine := slices.DeleteFunc(statesOf(d.Threads), func(t ThreadState) bool { return taken[t.ID].ID != "" })
	if len(gone) == 0 || len(mine) == 0 {
		return
	}
	where, myAnchors, theirAnchors := placingOf(d.Tree, tree), anchorsIn(d.Tree), anchorsIn(tree)
	byRemark := map[string][]ThreadState{}
	for _, t := range gone {
		byRemark[t.Remarks[0].Key] = append(byRemark[t.Remarks[0].Key], t)
	}
	renamed := map[string]string{}
	for _, same := range []func(is, was ThreadState) bool{
		func(is, was ThreadState) bool { return where.overlap(is.ID, was.ID) },
		func(is, was ThreadState) bool {
			sameDate := is.Remarks[0].Minute == was.Remarks[0].Minute && is.Remarks[0].Minute != undated
			return (sameDate || myAnchors[is.ID].words == theirAnchors[was.ID].words) && !where.apart(is.ID, was.ID)
		},
	} {
		for _, is := range mine {
			for _, was := range byRemark[is.Remarks[0].Key] {
				if renamed[is.ID] == "" && taken[was.ID].ID == "" && same(is, was) {
					renamed[is.ID], taken[was.ID] = was.ID, was
				}
			}
		}
	}
	had := byID(gone)
	for _, is := range mine { // a new one's id follows from its place in the file, which an earlier one may have had
		if id := is.ID; renamed[id] == "" {
			for taken[id].ID != "" || had[id].ID != "" {
				id = NewID(id)
			}
			renamed[is.ID], taken[id] = id, is
		}
	}
	d.renameThreads(renamed)
}

// WithEarlier returns a base that also has those of the file's changes which some earlier files have made. It lists the
// ones that the known threads have lost since.
func (d *Document) WithEarlier(base ExportedComments, known []Thread, earlier []ExportedComments) ExportedComments {
	made := map[string][]ThreadState{}
	for _, file := range earlier {
		for _, t := range file.Threads {
			made[t.ID] = append(made[t.ID], t)
		}
	}
	before, present := byID(base.Threads), byID(statesOf(known))
	updated := ExportedComments{Manuscript: base.Manuscript}
	for i, mine := range statesOf(d.Threads) {
		was, now := before[mine.ID], present[mine.ID]
		was.ID, was.Remarks = mine.ID, slices.Clone(was.Remarks)
		had, has := tallyOf(was, mine), tallyOf(now, mine)
		var others []tally
		for _, t := range made[mine.ID] {
			others = append(others, tallyOf(t, mine))
		}
		takenBack := false
		for _, remark := range mine.Remarks {
			exported, stays, imported := had.take(remark), has.take(remark), false
			for _, other := range others {
				imported = other.take(remark) || imported
			}
			if imported && !exported {
				was.Remarks = append(was.Remarks, remark)
				takenBack = takenBack || !stays
			}
		}
		if mine.Resolved != was.Resolved && slices.ContainsFunc(made[mine.ID], func(t ThreadState) bool { return t.Resolved == mine.Resolved }) {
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

// WithoutUndatedReplies is for a file that somebody else has imported. Nothing says that such a reply is the same as its like.
func (b ExportedComments) WithoutUndatedReplies() ExportedComments {
	b.Threads = slices.Clone(b.Threads)
	for i, t := range b.Threads {
		replies := slices.DeleteFunc(slices.Clone(t.Remarks[1:]), func(r RemarkState) bool { return r.Minute == undated })
		b.Threads[i].Remarks = slices.Concat(t.Remarks[:1], replies)
	}
	return b
}

// Unseen returns the threads that have been begun, answered or reopened since a file with these ExportedComments was made.
func (b ExportedComments) Unseen(known []Thread) map[string]bool {
	ids, had := (&Document{Exported: b}).DeletedUnseen(known), byID(b.Threads)
	for _, t := range known {
		ids[t.ID] = ids[t.ID] || had[t.ID].ID == ""
	}
	return ids
}
