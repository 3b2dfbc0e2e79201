# OL1: a link to read or comment gave its guest 30 days of deleted text

**Found by** the reader of the documents, who read a deleted passage with the token of a default `stet share`.

**Cause.** Versions needed only `read`, and the service keeps one from before each large deletion, import and restore. Sharing a book shared those, and only a sentence of the manual said so.

**Fix.** A link whose level is `read` or `comment` gets 403 for listing, reading and comparing versions, of the book and of its comments. There is one way from a request to a version, `historyFrom`, and it asks.
The past and the authors needed `write` already. The editor offers such a guest no *Versions*, and *Share* says which links show them.

A link to suggest keeps them, since its imports merge from versions and can quote those. So does any token that is not a link: an operator or a backend chose its holder.

**What a link still gives.** A thread's quote, which is part of the comments. And a guest's laptop syncs the book's log, which has deleted text until the next cut, within `--erase-within`. No laptop could merge without that.

**Cost.** A program that reads versions with such a link needs another token.

**Tests.** `TestALinkToReadOrCommentGivesNoDeletedText`, and `web/test/versions.test.ts`.
