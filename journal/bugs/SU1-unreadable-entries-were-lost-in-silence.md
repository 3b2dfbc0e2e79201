# SU1, SU2: entries that could not be read were lost in silence, and so were later ones

**Found by** somebody reading the fix for SY1.

**How it showed.** By reading SY1's fix, and then in a test. A manuscript's notes in a partition's log could not be folded. Reads, exports,
syncs and backups then gave its older file, with no sign but a line in a node's log (SU1). Edits that were saved afterwards were missing
from backups, and were dropped if the owner changed again before they had reached the file (SU2).

**Cause.** SU1: setting the notes aside began no recovery. SU2: one bad note made a takeover skip all the later ones of that manuscript.

**Fix.** The owner compares the file with the index at which the notes end. If the file is short, it begins a recovery before it serves
anything, and writes the gap into the cluster's setting (`server/gaps.go`). The manuscript answers no ask and no read from the store until an
adopted state fills the gap, or the recovery is ended. A later owner's first note starts the fold afresh.

**Tests.** `TestAManuscriptWithUnreadableEntriesAnswersNobodyUntilTheyAreBack` and `TestEditsAfterUnreadableEntriesWereGivenUpAreKept`, in
`internal/backup`.

**Cost.** That manuscript is out of service meanwhile. If no laptop has read its very last entry, only an operator or the recovery's
14 days end that. Each read straight from the store also reads the setting.

**Attacked.** By reading, a hostile writer cannot make notes unreadable: a push is read by the decoder that reads notes, merges are logged in short entries, and a
ledger's rows are bounded. A gap that begins a branch, a second recovery and a backup found [BD5, BD6](BD5-gaps-that-kept-a-sound-manuscript-out.md)
and [BD7](BD7-a-backup-left-out-a-manuscript-with-a-gap.md).
