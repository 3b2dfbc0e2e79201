//go:build flaws

package flaw

import "sync/atomic"

var planted atomic.Pointer[Flaw]

// Planted reports whether a test has planted f.
func Planted(f Flaw) bool {
	p := planted.Load()
	return p != nil && *p == f
}

// Plant puts a flaw into the whole process until undo is called, so the test must not run in parallel with others.
func Plant(_ Test, f Flaw) (undo func()) {
	planted.Store(&f)
	return func() { planted.Store(nil) }
}
