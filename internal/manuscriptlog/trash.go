package manuscriptlog

// A manuscript in the trash is whole, and keeps its pins and its cuts, but no laptop may read or write it. So to each laptop the
// time there is time offline. Only the owner logs a Trash entry, which needs no text:
//
//	         Trash, with a time              Trash, with Doomed           Erase
//	in use  ────────────────────▶  trashed  ───────────────────▶  doomed  ─────▶  deleted
//	        ◀────────────────────
//	           Trash, with 0
//
// Its comments are another manuscript, with another owner, and no commit spans the two. Nothing leaves the state doomed but an
// Erase, so the comments can be erased first, and the manuscript never comes back without them.

// Doomed is the TrashedUntil of a manuscript whose erasure has begun.
const Doomed = 1

// InTrash reports whether the manuscript is in the trash.
func (l *Ledger) InTrash() bool { return l.TrashedUntil != 0 }

// InUse reports whether the manuscript exists, and is not in the trash.
func (l *Ledger) InUse() bool { return l.Exists() && !l.InTrash() }

// Reprieve is how many more seconds a manuscript stays in the trash, if the store may have lost the entry that took it out.
const Reprieve = 14 * 24 * 60 * 60

// KeptUntil returns the earliest time at which a manuscript in the trash may be erased, given the id and the time of the
// cluster's last restore or loss.
func (l *Ledger) KeptUntil(restore uint32, began uint64) uint64 {
	if restore == 0 || l.HasBranch(restore) && l.lastChange().Branch == l.Branch {
		return l.TrashedUntil
	}
	return max(l.TrashedUntil, began+Reprieve)
}

// Postpones reports whether the log's next entry only puts the erasure off.
func (l *Ledger) Postpones(e *Entry) bool {
	return e.Kind == Trash && Doomed < l.TrashedUntil && l.TrashedUntil < e.Number
}
