# Moving footnotes

## The problem

Four bugs were open. With *Suggest* on, a note that was cut and pasted without its reference became body text (UE1), and one that was
dragged was left out of a Word file (UI3). A dragged passage that began or ended in a note landed at a paragraph's edge (XC3, YA4).
Testers also found that deleting a reference left a note numbered "?", and that Backspace after a note pulled the next paragraph into it.

## A wrong guess

The plan was that once the engine had moves, a note would simply move with its id, and the rules for pasted notes would go.
Moves settle whose characters these are. They do not settle what a paste should contain: a word that was copied from a note still comes
wrapped in it, a copy still needs a new id, and another book's ids still mean nothing here. Those three rules stay.

## Options

1. **A note is part of its reference**, as in Word: selections skip notes, and the clipboard carries each inside its reference. No note could
   be parted from its reference. But notes are blocks that one can see and select, so every cut, drag and deletion would need code
   to spare what is visibly selected, and other programs would get no notes from the clipboard. It was sketched, and was no shorter.
2. **A suggested move gives the copy a new id.** It was tried before, and parted notes from references that a co-editor had moved (XC1).
3. **The copy keeps the id, and the Word writer joins the two.** Keeping the id was tried before too, and failed only in Word. Word gives a
   note no place of its own, so there it can be one note with the struck text and the inserted. Either verdict leaves the right one, and
   importing the file unchanged changes nothing. This was chosen.

XC3 and YA4 had one cause: ProseMirror asks what a drop contains before it knows whether that moves or copies, and then moves any block to a
paragraph's edge. The editor now makes such a drop itself, which removed the pass that mended a wrong guess afterwards.

## Erasing

A note goes in the same edit as its last reference, unless that was cut or dragged. Hiding notes that have no reference was rejected,
since their words would be stored and out of sight. Backspace after a note joins the two paragraphs around it, and moves the note below them.
