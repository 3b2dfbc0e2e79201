# Small decisions in the editor and the clients

[Working on a book](../docs/features.md) and [the guide](../docs/integrating.md) had come to record how each corner case was decided, which hid
the features from a newcomer. Those decisions still hold, and are collected here.

## While you were away

The list says what was added, removed, moved, brought back and reformatted, but not who did it. It stays on the laptop through reloads.

A few merges are exact and still not what anybody meant. Whichever writer returns later is shown those:

| one writer | the other | the result |
| --- | --- | --- |
| types in a passage | deletes it | The typing stands where the passage was. *Move to cursor* puts it elsewhere. |
| deletes a passage | moves a part of it, or keeps it by a verdict | That part is back. |
| moves a passage | deletes it key by key, or deletes less than was moved | The deletion holds. |
| moves a paragraph | joins it to the one that was before it | It is joined to the one that is before it now. |

Up to 300 changes and 100 such merges are listed. Edits that cross while both writers are online, or that the service took before the writer had
caught up, are not pointed out. A [fallback](../docs/design.md#the-fallback) has its own notice. In your own editor, use
[`away()` and `dismiss()`](../docs/integrating.md#with-no-editor-or-under-node).

## Find, outline and word count

Ctrl+F (⌘F) searches the whole book, and works offline. A match cannot span two paragraphs. Straight quotes, spaces and hyphens
also find curly and non-breaking ones. With *Regular expression*
on, `$1` in the replacement stands for the first group. *Replace all* is one step to undo.

The page's foot counts the book's words and the selection's. Click its chapter for an outline, with each heading's count. The count includes footnotes and leaves out tracked
deletions. Chinese and Japanese are counted by the character.

In the outline, drag a chapter to move it with its sections, or press Alt+↑ or Alt+↓.

## Footnotes

A note stands below its paragraph. Deleting its last reference deletes it too, but cutting that leaves it to wait for the paste.
Erasing never carries words into or out of a note. A pasted note stays one if its reference comes with it or has lost its own; otherwise only its words are pasted.

## Comments and guests

A comment that you have not posted stays in your browser, through reloads, even if its thread is resolved or deleted meanwhile.
Nobody else sees it. Undo leaves comments alone. [The usual rights](../docs/integrating.md#comment-threads) apply, but another's thread must be resolved before it is deleted.

*Share* makes a link, with its guest's name if you give one. A guest can also name themselves, and each browser that opens a link
is a person of its own. The dialog lists the links that were copied in that browser, and withdraws them. For any other, use `stet revoke`.

## Tracked changes

With *Suggest* on, what you type or delete becomes a suggestion, for somebody to accept or reject. All of it works
offline, and can be undone. Changes of formatting are not tracked, unless they come with a suggestion, as when you
paste a heading, or from Enter, Backspace or Tab in a list. Suggestions move with text that is cut and pasted.
Words that you cut and paste, or drag, are a suggested move. One verdict settles both ends, and either way co-editors' edits to the
words stay with them, as do changes to the style of a block that is moved whole. Words that have suggestions already, or take other marks where they land, are only copied.

## The package's calls

| on a manuscript | |
| --- | --- |
| `delta()`, `text()`, `length` | what it shows now, with your edits applied at once |
| `edit(patch)`, `insert`, `delete`, `format` | the promise resolves when the edit is on the local disk, and so survives a crash |
| `move(at, length, to)` | [moves text](../docs/integrating.md#moves-and-undo) to before the position `to` |
| `undo()`, `redo()` | your own edits only, up to 200 steps, with their formatting; `edit`'s options `group` and `undoable` join a step to the last, or leave it out |
| `status`, `saved()` | `state` is `writing`, `offline`, `syncing` or `saved`; `waiting` counts unsent edits; `error` says why the service refuses; `saved()` rejects then, or if the manuscript is closed first, and need not wait for what other tabs type after the call |
| `tree()`, `editTree(change)` | the [tree of blocks](../docs/blocks.md), as ProseMirror's JSON; `change` alters it in place, and only the difference is edited |
| `select(anchor, head)`, `setPresence(state)`, `peers` | cursors, and up to 768 bytes of your own JSON; they are never stored. In Go, that is `Announce` with `{"state": …}` |
| `on("change" \| "status" \| "peers" \| "notice", f)` | a change has the `patch`, and any `moves`; show notices to your user |
| `away()`, `dismiss(what)` | [what the writer missed](../docs/features.md#while-you-were-away), tracked from the first call on; ask again when `status.away` changes |
| `addImage(file)`, `image(src)` | stores an [image](../docs/features.md#images), also offline, and gives the `src` for its node; gives the `Blob` for a `src` |
| `storage()`, `copies()` | bytes at each cut and who holds pins; the versions kept from before a fallback |

| on the client | |
| --- | --- |
| `open(name)` | from the disk; one that is not there is fetched first if the server can be reached, and otherwise has `status.missing`: say so, rather than show a blank page. So has one that [waits for this laptop's own edits](../internal/protocol/README.md#leaving-again) after a restore, which also has `status.awaitsOwnEdits` |
| `unsent`, `on("unsent", f)` | every manuscript with unsent edits, open or not; say "Saved" only while it is empty |
| `writing` | whether some work, in any manuscript, is not on the disk yet; ask before the page is closed while it is true |
| `setToken(token)` | for the same subject, whatever it grants; edits wait while there is no good one |
| `discard(name)` | removes a manuscript at once, even a damaged one, and destroys its unsent edits, images and `copies()` |
| `list()`, `leave(name)` | what this laptop holds and keeps syncing; leaving, once it is closed in every tab, releases its pin and removes its copy. It rejects if the service refuses the edits or the images, which then stay until `discard`. The `copies()` go too, unless the writer has not had the notice of that fallback: it then resolves with `keptCopies: true` |
| `close()` | waits for the disk, not for the network |

`npm install` also takes this repository's git URL, if Go is installed.
`token` may be a list, as for a guest with links to two books. In a browser, `laptopsOnDevice(url)` finds edits that other accounts have left unsent.
`status.marksHidden` says when `markLimit` applies. A Go laptop takes that limit by itself once a reading would list ten million marks.
Text that an editor cuts and pastes loses the marks that its schema cannot show.

To go offline, stop the server. To take only one person offline in a Playwright test, give each a browser context, and call
`setOffline(true)` on one. It can take a few seconds for `status.state` to become `offline`.

## Threads, anchors and copies

Go and HTTP take a thread's range as a position and its words, and refuse it if the text has changed there.

An `edited` anchor leaves out later typing, but not what a co-editor typed among its words before hearing of it. Only a writer drops another subject's anchor, and one character can have 64.
An anchor is an edit that no reading or export shows. So backups have it, and a webhook follows it.

A cut erases the old value of a title or of metadata. In a copy, the authors of comments stay verified, and the text comes last, in one commit.

## Imports from Yjs

It takes the XML fragment of y-prosemirror or Tiptap, with any schema, or a `Y.Text` that is plain or Quill's. Images
in `data:` URLs are stored. It lists what it cannot keep: other shared types, attributes over 16 kB, and links other than
`http`, `https`, `mailto` and `tel`. A document with an inline node whose content is over 16 kB is refused, so that no words are left out.
History does not come along, and neither do edits that Yjs clients have yet to send, so
let them sync first. For many documents, or a type inside a `Y.Map`, call `importYjs` from `@stetsync/stet/yjs`.

Yjs does not record your schema, so give it: `--schema FILE` names a module that exports it as `schema`, and `importYjs` takes
`schema`. In Tiptap that is `getSchema(extensions)`. Without it, the import guesses which marks may overlap, which nodes are inline,
and whether `strong` means `bold`, and lists each guess (`guessed`). Your editor does not show what was guessed wrongly. Import it again
before anybody edits, with `--force` and the schema, or with flags such as `--overlapping comment --inline image`.

## A laptop's database

After a failed write, the database is reopened and checked before it is written again. If a browser clears it while a page is
open, the manuscripts that are in memory are stored again. Under Node, files named `reserve` hold the room that LevelDB needs
to start on a full disk.

Beyond about 50 MB of closed manuscripts, a laptop loads and syncs them in turn: those
with unsent edits first, and the others after each new connection and every ten minutes, two seconds apart.

All tabs with the same database are one laptop, and see each other's edits offline. One tab runs the engine. When it
closes another takes over, and the other tabs' edits go on exactly; their undo history does not.
Tabs of 1.0 and 1.1 cannot share a laptop with newer ones: close or reload them. Under Node, a
directory is locked to one client.

## Names and signatures

The name on a cursor comes from the token: `name`, or from a provider also `preferred_username` or `email`. Comments can be
written offline, so a laptop signs them with a key that the service has certified under that name (`Signatures` in the
package). For a caller of the HTTP API, the service signs. Any other remark has the author "(unverified) NAME", in every interface and in a Word export.

A key is revoked with the token that it was first certified with, so for a stolen laptop revoke the subject. A thief could
backdate, so all that the key has signed then shows as unverified. Readers learn of it within five minutes of being online.
With a new token, a laptop makes a new key. Signing out removes the key.

## What an editor cannot show

An editor shows a block of unknown type as a paragraph and an unknown inline node as U+FFFC. It shows the content of an
unknown container without it. It keeps all of these, and unknown marks and attributes, and refuses to delete what it could
not show.

A table whose spans make over 64 columns for each cell, or over a million places, is shown without spans, and if it is still that large, as one table for each row.
