# WB7: three things that a Word import changed without saying so

**Found by** a tester of the clients, on real processes, with XML written by hand after the standard.

**How it showed.** A numbered list made with a list style became bullets. A formula with a tracked change from 2 to 3 read "x=23".
A link that was spelled as a field lost its `#fragment`.

**Cause.** The reader did not follow `numStyleLink`, took a formula's text without regard to its changes, and ignored the field's switch `\l`.

**Fix.** A list takes the definition of the style that it names. Changes in a formula become suggestions. `\l` gives the fragment.

**Test.** `TestWordsOtherSpellingsOfListsChangesAndLinksAreKept` fails in each of the three ways without the fix. No file made by Word itself was tried.

**Attacked.** A tester who had not written the fix imported 29 hand-written files on this build and the one before. Three odd ones read worse (XG4, fixed since): an address that has its fragment already gets it twice,
a `\l` between escaped quotes in a tooltip becomes a fragment, and the paragraphs of a text box in a formula run together. Lists that name one style now share its count, which was not compared with Word.
A formula of two million pieces within 200 tracked changes is now refused by the converter's limit on memory, as ordinary text of that kind was.
