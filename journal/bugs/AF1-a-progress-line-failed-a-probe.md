# AF1: a line of progress failed the audit's probe of a restore

**Found by** an independent auditor of the fixes, on real processes.

This was a fault of the checker, and not of Stet.

**How it showed.** `audit-recovery`, seed 20101, and `audit-restore`, seed 20103, on a very busy machine. `stet restore` printed "restoring (1s)", and succeeded.

**Cause.** The probe wanted a count of manuscripts in each line of progress. There is none until the first has been read.

**Fix.** A line may lack the count (`restoreProgress`, in `internal/lab/audit/operate.go`). The warning and the result are required as before.
