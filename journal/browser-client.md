# The browser client

## One engine, two copies of the text

The page must paint a keystroke without waiting for the worker, so it has its own copy of the text, and both copies
change at once. They exchange Quill patches and transform those that cross (`web/src/manuscript.ts`,
`web/internal/engine/session.go`). The page's patch wins a tie, because it reaches the CRDT later and would win there too.

The first sketch answered an edit twice, once applied and once on disk. That breaks when the engine dies: the page would
have to move remote patches back past its own unwritten edits to know what the disk holds. So the worker answers only
when the edit is on disk, and holds back everything behind it. The page then always has "what is on disk" and "what I
show", and a new engine needs one three-way merge of those two with its own text. The cost is that a co-editor's edit can
wait for one local fsync, and waits for as long as the disk fails.

## Tabs

Three ways were weighed, and only the last was built.

- Each tab its own laptop. Tabs would not see each other offline, and a closed tab's database would hold a pin and
  unsent edits until some later tab adopted it.
- A SharedWorker. Not in every mobile browser, so the third way would be needed as well.
- A Web Lock picks one tab's worker, and every tab, that one included, talks to it over a BroadcastChannel. There is
  one path, so the ordinary tests exercise it. Undo history is lost when the leading tab closes.

## When the engine's tab closes

At first the other tabs' unacknowledged edits were carried across by the three-way merge above. The
[audit](audits.md#the-third-audit-browsers) showed that this doubles and deletes characters: two tabs that
change "colour" got "ColouringColordiscolouring". The merge cannot know which edits the dead engine had stored.

Now each write also stores the sessions of the other tabs: how many of their edits it holds, and the patches that they
may not have seen (`web/internal/engine/handover.go`). The next engine takes those up, and the page sends again what was
not acknowledged. That is exact only if no such page is ahead of the disk, so its patches wait for one commit, and
for as long as the disk fails. The engine's own tab dies with it, and waits for nothing new.

That left three ways to be merged in silence, which a reviewer closed:

- A stored session was given up after 10 s. It is now kept for as long as its tab holds its lock and has not spoken.
- One with over 1,000 unseen patches was not stored. Beyond 100, patches are now joined into one until the page speaks.
- A new tab was shown the text before its session was on disk. It now waits for that commit, unless the disk fails. If
  the engine then dies too, its edits are made as they were when the text is the same, and otherwise salvaged, with a notice.

The first test froze a tab in the debugger, and that tab never recovered: Chromium drops a stopped page's broadcasts. A missed
patch would have put its edits in the wrong place. Messages are now counted, and after a gap the page resumes as with a new
engine. A page that misses a change of engine in that way stays at `writing` until the next.

Storing only the count of edits was weighed and not built: the rest would still have been placed by comparing texts.

## Storage

IndexedDB with strict durability, one record for each write of the protocol's local log. Under Node the plan was an
append-only file and a lock file, but a lock file outlives `kill -9`; LevelDB has the lock, the checksums and the sync.

## Comment threads

They are lines of JSON in a second manuscript, so they need no new protocol. Thinking through a salvage of those lines
showed a fault in the three-way merge: two different insertions at one place were spliced together wherever they shared
eight characters. "And then she said no" and "And then she said yes" became "And then she said yesno" even under the
first fix. A short match now counts only if one insertion is all in the other, or continues it (8b36b95).

## What the tests found

- Random editing in Chromium (five seeds of 60 rounds) never made the editor and the engine differ. On two seeds
  Tiptap's Enter threw, on a selection from one kind of block into another; the extension now deletes it first.
- Loading the book with 250,000 marks through `Doc.Edit` never finished: 10,000 formatted runs took 24 s to apply, as
  each mark reached to the end of the text. Inserting first and marking after made that 0.03 s (2fde9c5).
- Margin cards could be pushed up under the toolbar, out of reach.
- Ctrl+End did nothing once far paragraphs were hidden.
- The test of an offline laptop first expected 48 tombstones and found 69. The test was wrong: text typed in the very
  window that the absent laptop is pinned on must be remembered. It then took a cut before typing that text.
  A second reader found the reason right, but the test weaker: it had lost that case, and a count of tombstones never
  showed that any text was gone. Now one phrase is typed in that window and must be remembered, three later ones must not
  be, and 4,000 random letters that the absent laptop underlines must leave the snapshots of a replica and of the service.
  With `--compaction off` the count fails, as it should. The sizes pass even then: no snapshot holds deleted letters.
- A long manuscript that was cut down to a short one never woke its hidden paragraphs (found by reading; now tested).
