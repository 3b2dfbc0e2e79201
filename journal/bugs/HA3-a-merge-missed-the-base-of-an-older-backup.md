# HA3: a merge missed the base of an older backup

**Found by** a fresh reader who was hunting for bugs.

**How it showed.** A backup that was days older than the newest was restored. A laptop that could not be adopted fell back as if there were no base:
each paragraph that it had changed was there twice, its deletions were not made, and a co-editor's deletion was undone.

**Cause.** Only the newest backup's pin keeps its terms. A base counted only if the laptop's ledger still knew the term at which it ends.

**Fix.** Where that is forgotten, a base also counts if the members' rows show that the state has all of its edits (`Ledger.Contains`; see
[HA1](HA1-an-adoption-dropped-what-old-disks-had-saved.md)). If a row may be forgotten too, which takes 128 laptops and imports, there is still no base: a wrong one would delete text.
[HD1](HD1-an-old-book-had-no-base.md) narrows that.

**Test.** `TestALateLaptopFindsTheBaseOfAMuchOlderBackup`, in client.
