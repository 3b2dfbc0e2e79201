# PU7: once a gateway's session ended, the editor was "Offline" for good

**Cause.** A refused WebSocket says nothing of why. And the service worker answers each navigation from its cache, so no reload reached the gateway's sign-in.

**Fix.** While it is not connected, the editor asks the API every five seconds. If somebody else answers with a redirect, a page or a refusal, it offers *Sign in*. That opens a page which the service worker does not keep.
The first tab stays as it is, and connects by itself.

| option | why not |
| --- | --- |
| Try the network first for each navigation | Every start on a bad link would wait for it. |
| Let the next reload pass | It would mix a new release's page with the cached files of the old. A gateway may also drop the `#` part of the address. |

**Test.** `web/test/gateways.test.ts`.
