// Package slow sets apart the tests that take long, or take gigabytes. "make test-slow" runs them.
package slow

import (
	"os"
	"testing"
)

// Test skips the calling test, unless STET_SLOW is set. The test's own function must call it, since that is how
// "make test-slow" finds the test.
func Test(t *testing.T) {
	t.Helper()
	if os.Getenv("STET_SLOW") == "" {
		t.Skip("slow: set STET_SLOW=1, or run make test-slow")
	}
}
