package view

import (
	"slices"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/text"
)

// mergeInline gives the content that a page sets on inline nodes what the page has yet to see of them. See Change.Replaced.
func (p *Page) mergeInline(s step, c Change) {
	if len(c.Replaced) == 0 {
		return
	}
	replaced, pos := map[text.ID]string{}, 0
	for _, op := range c.Patch {
		if op.Retain == 1 && slices.ContainsFunc(op.Attributes, isInlineContent) && len(replaced) < len(c.Replaced) {
			replaced[idAt(p.view, pos)] = c.Replaced[len(replaced)]
		}
		pos += op.Retain + op.Delete
	}
	for k, a := range s {
		i := slices.IndexFunc(a.set, isInlineContent)
		if i < 0 || count(a.ids) != 1 {
			continue
		}
		base, isKnown := replaced[a.ids[0].First]
		if place := p.text.doc.Place(a.ids[0]); isKnown && place.Shown {
			present := p.text.doc.Range(place.At, 1)[0].Attributes.Get(blocks.InlineContent, "")
			if merged := blocks.RebaseInline(base, a.set[i].Value, present); len(merged) <= text.MaxValue {
				s[k].set = slices.Clone(a.set)
				s[k].set[i].Value = merged
			}
		}
	}
}

func isInlineContent(mark delta.Attribute) bool { return mark.Type == blocks.InlineContent }
