package knownbug

import "testing"

func TestOnlyTheExpectedFailureCounts(t *testing.T) {
	for _, c := range []struct {
		symptom, out string
		failed, fine bool
	}{
		{"a word is lost", "=== RUN   TestX\n    x_test.go:9: a word is lost\n--- FAIL: TestX", true, true},
		{"a word is lost", "=== RUN   TestX\n--- PASS: TestX", false, true},
		{"a word is lost", "=== RUN   TestX\n    x_test.go:3: the port is in use\n--- FAIL: TestX", true, false},
		{"a word is lost", "=== RUN   TestX\npanic: test timed out after 8m0s", true, false},
		{"a word is lost", "testing: warning: no tests to run\nPASS", false, false},
		{"", "=== RUN   TestX\n--- FAIL: TestX", true, false},
	} {
		if err := judge("TestX", c.symptom, []byte(c.out), c.failed); (err == nil) != c.fine {
			t.Errorf("%+v: %v", c, err)
		}
	}
}
