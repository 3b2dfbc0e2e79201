# EG27. A replacement of a replacement lands inside the old word

**Found by** the law that words stay whole, with three writers: 3 of 2,000 histories.

**How it shows.** Ann replaces "dog" by "cat". Ben replaces that by "hen" while she undoes. The text reads "dhenog". Nothing is lost.

**Cause.** Each correction is stored inside what it replaces, so his is inside "dog" too.

**What was weighed.** After the hidden rest, his word would be outside a link or comment that ends with "cat". A mend cannot tell his word from a letter that he has added to "dog" itself.

**Fix.** The undo records that difference, in an unseen mark with one value on the old word and another on the correction. What is typed in the correction takes the second, as it would take bold.
The undo itself, or the later laptop, moves that after the old word (`text/mend_old_words.go`).

**Cost.** Two marks for each undone replacement of a word, and a pass over the runs for each such undo.

**Test.** `TestASecondReplacementStaysOutOfTheOldWord`. None of the 2,000 histories breaks the law now.
