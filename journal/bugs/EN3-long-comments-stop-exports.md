# EN3: very few long comments stopped exports, imports and versions

**Found by** the outside reviewer of 1.0's engine.

**How it showed.** Sixteen comments on a whole book stopped imports and versions, and 22 stopped exports. With 27 the editor could
not open it, and 3,000 could exhaust a Go laptop.

**Cause.** A Delta repeats each mark on each piece of text.

**Fix.** Where a Delta would cost too much, [a reading](../../internal/versions/reading.go) has each long comment on its first characters only, and as a
range beside it. Versions store the ranges, and a restore sets them. An import leaves them alone, and new text within one comes under it.
The editor shows fewer comments on each character until the text fits. A Go laptop takes the usual limit once a reading is too crowded.

A default `markLimit` of 64 was built and undone: programs that compare a Delta with the replay got a wrong answer where they had a right one.
Taking a thousand whole-book comments off one by one took a second each, so the service sends such marks without first showing them to itself.
Whole ranges in Word files were not attempted, since reading such a file back costs the square again.

**Cost.** An export of such a book shows long comments only where they start, and says so. A Delta has them whole up to 256 MiB. A comparison
does not report changes to their extent, and an import cannot remove one.

**Tests.** `internal/api/long_comments_test.go`; `TestAShortenedReadingLosesNoMark` in `internal/versions`; the last two in `text/display_test.go`;
"a book opens though a few comments with long names cover it" in `web/test/long-comments.test.ts`.
