# SY4: each late laptop added its own version of a paragraph

**Found by** 1.0's developers, whose notes admitted it. The outside reviewer of 1.0's sync and recovery showed it with a test.

**How it showed.** Four laptops gave five versions of one paragraph, deleted words among them.

**Cause.** Nothing recorded how much of the lost log had been brought back.

**Fix.** See SY3. A merged state becomes a base, so an earlier one adds nothing, and a later one only what followed.

**Tests.** `TestLaptopsWithoutABaseDoNotEachAddTheirOwnVersion`.

**Cost.** As for SY3.

**Attacked.** With states in either order around an adoption, which found BR1.
