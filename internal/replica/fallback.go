package replica

import (
	"fmt"
	"slices"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/protocol"
	"github.com/stetsync/stet/internal/recovered"
	"github.com/stetsync/stet/text"
)

// A mismatch is why a laptop's outbox cannot follow a log unchanged.
type mismatch uint8

const (
	fits     mismatch = iota
	erased            // the manuscript was deleted and made again
	diverged          // the log lacks entries that the laptop has read, so the two have no known version in common
	forked            // the log has other items in the laptop's stream than those in its outbox
	released          // the pin under which it wrote is gone
	damaged           // its own state was wrong
)

func (why mismatch) String() string {
	return [...]string{
		fits:     "its edits fit the log",
		erased:   "the manuscript was deleted and made again",
		diverged: "the service has gone back to an earlier state",
		forked:   "this laptop's disk is an old or second copy",
		released: "this laptop's pin was released",
		damaged:  "its own state was damaged",
	}[why]
}

// An outboxCheck is the result of comparing the outbox with a newer ledger.
type outboxCheck struct {
	logged   int // how many of its items the log certainly holds
	mismatch mismatch
}

// checkOutbox decides how much of the outbox a newer ledger has, and whether the rest can follow it unchanged.
func (m *Manuscript) checkOutbox(next *manuscriptlog.Ledger) (check outboxCheck) {
	if !m.isWriter() {
		return outboxCheck{}
	}
	old := m.state.Ledger
	was := m.member(old)
	row := m.member(next)
	var whole bool
	check.logged, whole = m.countLogged(was, row)

	switch {
	case next.Erasures > old.Erasures && m.heldCut != manuscriptlog.NoCut:
		check.mismatch = erased
	case !next.Descends(old.Place()) || m.cutNumberReused(next):
		check.mismatch = diverged
	case row.Count < was.Count && row.Count > 0:
		check.mismatch = diverged
	case row.Count < was.Count:
		check.mismatch = released // so long ago that the ledger has forgotten the laptop
	case !whole || m.formerID != 0:
		check.mismatch = forked
	case !m.pinsSuffice(row, m.outbox.items[check.logged:]):
		check.mismatch = released
	case m.condition == rejected:
		check.mismatch = damaged
	}
	return check
}

// countLogged returns how many items of the outbox a newer version of the laptop's member certainly has, and whether they
// are all that the member has gained. Its checksums tell, so edits that come back different do not count.
func (m *Manuscript) countLogged(was, row *manuscriptlog.Member) (logged int, whole bool) {
	expected := was.Clone()
	for i := 0; i < len(m.outbox.items) && expected.Count < row.Count; i++ {
		e := m.outbox.items[i].entry()
		expected.Extend(&e)
		if row.Continues(expected) {
			logged = i + 1
		}
	}
	return logged, row.Count == was.Count+uint64(logged) && row.Continues(expected)
}

// cutNumberReused reports whether a log means another cut by the number of the laptop's newest. That shows a store which has
// gone back in time unannounced, even if the terms that would have shown it are forgotten.
func (m *Manuscript) cutNumberReused(next *manuscriptlog.Ledger) bool {
	old := m.state.Ledger
	cut := old.Newest().Cut
	return next.Erasures == old.Erasures && next.Pin(cut) != nil && !next.SharesCut(old, cut)
}

// pinsSuffice reports whether the laptop holds every cut that the unlogged items of its outbox need.
// Edits before the first confirmation are under the cut that is held, and all others follow their confirmation.
func (m *Manuscript) pinsSuffice(row *manuscriptlog.Member, rest []item) bool {
	confirms := false
	for i := range rest {
		switch it := &rest[i]; {
		case it.kind == manuscriptlog.Confirm && !row.Pins(it.cut):
			return false
		case it.kind == manuscriptlog.Confirm:
			confirms = true
		case it.kind == manuscriptlog.Edits && !confirms && it.edit.Stamp.Cut != row.Held:
			return false
		}
	}
	return confirms || row.Held != manuscriptlog.NoCut || m.heldCut == manuscriptlog.NoCut
}

// A replacement is what takes the place of an outbox that no longer fits the log.
type replacement struct {
	nonce  uint64  // of the writer that makes it
	notice *Notice // nil if the laptop had nothing that the log lacks
}

