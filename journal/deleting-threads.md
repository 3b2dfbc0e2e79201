# Who may delete a thread

## The problem

With a link that could only comment, a tester resolved the owner's thread and deleted it for everybody. On `NAME/comments`, to
comment was to write. Hiding the button would not do, since the token could also import over the comments, or restore an old version.

An owner never reads the text. After a cut, the characters that a deletion names are only numbers, so it cannot tell whose they are.

## Options

1. **The owner loads the comments, and checks each edit.** It is exact. But it puts the text, and JSON, on the path of every push, and
   needs the text as of each laptop's pinned cut.
2. **Commenters only add, and a deletion is a signed note that readers obey.** It works offline. But the words stay stored, and every
   reader (editor, export, import) must check signatures before it knows what a thread says.
3. **Commenters add only whole notes.** This also stops typing into another's line, if readers untangle notes that are nested in one
   another. It was designed and dropped. The documents let a commenter write any text there, and the audit does so. And the
   fallback inserts paragraphs with their line break first, so an honest laptop's remarks would have been refused for good.
4. **Commenters only add, and the API deletes for them.** This was chosen. The owner's rule is one line: no edit but an insert or a mark.
   `retract` reads the notes, checks who signed them, and makes the edit with a writer's rights. Writers still delete on their own
   laptops, offline too.

One deletion in a commenter's outbox would hold up all behind it. So a test runs each form of the fallback on 2,000 histories that only
append lines, and none deletes.

## What it does not stop

A hostile program can type into another's line until it no longer parses, or until it reads as the attacker's own note, which
`retract` would then delete. In the first case the words are still in the text. For the second, `retract` keeps a version from before.
A commenter can also take off a highlight, as the documents have always allowed; the thread stays, with its quote.

A first guess was that a thread belongs to whoever wrote its first line. But anybody can insert a line before that. So the caller must
also have signed every note that carries the thread's quote.
