package player

import "testing"

// The text is "¶AaBbCc¶DdEeFf¶GgHhIi¶JjKkLl". Ben moves "Cc¶Dd" to its end.
func TestAPassageThatIsMovedOutOfADeletionKeepsItsEnds(t *testing.T) {
	for _, verb := range []string{"move", "cutpaste"} {
		for deleted, want := range map[[2]int]string{{3, 9}: "\nAaFf\nGgHhIi\nJjKkLlCc\nDd", {5, 5}: "\nAaBbEeFf\nGgHhIi\nJjKkLlCc\nDd"} {
			both := newTable(0, firstText)
			both.part()
			both.ann.perform(gesture{verb: "delete", at: deleted[0], n: deleted[1]})
			both.ben.perform(gesture{verb: verb, at: 5, n: 5, to: 28})
			if both.merge(); both.ann.Doc().Text() != want {
				t.Errorf("%s out of %v: got %q, want %q", verb, deleted, both.ann.Doc().Text(), want)
			}
		}
	}
}
