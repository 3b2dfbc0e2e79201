# BJ2: the API loaded a heavy book whatever the server's memory

**Found by** somebody attacking the fix for KN14.

**How it showed.** By reading. Since [KN14](KN14-absent-laptops-fill-a-book.md) a book can take gigabytes. A cut that did not fit waited, but any reader's export loaded
the same book, on any server, and two at once.

**Fix.** A request that may load a text first reserves memory for it and its comments. The ledger alone clears a light book. Heavy
ones take turns, and one of which a single copy exceeds `--cut-memory-mib` is refused with 409. Its versions can still be listed, exported
and restored with `--discard`. Loads do not share their turns with cuts, since an import may wait for a cut.

**Cost.** Such a request takes one or two more calls to the owner, and reads a heavy book twice.

**What is left.** States that are offered in a recovery were left out; see RS4. On a node that is also a store, the heaviest load and the heaviest cut could come together; see JB4.

**Tests.** `TestATextThatDoesNotFitInMemoryIsNotLoadedForTheAPI` and `TestAHeavyTextThatFitsInMemoryIsExported` in `internal/api`.

**Attacked.** The first test fails without the fix. The second guards the honest reader and passes either way, so
`TestHeavyLoadsTakeTurns` now tests the turns. Heavy comments found [BX3](BX3-heavy-comments-stopped-every-export.md).
