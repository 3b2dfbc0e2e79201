package protocol

import (
	"fmt"
	"slices"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/text"
)

// A salvage is what takes the place of an outbox that no longer fits the log.
type salvage struct {
	nonce uint64
	copy  delta.Delta // what the laptop showed
	edits []text.Edit
	lost  []Position // the stretches of log that the edits bring back
}

// salvage remakes, as new edits on next, all that the laptop shows and the log lacks. It changes nothing else.
func (l *Laptop) salvage(next State, answer Archive, byLog bool, v verdict) (s salvage, err error) {
	s.nonce = l.options.Random()
	rest := l.outbox[v.logged:]
	if !v.diverged && !slices.ContainsFunc(rest, func(it item) bool { return it.kind == Edits }) {
		return s, nil
	}
	s.copy = l.state.Doc.Delta()
	for _, it := range rest {
		s.lost = append(s.lost, it.lost...)
	}

	// The base is the newest of the laptop's past states that the log is known to include.
	old := l.state.Ledger
	base := State{old, l.state.Doc.Logged()}
	if v.diverged {
		s.lost = lastOf(slices.DeleteFunc(append(s.lost, old.ends()...), next.Ledger.Has), keptPositions)
		index := old.shared(slices.Concat(next.Ledger.ends(), next.Ledger.restored))
		switch own := l.disk.all(); {
		case index == old.Index:
		case index >= own.Base:
			base, err = own.At(index)
		case !byLog && index >= answer.Base && index == old.shared(next.Ledger.ends()):
			base, err = answer.At(index)
		default:
			base.Doc = nil
		}
	} else {
		_ = overlay(base, l.outbox[:v.logged]) // at worst the comparison finds them in both texts
	}

	var patch delta.Delta
	if err != nil || base.Doc == nil {
		patch = delta.Union(s.copy, next.Doc.Delta())
	} else {
		patch = delta.Merge(base.Doc.Delta(), s.copy, next.Doc.Delta())
	}
	by := text.Author{Replica: replicaID(l.id, s.nonce), Types: withTypesOf(patch, l.options.Types)}
	if s.edits, err = next.Doc.Edit(by, patch); err != nil {
		return s, fmt.Errorf("salvaging: %w", err)
	}
	return s, nil
}

// shared returns the last index of this log that lies in one of the stretches with the given ends.
func (l *Ledger) shared(ends []Position) (index uint64) {
	for _, mine := range l.ends() {
		for _, theirs := range ends {
			if mine.Term == theirs.Term {
				index = max(index, min(mine.Index, theirs.Index))
			}
		}
	}
	return index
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
// leaves either the old outbox, to be salvaged again, or the new one.
func (l *Laptop) swapOutbox(s salvage, v verdict) {
	action := min(l.Status().Saved+1, l.made)
	l.forked = (l.forked || v.forked) && l.former == 0
	l.former, l.nonce, l.replica = 0, s.nonce, replicaID(l.id, s.nonce)
	l.outbox, l.edits, l.saved, l.sent, l.holds, l.left = nil, 0, 0, 0, NoCut, false
	l.disk.replace = true
	l.confirm()
	if len(s.lost) > 0 && len(s.edits) > 0 {
		l.queue(item{kind: Salvage, lost: s.lost, action: action})
	}
	l.queueEdits(s.edits, action)
	if l.leaving {
		l.queueLeave()
	}
	if len(s.edits) > 0 || s.copy != nil && !s.copy.Equal(l.state.Doc.Delta()) {
		l.disk.keep(s.copy)
		l.notify(Notice{Kind: Salvaged, Reason: v.reason, Copy: s.copy, Edits: s.edits})
	}
}
