# TW6: a reader whom the access hook promoted could not write

**Found by** a tester of the clients and connectors, on real processes.

**How it showed.** Once the hook had answered `read` or `none`, a later `write` had no effect in the JavaScript client until that was restarted.

**Cause.** A refusal made the laptop a reader, and only a change in what its tokens say undid that. A hook's tokens say nothing.

**Fix.** The service ends a session when the hook changes its answer. So such a reader asks for a grant once in each later session
(`askToWriteAgain`, in web/internal/engine/access.go). Nothing can be typed until the grant comes.

**Test.** `web/test/promotion.test.ts`. On real processes, a reader that stayed one through four restarts of the server was never editable,
showed no error, and had each new text within 0.2 s.

**Cost.** Such a reader makes one refused request, and catches up once more, each time that it connects.

**Attacked.** On real processes a promotion takes effect within 2 s, also after one while offline or closed, after five reconnections, and after a leaving. A tester found two holes.
A manuscript without text never asks again, so a promoted reader cannot write a book's first comment (UD1). And a reader whose line drops just after its refusal misses a promotion that comes while it is away (UD3). Both are fixed.

**The rest of it.** A laptop that was refused altogether, by `none` or because it had unsent edits, had no session for the service to end.
It tried again every 30 s, so it could be that much later than `--access-ttl`. Now (`pauseAfterRefusal`, in internal/replica/laptop.go):

- If it has a channel, it keeps that during the pause and ignores all that comes on it. When the server ends the channel, it asks at once.
- With `none` it gets no channel. The refusal then says when to ask again: after half of the time for which the hook's answer holds.

So a refused laptop costs the hook about as much as an open manuscript does, and with the default of two minutes no more than before. It holds a channel, as a reader does.
The same file has the tests. On real processes with `--access-ttl 2s`, eighteen stories of promotions each took effect within 1.4 s.

**Attacked.** With `--access-ttl 6s`, 18 stories of JavaScript and Go laptops, with and without unsent edits, each took effect within 4 s, and no laptop kept asking.
With a server of 1.0 only `none` is late, by under 30 s. A JavaScript laptop of 1.0 sends its refused edits within 30 s, but one that has become a reader stays one.
The tests fail without the fix. But they allow 25 s where `--access-ttl` is 2 s, so they do not hold it to that. They passed twice with the earlier limit of 5 s.
