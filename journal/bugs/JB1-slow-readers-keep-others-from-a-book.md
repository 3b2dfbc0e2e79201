# JB1: a commenter could keep everybody from a book, and a reader every other reader

**Found by** somebody whose role is not recorded.

**How it showed.** A commenter and its guests asked for a book of 3 MB on 90 connections, and took each answer very slowly. A writer's laptop
that had to catch up then waited for as long as they went on, and saved nothing.

**Cause.** An owner has room for 64 MiB of long answers, and twice that for laptops that may write, as a commenter's may. That is what one subject may hold.

**Fix.** A subject's first answer in a manuscript never waits for that room. The node's bound on all answers, which has the same rule, still holds.

**Test.** `TestAReaderACommenterAndAStrangerCannotHoldEverySyncConnection` in `internal/e2e`.

**Attacked.** By reading, for a backend with one subject. Its later answers wait for room as before, and go on as each ends. Nothing was found.
