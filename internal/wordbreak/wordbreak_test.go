package wordbreak

import (
	"slices"
	"testing"
	"unicode"
)

func TestTheShortCutsMissNoScript(t *testing.T) {
	for r := range rune(unicode.MaxRune) {
		if isIdeograph(r) != unicode.In(r, ideographs...) || IsUnspaced(r) != (isIdeograph(r) || unicode.In(r, unspacedAlphabets...)) {
			t.Fatalf("%U is missed", r)
		}
	}
}

func TestAChangeBearsOnItsWordAndNotOnItsClause(t *testing.T) {
	for marked, want := range map[string]string{
		"an unbelie|vable tale": "unbelievable",
		"he said: |":            "",
		"किता|बें पढ़ो":         "किताबें",
		"他在雨中等了很久|也没有看见那条小船":    "等了很久也没有看",
		"เขารอเรือ|กลางสายฝน":   "เรือกลาง",
	} {
		text := []rune(marked)
		at := slices.Index(text, '|')
		text = slices.Delete(text, at, at+1)
		if from, to := Widen(text, at, at); string(text[from:to]) != want {
			t.Errorf("%s bears on %q", marked, string(text[from:to]))
		}
	}
}
