# CN15: a link that runs a script was in the clients' readings

**Found by** a tester of the clients.

**How it showed.** A co-editor set `link` to a `javascript:` address, and `delta()` and `tree()` handed it to a site.

**Cause.** Only the ProseMirror binding and the converters checked links.

**Fix.** Both clients leave such links out of what they hand over: text, tree, marks, changes and the copies from a fallback. They look at `link` and
every `href`, also in JSON. A patch that sets one reads as a removal. Refusing the edit would leave old ones readable, and hiding it in the engine
would change what old logs read as. The list of schemes that exports allow was not used, as it would hide honest links such as `zotero:`.

**Cost.** Each reading and patch has its marks looked over; this was not measured. The rule is in both languages, with shared cases. The digest of a
Delta from a client is of what it shows.

**Test.** `client/script_links_test.go` and `web/test/script-links.test.ts`.
