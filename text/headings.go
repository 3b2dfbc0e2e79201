package text

import (
	"strconv"
	"strings"

	"github.com/stetsync/stet/delta"
)

// A new block at the end of a chapter is part of that chapter, unless it starts the next. The markers say which; see docs/blocks.md.

// BodyLevel is the OutlineLevel of anything but a heading.
const BodyLevel = 10

// OutlineLevel returns the level of the heading whose marker is at a position.
func (d *Doc) OutlineLevel(pos int) int {
	if pos >= d.Len() {
		return BodyLevel
	}
	return outlineLevel(d.valueAt(pos, "block"), d.valueAt(pos, "block.level"), d.valueAt(pos, "in"))
}

func outlineLevel(block, level, containers string) int {
	if block != `"heading"` || containers != "" {
		return BodyLevel
	}
	n, _ := strconv.Atoi(level)
	return min(max(n, 1), BodyLevel)
}

func (d *Doc) valueAt(pos int, kind string) string {
	return d.value(d.seek(pos).run().format, &delta.Attribute{Type: kind})
}

// startsPeer reports whether the marker at a position starts the next chapter, row or cell, after those from an earlier marker on.
func (d *Doc) startsPeer(first, pos int) bool {
	if level := d.OutlineLevel(first); level < BodyLevel {
		return d.OutlineLevel(pos) <= level
	}
	table, _, inRow := strings.Cut(d.valueAt(first, "in"), "/tableRow:")
	return inRow && d.valueAt(pos-1, "end") != "" && strings.HasPrefix(d.valueAt(pos, "in"), table+"/")
}
