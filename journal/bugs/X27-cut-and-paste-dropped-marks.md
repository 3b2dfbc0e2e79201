# X27: cut and paste dropped marks that the editor cannot show

**Found by** a reading of the documents.

**How it showed.** A program's own mark was gone from words that were cut and pasted. For X27's other parts, see
[LS19](LS19-an-inline-node-kept-one.md).

**Cause.** The clipboard has only what the schema shows.

**Fix.** The binding remembers the stored text of a cut, and gives the same words their hidden marks again, as it did for a drag.

**Cost.** None is known.

**Test.** `web/test/crossed-moves.test.ts`.

## Two writers in one inline node

The merge of LS19 needs the value that both started from, and a mark does not say which it replaced. With four editors typing at once, about half
of the letters were lost or doubled.

The binding now stores an id for each letter within the value, and which ids that value has seen (`blocks/inline.go`). Any two such values merge
exactly: in the later laptop, and in the engine when a page's edit crosses an update. Storing the content as characters was not built, since it
changes every reader and converter.

The first try gave an editor one id for good, and still lost letters. A co-editor's unmerged value may show for a moment, and typing on in it
claimed to have seen the editor's own missing letters. An editor now takes a new id then.

The ids take about 45 bytes for each editor and 20 for each place typed in, and are dropped if the value would exceed 16 kB. The test is `web/test/inline-content.test.ts`.

## A program and a writer

A program wrote no ids. With two programs and two editors at once, the first history kept 51 letters of about 100. A fix was built, and undone (fcc20265). In it the engine works the ids out, and a page
tells it which content its edit replaced, so a change that crosses an update is merged from its true base. In 30 such histories no letter was then lost or doubled.

- **By words or by letters?** Whole words doubled a word's letters when a program added one within it: all three runs failed. Letters would let "Old" become "Also" by keeping its "l", which a co-editor's
  replacement then deletes. So a word keeps its ids only if letters are just added or just deleted, in one place.
- **Whose letters?** A random author would double the same change by two programs, which was there once before. So the author is a hash of the change.

**Why it was undone.** The tester who attacked it broke plainer uses than it cured. One program, online, that set "Figure 2", "Figure 1" and "Figure 3" in a row
saved "Figure 31" (RC1). Two programs that made the same correction apart got "SmythSmyth" (RC2). And a program read back `$ids` that it had not written, so one that
sets the value whenever it differs never stopped (RC3). A next try must keep the ids outside the value.

**A broken connection.** The four editors' test failed on a very busy machine, in about 1 of 100 histories: one editor's last few keys were gone. Reading gave a cause, which a forced story then showed.
A laptop that finds its own edits and a cut in one answer merged only what came before its first, and under the old cut, which later values outrank. It now merges each value in that answer
(`lookAtInlineValues`, tested in `internal/replica/inline_test.go`). That was a true bug, but **not the test's**: the histories that I looked at had no cut, and it failed once more afterwards.
It failed three times in about 400 histories of several lengths, all with a held connection, and in none of 215 without. The held connection was a wrong lead.

**What it was.** Histories of 24 keys with no hold, six at once on three cores, failed 7 times in 268. Traces of each value that a laptop wrote and read showed two causes.
Both need a value that is written twice, which merging makes common: two laptops often work out the same one.

- **A repeated value outranked unsent keys.** A laptop merged only if the log's value had changed. But the same value with a higher stamp hides its own all the same. It now writes its own again.
- **An update with nothing new crossed a key.** The page took the update, which lacked the key, and the writer typed on. The engine merged a page's edit only if a co-editor's change was unseen, and here only the
  page's own was. It now merges whenever the page lacks any news of that node.

With the second fix alone, 5 histories of about 500 failed. With both, none of 528 did, a quarter of them with the hold. The test is strict again. `TestAnInlineNodeKeepsWordsThatARepeatedValueOutranks` and
`TestAKeyInAnInlineNodeOutlastsAnUpdateThatHasNothingNew` force the two stories. Random histories in Go, 7,000 of them, had found neither.

## The value that was replaced

The second try adds no ids to a program's value. A page says which value each edit has replaced, and the engine merges the three: by ids if the new one has those of the replaced one, and otherwise by words (`blocks/inline_edits.go`).
If the text still has the replaced value, the new one is stored just as it is, so a lone program reads back what it wrote. An emptied node needs no ids for this.

Asking that of the present value too lost letters at once among four editors. It may be a co-editor's that has yet to be merged, and only its ids tell that from a deletion.

RC1 came from a page that was set back to an older value by an update which crossed its edit, so that its next edit seemed to replace that. A page now drops such an update.

**Still open.** A snapshot has only the value that won. So if a laptop loses its connection just after sending, and catches up from a snapshot, nobody merges a value that its own has hidden. That has a marked test. An import must stay one entry, and writes the file's value as it is.

| option for those | why not |
| --- | --- |
| Each writer also keeps its value in an unseen mark of its own. | Every key would be sent and stored twice, and cuts would have to erase the words in those marks too. |
| The writer whose value was hidden merges it. | [Built](../../experiments/both-writers-merge/README.md), for values of which each has letters that the other has not seen, so a program's return to an earlier one (RH2) is safe. The marked test passed. But merges order letters differently, and four typists had not settled after two rounds, in 14 of 20 histories. And the letters are still lost if that writer is away too. |
| The content is stored as characters. | It is the only exact cure, and changes every reader and converter. |

## Large values, and the top node

An inline node that grew past 16 kB lost all of its words, with a notice: the value was left out, so the patch removed it. That edit is now taken back.

The top node's attributes are now metadata, under `doc.NAME` (`web/src/prosemirror/top-node.ts`). A mark on the first marker would go with that block, when it is moved or deleted.
The cost is metadata's limits: 512 bytes each, and no undo. The test is `web/test/top-node.test.ts`.
