//go:build !unix

package load

func cpuSeconds() float64 { return 0 }
func fileLimit() int      { return 1 << 20 }
