// Package slow sets apart the tests that take long, or take gigabytes. "make test" runs them, and a plain "go test" does not.
package slow

import (
	"os"
	"testing"
)

// Test skips the calling test, unless STET_SLOW is set. The test's own function must call it, since that is how
// "make test" knows it for a slow one.
func Test(t *testing.T) {
	t.Helper()
	if os.Getenv("STET_SLOW") == "" {
		t.Skip("slow: set STET_SLOW=1, or run make test")
	}
}
