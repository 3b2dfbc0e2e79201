# OT10: a restored store dropped the encryption

**Found by** the tester of the operator's tools.

**How it showed.** Without `--archive-encrypt-to`, it wrote every book in plain into the encrypted archive.

**Cause.** Only manifests of the same generation were checked for a lock.

**Fix.** No generation without a key may follow an encrypted one.

**Cost.** None.

**Test.** `TestTheOldKeyRestoresEverythingUntilTheNewOneDoes`.
