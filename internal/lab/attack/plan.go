// Package attack plays the edits of hostile writers through a real owner to a real laptop, and measures what they cost.
//
// A Plan says what the writers send. This package's tests play the attacks that once froze laptops, and bench/costs
// searches for worse ones.
package attack

import (
	"fmt"
	"math/rand/v2"
	"strings"

	"github.com/stetsync/stet/text"
)

// Writers is how many hostile laptops a plan can use.
const Writers = 8

// A Plan is played phase by phase.
type Plan []Phase

// A Phase is many edits of one pattern. Its zero value, with a Count, types single letters at the start of the text.
type Phase struct {
	Kind    text.Kind
	Count   int
	PerPush int // edits in one push; 0 for as many as fit
	Writer  int
	Turns   int // so many more writers take turns with it, push by push

	Place    Place
	ByNumber bool // it names the characters of its cut, and not those that it has typed
	Size     int  // less one: characters in an insert or a span, or under a Short mark
	Spans    int  // less one: in a deletion
	Keys     Keys
	Values   Values
	Rises    bool // each edit takes a new era

	// CutAfter has the service take a cut after the phase. The writers confirm it, except that the first Stay do not.
	CutAfter bool
	Stay     int
}

// A Place says which of the characters that a writer can name its i-th edit is about.
type Place uint8

const (
	Start     Place = iota // the first; an insert goes at the start of the text
	Onwards                // the last that it typed
	Stride                 // every other one in turn
	Scattered              // any, and a mark reaches to any other
	Whole                  // all of them
	Beyond                 // all and one more, which is invalid
	Inwards                // from the i-th to the i-th from the end
	Outwards               // from i before the middle to i after it
	Sliding                // half of them, from the i-th on
	Places
)

// Keys says what marks set.
type Keys uint8

const (
	Bold      Keys = iota
	Comments       // each another
	Threads        // a hundred comments in turn
	Types          // each of another type
	Namesakes      // comments of one name, dated from different cuts
	KindsOfKeys
)

// Values says what marks set their keys to.
type Values uint8

const (
	True Values = iota
	Removed
	Alternating
	Distinct
	Long
	KindsOfValues
)

var longValue = `"` + strings.Repeat("v", text.MaxValue-2) + `"`

// reach returns the first and the last of n characters that the i-th edit is about.
func (p *Phase) reach(i, n int, random *rand.Rand) (first, last int) {
	half := max(n/2, 1)
	switch p.Place {
	case Onwards:
		first = n - 1
	case Stride:
		first = 2 * i * (p.Size + 1) % n
	case Scattered:
		first = random.IntN(n)
		if p.Kind == text.Mark && p.Size > 0 {
			return first, first + random.IntN(n-first)
		}
	case Whole, Beyond:
		return 0, n - 1
	case Inwards:
		return i % half, n - 1 - i%half
	case Outwards:
		return half - 1 - i%half, min(half+i%half, n-1)
	case Sliding:
		return i % half, min(half+i%half, n-1)
	}
	return first, min(first+p.Size, n-1)
}

// edit returns a writer's i-th edit of the phase, without its stamp. It reports false if there is nothing to name.
func (p *Phase) edit(w *writer, i int, random *rand.Rand) (e text.Edit, ok bool) {
	e.Kind = p.Kind
	n := w.nameable(p.ByNumber)
	if p.Kind == text.Insert {
		e.Text = strings.Repeat("x", min(p.Size+1, text.MaxText))
		if n > 0 && p.Place != Start {
			first, _ := p.reach(i, n, random)
			e.At = w.name(p.ByNumber, first)
		}
		return e, true
	}
	if n == 0 {
		return e, false
	}
	if p.Kind == text.Mark {
		first, last := p.reach(i, n, random)
		if !p.ByNumber && w.backwards {
			first, last = last, first
		}
		e.At, e.End, e.Through = w.name(p.ByNumber, first), w.name(p.ByNumber, last), true
		e.Key, e.Value = p.key(w.marks, w.cut), p.value(i)
		w.marks++
		return e, true
	}
	for j := range min(p.Spans+1, text.MaxSpans) {
		first, last := p.reach(i*(p.Spans+1)+j, n, random)
		if p.Place == Beyond {
			last++
		}
		e.Spans = append(e.Spans, text.Span{From: w.name(p.ByNumber, first), Len: uint32(last - first + 1)})
	}
	return e, true
}

func (p *Phase) key(serial int, cut uint32) text.Key {
	switch p.Keys {
	case Comments:
		return text.Key{Type: "comment", Name: fmt.Sprintf("%x", serial), Since: cut}
	case Threads:
		return text.Key{Type: "comment", Name: fmt.Sprintf("%x", serial%100)}
	case Types:
		return text.Key{Type: fmt.Sprintf("%x", serial)}
	case Namesakes:
		return text.Key{Type: "comment", Name: "c", Since: uint32(serial) % (cut + 1)}
	}
	return text.Key{Type: "bold"}
}

func (p *Phase) value(i int) string {
	switch {
	case p.Values == Removed, p.Values == Alternating && i%2 == 1:
		return ""
	case p.Values == Distinct:
		return fmt.Sprint(i)
	case p.Values == Long:
		return longValue
	}
	return "true"
}
