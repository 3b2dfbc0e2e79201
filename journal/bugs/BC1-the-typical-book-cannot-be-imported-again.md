# BC1: the full-size manuscript could be exported, but not imported again

**Found by** somebody attacking the fix for AC2.

**How it showed.** The book of `make story`, with its 250,000 bold, italic, link and comment marks, was exported as Markdown and as Word. Importing
either file unchanged gave 409, "it takes over 768 MiB of memory", on any machine. The test of a full-size book had only marks without attributes.

**Cause.** [AC2](AC2-small-import-kills-server.md)'s bound was too tight. A comparison held four trees, each with a map for every link and comment on every node: 920 MiB in all.

**Fix.** It holds two, or three for Word, in which a mark that goes on over several nodes has one map. It matches blocks only if there are containers.
A step may take 1.25 GiB, as far as the machine's share allows.

**A failed attempt.** With only that, the comparison passed its 25 s on a busy machine. It does the work of three other steps, so it now has 60 s.
HTML still passed the 953 MiB of a 2 GB server's child while it matched blocks, at about 920 MiB with its garbage. So such a book that also has a list or table
may still be refused as HTML on 2 GB. That case was not run.

**Cost.** A bomb can take two thirds more memory, and a comparison more than twice the time.

**Test.** `TestABookFullOfLinksAndCommentsIsEditedAsAFileOnASmallServer` (slow) in `internal/e2e`.

**Attacked.** Its test passed on a machine with nearly three times more load than cores, in all three formats.
