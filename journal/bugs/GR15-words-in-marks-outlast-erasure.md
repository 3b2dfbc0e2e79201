# GR15: a deleted inline note and an image's description outlasted `--erase-within` (in part open)

**Found by** the tester of access and erasure.

**How it showed.** With a laptop away, both were still in the store and the archive, and were sent to a new reader.

**Cause.** They are values of `atom.*` marks. A cut erased a hidden character's letter, since every Keep brings that along, but not its marks.

**Fix.** A Keep carries the strings in `atom.*` and `block.*`, and a cut erases them. [The decision](../erasing-wording.md) has the options and the cost.

**What is left.** Nothing of this is erased while a pin is held from an earlier release, or from before the last change to any node's attributes. Typing in an inline note is such a change. [X21](X21-a-deleted-links-address-stays.md) has the other marks.
The audit reads the new Keeps, but its replay erases no wording.

**Tests.** `TestADeletedImagesDescriptionIsErasedAndComesBackWithIt` in `client`, and `wording_test.go` in `text` and `manuscriptlog`.
`TestADeletedImagesDescriptionIsErasedThoughAnotherImageHasChanged` is expected to fail.
