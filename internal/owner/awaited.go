package owner

// IsAwaited reports whether some laptop waits for anything but a commit. If not, the host need call neither Resume nor
// AdmitReturns until the next message or commit.
func (o *Owner) IsAwaited() bool {
	return len(o.slowed)+len(o.leaving)+len(o.returns.held)+len(o.returns.inTurn)+len(o.offers) > 0 || o.Merged != nil || o.needsCut || o.NeedsArchive()
}
