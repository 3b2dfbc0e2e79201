package text

import (
	"errors"

	"github.com/stetsync/stet/delta"
)

// A fence is a character that is typed and deleted at once, just after new text, for that text's marks to end on. They then take
// in what is typed on, but nothing that a co-editor has put at the same place, and no closed text that a late Keep brings back.
// With "b" closed, and a bold X typed within "abc":
//
//	aX[.][b]c     the mark runs from X to just before the dot

// FenceText is a fence's content. It has no width, in case a reader has the first of the two edits alone.
const FenceText = "\u2060"

// StartsWithFence reports whether the first two of some edits make a fence.
func StartsWithFence(edits []Edit) bool {
	return len(edits) >= 2 && edits[0].Kind == Insert && edits[0].Text == FenceText &&
		edits[1].Kind == Delete && len(edits[1].Spans) == 1 && edits[1].Spans[0] == Span{Name{Stamp: edits[0].Stamp}, 1}
}

// fence returns that of the text which was just typed. It makes one if need be.
func (p *editWriter) fence() Name {
	if p.stop == (Name{}) && p.err == nil {
		p.stop = p.fenceAfter(p.seek(p.typed - 1))
	}
	return p.stop
}

func (p *editWriter) fenceAfter(at location) Name {
	defer p.joinPatches()()
	p.write(Edit{Kind: Insert, At: p.name(at), Text: FenceText})
	fence := p.name(p.lastInserted())
	p.write(Edit{Kind: Delete, Spans: []Span{{fence, 1}}})
	return fence
}

// ApplyAll applies some of the log's edits as a Batch, and passes over those that are invalid. The watcher hears of no fence.
func (d *Doc) ApplyAll(edits []Edit) error {
	apply := func(e Edit) error {
		if err := d.Apply(e); !errors.Is(err, ErrInvalid) {
			return err
		}
		return nil
	}
	return d.Batch(func() (err error) {
		for i := 0; i < len(edits) && err == nil; i++ {
			if !StartsWithFence(edits[i:]) {
				err = apply(edits[i])
				continue
			}
			notify := d.joinPatches()
			err = errors.Join(apply(edits[i]), apply(edits[i+1]))
			notify()
			i++
		}
		return err
	})
}

// joinPatches holds back the watcher's patches. The function that it returns passes on what they amount to.
func (d *Doc) joinPatches() (notify func()) {
	var all delta.Delta
	watch := d.watch
	if watch != nil {
		d.watch = func(patch delta.Delta) { all = delta.Compose(all, patch) }
	}
	return func() {
		d.watch = watch
		d.notify(all)
	}
}

// IsUnseen reports whether one of an author's edits changes nothing that a reader sees: it is half of a fence, an unseen mark,
// or a Hide that only repeats an earlier one.
func IsUnseen(edits []Edit, i int) bool {
	e := &edits[i]
	return StartsWithFence(edits[i:]) || i > 0 && StartsWithFence(edits[i-1:]) ||
		e.Kind == Mark && e.Key.Type == AnchorType || e.Kind == Hide && e.Claim.Size == Weakest
}
