package api_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/internal/api/apitest"
)

var repeatedLetters = flag.Int("repeated-letters", 6000, "in the paragraph that is restored; 600000 is full size")

// restoreAfter makes a change to a text, and expects the version from before that to bring it back.
func restoreAfter(t *testing.T, text, change delta.Delta) {
	s := start(t, 1)
	l := s.Laptop(client.Options{})
	apitest.Must(0, s.Synced(l, "book").Edit(text))
	m := s.Synced(l, "book")
	s.Do(201, s.Admin, "POST", "manuscripts/book/versions", `{"name":"First"}`)
	apitest.Must(0, m.Edit(change))
	s.Synced(l, "book")
	s.Do(200, s.Admin, "POST", "manuscripts/book/versions/1/restore", "{}")
	s.Eventually("the laptop reads as the version does", func() bool { return m.Delta().Equal(text) })
}

// Set on each piece of text that it covers, each long mark would take 2,400 edits, and all of them over a million.
func TestARestoreSetsALongMarkOnceHoweverManyShortOnesAreUnderIt(t *testing.T) {
	bold, long := delta.Attributes{{Type: "bold", Value: "true"}}, commented("", 450).Attributes
	both := bold.Apply(long)
	var text delta.Builder
	for range 1200 {
		text.Insert("a", both).Insert("b", long)
	}
	restoreAfter(t, text.Delta(), delta.Delta{{Retain: 2400, Attributes: both.Diff(nil)}})
}

// Where the words repeat, a comparison pairs them out of step, so that nearly every mark has to change.
func TestAHeavilyMarkedParagraphOfOneRepeatedWordIsRestored(t *testing.T) {
	random, words := rand.New(rand.NewPCG(1, 1)), strings.Repeat("word ", *repeatedLetters/5)
	var text, change delta.Builder
	for i := range words {
		var marks delta.Attributes
		for k, a := range (delta.Attributes{
			{Type: "bold", Value: "true"}, comment((i + 2) / 9), {Type: "italic", Value: "true"},
			{Type: "link", Value: fmt.Sprintf(`"https://example.org/%d"`, (i+6)/9)},
		}) {
			if (i+2*k)%9 < 5 {
				marks = append(marks, a)
			}
		}
		text.Insert(words[i:i+1], marks)
	}
	for range 200 {
		change.Retain(1+random.IntN(len(words)/200), nil).Insert("Xylophone", nil).Retain(len(words)/500, nil)
	}
	restoreAfter(t, text.Delta(), change.Delta())
}
