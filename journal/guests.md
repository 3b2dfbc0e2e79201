# Who a guest is

## The problem

Two people had separate links to write, both with *Suggest* on. One deleted the other's suggested sentence, and it was erased
instead of struck out. A suggestion's author is a name, an author's own insertions are really deleted, and every link from Ann was
named "guest of Ann". The sharer could not choose a name, because anybody could then have made a link as the chief editor.

## Options

| | for | against |
| --- | --- | --- |
| A subject for each link | The service tells guests apart everywhere. | Limits and `stet revoke --subject` treat one person's guests as one, on purpose: whoever may read could mint themselves more quota. A laptop's database is named after its subject, so a second link would hide unsent edits. One link sent to two people is still one author. |
| A name for each link, from the sharer | One field. | The same last fault, and that is how links are used: pasted into a group's mail. |
| Ask for a name before the manuscript opens | Everybody has a real name. | It stands in the way of somebody who only wants to read a page. |
| A child link for each browser | A browser has a token id of its own. | It uses up the lineage of 8, and a guest with two books has two ids. |
| **The same link under another name** | The subject, id and expiry stay, so limits, databases and revocation do not change. | Two guests can choose one name. |

Nothing was measured; the choice rests on these arguments.

## The decision

A guest's name is "OWN (guest of HOST)". Anybody chooses OWN, and nobody HOST. OWN may have no parentheses and no controls of
direction, and is short enough that the rest survives the cut at 100 bytes. A link without a name gets "Visitor" and four characters.
A browser that opens such a link makes up its own four, and trades the link for the same under that name (`POST /v1/guest`).
The editor uses the name at once, so two browsers are two authors even before the answer comes.

A name is for people to read, and gives no rights. Where the service must know that two things are from one guest, it compares the
keys that signed them: see [deleting threads](deleting-threads.md). So a guest on a second device cannot edit what they wrote on the first.

## Listing links

The service mints links and remembers none. A list there would be a new log that any reader can grow, which backups, the archive and
erasure would all have to know. So the browser lists those that were copied from it, and says so. The dialog mints a link for each
level that is clicked, and listing all of those buried the ones that had been given away. Withdrawing is the service's
(`POST /v1/unshare`). Every server and laptop keeps each revocation, so one person gets 200 in 30 days.
