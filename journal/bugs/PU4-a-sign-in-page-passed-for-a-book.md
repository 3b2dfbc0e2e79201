# PU4: a gateway's sign-in page was returned as the book

**How it showed.** `exportFile` and `fetchFile` resolved with "Please sign in." Go's client did the same, and a proxy's 404 read as "no such manuscript".

**Cause.** Only the command checked who had answered. Nine other places made their own calls, and followed redirects.

**Fix.** Every call goes through `internal/apicall` or `web/src/api.ts`. Those follow no redirect, and replace an answer without the header `Stet-Api` by a refusal with the code `not_stet`.
Its status is 502, unless the proxy's was about the request alone: 401, 408, 413, 429 or one above 502. So a gateway that checks tokens still prompts a renewal, and nginx's limit on bodies still reads as one.

**Cost.** A browser cannot be stopped from following a redirect of an image's upload, which is sent by `XMLHttpRequest`. Its answer is checked all the same.

**Tests.** `TestAGatewaysAnswerIsNotTakenForTheServices`, `web/test/gateways.test.ts`.
