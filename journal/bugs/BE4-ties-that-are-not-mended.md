# BE4 (open): some ties at a paragraph's end are not mended

**How it shows.** As [KN10](KN10-typing-at-a-paragraphs-end.md) and ED20: words that are typed at a paragraph's end follow a co-editor's new
paragraph or footnote. Nothing is lost. It still happens if the laptop that syncs later has an editor without `ParagraphEnds`, is a Go
laptop or one of 1.0, or gives up for a reason in [BE1](BE1-a-move-undid-a-co-editors-work.md).

**Not fixed.** Making the extension the default was rejected. It can lose a comment ([BE2](BE2-a-move-leaves-an-absent-editors-work-behind.md)), which an
integrator should choose knowingly, and the audit rightly fails a tab that logs a letter more often than it was typed. Ordering a break after
words in the text itself would make 1.0's laptops read the same edits differently.

**Test.** "typing at a paragraph's end stays there in an editor without ParagraphEnds" in `web/test/paragraph-ends.test.ts`, marked as expected to fail.
