# WB7: three things that a Word import changed without saying so

**Found by** a tester of the clients, on real processes, with XML written by hand after the standard.

**How it showed.** A numbered list made with a list style became bullets. A formula with a tracked change from 2 to 3 read "x=23".
A link that was spelled as a field lost its `#fragment`.

**Cause.** The reader did not follow `numStyleLink`, took a formula's text without regard to its changes, and ignored the field's switch `\l`.

**Fix.** A list takes the definition of the style that it names. Changes in a formula become suggestions. `\l` gives the fragment.

**Test.** `TestWordsOtherSpellingsOfListsChangesAndLinksAreKept` fails in each of the three ways without the fix. No file made by Word itself was tried.
