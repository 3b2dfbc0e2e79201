package importer

import (
	"context"
	"slices"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/conversion"
	"github.com/stetsync/stet/internal/manuscriptlog"
	"github.com/stetsync/stet/internal/versions"
	"github.com/stetsync/stet/text"
)

// Restoring is a request to restore a version, or a part of it.
type Restoring struct {
	versions.Choice

	// Discard throws the present text away unread, for a manuscript that is stuck. It needs admin access.
	// It is off because that text is lost, so set it for nothing else. The gain was not measured. See
	// journal/limits.md.
	Discard bool `json:"discard,omitempty"`
}

// Restored says what restoring did, in characters.
type Restored struct {
	Length    int `json:"length"`
	Inserted  int `json:"inserted"`
	Deleted   int `json:"deleted"`
	Formatted int `json:"formatted"`
	// Before is the ID of a version from just before. Restoring that one takes this back.
	Before int `json:"before,omitempty"`
	// Repeated means that an earlier call with the same key had done it. The rest is that one's answer.
	Repeated bool `json:"repeated,omitempty"`
}

// Restore edits the manuscript as an import does, so it merges with whatever others are writing. It changes nothing unless
// the manuscript still has the given Ledger.Incarnation.
func (im *Importer) Restore(ctx context.Context, r *Request, incarnation uint64, version versions.Ordered, body Restoring) (result Restored, err error) {
	err = im.Change(ctx, r, func(v *Laptop) error {
		if v.Ledger().Incarnation() != incarnation {
			return catalog.ErrErased
		}
		if first := v.Once(""); first != nil {
			result = RestoredBefore(*first)
			return nil
		}
		result = Restored{}
		present, err := v.read()
		if err != nil {
			return err
		}
		c, orders := r.Slot.Converter(ctx, nil), versions.Orders{version.Order, v.Doc().StoredOrder()}
		patch, moves, err := c.Restore(version.Text, present, orders, versions.Keys(slices.Concat(v.reading.Long, version.Long)), body.Choice)
		if err != nil {
			return err
		}
		if len(patch) > 0 || !slices.Equal(v.reading.Long, version.Long) {
			before, err := im.keepBeforeChange(ctx, v, versions.Restore, delta.Compose(present, patch).Digest())
			if err != nil {
				return err
			}
			result.Before = before.ID
		}
		if err := v.applyMoving(ctx, c, patch, moves); err != nil {
			return err
		}
		result.Length = v.Doc().Len()
		result.Inserted, result.Deleted, result.Formatted = measure(patch)
		v.receipt = manuscriptlog.Receipt{Stamp: r.Key, File: hashOf(version.Text.Digest())}
		v.Answer(result.outcome())
		return v.restoreLongMarks(c, version.Reading, body)
	})
	return result, err
}

// restoreLongMarks completes a restore that has brought back the Text of a version, or a passage of that. It sets the
// marks that either reading had set aside.
func (v *Laptop) restoreLongMarks(c conversion.Converter, version versions.Reading, passage Restoring) error {
	long := versions.Keys(slices.Concat(v.reading.Long, version.Long))
	if len(long) == 0 {
		return nil
	}
	other := func(m text.Marked) bool { return !long[versions.KeyOf(m.Attribute)] }
	wanted := slices.DeleteFunc(version.Marks(), other)
	present := slices.DeleteFunc(v.Doc().Marks(), other)
	if passage.From != nil {
		for i := range wanted {
			m := &wanted[i]
			from, to := max(m.At, *passage.From), min(m.At+m.Len, *passage.To)
			m.At, m.Len = from, to-from
		}
		wanted = slices.DeleteFunc(wanted, func(m text.Marked) bool { return m.Len <= 0 })
	}
	inVersion := versions.Keys(wanted)
	stays := func(m text.Marked) bool {
		return !passage.IsWhole() || m.Type == "comment" && !inVersion[versions.KeyOf(m.Attribute)]
	}
	present = slices.DeleteFunc(present, stays)
	moved, err := c.Align(version.Text.Text(), v.Doc().Text())
	if err != nil {
		return err
	}
	wanted = versions.MoveMarks(wanted, moved)
	_, err = v.MarkUnseen(slices.Concat(Removals(except(present, wanted)), except(wanted, present)))
	return err
}

// except returns those of some marks that are not among others.
func except(marks, others []text.Marked) []text.Marked {
	isOther := map[text.Marked]bool{}
	for _, m := range others {
		isOther[m] = true
	}
	return slices.DeleteFunc(slices.Clone(marks), func(m text.Marked) bool { return isOther[m] })
}

// Removals turns marks into their Removals.
func Removals(marks []text.Marked) []text.Marked {
	for i := range marks {
		marks[i].Value = ""
	}
	return marks
}
