// Package recovery holds what a cluster knows of having gone back in time: whether a recovery is under way, why, and the key with
// which laptops prove what they have read. It is also the place to start reading. A recovery has four steps, and each is taken by the
// part that has what it needs.
//
// 1. Notice. Three signs lead to a new [Setting], by [Change] or [ReportLoss]:
//
//	a restore                                   backup/restore.go
//	disks that are empty, damaged or trusted    store/raftstore/loss.go
//	a file or a laptop that the log lacks       partition/loss.go and gaps.go; manuscript/maintain.go; owner/loss.go
//
// 2. Tell what was lost. That is only ever a comparison of ids:
//
//	of a store, by its epochs                   store/history.go; backup/held.go
//	of a manuscript, by its terms               manuscriptlog/position.go; partition/tenure.go
//
// 3. Get it back from laptops. Each owner reads the setting, and starts a branch in each log that it touches:
//
//	offering a state                            replica/offer.go; owner/recovery.go and offered.go
//	adopting it, which is exact                 owner/adopt.go, thanks to the pins of backup/pins.go
//	merging it by paragraphs, if too late       owner/merge.go; replica/fallback.go
//
// 4. End. The setting's time runs out, or an operator ends it for the cluster, or for one manuscript in that one's own log; see
// Ledger.BranchFor in package manuscriptlog. Until then nothing is cut or erased.
package recovery
