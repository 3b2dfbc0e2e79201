// Package knob is for one experiment only.
package knob

import (
	"os"
	"time"
)

// D reads a duration from the environment.
func D(name string, d time.Duration) time.Duration {
	if v, err := time.ParseDuration(os.Getenv("K_" + name)); err == nil {
		return v
	}
	return d
}
