# BE4 (partly open): some ties at a paragraph's end are not mended

Guards and swaps have since been replaced: see [mending ties by a move](../mending-ties.md), which also says what is still open.

**Found by** somebody attacking the fix for KN10.

**How it showed.** As [KN10](KN10-typing-at-a-paragraphs-end.md): words that are typed at a paragraph's end follow a co-editor's new
paragraph. Nothing is lost. The later laptop could move only text that it had never pushed. So the tie stayed if both were online, if both came back
at the same moment, as in KN10's original case, or if a push had gone into a dead connection.

**Fix.** A push of text now has a guard. The owner does not log it once it has logged typing that
could tie with it and that the laptop had not read, or a later grant to that laptop. Only the owner that made the laptop's grant logs it at all.

- The log only grows, so a void push stays void however late or often it comes. The laptop needs no refusal, which could be lost: it reads the
  entry that made the push void. It then swaps if there is a tie, also while it follows, and pushes again.
- It trusts that only within the push's term. A later term may lack an end of the log that had the push, and a recovery may bring that back.
- Words yield only to line breaks, so two people who just type never delay each other. After three setbacks a laptop sends all that it has
  without guards and stops swapping, so nobody can keep it out.
- After a swap it bears 50. With three for all, ED20's case failed now and then: a footnote followed a co-editor's first keys, was then logged
  without a guard, and split the sentence. That can still happen to a typist who does not pause for 50 of the other's tries.

The era for words at a block's end (`Author.WordsFirst`; see [BG1](BG1-a-new-era-split-a-passage.md)) is gone.

**Tests.** `internal/replica/guard_test.go`; KN10's original case in `web/test/apart.test.ts`; "…when both are online…" and "…sent just as the network
went silent" in `web/test/paragraph-ends.test.ts`.

**Cost.** Two flags of a push. One that is overtaken is sent again, with all that was in flight, even if the two were in different paragraphs: the
owner has no text. A tie between online writers now builds the later one's document once more for each swap, and rewrites its local log. A server of 1.0
refuses the flags, which costs two round trips and a grant in each session. The era had settled some simultaneous ties with a laptop or a server
that has no guards, and those now go by their stamps, as in 1.0.

**Attacked.** By the simulator, whose laptops now guard and swap with `-ties`, among all its faults and disasters; by two editors and a real laptop of 1.0 that
typed at one paragraph's end over held and cut connections and then undid it all, on this server and on a real one of 1.0; and on a book of 600,000
characters and 300,000 runs, where a swap took the engine 20 to 130 ms. No edit was lost or doubled. It found [TG1 to TG3](TG1-TG3-what-guarded-pushes-got-wrong.md).
Tracked changes that were typed so could all be rejected, and in Chromium an input method's unfinished word survived a tie.

One limit in place of 3 and 50 was weighed and not built. Three alone splits sentences, as above. Fifty alone would hold back every Enter on a slow link for as
long as anybody types anywhere in the book. With none, a program that keeps appending would keep a co-editor's edits unsaved for good.

## What is still open

The tie stays if the break outranks the words, and the later laptop cannot move its part:

- its editor lacks `ParagraphEnds`, or it is a Go laptop, or one of 1.0; or both send at once to a server of 1.0;
- it had pushed that in vain, and then it restarted, or the manuscript got another term, as after a failover or a time out of memory;
- it had to push without a guard: after too many setbacks, or while it confirmed an old grant;
- its key was still on the way from the page to the engine when the other's arrived;
- the passage has an image, or shares an edit or a mark's end with text outside it, or it was all that was written in its era.

Moving logged text mended most of these, and lost co-editors' work ([BE2](BE2-a-move-leaves-an-absent-editors-work-behind.md)), which is worse.

**Why no way of writing does it.** Words after "One" must name the "e". A break that names it too comes first whenever its cut is newer,
whatever its era. The only other character that it could name is the next block's marker. That moves the tie to the start of that block,
takes that block's style, and does not exist at the text's end. An end marker in every paragraph would serve, but 1.0's manuscripts have none,
and an editor writes nothing until a key is pressed. Another order in the text itself would make 1.0's laptops read the same edits differently.

**Tests.** "…sent in vain, and the server has restarted since" and "…in an editor without ParagraphEnds" in `web/test/paragraph-ends.test.ts`, both
marked as expected to fail.
