# RE2: after a clock had been fast, `stet recovery` counted an absent laptop as back

**Found** by the tester of the core. Release 1.2 has it too.

**How it showed.** One of three nodes was two hours fast, and was mended. The cluster was then lost and restored. In that node's books, a
laptop that had not returned was listed as back. If the clock was still fast at the loss, one that had returned was listed as away.

**Cause.** A node dated things by the latest clock, so that nothing would end early. That was its own, though both others disagreed.
Its grants and its archive were then dated after the recovery's start.

**Fix.** A fast node dates by the others, if it hears two or more and they agree. Counting a date that is ahead as "away" was not built: it
is wrong again once that time has come.

**Not covered.** With one node, or only two that hear each other, nothing says which clock is wrong. The report still compares dates, where it
should record which recovery a laptop has seen.

**Test.** `TestAFastNodeDatesByTwoOthersThatAgree`.
