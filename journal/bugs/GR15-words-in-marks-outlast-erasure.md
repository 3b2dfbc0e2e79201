# GR15: a deleted inline note and an image's description outlast `--erase-within` (open)

**Found by** the tester of access and erasure.

**How it shows.** With a laptop away, both are still in the store and the archive, and are sent to a new reader.

**Cause.** They are values of `atom.*` marks. A cut erases a hidden character's letter, since every Keep brings that along, but not its marks.

**Considered, and not built.**

- The laptop that hides a node could remove those marks too. But a co-editor who moved the node offline keeps it under an older cut, and nothing that
  they write outranks the removal. They would get an empty node, which is a loss.
- A Keep could carry the marks, and a cut erase them. That is the right rule. It changes the edit, the cut, the shelf and the replay together,
  and must spare text that a Keep from an earlier release may yet bring back.

**Test.** Its script is in `testdata/cases`.
