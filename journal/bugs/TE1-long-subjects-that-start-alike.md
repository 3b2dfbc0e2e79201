# TE1: retiring one subject retired others that started alike

**Found by** a developer, from a lead of a tester of the operator's tools.

**How it showed.** Two subjects of over 88 bytes differed only at their ends. `stet retire --subject` for one took the other's pins too, so
that person's offline edits would have taken the fallback. The two also shared one limit of laptops.

**Cause.** A ledger knows a laptop's subject only from its name, in which a long subject was cut to 85 bytes.

**Fix.** A subject that is cut ends in 64 bits of a hash of all of it.

**Test.** `TestRetiringASubjectLeavesOneThatStartsAlike`, in internal/api.

**Cost.** A name that 1.0 has cut does not say whose it is, so `--subject` with the whole subject leaves it alone until its laptop returns and is named
again. The subject as `stet stat` shows it still matches.

**Attacked.** Five laptops of 1.0, with subjects of 88 bytes and more, returned with offline edits after an upgrade and again after a restore. None fell back, each long subject got a name of its own,
and retiring one left the others. The cost is as stated.
