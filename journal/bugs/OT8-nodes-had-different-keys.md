# OT8: nodes encrypted to different keys

**Found by** the tester of the operator's tools.

**How it showed.** Status passed, and the operator's key restored nothing.

**Cause.** Each node wrote where its own flags said.

**Fix.** The store records the place and the keys. A node with other flags follows those, and fails the status, while it hears any node that has them. Then a new generation begins. See [one writer](../one-writer.md).

**Cost.** Each change uploads everything again, even to a copy of the archive, and edits are not archived meanwhile. Nodes must spell the place alike.

**Test.** `TestThePlaceChangesOnlyOnceNoNodeHasTheOldOne`, `TestTheOldKeyRestoresEverythingUntilTheNewOneDoes`.
