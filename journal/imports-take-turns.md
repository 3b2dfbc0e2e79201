# Imports take turns

An import is a laptop that lives for one request: it reads the text, compares, and edits. Two that read the same text
both add what it lacks. So a caller who gave up on a slow server, and repeated the import elsewhere, got the new text twice.
[The audit](audits.md#the-seventh-audit) showed it: 2,000,002 characters for 1,000,001.

The ledger already lists laptops in the order of their first grant, and every server sees the same one. So an import
now waits until no earlier import holds a pin. That needs no lock, and no change to the protocol. Imports are known by
their laptop's name, which is now `(import)`, since a real laptop might well be called `import`.

One whose server has died would hold its pin for ever. After 10 s the next import retires it, so that its
edits no longer fit if it wakes; it then gets 503. The price is that a retry after a crash waits those 10 s, and that an
import which takes longer can be overtaken half-way. The later one then makes the text read as it wants.

Nothing else was built. Comparing again after saving would also take back what co-editors had typed meanwhile.

The first version had three gaps. Each doubled the text in a test that steps two imports by hand (`internal/api/turn_test.go`).

- An import that was retired before it had read the text was granted anew at its old place, and compared at the same moment as the
  next. A laptop cannot always tell that it was retired, but it knows how often it has asked. So one that has asked twice, and finds
  a later import there, starts again as a new laptop, at the end.
- Only the cut after a retirement stopped an import's edits, since its confirmation was still unsent and fitted a new grant of the same
  cut. A third import did not wait for that cut, and an operator takes none. Now a turn starts once the confirmation is in the log,
  which costs one more save.
- Names are cut at 100 bytes, so an import whose token had a subject of over 91 was not known for one. Now the subject is cut.
