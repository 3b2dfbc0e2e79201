// Package flaw lets a test switch off one rule, to show that the rule is needed and that the test would notice its
// loss.
package flaw

import "sync/atomic"

// A Flaw is one rule switched off.
type Flaw string

const (
	None           Flaw = ""
	NoRoots        Flaw = "drops tombstones that marks still need"
	WrongSiblings  Flaw = "renumbers siblings that a late insert must still be ranked against"
	LateArrivals   Flaw = "dates a late edit's characters by their arrival, not by the cut they were typed under"
	ForgetRemovals Flaw = "forgets an unmark while an older mark can still arrive"
	ForgetAPin     Flaw = "honours every pin but the second oldest"
)

// Flaws of the protocol and the server, for the simulator.
const (
	EarlyConfirm Flaw = "lets a confirmation overtake older edits"
	EarlyTrim    Flaw = "truncates a file before its snapshot is saved"
)

// All lists the engine's flaws.
var All = []Flaw{NoRoots, WrongSiblings, LateArrivals, ForgetRemovals, ForgetAPin}

var active atomic.Value

// Inject puts the flaw into the whole process until undo is called, so a test that uses it must not
// run in parallel with others.
func Inject(f Flaw) (undo func()) {
	active.Store(f)
	return func() { active.Store(None) }
}

// Active returns the flaw now injected.
func Active() Flaw {
	f, _ := active.Load().(Flaw)
	return f
}
