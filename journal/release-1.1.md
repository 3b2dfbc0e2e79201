# What the fixes of 1.1 changed, and cost

This is the full account, as of that release. [The changelog](../CHANGELOG.md#110) has what users notice, and the upgrade's steps.

## Formats and protocols

No number has risen. 1.0 ignores each addition, unless this says otherwise. [The protocol](../docs/protocol.md) and [the formats](../docs/formats.md) have the bytes.

- A new cluster has an id, on its disks and in its connections. One that 1.0 founded keeps the id 0. Once every node of that is upgraded,
  each group holds one more election, after which terms take 4 more bytes in each entry.
- A store node marks its acknowledgements while it fills an empty disk, and is not made a voter until they are unmarked. That can take one round trip more.
  While it or the group's leader is of 1.0, a new node that dies as it joins can still be counted as an emptied disk.
- A store node sends each layout once on every client's connection, when most nodes have the same `--peers`. So servers learn a founder's new address.
- The service attests a manuscript's whole ledger. A laptop of 1.0 that stopped in the middle of a long delivery cannot offer its state.
- A laptop's Close frame carries one byte, and a server sends a Ping with each request for an offer.
- A laptop keeps an encrypted note of the last 1,000 manuscripts that it has left, to leave them again after a restore. The name is on its disk
  until a server of 1.1 has answered. While it has notes, it sends a Ping of three bytes every 10 s, and repeats one note every 10 minutes.
  The Go client's database has a table for them. During a recovery a note can add a row to the manuscript's ledger, though its writer has lost access since.
  A leaving waits for its note's answer: one or two round trips, and one more for each note that goes before it. It gives up once none has been answered for 10 s.
  It writes all the laptop's notes to the disk twice. The access hook is asked about a note whose token has no grant.
  While the hook is down the note is put off, and a laptop that stays connected may send it again as late as 10 minutes after the hook's return.
  A commenter's laptop that takes a new key in a recovery keeps such a note for the old one. After a crash just between the two, the old pin stays until it is retired.
- For each manuscript that it has edited and left, a laptop keeps about 50 bytes, and 12 for each co-editor, for good. They include a salted hash of the name, with which
  somebody who has the disk can check a guess.
- With `ParagraphEnds`, pushes of text have a guard. A server of 1.0 refuses it, which costs two round trips and a grant
  at each connection, and leaves ties as they were in 1.0.
- A backup's header has the field `holds`. An encrypted backup shows its id, a hash of its cluster, and whether that has had a loss.
- A footnote that an editor adds has an end marker, as a table has. The editor's schema has the attribute `wordStyle`.
- A suggestion that restyles a block has the attribute `restyle`, and neither `inserted` nor `deleted` text. Exports other than Word's carry it.
  If an editor of 1.0 gives the verdict, newer ones still list "A change of style".
- A schema's own `comment`, `insertion`, `deletion` or `dropped` mark is stored as `mark:NAME`. Editors of 1.0 keep that, but do not show it.
  A Yjs import does the same, and needs a server of 1.1 for it.
- `stet-import-yjs` names on standard error the types that it had to guess about, and `importYjs` returns them as `guessed`. `--overlapping` and `--inline` settle them.
- In a Delta's JSON, an insert's marks of one type are an object, where a list would lose a value or the mark named `""`. 1.0 refuses to
  import that name. Stet's editor writes no such marks.
- In HTML, Markdown and ProseMirror files, a container that a suggested change of style names has the attribute `$id`, so Markdown has it as HTML. 1.0 imports that as an attribute that shows nothing.
- Word files have the custom properties `StetComments1` and so on. In a file of 1.0's, a comment that has been deleted since is known by its words, and is listed.
- The API takes the names `.` and `..` with `%09` after them, which is how JavaScript now sends them, and `/` only so. A server of 1.0 refuses that.

## Availability

**Starting and changing a cluster**

- Once a cluster's nodes have changed, a leaderless group with an emptied disk also waits for all but one of the nodes that it should move to. If most of its disks are empty, it waits for
  all but one that have been active since the remaining disk was written. If only a removed node has its data, it waits for all but one that the cluster has ever had.
  So start nodes that you add: with two not started, a power cut and one lost disk stop the store until they are started or removed. If most disks are damaged, only starting them helps (YF1). A group whose disks are all lost does not start again (WA4).
- `stet store` logs the signal that has stopped it.
- A cluster's first change of nodes needs every group to answer.
- For up to 20 s after a store node or `stet serve` starts, it cuts and compacts no existing manuscript; on request, for up to 5 s. For as long, one that
  hears no other lets no recovery or pin end. Reporting a loss, and `stet restore --stores`, wait up to 20 s for two clocks to agree.
- For a node's first 2 s as an owner, edits that need a cut wait. So does a writer that is new or has missed a cut, unless an up-to-date one is back, or all
  of them are. The same holds when a node takes a partition over just after most of its peers have returned.
- A new cluster answers only once all its founders have been up together, and an empty founder not in its first half second.
- Servers and commands ask every address in `--stores`. That takes a second longer if half of them do not answer, or one that the cluster does not know.
- A server does not put a new store to use while an address in `--stores` that is not one of its nodes is silent, unless it refuses connections. The log names it.
- Servers and commands refuse a new cluster on nodes that a running one has removed, and such nodes serve nobody while that one calls them.
- In a cluster that 1.0 founded, start new nodes before you remove all the members of a group, or requests wait.
- `stet nodes add` refuses the address of a node that is still being removed.
- A removed node that does not answer counts until it votes in no group: `stet nodes --wait` waits, and `stet status` fails. So they do
  if one node's address leads to another. Store nodes of 1.0 say neither who votes nor who they are, so with them both can go unseen.

**Failures**

- A store that may have lost saved edits [begins a recovery](../docs/disasters.md#after-a-loss) in the whole cluster, also when a writer's laptop shows that. A manuscript's edits can then wait
  for laptops, and `stet status` fails. `/v1/cluster` has the field `loss`. Each report of a loss within a recovery, also a second node's of the same loss, dates that
  anew: partitions are taken over again, laptops must connect again to count as back, and it lasts 14 days from then. A laptop that returns in its first seconds may be shown as seen up to 11 s later.
  A manuscript whose recovery was ended by name, or by a deletion or discard, is taken back in, unless a server of 1.0 ended it (TO7). While any manuscript has a gap, each read from the store also reads the notes of such endings.
  Each such ending leaves a small record, and they take turns: 750 deletions at once took 45 to 73 s, and on a starved machine some got 503.
  In such a recovery, each takeover reads the head of the file of every manuscript that was written lately, and each adoption logs one more grant.
- A manuscript whose latest entries cannot be read has them set aside, and its partition goes on. If its file lacks them, it answers nobody until laptops
  bring them back or an operator ends the wait. One whose file is damaged is reported by the backup, and is not restored.
- A node exits if its only copy is damaged, or a repair fails.
- A partition whose log cannot be trimmed, because part of the store is down, stops taking edits at 512 MiB.
- A server that has not read the revocations for 4.5 s answers 503 and sends its laptops away, even if their partitions are up.
- A laptop cannot begin NAME/comments while NAME is deleted, or NAME's partition is down.

**In a recovery**

- A laptop that opens a manuscript which it had edited and left [waits for its own edits](../internal/protocol/README.md#leaving-again) while a co-editor of that time is away, at worst until the
  recovery ends. Meanwhile it shows only what is typed since, saves none of that, and fetches the manuscript every 30 s. Its status has `awaitsOwnEdits` (`AwaitsOwnEdits` in Go).
- A commenter whose comments are on text that the service lacks cannot sync that manuscript until the text is back, or the recovery ends. Nor can a
  reader who has become a writer, if it has read past the service's newest cut. If that alone holds some text, it is merged by paragraphs afterwards.
- `stet uncomment` without `--all` gets 409 until the manuscript's recovery has ended, since laptops may still bring threads back.
- Edits that do not fit in a manuscript wait until the recovery ends. Size does not end one.
- Each subject offers one state of a manuscript at a time, and a laptop is asked for one at a time. They are taken up in order. Heavy ones take turns with cuts.
  One that cannot fit in `--cut-memory-mib` waits, with those behind it, and its manuscript is reported as stuck.

**Limits**

- Cuts, and the API's loads of heavy manuscripts, take turns within the new `--cut-memory-mib`. A cut that cannot fit is reported as stuck, and such a load gets 409.
  A load of over half of it takes turns with the node's heavy cuts. Each partition can always have one cut under way, within the cores for cuts.
- A token that may only comment stops at 56 MiB, or at 512 marks on one character, and waits for a cut after each 1,024 edits. `stet uncomment` takes comments off.
- A server makes two conversions at a time, and those of small manuscripts in up to four more processes of 64 MiB. A step that takes over 25 s (60 for an import's
  comparison), or 1.25 GiB besides six times its file, gets 413 or 409. Exporting over 16 million characters gets 503 if it would take nine tenths of the memory.
- On a machine of under 5 GiB, large conversions take turns. Under 4, an export holds images only up to a sixteenth of the memory. Under 8, an import may take 9 minutes to fail.
- An import waits for an earlier one of that manuscript on its server for a minute, or 4.5 on a small machine, before it retires that one.
  It then asks the owner about each import between them, to retire the dead and silent ones too. With an owner of 1.0, each of those still costs 10 s.
  An import that waits calls the owner every second, and loses its place if it is not heard for 10 s.
- A writer's export `with_version`, as `stet export` asks for, gets 503 if its version cannot be stored in time.
- A backup may put off a busy manuscript's cuts for 30 s. It fails if a manuscript with over 8 MiB of images and versions is deleted just while it is being read.
- A store node holds at most 512 MiB of answers for laptops that catch up. The others ask again a few seconds later.
- Connections may use only half of a process's file descriptors, or all but 4,096 if that is more. A frame with tokens may have 32 kB.
- One person and their guests get a quarter of a server's places for transfers, not half. A subject may have 16,384 manuscripts open on one server, or more with `--limit-buffered-mib`.
- A transfer may take any time, as long as it moves. It is given up after 30 s of silence (408), or by a laptop that has reconnected, after 5 s.

## Stored bytes

- **A manuscript can be eight to twelve times as heavy,** and take [gigabytes](../docs/operating.md#large-manuscripts) to cut or to open. What is kept for absent laptops counts an eighth towards
  its 64 MiB, and `--limit-work` undercharges by as much. Late edits have 96 MiB, and removals of marks always get through.
- Edits that a deletion waits behind have 96 MiB too, and may exceed `--limit-stored-mib` by an eighth; from a laptop of 1.0, only if both are in one push. Where absent
  laptops have used the commenters' room, their late edits may exceed it by about a MiB, and again after each change of owner.
- A manuscript keeps up to 1,000 automatic versions in 16 MiB or more, not 100 in 256 KiB. Half of that room is shared among the writers, and no version within its writer's
  share is pushed out. Those of a text of over three million characters are stored whole, so fewer are kept.
- More versions are made: for every large deletion, also one that adds up across cuts, a laptop's restarts or erasures of versions, or follows formatting, and for the body of each import that names a version.
- Only a sweep erases expired versions, four times in each `--erase-within`. One that stands for several exports may last a thirtieth longer than `--keep-versions`.
- After a restore, each manuscript that is touched keeps its restored text, and each adopted or merged one, for `--keep-versions`. These bases count as versions' bytes,
  are in backups, and go with `stet versions erase --all`. With `--keep-versions 0` there are none.
- Once a cluster makes backups, a new manuscript, also under a name that was deleted, starts with a backup's pin. The cut of a laptop that leaves is kept until the next backup, or for 30 days, as `backup/leavers`.
  A backup that was written but not confirmed keeps its pins until a later one is confirmed. Every backup writes up to 27 kB to each group of the store,
  and a mark of about 30 bytes every second, of which a group keeps the last 1,100. It reads the end of each log twice.
- A laptop that has been away since 1.0, or since a restore, keeps a manuscript's unused images until it returns or is retired.
- A deletion leaves a small file for the manuscript's comments, even if it had none. A cut may add some 40 bytes to the versions. Text that is typed or pasted over
  other text takes a few more bytes. A passage that `ParagraphEnds` moves leaves an empty entry in the log for each of its edits.
- Each import leaves about 300 bytes of hashes with the manuscript's versions, for good, so that it is never made twice. They hold no text, and outlast a deletion.
- If an import broke off, and the book has since had 128 leavers and a cut, a changed file of the same version gets 412, which names a `--base` that makes all its changes.
- The pin of an import whose server has died expires after a day. An owner of 1.0 keeps it until the next import.
- A Word import also leaves 16 bytes of hashes for each reply or resolving that it brings, and 48 for each new thread (64 if it has no date), for good. Files that a server of 1.0 has imported left none.
- `stet versions erase --all` leaves a copy of the manuscript's ledger (no text) and 16 bytes for good, and for a while 8 for each writer since the last cut. An import, export or restore that it overtakes keeps
  no version; the first two list that if the file was to be kept. Servers and owners of 1.0 can still store a version from before it.
- After a restore or old disks, and then such an erasure, an adopted state gets no version from before it, whatever the lost log had deleted. On old disks that takes an owner of this release.
  The erasure takes two calls to owners, may log their terms, and
  begins the manuscript's recovery, as opening it does. No state that lacks the erasure's place in the log is kept as a base, also after old disks, so a late laptop
  may merge without one. If a restore has lost that place and kept the erasure, that lasts until the erasure is repeated.
- Each version takes 32 bytes more, or 64 for an import's body, to name its place in the log. One that is ahead of a restored text is no base for an import, which gets 412.
  Versions that 1.0 has stored name none. Of those that are dated from five minutes before a backup on, a restore trusts only the ones whose text the restored log shows, and
  replays their manuscripts to find out. So a sound one is refused as a base too, if a cut came between it and the backup, or it is the body of an import that was merged,
  or it was stored during the backup and the book was edited before the backup read it. One that was ahead stays refused after a laptop has brought its words back, until the book is exported with just that text.
  The replay can add a minute to a restore for each heavily formatted book with many formatting edits; if that minute runs out, all those versions of the book are refused as bases.
  If the ledger has forgotten a place, as it does within days, an import reads the manuscript
  once more to look it up. If 1.0 has dropped the old terms too, the place is trusted.
- Each partition keeps a copy of the key that attests laptops' states, which an owner of 1.0 neither makes nor uses. A new cluster's first takeovers need every group to answer.
- Once a manuscript has been restored, or owners have taken it up over 16 times, its file keeps about 7 bytes for each of the last 100,000 times. They tell a laptop that
  the ledger has forgotten whether its saved edits were lost. Backups carry them, in a frame that 1.0 passes over. A cut, backup or restore by 1.0 drops them.
- While a manuscript takes no cut, each connected writer adds a small entry every six hours, to show that it is not silent. `--silent-days` counts
  from up to twelve hours after a laptop was last seen.
- `stet backup --keep N` also keeps the last backup of each of N days, or periods of `--every`. A series that another scheduler runs several times a day
  can thus have up to 2N − 1 backups, and hold deleted text for N days.
- After a loss, a node may leave a `kept-…` directory for the operator to delete.
- Under Node, a laptop's directory has `locks/`, and `reserve` files that let it start on a full disk. They are usually under 5 MB. About twice the bytes are
  written, and a disk counts as full that much sooner.

## Time and memory

`make bench` was run three times in turn with 1.0, on 32 cores, and all six runs were valid. The whole run took 1,131 to 1,239 s of processor time, against 1,084 to 1,320.
Both saved all 20,000 edits a second, half of them within 23 ms and 99% within 39.
The store nodes used 3.0 to 3.1 cores, against 2.6 to 2.9. The longest stall was 76 to 236 ms, against 64 to 98.

| this | takes more |
| --- | --- |
| a commit | a hash. With one replica, as in `stet serve`, a second sync |
| starting a node | a second reading of its data |
| an idle store node | the time, to each peer every 10 s. Once all the founders are removed, ten calls a second to them |
| a cut | a pass over its log, and often a read of the versions. A small write while an older cut is pinned. In a full-size book, about 25 ms for each large deletion, or 150 with 250,000 marks; after two minutes of that, or an eighth of `--erase-within` if that is less, it makes only 16 more versions. One more pass over a text of over 32 MiB. One more load if it has images, and another if it might not fit in memory |
| any API request | a read of the store, and one more for versions or threads. Up to two calls to an owner for an export, an import or versions, and one for an image's upload |
| an import | two small writes to the versions (three with comments, and a call to their owner) and three reads. Two more writes if it has several edits. After a restore, a read of the bases. Comparing 600,000 characters in which blocks have moved takes 3.5 s of processor time, not 2 |
| any request that reads or stores a version's text | one more read of the versions |
| reading a stored text, as for its present version or its threads | one more read of its partition's last records. If that log is trimmed meanwhile, all is read again, at most twice |
| creating or deleting a name | a few calls inside the cluster, and a small write. Up to two reads of the store, to learn whether it makes backups. Creating waits until the last manuscript's versions and images are gone |
| sweeping versions | a small read for each manuscript that has some, every five minutes (a quarter of `--erase-within`) and not hourly, and a rewrite if one has expired. Three more reads every hour |
| `stet restore` | a replay of the file first, to warn of manuscripts that do not read back |
| a recovery | two calls to an owner for each note of a laptop that has left, or more, up to 17 a time, if its manuscript stays absent |
| opening a book of over 64 KiB | a round trip |
| a writer's first sync after a restore or deletion, and a newcomer's to a manuscript that has had one | a round trip, since the owner first answers StaleAsk |
| catching up | a laptop takes one long manuscript at a time, first those that are open or have unsent edits. The server paces laptops of 1.0. With over 4,096 manuscripts, an idle one can be half a minute or more behind |
| a late laptop's return | one upload of its state, after a recovery or if the ledger has forgotten it |
| closed manuscripts, in JavaScript | only about 50 MB stay in memory. The others take longer to open, move their pins every ten minutes, and after a restore are offered two seconds apart |
| opening a book, in JavaScript | about 0.2 s at full size, since garbage is collected meanwhile, and about three times as often in general. The engine needs about half the memory. Closed manuscripts are loaded one at a time |
| `ParagraphEnds` | a write before offline edits are sent, so a full disk holds them back. For a passage that it moves, a rebuilding of the manuscript and a round trip. A push that crosses a co-editor's is sent again up to 3 times, or 50 after a real tie, and up to about 1 MB |

## Other changes

**Backups and deletions**

- `stet backup` stores nothing where the newest backup, or the file that it would replace, is of another cluster. A restored cluster counts as the same.
- `stet backup` fails if its download of the start of the newest backup breaks off. Any backup that it passes over, as damaged or as not saying whose it is,
  is set aside until you delete it. So is a FILE that is no backup, and each backup of a series that 1.0 encrypted.
- If the cluster cannot show that it has lost nothing since a destination's newest backup, that one is [set aside](../docs/operating.md#backup) until you delete it.
- After a backup from a clock that was ahead, each later one in that series has an empty file `NAME.at-TIME` beside it, by which it is kept and scheduled. 1.0 neither reads nor deletes those.
- A backup that does not replay goes to `FILE.unreadable`, and leaves an existing FILE alone. A backup's count of manuscripts leaves out deleted comments.
- In a cluster that has ever been restored, deleting a name that does not exist answers 204, and keeps laptops from bringing it back; 503 while its owner is of 1.0.
  In any other it answers 404, and leaves NAME/comments alone.
- A DELETE, PUT, restore or new version that finds its name in use by a later manuscript leaves that alone, and may answer 503. So may a PUT that cannot tell whether it made the manuscript.
- After a deletion that was broken off, a Word import gets 409 until the deletion is repeated, or NAME/comments is made again.

**Merging by paragraphs**

- A laptop of a lost log may find no base on old disks that were used before the loss was noticed, once they have been cut or the recovery is over. That takes an editor who has
  since written in over eight starts: on the old disks, or in the lost log if their last cut is not dated after that (YB2). The laptop then adds the paragraphs that the service lacks, as in SV3.
- If a laptop's disk is an old copy, by over eight starts, and a state has been adopted since, its user is told and gets a copy of its text.
- If a manuscript has lost two logs without a cut or an adoption in between, the first laptop that brings edits decides which is recovered exactly. The other is merged.
  Saved edits of the earlier log do not count if 128 laptops and imports have joined after their writer (UB1).
- A state is merged, not adopted, if it has forgotten the writer of the last edits that a laptop has saved since the loss or restore, and so cannot show that it has them.
- The fallback marks fewer paragraphs than `diff3` would. Its notice (`Notice.Skipped` in Go) lists the deletions and formats that it could not make, and the paragraphs
  that it took to be there already. It warns if it has deleted anything.
- If a co-editor has typed the same as a retired laptop, both paragraphs are kept, one of them marked. The longest marks of a very crowded text stay as the service has them.
- The owner merges the state of a laptop that returns after a recovery, within the manuscript's limits, and retires the absent laptops whose edits that brings in. Laptops of 1.0 fall back as before.
  It also retires one that is back, if it brings in edits of that laptop's, which has written in over eight starts since the backup. That laptop then falls back.
- Once a recovery has merged one state by paragraphs, it merges the others too. After a second disaster, such a merge marks all that it adds.
- After a loss of many days, a state is adopted only if it shows that it has all the edits that the old disks have.
- A manuscript is merged by paragraphs if a laptop brings back an import that has been repeated since the restore. For one that 1.0 made, any import counts as a repeat.
- More laptops give a `fallback` notice and keep a copy: a reader's that had text which a restored service lacks; one that has edited, and returns after the service has
  forgotten it, unless the service can show that nothing was lost; and one whose disk is restored from a backup, if words that were unsent there are missing, even because somebody has deleted them since.

**Access**

- `stet revoke --subject` also revokes the subject's tokens of the next minute, unless it has `--exact`. The API does so with `ahead=true`.
- Revoking a subject is answered only once that second is over, so that a token which is minted afterwards works.
- A token that is dated over a minute ahead is refused. One that is shown before its time, or before its subject is revoked, is revoked with that subject whatever its date.
- Servers add revocations with `amends` for those, and for any that the store has lost. So the list may show one several times.
- Servers log every revocation. Give such a log to `stet restore --revocations`.
- A revocation ends requests that are under way, and makes all the comments that its laptops have signed show as unverified. Word exports name the author of an unverified
  comment, also of an imported one, "(unverified) NAME". A laptop that calls itself `(import)` is listed as `[import]`.
- In a laptop's name, a subject of over 88 bytes is cut to 69 and a hash, not to 85. A laptop that was last seen by 1.0 keeps the old name until it returns:
  `stet retire --subject` takes it only if given the subject as `stet stat` shows it, which takes all that start alike.
- Commands follow no redirect. They fail on a silent server, and on an answer that is not the API's, which has the header `Stet-Api`.

**Imports and exports**

- `stet import` rewrites the version in a file that names one, and keeps no `FILE.stet` for it. So load the file again in a program that has it open. Access control lists and extended
  attributes are not kept. A file that is read-only, has hard links, or whose owner cannot be kept is left as it is.
- A repeat of an import changes nothing, or gets 412, also if a laptop has brought the first back after a restore. A program that uses only `ETag` meets this if the text
  returns to an old version and it sends the same body again. Use `with_version`, or the `If-Match` that the message names.
- If a book has had 128 laptops and imports, and is cut after an import was broken off, the repeat needs that attempt's steps and its version, as when somebody has typed.
  With `--keep-versions 0` it gets 412. A repeat that has to retire the attempt makes such a cut itself. It hashes the text twice more, to tell whether anything is newer.
- A file that names a version gets 412 from a name that has been deleted, or has had text and lacks that version. Give `--base '*'`.
- A merge is refused where one side has moved or deleted what the other has formatted or moved. A moved paragraph is deleted and inserted whole, and counts so towards the half of the text that needs `--force`.
- Imports, `EditTree` and restores of versions compare tables by rows and columns. One that has moved is deleted and inserted whole, as is a paragraph that moves with its heading,
  so an offline edit in it stays behind. A table of 5,000 rows takes 3.3 s of processor time to import, not 2.3.
- A merge is refused where it is doubtful which table, row, column or block a change belongs to, and where one side has added a row and the other has deleted or moved a column.
  That is about 2 in 100 random merges in which values pass from row to row. It is also refused where a file changes words whose deletion has been accepted since.
- A file that deletes a table's rows, and adds a table beside it, is taken to have split it. In a document with empty cells, an import picks other ids for new containers than 1.0 did.
  So repeating such an import of 1.0 can be refused (UA4).
- Under headings with numbers, a table follows its whole text to another heading. Under other headings it stays, also if a like one is added under a new heading.
  Either way, a merge with a change in that table is refused.
- A merge with a change in a table is also refused if no heading names that table, and a like one is as close to it in content, or has its place.
  That refuses 1 to 4 in 100 random merges of like tables that were right, and 18 in 100 of those that change a numbered table and add or cut a like one after it, or about half if that one is a near copy.
- A merge is refused if the file adds words that somebody has suggested in the same place, until that suggestion has a verdict.
- If a Markdown or HTML file has renumbered its footnotes, they keep their earlier labels, and the import says so.
- A merge is refused if somebody has changed a footnote, and the file has given its text to another note or its place to a new one. Where two references have changed places
  in a Word file, or in one whose labels are the notes' numbers, each note counts as rewritten, so an offline edit in it stays with its sentence.
- A merge compares only the words that show. So it is refused if a file changes words just beside some that a verdict hid at the export, and that have been kept since.
- A Word import keeps numbering that comes from a list style, tracked changes in formulas, formulas outside any paragraph, and the fragment of a link that is a field.
- A Word file that deletes a comment leaves its anchor if it has been answered or reopened since the export, even by an earlier file from that export. The import says so.
- An import that changes comments makes one more write, before it sends them.
- A Word comment with no date is known by its place. If a file that is imported again has moved it to other words, it counts as a new comment.
  So does a dated one that the file was not exported with, if its former words are still there. A Word import with new comments compares the two texts once more.
  The same remark on words that a file has added just beside a known comment's joins that thread.
- Where footnotes share an id, and their references are more or fewer than they, an export leaves in the body a copy that has no reference between it and the note before.
- In Markdown, words in angle brackets are text. In HTML, italics and the like are read from the rules for classes too. So importing a file again can add what 1.0 had dropped.
- Every attribute called `href` or `src` is held to the schemes that links may have, also in your own marks and nodes. A ProseMirror or Yjs import stores a heading's level of 1.
- An export of a text with very many long comments shows each only where it starts, and says so. Restoring a version replaces a text that is too costly to compare.

**The clients**

- `status.state` is `writing` while any tab's edit, or an image, is not on the disk. `stet.writing` says so for the whole laptop.
- `saved()` no longer waits for what other tabs type after the call, so `status.state` need not be `saved` when it resolves.
- `saved()` rejects if the manuscript is closed first. `keepOffline()` waits for the disk, and rejects if that is failing.
- `unsent` lists a manuscript from its first keystroke on, so it can change twice as often. Its `error` covers refused images too.
- `leave` rejects if the service refuses it or an unsent image, which then stays until `discard`. Like Go's `Leave`, it fails if the manuscript is discarded meanwhile.
- `leave` and `discard` wait for the disk, and remove the copies from fallbacks. `leave` keeps one that was never announced, and resolves with `keptCopies`.
  If the manuscript is opened again before `leave` ends, its images stay on the laptop, and in the editor so do the notices of its fallbacks.
- An image that is pasted, or comes back by an undo, counts as unsent until the service has been asked about it. One that the service refuses does so for as long as the text shows it.
- A JavaScript laptop that the access hook has made a reader asks to write again in each new session, which costs a refused request and a second catching up.
- A laptop that is denied keeps its channel while it waits, as a reader would. One to which the access hook says `none` tries again within half of `--access-ttl`,
  if that is under 30 s. The refusal has that time in a field that 1.0 ignores.
- In JavaScript, a closed manuscript whose edits have been tried in vain takes turns with those that have none, so its next try can come later.
- In the editor, find passes over struck text inside a match, and "Whole words" counts digits and combining marks. A laptop that has slept gets "While you were away",
  and so does one that connects again just after its clock was set forward.
- A tab whose download of the engine breaks, or gets a 408, 429 or 5xx, tries again every 2 s. If no other tab can take over meanwhile, its edits wait, unwritten.
  One that is still downloading at its turn lets the others go first, unless none led when it opened (XE3).
- "While you were away" lists a co-editor's deletions and formats in a passage that you moved, even if nothing else has changed. So a laptop that returns with edits always compares states of the text.
  It does not offer to carry an edit to text that was hidden already, even in part, nor both halves if two people moved one passage.
  Typing that is carried out of an accepted deletion leaves that verdict behind.
- A patch may give any type of mark a name, or none. `Mark` still holds to the declared type.
- Under Node, a new default directory is named after the service's host and path. One that 1.0 made stays with the first service at that host that uses it.
- In Go, with `Options.Renew`, a missing or revoked token ends a wait only after two calls of `Renew` that follow the refusal, a second apart.
- In Go, `Leave` works on a deleted manuscript, and the new `Manuscript.Discard` removes one that has unsent edits. `text.Doc.EachAttribute` is gone; use `Marks`.
- A Go laptop without a `MarkLimit` takes the usual one once a reading would list ten million marks; see `Status.MarksHidden`. Comments do not use up the limit of other named marks.
- `blocks.Diff`, and so `EditTree`, gives new containers random ids. Two calls with the same arguments may return patches that differ in those.
- `blocks.Read` keeps text in an item, cell or quotation whose marker names it, and wraps no item, row or cell of an unknown type. A `blocks.Mark` has a `Value`, which
  HTML and ProseMirror files keep. `blocks.Repairs` changes no formatting, and `blocks.Diff` writes only the repairs that it needs.

**The editor and its binding**

- The new extension `ParagraphEnds` (`paragraphEndsPlugin`), which Stet's editor has, keeps typing at a paragraph's end out of a co-editor's new paragraph.
- After a fallback the editor shows the notice, also for comments, and offers every copy. Such notices quote the text, and stay in `localStorage` until they are dismissed.
- A paste from a ProseMirror editor keeps a line break at the end of a paragraph. A pasted image with a relative address is kept as that address, as one on the web is.
- "Download my version" gives HTML with the formatting and images, not plain text.
- An editor whose plugins refuse a co-editor's change, or throw, stops being editable and gives a `dropped` notice until it can show the manuscript. The error goes to `console.error`.
- A view must apply transactions as they are dispatched. A state that is put into it with `updateState` is stored only if transactions lead to it.
- With *Suggest* on, moving a block in a list with Enter, Backspace or Tab is tracked. So is replacing a selected block with one that differs only in style.
- A pasted footnote gets a new id if its own is taken. One that no reference needs is pasted as ordinary paragraphs.
- Footnotes and references that are pasted from another manuscript get new ids. A reference that comes without its note has none, and a notice says so, even if the other manuscript is a copy of this one.
- While an input method composes, most of a co-editor's changes to that paragraph, and all that follow them, wait until it ends.
