//go:build !unix

package confine

import "time"

func processorTime() (used time.Duration, known bool) { return 0, false }
