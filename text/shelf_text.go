package text

import (
	"bytes"
	"errors"
	"math"
	"strings"
	"unicode/utf8"
)

// textOf returns the content of a block, given the strips of its top.
func (s *Shelf) textOf(block int, top []strip) ([]byte, error) {
	text, err := s.top().wordsOf(wordText, block)
	if err == nil && (!utf8.Valid(text) || utf8.RuneCount(text) != int(countContent(top))) {
		err = corrupt("the text of block %d does not fit it", block)
	}
	return text, err
}

// summarize returns what the index says of a block with the given top.
func (y *symbols) summarize(top sheet, newest plane, text []byte) (s summary) {
	s.addText(text)
	fates := newLevelHash()
	for _, r := range top.strips {
		f := &noFate
		if r.fate != nil {
			f = r.fate
		}
		fates.set(2*s.records, f.hash())
		s.records += r.length
		s.hidden += r.length * one(f.hidden())
		s.slots += one(f.slot != "")
	}
	fates.set(2*s.records, 0)

	type hashed struct {
		hash    uint64
		value   uint32
		inForce bool
	}
	known := make([]hashed, len(y.keys.all)) // by key
	var scratch column
	marks, sum, inForce, overlap := newLevelHash(), uint64(0), 0, 0
	for _, c := range newest.marks {
		k := &known[c.key]
		if k.inForce {
			sum, inForce = subMod(sum, k.hash), inForce-1
		}
		if k.inForce = c.value != 0; k.inForce {
			if key := y.keys.all[c.key]; c.value != k.value {
				k.hash, k.value = markHash(key.Type, attr{key, y.values.all[c.value]}.checksum(&scratch)), c.value
			}
			if sum, inForce = addMod(sum, k.hash), inForce+1; c.place > 0 {
				s.marks, s.depth, overlap = s.marks+1, max(s.depth, uint32(inForce)), overlap+overlapWeight(inForce)
			}
		}
		marks.set(max(c.place, 1)-1, sum)
	}
	marks.set(2*s.records, 0)
	s.fingerprint.marks, s.overlap = addMod(fates.sum, marks.sum), uint32(min(overlap, math.MaxInt32))
	return s
}

// WithTextOf returns the shelf with the content that a replica has for the characters which its cut numbers. The replica
// must be at that cut, or in the window after it. A character that it has deleted since keeps the shelf's content.
func (s *Shelf) WithTextOf(d *Doc, effort Effort) (*Shelf, error) {
	from := d.logged()
	var runs []*run
	records := 0
	for r := range from.all() {
		if from.numberedIn(r, from.cut) {
			runs, records = append(runs, r), records+int(r.length)
		}
	}
	for _, b := range s.blocks {
		records -= int(b.records)
	}
	if from.cut != s.Cut() || records != 0 {
		return nil, errors.New("the replica does not number the characters that the shelf does")
	}
	p, blocks := s.unchanged(effort), make([]stack, len(s.blocks))
	var theirs []byte
	var left uint32 // of their current run
	for i := range blocks {
		blocks[i] = p.kept(i)
		top := &blocks[i].cells[len(s.layers)-1]
		strips, err := decodeStrips(s.frame(len(s.layers)-1), top.cell)
		for column := 0; column < wordText && err == nil; column++ {
			top.words[column], err = top.layer.wordsOf(column, i)
		}
		var ours, text []byte
		if err == nil {
			ours, err = s.textOf(i, strips)
		}
		if err != nil {
			return nil, err
		}
		for _, r := range strips {
			for r.length > 0 {
				if left == 0 {
					theirs, left, runs = from.content(runs[0]), runs[0].length, runs[1:]
				}
				n := min(left, r.length)
				content := takeCharacters(&theirs, n)
				if r.hasContent() {
					if own := takeCharacters(&ours, n); len(content) == 0 {
						content = own
					}
					text = append(text, content...)
				}
				left, r.length = left-n, r.length-n
			}
		}
		top.layer, top.words[wordText] = nil, text
		blocks[i].text, blocks[i].bytes = 0, 0
		blocks[i].addText(text)
	}
	return p.shelve(blocks)
}

// takeCharacters takes the first n characters off some text, unless that is empty.
func takeCharacters(text *[]byte, n uint32) (taken []byte) {
	size, _ := measure(*text, n)
	taken, *text = (*text)[:max(size, 0)], (*text)[max(size, 0):]
	return taken
}

// mentions is MentionsFrom for a shelf. Every name and value that a layer has is spelled out in it, or in one above it, but for
// the numbers of serials.
func (s *Shelf) mentions(word string, from uint32) (bool, error) {
	sought, endsInDigit := []byte(word), strings.TrimRight(word, digits) != word
	for _, l := range s.layers[max(0, s.layerOf(from)):] {
		for column, volumes := range l.volumes[:wordText] {
			for _, v := range volumes {
				if err := v.expand(); err != nil {
					return false, err
				} else if bytes.Contains(v.raw, sought) {
					return true, nil
				}
				for i := 0; i < len(v.words) && column == wordNames; i++ {
					names := source{rest: v.words[i], reader: new(reader)}
					for name := []byte(nil); len(names.rest) > 0; {
						name = append(name[:names.uint(uint64(len(name)))], names.word()...)
						if names.err != nil || bytes.Contains(name, sought) || endsInDigit && couldCountTo(string(name), word) {
							return names.err == nil, names.err
						}
					}
				}
			}
		}
	}
	return false, nil
}

// couldCountTo reports whether a name is a serial that might have a word in it with another number.
func couldCountTo(name, word string) bool {
	stem, start := strings.TrimRight(name, digits), strings.TrimRight(word, digits)
	return stem != name && strings.HasSuffix(stem, start)
}

// footprint is FootprintOf for a shelf's top.
func (s *Shelf) footprint() (f Footprint) {
	for i, b := range s.blocks {
		top := &s.top().cells[i]
		pieces := min(int64(top.strips)+int64(top.marks), int64(b.records))
		f.Bytes += pieces*pieceMemory + int64(b.marks)*markMemory + 2*int64(b.bytes)
		f.Marks, f.Text = f.Marks+int(b.marks), f.Text+int64(b.bytes)
	}
	return f
}

// inspect is Inspect for a shelf.
func (s *Shelf) inspect() Report {
	stats := s.Stats()
	report := Report{
		Version: shelfV4 & 15, Bytes: len(s.bytes), Framing: len(s.bytes), Cut: s.Cut(), Pins: s.Pins(), Digest: s.Digest().String(),
		Live: stats.Live, Hidden: stats.Hidden, Slots: stats.Slots, Tombstones: stats.Tombstones, Roots: stats.Roots, MarkRuns: stats.MarkRuns,
		Layers: s.Layers(),
	}
	columns := []ColumnReport{{Name: "names"}, {Name: "values"}, {Name: "text"}, {Name: "marks and fates"}, {Name: "layers' names"}, {Name: "layers' values"}, {}, {Name: "layers' cells"}}
	for _, l := range s.layers {
		own := columns[4*one(l != s.top()):]
		for column, volumes := range l.volumes {
			for _, v := range volumes {
				own[column].Raw += v.size
				own[column].Stored += len(v.packed)
			}
		}
		for _, c := range l.cells {
			own[wordColumns].Raw += c.items()
			own[wordColumns].Stored += len(c.bytes)
		}
	}
	for _, c := range columns {
		if c.Stored > 0 {
			report.Columns, report.Framing = append(report.Columns, c), report.Framing-c.Stored
		}
	}
	return report
}
