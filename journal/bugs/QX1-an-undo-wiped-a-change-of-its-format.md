# QX1, QX2: an undo still wiped a co-editor's format

**Found by** the tester of the core, in [EG14](EG14-undone-format-wipes-a-co-editors.md)'s fix.

**How it showed.** Ann linked a word, Ben changed the link offline, and she undid: no link was left (QX1). And EG14 was back once anybody had undone another format there (QX2).

**Cause.** The mend knew an undo only by its going back to what both had found. One note served all types, so a newer one hid it.

**Fix.** The note names its type, and a laptop reads its own from its outbox. If both have changed a format, the side that ends in an undo yields.
An older note in the log may pass for a new one. That only decides a true conflict for the later laptop, and both values are recorded as before.

**Cost.** A note for each type that an undo sets, in place of one. One more pass over the outbox when formats cross.

**Tests.** `TestAnUndoYieldsToAChangeOfTheFormatThatItTakesBack`, `TestAnothersUndoHidesNoUndo`.

**It tore a table (RC4).** The tester who attacked this fix had Ann undo a quotation around a table, while Ben made its first row a header. Her undo gave way to his whole
path, quotation and all, just after the mend of tables had rejoined the rows. A path holds several containers, so an undo no longer gives way to one.
`TestAnUndoneQuotationDoesNotStayAroundACoEditorsHeaderRow` fails without that.
