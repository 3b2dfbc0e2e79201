# EB1: typing in a cell whose span was null deleted its table

**Found by** the random test of hostile attributes.

**How it showed.** The random test of hostile attributes lost a table's text at one key.

**Cause.** The repair counted a null `colspan` as 1 but left it null. prosemirror-tables then found the table to have no size, and deleted it.

**Fix.** The repair compares the attribute as it is, and replaces it.

**Test.** "typing in a cell whose span is null does not delete its table" in `web/test/unruly.test.ts`.
