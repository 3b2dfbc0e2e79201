package versions

import (
	"errors"
	"fmt"
	"time"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/delta"
)

// A version takes several passes over the whole text: to read it, to compare it with its parent, and to take its digest. A step is a
// version that takes none. Its patch is what the replay has changed since the version before, so it costs only as much as those edits.
// It has no digest, and so cannot stand in for an import's version. That is why a cut makes steps only once it has spent its work.

const (
	maxSteps      = keptHandled - 2*maxPerCut // in one write
	workOfSteps   = 5 * workOfAWrite
	workOfPatches = 300 * time.Millisecond // which bounds the memory of the patches between two

	// stepDigest starts what a step has for a Digest. No file's stamp can name that.
	stepDigest = "."
)

// addSteps gives versions to the first of some deletions, which are in order, and returns the rest. It stops when it has done about
// so much work, when the room is full, or when the text's marks are too many for a patch.
func (s *Set) addSteps(replay *replayer, moments []moment, like Version, affords work) (rest []moment, _ error) {
	s.recent = knownReading{}
	if err := s.addMoment(replay, moments[0], like); err != nil {
		return nil, err
	}
	parent, made := s.Get(s.recent.id)
	if rest = moments[1:]; !made || len(Unpack(s.recent.reading).Long) > 0 {
		return rest, nil
	}
	var patches []delta.Delta
	var patchWork work
	doc := replay.state.Doc
	doc.LimitMarksIfCrowded()
	doc.Watch(func(patch delta.Delta) {
		if patchWork += workToCopy(patch); patchWork > workOfPatches {
			doc.Watch(nil)
		}
		patches = append(patches, withoutType(patch, blocks.Dropped))
	})
	_, taken := s.measure(false)
	free, until := s.automaticRoom()-taken, s.work+min(max(affords, workOfAWrite), workOfSteps)
	for ; len(rest) > 0 && len(moments)-len(rest) < maxSteps && s.work < until; rest = rest[1:] {
		m := rest[0]
		if s.hasHandled(m) { // another server was quicker
			continue
		}
		state, err := replay.stateAt(m.point)
		if err != nil || patchWork > workOfPatches || doc.MarksHidden() {
			return rest, err
		}
		from, patch := replay.source(), delta.ComposeAll(patches)
		v := like
		v.ID, v.Author, v.Length, v.Digest = s.lastID+1, m.author(state.Ledger), doc.Len(), fmt.Sprint(stepDigest, m.id)
		v.parent, v.patch = parent.ID, encodePatch(patch)
		from.describe(&v)
		if back, err := decodePatch(v.patch); err != nil || !back.Equal(patch) {
			return nil, errors.Join(errUnreadable, err)
		} else if free -= v.room(); free < 0 {
			return rest, nil
		}
		s.lastID, s.versions = v.ID, append(s.versions, v)
		s.markMoment(m)
		s.setPlace(from.Ledger.Place(), factVersion, v.ID)
		s.work += patchWork + workToPack(v.patch)
		parent, patches, patchWork = v, nil, 0
	}
	return rest, nil
}

// withoutType returns a copy of a patch that says nothing of one type of mark.
func withoutType(patch delta.Delta, kind string) delta.Delta {
	var out delta.Builder
	for _, op := range patch {
		marks := op.Attributes
		op.Attributes = nil
		for _, a := range marks {
			if a.Type != kind {
				op.Attributes = append(op.Attributes, a)
			}
		}
		out.Push(op)
	}
	return out.Delta()
}
