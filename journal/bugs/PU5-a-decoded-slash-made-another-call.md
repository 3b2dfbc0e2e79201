# PU5: behind a proxy that decodes `%2F`, deleting one book erased another's versions

**How it showed.** nginx decodes paths if its `proxy_pass` has one. `stet delete manual/versions` then erased the versions of `manual`, and said that it had deleted the chapter.

**Cause.** Decoded, the two calls are the same bytes.

| option | why or why not |
| --- | --- |
| Put the name in the query | Every path would change, and every program with it. |
| Require the name in a header | Every program that calls the API by itself would stop. |
| Refuse names that end as a route does | Such books exist, and `x/../manual` is decoded and then cleaned into `manual`. |
| Route by a header | A caller could pass a proxy's rules on paths. |
| **Repeat the path in a header, and use it only to put the escapes back** | The clients now work behind such a proxy. If the two differ in more, the call is refused. |

A program that sends no `Stet-Path` works as before, with one exception. Its deletion, or its export of a version, gets 409 if the path is also that of another manuscript which exists, or did.
Nothing can tell those two apart. Any other decoded call lacks its body, or gets an answer of another shape.

**Cost.** Such a program's deletions within a manuscript ask one more owner. If it deletes `manual%2Fversions` behind that proxy when there has never been such a chapter, it still erases the versions: send the header.
At first that was also so for a chapter that had been deleted, which a repeated call would meet. For one that never existed the service has nothing to go by: the call is, byte for byte, the documented erasure.

**The first fix could cause the bug itself,** with no proxy. Go ignores all of a path's escapes if it has a raw space, and HTTP libraries escape those in an address but not in a header. A header with a plain slash
did the same. So did a raw `é` in the address, in earlier releases too. Each segment is now escaped anew, and the header can never take an escape away.

**Tests.** `TestAProxyThatDecodesPathsChangesNoCall`, `TestACarelessPathInTheHeaderChangesNoCall`, `TestDeletingAChapterAgainErasesNoVersions`, `web/test/gateways.test.ts`.

**The second fix** gives up the bare call. With no `Stet-Path`, and no `%2F` to show that the path came as it was sent, a `DELETE` of `a/versions`, `a/versions/1`, `a/anchors` or `a/recovery`
gets 409, whatever exists. The last three had the same fault. A program that sends these must add the header; `stet` and both clients always have.
The deletions of a thread, a remark, an image or a laptop stay as they were. They do nothing unless the path has an id that `a` holds, and refusing them would stop far more programs.
A parameter that names the book would have been a second way to say what the header says. `TestDeletingAChapterThatNeverExistedErasesNoVersions`.
