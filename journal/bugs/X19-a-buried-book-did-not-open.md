# X19: a book that was buried in comments did not open with no `markLimit`

**Found by** the reader who listed the promises.

**How it showed.** `open` failed with "too heavily marked to show".

**Cause.** Only Go took a limit by itself.

**Fix.** Where the exact reading is too large, the engine takes the usual limit, and sets `marksHidden`. Any book that opened before reads as it did.

**Cost.** None.

**Test.** "a book that is buried in comments…" in `web/test/jams.test.ts`.

**What is left.** A page that is open as the comments come fails, and must open the book again. Exports were not tried.
