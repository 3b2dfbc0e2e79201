package book

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"unicode"
)

// prose is a word-bigram model of a corpus. A word keeps the comma or semicolon after it.
type prose struct {
	words  []string            // the corpus, in order
	follow map[string][]string // by word: each word that came next
}

var wordPattern = regexp.MustCompile(`\pL+(?:[’-]\pL+)*[,;]?`)

func newProse(corpus string) *prose {
	p := &prose{follow: map[string][]string{}}
	p.words = wordPattern.FindAllString(strings.ReplaceAll(corpus, "'", "’"), -1)
	for i := 1; i < len(p.words); i++ {
		p.follow[p.words[i-1]] = append(p.follow[p.words[i-1]], p.words[i])
	}
	return p
}

func (p *prose) next(rng *rand.Rand, prev string) string {
	if choices := p.follow[prev]; len(choices) > 0 {
		return pick(rng, choices)
	}
	return pick(rng, p.words)
}

// sentence returns the words of a sentence, now and then with a quoted phrase or a dash.
func (p *prose) sentence(rng *rand.Rand) []string {
	words, prev := make([]string, between(rng, 6, 30)), ""
	for i := range words {
		prev = p.next(rng, prev)
		words[i] = prev
	}
	words[0] = capitalise(words[0])
	last := len(words) - 1
	words[last] = strings.TrimRight(words[last], ",;")
	switch i := between(rng, 1, last-1); rng.IntN(10) {
	case 0:
		words[i] = "“" + words[i]
		words[between(rng, i, last)] += "”"
	case 1:
		words[i] = strings.TrimRight(words[i], ",;") + " —"
	}
	if rng.IntN(15) == 0 {
		words[last] += "?"
	} else {
		words[last] += "."
	}
	return words
}

// Prose returns at least n bytes of made-up paragraphs.
func Prose(seed uint64, n int) string {
	var b strings.Builder
	for rng := rand.New(rand.NewPCG(seed, 0)); b.Len() < n; {
		b.WriteString(strings.Join(defaultProse().sentence(rng), " "))
		b.WriteByte("\n    "[rng.IntN(5)])
	}
	return b.String()
}

func (p *prose) url(rng *rand.Rand) string {
	word := func() string {
		return strings.ToLower(strings.Map(func(r rune) rune {
			if r > unicode.MaxASCII || !unicode.IsLetter(r) {
				return -1
			}
			return r
		}, pick(rng, p.words)))
	}
	host := pick(rng, []string{"example.org", "www.example.com", "archive.example.net", "notes.example.org", "press.example"})
	return fmt.Sprintf("https://%s/%s/%s-%s-%d", host, word(), word(), word(), rng.IntN(10_000))
}

func capitalise(word string) string {
	runes := []rune(word)
	runes[0] = unicode.ToUpper(runes[0])
	return string(runes)
}

func pick[T any](rng *rand.Rand, from []T) T { return from[rng.IntN(len(from))] }

// between draws from lo to hi inclusive.
func between(rng *rand.Rand, lo, hi int) int { return lo + rng.IntN(hi-lo+1) }
