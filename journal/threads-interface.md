# One interface to comment threads

**The problem.** A backend could not read or write threads. Their lines were read in three places: the editor, the Word converter and `retract`.
Those disagreed. The editor read a copied signed line once, and the converter twice. The editor also let any line with a false signature hide a real remark that had its id.

## Where the logic is

Package `threads` has the reader, and `Plan`, which turns an action into a patch or a refusal. It is given functions that sign and verify.

| | signs with | makes the patch |
| --- | --- | --- |
| Go | a certified key in the laptop's database | on the laptop |
| JavaScript | `Signatures`, in the page | on the page, as an ordinary edit, so a handover between tabs needs nothing new |
| HTTP | a key that the service derives from the token | on a laptop without a disk |

- **The page keeps the keys,** since `Signatures` is documented and has WebCrypto. The engine answers "sign this" or "check these" until it can go on. The threads added about 70 kB to its 10.5 MB.
- **The service signs as a laptop would.** A second kind of signature would have needed a second rule in every reader, and its own revocation.
- **A comment is no import.** `importer.Change` was the obvious way in. But it needs a writer's token, which would lift the limits on commenters, and each
  reply would take one of a ledger's 1,000 receipts and make a running import start again. `Annotate` syncs with the caller's token. Only rewording and deleting take the old way.
- **Go and HTTP give a range by its position and its words.** A position alone can mean other words by the time it arrives, and an ETag fails whenever anybody types anywhere.

## Posing as somebody else

A commenter's socket can add any line. So the rule is the reader's: a name counts only with that person's signature, and otherwise `author` itself starts with
"(unverified) ". A flag alone would mislead a program that ignores it. `stet extract` has no secret, and used to pass every name as genuine.

Typing into another's line is still possible, and spoils it. Two cures were worked out on paper and not built:

| | why not |
| --- | --- |
| The owner takes only whole lines from a commenter. Insertions then nest like brackets, and a reader can take them apart. | A remark of over 32 KiB is several insertions, and the fallback inserts parts of lines. Unsent ones from 1.0 and 1.1 would be refused, and hold up all behind them. |
| Keep a copy of each note in a mark that a commenter may not overwrite. | It doubles the size, holds only 16 kB, and protects no old remark. |

## Speed

The times are [below](#every-calls-time). Each call passes over the comments, which are 2.5 MB for 4,000 remarks, mostly repeated certificates.
Laptops parse and verify each line once. A server keeps nothing between calls. Under Node the first list of 4,000 took 3.8 s while each certificate was checked again for each remark; with those remembered it takes 1.2 s, though on a less busy machine.

## Every call's time

These are milliseconds for a page / a book. [The results](results/release-1.3.md#a-backends-calls) have the inputs and the commands.

| | list | start | reply | resolve | reword | delete | add anchors | find | drop |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Go | 0.03 / 19 | 0.2 / 9 | 0.1 / 8 | 0.1 / 6 | 0.2 / 6 | 0.3 / 10 | 0.1 / 20 | 0.1 / 12 | 0.1 / 22 |
| Node, with its disk | 2 / 84 | 8 / 50 | 7 / 53 | 6 / 49 | 7 / 36 | 8 / 53 | 7 / 1,441 | under 1 / 29 | 3 / 61 |
| HTTP, store in memory | 4 / 570 | 5 / 403 | 2 / 171 | 3 / 161 | 3 / 167 | 4 / 304 | 2 / 153 | 1 / 141 | 3 / 149 |

| | fetch text | if unchanged | set a title | copy | others |
| --- | --- | --- | --- | --- | --- |
| Go and HTTP | 7 / 210 | 1 / 157 | 0.01 in Go; 1 / 161 | 7 / 1,918 | versions with subjects: 0.5 / 14 |
| Node | 53 / 264 | 30 / 108 | 5 / 8 | 149 / 1,636 | `tree`: 6 / 551; `editTree`: 25 / **4,110**; `setPresence`: under 1 |

Suggesting a file with 9 / 883 changes took 17 / 5,019. Among 2 million manuscripts, listing 200 takes 3, or **1,218** when the server reads the names again, at most every 5 s.

A laptop's first list of the book checks every signature: 0.3 s in Go, and 1.2 s under Node. A token that may not write waits for a cut after each 512 anchors, so its 1,000
take 1 to 5 s. An anchor is stored in 10 bytes, or 17 if it is very long, and weighs 169.
