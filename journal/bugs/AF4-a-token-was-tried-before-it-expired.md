# AF4: the audit tried its expired token before it had expired

**Found by** an independent auditor of the fixes, on real processes.

This was a fault of the checker, and not of Stet.

**How it showed.** `audit`, seed 22101, reported that an expired token could read, write and export. That token lasts 1 s, and was under 0.4 s old.

**Cause.** The probe before it, "expires while connected", is what lets the time pass. It ended at once with Moved, since the new cluster was handing a partition over.

**Fix.** That probe connects again after Moved, with a new token, and must still end with Expired (`access`, in `internal/lab/audit`).
