package imagesync

import (
	"fmt"
	"testing"
)

func TestSteps(t *testing.T) {
	t.Parallel()
	const ask, refusal = `{"images":["a"]}`, "an image cannot be saved: no"
	a, none := []string{"a"}, []string{}
	sent, unsent := map[string]Held{"a": {}}, map[string]Held{"a": {Unsent: true}}
	lacks := &Answer{200, ask}
	no := func(status int) *Answer { return &Answer{status, `{"error":"no"}`} }
	put := func(status int) map[string]Answer { return map[string]Answer{"a": *no(status)} }
	for name, c := range map[string]struct {
		round Round
		want  Step
	}{
		"long unshown":          {Round{Now: 31 * day, Held: sent, Shown: none}, Step{Expired: a}},
		"lately unshown":        {Round{Now: 29 * day, Held: sent, Shown: none}, Step{}},
		"old and shown":         {Round{Now: 31 * day, Held: sent, Shown: a}, Step{Keep: a, Ask: ask}},
		"old and unsent":        {Round{Now: 31 * day, Held: unsent, Shown: none}, Step{Ask: ask}},
		"old, text unreadable":  {Round{Now: 31 * day, Held: sent}, Step{}},
		"reader":                {Round{Held: sent, Shown: a, OnlyReads: true}, Step{}},
		"commenter":             {Round{Held: sent, Shown: a, Asked: no(403)}, Step{}},
		"lost":                  {Round{Held: sent, Shown: a, Asked: lacks}, Step{Lost: a, Upload: a}},
		"uploaded":              {Round{Held: sent, Shown: a, Asked: lacks, Uploaded: put(204)}, Step{Sent: a}},
		"not held, so not sent": {Round{Shown: a, Asked: lacks, Uploaded: map[string]Answer{"a": {}}}, Step{}},
		"copied and uploaded":   {Round{Shown: a, Asked: lacks, Uploaded: put(204)}, Step{Sent: a}},
		"too many calls":        {Round{Held: unsent, Shown: none, Asked: no(429)}, Step{Again: true}},
		"no quota":              {Round{Held: unsent, Shown: a, Asked: lacks, Uploaded: put(429)}, Step{Again: true, Refusal: refusal}},
		"refused and taken out": {Round{Held: unsent, Shown: none, Asked: no(403)}, Step{GivenUp: a}},
		"refused and put back":  {Round{Held: unsent, Shown: none, Placed: true, Asked: no(403)}, Step{Again: true, Refusal: refusal}},
		"left and deleted":      {Round{Held: sent, Shown: a, Left: true, Asked: lacks, Uploaded: put(404)}, Step{Sent: a}},
		"the same, but unsent":  {Round{Held: unsent, Shown: a, Left: true, Asked: no(404)}, Step{Again: true, Absent: "no"}},
		"a proxy's 404":         {Round{Held: sent, Shown: a, Left: true, Asked: &Answer{404, "<html>"}}, Step{Again: true}},
		"a proxy's 200":         {Round{Held: unsent, Shown: a, Asked: &Answer{200, "<html>"}}, Step{Again: true}},
		"a proxy's JSON":        {Round{Held: unsent, Shown: a, Asked: &Answer{200, "{}"}}, Step{Again: true}},
	} {
		if got := c.round.Next(); fmt.Sprint(got) != fmt.Sprint(c.want) {
			t.Errorf("%s: got %+v, want %+v", name, got, c.want)
		}
	}
}
