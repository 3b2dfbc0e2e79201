package owner

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/fallback"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/text"
)

// A sound state of a lost log may be impossible to adopt: it comes after the recovery, or after a second restore, or lacks
// the cut of an older backup. The owner then merges it by paragraphs, against the furthest base that the state includes:
//
//	the lost log:  ... backup | ... Ann ... Ben ... Cyd       three laptops stopped reading at three points
//
//	Ben offers     what changed from the backup to Ben is merged, and Ben's state becomes a base
//	Ann offers     Ben's base includes her state, so nothing is merged
//	Cyd offers     what changed from Ben to Cyd is merged
//
// The owner does this, and not the laptop, so that two laptops cannot merge the same changes at once. The result is logged
// as ordinary edits, of a member that joins and leaves in that one commit.

// A merge is the second round of work on an offer, once it is known that it cannot be adopted.
type merge struct {
	why      *protocol.Refusal       // it is not adopted
	ledger   *manuscriptlog.Ledger   // the owner's, when the merge began
	tail     manuscriptlog.Segment   // the entries in memory then
	last     *manuscriptlog.Base     // and its merged
	restored manuscriptlog.StoredLog // and its restored
	shared   []uint64                // indexes that may serve as bases, where no backup gives one
	member   uint64                  // the id under which the edits are logged

	// prepare sets these.
	unreadable error                 // the stored log is not whole just now
	base       *manuscriptlog.Base   // one that includes the offered state, after the edits; nil if there is no base to merge by
	isNew      bool                  // it is the offered state
	from       *manuscriptlog.Ledger // of the base that it was then merged against
	edits      []text.Edit
	unmerged   *manuscriptlog.Base // the offered state, if the log shuts it out
}

// isMerging reports whether the offer cannot be adopted, and waits to be merged.
func (f *offer) isMerging() bool { return f.merge != nil }

// unmerged returns the offered state, and whose laptop has brought it, if prepare has found that the log shuts it out. It is
// kept as a version, before the laptop is answered.
func (f *offer) unmerged() (_ *manuscriptlog.Base, subject string) {
	if f.merge == nil {
		return nil, ""
	}
	return f.merge.unmerged, f.from.Subject
}

func (f *offer) isShutOutBy(l *manuscriptlog.Ledger) bool {
	return f.damage == nil && f.ledgerAttested && l.ShutsOut(f.ledger)
}

// beginMerge has an offer prepared once more.
func (o *Owner) beginMerge(f *offer, why *protocol.Refusal) {
	var key protocol.Key
	binary.LittleEndian.PutUint64(key[:], o.term)
	binary.LittleEndian.PutUint64(key[8:], o.ledger.Index)
	f.merge = &merge{
		why: why, ledger: o.ledger.Clone(), tail: o.between(o.base, o.ledger.Index), last: o.merged, restored: o.restored, member: key.ID(),
	}
	// A restore is logged, and so gives a base, only with the next entry.
	isUnlogged := !o.ledger.HasBranch(o.restoreID()) && !f.ledger.HasBranch(o.restoreID())
	if o.host.LastRestore.Loss || isUnlogged || o.ledger.Edited == manuscriptlog.NoCut {
		f.merge.shared = []uint64{o.ledger.Index} // which serves if nobody has written since the two logs parted
	}
	if o.host.LastRestore.Loss && f.since != nil && f.since.meets {
		f.merge.shared = append(f.merge.shared, f.since.fork.Index)
	}
}

// mayMerge reports whether an offer is a true state that this log lacks. None may undo a deletion of the manuscript.
func (o *Owner) mayMerge(f *offer) bool {
	return f.damage == nil && f.ledgerAttested && !o.ledger.Erased && o.ledger.TakesTextOf(f.ledger) &&
		!o.ledger.Descends(f.ledger.Place())
}

