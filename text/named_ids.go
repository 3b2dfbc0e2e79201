package text

import "strings"

// Names says which some characters are, to the same replica once it has been loaded again. IDs do not last that long.
type Names struct {
	Cut   uint32
	Spans []Span
}

// NamesOf fails unless each of the characters shows, or is hidden and can still be brought back.
func (d *Doc) NamesOf(ids []IDSpan) (names Names, ok bool) {
	for _, span := range ids {
		for span.Len > 0 {
			at, n := d.record(span)
			if at.leaf == nil || at.run().died != never || !d.isNamed(at.run()) {
				return Names{}, false
			}
			names.Spans, span = appendSpan(names.Spans, Span{d.name(at), uint32(n)}), span.From(n)
		}
	}
	names.Cut = d.cut
	return names, true
}

// IDsOf leaves out the characters that the text no longer knows by those names.
func (d *Doc) IDsOf(names Names) (ids []IDSpan) {
	n := 0
	for _, span := range names.Spans {
		n += int(span.Len)
	}
	for seg := range d.recordsOf(Passage{Cut: names.Cut, Spans: names.Spans, Text: strings.Repeat(" ", n)}) {
		for p := range d.labels().byRecord.within(uint64(seg.id), uint64(seg.n)) {
			ids = AppendIDs(ids, IDSpan{ID(p.to), int(p.n)})
		}
	}
	return ids
}
