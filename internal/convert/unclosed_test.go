package convert

import (
	"fmt"
	"strings"
	"testing"
)

func TestTagsThatWouldBeCopiedIntoEveryParagraphAreRefused(t *testing.T) {
	for tag, want := range map[string]error{
		`<b id=%d>`:                           errUnclosed,
		`<FONT id=%d><!--</font>-->`:          errUnclosed,
		`<b id=%d x="></b>">`:                 errUnclosed,
		`<b id=%d x=a=" y='></b>'>`:           errUnclosed,
		`<style><!--</style><i id=%d>`:        errUnclosed,
		"<strike id=%d></stri\u212ae>":        errUnclosed,
		`<b id=%d><span>a<br>b</span></b>`:    nil,
		`<b><p id=%d>a</p></b>`:               nil,
		`<a href="/%d"><div>a card</div></a>`: nil,
	} {
		var page strings.Builder
		for i := range 400 {
			fmt.Fprintf(&page, tag, i)
		}
		body := []byte("<p>" + page.String() + strings.Repeat("<p>x", 12_000))
		if _, err := HTML.Parse(body); err != want {
			t.Errorf("%s: got %v, want %v", tag, err, want)
		}
	}
}
