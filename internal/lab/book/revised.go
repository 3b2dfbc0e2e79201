package book

import (
	"fmt"
	"iter"
	"math/rand/v2"
	"strings"
	"unicode/utf8"

	"github.com/stetsync/stet/internal/lab/script"
)

// Revised is Hard with prose, and with revisions that change it. Each replaces a few words with others, which get marks,
// addresses and comments of their own, or only marks a word differently. So a deleted word cannot be guessed from the one
// that took its place.
func Revised(seed uint64, scale float64, away int) (iter.Seq[script.Step], error) {
	return absences(seed, scale, away, fullTyped/fullLength-1, 1, func(out *output, random *rand.Rand) reviser {
		return &proseBook{output: out, random: random, marksPerWord: 2.4, passShare: 0.1}
	})
}

// CopyEdit is Revised for an ordinary book: one word in fifty has a mark, and a third of the text is rewritten.
// It comes to rest before the laptops return, so that all which it then keeps is kept for them.
func CopyEdit(seed uint64, scale float64, away int) (iter.Seq[script.Step], error) {
	const cutsToRest = 5 // see Options.Rest
	return absences(seed, scale, away, 1.0/3, cutsToRest, func(out *output, random *rand.Rand) reviser {
		return &proseBook{output: out, random: random, marksPerWord: 0.02, passShare: 1.0 / 3000}
	})
}

// A word is followed by one space, which has no marks.
type word struct {
	text  string
	marks map[string]string // values by type
}

func (w word) length() int { return utf8.RuneCountInString(w.text) }

func lengthOf(words []word) (n int) {
	for _, w := range words {
		n += w.length() + 1
	}
	return n
}

type proseBook struct {
	*output
	random       *rand.Rand
	marksPerWord float64
	passShare    float64 // of the book, that one pass rewrites

	words    []word
	comments int // ids issued
}

func (b *proseBook) length() int { return lengthOf(b.words) }

func (b *proseBook) write(length int) {
	var texts []string
	for length > 0 {
		sentence := defaultProse().sentence(b.random)
		texts = append(texts, sentence...)
		length -= utf8.RuneCountInString(strings.Join(sentence, " ")) + 1
	}
	b.words = b.typeWords(0, texts)
}

// typeWords types some words, and then marks them.
func (b *proseBook) typeWords(at int, texts []string) (words []word) {
	b.emit(script.Step{Op: script.Insert, By: ann, At: at, Text: strings.Join(texts, " ") + " "})
	for _, text := range texts {
		w := word{text, map[string]string{}}
		for _, kind := range markKinds {
			if b.random.Float64() < b.marksPerWord*float64(kind.visibleShare)/100 {
				b.toggle(at, w, kind.name)
			}
		}
		words, at = append(words, w), at+w.length()+1
	}
	return words
}

// toggle lays a new mark on a word, or takes off the one that it has.
func (b *proseBook) toggle(at int, w word, kind string) {
	if value, marked := w.marks[kind]; marked {
		delete(w.marks, kind)
		b.format(script.Unmark, ann, at, w.length(), kind, value)
		return
	}
	switch kind {
	case "link":
		w.marks[kind] = defaultProse().url(b.random)
	case "comment":
		b.comments++
		w.marks[kind] = fmt.Sprint("m", b.comments)
	default:
		w.marks[kind] = ""
	}
	b.format(script.Mark, ann, at, w.length(), kind, w.marks[kind])
}

func (b *proseBook) revise() (typed int) {
	const meanWords = 2
	rest, at := b.words, 0
	b.words = make([]word, 0, len(rest)+len(rest)/50)
	for {
		skip, n := 1+b.random.IntN(int(2*meanWords/b.passShare)), between(b.random, 1, 2*meanWords-1)
		if skip+n > len(rest) {
			b.words = append(b.words, rest...)
			return typed
		}
		before := rest[skip-1]
		b.words, at, rest = append(b.words, rest[:skip]...), at+lengthOf(rest[:skip]), rest[skip:]
		if b.random.Float64() < b.marksPerWord/10 {
			b.toggle(at, rest[0], pick(b.random, markKinds).name)
			continue
		}
		texts := []string{defaultProse().next(b.random, before.text)}
		for range b.random.IntN(2*meanWords - 1) {
			texts = append(texts, defaultProse().next(b.random, texts[len(texts)-1]))
		}
		fresh := b.typeWords(at, texts)
		at, typed = at+lengthOf(fresh), typed+lengthOf(fresh)
		b.emit(script.Step{Op: script.Delete, By: ann, At: at, Len: lengthOf(rest[:n])})
		b.words, rest = append(b.words, fresh...), rest[n:]
	}
}
