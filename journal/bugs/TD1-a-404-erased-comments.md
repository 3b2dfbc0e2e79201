# TD1: a deletion answered 404, and erased the comments

**Found by** a developer, from the lead of a tester of the core, who saw it once on real processes.

**How it showed.** NAME/comments existed and NAME never had, as when a laptop's first comments arrive ahead of its manuscript. `DELETE NAME` said that there was
no such manuscript, and the saved comments were gone.

**Cause.** A deletion takes the comments first, and learned only afterwards that there was no manuscript.

**Fix.** A name that has never been used gets its 404 before anything is erased. A cluster that has been restored still deletes both, with 204.
Answering 204 everywhere was the other choice. But a laptop could then still make the manuscript, without its comments.

**Tests,** in internal/api. `TestADeletionThatFindsNoManuscriptErasesNoComments`, and for the other case `TestARestoredClusterDeletesTheCommentsOfAManuscriptThatItLacks`.

**Cost.** One more read of the store for an unused name. In a restored cluster, an owner that does not erase such a name causes a 503, not a 404. That is one
of release 1.0, or one that has yet to hear of a loss.

**Attacked.** On real processes: in a new cluster, in a recovery, after one, and after a restore with none. No deletion that answered 404 erased comments, and none got 503. Nothing was found.
Deleting a name that is already deleted answers 204, and does take comments that were written under it since.
