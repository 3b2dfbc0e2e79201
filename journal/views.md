# Views

**Question.** Once the engine can move and hide characters, how do a page's edits, its cursor and its undo follow them?

Until 1.1 everything above the engine went by position. The page and the worker each transformed the other's patches, and both
clients rebased every undo step over every change. A patch says a move as a deletion and an insertion, so all of that put edits where
the text used to be.

## The options

These were played on a model of the engine, with delays and cuts, 1,000 histories each. The figures are keys astray of keys judged.

| | transforms, as in 1.1 | transforms that know of moves | the page rebases its edits | views |
| --- | --- | --- | --- | --- |
| paragraph dragged | 5,161/6,443 | 0/6,369 | 42/6,335 | 0/6,369 |
| cut and pasted | 9,511/12,000 | 1,369/12,000 | 0/12,000 | 0/12,000 |
| two tabs at random | 1,356/35,480 | 231/35,204 | 4/35,523 | 0/35,189 |
| undos after others' moves | 665/4,090 | 426/4,852 | 0/5,658 | 0/5,722 |

Transforms that know of moves need transform, compose and invert in two languages, and nothing links a cut to its paste. A page that
rebases drew 1,105 of 21,184 unconfirmed keys in the wrong place, where Backspace can hit other text. So: **views.** The engine gives each
character a local ID, keeps the IDs of what each page shows, and reads the page's edits against those. An update is the difference between
that list and the text. Undo is a stack of inverse actions by ID, which nothing rebases. All of it is `internal/view`, for both clients.

## A key that is held down

In the model the page dropped every update that one of its edits had crossed. A held key at a 60 ms round trip then kept co-editors' text
away until it was released. Three things cure that:

1. **One update at a time,** each answered. That also replaced the list of unseen patches, and the special case of a frozen tab.
2. **The page may lengthen or shorten an update's retains,** if its edits lie within them, and tells the engine the new lengths
   (`web/src/crossing.ts`). The engine has no copy of that rule. It needs only to know what the page shows, since the next difference
   corrects anything else.
3. If the update deletes or moves the very passage that is being typed in, the page must drop it. **The next one leaves that passage
   alone,** and brings all the rest. The passage catches up at the first pause. [LS15](bugs/LS15-a-page-showed-half-of-an-edit.md) later replaced this rule.

In `TestAHeldKeyKeepsNoCoEditorsTextAway` every update is crossed, and a co-editor's text is at most one round trip late.

Rejected: having the paragraph stay and all else move around it, which for a move to the end of a book resends the book; and holding back
repeated keys, which does nothing for a program.

## What a view holds

The model kept formats in the view. With 250,000 marks that is half a million spans to compare for each key. So a view has only IDs, in
about two spans for each place that has been edited since the manuscript was opened. Changes of marks wait in a short list for each page.
The text's own list is kept up from its patches, and the comparison asks the text only where the two lists differ.

`go test ./internal/view -bench Key`, native, 600,000 characters, one key with the update that a second page takes:

| places edited since opening | 0 | 2,000 | 20,000 |
| --- | --: | --: | --: |
| comparing span by span | 28 µs | 65 µs | 716 µs |
| with a tight loop over equal spans | 24 µs | 23 µs | 135 µs |

Under Node, with two pages on a book of 600,000 characters and 5,000 marks, a key takes 2.3 to 2.5 ms of processor time in page and worker
together, against 2.0 to 2.5 in 1.1 (two runs of each, on a busy machine). At first it took 3.2: to find where a span was, the comparison walked
through all its runs, which a benchmark without marks did not show. Replacing 5,000 words takes 1.5 to 1.8 s against 0.9, and undoing that 1.1 to
1.3 against 0.5 to 0.8. Each word is now a Hide and then a Keep, and is looked up by ID.
A profile found nothing to take out (`go test ./internal/view -bench ReplaceAll`). Natively both together take 43 ms, most of it in applying the edits and composing their patches. Measured again under Node,
six times each on a busy machine, replacing took 1.1 to 2.0 s against 0.7 to 2.0, and undoing 0.9 to 1.2 against 0.7 to 1.3.

A Go laptop has no view. It pays for IDs only from its first edit on, with one pass over the runs at each cut.

## Wrong guesses

Random histories found these. They check that pages end with the text, and that undoing everything retraces each reading across cuts.

- **"Hidden text comes back where it was."** Delete a word, press Delete on the space after it, and undo twice. The space is typed again
  directly after its left neighbour, and so before the hidden word. Now text that comes back beside neither old neighbour is moved there.
- **"A mark may span hidden text."** Cut a word, make its paragraph bold, and paste: the word was bold. A writer's marks now leave hidden
  text out (`Author.SparesHidden`), at the cost of one mark for each stretch in between. Doing that for every author broke a scenario of the
  replay's, which is about the merge and not about what an editor writes.
- **"Whatever is newer than the cut, and follows it, was typed in it."** The writer's own typing can come to stand there. It is now listed.
- **"A paste is a move whenever the clipboard's text does not show."** Paste, erase it by Backspace, and paste again: nothing came. Only
  the first paste is a move, or the first after that has been undone.
- **"An undo passes over any step that changes nothing."** If a co-editor had already brought the text back, Ctrl+Z went on to remove the
  writer's earlier typing. A step whose text shows now counts as done.

The audit found one more: **"At a tie either may be first, since the next update corrects it."** A tab typed at position 0 across an update
that inserted there. It showed the co-editor's words first, and the engine had them second. For the second that the correction took, it typed
at the seam, and those letters ended beside only their left neighbour. The same happened after newly formatted text, over a selection, and
with Enter. A page now drops an update that ties with its edit, unless it has only added letters to the retain before. Dropping that too would
let a held key keep the update away, and placing the others in the page would take a copy of the engine's rules.

## Which transactions are moves

Commands that move rows or merge cells replace all that lies between, and comparing text cannot tell equal cells apart. But they use the
same node objects again, and so does a drag, so the binding goes by those. What else a transaction deletes is moved if it inserts just those
letters elsewhere. A paste is compared with the last cut in the engine, ignoring markers, since an editor adds and drops those to make it fit.
The binding gives pasted containers their old ids, or a row that a co-editor has added offline would split the table.

## An edit that crosses a cut

A page may delete or format a selection that the engine has just hidden for a co-editor's cut. At first such an edit reached only what showed, so the paste undid it. Only Backspace and a verdict
that keeps had been given their own cures. The rule is now that **the result is what it would have been offline,** and the test plays each edit both ways and compares them, also after an undo.

The engine cannot do that alone: a cut may have erased the hidden letters, and the undo's Keep must carry them. So a page sends the text that it deletes or formats with every edit. We first meant
to let undos reach hidden text too. But an undo passes over a step of which nothing shows, so it would have removed words unseen, and then taken back the step before as well.

Comparing with the offline result found two more cases, in a drag out of the cut passage. The move took along the hidden text after it, and its undo hid the dragged words as a paste's would.

## What remains

- Words typed offline at the end of the paragraph before one whose move is undone tie with its new slot. The laptop mends that as any tie.
- A page that is behind is told so by its status: `saved` and `caughtUp` wait until it has the text that they speak of.
