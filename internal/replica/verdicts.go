package replica

// Releases 1.0 and 1.1 stored a verdict that drops text as the mark blocks.Dropped, which hides it for as long as a fingerprint
// of the words and their suggestions fits. So a co-editor kept the text just by taking the suggestion off, or by typing in it.
// This file turns both sides into Hides and Keeps. journal/verdicts-as-hides.md says why laptops do that, and not the service.

import (
	"iter"
	"slices"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/view"
	"github.com/stetsync/stet/text"
)

var asVerdict = text.Claim{Verdict: true}

// maxOldVerdicts is how many hidden passages a laptop converts. Each takes an edit, and one forged mark can hide millions, which
// neither a laptop's memory nor the manuscript has room for. With more, the marks stay, and hide their text as they always have.
const maxOldVerdicts = 50_000

// keepWhatOldEditsKept adds a Keep for each edit in an earlier release's outbox that would have made dropped text show again.
// It must run before the laptop reads any more of the log, where somebody may have hidden that text by now.
func (m *Manuscript) keepWhatOldEditsKept() {
	if m.outbox.edits == 0 || m.membership != staying && m.membership != finishing {
		return
	}
	doc := m.state.Doc
	logged := doc.Logged()
	var kept []text.Passage
	for _, e := range m.Unsent() {
		first := text.Anchor{Cut: e.Stamp.Cut, Name: e.At}
		mark := delta.Attribute{Type: e.Key.Type, Name: e.Key.Name}
		var passage text.Passage
		if e.Kind == text.Insert {
			pos, _ := logged.Locate(first) // 0 if it follows unsent text
			passage = logged.Passage(view.SuggestionAround(logged, pos))
		} else if e.Kind == text.Mark && e.Value == "" && (blocks.IsSuggestion(mark) || mark.Type == blocks.Dropped) {
			passage = doc.Passage(doc.Covered(&e))
		}
		if passage.Text != "" && !slices.ContainsFunc(kept, func(p text.Passage) bool { return slices.Equal(p.Spans, passage.Spans) }) {
			kept = append(kept, passage)
		}
	}
	for _, passage := range kept {
		edits, _ := doc.Unhide(text.Author{Replica: m.replica}, passage, 0, asVerdict) // it fails only if no stamps are left
		m.confirm()
		m.queueEdits(edits, 0)
	}
}

// oldVerdictsIn returns a text that has the mark Dropped, and the passages that this hides. It returns nil if they are too many.
func oldVerdictsIn(doc *text.Doc) (reading delta.Delta, hidden [][2]int) {
	if !doc.MayHaveMark(blocks.Dropped) {
		return nil, nil
	}
	exact := doc.Exact()
	if reading = exact.Delta(); exact.GaveUp() || !blocks.HasDropped(reading) {
		return nil, nil
	}
	for at, n := range blocks.DroppedPassages(reading) {
		if hidden = append(hidden, [2]int{at, n}); len(hidden) > maxOldVerdicts {
			return nil, nil
		}
	}
	return reading, hidden
}

// LeaveOldVerdicts is for a test in which this laptop stands for one of those releases, however often it connects again.
func (m *Manuscript) LeaveOldVerdicts() { m.leavesOldVerdicts = true }

// settleOldVerdicts is for a laptop that has caught up.
func (m *Manuscript) settleOldVerdicts() {
	if !m.leavesOldVerdicts {
		m.convertOldVerdicts()
		m.hideOldVerdicts()
	}
}

// hideOldVerdicts lays over the text the Hides that a writer will store once it has caught up. They are in no outbox, and are never sent.
// They are another replica's, so that the laptop's own edits neither count them nor undo them.
func (m *Manuscript) hideOldVerdicts() {
	_, hidden := oldVerdictsIn(m.state.Doc)
	for _, passage := range slices.Backward(hidden) {
		m.hasLaidHides = true
		_, _ = m.state.Doc.Hide(text.Author{Replica: ^m.replica}, passage[0], passage[1], asVerdict) // it fails only if no stamps are left
	}
}

