//go:build !unix

package confine

import "time"

func threadClock() func() (used time.Duration, known bool) {
	return func() (time.Duration, bool) { return 0, false }
}
