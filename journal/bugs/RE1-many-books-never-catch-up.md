# RE1: a laptop with several dozen changed books was disconnected again and again

**Found by** the outside reviewer of 1.0's relay.

**How it showed.** A laptop came back with an unsent word in each of 60 full-size books. At 80 Mbit/s it had saved none
after 40 s, on its fifteenth connection.

**Cause.** It asked for every manuscript at once, and each answer had its own window of 512 KiB. Together they passed the
relay's 16 MiB, so the relay hung up. No answer was whole by then, and each began again from nothing.

**Fix.** [Manuscripts take turns](../../internal/replica/pacing.go). An owner sends only 1 KiB of a long answer until that is
acknowledged. The laptop takes one long answer at a time, and puts the others off by closing their channels, which also
frees the owner's memory. Short answers wait for no long one, so a failover is not slowed by them.

A laptop of 1.0 still asks for everything at once, so the relay holds back its
acknowledgements of all long answers but one. Its offers after a restore are paced [likewise](BL6-offers-of-old-laptops.md).

Three at a time, as first suggested, was not built: below about 17 kB/s, two windows stall each other for longer than an
owner waits.

**Cost.** One more round trip to open a book of over 64 KiB, and a second ask for each that is put off.

**Tests.** In `client`: `TestALaptopWithManyBooksCatchesUp` (6 s, one connection), `TestALaptopWithManyBooksReceivesEachOnce`
(400 kbit/s: 42.2 MB for 42 MB of books) and `TestABookWithUnsentEditsCatchesUpFirst`.
`web/test/slow/many-books.test.ts` does the same in Chromium, and `links.test.ts` with the client of 1.0.
`TestAskingAgainAndAgainQueuesOneWindow` now acknowledges each first part, or it would queue no window to bound.

**Attacked.** By reading, for a turn that is never given back: tasks, stale parts, refusals, closed channels. None was found, but see [BL1](BL1-more-offers-than-channels.md).
