# A publisher's own sign-in, permissions and webhooks

**The problem.** A developer who tried Stet had to mint our tokens with every grant spelled out, could not take access
away from their own backend, and had to poll to learn of changes. Built in 00f6e2b and 0667e90. The designs that lost
were rejected by reasoning, and not built.

## Tokens from a provider

**Exchange, or verify directly?** Swapping the provider's token for one of ours keeps the relay unchanged. But the grants
must then be listed in advance, and a revocation waits for our token to expire. So servers verify the provider's own.

**The library's key cache was no use.** `go-oidc` does discovery and checks the claims. Its `RemoteKeySet` fetches
whenever a signature fails, so any stranger can make a server call the provider. It also blocks, on a goroutine that reads
many laptops. We keep the keys ourselves, and an unknown one gets "try again" while they are fetched, at most every 2 s.

**A wrong guess.** At first an unknown key was *invalid* if the keys were under 5 s old. The first run in a browser
rotated the keys just after the server started, and a genuine token was called forged. Now it is invalid only if it was
issued well before the last fetch.

**That run found an older bug.** The refused token was never renewed. The client asked for a timeout of minus the Unix time
in milliseconds. Node takes that as 0, so the package's test passed. A browser wraps it to 32 bits: on half of all days, to
a wait of up to 25 days.

## The access hook

One rule: no answer is used once the TTL has passed since it was asked for. Serving stale answers while the backend is
down would keep people typing together, but then nobody could say when a revocation bites. Laptops lose nothing by
waiting. Answers are renewed from half-time on, so an outage of 15 to 30 s goes unnoticed at the default of 2 minutes. By
arithmetic, 30,000 laptops with one book each ask 400 times a second.

The relay holds a channel's first two messages until the answer comes. After that a keystroke passes one more map lookup.

What a review as an attacker changed:

| attack | answer |
| --- | --- |
| choose the subject `ops` or `guest of ann` at the provider | its subjects get the prefix `oidc:` |
| be admin of a manuscript that is called `*` | answers are kept apart from grants, and match by name alone |
| share a link with oneself, and keep it after losing access | a link names its sharer, and the hook is asked about them |
| page through the list to learn others' names | the backend says what to list; no name is tried on it |
| swap tokens on an open connection | answers about another subject are dropped |
| open thousands of names, to starve others' renewals | a subject has 8 of a server's 64 connections, and its usual limits come first |
| `alg` none or HS256, a key or `jku` in the header, another audience or issuer | refused; `internal/provider` has 14 such tokens |
| make a server call an inner address | only flags name addresses; no redirects for hooks, and only HTTPS for a provider elsewhere |

Left as it is: a provider that lets people choose their own `name` lets them be "Chief Editor". A comment's tooltip shows
the subject.

## Webhooks that outlive their node

| design | why not |
| --- | --- |
| an event written with each commit | costs every keystroke, and a queue grows while the receiver is down |
| hold back the partition's trim until all is delivered | a receiver that is down would lengthen takeovers, and keep deleted text |
| another process that follows the partitions' logs | reads every edit again, and races with the trims |
| **a set of names, saved just before each trim** | chosen |

The partition's log already says what changed in the last round or two. So the owner writes the names that are still
undelivered once a round, and a new owner reads the log and then that. The set is no larger than the number of manuscripts,
so it never has to give up. The price is repeated events after a takeover.

`TestAReceiverHearsOfEveryChangeThoughTheOwnersAreKilled` edits 30 manuscripts while the receiver is down. It kills one
store node or all three, at once or six rounds later. It fails if the outbox is not saved, and if a new owner does
not read the log.

## Both hooks at the peak

In a minute at 80,000 edits/s, with `--access-ttl 40s`, the backend got 93,000 questions and 69,840 webhooks for 10,001 manuscripts,
none forged or refused. Nothing was lost. Against the run just before, without hooks, p50 / p99 went from 24 / 70 to 26 / 80 ms, and
the cores from 11.1 to 12.0. Both runs were invalid, and a store node was losing over half a core to its host, so the gate is not
shown either way ([h3-new and i1](half-the-wait.md#every-run)). [Later, valid runs](scaling.md#both-hooks) were within it.

## Names and comments (c18659d)

Anybody who could write could show as "Chief Editor". For cursors the fix is plain: the relay passes on the token's name.
Comments are lines of text that the service never reads, and they are written offline. Having the owner stamp them would
mean parsing text there, and a later edit could still change the line. So laptops sign them with a certified key, and
readers check. The commenter's role costs the owner one look at each edit's kind.

The test of this failed now and then, with only the first comment showing. We suspected a stall after a cut, and
ran the first half 52 times without a failure. The failing line was the *second* check, after an offline reload: others'
edits reach the disk up to 10 s after the screen. The test now makes an edit of its own first, which writes them.
