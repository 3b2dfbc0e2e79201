# CN2: `editTree` deleted from the wrong one of two like paragraphs

**Found by** the tester of connectors.

**How it showed.** A program removed clause 1 and renumbered. An offline edit to the removed clause changed who pays in clause 2.

**Cause.** Which paragraph had become which was guessed from the words, though the program still held the same nodes.

**Fix.** Each client notes the nodes before it hands out the tree, and says afterwards which each was. A block is followed by its inline
nodes, or failing those by its own. Two blocks whose labels disagree are never compared. Words still pair the nodes that a program
has built anew, or has put in two places.

**What failed.** Giving the labels to the files' comparison was not enough: 202 of 3,000 random alterations still mixed up two blocks. It pairs
cells by their column, and takes a removed neighbour for half of a join. With the labels overruling both, none does.

**Cost.** The tree is written once more in each call.

**Tests.** `TestEachBlockOfAnAlteredTreeKeepsItsOwnCharacters`, and `edit-tree.test.ts`.
