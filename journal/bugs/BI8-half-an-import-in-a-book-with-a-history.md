# BI8: a half-made import cannot always be finished once somebody else has edited (open)

**How it showed.** A server died during an import, and a co-editor typed. The repeat got 412 and changed nothing. The half stays
until somebody restores the version from before it, or imports with `--base '*'`.

**Cause.** The ledger says how many ticks were saved, and a replay on the bare text turns that into a place
([AU16](AU16-half-an-import.md)). The real edits can have other marks, as beside a link whose end was deleted. One such edit
anywhere makes the replay untrusted.

**Still open.** No fix was built. Taking the last change that the manuscript has for the place would bring back a change that a
co-editor took back, and noting every change's ticks would flush the other notes. What should work is to note, before each batch
is sent, which change it ends in. An owner may take a part of a batch, so that would still leave some refusals. Noting the ticks at a few
dozen places only narrows the stretch that is replayed, and would leave room to remember a fraction of the imports.

**Test.** `TestAHalfMadeImportIsFinishedInABookWithAHistory`, marked.

**Cost.** None.
