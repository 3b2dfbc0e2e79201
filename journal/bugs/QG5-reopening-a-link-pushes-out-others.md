# QG5: a guest who opened one link over 32 times lost their other links

**Found by** a tester of this release's fixes.

**How it showed.** After 36 visits to one link, another shared book said that the token gave no access to it.

**Cause.** The editor trades a link for one under the guest's name at each opening, and relied on getting the same token again.
GR10's fix made each answer different, so each visit stored one more, until the oldest were dropped.

**Fix.** A trade replaces all earlier trades of that link, which have its id. It goes by the service's answer, so a forged link removes nothing.

**Cost.** None.

**Test.** "a link that is opened again and again is stored once, and pushes out no other", in `web/test/guests.test.ts`.
