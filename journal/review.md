# A review for hostile laptops, lost edits and layout

> **Partly replaced.** Limits are now [for each subject](limits.md), and hostile edits cost [work in proportion to their bytes](work-in-proportion.md).

Somebody who had written none of the code read the relay, the owner, the API, the tokens and the client, and asked what
a laptop with any token, or none, could do to others. Each attack below was a test first, and failed before its fix.
They are in `hostile_test.go` in `protocol`, `internal/server` and `internal/api`, and assert only upper bounds.

## Fixed

| needs | attack | before | now |
| --- | --- | --- | --- |
| no token | WebSocket pings, which the library answered by itself into a queue with no limit | 272,721 answered in 2 s | paid for like any message |
| any token | many tiny messages: each set its own timer, and the earliest ended the pause | 30,583 in 2 s, where 15,201 are allowed | one timer |
| read | open one manuscript on every channel, and be sent each edit that many times | 99 of 99 opened | one channel for each manuscript |
| read | renew the token, which looks at every channel on the shared poller | 2 million looks for one message | paid for by the channel |
| read | flood co-editors with presence | all 2,000 passed on | the latest, each 20 ms and 1 ms more for each co-editor |
| read | ask again and again on a busy link | 10 MB queued by 20 asks | one window for each session; a file is read at 64 MiB/s at most |
| read | acknowledge parts that were never sent | the whole answer at once | ignored |
| read | ask, and never acknowledge | a copy of the manuscript held for ever, for each | 64 MiB for readers and as much again for writers; given up within a minute |
| read | a burst of tiny messages, handled under the partition's lock | 20,000 in one commit | 256 for each session |
| read | send while the manuscript loads | no limit, and empty messages counted as nothing | the same limit as afterwards |
| write | empty salvages, each checked against the whole ledger (6 ms with 5,000 members) | all in one commit | one for each session and commit |
| write | over 64 MiB of entries' heads in one segment | it packed, and could never be read again | left unpacked |
| write | grow a manuscript until loading it for a cut exhausts each owner's memory in turn | no limit | full at 64 MiB; then only deletions, and other edits wait on their laptops |
| write | start many imports | 40 of 40 bodies of 16 MiB accepted | 16 at a time |
| damage | a cut that fails | retried for ever in place of flushes, so the partition's log was never trimmed; and deleting needed the same work | it rests while flushes go on; an Erase never loads the text |

Without a test of their own: HTTP connections that are idle, or slow with a body, now time out. A panic in a cut's work
is an error. A cut that computes for over a minute no longer finds its time for writing already spent.

The limit on size needed a number that the ledger lacked. The snapshot's stored size would not do, since a run of one
letter compresses to nothing, and a number in the owner's memory is lost at each takeover. So the Seal carries the
text's uncompressed weight.

**A forged salvage took another laptop's unsent edits out of the text.** A writer logged a Salvage that claimed the
victim's replica id, and the victim believed that its edits had been brought back. The owner cannot tell a true claim
from a false one. So the ledger now keeps a running sum of each writer's edits, a claim carries it, and the victim checks
it against its own outbox (`TestAFalseClaimTakesNoEditAway`). A hash of the last item alone would not do, since one
keystroke can be guessed. Sums alone doubled words in the simulator (seed 44036), as a clone cannot check that of a twin
which has typed more; so a claim to a laptop's own outbox is signed with the writer's nonce. Without a proof the victim compares texts, and remakes what is missing.

**After a restore, the same claim kept saved edits out.** Only the outbox was checked. Now a laptop checks claims to its
own logged edits as well, against the sums in its copy of the log. One that fails puts every claim in doubt, and it
compares texts. A claim that ends before that copy begins cannot be checked, so it counts only for other writers' edits;
this brings back about 0.3% more of the deleted words. The owner also refuses a claim to its own term, which could have
lain in a backup and acted long after its author's token was revoked. `TestAFalseClaimKeepsNoSavedEditOut` tries 168
claims and histories: 160 left the text wrong at a060463, and none does now. My first version took an honest claim for a
false one, because it passed on a signature whose nonce the laptop had dropped (the story `stale-hello-after-parting`
showed it). A claimant now also gives the sum of what it read itself.

### Nested comments

The review found that 8,000 comments, each inside the last, took a server 4.4 s to cut. There were four causes.

- Encoding listed every mark in force wherever one changed, and a cut encodes four times. It now compares neighbouring
  formats, passing over the subtrees that they share. Loading went through all open marks likewise, and now keeps a heap.
- The snapshot was padded for that sum, which is the square: 1.5 MB for 8,000. It is now charged for up to 128 a mark.
- **From 46,341 comments on the sum passed 31 bits, and the snapshot could not be loaded.** The server noticed, and so never cut again.
- Written from the inside out, the same comments took ten times as long, since each is painted on every run that it covers.
  Now, once a stored log's marks have cost a few passes over the text, the rest are held back and painted in one (`text/held.go`).
  Marks commute, so the result is the same: `go test ./text -run ABatch -batches 20000` compares the bytes, and 20,000 random
  histories passed with every mark held.

