# CN9: signing out left shared links in the browser

**Found by** the tester of the connectors.

**How it showed.** Ann copied a link that may write, and signed out. The next user found it in `localStorage`, and edited her book.

**Cause.** The Share dialog keeps each link, since withdrawing needs it. Signing out removed only the provider's token.

**Fix.** `forgetTokens` removes every token of that person and of their guests, and the links that either has copied. Manuscripts and unsent edits stay.

**Cost.** After signing out, the dialog no longer lists those links. Withdrawing one then takes the link itself, or an operator.

**Test.** "she signs out" in `web/test/sign-in.test.ts`.
