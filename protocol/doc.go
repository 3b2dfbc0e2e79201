// Package protocol is both ends of Stet's sync, as state machines that do no I/O and have no clock.
//
// Each manuscript has one log of [Entry] values. Everybody folds it into the same [Ledger], which says who holds
// which cut and how much of each laptop's stream is logged, and laptops also fold it into a text.
//
//	Laptop   one manuscript on one laptop: its text, outbox, grants and salvage
//	Replica  a whole laptop: many Laptops over one connection that comes and goes
//	Owner    the other end: checks and orders edits, and needs only the ledger to do so
//	Archive  what is stored: a snapshot at the last cut, and the log since
//	Service  an Owner and an Archive in memory, for scripts and tests
//
// Bytes go in, and bytes to store or send come out. docs/protocol.md describes them.
package protocol