// mayBeMadeAgain reports whether the manuscript was deleted before the restore, and a place in the lost log may be in a
// later one of its name.
func (o *Owner) mayBeMadeAgain(at manuscriptlog.Place) bool {
	l := o.ledger
	deletedSince := l.HasBranch(o.restoreID()) && l.Origin > l.Recovery.Start
	return l.Erased && o.restoreID() != 0 && !deletedSince && at.Erasures >= l.Erasures
}

// makeAgain makes the manuscript if an offer shows that the lost log did, and it is too late to adopt that.
func (o *Owner) makeAgain(f *offer) {
	if f.damage == nil && f.ledgerAttested && !o.Recovering() && o.mayBeMadeAgain(f.ledger.Place()) &&
		f.ledger.Descends(o.reached()) && o.ledger.Sealed >= o.ledger.Origin {
		o.Create()
	}
}

// inherit lets the first state that comes back to an empty log decide which manuscript of the name that is. No other is then mixed in.
//
// A cluster that was started afresh is filled by states that it never attested, so it takes a writer's word. One that has been restored
// does not, or a forged state could keep the true ones out. Nor does that word bar an adoption, should a loss be proved later.
// It returns a refusal only if the writer may make no more manuscripts.
func (o *Owner) inherit(f *offer) *protocol.Refusal {
	isBelieved := f.ledgerAttested || o.host.LastRestore.ID == 0
	if !isBelieved || f.damage != nil && f.damage != errUnattested || !o.ledger.MayInherit(f.ledger) {
		return nil
	}
	if o.ledger.Index == 0 && !f.ledgerAttested {
		if err := f.from.Meter.Create(); err != nil {
			return refuseLimit(err)
		}
	}
	o.log(f.ledger.Inheritance())
	return nil
}

func isInheritance(e savedEntry) bool { return e.Kind == manuscriptlog.Inherit }

// isMerge reports whether an entry has edits of a merge. It cannot be logged again on top of an adopted state, which may have
// the same changes: from the same lost log, or by a merge of its own.
func isMerge(e savedEntry) bool {
	return e.Kind == manuscriptlog.Edits && e.Replica == protocol.ReplicaID(e.laptop, 0)
}

// isFurther compares two bases. Indexes alone do not tell, since a log keeps its own when it adopts a longer one's state.
func isFurther(a, b *manuscriptlog.Ledger) bool {
	return hasSeen(a, b) || !hasSeen(b, a) && a.Index > b.Index
}

func hasSeen(a, b *manuscriptlog.Ledger) bool { return a.Contains(b) || a.Discards(b) }

