# TH1: a laptop that left a book in the trash kept its pin

**Found by** the developer of the trash.

**How it showed.** If the book came back, the pin stayed until it expired or was retired.

**Cause.** The laptop takes the refusal for a deletion, and sends no Leave. It does send its leave record, but a server passed that on only after a restore.

**Fix.** A server passes every leave record on. So this holds for laptops of 1.4 too.

**Cost.** One more call to the owner, and an empty commit, for each leaving.

**Test.** `TestALaptopThatLeftABookInTheTrashHoldsNoPin`.