// fallBack makes again, as new edits on next, what the laptop shows and the log lacks. It changes nothing else.
func (m *Manuscript) fallBack(next manuscriptlog.State, check outboxCheck) (replacement, error) {
	r := replacement{nonce: m.options.Random()}
	unsent := slices.ContainsFunc(m.outbox.items[check.logged:], func(it item) bool { return it.kind == manuscriptlog.Edits })
	if !unsent && (check.mismatch != diverged || m.ownsNothingLost(next.Ledger)) {
		return r, nil
	}
	if m.options.NoFallback {
		m.refusal = protocol.Refuse(protocol.Unavailable, "%v", check.mismatch)
		return r, errMustAsk
	}

	current, ok := m.read(next.Doc)
	if !ok {
		m.refusal = protocol.Refuse(protocol.TooLarge, "too many marks overlap for this laptop to merge its edits by paragraphs")
		return r, errMustAsk
	}
	mine, limit := m.readOwn()
	notice := Notice{Kind: FellBack, Reason: check.mismatch.String(), Copy: mine}
	var patch delta.Delta
	commenter := m.commentOnly && hasOnlyAnchors(m.outbox.items[check.logged:])
	switch {
	case commenter && check.mismatch == diverged:
		patch = moveAnchors(withoutLostAnchors(m.base(check.logged, limit), current), mine, current)
	case commenter:
		patch = moveAnchors(m.base(check.logged, limit), mine, current)
	case m.state.Ledger.Index == 0 && m.member(next.Ledger).Count == 0:
		notice = Notice{Kind: Reinserted, Reason: "the text was written before the manuscript's first sync"}
		patch = appendTo(current, mine)
	case check.mismatch == erased:
		patch = recovered.AddChanged(m.base(check.logged, limit), mine, current)
	case check.mismatch == diverged:
		patch = recovered.AddMissing(mine, current)
	default:
		patch = recovered.Merge(m.base(check.logged, limit), mine, current)
	}
	if !unsent && mine.Equal(current) {
		return r, nil
	}

	var err error
	author := text.Author{Replica: protocol.ReplicaID(m.id, r.nonce), Types: withTypesOf(patch, m.options.Types)}
	notice.Edits, err = next.Doc.Edit(author, patch)
	if err != nil {
		return r, fmt.Errorf("merging by paragraphs: %w", err)
	}
	r.notice = &notice
	return r, nil
}

// read returns a text with all its marks, since the fallback writes those back. It fails only on a laptop that limits
// the marks it shows, if very many overlap.
func (m *Manuscript) read(doc *text.Doc) (_ delta.Delta, ok bool) {
	if m.options.MarkLimit == 0 {
		return doc.Delta(), true
	}
	exact := doc.Exact()
	reading := exact.Delta()
	return reading, !exact.GaveUp()
}

// fewMarks is the limit on a text of the laptop's own that is too heavily marked to read whole.
const fewMarks = 8

// readOwn returns the laptop's text, and the limit on marks that it was read with, or 0.
//
// Suppose that a co-editor buried the book in comments, and an operator has put an earlier version in its place. The
// laptop's edits must still come back, though it cannot afford to read its own copy. So its paragraphs come back with
// only some of their marks. That deletes nothing of the current text: a paragraph that lacks marks matches none there.
func (m *Manuscript) readOwn() (mine delta.Delta, limit int) {
	if mine, ok := m.read(m.state.Doc); ok {
		return mine, 0
	}
	doc := m.state.Doc.Clone()
	doc.LimitMarks(fewMarks)
	return doc.Delta(), fewMarks
}

// ownsNothingLost reports whether the laptop has already tried to leave, and the log has its last edit. Others' edits
// that it has seen are then lost with the log, like those that only a reader has seen.
func (m *Manuscript) ownsNothingLost(next *manuscriptlog.Ledger) bool {
	return m.membership == releasing && m.member(next).Last == m.member(m.state.Ledger).Last
}

// base returns the laptop's version without its unsent edits. The first few items of the outbox have been logged.
func (m *Manuscript) base(logged, markLimit int) delta.Delta {
	doc := m.state.Doc.Logged()
	doc.LimitMarks(markLimit)
	_ = overlay(doc, m.outbox.items[:logged]) // one that fails is then among the laptop's changes, and so is not lost
	return doc.Delta()
}

// appendTo returns the patch that inserts one document at the end of another.
func appendTo(doc, more delta.Delta) delta.Delta {
	var patch delta.Builder
	patch.Retain(doc.Len(), nil)
	for _, op := range more {
		patch.Push(op)
	}
	return patch.Delta()
}

// withTypesOf declares the mark types that a patch uses and the application does not know.
func withTypesOf(patch delta.Delta, declared text.Types) text.Types {
	if declared == nil {
		declared = text.DefaultTypes
	}
	types := text.Types{}
	for _, op := range patch {
		for _, a := range op.Attributes {
			t := declared[a.Type]
			t.Overlaps = a.Name != ""
			types[a.Type] = t
		}
	}
	for name, t := range declared {
		if _, used := types[name]; !used {
			types[name] = t
		}
	}
	return types
}

// swapOutbox starts a new writer at the end of the logged stream. One write replaces the whole disk, so a crash
// leaves either the old outbox, to fall back again, or the new one.
func (m *Manuscript) swapOutbox(r replacement, check outboxCheck) {
	action := min(m.Status().Saved+1, m.made)
	m.forked = (m.forked || check.mismatch == forked) && m.formerID == 0
	m.formerID = 0
	m.useWriter(r.nonce)
	m.outbox = outbox{}
	m.heldCut = manuscriptlog.NoCut
	m.disk.mustReplace = true
	m.confirm()
	if r.notice == nil {
		return
	}
	if r.notice.Kind == FellBack {
		m.disk.keepCopy(r.notice.Copy)
	}
	if r.notice.Kind == FellBack && len(r.notice.Edits) > 0 && !m.commentOnly {
		m.queue(item{kind: manuscriptlog.Fallback})
	}
	m.queueEdits(r.notice.Edits, action)
	m.notify(*r.notice)
}
