# KN110: laptops with cold pins returned one by one

**Found by** `bench/away.sh`, on the hard book with 30 away.

**How it showed.** When 29 returned at once, the last was saved after 284 s.

**Cause.** Each co-editor had to load a returning laptop's pin before that laptop's edits could be logged, and could hold only one such pin at a time.

**Fix.** The owner logs the edits of all who have come as one batch, with a [graft](../grafts.md) that co-editors apply in their place.

**Cost.** Two laptops in one batch write only some mends for each other's edits.

**Test.** `TestLaptopsThatReturnTogetherAreSavedByOneGraftBeforeTheyRead`, `TestRandomReturnsOfManyLaptopsReadAsTheReplay`.
