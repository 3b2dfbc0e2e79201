# PU10: a program that opened 4,000 manuscripts at once had one open after 50 s

**Cause.** The engine looks at every manuscript that it holds after each request and each read, and advances them all in step. So the first was open only
when nearly all were, after work that grew with the square of their number. I found that by reading, and did not profile it.

**Fix.** `open` lets 16 be under way at a time, in order. One that takes over a second stops counting, so slow downloads do not hold up what is on the disk.
The first 200 of the 4,000 were then open within 4 s.

**Not fixed.** Each message still costs the engine a visit to every open manuscript, so the later ones open more slowly than the first.

**Test.** `web/test/turns.test.ts`.
