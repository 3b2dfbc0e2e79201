package view

import (
	"fmt"
	"strings"
	"testing"
	"unicode"

	"github.com/stetsync/stet/blocks"
	"github.com/stetsync/stet/delta"
)

// inlineLetters returns the capitals in a page's inline node, which has no others.
func (b *tab) inlineLetters() string {
	return strings.Map(func(r rune) rune {
		if unicode.IsUpper(r) {
			return r
		}
		return -1
	}, b.shown.Slice(1, 2)[0].Attributes.Get(blocks.InlineContent, ""))
}

// keyInline adds a capital to that node, as an editor would if each letter had an author of its own.
func (b *tab) keyInline(letter rune) {
	letters := b.inlineLetters() + string(letter)
	var runs, seen []string
	for _, letter := range letters {
		runs, seen = append(runs, fmt.Sprintf("[%d,0,1]", letter)), append(seen, fmt.Sprintf(`"%d":1`, letter))
	}
	const form = `json:[{"$ids":{"root":1,"runs":[%s],"seen":{%s}},"text":%q,"type":"text"}]`
	value := delta.Quote(fmt.Sprintf(form, strings.Join(runs, ","), strings.Join(seen, ","), letters))
	b.edit(Change{Patch: at(1, delta.Op{Retain: 1, Attributes: delta.Attributes{{Type: blocks.InlineContent, Value: value}}})}, Manner{})
}

func TestAKeyInAnInlineNodeOutlastsAnUpdateThatHasNothingNew(t *testing.T) {
	t.Parallel()
	ann, ben := twoTabs(t, "\n\ufffc")
	ann.keyInline('A')
	ann.settle()
	ben.settle()

	// She writes the same value again, as a merge may. His first key crosses that, and his second is typed on what it leaves.
	before := ann.shown.Slice(1, 2)[0].Attributes
	ann.keyInline('X')
	ann.edit(Change{Patch: at(1, delta.Op{Retain: 1, Attributes: before})}, Manner{})
	ann.settle()
	ben.serve(0)
	ben.keyInline('B')
	ben.receive()
	ben.keyInline('C')
	ben.settle()
	if got := ben.inlineLetters(); len(got) != 3 {
		t.Errorf("he reads %s", got)
	}
}

func TestAnInlineNodeGoesBackToAnEarlierValueWhileOthersTypeElsewhere(t *testing.T) {
	t.Parallel()
	ann, ben := twoTabs(t, "\n\ufffc")
	ann.keyInline('A')
	ann.settle()
	ben.settle()
	before := ann.shown.Slice(1, 2)[0].Attributes

	// His key is on its way to her page while she sets both values.
	ben.selectAt(2)
	ben.key("x")
	ben.settle()
	ann.serve(0)
	ann.keyInline('B')
	ann.edit(Change{Patch: at(1, delta.Op{Retain: 1, Attributes: before})}, Manner{})
	ann.settle()
	if got := ann.inlineLetters(); got != "A" {
		t.Errorf("she reads %s", got)
	}
}
