# EG27 (open). A replacement of a replacement lands inside the old word

**Found by** the law that words stay whole, with three writers: 3 of 2,000 histories.

**How it shows.** Ann replaces "dog" by "cat". Ben replaces that by "hen" while she undoes. The text reads "dhenog". Nothing is lost.

**Cause.** Each correction is stored inside what it replaces, so his is inside "dog" too.

**What was weighed.** After the hidden rest, his word would be outside a link or comment that ends with "cat". A mend cannot tell his word from a letter that he has added to "dog" itself.

**Test.** `TestASecondReplacementStaysOutOfTheOldWord` is expected to fail.
