# AF2: an offer that had to wait failed the audit's probe

**Found by** an independent auditor of the fixes, on real processes.

This was a fault of the checker, and not of Stet.

**How it showed.** In `audit-recovery`, seed 21104, a late offer that was made a second time got AskAgain, and not NotAdopted. The text was right.

**Cause.** That merge began 2 s after the first one's edits, when a cut is due. If a cut overtakes a merge, the laptop is told to offer again,
and the probe did not. The refusal's words were not recorded, so this is from the store's log and from reading `finishMerge`.

**Fix.** The probe offers again, for that one reason only (`offer`, in `internal/lab/audit/offers.go`). An adoption, which has the same code, still fails it.
