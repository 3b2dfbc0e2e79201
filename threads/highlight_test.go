package threads

import (
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/stetsync/stet/delta"
	"github.com/stetsync/stet/text"
)

func TestAHighlightIsOnItsQuoteAsTheEditorWritesThat(t *testing.T) {
	long := "Ga 😀 " + strings.Repeat("long ", 60)
	for words, quote := range map[string]string{
		"Ab Ac\nBa Bb":   "Ab Ac Ba Bb",
		"Db\u2028Dc":     "DbDc",
		"Ea Eb\ufffc Ec": "Ea Eb Ec",
		long:             string([]rune(long)[:199]),
	} {
		doc := text.New()
		book := delta.Delta{{Insert: "\nAa "}, {Insert: words, Attributes: delta.Attributes{{Type: MarkType, Name: "t", Value: "true"}}}, {Insert: " Zz"}}
		if _, err := doc.Edit(text.Author{Replica: 1}, book); err != nil {
			t.Fatal(err)
		}
		if !OnTheirQuotes(doc, map[string]string{"t": quote})["t"] {
			t.Errorf("%q is not on %q", words, quote)
		}
		if _, size := utf8.DecodeRuneInString(quote); OnTheirQuotes(doc, map[string]string{"t": quote[size:]})["t"] {
			t.Errorf("%q begins before its quote", words)
		}
	}
}
