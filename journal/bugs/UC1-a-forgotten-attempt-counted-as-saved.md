# UC1: an import that saved nothing counted as saved once it was forgotten

**Found by** a tester of the fixes to versions, on real processes. [TV2](TV2-a-repeat-gave-a-version-that-was-no-base.md)'s fix caused it.

**How it showed.** A server was killed before an import had sent an edit. After 135 other imports and a cut, the file was edited further and imported.
It got 200 without its earlier changes and images.

**Cause.** An attempt whose row the ledger has forgotten may have been saved. `noteSavedBodies` wrote that doubt down as a fact.

**Fix.** It notes only what a row shows. In doubt, a changed file gets 412 with a base that makes all its changes, as a repeat does.
Guessing "not saved" could bring back words that a co-editor has deleted.

**Test.** `TestAForgottenAttemptDoesNotCountAsSavedForAFileThatIsEditedFurther`, in internal/api.

**Cost.** That refusal, for any changed file with that stamp while the attempt's body is kept, even if the attempt was saved.

In such a book, the version that a repeat answered with was at first refused as a base again. But a repeat succeeds only if the text has all of the body's changes, so it now notes
that the body has been reached. `TestARepeatGivesABaseThoughItsAttemptIsForgotten` shows it. That costs a repeat one more read of the versions.

**Attacked.** On real processes the case now gets 412, and the base that it names brings all the changes and images. The file can then be edited further.
A colleague's file of the same version is refused too, as the cost says, and its base works. If the broken import had been repeated, or none broke off, files got through. Nothing was found.

The later fix was attacked too, with servers killed once an import was saved. The repeat's version was a base each time (before, never), and words that a co-editor had deleted stayed deleted. Nothing was found.
