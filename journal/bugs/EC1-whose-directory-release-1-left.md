# EC1: a default directory of 1.0 could go to another service at the same host

**Found by** somebody whose role is not recorded. It is what the fix for [ED26](ED26-default-directory.md) left.

**How it showed.** Under Node, 1.0 was used with `https://host/one/` and no `database`. The first start of a later release was with
another service at that host, for the same subject. That service got the manuscripts, with any unsent edits.

**Cause.** 1.0 stored neither the address nor the token. 1.1 gave the directory to the first service that asked, and noted that in an empty file.

**Fix.** A manuscript that has synced holds a MAC that only its own cluster can verify. A worker reads those without starting an engine, and
`POST /v1/proofs` asks the service. Nothing else is sent until it has verified them all. The file then says so, and no later start asks.
Otherwise `open` fails with the two values that `database` could have, and the manuscripts stay as they are.

| the directory | online | offline |
| --- | --- | --- |
| all of it is from this service | opens | fails, unless 1.1 has opened it for this service; it then opens, and is held offline until verified |
| also has a manuscript with no MAC | fails, unless 1.1 has opened it for this service | the same |
| has a manuscript from another service | fails | fails, at once or when the service answers |
| has no MAC at all | fails | fails |

**Options that lost.**

- *Only a service at the host's root may claim it.* That was built first. It still leaked from `/one/` to `/`.
- *Always ask for `database`.* That stops every Node laptop that began on 1.0, also those that have run 1.1 since.
- *One verified MAC is enough.* 1.0 let two services fill one directory, and the first would get the second's text.
- *Send the manuscript's name,* from which the MAC's key is derived. A title can be a secret. So a proof has 16 bits of the name's CRC, and the service tries its own names that match.
- *Believe 1.1's file.* A laptop that 1.1 has only ever started offline, with the wrong service, has not leaked yet.
- *Always open offline, and hold the engine.* Nothing would be sent, but the writer would be shown another service's text, and might type in it. After that neither service could be given the directory.

**Wrong guess.** This page once said that no fix was possible, because a service that does not know a MAC may be the right one after a loss.
That only shows that a "no" must lead to a question. A "yes" is certain, and a backup carries the key through a restore.

**Limits.** The right service is also refused if it no longer has a manuscript's name. So it is if a manuscript was begun offline and the program
stopped just after its first sync, since what a laptop receives is written lazily.
In a directory that two services filled, nothing tells whose a leave record is, or, once 1.1 has opened it, a manuscript with no MAC.
They go to a service that verifies everything else.

**Tests.** `web/test/directory.test.ts`, with the real clients and data of 1.0 and 1.1; "a default directory that 1.0 filled…" in `web/test/storage.test.ts`.
