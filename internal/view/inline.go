package view

import (
	"slices"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/text"
)

// mergeInline gives the content that a page sets on an inline node what the page has yet to see of that. The page's own
// earlier keys count too, since an update that has crossed them takes them off the page until the next.
func (p *Page) mergeInline(a *action) {
	i := slices.IndexFunc(a.set, func(mark delta.Attribute) bool { return mark.Type == blocks.InlineContent })
	if i < 0 || count(a.ids) != 1 {
		return
	}
	place := p.text.doc.Place(a.ids[0])
	if !place.Shown || !slices.ContainsFunc(p.lacks, func(n news) bool { return common(n.IDSpan, a.ids[0]).Len > 0 }) {
		return
	}
	present := p.text.doc.Range(place.At, 1)[0].Attributes.Get(blocks.InlineContent, "")
	if merged, ok := blocks.MergeInline("", a.set[i].Value, present); ok && len(merged) <= text.MaxValue {
		a.set = slices.Clone(a.set)
		a.set[i].Value = merged
	}
}
