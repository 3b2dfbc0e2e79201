# OP5: a second copy from a backup had only the first one's versions

**Found by** the tester of the operator's tools.

**How it showed.** The first backup had the book empty, so the operator copied an earlier one into the same name. That brought its text, and none of its versions.

**Cause.** An empty original does not take the name, but its versions were noted as those of the name's one copy.

**Fix.** An empty original's versions are noted by its own position.

**Cost.** The copy has the versions of both.

**Test.** `TestACopyThatFollowsAnEmptyOneBringsItsOwnVersions`.