// prepare works out the edits that merge an offer.
func (m *merge) prepare(f *offer, stored manuscriptlog.StoredLog) error {
	stored.Segments = append(slices.Clip(stored.Segments), m.tail)
	bases, err := stored.Bases()
	if err != nil {
		return err
	}
	bases = append(bases, manuscriptlog.InEffect(f.bases, m.ledger)...)
	if earlier, err := m.restored.Bases(); err == nil {
		bases = append(bases, earlier...)
	}
	if m.last != nil {
		bases = append(bases, *m.last)
	}
	for _, index := range m.shared {
		if base, err := stored.BaseAt(index); err == nil { // or else a cut has just discarded it
			bases = append(bases, base)
		}
	}
	var from *manuscriptlog.Base
	for i := range bases {
		switch base := &bases[i]; {
		case hasSeen(base.Ledger, f.ledger):
			m.base = base
			return nil
		case hasSeen(f.ledger, base.Ledger) && (from == nil || isFurther(base.Ledger, from.Ledger)):
			from = base
		}
	}
	if f.isShutOutBy(m.ledger) {
		offered, err := f.load()
		if err == nil {
			whole, err := manuscriptlog.ReadWhole(offered)
			m.unmerged = &manuscriptlog.Base{Ledger: f.ledger, Text: func() (delta.Delta, error) { return whole, err }}
		}
		return err
	} else if from == nil {
		return nil
	}

	current, err := stored.At(m.ledger.Index)
	if err != nil {
		return err
	}
	offered, err := f.load()
	if err != nil {
		return err
	}
	baseText, err := m.textWithRepeats(from, f, stored)
	mine, err2 := manuscriptlog.ReadWhole(offered)
	currentText, err3 := manuscriptlog.ReadWhole(current.Doc)
	if cmp.Or(err, err2, err3) != nil {
		return nil // they would be as unreadable next time, so this is left to the laptop
	}
	bringIn := fallback.Rearranged.Merge
	isForeign := func(b manuscriptlog.Base) bool { return !f.ledger.MayContain(b.Ledger) && !f.ledger.Contains(b.Ledger) }
	if slices.ContainsFunc(bases, isForeign) {
		bringIn = fallback.Rearranged.MergeMarking // this log has text of another lost one, and the offered state may have merged that too
	}
	var origins []text.Origin
	if len(repeatsOf(m.ledger, f.ledger)) == 0 && f.ledger.SharesIncarnation(from.Ledger) { // or else the same words were typed again
		origins = from.Origins(f.ledger, offered)
	}
	moved := fallback.Retrace(baseText, mine, currentText, origins)
	patch, skipped := bringIn(moved)
	author := text.Author{Replica: protocol.ReplicaID(m.member, 0)}
	details, _ := f.ledger.Details.MergeInto(m.ledger.Details, from.Ledger.Details) // in a conflict, this log's is the later
	retitling, err := current.Doc.SetDetails(author, details)
	if err == nil {
		m.edits, err = moved.Apply(current.Doc, author, patch)
	}
	if err == nil {
		m.edits = append(retitling, m.edits...)
		m.base = &manuscriptlog.Base{Ledger: f.ledger, Text: func() (delta.Delta, error) { return mine, nil }}
		m.base.Note = moved.DescribeMerge(patch, skipped)
		m.isNew, m.from = true, from.Ledger
	}
	return nil
}

// finishMerge logs a merge that has been prepared, and returns the laptop's answer.
func (o *Owner) finishMerge(f *offer) *protocol.Refusal {
	m := f.merge
	senders := m.mayResend(f)
	hasResent := func(id uint64) bool { return o.ledger.Member(id).Count != m.ledger.Member(id).Count }
	switch {
	case m.unreadable != nil || o.ledger.Checkpoint != m.ledger.Checkpoint || o.ledger.Imports != m.ledger.Imports ||
		slices.ContainsFunc(senders, hasResent):
		return protocol.Refuse(protocol.AskAgain, "the manuscript cannot be merged just now")
	case o.ledger.Find(m.member) >= 0 || f.isShutOutBy(m.ledger):
		return m.why
	case m.base == nil:
		return o.leaveToLaptop(f)
	}
	var receipts []manuscriptlog.Receipt // they count even if their imports' changes have all been taken back
	if m.isNew {
		receipts = f.ledger.ReceiptsBeyond(o.ledger, o.now)
	}
	if len(m.edits)+len(receipts) > 0 {
		if refusal := o.admitMerge(f.from, m.edits); refusal != nil && refusal.Code == protocol.AskAgain {
			return refusal
		} else if refusal != nil {
			return o.leaveToLaptop(f)
		}
		o.logMerge(f.from, m, receipts)
	}
	if len(m.edits) > 0 {
		for _, id := range senders {
			o.Retire(id)
		}
	}
	if m.isNew {
		m.base.Since = o.ledger.Place()
		o.merged, o.mergedAt = m.base, o.ledger.Index
	}
	answer := notAdopted("its saved edits have been merged by paragraphs")
	if m.base.Note != "" && m.base.Ledger.Place() == f.ledger.Place() {
		answer.Reason += "; " + m.base.Note
	}
	offered, merged := f.ledger.Member(f.from.id), m.base.Ledger.Member(f.from.id)
	beyond := max(merged.Count, offered.Count) - offered.Count
	answer.Number = protocol.Merged{Items: uint32(beyond), Writer: uint32(merged.LastWriter())}.Number()
	answer.MergedAt = o.ledger.Place()
	return answer
}