// showOldVerdicts takes those Hides away. No pin would carry them past a cut, and the log must echo unsent edits in their order.
func (m *Manuscript) showOldVerdicts() error {
	if !m.hasLaidHides {
		return nil
	}
	if err := m.finishCut(); err != nil {
		return err
	}
	next := m.state.Doc.Logged()
	if err := overlay(next, m.outbox.items); err != nil {
		return err
	}
	m.state.Doc.Replace(next)
	m.hasLaidHides = false
	return nil
}

// convertOldVerdicts hides all that the mark Dropped hides, and takes that mark off everywhere. The laptop must have caught up,
// since what the log has from earlier releases keeps text without any Keep.
func (m *Manuscript) convertOldVerdicts() {
	doc := m.state.Doc
	if m.pinExpiry() > 0 || !m.isWriter() { // an edit would make permanent the pin of one who is only looking
		return
	}
	reading, hidden := oldVerdictsIn(doc)
	if reading == nil {
		return
	}
	var unmark delta.Builder
	for _, op := range reading {
		var removals delta.Attributes
		for _, a := range op.Attributes {
			if a.Type == blocks.Dropped {
				removals = append(removals, delta.Attribute{Type: a.Type, Name: a.Name})
			}
		}
		unmark.Retain(op.Len(), removals)
	}
	_, _ = m.Act(false, func(by text.Author) ([]text.Edit, error) { // if it may not, a writer will
		all, err := doc.Edit(by, unmark.Delta())
		for _, passage := range slices.Backward(hidden) {
			if err == nil {
				var edits []text.Edit
				edits, err = doc.Hide(by, passage[0], passage[1], asVerdict)
				all = append(all, edits...)
			}
		}
		return all, err
	})
}

func dropsByVerdict(e text.Edit) bool { return e.Kind == text.Hide && e.Claim.Verdict }

func takesSuggestionOff(e text.Edit) bool {
	return e.Kind == text.Mark && e.Value == "" && blocks.IsSuggestion(delta.Attribute{Type: e.Key.Type, Name: e.Key.Name})
}

// lookAtDroppedText prepares to add a Keep for text that the laptop's unsent verdicts drop, if the log turns out to have kept
// it as an earlier release did.
func (m *Manuscript) lookAtDroppedText() (mend func()) {
	before := m.state.Doc.Logged()
	return func() {
		logged := m.state.Doc.Logged()
		var kept []int
		plain := map[int]bool{} // a verdict may drop a block's marker that was never suggested
		for a := range m.droppedByVerdicts() {
			pos, now, shows := marksOn(logged, a)
			if _, isKept := m.state.Doc.Shows(a); isKept || !shows || slices.ContainsFunc(now, blocks.IsSuggestion) {
				continue
			}
			if _, was, _ := marksOn(before, a); slices.ContainsFunc(was, blocks.IsSuggestion) {
				kept = append(kept, pos)
			} else {
				plain[pos] = true
			}
		}
		slices.Sort(kept)
		for len(kept) > 0 {
			from, to := kept[0], kept[0]
			for ; len(kept) > 0 && kept[0] <= to; kept = kept[1:] {
				to = kept[0] + 1
			}
			if plain[from-1] {
				from--
			}
			m.mendBy(func(doc *text.Doc, by text.Author) ([]text.Edit, error) {
				return doc.Unhide(by, logged.Passage(from, to-from), 0, asVerdict)
			})
		}
	}
}

// droppedByVerdicts yields each character that an unsent verdict hides.
func (m *Manuscript) droppedByVerdicts() iter.Seq[text.Anchor] {
	return func(yield func(text.Anchor) bool) {
		for _, e := range m.Unsent() {
			for _, span := range e.Spans {
				for i := uint32(0); i < span.Len && dropsByVerdict(e); i++ {
					if !yield(text.Anchor{Cut: e.Stamp.Cut, Name: span.From.Plus(i)}) {
						return
					}
				}
			}
		}
	}
}
