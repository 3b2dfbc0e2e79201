# While you were away; find and replace

**The problem.** Ann moves a sentence while Ben changes two words of it offline. The merge is exact, and reads
`dogrug` where the sentence was. Nobody was told. Only the design below was built (fc1f301); the others were rejected by reasoning.

## Where to work it out

| option | why not |
| --- | --- |
| A move as an edit of its own, so that Ben's words follow it | It needs new rules of merging and of compaction, and cut and paste across a reload would still not be one. |
| The service compares versions | It would not work offline, and the service does not know what a writer has seen. |
| The page watches the patches that arrive | A laptop that starts online often catches up before the page has opened the book, and it syncs books that no page shows. |
| The page stores the text that it last showed, and compares | A diff cannot tell which of two passages moved. If it keeps Ben's sentence and moves the other, there is no stray to see. |
| **The engine looks at each catch-up** | Chosen. |

The laptop already has the three texts: the log's without its unsent edits, its own, and the merged one. Its pin keeps
every character's name, so the patches between them are exact, across any number of cuts. Looking at the same merge from
the other side also tells the *mover* about a co-editor's stray, which the issue had not asked for.

The report is stored with the sessions, in the same commit as the text, so its positions hold after a crash. Others'
changes are kept as the patch that would take them back. Composing patches then joins keystrokes into passages, and
forgets text that came and went, with no code of ours.

Thresholds (12 characters alike, 60 of surroundings) decide only what is offered. Carrying moves whatever is in the stray's
range at that moment, and deletes the old words only if they are unchanged, so it cannot lose typing. The random test of
concurrent commands now carries every stray: 410 in 90 histories, with no letter missing.

**A wrong guess.** I took a stray to be whole words. The first screenshot showed `uitcase`: typing "suitcase" over "stool"
keeps the "s". Carrying to a moved copy is right anyway, but moving to the cursor now takes the word's lost letters along.

**Cost.** With 200 offline edits in 60,000 characters that were moved, in the full-size book on a busy machine, the
banner came 0.6 to 0.8 s after reconnecting. The report was then at its bound, and an edit took 15 to 18 ms to reach the
disk, against 13 to 14 without one. That is in the worker, so painting does not wait for it.

## Find and replace (2a3e657)

prosemirror-search does the matching. Its plugin is not used, since it searches and decorates the whole document after
each keystroke. Matches and word counts are cached by block, and only matches near the screen are coloured, with CSS
highlights. Two of the library's habits needed avoiding: its plain search lowers the text's case, which lengthens "İ" and
shifts the matches, and it drops a `$$` at the start of a replacement (which remains so for regular expressions).

Milliseconds in the full-size book, one run each on a busy machine, including the test driver's own delay:

| | ordinary marks | the same, suggesting | 250,000 marks visible |
| --- | --: | --: | --: |
| find "e" (61,679 matches) | 121 | 122 | 161 |
| replace 1,004 | 644 | 925 | 1,824 |
| replace 16,155 | 1,616 | 2,290 | 3,185 |

The last row first took 26 s. Tiptap's core extension `delete` maps every step of a transaction through every other, to
emit events that we do not use. The editor now switches it off (df005d2).
