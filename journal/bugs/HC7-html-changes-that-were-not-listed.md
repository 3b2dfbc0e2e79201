# HC7: an import of HTML changed some things without listing them

**Found by** a fresh reader who was hunting for bugs.

**How it showed.** Hidden text was shown, lists with `reversed` or `<li value>` got other numbers, and an `<input>`'s value was dropped. None was listed (D66).

**Cause.** The reader did not look at those attributes.

**Fix.** It lists them, as for Word's hidden text and numbers.

**Test.** `TestWhatHTMLHidesOrSaysInAttributesIsListed`, in internal/convert.

**Cost.** None.

**Not changed.** LibreOffice 7.4 cannot open an export that has a comment within a footnote. It looks for the comments among the relationships of the footnotes'
part, and opens the file if one is added there. We know of no program that writes that, and had no Word to try it with, so the files stay as they are.
