package engine

import (
	"bytes"
	"slices"
	"strconv"
	"unicode/utf8"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/text"
)

// A page is sent a long text in a form that it need not parse until it wants a line's marks. A part starts with its
// session's id, and then has two rows of JSON for each line. The first is [text, length, types of mark, its "\n" as a
// Delta if that has marks]. The second is [marks, runs]: a type's place, a name and a value for each mark; and for each run, its length
// in UTF-16 units made negative, and then its marks' places. The other end is web/src/packed.ts.

const (
	// packedFrom is the length from which an editor no longer draws all of a text, so that there is something to gain.
	packedFrom   = 50_000
	bytesPerPart = 256 << 10

	// maxPackedMarks is well below the number at which an exact reading gives up.
	maxPackedMarks = 5_000_000
)

type packer struct {
	numbered []delta.Attribute
	places   []int // by number: how many marks had been listed once it last was
	listed   int

	// Of the line so far.
	listedBefore      int
	types             map[string]int
	typeList          []byte
	text, marks, runs []byte
}

// pack returns a text in parts, each of which starts with head. It returns none if there are so many marks that the text
// must be read with care.
func pack(doc *text.Doc, head []byte) (parts [][]byte) {
	numbered, runs := doc.NumberedRuns()
	p := packer{numbered: numbered, places: make([]int, len(numbered)), types: map[string]int{}}
	newPart := func() []byte { return append(make([]byte, 0, bytesPerPart+bytesPerPart/8), head...) }
	part := newPart()
	count, markBytes := 0, 0
	for content, marks := range runs {
		for len(content) > 0 {
			count += len(marks)
			for _, number := range marks {
				markBytes += bulk(&numbered[number])
			}
			if count > maxPackedMarks || markBytes > maxMarkBytes {
				return nil
			}
			end := bytes.IndexByte(content, '\n') + 1
			if end == 0 {
				p.add(content, marks)
				break
			}
			p.add(content[:end], marks)
			content = content[end:]
			if part = p.endLine(part, marks); len(part) > bytesPerPart {
				parts, part = append(parts, part), newPart()
			}
		}
	}
	if len(p.text) > 0 {
		part = p.endLine(part, nil)
	}
	return append(parts, part)
}

func (p *packer) add(content []byte, marks []uint32) {
	units := 0
	for _, c := range content {
		if c >= 0xf0 {
			units += 2
		} else if utf8.RuneStart(c) {
			units++
		}
	}
	p.text = append(p.text, content...)
	p.runs = appendNumber(append(p.runs, ',', '-'), units)
	for _, number := range marks {
		if p.places[number] <= p.listedBefore {
			p.list(number)
		}
		p.runs = appendNumber(append(p.runs, ','), p.places[number]-p.listedBefore-1)
	}
}

func (p *packer) list(number uint32) {
	a := &p.numbered[number]
	kind, ok := p.types[a.Type]
	if !ok {
		kind = len(p.types)
		p.types[a.Type] = kind
		p.typeList = delta.AppendQuoted(append(p.typeList, ','), a.Type)
	}
	p.marks = append(appendNumber(append(p.marks, ','), kind), ',')
	p.marks = append(delta.AppendQuoted(p.marks, a.Name), ',')
	p.marks = oneRow(delta.AppendValue(p.marks, text.Shallow(a.Value)), len(p.marks))
	p.listed++
	p.places[number] = p.listed
}

func (p *packer) endLine(b []byte, style []uint32) []byte {
	b = append(delta.AppendQuoted(append(b, "\n["...), string(p.text)), ',')
	b = append(appendNumber(b, utf8.RuneCount(p.text)), ',')
	b = appendList(b, p.typeList)
	if len(style) > 0 {
		marker := delta.Op{Insert: "\n"}
		for _, number := range style {
			marker.Attributes = append(marker.Attributes, p.numbered[number])
		}
		b = oneRow(shallow(delta.Delta{marker}).AppendJSON(append(b, ',')), len(b))
	}
	b = append(appendList(append(b, "]\n["...), p.marks), ',')
	b = append(appendList(b, p.runs), ']')
	clear(p.types)
	p.typeList, p.text, p.marks, p.runs, p.listedBefore = p.typeList[:0], p.text[:0], p.marks[:0], p.runs[:0], p.listed
	return b
}

// oneRow takes the line breaks out of some JSON at the end of b. A peer's value may have them as white space.
func oneRow(b []byte, from int) []byte {
	for i := from; i < len(b); i++ {
		if b[i] == '\n' {
			b[i] = ' '
		}
	}
	return b
}

// appendList appends an array of items, each of which starts with a comma.
func appendList(b, items []byte) []byte {
	b = slices.Grow(b, len(items)+2)
	return append(append(append(b, '['), items[min(1, len(items)):]...), ']')
}

// appendNumber spares most numbers the cost of strconv.
func appendNumber(b []byte, n int) []byte {
	if n < 10 {
		return append(b, '0'+byte(n))
	}
	return strconv.AppendInt(b, int64(n), 10)
}
