# Imports take turns

An import is a laptop that lives for one request: it reads the text, compares, and edits. Two that read the same text
both add what it lacks. So a caller who gave up on a slow server, and repeated the import elsewhere, got the new text twice.
[The audit](../audit/findings.md#the-seventh-audit) showed it: 2,000,002 characters for 1,000,001.

The ledger already lists laptops in the order of their first grant, and every server sees the same one. So an import
now waits until no earlier import holds a pin. That needs no lock, and no change to the protocol. Imports are known by
their laptop's name, which is now `(import)`, since a real laptop might well be called `import`.

One whose server has died would hold its pin for ever. After 10 s the next import retires it, and cuts, so that its
edits no longer fit if it wakes; it then gets 503. The price is that a retry after a crash waits those 10 s, and that an
import which takes longer can be overtaken half-way. The later one then makes the text read as it wants.

Nothing else was built. Comparing again after saving would also take back what co-editors had typed meanwhile.

Two gaps are known from reading, and neither has been seen. An import that is retired before it has read the text is granted
anew at its old place, and may then compare at the same moment as the next. And names are cut at 100 bytes, so an import
whose token has a subject of over 91 is not known for one.
