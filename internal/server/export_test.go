package server

import "testing"

// BoundLogs lowers the bound on a partition's log, for a test that does not run in parallel.
func BoundLogs(t *testing.T, bytes int) {
	before := maxLogBytes
	maxLogBytes = bytes
	t.Cleanup(func() { maxLogBytes = before })
}
