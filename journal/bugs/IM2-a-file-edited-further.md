# IM2: a file that was edited further brought back words that a co-editor had deleted

**Found by** somebody whose role is not recorded.

**How it showed.** A file was imported in the editor, and a co-editor deleted a word that it had added. The file was changed
somewhere else and imported again, and the word was back. It is [AU3](AU3-a-repeated-import.md) with a body that differs.

**Cause.** The editor cannot write a new stamp into the file, so all its changes were merged from the export again.

**Fix.** An import notes which text its stamp led to. A later file with that stamp does not make again a change that one of the
last eight such texts has, and lists it if the manuscript has lost it since.

**Test.** `TestAFileThatIsEditedFurtherUndoesNoNewerWork`.

**Cost.** It needs `with_version` on the earlier import, which the editor now gives: one more automatic version for each.

**Not a bug.** Taking a change back in such a file does not take it back in the manuscript. That file cannot be told from a second
copy of the export, which must undo nothing ([FI3](FI3-a-second-copy-of-an-export.md)).

**Attacked.** Without `with_version` the words still came back: [BI4](BI4-edited-further-without-with-version.md).