`go test ./protocol -run - -bench CutComments -benchtime 1x -count 3`, in seconds, on a busy machine:

| comments | each inside the last: before | now | each around the last: before | now | sliding: before | now |
| --: | --: | --: | --: | --: | --: | --: |
| 2,000 | 0.34 to 0.42 | 0.05 to 0.06 | 4.2 to 4.3 | 0.03 | 2.9 to 3.4 | 0.02 |
| 4,000 | 1.2 to 1.3 | 0.13 to 0.17 | 17 to 22 | 0.05 to 0.08 | 11 to 14 | 0.06 to 0.09 |
| 8,000 | 5.0 to 5.1 | 0.37 to 0.46 | 41 to 48 | 0.15 to 0.19 | 34 to 39 | 0.19 to 0.20 |
| 64,000 | failed | 1.8 to 2.9 | not tried | 1.6 to 2.2 | not tried | 1.8 to 2.3 |

No digest changes, and every older snapshot loads. An ordinary document encodes and loads as fast as before.

### Exports and imports

A Delta repeats a mark on each piece that it covers. Exporting 2,000 nested comments allocated 566 MB, and that grows with
the square. I looked at each place where a server or the store holds a text. A cut, a shortcut for new laptops and a deep
check of a backup use `Archive.At` and snapshots, which never list a piece's marks. Stat, other lending, backups and the
store use only the ledger and bytes. That leaves the export and the import:

| attack | before | now |
| --- | --- | --- |
| export or import a manuscript with nested comments, or a long link over many lines or pieces | the product of the two | measured first by `Doc.Pieces`, in linear time; 409 |
| the same before its first cut, when the server caught up by the log, mark by mark | 9 s and 6.7 GB allocated for 3,000 | in a `Batch`, on laptops too: under 30 MB; 20,000 are caught up with and measured in 0.2 to 0.9 s, allocating 147 to 556 MB |
| import a body with such marks, or compare a long text that is under many | by reading, characters times marks | 413 or 409 |
| import many insertions under many comments, each of which takes an edit to remove | by reading, the product | 413 after a million edits, with none sent (`go test ./internal/api -run TooManyEdits -rewrite`) |
| make an import salvage, which reads whole texts | by reading, as the first | it never does; 503, and it can be repeated |
| Markdown that refers often to one long address, or a wide table with short rows | by reading, the product | 400 |
| HTML with 400 unclosed tags, which the parser copies into each paragraph | 492 MB allocated for 23 kB | 400 beyond 4 million copies, about 1 GB |
| read many large exports slowly | 16 held | two, of those over 64 MiB |

The limits are in `internal/api/bulk.go` and `docs/openapi.yaml`. A made-up book of 600,000 characters in 300,000 pieces, with
three comments on each, gives the same bytes as before in each format, and after an import. In seconds, on a busy
machine, before (one run) and now (two): Delta 0.54 and 0.52 to 0.57, HTML 0.71 and 0.82 to 0.86, Markdown 1.63 and 1.66 to
1.85, import 5.6 and 5.3 to 5.6. Markdown and HTML are refused too, though they show no comments: leaving those out would need a
second way to read.

### Closed tags that were refused

