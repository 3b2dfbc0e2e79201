package threads

import (
	"slices"
	"strings"
	"testing"
)

func after(text, who string, actions ...Action) string {
	for _, a := range actions {
		a.Thread = "t"
		text, _ = act(text, who, a)
	}
	return text
}

var (
	asking   = Action{Kind: Start, Thread: "t", Text: "Right?", Quote: "words"}
	replying = Action{Kind: Reply, Thread: "t", Remark: "r", Text: "No."}
)

func isResolved(text string) bool { return readBy("", text).Threads(nil)[0].Resolved }

func TestAReopenedThreadStaysOpenWhenAReplyIsDeleted(t *testing.T) {
	if isResolved(after("", "ann", asking, Action{Kind: Resolve}, replying, Action{Kind: Reopen}, Action{Kind: Delete, Remark: "r"})) {
		t.Error("it is resolved")
	}
}

func TestAResolvingDoesNotBuryAReplyThatItHadNotSeen(t *testing.T) {
	base := after("", "ann", asking)
	resolving, reply := after(base, "ann", Action{Kind: Resolve})[len(base):], after(base, "bo", replying)[len(base):]
	for _, merged := range []string{base + resolving + reply, base + reply + resolving} {
		if isResolved(merged) || !isResolved(after(merged, "ann", Action{Kind: Resolve, Remark: "again"})) {
			t.Errorf("it is resolved, or cannot be:\n%s", merged)
		}
	}
}

func TestOfTwoRewordingsTheLaterCounts(t *testing.T) {
	reword := func(text string) Action { return Action{Kind: Reword, Remark: "t", Text: text} }
	base := after("", "ann", asking)
	earlier, later := after(base, "ann", reword("200")), after(base, "ann", reword("250"), reword("300"))
	for _, merged := range []string{earlier + later, later + earlier} {
		if got := said(merged); !slices.Equal(got, []string{"ann: 300"}) {
			t.Errorf("it says %q", got)
		}
	}
	if got := said(later + strings.Replace(earlier, `"reworded":1`, `"reworded":9`, 1)); !slices.Equal(got, []string{"ann: 300", "(unverified) ann: 200"}) {
		t.Errorf("with a forged time it says %q", got)
	}
}
