// Package manuscriptlog defines a manuscript's log, and what it amounts to. It does no I/O.
//
// Each manuscript has one log of [Entry] values. Everybody folds it into the same [Ledger], which says who holds which
// cut and how much of each laptop's stream is logged. Laptops also fold it into a text; the two together are a [State].
// A [Segment] is consecutive entries as bytes, and a [StoredLog] is what is stored: a snapshot, and the segments since.
//
// Start with the kinds of entry in entry.go, and then read [Member], which explains grants and confirmations, and
// [Ledger.Apply]. position.go and recovery.go matter only once a store has gone back in time.
//
// Package owner writes the log and package replica reads it. docs/protocol.md describes the bytes.
package manuscriptlog
