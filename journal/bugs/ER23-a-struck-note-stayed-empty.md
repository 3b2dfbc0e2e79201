# ER23: after LibreOffice, an accepted deletion left an empty footnote

**Found by** the tester of reviewing in the editor.

**How it showed.** A note numbered "?" stayed.

**Cause.** LibreOffice drops the tracked change on a note's last paragraph mark.

**Fix.** A note whose reference and text all have a change has it as a whole.

**Cost.** None.

**Tests.** `TestANoteWhoseReferenceAndTextAreStruckIsStruckWhole`.
