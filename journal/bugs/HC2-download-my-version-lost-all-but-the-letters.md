# HC2: "Download my version" had only the letters, and too many of them

**Found by** a fresh reader who was hunting for bugs.

**How it showed.** The editor says to download a manuscript before discarding its unsent edits. That file had no formatting and no images, though an unsent
image has no other copy. It had struck words unmarked, and words that a verdict had hidden. Unsent comments could not be downloaded at all.

**Cause.** It was the Delta's text.

**Fix.** It is HTML of what the editor would show, with the images that the laptop has, and can be imported. Comments that are not syncing have
their own banner and download, also while the text is not syncing.

**Test.** "“Download my version” has what the editor shows…", in web/test/files.test.ts.

**Cost.** It waits up to 5 s for images that are not on the laptop. What the editor's schema cannot show is only in `copies()`.

**Attacked.** A text with a footnote, a table, code, nested lists, tasks, alignment and double spaces came back from the download unchanged. The test fails without the fix.