// leaveToLaptop turns down an offer that cannot be merged. Its laptop will add what the text lacks, but may log no receipts, so
// those go first. They claim only that each import may have been made, which is true whether or not the laptop gets that far.
func (o *Owner) leaveToLaptop(f *offer) *protocol.Refusal {
	m := f.merge
	receipts := slices.DeleteFunc(f.ledger.ReceiptsBeyond(o.ledger, o.now), func(r manuscriptlog.Receipt) bool { return r.Harmless })
	for i := range receipts {
		receipts[i].File = min(receipts[i].File, manuscriptlog.PartOfAFile)
	}
	if m.edits = nil; len(receipts) > 0 {
		if refusal := o.admitRow(f.from); refusal == nil {
			o.logMerge(f.from, m, receipts)
		} else if refusal.Code == protocol.AskAgain {
			return refusal
		}
	}
	return m.why
}

// mayResend returns the laptops whose edits a merge brings in, and whose streams have not gone another way since the restore.
// One that has not read the lost log would send those again, and the text would have them twice. So they are retired, and
// fall back, as the others must anyway. The fallback sees what the text has already.
func (m *merge) mayResend(f *offer) (ids []uint64) {
	for i := range f.ledger.Members {
		lost := &f.ledger.Members[i]
		own := m.ledger.Member(lost.ID)
		isAway := own.Ask <= lost.Ask
		writer := lost.Writer(own.Count) // 0 if it is forgotten
		mayBeSameStream := writer == own.LastWriter() || writer == 0
		isBroughtIn := m.isNew && lost.Last != m.from.Member(lost.ID).Last && own.Count < lost.Count && own.Last != lost.Last
		if lost.ID != f.from.id && !own.Gone() && (isAway || mayBeSameStream) && isBroughtIn {
			ids = append(ids, lost.ID)
		}
	}
	return ids
}

// admitMerge holds a merge to the limits that its laptop would meet, were it to join and push the same edits.
func (o *Owner) admitMerge(s *Session, edits []text.Edit) *protocol.Refusal {
	if refusal := o.admitRow(s); refusal != nil {
		return refusal
	}
	// takeRoom expects no more than one push, and so does not weigh the edits.
	if added := uint64(text.Weight(edits)); added > leastWindow && o.ledger.Weight+o.windowWeight()+added > manuscriptlog.MaxWeight {
		return protocol.Refuse(protocol.TooLarge, "the manuscript has no room for the merge")
	}
	_, refusal := o.takeRoom(s, edits)
	return refusal
}

// editsPerEntry keeps a merge's entries about as long as pushes are.
const editsPerEntry = 256

func (o *Owner) logMerge(s *Session, m *merge, receipts []manuscriptlog.Receipt) {
	cut := o.ledger.Newest().Cut
	o.log(&manuscriptlog.Entry{Kind: manuscriptlog.Grant, ID: m.member, Number: 1, Name: s.name, Time: o.now, Cut: cut})
	entries := []manuscriptlog.Entry{{Kind: manuscriptlog.Confirm, Cut: cut, Receipts: receipts}}
	if len(m.edits) > 0 {
		entries = append(entries, manuscriptlog.Entry{Kind: manuscriptlog.Fallback})
		if o.host.NotesEditors {
			o.editors.Others = true
		}
	}
	for edits := range slices.Chunk(m.edits, editsPerEntry) {
		entries = append(entries, manuscriptlog.Entry{Kind: manuscriptlog.Edits, Edits: edits})
	}
	before := len(o.rows)
	for _, e := range append(entries, manuscriptlog.Entry{Kind: manuscriptlog.Leave, Number: 1}) {
		e.Member, e.Replica = o.ledger.Find(m.member), protocol.ReplicaID(m.member, 0)
		s.chargeEntry(o.ledger, &e)
		o.log(&e)
	}
	s.chargePasses()
	s.Meter.Store(len(o.rows) - before)
}

// HoldsBase reports whether the owner has merged a state that is stored nowhere.
func (o *Owner) HoldsBase() bool { return o.merged != nil }
