package unanswered

import (
	"strings"
	"testing"
	"time"
)

func TestOnlyAWriteToItsBookSupersedesACall(t *testing.T) {
	now := time.Unix(1000, 0)
	try := func(call string) Try {
		now = now.Add(time.Second)
		path, body, _ := strings.Cut(call, " ")
		return New(now, "POST", "manuscripts/"+path, []byte(body), body)
	}
	lost := try("a%2Fb/edits {}")
	for call, want := range map[string]bool{
		"a%2Fb/trash": true, `a%2Fb/versions/1/revert {"dry_run":false}`: true, `other/copy {"to":"a/b"}`: true,
		"other/trash": false, `a%2Fb/versions/1/revert {"dry_run":true}`: false, `a%2Fb/copy {"to":"other"}`: false, "a%2Fb/share {}": false,
	} {
		if try(call).Supersedes(lost) != want {
			t.Errorf("%s does: %v", call, !want)
		}
	}
	if lost.IsUnderWay = true; try("a%2Fb/trash").Supersedes(lost) {
		t.Error("one that is under way is superseded")
	}
}
