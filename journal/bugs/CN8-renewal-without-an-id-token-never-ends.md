# CN8: the editor renewed for ever with a provider that sent no new ID token

**Found by** the tester of connectors.

**How it showed.** Saving stopped, and there was no button to sign in.

**Cause.** The library keeps the old ID token, which was taken for a new one.

**Fix.** A renewal that brings the same token asks the writer to sign in.

**Cost.** None.

**Test.** "a renewal brings no new token…" in `web/test/sign-in.test.ts`.
