package book

import (
	"fmt"
	"math/rand/v2"

	"github.com/stetsync/stet/delta"
)

// A Marked book has all its marks on visible text, and keeps them however often it is revised. At full size it has
// 600,000 characters, and 250,000 bold, italic, link and comment marks. It lists the marks of each character.
type Marked []delta.Attributes

// NewMarked lays the marks as "stetlab load --full-marks" does. A scale of 1 is the full size.
func NewMarked(random *rand.Rand, scale float64) Marked {
	length, marks := int(600_000*scale), int(250_000*scale)
	book := make(Marked, length)
	types := []string{"bold", "comment", "italic", "link"}
	slots := (marks + len(types) - 1) / len(types)
	for i := range marks {
		slot, room := i/len(types), length/slots-1
		a := delta.Attribute{Type: types[i%len(types)], Value: "true"}
		switch a.Type {
		case "link":
			a.Value = fmt.Sprintf(`"https://example.org/%d"`, random.IntN(100_000))
		case "comment":
			a.Name = fmt.Sprint("m", slot)
		}
		n := 1 + random.IntN(room)
		from := slot*length/slots + random.IntN(room-n+1)
		for at := from; at < from+n; at++ {
			book[at] = append(book[at], a)
		}
	}
	return book
}

// Delta returns the whole book.
func (b Marked) Delta() delta.Delta { return b.write(new(delta.Builder), 0, len(b)).Delta() }

// write adds to a patch the insertion of a passage, with its marks.
func (b Marked) write(patch *delta.Builder, at, n int) *delta.Builder {
	for i := at; i < at+n; i++ {
		patch.Insert("etaoin shrdlu"[i%13:][:1], b[i])
	}
	return patch
}

// Revision returns a patch that types a tenth of the book again, a few letters here and there, so that it reads as before.
func (b Marked) Revision(random *rand.Rand) delta.Delta {
	patch := new(delta.Builder)
	for at := 0; ; {
		skip, n := random.IntN(190), 1+random.IntN(20)
		if at += skip; at+n > len(b) {
			return patch.Delta()
		}
		b.write(patch.Retain(skip, nil), at, n).Delete(n)
		at += n
	}
}
