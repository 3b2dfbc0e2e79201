package text

import "github.com/stetsync/stet/delta"

// TextAt returns the n visible characters from a position, or as many as there are. It reads no marks.
func (d *Doc) TextAt(at, n int) string {
	at = d.clamp(at)
	if n = min(n, d.Len()-at); n <= 0 {
		return ""
	}
	text, _ := d.slice(at, n)
	return text
}

// AppendText is Text for a caller that has a buffer to use again.
func (d *Doc) AppendText(b []byte) []byte {
	for next, k := range d.visibleRange(0, d.Len()) {
		b = append(b, d.contentAt(next, k)...)
	}
	return b
}

// LineAround returns the range of the line that has the character before a position: from the last "\n" before that position,
// or 0, up to the first from there on, or the end.
func (d *Doc) LineAround(pos int) (from, to int) {
	const step = 256
	pos = d.clamp(pos)
	for from = pos; from > 0; {
		part := []rune(d.TextAt(max(from-step, 0), min(from, step)))
		for len(part) > 0 && part[len(part)-1] != '\n' {
			part, from = part[:len(part)-1], from-1
		}
		if len(part) > 0 {
			from--
			break
		}
	}
	for to = pos; to < d.Len(); {
		for _, char := range d.TextAt(to, step) {
			if char == '\n' {
				return from, to
			}
			to++
		}
	}
	return from, to
}

// RangeWithin is Range with all marks, but gives up soon after it has listed so many.
func (d *Doc) RangeWithin(at, n, marks int) (_ delta.Delta, ok bool) {
	r := d.Exact()
	r.reader.giveUpAt = marks
	part := r.Slice(at, at+n)
	return part, !r.GaveUp()
}
