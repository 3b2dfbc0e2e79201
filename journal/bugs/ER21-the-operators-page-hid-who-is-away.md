# ER21: the operator's page hid who was away

**Found by** the tester of the editor.

**How it showed.** All ten rows under "laptops that are away" were one connected writer's closed books. Two who were really away were nowhere.

**Cause.** It listed only the ten costliest manuscripts, and did not say so. A pin was dated by its own manuscript alone.

**Fix.** It also lists who holds pins, by the last time that each was seen in any manuscript, and says what it leaves out. A ledger does not know who
is connected, so the page does not claim to.

**Cost.** None: the ledgers were read already.

**Test.** `TestOneWhoWorksElsewhereIsListedAfterThoseWhoAreAway`, and `operator.test.ts` in Chromium.
