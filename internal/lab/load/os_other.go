//go:build !unix

package load

func used() (cpu, written float64) { return 0, 0 }
func fileLimit() int               { return 1 << 20 }
