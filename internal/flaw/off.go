//go:build !flaws

package flaw

// Planted reports whether a test has planted f. In this build none can, so the compiler removes the flawed code.
func Planted(Flaw) bool { return false }

// Plant skips the test: this build has no flaws.
func Plant(t Test, _ Flaw) (undo func()) {
	t.Skip("it plants a flaw, so it needs go test -tags flaws")
	return nil
}