The scan that bounds the parser's copies must assume that a formatting tag around a block stays open, so it refused 3,000 paragraphs in 30 different
`<font>` tags (the audit's finding 31). Matching end tags in the scan would be unsound: `<p><b><p>x</p></b>` looks closed, and is copied. To be sure it
would have to be a second parser, so I did not build that. Instead a page that the scan doubts is parsed with its formatting tags renamed, so that none is
copied, and is accepted if each ended at its own end tag (`internal/convert/closed.go`). One stray tag in such a page still has it refused.

| page | time | allocated |
| --- | --: | --: |
| 16 MiB of those paragraphs: read | 1.8 s | 632 MB |
| 400 unclosed tags and 12,000 paragraphs: refused | 9 ms | 3 MB |
| the same with 16 MiB of paragraphs: refused, but now after a parse | 2.1 s | 1,072 MB |
| those paragraphs alone: read, as before | 4.5 s | 1,223 MB |

I thought that the two parses could not differ. Random pages showed two ways: a stray `</a>` in a formula, which is now refused, and a `<frameset>` after
empty tags, where more text is read than before. Apart from that, 3 million agree (`go test ./internal/convert -run Disguise -pages 3000000`).

## Not fixed

- **A writer who had read the lost edits can still keep them out**, and no check can stop that. Suppose that an honest
  laptop read further than Bob, and saw all his words deleted. It logs true proofs and no text, which is exactly what
  the liar logs. To doubt both would bring back every word that was deleted after a laptop stopped reading. Signing
  deletions would not help, since the liar may delete: it gains nothing that a deletion would not give it. Bob keeps a
  copy and is told (`TestAClaimWithItsProofIsNotSilent`). Nor can a laptop check a claim to other writers' edits that
  goes beyond what it read, so those are safe only if their author returns. Nor its own, if the ledger has forgotten
  their writer, 8 runs later, or if they are the copies of a salvage that a second restore has lost.
- **Any writer can log aliases**, which no reader sees and no API removes. A manuscript keeps at most 8 MiB of them, for 30 days. False ones
  can push out the honest ones, so that salvages compare texts, and can make each salvage and each cut take seconds.
- **Marks that all overlap are still quadratic on a laptop**, to write, to follow and to read as a Delta. The editor reads
  one when it opens a manuscript, as do `Manuscript.Delta`, `Watch` and salvage, so by arithmetic 20,000 nested comments
  take 19 GB there. A Go laptop took over 5 minutes to write and sync that many, and I did not wait for it. One that only
  syncs can still delete the text. `Doc.Pieces` would let a host refuse, but none does. [Servers do](#exports-and-imports).
- **A writer can still keep a server's core busy.** By reading: deleting one long stretch over and over costs its runs each
  time, in a cut too. And an import applies co-editors' marks one by one while its own edits are unsaved, as does an export
  with any that arrive just behind its answer. Their deadlines are looked at only between messages.
- **A conversion within the limits can take gigabytes**, and a server runs two at once. I did not measure the worst case.
- **Limits are for each connection.** Nothing limits the connections of a token or an address, or the rate of API
  requests. A reader with many connections can delay other readers' long catch-ups on its manuscript. One with a prefix
  grant can have 500 names a second held in memory for about a minute. Sixteen stalled transfers block one server's
  imports and exports for up to 5 minutes.
- **A writer can fill a manuscript's 5,000 members**, so that no new laptop can edit until some are retired and a cut is
  taken. With many such manuscripts it can slow their partition.
- **A replica id has 52 random bits.** With 2^52 hashes a writer could match a co-editor's, and take its stamps.
- **A connection syncs at most 4,096 manuscripts.** The rest are refused, and keep their edits.
- `/metrics` needs no token. It names no manuscript.

## Looked for and not found

- The panic in `Owner.log` needs an entry with an unknown member or an unpinned cut; `handlePush` refuses both first.
- A push that the owner accepts is written again from what was decoded, and no field is read back under a tighter limit.
- A ledger with 5,000 members is about 1.3 MB by calculation, and a record may have 2 MiB.
- Expiry and revocation reach open connections, imports and exports. Each route checks its level.
- No cycle among the locks, by reading; `go test -race -short` on the server, client and API reported nothing.
- No way to lose an edit among honest laptops, by reading only.

## Layout

`protocol/owner.go` became `owner.go`, `accept.go` and `answer.go`, and the server's `manuscript.go` gave its slow work
to `tend.go`. In those two packages, assignments were moved out of `if` headers, mixed ones split, and two slices of
pairs made structs. No file is over 600 lines. `deadcode` finds only what tests, the simulator or the WebAssembly build
use. The 31 repeated passages are nearly all import blocks and test flags, and were left.

## A second review: the work on speed

Somebody who had written none of it read the background cuts, the turns of returning laptops, the shortcut for new ones,
the store's waves, gathered writes, direct reads and announcements, the routes, the Leave, and the redoing of trims.

**One fault was found.** A laptop that stored a Seal, and stopped before its own digest was known, reloaded at its next
start if the two differed, but raised no alarm. `OpenLaptop` now raises it. Twelve rules were then broken on purpose, one at a
time, and three of them passed the tests that were run; each now has [a test](audits.md#a-second-reading-of-the-checks-changed-since-a21731e).

Looked for and not found, by reading unless it says otherwise:

- **A stale read.** A wave is closed before it is sent, so whatever a read rides with is committed after the read began.
- **A wrong record during a sweep.** What is read from a file must have the checksum that the index holds, or NATS is asked.
- **A starved laptop.** Turns shrink as the line grows, so nobody waits much over 0.6 s to read or 8 s to push. Its relay
  answers its pings meanwhile, so it does not give up and lose its place.
- **A race** between a cut's work and typing: `go test -race -short` on `text`, `protocol`, `client`, the server and the store.

What a hostile laptop can still do:

- A backlog is only claimed, so even a reader with many connections can make a partition's returning laptops wait those
  full times. Laptops with fewer than 256 edits never wait.
- A reader that keeps opening several long manuscripts can keep one core of their owner busy with shortcuts. Other manuscripts'
  new laptops then get the stored snapshot, as they did before.

`web/test/editor.test.ts`, the one file over 600 lines, gave its tests of tabs to `tabs.test.ts`, unchanged. `deadcode` finds
one thing that only its own tests use, the public `delta.Merge`, which has since been removed.
