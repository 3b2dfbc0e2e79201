# Versions

**The problem.** At ef7d407, select all, type `x` and reload destroyed a book: the undo history went with the page, and
the next cut erased the text. An empty import did the same. `web/test/versions.test.ts` fails there, finding no way back.

Only the design below was built (8efadb5). The alternatives were rejected by reasoning, unless they have numbers.

## A reading, not a pin

A pin keeps where deleted characters were, never what they said, so it cannot serve as a version. Keeping the log instead
is the growth that Stet exists to stop. A version is therefore plain formatted text, in a log of its own.

Each is a Quill patch to an earlier version, in seven columns under the snapshots' compressor. Twenty full-size versions
(`go test ./internal/versions -run Twenty -v -scale 1`, on a busy machine):

| how they differ | bytes | of which the first | over the floor | to add one | to read the last |
| --- | --: | --: | --: | --: | --: |
| as the book was written: 6,000 new characters each, and whatever was deleted and marked | 266,765 | 168,085 | 1.60 | 222 ms | 71 ms |
| one word in a hundred replaced, all over | 280,019 | 168,549 | 1.68 | 255 ms | 128 ms |
| the first, with all 250,000 marks visible (`-visible`; its floor is 769,438) | 1,035,602 | 759,446 | 1.35 | 596 ms | 454 ms |
| the second, likewise | 1,048,536 | 926,258 | 1.36 | 719 ms | 488 ms |

The floor is 166,695. Twenty snapshots would be 20 times that. Sharing unchanged paragraphs would do badly on the second
row, where most paragraphs change. Two cases cost more than the table suggests: a moved chapter is stored again, and
6,000 single letters changed at random carry about 10 kB of information each time, which no encoding fits into twice the floor.

Patches run forwards so that adding a version is one append. A strict chain would store a book twice when it is wiped and
restored, with `x` in between, so a large patch is also tried against the version closest in length.

## Who notices a large deletion

| where | why not |
| --- | --- |
| the editor | other clients would have no protection |
| the owner, as it logs the edit | it holds no text, and the keystroke's path must not wait |
| only the cut | the writer looks a moment later, and the cut may be ten minutes off; a recovery takes none for two weeks |

The log keeps deleted text until the cut. So the cut searches its window and stores the versions before it replaces the
file; if that fails or the server dies, the cut is done again. Listing runs the same search. A moment is identified by its
first deletion's stamp, and the versions' log remembers those that it has handled, or an erased version would come back
with the next cut. Log positions would not do, as a restore reuses them.

## What is large, and what is just before

The book's history deletes 8,401,041 characters. A version for every 2,000 of them would be 4,200 versions. Counting only
single edits would miss a held key or a script. Adding up a writer's deletions until they type gives 96 over the whole
history (`-run FewOf -v -scale 1`). The thresholds decide only whether an extra copy is kept, never what the text says.

Two guesses were wrong on paper. "Just before the first delete edit" puts the `x` into the version, since a replacement
inserts first; the version is now read from the start of the action. And a run that began with one backspace would have had
a version without the chapter that a co-editor then wrote; now a deletion of text newer than the run starts another.

## Cost

In Chromium, after wiping a book of 557,823 characters, the version was listed in 0.5 s, compared in 0.9 s and restored
exactly in 3.7 s (one run, on a busy machine).

The first hook ran outside the server's bound on computing. In a load run that made many large deletions it took 60% of
the servers' processor time, 16 versions at once on the cores that keystrokes need. It now shares the cuts' cores
(74e49b4). A version of a full-size book costs up to a second there, and delays that manuscript's cut by as much.
The search alone reads the window's entries once more, and loads the text only if a deletion might be half of it.

## Two bugs that a test of faults found (f481d26)

`TestVersionsSurviveKilledNodes` replaces a text again and again while each node of a cluster is killed, and then all of
them. It failed at once, but for the same four drafts in every book and every run, so the faults were not the cause.

- **A paste counted as part of the text that it replaced.** "Half of the text" was measured after the action's own insert.
  Pasting anything longer over a text of under 2,000 characters therefore left no version, and the next cut erased it.
  The length is now that at the point where the version is read.
- **Two pastes over everything were one run.** The second deletes what the first inserted, so the run's point moved to
  after that insert, and the only version was the two texts joined. A point can now move only within the entry in which
  its run began, and before the run is large.

The test was not changed, and has passed since. The book's history still has 96 large deletions.
